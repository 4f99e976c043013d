package admin

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBuildVersionIsThatOfTheFirstChangelogEntry(t *testing.T) {
	changelog, err := os.ReadFile("../../CHANGELOG.md")
	require.NoError(t, err)
	_, entries, _ := strings.Cut(string(changelog), "\n## ")
	heading, _, _ := strings.Cut(entries, "\n")
	number, _, _ := strings.Cut(GetBuildVersion(), "+")
	require.Equal(t, heading, number)
}
