//go:build linux

package runner

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/history"
)

// FrameOptions describe the synthetic frames of every publisher.
type FrameOptions struct {
	Bytes     int // At least MinFrameBytes.
	Interval  time.Duration
	GroupSize int
}

// MinFrameBytes holds a frame's three big-endian 64-bit fields: the trace line of
// its publisher, its sequence number, and its send time in Unix microseconds.
const MinFrameBytes = 24

const (
	trackName = "frames"
	// reorderWindow is how many frames late a frame may arrive and still be recognized.
	reorderWindow = 64
)

func encodeFrame(byteCount, publisherLine int, sequence uint64) []byte {
	frame := make([]byte, byteCount)
	binary.BigEndian.PutUint64(frame, uint64(publisherLine))
	binary.BigEndian.PutUint64(frame[8:], sequence)
	binary.BigEndian.PutUint64(frame[16:], uint64(time.Now().UnixMicro()))
	return frame
}

// frameGap is an interval in which a subscriber lost frames, received some twice, or waited long.
type frameGap struct {
	start, end                 time.Duration
	lost, duplicated, restarts int64
	// The lost frames are among those of publisher below nextSequence.
	publisher, nextSequence uint64
}

// sequenceChecker checks the frames of one subscriber, over all its subscriptions.
// Groups travel on separate streams, so frames may arrive out of order.
type sequenceChecker struct {
	hasSubscribed, isInterrupted bool
	receivedCount                int64
	longestGap                   time.Duration
	gaps                         []frameGap

	results        resultChecker
	corruptedCount int64
	publisherLines []int // One entry per change of publisher.

	publisher, first, highest uint64
	firstTime, lastTime       time.Duration
	// Bit i of each window stands for sequence number highest-i. Only a frame that
	// one subscription delivers twice is a duplicate: a new one starts with a whole group.
	receivedWindow, subscriptionWindow uint64
}

func (c *sequenceChecker) beginSubscription() { c.hasSubscribed, c.subscriptionWindow = true, 0 }

// recordInterruption makes the next frame count as a restart, if it has the same publisher as the last.
func (c *sequenceChecker) recordInterruption() { c.isInterrupted = true }

// checkPayload counts a frame that encodeFrame cannot have returned for byteCount.
func (c *sequenceChecker) checkPayload(frame []byte, byteCount int) {
	if len(frame) != byteCount || bytes.Count(frame[MinFrameBytes:], []byte{0}) != byteCount-MinFrameBytes {
		c.corruptedCount++
	}
}

// checkRepeatedFrame counts a frame that is marked as repeated, although the subscriber has had none of its publisher.
func (c *sequenceChecker) checkRepeatedFrame(frame []byte) {
	if len(frame) < MinFrameBytes || !slices.Contains(c.publisherLines, int(binary.BigEndian.Uint64(frame))) {
		c.corruptedCount++
	}
}

// checkFrame records a frame that arrived at now. A silence above longSilence is a gap.
func (c *sequenceChecker) checkFrame(frame []byte, now, longSilence time.Duration) {
	if len(frame) < MinFrameBytes {
		return // Counted as lost once its successor arrives.
	}
	publisher, sequence := binary.BigEndian.Uint64(frame), binary.BigEndian.Uint64(frame[8:])
	if c.receivedCount++; c.receivedCount == 1 {
		c.firstTime, c.lastTime = now, now
	}
	gap := frameGap{start: c.lastTime, end: now, publisher: publisher, nextSequence: sequence}
	if c.isInterrupted && publisher == c.publisher {
		gap.restarts = 1
	}
	c.isInterrupted = false
	switch bit := uint64(1) << (c.highest - sequence); {
	case publisher != c.publisher || c.receivedCount == 1:
		c.publisherLines = append(c.publisherLines, int(publisher))
		c.publisher, c.first, c.highest, c.receivedWindow, c.subscriptionWindow = publisher, sequence, sequence, 1, 1
	case sequence > c.highest:
		advance := sequence - c.highest
		gap.lost = int64(advance - 1)
		c.highest, c.receivedWindow, c.subscriptionWindow = sequence, c.receivedWindow<<advance|1, c.subscriptionWindow<<advance|1
	case c.highest-sequence >= reorderWindow:
	case c.subscriptionWindow&bit != 0:
		gap.duplicated = 1
	default:
		if c.receivedWindow&bit == 0 && sequence > c.first {
			c.retractLoss(sequence, longSilence)
		}
		c.receivedWindow, c.subscriptionWindow = c.receivedWindow|bit, c.subscriptionWindow|bit
	}
	c.lastTime, c.longestGap = now, max(c.longestGap, now-gap.start)
	if gap.isReportable(longSilence) {
		c.gaps = append(c.gaps, gap)
	}
}

