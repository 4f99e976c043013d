package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// Of the many names with bulkPrefix only a sample has its chains inspected at every step.
const (
	bulkPrefix             = "bulk/"
	bulkSampleInterval     = 100
	overloadSampleInterval = 2000
)

// invariants holds the state of the checks that look inside the relays and links.
type invariants struct {
	names          [][]byte
	inspectedNames []int // Indexes into names.
	// traversals holds every path along which a publication was accepted, from its origin to the acceptor.
	traversals       map[traversal]bool
	publications     map[publicationKey]*publication
	lastAnnounceTime time.Duration
}

// traversal identifies a publication of a name, and a sequence of relays by its hash.
type traversal struct {
	publicationKey
	pathHash uint64
}

func newInvariants(names []string, hasCPULimit bool) invariants {
	sampleInterval := bulkSampleInterval
	if hasCPULimit {
		sampleInterval = overloadSampleInterval
	}
	state := invariants{traversals: map[traversal]bool{}, publications: map[publicationKey]*publication{}}
	for index, name := range names {
		state.names = append(state.names, []byte(name))
		if !strings.HasPrefix(name, bulkPrefix) || index%sampleInterval == 0 {
			state.inspectedNames = append(state.inspectedNames, index)
		}
	}
	return state
}

func hashPath(hash uint64, relayIDs ...uint64) uint64 {
	for _, id := range relayIDs {
		hash = (hash ^ hash>>29 ^ id) * 0x9e3779b97f4a7c15
	}
	return hash
}

// checkChains runs after each input that can add a claim. By induction, a chain is the
// path that its claim took if it ends with the sender, and the sender accepted the rest.
func (s *simulation) checkChains(p *process) {
	for _, nameIndex := range s.inspectedNames {
		s.checkChainsOfName(p, nameIndex)
	}
}

func (s *simulation) checkChainsOfName(p *process, nameIndex int) {
	name := s.names[nameIndex]
	for _, state := range p.core.inspectName(name) {
		for _, claim := range state.claims {
			taken := traversal{s.findFirstGeneration(publicationKey{nameIndex, state.id}), hashPath(0, claim.hops...)}
			if s.relayByID[claim.peerID].isExternal() {
				s.traverseExternalRelays(taken.publicationKey, claim.hops)
			}
			switch hopCount := len(claim.hops); {
			case hopCount > maxHopCount:
				s.reportViolation(KindChain, "%s accepted a chain of %d hops for %q", p.name, hopCount, name)
			case slices.Contains(claim.hops, p.id):
				s.reportViolation(KindChain, "%s accepted a chain for %q that names itself: %v", p.name, name, s.getRelayNames(claim.hops))
			case claim.hops[hopCount-1] != claim.peerID || !s.traversals[taken]:
				s.reportViolation(KindChain, "%s accepted a chain for %q that the claim did not take: %v", p.name, name, s.getRelayNames(claim.hops))
			case hopCount > 1 && s.relayByID[claim.peerID].noTransit:
				s.reportViolation(KindChain, "%s accepted a chain for %q through a relay without transit: %v", p.name, name, s.getRelayNames(claim.hops))
			}
			taken.pathHash = hashPath(taken.pathHash, p.id)
			s.traversals[taken] = true
		}
	}
}

// wireTap holds the state of the checks on one connection's output.
type wireTap struct {
	tap announceTap
	// The link's count of announce messages at the start of the current second.
	countedAt       time.Duration
	countedMessages uint64
}

// announceTap is a strict decoder of one v1 announce stream.
type announceTap struct {
	message  v1.Announce
	isActive map[string]bool
}

