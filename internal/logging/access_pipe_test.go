//go:build unix

package logging

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNamedPipeWithoutAReaderIsAnErrorAtOnce(t *testing.T) {
	path := filepath.Join(t.TempDir(), "access.pipe")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	_, err := OpenAccessFile(path)
	require.ErrorIs(t, err, syscall.ENXIO)
}
