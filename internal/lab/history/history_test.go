package history

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

var workload = &trace.Trace{
	Relays: []trace.Relay{{Name: "a"}, {Name: `b"`}},
	Events: []trace.Event{{Line: 9, Type: trace.End}},
	Names:  make([]string, 100),
}

func writeTemporaryFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), FileName)
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestWriterProducesDocumentedLines(t *testing.T) {
	var buffer bytes.Buffer
	writer := NewWriter(&buffer, workload.Relays)
	writer.WriteObservation(0, Observation{Time: -time.Millisecond, Type: Connected})
	writer.WriteObservation(1, Observation{Type: Ended, Broadcasts: []int32{0, 7}})
	writer.WriteApplied(Applied{Time: time.Second, Line: 9})
	require.NoError(t, writer.Flush())
	require.Equal(t, `{"type":"connected","time_us":-1000,"relay":"a"}
{"type":"ended","time_us":0,"relay":"b\"","broadcasts":[0,7]}
{"type":"applied","time_us":1000000,"line":9}
`, buffer.String())
}

func TestUnscheduledCutNamesOneDirectionOfALink(t *testing.T) {
	var buffer bytes.Buffer
	writer := NewWriter(&buffer, workload.Relays)
	cut := trace.Event{Type: trace.Cut, Time: time.Second, A: 1, B: 0, OneWay: true}
	writer.WriteEvent(cut)
	writer.WriteApplied(Applied{Line: 9})
	require.NoError(t, writer.Flush())
	require.Contains(t, buffer.String(), `{"type":"cut","time_us":1000000,"relay":"b\"","to":"a"}`)
	require.EqualValues(t, buffer.Len(), writer.CountBytes())

	path, linked := writeTemporaryFile(t, buffer.String()), *workload
	_, err := ReadFiles(workload, path)
	require.ErrorContains(t, err, "line 1: no link of the trace joins")
	linked.Links = []trace.Link{{A: 0, B: 1}}
	actual, err := ReadFiles(&linked, path)
	require.NoError(t, err)
	require.Equal(t, []trace.Event{cut}, actual.Events)
}

func TestInterleavedWritesAreReadInOrderAcrossBlocks(t *testing.T) {
	var buffer bytes.Buffer
	writer := NewWriter(&buffer, workload.Relays)
	expected := &History{Applied: []Applied{{Line: 9}}, Observations: make([][]Observation, 2)}
	for index := range 20000 {
		for relay := range expected.Observations {
			observation := Observation{Time: time.Duration(index) * time.Microsecond, Broadcasts: []int32{int32(index % 100), 99}}
			expected.Observations[relay] = append(expected.Observations[relay], observation)
			writer.WriteObservation(relay, observation)
		}
	}
	writer.WriteApplied(expected.Applied[0])
	require.NoError(t, writer.Flush())
	require.Greater(t, buffer.Len(), 2*blockBytes)
	actual, err := ReadFiles(workload, writeTemporaryFile(t, buffer.String()))
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	_, err = ReadFiles(workload, writeTemporaryFile(t, buffer.String()+"{\n"))
	require.ErrorContains(t, err, "line 40002: invalid JSON")
}

func TestReadFilesMergesHostsAndReportsTruncation(t *testing.T) {
	complete := writeTemporaryFile(t, "\uFEFF"+`{"type":"active","time_us":1,"relay":"a","broadcasts":[ 1 , 20 ],"added":1}`+
		"\r\n\r\n"+`{"type":"applied","time_us":5,"line":9}`)
	truncated := writeTemporaryFile(t, `{"type":"connected","time_us":3,"relay":"b\""}`+"\n"+`{"type":"act`)
	actual, err := ReadFiles(workload, complete, truncated)
	require.NoError(t, err)
	require.Equal(t, &History{
		Applied:      []Applied{{Time: 5000, Line: 9}},
		Observations: [][]Observation{{{Time: 1000, Broadcasts: []int32{1, 20}}}, {{Time: 3000, Type: Connected}}},
		LostHosts:    []LostHost{{Path: truncated, Relays: []int{1}, LastTime: 3000}},
	}, actual)

	_, err = ReadFiles(workload, complete, complete)
	require.ErrorContains(t, err, "in another history too")
}

func TestReadFilesNamesBadLine(t *testing.T) {
	for line, expected := range map[string]string{
		`{"type":"other","time_us":1}`:                                         `line 1: unknown type "other"`,
		`{"type":"connected","relay":"a"}`:                                     `line 1: field "time_us" is missing`,
		`{"type":"connected","time_us":1,"relay":"c"}`:                         `line 1: relay "c" is not in the trace`,
		`{"type":"active","time_us":1,"relay":"a","broadcasts":[100]}`:         "line 1: broadcast index 100 is outside",
		`{"type":"active","time_us":1,"relay":"a","broadcasts":[-1]}`:          "expected non-negative",
		`{"type":"active","time_us":1,"relay":"a","broadcasts":[99999999999]}`: "expected non-negative",
		``: "history has no lines",
	} {
		_, err := ReadFiles(workload, writeTemporaryFile(t, line+"\n"))
		require.ErrorContains(t, err, expected)
	}
}

func TestMeasurementsSurviveWriteAndRead(t *testing.T) {
	expected := &Measurements{
		Runs:      []RunMetadata{{Host: "h", SubscribeSample: 0.5}},
		Frames:    []FrameSummary{{Line: 3, Lost: 1, Gaps: []FrameGap{{EndMicroseconds: 2, Lost: 1}}}},
		Resources: []ResourceSample{{Relay: "a", CPUSeconds: 1.5}},
		Links:     []LinkSample{{From: "a", To: "b", Packets: 4}},
	}
	directory := t.TempDir()
	require.NoError(t, WriteMeasurementFile(directory, []Measurement{
		{Run: &expected.Runs[0]}, {Frames: &expected.Frames[0]}, {Resources: &expected.Resources[0]}, {Link: &expected.Links[0]},
	}))
	content, err := os.ReadFile(filepath.Join(directory, MeasurementsFileName))
	require.NoError(t, err)
	actual, err := ReadMeasurementFiles(writeTemporaryFile(t, string(content)+`{"link":{"fr`))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestTruncatedMeasurementsAreAnError(t *testing.T) {
	const firstSample, lastSample = `{"resources":{"line":0,"relay":"a"}}` + "\n", `{"resources":{"line":9,"relay":"a"}}`
	for writer, content := range map[string]string{
		"lab":            firstSample + `{"link":{"from":"a"}}` + "\n" + lastSample + "\n" + `{"frames":{"line":3,"lost":1}}` + "\n" + `{"run":{"host_count":1}}`,
		"BIRD benchmark": firstSample + lastSample,
	} {
		completePath := writeTemporaryFile(t, content)
		_, err := ReadMeasurementFiles(completePath)
		require.NoError(t, err, writer)
		for byteCount := range len(content) {
			_, err := ReadMeasurementFiles(completePath, writeTemporaryFile(t, content[:byteCount]))
			require.ErrorContains(t, err, "is truncated", "the first %d bytes of a file of the %s", byteCount, writer)
		}
	}
}
