//go:build unix

package logging

import (
	"bufio"
	"os"
	"path/filepath"
	"strings"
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

func TestReloadDuringAPartialWriteToAPipeRepeatsNoByte(t *testing.T) {
	path := filepath.Join(t.TempDir(), "access.pipe")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	reader, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer reader.Close()
	l := NewAccessLog()
	defer l.Close()
	reopenFile := func() {
		file, err := OpenAccessFile(path)
		require.NoError(t, err)
		l.ReplaceFile(file)
	}
	reopenFile()
	text := strings.Repeat("a", 2<<20) // More than a pipe holds.
	l.WriteRecord(text)
	lines := bufio.NewReader(reader)
	_, err = lines.Peek(1)
	require.NoError(t, err)
	reopenFile()
	line, err := lines.ReadString('\n')
	require.NoError(t, err)
	require.Equal(t, len(`""`+text+"\n"), len(line))
}
