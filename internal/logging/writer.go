// Package logging writes a relay's log so that its reader can neither block nor kill the process.
package logging

import (
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// maxQueuedBytes bounds the records that wait for the reader. Further ones are dropped.
	maxQueuedBytes = 1 << 20
	flushTimeout   = 200 * time.Millisecond
)

var droppedRecordCount atomic.Uint64

// CountDroppedRecords returns how many records this process has dropped because the log's reader was slow or gone.
func CountDroppedRecords() uint64 { return droppedRecordCount.Load() }

// StartLogger returns a logger to standard error, which also becomes the default of the packages
// log and slog. flush waits a short time for the queued records; call it before the process exits.
func StartLogger(level slog.Leveler) (logger *slog.Logger, flush func()) {
	signal.Ignore(syscall.SIGPIPE) // Go otherwise exits at a write to a closed standard error.
	writer := newLogWriter(os.Stderr)
	logger = slog.New(slog.NewTextHandler(writer, &slog.HandlerOptions{Level: level}))
	slog.SetDefault(logger)
	return logger, func() { writer.flushRecords(flushTimeout) }
}

func newLogWriter(destination io.Writer) *queuedWriter {
	return &queuedWriter{
		destination: destination, maxBytes: maxQueuedBytes, droppedCount: &droppedRecordCount,
		dropFormat: "time=%s level=WARN msg=\"log records were dropped\" count=%d\n",
	}
}

// queuedWriter takes one record per Write. It has a goroutine only while records wait.
type queuedWriter struct {
	destination  io.Writer
	maxBytes     int
	droppedCount *atomic.Uint64
	// dropFormat is that of the record which reports a loss. It takes the time and the count.
	dropFormat string

	mutex       sync.Mutex // Guards the fields below.
	records     [][]byte
	queuedBytes int
	// unreportedCount is the number of records dropped since the last report in the log.
	unreportedCount int
	// finished is closed when the goroutine ends. It is nil while there is none.
	finished chan struct{}
}

// Write never blocks or fails.
func (w *queuedWriter) Write(record []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.queuedBytes+len(record) > w.maxBytes {
		w.dropRecordLocked()
		return len(record), nil
	}
	w.records, w.queuedBytes = append(w.records, append([]byte(nil), record...)), w.queuedBytes+len(record)
	if w.finished == nil {
		w.finished = make(chan struct{})
		go w.writeRecords()
	}
	return len(record), nil
}

func (w *queuedWriter) dropRecordLocked() {
	w.unreportedCount++
	w.droppedCount.Add(1)
}

func (w *queuedWriter) writeRecords() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	writeUnlocked := func(data []byte) error {
		w.mutex.Unlock()
		defer w.mutex.Lock()
		_, err := w.destination.Write(data)
		return err
	}
	for len(w.records) > 0 {
		record := w.records[0]
		w.queuedBytes -= len(record)
		err := writeUnlocked(record)
		if w.records = w.records[1:]; err != nil {
			w.dropRecordLocked()
		} else if count := w.unreportedCount; count > 0 && len(w.records) == 0 {
			report := fmt.Appendf(nil, w.dropFormat, time.Now().Format(time.RFC3339), count)
			if writeUnlocked(report) == nil {
				w.unreportedCount -= count
			}
		}
	}
	close(w.finished)
	w.records, w.finished = nil, nil
}

// flushRecords returns the number of records that are neither written nor reported as dropped.
func (w *queuedWriter) flushRecords(timeout time.Duration) (missingCount int) {
	w.mutex.Lock()
	finished := w.finished
	w.mutex.Unlock()
	if finished != nil {
		select {
		case <-finished:
		case <-time.After(timeout):
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.records) + w.unreportedCount
}
