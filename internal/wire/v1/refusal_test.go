package v1

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRefusalMatchesItsLayout(t *testing.T) {
	// A name that was cut inside a character is not UTF-8.
	message, expected := Refusal{Broadcast: "a/\xc3", Code: 6, Reason: "no"}, []byte("\x08\x03a/\xc3\x06\x02no")
	assert.Equal(t, expected, AppendRefusal(nil, message))
	var actual Refusal
	byteCount, err := ParseRefusal(expected, &actual)
	require.NoError(t, err)
	assert.Len(t, expected, byteCount)
	assert.Equal(t, message, actual)
	for length := range expected {
		_, err := ParseRefusal(expected[:length], &actual)
		assert.Same(t, ErrIncomplete, err)
	}
}
