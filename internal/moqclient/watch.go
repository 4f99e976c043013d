package moqclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wait"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	maxBatchBytes        = 64 << 10
	maxBatchMessageCount = 256

	// The client sends a clock reading after maxClockInterval, and after minClockInterval
	// if a report's time was ahead of its clock or more than maxReportLag behind.
	minClockInterval = 500 * time.Millisecond
	maxClockInterval = 10 * time.Second
	maxReportLag     = 300 * time.Millisecond

	// minBlockingReadDuration exceeds the time of a read from the stream's buffer.
	minBlockingReadDuration = time.Millisecond
)

// ErrNoLeases means that the relay does not know the stream type of WatchLeases.
var ErrNoLeases = errors.New("the relay reports no leases")

// Lease is a v1.Lease on the client's clock: its publishers were heard at or after HeardAt.
type Lease struct {
	OriginID      uint64
	PublicationID uint64
	HeardAt       time.Time
}

// Watch requests the announcements under prefix and passes them to handleBatch
// as they arrive, without allocating. Suffixes are relative to prefix, and the
// batch is valid only during the call. Watch returns when ctx is done or the
// stream fails; its result is io.EOF after the relay's FIN, and never nil.
func (s *Session) Watch(ctx context.Context, prefix string, handleBatch func(batch []v1.Announce)) error {
	return s.requestAnnouncements(ctx, v1.StreamAnnounce, prefix, func(stream transport.Stream) error {
		return readAnnouncements(stream, nil, handleBatch, nil)
	})
}

// WatchLeases is Watch on a v1.StreamLeasedAnnounce or v1.StreamLeasedIDs. It calls handleLeases in stream order: before
// the first start of an origin, and twice a second for all origins. If that is nil, it asks for no periodic reports. The result may be ErrNoLeases.
// Unless applyInput is nil, the calls for all input that has waited together are made by one handleInput, which applyInput must call.
func (s *Session) WatchLeases(
	ctx context.Context, streamType byte, prefix string,
	applyInput func(handleInput func()), handleBatch func(batch []v1.Announce), handleLeases func(leases []Lease),
) error {
	if s.hasNoLeases.Load() {
		return ErrNoLeases
	}
	requestTime := time.Now()
	return s.requestAnnouncements(ctx, streamType, prefix, func(stream transport.Stream) error {
		clockContext, stopClock := context.WithCancel(ctx)
		defer stopClock()
		clockRequests := make(chan struct{}, 1)
		if handleLeases == nil {
			handleLeases = func([]Lease) {}
		} else {
			go sendClockReadings(clockContext, stream, requestTime, clockRequests)
		}
		var leases []Lease
		err := readAnnouncements(arrivalRecorder{stream, s}, applyInput, handleBatch, func(report v1.LeaseReport) {
			reportTime := requestTime.Add(time.Duration(report.ClientMilliseconds) * time.Millisecond)
			lag := time.Since(reportTime)
			if lag < 0 || lag > maxReportLag {
				select {
				case clockRequests <- struct{}{}:
				default:
				}
			}
			leases = leases[:0]
			for _, lease := range report.Leases {
				heardAt := reportTime.Add(min(lag, 0) - time.Duration(lease.AgeMilliseconds)*time.Millisecond)
				leases = append(leases, Lease{OriginID: lease.OriginID, PublicationID: lease.PublicationID, HeardAt: heardAt})
			}
			handleLeases(leases)
		})
		if reset, isReset := errors.AsType[*transport.Error](err); isReset && leases == nil && reset.IsRemote && !reset.IsSession &&
			reset.Code != transport.CodeUnauthorized && reset.Code != transport.CodeLimitExceeded {
			s.hasNoLeases.Store(streamType == v1.StreamLeasedAnnounce)
			return ErrNoLeases
		}
		return err
	})
}

// arrivalRecorder reads a leased stream.
type arrivalRecorder struct {
	stream  io.Reader
	session *Session
}

