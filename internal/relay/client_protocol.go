package relay

import (
	"io"

	"context"
	"net/url"
	"strings"

	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wire/moqt"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// clientProtocol is the part of a client's session that depends on the version. It parses and writes all bytes. Everything
// that decides is common: namePublisher, client.serveAnnouncements, client.admitSubscription, the pings and the drain.
type clientProtocol interface {
	// startSession may block. Requests are accepted once it has returned true. Otherwise it has closed the session.
	startSession() bool
	// serveRequest takes over a bidirectional stream of which nothing has been read, and whose read deadline
	// is set. While it blocks, the stream counts against pendingHeaders.
	serveRequest(stream transport.Stream)
	// attachMediaLocked sets client.media. It is called once, before the first subscription or broadcast.
	attachMediaLocked()
	// openPublisherLocked is called at the first broadcast. It returns what confirms the client's names after a gate.
	openPublisherLocked() (confirmer publisher.Client, hasEcho bool)
	// sendGoaway may block. Each call of takeDestination uses a turn of another relay, and returns a URL or "".
	// The result is what the client writes on the stream of the GOAWAY, or nil if the client reports no move.
	sendGoaway(takeDestination func() string) (reply io.Reader)
}

func newClientProtocol(c *client) clientProtocol {
	if draft := moqt.FindDraft(c.session.GetProtocol()); draft != nil {
		return newMoQTProtocol(c, draft)
	}
	p := newLiteProtocol(c)
	if p.version == v1.Lite07 {
		return &lite07Protocol{liteProtocol: p}
	}
	return p
}

// readClientSetup is clientlisten.Options.ReadSetup.
func readClientSetup(ctx context.Context, session transport.Session) (target string, setup any, err error) {
	if draft := moqt.FindDraft(session.GetProtocol()); draft != nil {
		return readMoQTSetup(ctx, session, draft)
	}
	lite, err := readLiteSetup(ctx, session)
	return appendSetupToken(lite.Target, lite.Token), lite, err
}

// appendSetupToken adds a token, which may be empty, to the query of target. The listener refuses two different ones.
func appendSetupToken(target, token string) string {
	if token == "" {
		return target
	} else if strings.Contains(target, "?") {
		return target + "&jwt=" + url.QueryEscape(token)
	}
	return target + "?jwt=" + url.QueryEscape(token)
}
