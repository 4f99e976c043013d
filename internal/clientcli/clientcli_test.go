package clientcli

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/testsupport/bubble"
)

// recordingTrack accepts frameLimit frames.
type recordingTrack struct {
	client.TrackWriter
	frameLimit int
	frames     []string
	groupStart []int
}

func (r *recordingTrack) FinishGroup() { r.groupStart = append(r.groupStart, len(r.frames)) }

func (r *recordingTrack) WriteFrame(payload []byte) error {
	if len(r.frames) == r.frameLimit {
		return client.ErrTrackClosed
	}
	r.frames = append(r.frames, string(payload))
	return nil
}

func TestLineProducerKeepsEveryLineAcrossSubscribers(t *testing.T) {
	result := make(chan error, 1)
	produce := startLineProducer(strings.NewReader(byteOrderMark+"first\r\n\r\nthird\nno line ending"), result, new(atomic.Bool))
	first, second := &recordingTrack{frameLimit: 2}, &recordingTrack{frameLimit: 10}
	require.ErrorIs(t, produce(t.Context(), first), client.ErrTrackClosed)
	go func() { _ = produce(t.Context(), second) }()
	require.NoError(t, <-result)
	assert.Equal(t, []string{"first", ""}, first.frames)
	assert.Equal(t, []string{"third", "no line ending"}, second.frames)
}

func TestLineProducerReportsAnOversizedLine(t *testing.T) {
	result := make(chan error, 1)
	startLineProducer(strings.NewReader(strings.Repeat("x", client.MaxFrameBytes+1)+"\n"), result, new(atomic.Bool))
	assert.ErrorContains(t, <-result, "exceeds the frame limit")
}

func TestSyntheticFramesFollowTheFlags(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		track := &recordingTrack{frameLimit: 5}
		flags := PublishFlags{FrameInterval: time.Second, FrameBytes: 26, GroupFrames: 2}
		require.ErrorIs(t, flags.produceSyntheticFrames(t.Context(), track), client.ErrTrackClosed)
		assert.Equal(t, "4 2000-01-01T00:00:04Z ...", track.frames[4])
		assert.Equal(t, []int{0, 2, 4}, track.groupStart)
	})
}

func TestInvalidFlagsNameTheirCause(t *testing.T) {
	for expected, flags := range map[string]PublishFlags{
		"pass --synthetic":       {Names: []string{"a", "b"}, FrameInterval: 1, GroupFrames: 1},
		"--frame-interval is 0s": {GroupFrames: 1},
		"--frame-bytes is -1":    {FrameInterval: 1, FrameBytes: -1, GroupFrames: 1},
		"is reserved":            {Track: ".relaymeshx", FrameInterval: 1, GroupFrames: 1},
		"not valid UTF-8":        {Track: "\xff", FrameInterval: 1, GroupFrames: 1},
		"--group-frames is 0":    {FrameInterval: 1},
	} {
		assert.ErrorContains(t, flags.Validate(), expected)
	}
	notPEM := filepath.Join(t.TempDir(), "ca.crt")
	require.NoError(t, os.WriteFile(notPEM, []byte("text"), 0o600))
	for expected, flags := range map[string]ConnectionFlags{
		"--dev accepts only loopback": {Relay: []string{"localhost:1", "https://relay.invalid"}, Dev: true},
		"invalid relay address":       {Relay: []string{"ftp://localhost"}},
		"holds no PEM certificate":    {Relay: []string{"localhost:1"}, CA: notPEM},
	} {
		_, err := flags.loadTLSConfig() // It opens no socket.
		assert.ErrorContains(t, err, expected)
	}
}

func TestPrintedLinesAreCountedAndFreeOfControlCharacters(t *testing.T) {
	for flags, expected := range map[OutputFlags]string{
		{Count: 2}:             "café\t1\n\"\\x1b[2J\\u009b\\n\"\n",
		{Count: 2, JSON: true}: "{\"text\":\"café\\t1\"}\n{\"text\":\"\\u001b[2J\\u009b\\n\"}\n",
	} {
		var output strings.Builder
		require.NoError(t, flags.printLines(t.Context(), &output, func(ctx context.Context, printLine linePrinter) error {
			for _, text := range []string{"café\t1", "\x1b[2J\u009b\n", "beyond the count"} {
				printLine(map[string]string{"text": text}, quoteUnprintable(text))
			}
			return context.Cause(ctx)
		}))
		assert.Equal(t, expected, output.String())
	}
}

func TestSignalEndsACommandWhoseOutputIsBlocked(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		reader, output := io.Pipe()
		defer reader.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, OutputFlags{}.printLines(ctx, output, func(_ context.Context, printLine linePrinter) error {
			printLine(nil, "unread")
			return nil
		}), context.DeadlineExceeded)
	})
}

func TestLineGroupsFitAnExternalRelayAndACache(t *testing.T) {
	for lineBytes, expectedStarts := range map[int][]int{4: {8192, 16384}, 1024: {4096, 8192, 12288, 16384}} {
		bubble.RunTest(t, func(t *testing.T) {
			const lineCount = 20_000
			result, track := make(chan error, 1), &recordingTrack{frameLimit: lineCount}
			produce := startLineProducer(strings.NewReader(strings.Repeat(strings.Repeat("x", lineBytes)+"\n", lineCount)), result, new(atomic.Bool))
			go func() { _ = produce(t.Context(), track) }()
			require.NoError(t, <-result)
			assert.Equal(t, expectedStarts, track.groupStart)
		})
	}
}
