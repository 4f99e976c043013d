package main

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/relay"
	"github.com/relaymesh/relaymesh/internal/wait"
)

const statePollInterval = 250 * time.Millisecond

// serviceManager sends the messages of sd_notify(3). It does nothing unless systemd has set NOTIFY_SOCKET.
type serviceManager struct {
	logger     *slog.Logger
	hasStarted atomic.Bool
}

func (m *serviceManager) sendMessage(message string) (isSent bool) {
	isSent, err := daemon.SdNotify(false, message)
	if err != nil {
		m.logger.Warn("notifying systemd failed", "error", err)
	}
	return isSent
}

// reportStates sends each new state of running until ctx is done, and READY=1 once it has started.
func (m *serviceManager) reportStates(ctx context.Context, running *relay.Relay) {
	state := admin.StateSynchronizing
	if !m.sendMessage("STATUS=" + string(state)) {
		return
	}
	for ; ctx.Err() == nil; wait.Sleep(ctx, statePollInterval) {
		isStartComplete := !m.hasStarted.Load() && running.HasStarted()
		if current := running.GetState(); current != state {
			state = current
			m.sendMessage("STATUS=" + string(state))
		}
		if isStartComplete {
			m.hasStarted.Store(true) // A reload can follow the message at once.
			m.hasStarted.Store(m.sendMessage(daemon.SdNotifyReady))
		}
	}
	m.sendMessage(daemon.SdNotifyStopping + "\nSTATUS=" + string(admin.StateDraining))
}

// reportReload calls reload between the two messages for which `systemctl reload` waits. The second would complete a start, so it sends none before that.
func (m *serviceManager) reportReload(reload func()) {
	if m.hasStarted.Load() {
		m.sendMessage(daemon.SdNotifyReloading + "\n" + daemon.SdNotifyMonotonicUsec())
		defer m.sendMessage(daemon.SdNotifyReady)
	}
	reload()
}
