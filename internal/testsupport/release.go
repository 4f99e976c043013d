package testsupport

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

// PreviousRelease is the commit of the build from which a mesh can be upgraded.
const PreviousRelease = "7e914c8"

// BuildRelease returns the path of the binary of PreviousRelease, which it keeps with its source in the user's cache directory.
// It skips the test in a copy without that commit. The working directory must be two levels below the repository's root.
func BuildRelease(t *testing.T) string {
	cacheDirectory, err := os.UserCacheDir()
	require.NoError(t, err)
	cacheDirectory = filepath.Join(cacheDirectory, "relaymesh", runtime.Version())
	binaryPath := filepath.Join(cacheDirectory, PreviousRelease, "relaymesh")
	if _, err := os.Stat(binaryPath); err == nil {
		return binaryPath
	}
	archive, err := exec.Command("git", "-C", "../..", "archive", PreviousRelease).Output()
	if err != nil {
		t.Skipf("git archive %s failed, so this copy lacks the project's history: %v", PreviousRelease, err)
	}
	// The rename below is atomic, so test processes can build concurrently.
	require.NoError(t, os.MkdirAll(cacheDirectory, 0o755))
	sourceDirectory, err := os.MkdirTemp(cacheDirectory, "source") //nolint:usetesting // t.TempDir may be on another file system.
	require.NoError(t, err)
	defer os.RemoveAll(sourceDirectory)
	extract, build := exec.Command("tar", "-x"), exec.Command("go", "build", "-trimpath", "-buildvcs=false", "./cmd/relaymesh")
	extract.Stdin = bytes.NewReader(archive)
	for _, command := range []*exec.Cmd{extract, build} {
		command.Dir = sourceDirectory
		output, err := command.CombinedOutput()
		require.NoError(t, err, string(output))
	}
	if err := os.Rename(sourceDirectory, filepath.Dir(binaryPath)); err != nil {
		require.FileExists(t, binaryPath, err)
	}
	return binaryPath
}
