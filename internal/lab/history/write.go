package history

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// Writer writes history lines. It retains no argument. The first write error is returned by Flush.
type Writer struct {
	encodedRelayNames [][]byte
	output            *bufio.Writer
	byteCount         int64
}

// NewWriter returns a Writer for a run of the trace whose Relays are relays.
func NewWriter(output io.Writer, relays []trace.Relay) *Writer {
	writer := &Writer{output: bufio.NewWriterSize(output, 1<<18)}
	for _, relay := range relays {
		encodedName, _ := json.Marshal(relay.Name) // encoding a string cannot fail
		writer.encodedRelayNames = append(writer.encodedRelayNames, encodedName)
	}
	return writer
}

// WriteApplied writes one "applied" line.
func (w *Writer) WriteApplied(applied Applied) {
	w.writeLine("applied", applied.Time, func(line []byte) []byte {
		if applied.Relay != nil {
			line = append(append(line, `,"relay":`...), w.encodedRelayNames[*applied.Relay]...)
		}
		return strconv.AppendInt(append(line, `,"line":`...), int64(applied.Line), 10)
	})
}

// WriteEvent writes one element of History.Events.
func (w *Writer) WriteEvent(event trace.Event) {
	w.writeLine(string(event.Type), event.Time, func(line []byte) []byte {
		if event.Type.HasLink() {
			return fmt.Appendf(line, `,"relay":%s,"to":%s`, w.encodedRelayNames[event.A], w.encodedRelayNames[event.B])
		}
		if event.Type != trace.End {
			line = fmt.Appendf(line, `,"relay":%s`, w.encodedRelayNames[event.Relay])
		}
		if event.Type == trace.Move {
			line = fmt.Appendf(line, `,"to":%s,"broadcasts":[%d]`, w.encodedRelayNames[event.To], event.Broadcast)
		}
		return line
	})
}

// WriteObservation writes one line of the observer at the relay with index relay.
// The calls for one relay must be in order.
func (w *Writer) WriteObservation(relay int, observation Observation) {
	w.writeLine(observation.Type.String(), observation.Time, func(line []byte) []byte {
		line = append(append(line, `,"relay":`...), w.encodedRelayNames[relay]...)
		if observation.Type != Active && observation.Type != Ended {
			return line
		}
		line = append(line, `,"broadcasts":[`...)
		for index, broadcast := range observation.Broadcasts {
			if index > 0 {
				line = append(line, ',')
			}
			line = strconv.AppendInt(line, int64(broadcast), 10)
		}
		if line = append(line, ']'); len(observation.Routes) > 0 {
			routes, _ := json.Marshal(observation.Routes) // encoding integers cannot fail
			line = append(append(line, `,"routes":`...), routes...)
		}
		return line
	})
}

func (w *Writer) writeLine(lineType string, lineTime time.Duration, appendFields func([]byte) []byte) {
	line := append(append(w.output.AvailableBuffer(), `{"type":"`...), lineType...)
	line = strconv.AppendInt(append(line, `","time_us":`...), lineTime.Microseconds(), 10)
	byteCount, _ := w.output.Write(append(appendFields(line), "}\n"...)) // bufio.Writer keeps the error for Flush
	w.byteCount += int64(byteCount)
}

// CountBytes returns the size of all lines so far.
func (w *Writer) CountBytes() int64 { return w.byteCount }

// Flush writes the buffered lines. A host that may be lost should call it
// several times a second, since its history is judged up to the last line.
func (w *Writer) Flush() error {
	return w.output.Flush()
}
