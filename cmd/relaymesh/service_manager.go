package main

import (
	"context"
	"log/slog"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/wait"
)

const statePollInterval = 250 * time.Millisecond

// serviceManager sends the messages of sd_notify(3). It does nothing unless systemd has set NOTIFY_SOCKET.
type serviceManager struct{ logger *slog.Logger }

func (m serviceManager) sendMessage(message string) (isSent bool) {
	isSent, err := daemon.SdNotify(false, message)
	if err != nil {
		m.logger.Warn("notifying systemd failed", "error", err)
	}
	return isSent
}

// reportStates sends each new result of getState until ctx is done. The start is complete once the relay no longer
// waits for a table. That includes an isolated relay, which systemd would otherwise restart for as long as its peers are down.
func (m serviceManager) reportStates(ctx context.Context, getState func() admin.State) {
	state, hasStarted := admin.StateSynchronizing, false
	if !m.sendMessage("STATUS=" + string(state)) {
		return
	}
	for ; ctx.Err() == nil; wait.Sleep(ctx, statePollInterval) {
		if current := getState(); current != state {
			state = current
			m.sendMessage("STATUS=" + string(state))
			hasStarted = hasStarted || m.sendMessage(daemon.SdNotifyReady)
		}
	}
	m.sendMessage(daemon.SdNotifyStopping + "\nSTATUS=" + string(admin.StateDraining))
}

// reportReload calls reload between the two messages for which `systemctl reload` waits.
func (m serviceManager) reportReload(reload func()) {
	m.sendMessage(daemon.SdNotifyReloading + "\n" + daemon.SdNotifyMonotonicUsec())
	reload()
	m.sendMessage(daemon.SdNotifyReady)
}
