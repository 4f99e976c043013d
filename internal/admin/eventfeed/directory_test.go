package eventfeed

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/events"
)

// runScript takes steps such as "start x 5 publish", "snapshot x 5 y 6" and "wait 3s". Publications from 100 on belong to one run.
// It returns the output after the first snapshot, with the waits.
func runScript(steps ...string) (output []string) {
	now := time.Unix(0, 0)
	d := newDirectory(func(event events.Event) {
		output = append(output, fmt.Sprint(event.Type, " ", event.Name, " ", event.PublicationID, " ", event.Cause))
	})
	sendEvent := func(eventType, name, id, cause string) {
		event := events.Event{Type: eventType, Name: name, Cause: cause}
		if _, _ = fmt.Sscan(id, &event.PublicationID); event.PublicationID >= 100 {
			event.Run = publisher.Run(4)
		}
		d.handleEvent(event, now)
	}
	for index, step := range steps {
		switch words := strings.Fields(step); words[0] {
		case "wait":
			duration, _ := time.ParseDuration(words[1])
			now, output = now.Add(duration), append(output, step)
			d.handleEvent(events.Event{Type: events.TypeHeartbeat, Position: "a-1"}, now)
		case "snapshot", "partial":
			d.handleEvent(events.Event{Type: events.TypeSnapshotBegin}, now)
			for words := words[1:]; len(words) > 0; words = words[2:] {
				sendEvent(events.TypeStart, words[0], words[1], events.CauseSnapshot)
			}
			if words[0] == "snapshot" {
				d.handleEvent(events.Event{Type: events.TypeSnapshotEnd}, now)
			}
		default:
			sendEvent(words[0], words[1], words[2], words[3])
		}
		if index == 0 {
			output = nil
		}
	}
	return output
}

func TestChangeOfRelaysOutputsOnlyRealDifferences(t *testing.T) {
	for name, testCase := range map[string]struct{ steps, expected []string }{
		"equal snapshots":     {[]string{"snapshot x 1 y 2", "snapshot y 2 x 1"}, nil},
		"incomplete snapshot": {[]string{"snapshot x 1 y 2", "wait 9s", "partial x 1", "snapshot x 1 y 2"}, []string{"wait 9s"}},
		"missed changes": {
			[]string{"snapshot x 1 y 2 m 100", "wait 9s", "snapshot y 3 z 4 m 101"},
			[]string{"wait 9s", "end x 1 resync", "end y 2 resync", "start y 3 resync", "start z 4 resync", "move m 101 resync"},
		},
		"next relay lacks an end": {
			[]string{"snapshot x 1", "end x 1 departure", "snapshot x 1", "wait 4s", "end x 1 departure", "wait 9s"},
			[]string{"end x 1 departure", "wait 4s", "wait 9s"},
		},
		"next relay lacks a start and its end": {
			[]string{"snapshot", "start x 1 publish", "end x 1 departure", "snapshot", "start x 1 publish", "end x 1 departure", "wait 9s"},
			[]string{"start x 1 publish", "end x 1 departure", "wait 9s"},
		},
		"next relay lacks a start": {
			[]string{"snapshot", "start x 1 publish", "snapshot", "wait 2s", "start x 1 publish", "wait 9s"},
			[]string{"start x 1 publish", "wait 2s", "wait 9s"},
		},
		"next relay lacks a takeover": {
			[]string{"snapshot x 2", "snapshot x 1", "end x 1 takeover", "start x 2 takeover", "wait 9s"}, []string{"wait 9s"},
		},
		"a short broadcast has ended meanwhile": {
			[]string{"snapshot x 1", "snapshot", "wait 2s", "wait 1s"}, []string{"wait 2s", "wait 1s", "end x 1 resync"},
		},
		"only the first relay had lost the origin": {
			[]string{"snapshot x 1", "end x 1 timeout", "snapshot x 1", "wait 4s", "wait 1s"},
			[]string{"end x 1 timeout", "wait 4s", "wait 1s", "start x 1 resync"},
		},
		"a new publisher does not wait": {
			[]string{"snapshot x 1", "end x 1 departure", "snapshot x 2"}, []string{"end x 1 departure", "start x 2 resync"},
		},
		"a recovery at the same relay does not wait": {
			[]string{"snapshot x 1", "end x 1 timeout", "start x 1 recovery"}, []string{"end x 1 timeout", "start x 1 recovery"},
		},
	} {
		require.Equal(t, testCase.expected, runScript(testCase.steps...), name)
	}
}
