package clientquic

import (
	"fmt"
	"strings"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// MaxRetryDelay bounds BusyError.RetryDelay.
const MaxRetryDelay = 10 * time.Second

const retryDelaySeparator = "; retry after "

// ErrHandshakeRefused is QUIC's CONNECTION_REFUSED. A later attempt may succeed.
var ErrHandshakeRefused error = &transport.Error{
	Code: transport.CodeLimitExceeded, Reason: "the relay refused the handshake: it is busy or out of service", IsSession: true, IsRemote: true,
}

// BusyError is a refused handshake with the time after which the relay expects to have room. It wraps ErrHandshakeRefused.
type BusyError struct {
	Cause      string
	RetryDelay time.Duration
}

// FormatReason returns the reason phrase of the refusal.
func (e *BusyError) FormatReason() string {
	return e.Cause + retryDelaySeparator + e.RetryDelay.Round(time.Millisecond).String()
}

func (e *BusyError) Error() string {
	return fmt.Sprintf("the relay refused the handshake: %q", e.FormatReason())
}

func (e *BusyError) Unwrap() error { return ErrHandshakeRefused }

// ParseHandshakeRefusal returns the error for the reason phrase of a CONNECTION_REFUSED.
func ParseHandshakeRefusal(reason string) error {
	cause, delayText, _ := strings.Cut(reason, retryDelaySeparator)
	delay, err := time.ParseDuration(delayText)
	if err != nil {
		return ErrHandshakeRefused
	}
	return &BusyError{cause, min(delay, MaxRetryDelay)}
}
