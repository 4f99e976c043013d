//go:build linux

// Package faults_test tests the promises on relay processes under faults. The files harness_*_test.go
// start the relays, the emulated paths and the clients. A test of a deadline uses runInVirtualTime. Tests that saturate cores have the build tag load.
package faults_test

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
)

const (
	// The promises.
	maxStartDelay = 3 * time.Second
	maxEndDelay   = 5 * time.Second

	setupTimeout = 30 * time.Second
	pollInterval = 10 * time.Millisecond
)

var binaryPath string

// maxProcessorCount applies to each relay, which opens a socket per processor:
// on a virtual machine the page faults of many threads that allocate their buffers stall a process for seconds.
const maxProcessorCount = 4

func TestMain(m *testing.M) {
	testsupport.LimitParallelTests(4)
	testsupport.RunWithBinary(m, &binaryPath)
}

// relayProcess is a relay on a loopback address of its own, so its ports stay free while it restarts.
type relayProcess struct {
	testsupport.Process
	clientAddress, peerAddress string
	admin                      admin.Client
	virtual                    *virtualRelay // It replaces the process and admin in virtual time.

	// The fields below apply at the next startProcess.
	executablePath         string // Empty for this build.
	arguments, environment []string
}

// newRelay returns a relay that is not running yet. It has --dev unless arguments has --config or --tls-ca.
func newRelay(name string, arguments ...string) *relayProcess {
	host := virtualnet.AllocateHost()
	r := &relayProcess{clientAddress: host + ":14443", peerAddress: host + ":14444", admin: admin.Client{Address: host + ":14445"}}
	r.arguments = append([]string{"relay", "--name", name, "--listen", r.clientAddress, "--peer-listen", r.peerAddress, "--admin-listen", r.admin.Address}, arguments...)
	if !slices.Contains(arguments, "--config") && !slices.Contains(arguments, "--tls-ca") {
		r.arguments = append(r.arguments, "--dev")
	}
	return r
}

// startRelay starts a relay. The arguments "--peer" and the peerAddress of another relay, or the address of a path to it, link the two.
func startRelay(t *testing.T, name string, arguments ...string) *relayProcess {
	t.Helper()
	r := newRelay(name, arguments...)
	r.startProcess(t)
	return r
}

func (r *relayProcess) startProcess(t *testing.T) {
	t.Helper()
	if virtualnet.IsActive() {
		require.Empty(t, r.executablePath, "only this build runs in virtual time")
		log := &testsupport.OutputBuffer{}
		r.Process, r.virtual = testsupport.WrapLog(log), startVirtualRelay(t, r.arguments, log)
		return
	}
	command := exec.Command(cmp.Or(r.executablePath, binaryPath), r.arguments...)
	command.Env = slices.Concat(os.Environ(), []string{fmt.Sprint("GOMAXPROCS=", min(runtime.NumCPU(), maxProcessorCount))}, r.environment)
	r.Process = testsupport.StartProcess(t, command, nil)
	r.WaitForRelayAddresses(t)
}

// Signal also works in virtual time.
func (r *relayProcess) Signal(signal os.Signal) error {
	if r.virtual == nil {
		return r.Process.Signal(signal)
	}
	r.virtual.handleSignal(signal)
	return nil
}

// Wait returns no state in virtual time.
func (r *relayProcess) Wait() (*os.ProcessState, error) {
	if r.virtual == nil {
		return r.Process.Wait()
	}
	<-r.virtual.exited
	return nil, nil
}

// statusSource is the part of the admin API that also works in virtual time.
type statusSource interface {
	GetStatus(ctx context.Context) (admin.Status, error)
	ListPeers(ctx context.Context) ([]admin.Peer, error)
}

func (r *relayProcess) getStatusSource() statusSource {
	if r.virtual == nil {
		return &r.admin
	}
	return r.virtual
}

// stopProcess sends SIGKILL for a crash or SIGTERM for a drain, and waits for the exit.
func (r *relayProcess) stopProcess(t *testing.T, signal syscall.Signal) {
	t.Helper()
	require.NoError(t, r.Signal(signal))
	_, err := r.Wait()
	require.NoError(t, err)
}

// suspendProcess sends SIGSTOP, and returns once every thread has stopped. Until then the relay still answers packets.
func (r *relayProcess) suspendProcess(t *testing.T) {
	t.Helper()
	require.NoError(t, r.Signal(syscall.SIGSTOP))
	var status syscall.WaitStatus
	_, err := syscall.Wait4(r.Pid, &status, syscall.WUNTRACED, nil)
	require.NoError(t, err)
	require.True(t, status.Stopped(), "the wait status is %#x, expected a stop", status)
}

// pauseProcess returns when the relay has resumed. Any goroutine may call it.
func (r *relayProcess) pauseProcess(t *testing.T, duration time.Duration) {
	assert.NoError(t, r.Signal(syscall.SIGSTOP))
	time.Sleep(duration)
	assert.NoError(t, r.Signal(syscall.SIGCONT))
}

// waitForLinks waits until exactly expectedCount links are up.
func (r *relayProcess) waitForLinks(t *testing.T, expectedCount int) {
	t.Helper()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		peers, err := r.getStatusSource().ListPeers(t.Context())
		require.NoError(collect, err)
		assert.Len(collect, slices.DeleteFunc(peers, func(peer admin.Peer) bool { return peer.State != admin.PeerUp }), expectedCount)
	}, setupTimeout, pollInterval)
}
