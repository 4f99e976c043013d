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

// The commits of the releases from which a mesh can be upgraded: versions 0.3 and 0.4.
const (
	PreviousRelease = "7e914c8"
	Release04       = "d9f5f8de"
)

// RunWithEachRelease runs a subtest for each release. It builds them first, because the compiler would starve the relays of parallel tests.
// With isParallel, the test and its subtests are parallel.
func RunWithEachRelease(t *testing.T, isParallel bool, run func(t *testing.T, releasePath string)) {
	releasePaths := map[string]string{"0.3": BuildRelease(t), "0.4": BuildCommit(t, Release04)}
	if isParallel {
		t.Parallel()
	}
	for version, releasePath := range releasePaths {
		t.Run(version, func(t *testing.T) {
			if isParallel {
				t.Parallel()
			}
			run(t, releasePath)
		})
	}
}

// BuildRelease is BuildCommit for PreviousRelease.
func BuildRelease(t *testing.T) string { return BuildCommit(t, PreviousRelease) }

// BuildCommit returns the path of the binary of commit, which it keeps with its source in the user's cache directory.
// It skips the test in a copy without that commit. The working directory must be two levels below the repository's root.
func BuildCommit(t *testing.T, commit string) string {
	cacheDirectory, err := os.UserCacheDir()
	require.NoError(t, err)
	cacheDirectory = filepath.Join(cacheDirectory, "relaymesh", runtime.Version())
	binaryPath := filepath.Join(cacheDirectory, commit, "relaymesh")
	if _, err := os.Stat(binaryPath); err == nil {
		return binaryPath
	}
	archive, err := exec.Command("git", "-C", "../..", "archive", commit).Output()
	if err != nil {
		t.Skipf("git archive %s failed, so this copy lacks the project's history: %v", commit, err)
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
