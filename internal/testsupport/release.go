package testsupport

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// The commits of the builds from which a mesh can be upgraded.
const (
	FirstRelease  = "0556bc2"
	SecondRelease = "de8415a"
)

// BuildRelease returns the path of the binary of releaseCommit. It skips the test in a copy without that commit.
// The working directory must be two levels below the repository's root.
func BuildRelease(t *testing.T, releaseCommit string) string {
	archive, err := exec.Command("git", "-C", "../..", "archive", releaseCommit).Output()
	if err != nil {
		t.Skipf("git archive %s failed, so this copy lacks the project's history: %v", releaseCommit, err)
	}
	directory := t.TempDir()
	extract, build := exec.Command("tar", "-x"), exec.Command("go", "build", "-trimpath", "-buildvcs=false", "./cmd/relaymesh")
	extract.Stdin = bytes.NewReader(archive)
	for _, command := range []*exec.Cmd{extract, build} {
		command.Dir = directory
		output, err := command.CombinedOutput()
		require.NoError(t, err, string(output))
	}
	return filepath.Join(directory, "relaymesh")
}
