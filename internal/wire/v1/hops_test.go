package v1

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAppendHopsNeverRepeatsThePublicationID(t *testing.T) {
	chain := []uint64{1, 2}
	assert.Equal(t, []uint64{9, 1, 2, 3, 4}, AppendHops(nil, 9, chain, 3, 4))
	for publication := range uint64(4) {
		assert.Equal(t, []uint64{1, 2, 3, 4}, AppendHops(nil, publication+1, chain, 3, 4))
	}
}

func TestAppendSubscriberHopsReplacesUnportableIDs(t *testing.T) {
	actual := AppendSubscriberHops(nil, MaxVarint, []uint64{MaxPortableID + 1, MaxPortableID}, 3)
	assert.Equal(t, []uint64{0, 0, MaxPortableID, 3}, actual)
}
