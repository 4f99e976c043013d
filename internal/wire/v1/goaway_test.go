package v1

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestGoawayMatchesTheEncodingOfTheJavaScriptClient(t *testing.T) {
	for url, expected := range map[string]string{"": "\x01\x00", "https://localhost/next": "\x17\x16https://localhost/next"} {
		assert.Equal(t, expected, string(AppendGoaway(nil, Goaway{URL: url})))
		var actual Goaway
		_, err := ParseGoaway([]byte(expected), &actual)
		require.NoError(t, err)
		assert.Equal(t, url, actual.URL)
	}
}
