//go:build linux

package runner

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func TestPathIndexFindsEachPathAndNoOther(t *testing.T) {
	for _, pathCount := range []int{0, 1, 2, 3, 5, 1000} {
		var paths []string
		messages, expected := []v1.Announce{{}}, []int32{unknownBroadcast}
		for broadcast := range pathCount {
			paths = append(paths, fmt.Sprint("live/", broadcast))
			messages = append(messages, v1.Announce{Suffix: []byte(paths[broadcast])}, v1.Announce{Suffix: fmt.Append(nil, "other/", broadcast)})
			expected = append(expected, int32(broadcast), unknownBroadcast)
		}
		require.Equal(t, expected, newPathIndex(paths).findBroadcasts(messages), "pathCount %d", pathCount)
	}
}
