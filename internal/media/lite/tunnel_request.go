package lite

import (
	"encoding/base64"
	"encoding/binary"
	"strings"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/wire/mediawire"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// A tunnel is a subscription whose track name holds one message, and whose groups hold the replies. An external relay
// forwards it towards the publisher. The first of our endpoints that it reaches serves it, and a foreign publisher's library refuses it.

const (
	// tunnelBroadcastSuffix follows the name of the broadcast. moq-relay routes a path by its announced prefix.
	tunnelBroadcastSuffix = "/" + v1.ReservedPrefix
	tunnelTrackPrefix     = "records/"
	nonceBytes            = 8
	flagFollowing         = 1
	flagPrivate           = 2
	// tunnelID is the query ID and the subscription ID within a tunnel.
	tunnelID = 1
)

// The first frame of a tunnel's group is one byte, which says what the other frames are.
const (
	contentMessages = 1
	contentRecords  = 2
	contentReferral = 3 // See tunnel_sharing.go.
)

type tunnelRequest struct {
	broadcast string
	// nonce keeps the external relay from sharing or caching the track. A Cancel has that of the tunnel which it ends.
	nonce uint64
	// isFollowing asks for the records of the log that answers a Query. The name may have ended before a Request could follow.
	isFollowing bool
	isPrivate   bool // It asks for no referral.
	// message is a Query, a Request or a Cancel. The broadcast of its track is omitted.
	message media.Message
}

// encodeSubscribe reports false if the names leave no room for a tunnel.
func (t tunnelRequest) encodeSubscribe() (request v1.Subscribe, isValid bool) {
	encoded := append(binary.BigEndian.AppendUint64(nil, t.nonce), 0)
	if t.isFollowing {
		encoded[nonceBytes] |= flagFollowing
	}
	if t.isPrivate {
		encoded[nonceBytes] |= flagPrivate
	}
	request.Broadcast = t.broadcast + tunnelBroadcastSuffix
	request.Track = tunnelTrackPrefix + base64.RawURLEncoding.EncodeToString(mediawire.AppendMessage(encoded, t.message))
	request.Options = v1.Options{MaxLatencyMilliseconds: requestedLatencyMilliseconds, StartGroup: 1}
	return request, t.broadcast != "" && v1.CheckPath(request.Broadcast) == nil && v1.CheckTrackName(request.Track) == nil
}

func parseTunnelRequest(request v1.Subscribe) (t tunnelRequest, isTunnel bool) {
	broadcast, hasSuffix := strings.CutSuffix(request.Broadcast, tunnelBroadcastSuffix)
	text, hasPrefix := strings.CutPrefix(request.Track, tunnelTrackPrefix)
	if !hasSuffix || !hasPrefix {
		return t, false
	}
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(encoded) <= nonceBytes {
		return t, false
	}
	t = tunnelRequest{broadcast: broadcast, nonce: binary.BigEndian.Uint64(encoded)}
	t.isFollowing, t.isPrivate = encoded[nonceBytes]&flagFollowing != 0, encoded[nonceBytes]&flagPrivate != 0
	message, _, err := mediawire.ParseMessage(encoded[nonceBytes+1:])
	t.message, isTunnel = message.(media.Message)
	return t, isTunnel && err == nil
}

// isForeignRelay reports whether the remote side is known to be a relay of another implementation.
func (s *Session) isForeignRelay() bool {
	return s.config.Remote == RemoteExternal || !s.hasReported && s.config.IsForeignRelay != nil && s.config.IsForeignRelay()
}
