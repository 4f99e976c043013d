package logging

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestBlockedReaderCostsOnlyTheRecordsBeyondTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordBytes, excessCount = 1 << 10, 7
		reader, destination := io.Pipe()
		writer, initialCount := newLogWriter(destination), CountDroppedRecords()
		record := append(bytes.Repeat([]byte("x"), recordBytes-1), '\n')
		for range 1 + maxQueuedBytes/recordBytes + excessCount { // The first is being written.
			_, _ = writer.Write(record)
			synctest.Wait()
		}
		writer.flushRecords(flushTimeout)
		assert.EqualValues(t, excessCount, CountDroppedRecords()-initialCount)

		go func() {
			writer.flushRecords(flushTimeout)
			destination.Close()
		}()
		output, err := io.ReadAll(reader)
		require.NoError(t, err)
		assert.Equal(t, 1+maxQueuedBytes/recordBytes, bytes.Count(output, record))
		assert.True(t, strings.HasSuffix(string(output), `msg="log records were dropped" count=7`+"\n"))
	})
}

func TestFailedWritesAreCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, destination := io.Pipe()
		reader.Close()
		writer, initialCount := newLogWriter(destination), CountDroppedRecords()
		_, err := writer.Write([]byte("record\n"))
		require.NoError(t, err)
		writer.flushRecords(flushTimeout)
		assert.EqualValues(t, 1, CountDroppedRecords()-initialCount)
	})
}
