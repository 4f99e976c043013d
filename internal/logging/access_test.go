package logging

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// limitedLog is an access log on a disk with freeBytes of space.
type limitedLog struct {
	*AccessLog
	t         *testing.T
	path      string
	freeBytes atomic.Int64
}

func openLimitedLog(t *testing.T, content string, freeBytes int64) *limitedLog {
	l := &limitedLog{AccessLog: NewAccessLog(), t: t, path: filepath.Join(t.TempDir(), "access.log")}
	require.NoError(t, os.WriteFile(l.path, []byte(content), 0o600))
	l.freeBytes.Store(freeBytes)
	l.writeFile = func(file *os.File, data []byte) (int, error) {
		byteCount, err := file.Write(data[:min(int64(len(data)), l.freeBytes.Load())])
		if l.freeBytes.Add(-int64(byteCount)); err == nil && byteCount < len(data) {
			err = syscall.ENOSPC
		}
		return byteCount, err
	}
	l.reopenFile()
	return l
}

func (l *limitedLog) reopenFile() {
	file, err := OpenAccessFile(l.path)
	require.NoError(l.t, err)
	l.ReplaceFile(file)
}

func (l *limitedLog) readFile(suffix string) string {
	content, _ := os.ReadFile(l.path + suffix)
	return string(content)
}

func TestFullDiskLosesAndDamagesNoAccessRecord(t *testing.T) {
	const first, second = "[1,1]\n", "[2,2]\n"
	for _, action := range []string{"none", "reload", "rotation"} {
		for freeBytes := range len(first) {
			synctest.Test(t, func(t *testing.T) {
				l := openLimitedLog(t, "", int64(freeBytes))
				l.WriteRecord([]int{1, 1})
				l.WriteRecord([]int{2, 2})
				time.Sleep(time.Second)
				require.True(t, l.HasBacklog())
				expected := first + second
				if action == "rotation" {
					require.NoError(t, os.Rename(l.path, l.path+".1"))
					if freeBytes == len(first)-1 {
						expected = second
					}
				}
				if action != "none" {
					l.reopenFile()
				}
				l.freeBytes.Store(100)
				require.Zero(t, l.Close())
				require.Equal(t, expected, l.readFile(""), "action %s after %d bytes", action, freeBytes)
			})
		}
	}
}

func TestPartialLineOfACrashDamagesNoLaterRecord(t *testing.T) {
	for content, expected := range map[string]string{"": "2\n", "[1]\n": "[1]\n2\n", "[1]\n[1": "[1]\n[1\n2\n"} {
		l := openLimitedLog(t, content, 100)
		l.WriteRecord(2)
		l.writer.flushRecords(time.Minute)
		require.Zero(t, l.Close())
		require.Equal(t, expected, l.readFile(""))
	}
}

func TestCloseCountsTheRecordsThatAFullDiskHasNotTaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := openLimitedLog(t, "", 3)
		for number := range 3 {
			l.WriteRecord(number)
		}
		require.Equal(t, 2, l.Close())
		time.Sleep(time.Second)
	})
}
