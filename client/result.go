package client

import (
	"errors"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/moqclient"
)

// Result is what is known about the delivery of a track. Higher values are worse. Its String method returns the name in lower case.
type Result = media.Result

// The results. Groups that a slow subscriber skips do not count.
const (
	// ResultPending means that no part of the track has ended yet.
	ResultPending = media.ResultPending
	// ResultComplete means that the handler has had every frame.
	ResultComplete = media.ResultComplete
	// ResultUnverified means that no loss is known, but that a hop with plain moq-lite-04 could have hidden one.
	ResultUnverified = media.ResultUnverified
	// ResultUnknown means that the publisher or its relay was lost, and that it may have had further frames.
	ResultUnknown = media.ResultUnknown
	// ResultMissing means that a frame is known to exist and did not arrive.
	ResultMissing = media.ResultMissing
)

var (
	// ErrFramesMissing is wrapped by the error of Subscribe or Shutdown for ResultMissing and ResultUnknown.
	ErrFramesMissing = moqclient.ErrFramesMissing
	// ErrDeliveryUnknown is wrapped by that error for ResultUnknown only. It wraps ErrFramesMissing.
	ErrDeliveryUnknown = moqclient.ErrDeliveryUnknown
	// ErrUnverified is the error for ResultUnverified with SubscribeOptions.RequiresVerification.
	ErrUnverified = errors.New("the delivery cannot be verified, because the track has crossed a plain moq-lite-04 session")
)

// Report is the result of one call of the publisher's Producer. A later one of the same call replaces it if that publisher returns.
type Report struct {
	PublicationID uint64
	Result        Result
	// HasSkipped is set if frames have been skipped for SubscribeOptions.MaxLatency since the previous report. Result ignores those.
	HasSkipped bool
}