// Read records no data that was already buffered, since that may have arrived long ago.
func (r arrivalRecorder) Read(buffer []byte) (int, error) {
	startTime := time.Now()
	byteCount, err := r.stream.Read(buffer)
	if now := time.Now(); byteCount > 0 && now.Sub(startTime) >= minBlockingReadDuration {
		r.session.leasedArrivalTime.Store(&now)
	}
	return byteCount, err
}

// GetLeasedArrivalTime returns when data last arrived on any stream of WatchLeases, or the zero time.
func (s *Session) GetLeasedArrivalTime() time.Time {
	if arrivalTime := s.leasedArrivalTime.Load(); arrivalTime != nil {
		return *arrivalTime
	}
	return time.Time{}
}

// sendClockReadings lets the relay date its reports on the client's clock.
func sendClockReadings(ctx context.Context, stream transport.Stream, requestTime time.Time, requests <-chan struct{}) {
	for {
		_, err := stream.Write(v1.AppendVarint(nil, uint64(time.Since(requestTime).Milliseconds())))
		if err != nil || !wait.Sleep(ctx, minClockInterval) {
			return
		}
		select {
		case <-requests:
		case <-time.After(maxClockInterval):
		case <-ctx.Done():
			return
		}
	}
}

// requestAnnouncements opens a stream, and resets it when readStream has returned or ctx is done.
func (s *Session) requestAnnouncements(ctx context.Context, streamType byte, prefix string, readStream func(transport.Stream) error) error {
	prefix = v1.NormalizePath(prefix)
	if err := v1.CheckPath(prefix); err != nil {
		return err
	}
	stream, err := s.transport.OpenStream(ctx)
	if err != nil {
		return fmt.Errorf("opening an announce stream: %w", err)
	}
	cancelStream := func() { transport.ResetStream(stream, transport.CodeCancelled) }
	defer cancelStream()
	defer context.AfterFunc(ctx, cancelStream)()
	// If the write fails, the read returns the relay's reason.
	_, _ = stream.Write(v1.AppendAnnounceRequest([]byte{streamType}, v1.AnnounceRequest{Prefix: prefix}))
	err = readStream(stream)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// readAnnouncements accepts lease reports between the announcements unless handleReport is nil. applyInput is that of WatchLeases.
func readAnnouncements(stream io.Reader, applyInput func(func()), handleBatch func([]v1.Announce), handleReport func(v1.LeaseReport)) (err error) {
	reader := v1.NewBatchReader(stream, maxBatchBytes)
	var report v1.LeaseReport
	var messages []v1.Announce
	var data []byte
	var consumedBytes int
	handleInput := func() {
		for consumedBytes = 0; err == nil; {
			messageCount := 0
			for err == nil && messageCount < maxBatchMessageCount {
				if messageCount == len(messages) {
					messages = append(messages, v1.Announce{})
				}
				var byteCount int
				byteCount, err = v1.ParseAnnounce(data[consumedBytes:], &messages[messageCount])
				consumedBytes += byteCount
				if err == nil {
					messageCount++
				} else if errors.Is(err, v1.ErrNameLimit) {
					err = nil
				}
			}
			if messageCount > 0 {
				handleBatch(messages[:messageCount])
			}
			if handleReport != nil && errors.Is(err, v1.ErrMalformed) {
				if byteCount, reportErr := v1.ParseLeaseReport(data[consumedBytes:], &report); reportErr == nil {
					consumedBytes, err = consumedBytes+byteCount, nil
					handleReport(report)
				}
			}
		}
	}
	for {
		if data, err = reader.ReadBatch(consumedBytes); err != nil {
			return err
		}
		if applyInput != nil {
			applyInput(handleInput)
		} else {
			handleInput()
		}
		if !errors.Is(err, v1.ErrIncomplete) {
			return err
		}
	}
}
