//go:build linux

package bird

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/relaymesh/relaymesh/internal/lab/runner"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

const (
	pollInterval = 100 * time.Millisecond
	// waitTimeout bounds the start of the sessions, and the convergence of each phase.
	waitTimeout = 2 * time.Minute
)

// mesh is one daemon per relay of a trace. Its slices are indexed like the trace's relays.
type mesh struct {
	// ctx ends with the run. Its cause is the first failure.
	ctx        context.Context
	cancel     context.CancelCauseFunc
	workload   *trace.Trace
	daemons    *runner.ProcessGroup
	publishers []*session
	observers  []*observer
	receivers  sync.WaitGroup
}

// waitUntil polls check until it returns nil. A timeout returns its last error.
func (m *mesh) waitUntil(check func() error) error {
	for deadline := getTime() + waitTimeout; ; time.Sleep(pollInterval) {
		switch err := check(); {
		case m.ctx.Err() != nil:
			return context.Cause(m.ctx)
		case err == nil:
			return nil
		case getTime() > deadline:
			return fmt.Errorf("after %v: %w", waitTimeout, err)
		}
	}
}

// startDaemons returns once every link, publisher and observer has its session.
func (m *mesh) startDaemons(executable, directory string) error {
	relayCount := len(m.workload.Relays)
	m.publishers, m.observers = make([]*session, relayCount), make([]*observer, relayCount)
	neighbors := make([][]int, relayCount)
	for _, link := range m.workload.Links {
		neighbors[link.A], neighbors[link.B] = append(neighbors[link.A], link.B), append(neighbors[link.B], link.A)
	}
	for index := range relayCount {
		pathPrefix := filepath.Join(directory, fmt.Sprint(index))
		if err := os.WriteFile(pathPrefix+".conf", formatConfig(index, neighbors[index]), 0o644); err != nil {
			return err
		}
		command := exec.Command(executable, "-f", "-c", pathPrefix+".conf", "-s", pathPrefix+".ctl")
		command.Stderr = os.Stderr
		if _, err := m.daemons.StartProcess(command); err != nil {
			return err
		}
	}
	var connections errgroup.Group
	for index, relay := range m.workload.Relays {
		connections.Go(func() error {
			err := m.waitUntil(func() error {
				return checkEstablishedCount(filepath.Join(directory, fmt.Sprint(index, ".ctl")), len(neighbors[index]))
			})
			if err == nil {
				err = m.connectClients(index)
			}
			if err != nil {
				return fmt.Errorf("relay %q: %w", relay.Name, err)
			}
			return nil
		})
	}
	return connections.Wait()
}

// connectClients opens sessions that end with the daemon.
func (m *mesh) connectClients(relayIndex int) error {
	observed, err := dialSession(observerAddress, relayIndex)
	if err != nil {
		return err
	}
	m.observers[relayIndex] = newObserver(len(m.workload.Names))
	m.receivers.Go(func() {
		m.cancel(fmt.Errorf("observer of relay %q: %w", m.workload.Relays[relayIndex].Name, m.observers[relayIndex].recordUpdates(observed)))
	})
	m.publishers[relayIndex], err = dialSession(publisherAddress, relayIndex)
	return err
}

// checkEstablishedCount asks a daemon's control socket for the number of its established sessions.
func checkEstablishedCount(socketPath string, expectedCount int) error {
	conn, err := net.Dial("unix", socketPath)
	if err != nil {
		return err
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(handshakeTimeout)) // This call and the write fail only if the read does.
	_, _ = fmt.Fprintln(conn, "show protocols")
	count := 0
	for lines := bufio.NewScanner(conn); lines.Scan() && !strings.HasPrefix(lines.Text(), "0000"); {
		count += strings.Count(lines.Text(), "Established")
	}
	if count != expectedCount {
		return fmt.Errorf("%d BGP sessions are established, expected %d", count, expectedCount)
	}
	return nil
}
