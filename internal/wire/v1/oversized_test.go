package v1

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
)

func TestSkipOversizedMessagesKeepsAllOthers(t *testing.T) {
	short, longest, oversized := AppendFrame(nil, []byte("a")), AppendFrame(nil, make([]byte, MaxMessageBytes)), AppendFrame(nil, make([]byte, MaxMessageBytes+1))
	input := slices.Concat(oversized, short, short, oversized, oversized, longest, short)
	for _, stream := range []io.Reader{bytes.NewReader(input), iotest.OneByteReader(bytes.NewReader(input))} {
		assert.NoError(t, iotest.TestReader(SkipOversizedMessages(stream, 512), slices.Concat(short, short, longest, short)))
	}
	_, err := io.ReadAll(SkipOversizedMessages(bytes.NewReader(oversized[:100]), 512))
	assert.ErrorIs(t, err, io.ErrUnexpectedEOF)
}
