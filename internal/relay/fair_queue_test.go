package relay

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/testsupport/bubble"
)

const herdSessionCount = 600

// herdCredentials maps the index of a session to its credential.
var herdCredentials = map[string]func(index int) string{
	"one credential":  func(int) string { return "herd" },
	"own credentials": func(index int) string { return fmt.Sprint("herd", index) },
}

// byteReader is an inputHandler that calls onInput with the size of each turn.
type byteReader struct {
	messageReader
	memory  memoryStream
	onInput func(byteCount int, isDrained bool)
}

func (r *byteReader) handleBytesLocked(data []byte, isDrained bool) (consumedBytes int, err error) {
	r.onInput(len(data), isDrained)
	return len(data), nil
}

func (*byteReader) handleEndLocked(error) {}

func addByteReader(l *clientLoop, credential string, input []byte, onInput func(int, bool)) *byteReader {
	r := &byteReader{memory: memoryStream{input: input}, onInput: onInput}
	r.readable.owner, r.readable.runLocked, r.stream, r.handler = &client{loop: l, credential: credential}, r.readInputLocked, &r.memory, r
	r.NotifyReadable()
	return r
}

func TestShortInputWaitsForLittleOfAHerd(t *testing.T) {
	maxWaitedBytes := map[string]int{"one credential": maxChunkBytes, "own credentials": herdSessionCount * minInputBytes}
	for description, getCredential := range herdCredentials {
		bubble.RunTest(t, func(t *testing.T) {
			l, input, herdBytes, waitedBytes := &clientLoop{wake: func() {}}, make([]byte, 2*maxChunkBytes), 0, -1
			for index := range herdSessionCount {
				addByteReader(l, getCredential(index), input, func(byteCount int, _ bool) { herdBytes += byteCount })
			}
			addByteReader(l, "established", []byte{1}, func(int, bool) { waitedBytes = herdBytes })
			require.Equal(t, timing.Infinity, l.handleEventsLocked(0))
			require.Equal(t, herdSessionCount*len(input), herdBytes)
			require.GreaterOrEqual(t, waitedBytes, 0)
			require.LessOrEqual(t, waitedBytes, maxWaitedBytes[description], description)
		})
	}
}

// The names of a session have no evidence from its first input until its backlog has ended.
func TestHerdOfNewPublishersIsReadAFewSessionsAtATime(t *testing.T) {
	for description, getCredential := range herdCredentials {
		bubble.RunTest(t, func(t *testing.T) {
			l, input, herdBytes, maxWaitedBytes := &clientLoop{wake: func() {}}, make([]byte, 3*maxChunkBytes), 0, 0
			for index := range herdSessionCount {
				firstBytes := -1
				r := addByteReader(l, getCredential(index), input, func(byteCount int, _ bool) {
					if firstBytes < 0 {
						firstBytes = herdBytes
					}
					herdBytes += byteCount
					maxWaitedBytes = max(maxWaitedBytes, herdBytes-firstBytes)
				})
				r.readable.owner.evidence.input = &r.messageReader
			}
			require.Equal(t, timing.Infinity, l.handleEventsLocked(0))
			require.Equal(t, herdSessionCount*len(input), herdBytes)
			require.LessOrEqual(t, maxWaitedBytes, 8*len(input), description)
		})
	}
}

func TestOutputWaitsForLittleOfAHerd(t *testing.T) {
	const watcherCount = 10_000
	maxWaitedBytes := map[string]int{"one credential": maxChunkBytes, "own credentials": outputCycleBytes}
	for description, getCredential := range herdCredentials {
		var schedule outputSchedule
		for index := range watcherCount {
			schedule.addWriter(&announceWriter{client: &client{credential: getCredential(index)}})
		}
		established, waitedBytes := &announceWriter{client: &client{credential: "established"}}, 0
		schedule.addWriter(established)
		for w := schedule.takeWriter(false); w != established; w = schedule.takeWriter(false) {
			waitedBytes += schedule.getTurnBytes(w)
			schedule.addWriter(w)
		}
		require.LessOrEqual(t, waitedBytes, maxWaitedBytes[description], description)
	}
}

func TestInputIsOverdueOnlyAfterALongWaitForAdmission(t *testing.T) {
	for wait, expected := range map[time.Duration]bool{timing.Tick: false, 2 * timing.Tick: true} {
		bubble.RunTest(t, func(t *testing.T) {
			l, isOverdue := &clientLoop{wake: func() {}}, !expected
			var r *byteReader
			r = addByteReader(l, "herd", make([]byte, 2*minInputBytes), func(int, bool) { isOverdue = r.readable.owner.isInputOverdueLocked() })
			r.readable.owner.evidence.input = &r.messageReader
			l.collectEvents()
			l.takeEvent().isRaised.Store(false)
			r.readInputLocked()
			time.Sleep(wait)
			require.Equal(t, timing.Infinity, l.handleEventsLocked(0))
			require.Equal(t, expected, isOverdue)
			require.False(t, r.readable.owner.isInputOverdueLocked())
		})
	}
}
