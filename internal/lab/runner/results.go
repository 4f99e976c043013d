//go:build linux

package runner

import (
	"encoding/binary"

	goclient "github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/lab/history"
)

// resultChecker compares what the Go package reports to one subscriber with the frames that it has passed.
type resultChecker struct {
	counts history.ResultCounts
	// These describe the frames of one publisher and publication since the last report.
	publisher, publicationID    uint64
	lowest, highest, frameCount uint64
}

func (c *resultChecker) recordFrame(frame goclient.Frame) {
	if len(frame.Payload) < MinFrameBytes {
		return
	}
	publisher, sequence := binary.BigEndian.Uint64(frame.Payload), binary.BigEndian.Uint64(frame.Payload[8:])
	if c.frameCount == 0 || publisher != c.publisher || frame.PublicationID != c.publicationID {
		c.publisher, c.publicationID, c.lowest, c.highest, c.frameCount = publisher, frame.PublicationID, sequence, sequence, 0
	}
	c.lowest, c.highest, c.frameCount = min(c.lowest, sequence), max(c.highest, sequence), c.frameCount+1
}

func (c *resultChecker) recordReport(report goclient.Report) {
	switch {
	case report.Result >= goclient.ResultUnknown:
		c.counts.Incomplete++
	case report.HasSkipped:
		c.counts.Skipped++
	case report.Result == goclient.ResultUnverified:
		c.counts.Unverified++
	case report.PublicationID == c.publicationID && c.frameCount > 0 && c.frameCount <= c.highest-c.lowest:
		c.counts.FalselyComplete++
	default:
		c.counts.Complete++
	}
	c.frameCount = 0
}

// recordReturn takes the error of a call of Subscribe that the lab has not cancelled.
func (c *resultChecker) recordReturn(err error) {
	if c.frameCount = 0; err == nil {
		c.counts.NilReturns++
	} else {
		c.counts.Errors++
	}
}
