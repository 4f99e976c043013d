package quic

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"slices"
)

const (
	// connectionIDBytes is the length of local IDs, and the most that QUIC allows. It is that of earlier
	// releases, so that a relay which restarts as another release can reset its predecessor's sessions.
	connectionIDBytes = 20
	// localIDCount includes a second ID because a dialer cannot give its first one a stateless reset token.
	localIDCount   = 2
	maxPeerIDCount = 4
	// maxRetirementCount bounds the RETIRE_CONNECTION_ID frames that the peer has not acknowledged.
	maxRetirementCount = 64
)

// RoutingKey identifies a connection at its endpoint. Between relays it is the random start of all
// local IDs, and their sequence number follows it. A ClientProfile encrypts both.
type RoutingKey [connectionIDBytes - 4]byte

// ParseRoutingKey returns the key of the connection that may have issued id, or the zero key.
func ParseRoutingKey(id []byte) (key RoutingKey) {
	if len(id) == connectionIDBytes {
		key = RoutingKey(id)
	}
	return key
}

// GetRoutingKey returns the key of the connection that may have issued the destination ID of header, or the zero key.
func (c *Config) GetRoutingKey(header *Header) RoutingKey {
	if c.Clients != nil {
		return c.Clients.decryptKey(header)
	}
	return ParseRoutingKey(header.DestinationID)
}

// GetRoutingKey returns the key that the peer's packets have in their destination ID.
func (c *Connection) GetRoutingKey() RoutingKey { return c.ids.key }

type peerID struct {
	sequence       int64
	id, resetToken []byte
}

// connectionIDs are the IDs of both sides (RFC 9000, section 5.1).
type connectionIDs struct {
	key            RoutingKey
	profile        *ClientProfile
	localSequences [localIDCount]int64
	isLocalPending [localIDCount]bool
	// The peer is asked to retire the local IDs below obsoleteBelow.
	obsoleteBelow int64

	peerIDs []peerID // The first is in use, and the others ascend.
	// Peer IDs below retiredBelow have been retired, or will be on arrival.
	retiredBelow       int64
	pendingRetirements []int64
	retirementCount    int // Of those and the ones in flight.
}

func newConnectionIDs(profile *ClientProfile) connectionIDs {
	ids := connectionIDs{localSequences: [...]int64{0, 1}, isLocalPending: [...]bool{false, true}, peerIDs: make([]peerID, 1)}
	if ids.profile = profile; profile != nil {
		ids.key = profile.allocateKey()
	} else {
		rand.Read(ids.key[:])
	}
	return ids
}

// ReplaceLocalIDs moves the peer to new IDs, whose reset tokens follow from the current Config.ResetKey.
func (c *Connection) ReplaceLocalIDs() {
	ids := &c.ids
	ids.obsoleteBelow = slices.Max(ids.localSequences[:]) + 1
	for index := range ids.localSequences {
		ids.localSequences[index], ids.isLocalPending[index] = ids.obsoleteBelow+int64(index), true
	}
}

func (c *connectionIDs) getLocalID(sequence int64) []byte {
	if c.profile != nil {
		return c.profile.encryptID(c.key, sequence)
	}
	return binary.BigEndian.AppendUint32(bytes.Clone(c.key[:]), uint32(sequence))
}

func (c *connectionIDs) hasPendingFrames() bool {
	return len(c.pendingRetirements) > 0 || c.isLocalPending != [localIDCount]bool{}
}

func (c *connectionIDs) appendFrames(builder *packetBuilder, resetKey *ResetKey) {
	for index, sequence := range c.localSequences {
		if c.isLocalPending[index] && builder.addControlFrame(sentFrame{frameType: frameNewConnectionID, value: sequence}, sequence, c.obsoleteBelow) {
			id := c.getLocalID(sequence)
			builder.payload = append(appendShortBytes(builder.payload, id), resetKey.deriveToken(id)...)
			c.isLocalPending[index] = false
		}
	}
	c.pendingRetirements = slices.DeleteFunc(c.pendingRetirements, func(sequence int64) bool {
		return builder.addControlFrame(sentFrame{frameType: frameRetireConnectionID, value: sequence}, sequence)
	})
}

func (c *connectionIDs) resolveFrame(frame sentFrame, isLost bool) {
	switch index := slices.Index(c.localSequences[:], frame.value); {
	case frame.frameType == frameRetireConnectionID && isLost:
		c.pendingRetirements = append(c.pendingRetirements, frame.value)
	case frame.frameType == frameRetireConnectionID:
		c.retirementCount--
	case isLost && index >= 0:
		c.isLocalPending[index] = true
	}
}

func (c *connectionIDs) handleRetirement(sequence int64) error {
	nextSequence := slices.Max(c.localSequences[:]) + 1
	if sequence >= nextSequence {
		return newTransportError(codeProtocolViolation, "retired connection ID %d, expected less than %d", sequence, nextSequence)
	}
	if index := slices.Index(c.localSequences[:], sequence); index >= 0 {
		c.localSequences[index], c.isLocalPending[index] = nextSequence, true
	}
	return nil
}

func (c *connectionIDs) handleNewID(fields *decoder) error {
	sequence, retirePriorTo := fields.readVarint(), fields.readVarint()
	added := peerID{sequence, bytes.Clone(fields.readShortBytes()), bytes.Clone(fields.readBytes(resetTokenBytes))}
	switch {
	case fields.isTruncated || len(added.id) == 0 || len(added.id) > connectionIDBytes || retirePriorTo > sequence:
		return newTransportError(codeFrameEncoding, "NEW_CONNECTION_ID has an ID of %d bytes, sequence %d and retire_prior_to %d", len(added.id), sequence, retirePriorTo)
	case len(c.peerIDs[0].id) == 0:
		return newTransportError(codeProtocolViolation, "NEW_CONNECTION_ID follows an empty connection ID")
	case c.retirementCount >= maxRetirementCount:
		return errPacketRefused
	}
	if !slices.ContainsFunc(c.peerIDs, func(known peerID) bool { return known.sequence == sequence }) {
		c.peerIDs = append(c.peerIDs, added)
		slices.SortFunc(c.peerIDs[1:], func(a, b peerID) int { return cmp.Compare(a.sequence, b.sequence) })
	}
	if c.peerIDs[0].resetToken == nil && sequence > 0 { // Only an ID with a token reveals the peer's restart.
		retirePriorTo = max(retirePriorTo, 1)
	}
	c.retirePeerIDs(retirePriorTo)
	if len(c.peerIDs) > maxPeerIDCount {
		return newTransportError(codeConnectionIDLimit, "%d active connection IDs, expected at most %d", len(c.peerIDs), maxPeerIDCount)
	}
	return nil
}

// retirePeerIDs retires those below sequence. At least one other must exist.
func (c *connectionIDs) retirePeerIDs(sequence int64) {
	c.retiredBelow = max(c.retiredBelow, sequence)
	c.peerIDs = slices.DeleteFunc(c.peerIDs, func(known peerID) bool {
		if known.sequence < c.retiredBelow {
			c.pendingRetirements = append(c.pendingRetirements, known.sequence)
			c.retirementCount++
		}
		return known.sequence < c.retiredBelow
	})
}

// getNextPeerID returns the ID for a new path (RFC 9000, section 9.5), or the current one if the peer has issued no other.
func (c *connectionIDs) getNextPeerID() *peerID {
	return &c.peerIDs[max(slices.IndexFunc(c.peerIDs, func(known peerID) bool { return known.sequence > c.peerIDs[0].sequence }), 0)]
}
