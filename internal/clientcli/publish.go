package clientcli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"time"

	"github.com/relaymesh/relaymesh/client"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	byteOrderMark = "\ufeff"
	// lineGroupDuration is the age of the oldest line that a new subscriber gets.
	lineGroupDuration = time.Second
	// maxGroupLineCount is the frame count above which moq-relay discards a group.
	maxGroupLineCount = 8192
	// maxGroupBytes keeps a group well within the cache of a track, so that it can be fetched again after an outage.
	maxGroupBytes = 4 << 20
	// maxUnsentLineBytes is the backlog at which the input is no longer read.
	maxUnsentLineBytes = 256 << 10
	// acknowledgementTimeout is the time that the last frames get after a signal: two round trips of a distant publisher.
	acknowledgementTimeout = 1500 * time.Millisecond
	// interruptionTimeout is the time that blocked output gets after a signal.
	interruptionTimeout = 500 * time.Millisecond
)

// PublishFlags describe the broadcasts of the publish command.
type PublishFlags struct {
	Names         []string      `arg:"" name:"name" sep:"none" help:"Broadcast name. Several require --synthetic."`
	Track         string        `default:"data" help:"Track name."`
	Synthetic     bool          `help:"Generate numbered, timestamped frames instead of sending each line of standard input as a frame."`
	FrameInterval time.Duration `default:"1s" help:"Time between synthetic frames."`
	FrameBytes    int           `default:"64" help:"Size to which a synthetic frame is padded."`
	GroupFrames   int           `default:"10" help:"Synthetic frames per group."`
}

// Validate checks the ranges of the flags.
func (f PublishFlags) Validate() error {
	switch {
	case len(f.Names) > 1 && !f.Synthetic:
		return fmt.Errorf("standard input feeds one broadcast, not %d: pass --synthetic", len(f.Names))
	case strings.HasPrefix(f.Track, v1.ReservedPrefix):
		return fmt.Errorf("--track is %q, but the prefix %q is reserved", f.Track, v1.ReservedPrefix)
	case v1.CheckTrackName(f.Track) != nil:
		return fmt.Errorf("--track: %w", v1.CheckTrackName(f.Track))
	case f.FrameInterval <= 0:
		return fmt.Errorf("--frame-interval is %s, expected a positive duration", f.FrameInterval)
	case f.FrameBytes < 0 || f.FrameBytes > client.MaxFrameBytes:
		return fmt.Errorf("--frame-bytes is %d, expected 0 to %d", f.FrameBytes, client.MaxFrameBytes)
	case f.GroupFrames < 1:
		return fmt.Errorf("--group-frames is %d, expected at least 1", f.GroupFrames)
	}
	return nil
}

// Publish announces the broadcasts until ctx is done or, without f.Synthetic,
// until input ends. It then shuts mesh down. It fails if the relay refuses a name or may not have received
// every line. It reads input only while the track has a subscriber, and no faster than the relay receives it.
func (f PublishFlags) Publish(ctx context.Context, mesh *client.Client, input io.Reader) error {
	var hasUnsentLine atomic.Bool
	err := f.produceBroadcasts(ctx, mesh, input, &hasUnsentLine)
	shutdownContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	if ctx.Err() != nil { // At a relay without records, Shutdown shortens its wait for subscribers only for a deadline.
		var cancelTimeout context.CancelFunc
		shutdownContext, cancelTimeout = context.WithTimeout(shutdownContext, acknowledgementTimeout)
		defer cancelTimeout()
	}
	defer context.AfterFunc(ctx, func() { time.AfterFunc(acknowledgementTimeout, cancel) })()
	if err = cmp.Or(err, mesh.Shutdown(shutdownContext)); err == nil && hasUnsentLine.Load() {
		err = errors.New("interrupted before all lines that were read from standard input had been sent")
	}
	if err != nil {
		return publishError{err}
	}
	return nil
}

// publishError is a failure of Publish. A signal does not excuse it.
type publishError struct{ error }

func (e publishError) Unwrap() error { return e.error }

