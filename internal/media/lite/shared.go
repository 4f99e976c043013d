package lite

import "github.com/relaymesh/relaymesh/internal/media"

// The limits that apply to the clients of every version.
const (
	MaxLatency          = maxLatency
	StreamCreditTimeout = streamCreditTimeout
)

// MakeUnverifiedLogID returns the ID of a log that an adapter writes.
func MakeUnverifiedLogID(randomNumber uint64) media.LogID {
	return media.LogID(minUnverifiedLogID + randomNumber%minUnverifiedLogID)
}
