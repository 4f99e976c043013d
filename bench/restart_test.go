//go:build linux

package main

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/history"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// The name "own" is lost with relay b, and "later" starts after b's first restart.
const restartTrace = `{"type":"relay","name":"a","region":"east","version":2}
{"type":"relay","name":"b","region":"west","version":2}
{"type":"link","a":"a","b":"b"}
{"type":"publish","time_ms":-1,"relay":"a","name":"x"}
{"type":"publish","time_ms":-1,"relay":"a","name":"y"}
{"type":"publish","time_ms":-1,"relay":"b","name":"own"}
{"type":"kill","time_ms":1000,"relay":"b"}
{"type":"start","time_ms":2000,"relay":"b"}
{"type":"publish","time_ms":2500,"relay":"a","name":"later"}
{"type":"kill","time_ms":3000,"relay":"b"}
{"type":"start","time_ms":4000,"relay":"b"}
{"type":"end","time_ms":9000}
`

func TestRestartIsMeasuredFromTheProcessStartToTheLastLiveName(t *testing.T) {
	workload, err := trace.Read(strings.NewReader(restartTrace))
	require.NoError(t, err)
	newAnnouncement := func(milliseconds time.Duration, broadcasts ...int32) history.Observation {
		return history.Observation{Time: milliseconds * time.Millisecond, Type: history.Active, Broadcasts: broadcasts}
	}
	recorded := &history.History{Applied: history.ApplyOnSchedule(workload), Observations: [][]history.Observation{nil, {
		{Time: -time.Second, Type: history.Connected}, newAnnouncement(0, 0, 1, 2), {Time: time.Second, Type: history.Disconnected},
		{Time: 2020 * time.Millisecond, Type: history.Connected}, newAnnouncement(2100, 1), newAnnouncement(2300, 0), newAnnouncement(2600, 3),
		{Time: 3 * time.Second, Type: history.Disconnected},
		{Time: 4030 * time.Millisecond, Type: history.Connected}, newAnnouncement(4200, 0, 3),
	}}}
	newFigures := func(connected, first, last float64) figures {
		return figures{
			{label: "observer connected", value: connected}, {label: "first name", value: first}, {label: "50% of names", value: first},
			{label: "99% of names", value: last}, {label: "all names", value: last},
		}
	}
	require.Equal(t, []restart{
		{relay: 1, isGateway: true, nameCount: 2, figures: newFigures(20, 100, 300)},
		{relay: 1, isGateway: true, nameCount: 3, figures: newFigures(30, 200, math.Inf(1))},
	}, listRestarts(workload, recorded))
}
