//go:build linux

package operator_test

import (
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRelayNotifiesSystemdOfItsStartReloadAndStop(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv("NOTIFY_SOCKET", "notify")
	socket, err := net.ListenUnixgram("unixgram", &net.UnixAddr{Name: "notify"})
	require.NoError(t, err)
	defer socket.Close()
	require.NoError(t, socket.SetReadDeadline(time.Now().Add(waitTimeout)))
	readMessagesUntil := func(last string) (messages string) {
		for buffer := make([]byte, 256); !strings.Contains(messages, last); {
			byteCount, err := socket.Read(buffer)
			require.NoError(t, err, messages)
			messages += string(buffer[:byteCount]) + ";"
		}
		return messages
	}

	relay := startRelay(t, "a", "dev = true")
	require.Equal(t, "STATUS=synchronizing;STATUS=ready;READY=1;", readMessagesUntil("READY=1"))
	relay.reloadConfiguration(t, "dev = true")
	require.Regexp(t, `^RELOADING=1\nMONOTONIC_USEC=\d+\n?;READY=1;$`, readMessagesUntil("READY=1"))
	require.NoError(t, relay.Signal(syscall.SIGTERM))
	require.Contains(t, readMessagesUntil("STOPPING=1"), "STATUS=draining")
}