// decodeMessages requires whole, well-formed messages that alternate between Active and Ended for each path.
func (t *announceTap) decodeMessages(data []byte, handleMessage func(message *v1.Announce)) error {
	if t.isActive == nil {
		t.isActive = map[string]bool{}
	}
	for message := &t.message; len(data) > 0; {
		byteCount, err := v1.ParseAnnounce(data, message)
		switch {
		case err != nil:
			return err
		case t.isActive[string(message.Suffix)] == message.Active:
			return fmt.Errorf("path %q has the status active=%t twice in a row", message.Suffix, message.Active)
		case slices.ContainsFunc(message.Hops, func(id uint64) bool { return id > v1.MaxPortableID }):
			return fmt.Errorf("hop list %v has an ID above %d", message.Hops, v1.MaxPortableID)
		}
		t.isActive[string(message.Suffix)] = message.Active
		handleMessage(message)
		data = data[byteCount:]
	}
	return nil
}

// checkOutput judges what a link writes to a stream.
func (s *simulation) checkOutput(c *connection, stream int, data []byte) {
	if s.options.Log != nil && !c.path.peering.isExternal() {
		s.logOutput(c, stream, data)
	}
	if stream == announceStream {
		s.AnnounceBytes += len(data)
		s.lastAnnounceTime = s.now
		s.checkMessageRate(c)
	} else {
		s.ControlBytes += len(data)
	}
	var err error
	switch {
	case !c.isV1:
	case stream == announceStream:
		err = c.tap.decodeMessages(data, func(*v1.Announce) {})
	case stream == controlStream:
		err = decodeFrames(data, func([]byte) {})
	default:
		err = decodeGroup(data, func([]byte) {})
	}
	if err != nil {
		s.reportViolation(KindProtocol, "v1 output of %s to %s: %v", c.process.name, c.remote.process.name, err)
	}
}

// decodeFrames requires whole moq-lite-04 frames.
func decodeFrames(data []byte, handlePayload func(payload []byte)) error {
	var payload []byte
	for len(data) > 0 {
		byteCount, err := v1.ParseFrame(data, &payload)
		if err != nil {
			return err
		}
		handlePayload(payload)
		data = data[byteCount:]
	}
	return nil
}

// decodeGroup requires a whole moq-lite-04 group stream.
func decodeGroup(data []byte, handlePayload func(payload []byte)) error {
	if data[0] != v1.StreamGroup {
		return fmt.Errorf("the stream type is %d, expected %d", data[0], v1.StreamGroup)
	}
	byteCount, err := v1.ParseGroup(data[1:], &v1.Group{})
	if err != nil {
		return err
	}
	return decodeFrames(data[1+byteCount:], handlePayload)
}

// maxMessagesPerName bounds the announce messages of one link in one second. Path hunting exceeds it.
const maxMessagesPerName = 60

func (s *simulation) checkMessageRate(c *connection) {
	if c.link == nil {
		return
	}
	sentCount := c.link.getSentMessageCount()
	if s.now-c.countedAt >= time.Second {
		c.countedAt, c.countedMessages = s.now, sentCount
	} else if sentCount-c.countedMessages > uint64(maxMessagesPerName*len(s.names)) {
		s.reportViolation(KindHunting, "%s sent %s more than %d messages per name in 1 s", c.process.name, c.remote.process.name, maxMessagesPerName)
	}
}

// checkQuiescence runs after the last publisher has left. No route may remain, all state
// must expire within expiryDuration, and the announce streams must then stay silent.
func (s *simulation) checkQuiescence() {
	for _, relay := range s.relays {
		if err := relay.latest.core.findRoutes(); err != nil {
			s.reportViolation(KindQuiescence, "%s still has a route: %v", relay.name, err)
			return
		}
	}
	deadline := s.now + expiryDuration
	for err := s.findResidue(); err != nil; err = s.findResidue() {
		if s.now >= deadline || s.isAborted() {
			s.reportViolation(KindQuiescence, "%v", err)
			return
		}
		s.runUntil(s.now + time.Second)
	}
}

func (s *simulation) findResidue() error {
	for _, relay := range s.relays {
		if err := relay.latest.core.findResidue(); err != nil {
			return fmt.Errorf("the table of %s is not empty: %w", relay.name, err)
		}
	}
	if s.now-s.lastAnnounceTime < time.Second {
		return errors.New("announce traffic has not stopped")
	}
	return nil
}
