package console

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"strconv"

	"github.com/relaymesh/relaymesh/internal/events"
)

const eventTimeLayout = "2006-01-02T15:04:05.000Z"

// WriteEvent writes one line: the time, the type, the cause, the origin or the relay, and the name.
func WriteEvent(output io.Writer, event events.Event) error {
	eventTime, relay := absentValue, cmp.Or(event.Origin, event.Relay, absentValue)
	if !event.Time.IsZero() {
		eventTime = event.Time.UTC().Format(eventTimeLayout)
	}
	if event.Origin == "" && event.OriginID != 0 {
		relay = strconv.FormatUint(event.OriginID, 10)
	}
	_, err := fmt.Fprintf(output, "%-24s  %-14s  %-11s  %-16s  %s\n",
		eventTime, EscapeText(event.Type), EscapeText(cmp.Or(event.Cause, absentValue)), EscapeText(relay), EscapeText(cmp.Or(event.Name, absentValue)))
	return err
}

// WriteEventJSON writes one line of JSON.
func WriteEventJSON(output io.Writer, event events.Event) error {
	encoded, err := json.Marshal(event)
	if err == nil {
		_, err = fmt.Fprintln(output, EscapeJSON(encoded))
	}
	return err
}
