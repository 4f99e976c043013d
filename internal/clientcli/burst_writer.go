package clientcli

import (
	"bufio"
	"io"
	"sync"
	"time"
)

// burstInterval is the least time between two writes that do not fill the buffer. A write for each short line takes most of a viewer's time.
const burstInterval = time.Millisecond

// burstWriter passes on a write after a pause at once, and joins the writes of a burst. It is safe for concurrent use.
type burstWriter struct {
	mutex     sync.Mutex
	buffer    *bufio.Writer // It keeps its first error.
	isInBurst bool
}

func newBurstWriter(output io.Writer) *burstWriter {
	return &burstWriter{buffer: bufio.NewWriterSize(output, 64<<10)}
}

func (w *burstWriter) Write(data []byte) (byteCount int, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if byteCount, err = w.buffer.Write(data); err != nil || w.isInBurst {
		return byteCount, err
	}
	w.isInBurst = true
	time.AfterFunc(burstInterval, func() { _ = w.finishBurst() }) // The next call returns the error.
	return byteCount, w.buffer.Flush()
}

// finishBurst writes what is buffered.
func (w *burstWriter) finishBurst() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isInBurst = false
	return w.buffer.Flush()
}
