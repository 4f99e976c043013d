//go:build linux

package runner

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"runtime/debug"
	"sync"
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/history"
	"github.com/relaymesh/relaymesh/internal/moqclient"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// reportDelay is how long an observer process collects records before it reports them. It delays no timestamp.
const reportDelay = 25 * time.Millisecond

// observerConfig is the first message to an observer process. observerCommands follow.
type observerConfig struct {
	Paths       []string
	Credentials clientCredentials
	// ClockOrigin is the lab's getClockOrigin, from which the times of the records count.
	ClockOrigin time.Duration
}

// observerCommand ends the observation of Relay, and starts another at Address if that is valid.
// With NeedsReport, it asks for a report instead.
type observerCommand struct {
	Relay       int
	Address     netip.AddrPort
	NeedsReport bool
}

// observerRecord is an observation at Relay. Error is the cause of a disconnection. With IsDialError, there is no observation.
type observerRecord struct {
	history.Observation
	Relay       int
	Error       string
	IsDialError bool
}

// observerReport is every message from an observer process.
type observerReport struct {
	Records     []observerRecord
	IsRequested bool
	// Failure ends the run.
	Failure string
}

// observerWorker holds the observers' sessions of one process.
type observerWorker struct {
	pathIndex   *pathIndex
	clockOffset time.Duration

	mutex       sync.Mutex // Guards the fields below.
	encoder     *gob.Encoder
	records     []observerRecord
	broadcasts  []int32 // Holds the records' Broadcasts.
	reportTimer *time.Timer
}

// serveObservers is the body of an observer process. It returns when input ends.
func serveObservers(ctx context.Context, input io.Reader, output io.Writer) error {
	debug.SetGCPercent(400) // The heap is small, and each collection empties the packet pools.
	decoder := gob.NewDecoder(input)
	var config observerConfig
	if err := decoder.Decode(&config); err != nil {
		return fmt.Errorf("read observer configuration: %w", err)
	}
	clientTLS, err := config.Credentials.buildTLS()
	if err != nil {
		return err
	}
	w := &observerWorker{pathIndex: newPathIndex(config.Paths), clockOffset: getClockOrigin() - config.ClockOrigin, encoder: gob.NewEncoder(output)}
	w.reportTimer = time.AfterFunc(time.Hour, func() { w.sendReport(observerReport{}) })
	// Each function returns once its relay's session has ended, so that the records of two sessions never interleave.
	stopFunctions := map[int]func(){}
	for {
		var command observerCommand
		if err := decoder.Decode(&command); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read observer command: %w", err)
		}
		if command.NeedsReport {
			w.sendReport(observerReport{IsRequested: true})
			continue
		}
		if stopObserver := stopFunctions[command.Relay]; stopObserver != nil {
			stopObserver()
		}
		if command.Address.IsValid() {
			sessionContext, cancel := context.WithCancel(ctx)
			var running sync.WaitGroup
			running.Go(func() {
				if err := w.buildClient(command.Relay).keepConnected(sessionContext, command.Address, clientTLS); err != nil {
					w.sendReport(observerReport{Failure: err.Error()})
				}
			})
			stopFunctions[command.Relay] = func() {
				cancel()
				running.Wait()
			}
		}
	}
}

func (w *observerWorker) buildClient(relay int) client {
	addRecord := func(record observerRecord) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		record.Relay, record.Time = relay, getTime()+w.clockOffset
		w.addRecordLocked(record)
	}
	return client{
		handleDialError: func(err error) { addRecord(observerRecord{IsDialError: true, Error: err.Error()}) },
		serveSession: func(ctx context.Context, session *moqclient.Session) {
			addRecord(observerRecord{Observation: history.Observation{Type: history.Connected}})
			err := session.Watch(ctx, "", func(batch []v1.Announce) {
				if unknown := w.recordBatch(relay, batch); unknown != nil {
					w.sendReport(observerReport{Failure: fmt.Sprintf("the relay at index %d announced %q, which the trace never publishes", relay, unknown.Suffix)})
				}
			})
			addRecord(observerRecord{Observation: history.Observation{Type: history.Disconnected}, Error: err.Error()})
		},
	}
}

// recordBatch is the lab's hot path: a storm brings millions of messages in a fraction of a second.
// It stops at a message whose name is not in the trace, and returns that.
func (w *observerWorker) recordBatch(relay int, batch []v1.Announce) *v1.Announce {
	now := getTime() + w.clockOffset
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.broadcasts = w.pathIndex.appendBroadcasts(w.broadcasts, batch)
	broadcasts, first := w.broadcasts[len(w.broadcasts)-len(batch):], 0
	for index, broadcast := range broadcasts {
		if broadcast == unknownBroadcast {
			return &batch[index]
		}
		if isActive := batch[index].Active; index+1 == len(batch) || batch[index+1].Active != isActive {
			observation := history.Observation{Time: now, Type: history.Ended, Broadcasts: broadcasts[first : index+1]}
			if isActive {
				observation.Type = history.Active
			}
			w.addRecordLocked(observerRecord{Observation: observation, Relay: relay})
			first = index + 1
		}
	}
	return nil
}

func (w *observerWorker) addRecordLocked(record observerRecord) {
	if w.records = append(w.records, record); len(w.records) == 1 {
		w.reportTimer.Reset(reportDelay)
	}
}

// sendReport sends report with the records so far.
func (w *observerWorker) sendReport(report observerReport) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	report.Records = w.records
	_ = w.encoder.Encode(report) // It fails only if the lab has exited, which ends this process too.
	w.records, w.broadcasts = w.records[:0], w.broadcasts[:0]
}
