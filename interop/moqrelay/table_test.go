//go:build interop

package moqrelay

import (
	"errors"
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

var measuresRelease = flag.Bool("release", false, "run TestStorm and the tests of tables with the previous release at every relay")

func generateNames(count int) []string {
	names := make([]string, count)
	for index := range names {
		names[index] = fmt.Sprintf("live/%06d", index)
	}
	return names
}

// tableCase is a table that starts at once at the first relay of path, whose last relay is c.
type tableCase struct {
	path      string
	nameCount int
	options   meshOptions
	// releaseRelay, unless empty, runs the previous release.
	releaseRelay string
}

// loadTable returns an error if a name starts late at c, or restarts.
func loadTable(t *testing.T, table tableCase) error {
	m, relayNames, names := newMesh(t, table.options, table.path), strings.Split(table.path, "-"), generateNames(table.nameCount)
	if table.releaseRelay != "" {
		m.relays[table.releaseRelay].binaryPath = testsupport.BuildRelease(t)
	}
	m.startRelays(relayNames...)
	m.waitForLinks()
	edge := m.startObservers("c").list[0]
	startTime := m.openPublisher(relayNames[0]).publishNames(names...)
	time.Sleep(startLimit + quietDuration)
	var maxDelay time.Duration
	var missingCount, restartedCount int
	for _, name := range names {
		if times := edge.getEventTimes(name); len(times) == 0 {
			missingCount++
		} else {
			maxDelay, restartedCount = max(maxDelay, times[0].Sub(startTime)), restartedCount+min(len(times)-1, 1)
		}
	}
	summary := fmt.Sprintf("last start after %s, %d names missing, %d restarted", maxDelay.Round(time.Millisecond), missingCount, restartedCount)
	if t.Log(t.Name(), summary); maxDelay > startLimit || missingCount+restartedCount > 0 {
		return errors.New(summary)
	}
	return nil
}

func limitRate(bitsPerSecond int) meshOptions {
	return meshOptions{oneWayDelay: 10 * time.Millisecond, bitsPerSecond: bitsPerSecond}
}

func TestTableStartsInTimeAndStaysAnnounced(t *testing.T) {
	runCases(t, map[string]tableCase{
		"1,000 at 0.5 Mbps":                 {"a-B-c", 1000, limitRate(500_000), ""},
		"3,000 at 1 Mbps":                   {"a-B-c", 3000, limitRate(1_000_000), ""},
		"5,000 at 1.5 Mbps":                 {"a-B-c", 5000, limitRate(1_500_000), ""},
		"2,500 foreign at 1.5 Mbps":         {"O-c", 2500, limitRate(1_500_000), ""},
		"10,000 of the release":             {"a-B-c", 10_000, lan, "a"},
		"10,000 to the release":             {"a-B-c", 10_000, lan, "c"},
		"3,000 foreign through the release": {"O-a-b-c", 3000, lan, "b"},
		"3,000 foreign from the release":    {"O-a-c", 3000, lan, "a"},
		"3,000 of the release at 150 ms":    {"a-B-c", 3000, meshOptions{oneWayDelay: 150 * time.Millisecond}, "a"},
		"1,300 of the release at 250 ms":    {"a-B-c", 1300, meshOptions{oneWayDelay: 250 * time.Millisecond}, "a"},
	}, func(t *testing.T, table tableCase) { require.NoError(t, loadTable(t, table)) })
}

// The announcement and each confirmation of 5,000 names take 1 s at 1.5 Mbit/s.
func TestForeignTableThatFillsASlowLinkStartsInTime(t *testing.T) {
	runCases(t, map[string]int{"1.5 Mbps": 1_500_000, "0.75 Mbps": 750_000}, func(t *testing.T, bitsPerSecond int) {
		testsupport.ExpectIntermittentFailure(t, loadTable(t, tableCase{"O-c", 5000, limitRate(bitsPerSecond), ""}))
	})
}
