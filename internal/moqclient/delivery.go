package moqclient

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/transport"
)

var (
	// ErrFramesMissing means that a track has ended without frames that the maximum latency does not account for.
	ErrFramesMissing = errors.New("incomplete delivery")
	// ErrDeliveryUnknown means that frames may be missing. It wraps ErrFramesMissing.
	ErrDeliveryUnknown = fmt.Errorf("possibly %w", ErrFramesMissing)
)

// CodedError is the failure of a track. It wraps a *transport.Error with Code.
type CodedError struct {
	Code        transport.ErrorCode
	Description string
}

func (e *CodedError) Error() string { return e.Description }

func (e *CodedError) Unwrap() error { return &transport.Error{Code: e.Code} }

// ConvertResult returns the error that result stands for, or nil.
func ConvertResult(result media.Result) error {
	switch result {
	case media.ResultUnknown:
		return ErrDeliveryUnknown
	case media.ResultMissing:
		return ErrFramesMissing
	default:
		return nil
	}
}

// deliveryState sums up the results of a Publisher's logs.
type deliveryState struct {
	firstError  error // Of the final results. It belongs to the loop.
	wasAccepted atomic.Bool
}

// HasPendingLogs reports whether a Producer is running, or its frames await their acknowledgement.
func (p *Publisher) HasPendingLogs() (hasLogs bool) {
	p.endpoint.loop.Call(func() { hasLogs = len(p.endpoint.writers) > 0 })
	return hasLogs
}

// WasAccepted reports whether a relay has ever bound one of the names, or subscribed to one.
func (p *Publisher) WasAccepted() bool { return p.delivery.wasAccepted.Load() }

// GetDeliveryError returns a cause for which frames of a subscribed track may not have reached a relay, or nil.
func (p *Publisher) GetDeliveryError() (err error) {
	p.endpoint.loop.Call(func() {
		err = p.delivery.firstError
		for w := range p.endpoint.failedWriters {
			err = cmp.Or(err, w.getDeliveryError())
		}
	})
	return err
}
