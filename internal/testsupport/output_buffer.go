package testsupport

import (
	"bytes"
	"sync"
)

// OutputBuffer collects output while a test reads it.
type OutputBuffer struct {
	mutex  sync.Mutex
	buffer bytes.Buffer
}

func (b *OutputBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.Write(data)
}

func (b *OutputBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.String()
}
