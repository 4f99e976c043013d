package logging

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// StandardOutput is the path of an access log that goes to standard output.
const StandardOutput = "-"

const (
	// maxQueuedAccessBytes holds the records of 100,000 sessions that end together.
	maxQueuedAccessBytes = 64 << 20
	accessFlushTimeout   = 2 * time.Second
	// writeRetryDelay follows a failed write, such as on a full disk.
	writeRetryDelay = 100 * time.Millisecond
)

// AccessLog appends JSON objects to a file, one per line, without blocking. It is safe for concurrent use.
type AccessLog struct {
	writer       queuedWriter
	droppedCount atomic.Uint64
	isEnabled    atomic.Bool
	// isFailing is set while a write is being retried, and needsSync from a write until SyncFile.
	isFailing, needsSync atomic.Bool
	// lastFile and lastInfo are those of the latest write. They belong to the writer's goroutine.
	lastFile *os.File
	lastInfo os.FileInfo
	// writeFile is (*os.File).Write except in tests.
	writeFile func(*os.File, []byte) (int, error)

	fileMutex sync.Mutex // It is not held during a write, which can block.
	file      *os.File
}

// NewAccessLog returns a log that is off until ReplaceFile.
func NewAccessLog() *AccessLog {
	l := &AccessLog{writeFile: (*os.File).Write}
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
		// Without O_NONBLOCK, a named pipe that has no reader would block this reload and all later ones.
		if file, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND|syscall.O_NONBLOCK, 0o640); err != nil {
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

func (l *AccessLog) getFile() *os.File {
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	return l.file
}

// writeToFile retries until a file has taken all of record, or the log is off. Later records wait in the queue.
func (l *AccessLog) writeToFile(record []byte) (int, error) {
	defer l.isFailing.Store(false)
	for remainder := record; ; {
		file := l.getFile()
		if file == nil {
			return 0, os.ErrClosed
		}
		if file != l.lastFile {
			info, err := file.Stat()
			if isSameStream := err == nil && !info.Mode().IsRegular() && os.SameFile(info, l.lastInfo); !isSameStream {
				remainder = selectRemainder(file, record, remainder)
			}
			l.lastFile, l.lastInfo = file, info
		}
		byteCount, err := l.writeFile(file, remainder)
		if l.needsSync.Store(true); err == nil {
			return len(record), nil
		}
		if remainder = remainder[byteCount:]; !errors.Is(err, os.ErrClosed) {
			l.isFailing.Store(true)
			time.Sleep(writeRetryDelay)
		}
	}
}

// selectRemainder returns what a newly opened file needs of record, of which an earlier file has taken all but remainder.
// It completes the file's last line if that is the same record, and otherwise ends a partial line, such as that of a crash.
func selectRemainder(file *os.File, record, remainder []byte) []byte {
	written := record[:max(0, len(record)-len(remainder))]
	tail := readTail(file, max(1, len(written)))
	if len(written) > 0 && bytes.Equal(tail, written) {
		return remainder
	}
	if len(written) == len(record)-1 { // The earlier file has valid JSON, which must not count twice.
		record = nil
	}
	if len(tail) > 0 && tail[len(tail)-1] != '\n' {
		return append([]byte{'\n'}, record...)
	}
	return record
}

// readTail returns up to maxBytes from the end of a regular file, and nothing if it cannot be read.
func readTail(file *os.File, maxBytes int) []byte {
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return nil
	}
	reader, err := os.Open(file.Name()) // file is write-only, so that it can be a named pipe.
	if err != nil {
		return nil
	}
	defer reader.Close()
	tail := make([]byte, min(int64(maxBytes), info.Size()))
	byteCount, _ := reader.ReadAt(tail, info.Size()-int64(len(tail)))
	return tail[:byteCount]
}

// HasBacklog reports whether the file fails, or half of the queue is in use.
func (l *AccessLog) HasBacklog() bool {
	l.writer.mutex.Lock()
	defer l.writer.mutex.Unlock()
	return l.isFailing.Load() || l.writer.queuedBytes > l.writer.maxBytes/2
}

// SyncFile waits a short time for the queued records, and makes those that are written survive a crash of the host. It can block.
func (l *AccessLog) SyncFile() {
	if l.writer.flushRecords(accessFlushTimeout); l.needsSync.Swap(false) {
		_ = l.getFile().Sync() // It fails for a pipe, and for a log that is off.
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

// CountDroppedRecords returns how many records were lost because the file was slow or failed until the queue was full.
func (l *AccessLog) CountDroppedRecords() uint64 { return l.droppedCount.Load() }

// Close waits a short time for the queued records, and turns the log off. It returns the number of lost records that the file does not report.
func (l *AccessLog) Close() (lostCount int) {
	lostCount = l.writer.flushRecords(accessFlushTimeout)
	l.ReplaceFile(nil)
	return lostCount
}
