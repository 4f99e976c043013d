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

// GetTail returns as much of the end as a failed test should print.
func (b *OutputBuffer) GetTail() string {
	const maxTailBytes = 3000
	text := b.String()
	return text[max(0, len(text)-maxTailBytes):]
}
