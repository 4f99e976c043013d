package moqclient

import (
	"sync"

	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// goawayState is a relay's first request to leave it.
type goawayState struct {
	goaway       chan struct{} // The fields below are set before it is closed.
	goawayOnce   sync.Once
	goawayURL    string
	goawayStream transport.Stream // Nil unless the move is reported.

	reportOnce sync.Once
}

// handleGoaway reports whether it keeps stream.
func (s *Session) handleGoaway(stream transport.Stream, request v1.Goaway) (keepsStream bool) {
	s.goawayOnce.Do(func() {
		if s.goawayURL, keepsStream = request.URL, s.reportsMove && s.HasRecords(); keepsStream {
			s.goawayStream = stream
		}
		close(s.goaway)
	})
	return keepsStream
}

// GetGoaway returns a channel that is closed when the relay asks the client to move to another.
func (s *Session) GetGoaway() <-chan struct{} { return s.goaway }

func (s *Session) hasGoaway() bool {
	select {
	case <-s.goaway:
		return true
	default:
		return false
	}
}

// GetGoawayURL returns the destination in that request, or "".
func (s *Session) GetGoawayURL() string {
	if !s.hasGoaway() {
		return ""
	}
	return s.goawayURL
}

// IsDraining reports whether the relay has sent a GOAWAY that the session can answer with ReportMove.
func (s *Session) IsDraining() bool { return s.hasGoaway() && s.goawayStream != nil }

// ReportMove asks a draining relay to keep the session until FinishMove, since another relay has answered.
func (s *Session) ReportMove() {
	if s.IsDraining() {
		s.reportOnce.Do(func() { _, _ = s.goawayStream.Write([]byte{v1.MoveReport}) }) // It fails only if the move or the session has ended.
	}
}

// FinishMove tells a draining relay that the client needs it no longer, or has found no other.
func (s *Session) FinishMove() {
	if s.IsDraining() {
		transport.ResetStream(s.goawayStream, transport.CodeCancelled)
	}
}
