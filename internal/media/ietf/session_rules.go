package ietf

import (
	"errors"
	"fmt"
	"sync"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/wire/moqt"
)

// maxRequestIDRanges bounds the memory of a client that leaves gaps between its request IDs. The lowest are forgotten.
const maxRequestIDRanges = 64

// SessionRules finds the well-formed messages of a client for which its session must be closed. It is safe for concurrent use.
type SessionRules struct {
	Draft *moqt.Draft

	mutex      sync.Mutex
	requestIDs media.RangeSet // Halved. See media.MakeIDRange.
}

// StreamState is what SessionRules needs to know of a stream's earlier messages.
type StreamState struct {
	hasGoaway bool
}

// Violation is the cause for which a session is closed with Code.
type Violation struct {
	Code uint32
	Err  error
}

// CheckRequest takes the first message of a client's stream. It returns nil if that is allowed.
func (r *SessionRules) CheckRequest(message *moqt.Message) *Violation {
	if err := r.addRequestID(message.RequestID); err != nil {
		return &Violation{moqt.CloseInvalidRequestID, err}
	}
	if message.Parameters.HasTokenAlias {
		return &Violation{moqt.CloseTokenCacheOverflow, errors.New("a token has an alias, but MAX_AUTH_TOKEN_CACHE_SIZE is 0")}
	}
	return r.checkParameters(message)
}

// CheckMessage is CheckRequest for any other message.
func (r *SessionRules) CheckMessage(stream *StreamState, message *moqt.Message) *Violation {
	switch {
	case message.Type == moqt.TypeRequestUpdate:
		return r.CheckRequest(message)
	case message.Type != moqt.TypeGoaway:
		return r.checkParameters(message)
	case stream.hasGoaway:
		return &Violation{moqt.CloseProtocolViolation, errors.New("a stream has a second GOAWAY")}
	case message.URI != "":
		return &Violation{moqt.CloseProtocolViolation, errors.New("the GOAWAY of a client has a URI")}
	}
	stream.hasGoaway = true
	return nil
}

func (r *SessionRules) checkParameters(message *moqt.Message) *Violation {
	if err := r.Draft.CheckParameterScope(message); err != nil {
		return &Violation{moqt.CloseProtocolViolation, err}
	}
	return nil
}

func (r *SessionRules) addRequestID(id uint64) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if id%2 != 0 {
		return fmt.Errorf("request ID %d is odd, and those of a client are even", id)
	}
	if r.requestIDs.Contains(media.Position{Index: id / 2}) {
		return fmt.Errorf("request ID %d has been used before", id)
	}
	r.requestIDs.Add(media.MakeIDRange(id/2, id/2+1))
	r.requestIDs = r.requestIDs[max(len(r.requestIDs)-maxRequestIDRanges, 0):]
	return nil
}

// GetRequestEnd returns the ID that follows all requests of the client.
func (r *SessionRules) GetRequestEnd() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.requestIDs) == 0 {
		return 0
	}
	return 2 * r.requestIDs[len(r.requestIDs)-1].End.Index
}
