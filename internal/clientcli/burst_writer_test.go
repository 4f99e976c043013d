package clientcli

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport/bubble"
)

// recordedWrites has one element for each call of Write.
type recordedWrites chan string

func (r recordedWrites) Write(data []byte) (int, error) {
	r <- string(data)
	return len(data), nil
}

func TestBurstWriterDelaysOnlyTheWritesThatFollowAnother(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		writes, startTime := make(recordedWrites, 3), time.Now()
		w := newBurstWriter(writes)
		for _, line := range []string{"a", "b", "c"} {
			_, err := io.WriteString(w, line)
			require.NoError(t, err)
		}
		require.Equal(t, "a", <-writes)
		require.Zero(t, time.Since(startTime))
		require.Equal(t, "bc", <-writes)
		require.Equal(t, burstInterval, time.Since(startTime))
	})
}
