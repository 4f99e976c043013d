package logging

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
)

// StandardOutput is the path of an access log that goes to standard output.
const StandardOutput = "-"

const (
	// maxQueuedAccessBytes holds the records of 100,000 sessions that end together.
	maxQueuedAccessBytes = 64 << 20
	accessFlushTimeout   = 2 * time.Second
)

// AccessLog appends JSON objects to a file, one per line, without blocking. It is safe for concurrent use.
type AccessLog struct {
	writer       queuedWriter
	droppedCount atomic.Uint64
	isEnabled    atomic.Bool

	fileMutex sync.Mutex // It is not held during a write, which can block.
	file      *os.File
}

// NewAccessLog returns a log that is off until ReplaceFile.
func NewAccessLog() *AccessLog {
	l := &AccessLog{}
	l.writer = queuedWriter{
		destination: writerFunc(l.writeToFile), maxBytes: maxQueuedAccessBytes, droppedCount: &l.droppedCount,
		dropFormat: `{"time":"%s","event":"dropped","count":%d}` + "\n",
	}
	return l
}

type writerFunc func([]byte) (int, error)

func (write writerFunc) Write(data []byte) (int, error) { return write(data) }

// OpenAccessFile returns the argument of ReplaceFile, which is nil if path is empty.
func OpenAccessFile(path string) (file *os.File, err error) {
	switch path {
	case "":
	case StandardOutput:
		file = os.Stdout
	default:
		if file, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o640); err != nil {
			err = fmt.Errorf("access-log: %w", err)
		}
	}
	return file, err
}

// CheckAccessFile returns an error if no user could open path. It creates nothing, since its caller may not be the relay's user.
func CheckAccessFile(path string) error {
	if path == "" || path == StandardOutput {
		return nil
	}
	if _, err := os.Stat(filepath.Dir(path) + "/."); err != nil && !errors.Is(err, os.ErrPermission) {
		return fmt.Errorf("access-log: expected a file in a directory that exists: %w", err)
	}
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return fmt.Errorf("access-log: %s is a directory, expected a file", path)
	}
	return nil
}

// ReplaceFile sends further records to file, or turns the log off if that is nil.
func (l *AccessLog) ReplaceFile(file *os.File) {
	l.fileMutex.Lock()
	previous := l.file
	l.file = file
	l.isEnabled.Store(file != nil)
	l.fileMutex.Unlock()
	if previous != nil && previous != os.Stdout {
		_ = previous.Close() // A write in progress completes first.
	}
}

func (l *AccessLog) writeToFile(data []byte) (int, error) {
	for {
		l.fileMutex.Lock()
		file := l.file
		l.fileMutex.Unlock()
		if byteCount, err := file.Write(data); byteCount > 0 || !errors.Is(err, os.ErrClosed) || !l.isEnabled.Load() {
			return byteCount, err
		}
	}
}

// IsEnabled reports whether the log has a file.
func (l *AccessLog) IsEnabled() bool { return l.isEnabled.Load() }

// WriteRecord queues record, or counts it as dropped.
func (l *AccessLog) WriteRecord(record any) {
	encoded, err := json.Marshal(record)
	if err != nil {
		l.droppedCount.Add(1)
		return
	}
	_, _ = l.writer.Write(append(encoded, '\n'))
}

// CountDroppedRecords returns how many records were lost because the file was too slow or has failed.
func (l *AccessLog) CountDroppedRecords() uint64 { return l.droppedCount.Load() }

// Close waits a short time for the queued records, and turns the log off.
func (l *AccessLog) Close() {
	l.writer.flushRecords(accessFlushTimeout)
	l.ReplaceFile(nil)
}
