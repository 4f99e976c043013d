package sim

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// TestInteractions compares the decoded messages of the scripts in testdata/scripts with
// those that they expect. The flag -rewrite regenerates the expectations. The directives are:
//
//	mesh [v1=(RELAY,...)] [release=(RELAY,...)]
//		The input lists links, such as "A-B B-C:150" with a delay in milliseconds. The default is 20.
//	run ms=DURATION show=(CATEGORY,...) [at=(RELAY,...)]
//		Each line of the input is an event at the start of that period: "publish RELAY NAME", "unpublish RELAY NAME",
//		"silence RELAY NAME", "kill RELAY", "stop RELAY", "start RELAY", "cut RELAY RELAY" or "heal RELAY RELAY".
//		The output is the log lines of those categories, from or to those relays. Every check of a random schedule applies too.
func TestInteractions(t *testing.T) {
	paths, err := filepath.Glob("testdata/scripts/*.txt")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			text, err := os.ReadFile(path)
			require.NoError(t, err)
			if strings.Contains(string(text), " release=") && !isReleaseAvailable() {
				t.Skip("the script needs the build tag release")
			}
			datadriven.RunTest(t, path, new(interaction).runDirective)
		})
	}
}

type interaction struct {
	script
	now int // In milliseconds.
}

func (i *interaction) runDirective(t *testing.T, directive *datadriven.TestData) string {
	if directive.Cmd == "mesh" {
		i.script = newScript(directive.Input, allV2)
		for index := range i.Links {
			i.Links[index].Jitter = 0
		}
		for _, name := range getValues(directive, "v1") {
			i.Relays[i.FindRelay(name)].Version = 1
		}
		for _, name := range getValues(directive, "release") {
			i.Relays[i.FindRelay(name)].Build = trace.OldBuild
		}
		return "ok"
	}
	require.Equal(t, "run", directive.Cmd, directive.Pos)
	for line := range strings.Lines(directive.Input) {
		i.addCommand(t, strings.Fields(line))
	}
	var duration int
	directive.ScanArgs(t, "ms", &duration)
	startTime := toDuration(i.now)
	i.now += duration

	// A run is deterministic, so each directive repeats the earlier ones.
	var log strings.Builder
	result := Run(script{cloneTrace(i.Trace)}.build(i.now), Options{Log: &log, hasExactWallClocks: true})
	require.Empty(t, result.Violations, directive.Pos)
	require.Empty(t, result.Conditions, directive.Pos)
	return filterLog(log.String(), startTime, toDuration(i.now), getValues(directive, "show"), getValues(directive, "at"))
}

func (i *interaction) addCommand(t *testing.T, words []string) {
	switch eventType := trace.EventType(words[0]); {
	case eventType == "silence":
		i.silence(i.now, words[1], words[2])
	case eventType.HasLink():
		i.addLinkEvent(i.now, eventType, words[1], words[2], false)
	default:
		require.True(t, eventType.HasRelay(), "unknown event %q", eventType)
		i.addRelayEvent(i.now, eventType, words[1], strings.Join(words[2:], ""))
	}
}

func getValues(directive *datadriven.TestData, key string) []string {
	argument, _ := directive.Arg(key)
	return argument.Vals
}

// filterLog keeps the lines from startTime to before endTime, of categories, and about any of relays unless that is empty.
func filterLog(log string, startTime, endTime time.Duration, categories, relays []string) string {
	var filtered strings.Builder
	for line := range strings.Lines(log) {
		words := strings.Fields(line)
		seconds, _ := strconv.ParseFloat(words[0], 64)
		subjects := strings.FieldsFunc(words[1], func(r rune) bool { return r == '-' || r == '>' })
		isAboutRelay := len(relays) == 0 || slices.ContainsFunc(subjects, func(subject string) bool { return slices.Contains(relays, subject) })
		if at := time.Duration(seconds * float64(time.Second)).Round(time.Millisecond); startTime <= at && at < endTime &&
			isAboutRelay && slices.Contains(categories, strings.TrimSuffix(words[2], ":")) {
			filtered.WriteString(strings.TrimLeft(line, " "))
		}
	}
	return filtered.String()
}