func (f PublishFlags) produceBroadcasts(ctx context.Context, mesh *client.Client, input io.Reader, hasUnsentLine *atomic.Bool) error {
	produce, inputResult := f.produceSyntheticFrames, make(chan error, 1)
	if !f.Synthetic {
		produce = startLineProducer(input, inputResult, hasUnsentLine)
	}
	err := mesh.PublishWithOptions(func(ctx context.Context, track client.TrackWriter) error {
		if track.GetTrackName() != f.Track {
			return client.ErrTrackNotFound
		}
		return produce(ctx, track)
	}, client.PublishOptions{IsOrdered: !f.Synthetic}, f.Names...)
	if err != nil {
		return err
	}
	select {
	case err := <-inputResult:
		return err
	case err := <-mesh.GetRefusals():
		return err
	case <-ctx.Done():
		return nil
	case <-mesh.Context().Done():
		return context.Cause(mesh.Context())
	}
}

func (f PublishFlags) produceSyntheticFrames(ctx context.Context, track client.TrackWriter) error {
	ticks := time.Tick(f.FrameInterval)
	for frameNumber := 0; ; frameNumber++ {
		if frameNumber%f.GroupFrames == 0 {
			track.FinishGroup()
		}
		payload := fmt.Appendf(nil, "%d %s ", frameNumber, time.Now().UTC().Format(time.RFC3339Nano))
		payload = append(payload, bytes.Repeat([]byte{'.'}, max(f.FrameBytes-len(payload), 0))...)
		if err := track.WriteFrame(payload); err != nil {
			return err
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			return nil
		}
	}
}

// startLineProducer returns a producer of the lines of input, without their line
// endings. It sends to result after the last line was written, or after a read error.
// hasUnsentLine is set while input has been read and not written.
func startLineProducer(input io.Reader, result chan<- error, hasUnsentLine *atomic.Bool) client.Producer {
	lines, isWritten := make(chan []byte), make(chan bool)
	go func() {
		scanner := bufio.NewScanner(input)
		scanner.Buffer(nil, client.MaxFrameBytes+len("\n"))
		scanner.Split(func(data []byte, isAtEOF bool) (advance int, line []byte, err error) {
			hasUnsentLine.Store(len(data) > 0)
			return bufio.ScanLines(data, isAtEOF)
		})
		for prefix := []byte(byteOrderMark); scanner.Scan(); prefix = nil {
			line := bytes.TrimPrefix(scanner.Bytes(), prefix)
			for lines <- line; !<-isWritten; { // The track has closed: wait for the next subscriber.
				lines <- line
			}
		}
		err := scanner.Err()
		if errors.Is(err, bufio.ErrTooLong) {
			err = fmt.Errorf("a line of the input exceeds the frame limit of %d bytes", client.MaxFrameBytes)
		}
		result <- err
	}()
	return func(ctx context.Context, track client.TrackWriter) error {
		for group := newLineGroup(); ; {
			select {
			case line := <-lines:
				startsGroup := group.lineCount >= maxGroupLineCount || group.byteCount >= maxGroupBytes || time.Until(group.endTime) <= 0
				err := writeLine(ctx, track, line, startsGroup)
				if startsGroup {
					group = newLineGroup()
				}
				group.lineCount++
				group.byteCount += len(line)
				hasUnsentLine.Store(err != nil)
				if isWritten <- err == nil; err != nil {
					return err
				}
			case <-ctx.Done():
				return nil
			}
		}
	}
}

// lineGroup is the current group of a line producer.
type lineGroup struct {
	endTime              time.Time
	lineCount, byteCount int
}

func newLineGroup() lineGroup {
	return lineGroup{endTime: time.Now().Add(lineGroupDuration)}
}

// pacedTrack is the part of the client's TrackWriter with which a producer can wait for the network.
type pacedTrack interface {
	WaitForSubscribers(ctx context.Context, maxUnsentBytes int) error
}

// writeLine first waits until the backlog of track is small.
func writeLine(ctx context.Context, track client.TrackWriter, line []byte, startsGroup bool) error {
	if startsGroup {
		track.FinishGroup()
	}
	if paced, isPaced := track.(pacedTrack); isPaced {
		if err := paced.WaitForSubscribers(ctx, maxUnsentLineBytes); err != nil {
			return err
		}
	}
	return track.WriteFrame(line)
}
