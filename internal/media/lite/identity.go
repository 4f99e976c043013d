package lite

import (
	"strconv"
	"strings"

	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// AppendIdentity appends the minted identity of a publication for subscribers of moq-lite-07. It is the same at all relays, and outlasts a move.
func AppendIdentity(buffer []byte, publicationID uint64, run publisher.Run) []byte {
	if buffer = strconv.AppendUint(buffer, uint64(run.GetPublisher()), 32); run.Continues(run) {
		return buffer
	}
	return strconv.AppendUint(append(buffer, '-'), publicationID, 32)
}

// hasIdentity reports whether a subscriber can know s as identity. A move does not repeat the start of a run that was restarted.
func (s Served) hasIdentity(identity v1.Identity) bool {
	own := string(AppendIdentity(nil, s.Publication.ID, s.Run))
	return identity.IsMinted && (identity.Text == own || s.Run.Continues(s.Run) && strings.HasPrefix(identity.Text, own+"-"))
}

// refuseOtherIdentity resets stream and reports true if target is pinned to another publisher than the announced one.
func (s *Session) refuseOtherIdentity(stream Stream, target v1.Target) bool {
	served, track := s.config.Directory.FindServed(target.Broadcast), media.Track{Broadcast: target.Broadcast, Name: target.Track}
	if !target.HasNode && (target.Identity.Text == "" || served.Publication.ID == 0 || served.hasIdentity(target.Identity)) {
		return false
	}
	if s.admitSubscription(stream, track) {
		s.refuseSubscription(stream, track, transport.CodeNoRoute)
	}
	return true
}

// HandleTarget is HandleTrack for moq-lite-07.
func (s *Session) HandleTarget(stream Stream, target v1.Target) {
	if !s.refuseOtherIdentity(stream, target) {
		s.HandleTrack(stream, target.TrackRequest)
	}
}