func (g frameGap) isReportable(longSilence time.Duration) bool {
	return g.lost > 0 || g.duplicated > 0 || g.restarts > 0 || g.end-g.start > longSilence
}

// retractLoss handles an overtaken frame, which the oldest gap that passed its sequence number counted as lost.
func (c *sequenceChecker) retractLoss(sequence uint64, longSilence time.Duration) {
	// Only a gap among the newest can be within reorderWindow.
	for index := max(len(c.gaps)-2*reorderWindow, 0); index < len(c.gaps); index++ {
		if gap := &c.gaps[index]; gap.lost > 0 && gap.publisher == c.publisher && gap.nextSequence > sequence {
			if gap.lost--; !gap.isReportable(longSilence) {
				c.gaps = slices.Delete(c.gaps, index, index+1)
			}
			return
		}
	}
}

// summarizeFrames totals the subscribers of the subscribe event on line, and merges overlapping gaps.
// Frames that were overtaken more than duration after timeZero are not lost, since they may still be in flight.
func summarizeFrames(line int, checkers []sequenceChecker, timeZero, duration, longSilence time.Duration) *history.FrameSummary {
	summary := &history.FrameSummary{Line: line}
	var gaps []frameGap
	firstTime, lastTime, hasAllReceived := time.Duration(0), time.Duration(math.MaxInt64), true
	for _, checker := range checkers {
		firstTime, lastTime, hasAllReceived = max(firstTime, checker.firstTime), min(lastTime, checker.lastTime), hasAllReceived && checker.receivedCount > 0
		summary.Received += checker.receivedCount
		summary.LongestGapMicroseconds = max(summary.LongestGapMicroseconds, checker.longestGap.Microseconds())
		gaps = append(gaps, checker.gaps...)
		summary.Results.AddCounts(checker.results.counts)
		summary.Corrupted += checker.corruptedCount
		summary.PublisherLines = append(summary.PublisherLines, checker.publisherLines...)
	}
	slices.Sort(summary.PublisherLines)
	summary.PublisherLines = slices.Compact(summary.PublisherLines)
	if hasAllReceived {
		summary.FirstFrameMicroseconds, summary.LastFrameMicroseconds = new((firstTime - timeZero).Microseconds()), new((lastTime - timeZero).Microseconds())
	}
	slices.SortFunc(gaps, func(a, b frameGap) int { return cmp.Compare(a.start, b.start) })
	for _, gap := range gaps {
		if gap.end > timeZero+duration {
			gap.lost = 0
		}
		if !gap.isReportable(longSilence) {
			continue
		}
		summary.Lost += gap.lost
		summary.Duplicated += gap.duplicated
		start, end := (gap.start - timeZero).Microseconds(), (gap.end - timeZero).Microseconds()
		if len(summary.Gaps) == 0 || summary.Gaps[len(summary.Gaps)-1].EndMicroseconds < start {
			summary.Gaps = append(summary.Gaps, history.FrameGap{StartMicroseconds: start, EndMicroseconds: end})
		}
		last := &summary.Gaps[len(summary.Gaps)-1]
		last.EndMicroseconds, last.Lost, last.Duplicated = max(last.EndMicroseconds, end), last.Lost+gap.lost, last.Duplicated+gap.duplicated
		last.Restarts += gap.restarts
	}
	return summary
}
