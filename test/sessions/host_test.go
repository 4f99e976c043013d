//go:build linux

package sessions_test

import (
	"bufio"
	"fmt"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func TestRelayServesAndDrainsWithoutALogReader(t *testing.T) {
	for name, stopReading := range map[string]func(t *testing.T, reader, writer *os.File){
		"the reader exits": func(t *testing.T, reader, _ *os.File) { require.NoError(t, reader.Close()) },
		"the pipe is full": func(t *testing.T, _, writer *os.File) {
			capacity, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
			require.NoError(t, err)
			go func() { _, _ = writer.Write(make([]byte, 2*capacity)) }() // It fails when the test closes the reader.
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			reader, writer, err := os.Pipe()
			require.NoError(t, err)
			defer writer.Close()
			defer reader.Close()
			command := newRelayCommand()
			command.Stderr = writer
			require.NoError(t, command.Start())
			defer time.AfterFunc(waitTimeout, func() { _ = command.Process.Kill() }).Reset(0)
			var log string
			for lines := bufio.NewScanner(reader); !strings.Contains(log, "admin server started") && lines.Scan(); {
				log += lines.Text() + "\n"
			}
			stopReading(t, reader, writer)

			tenant := dialClient(t, regexp.MustCompile(` listen=(\S+)`).FindStringSubmatch(log)[1])
			waitForEvents := startWatch(t, tenant)
			require.NoError(t, tenant.Publish(nil, ".relaymesh/refused-and-logged"))
			require.Eventually(t, func() bool { return len(tenant.GetRefusals()) == 1 }, waitTimeout, 10*time.Millisecond)
			require.NoError(t, tenant.Publish(nil, "live"))
			waitForEvents(eventCounts{startCount: 1})
			tenant.Close()
			require.NoError(t, command.Process.Signal(syscall.SIGTERM))
			require.NoError(t, command.Wait())
		})
	}
}

func TestClientsCarryOnWhenThePathMTUIsLowOrFalls(t *testing.T) {
	const headerBytes, nameCount = 48, 2000 // Of IPv6 and UDP.
	_, relayAddress := startRelay(t)
	for _, scheme := range []string{"moql://", "https://"} {
		for _, initialMTU := range []int64{1500, 1280} {
			t.Run(fmt.Sprint(scheme, initialMTU), func(t *testing.T) {
				var maxPayloadBytes atomic.Int64
				maxPayloadBytes.Store(initialMTU - headerBytes)
				tenant := dialClient(t, scheme+testsupport.StartNarrowPath(t, relayAddress, &maxPayloadBytes))
				waitForEvents := startWatch(t, tenant)
				names := make([]string, nameCount)
				for index := range names {
					names[index] = fmt.Sprint("live/", index)
				}
				for index, name := range names[:100] { // These round trips would let the sides discover a larger size.
					require.NoError(t, tenant.Publish(nil, name))
					waitForEvents(eventCounts{startCount: index + 1})
				}
				maxPayloadBytes.Store(1280 - headerBytes)
				require.NoError(t, tenant.Publish(nil, names[100:]...))
				waitForEvents(eventCounts{startCount: nameCount})
				tenant.Unpublish(names...)
				waitForEvents(eventCounts{nameCount, nameCount})
			})
		}
	}
}
