//go:build linux

package faults_test

import (
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// startLoadBalancer returns an address that binds each new source port to the result of selectBackend.
func startLoadBalancer(t *testing.T, selectBackend func() *relayProcess) string {
	frontend, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { _ = frontend.Close() })
	forwardAnswers := func(flow net.Conn, source netip.AddrPort) {
		for packet := make([]byte, 1500); ; {
			byteCount, err := flow.Read(packet)
			if err != nil { // The backend has exited, or the test has ended.
				return
			}
			_, _ = frontend.WriteToUDPAddrPort(packet[:byteCount], source)
		}
	}
	go func() {
		flows := map[netip.AddrPort]net.Conn{}
		for packet := make([]byte, 1500); ; {
			byteCount, source, err := frontend.ReadFromUDPAddrPort(packet)
			if err != nil {
				break
			}
			if flows[source] == nil {
				flows[source], err = net.Dial("udp", selectBackend().clientAddress)
				assert.NoError(t, err)
				go forwardAnswers(flows[source], source)
			}
			_, _ = flows[source].Write(packet[:byteCount])
		}
		for _, flow := range flows {
			_ = flow.Close()
		}
	}()
	return frontend.LocalAddr().String()
}

func TestClientPassesAStoppedBackendOfItsOnlyAddress(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			working := startRelay(t, "working")
			stopped := startRelay(t, "stopped", "--peer", working.peerAddress)
			var flowCount atomic.Int32
			address := startLoadBalancer(t, func() *relayProcess {
				if flowCount.Add(1) <= 6 {
					return stopped
				}
				return working
			})
			recorder := recordWatch(t, dialClient(t, working.clientAddress), "x")
			publisher := dialClient(t, address)
			require.NoError(t, publisher.Publish(nil, "x"))
			recorder.waitForCounts(t, eventCounts{startCount: 1}, setupTimeout)
			laterStart := recordWatch(t, dialClient(t, working.clientAddress), "y")
			stopped.stopProcess(t, signal)
			require.NoError(t, publisher.Publish(nil, "y"))
			// A silent relay is noticed within 3 s. Five handshakes in turn would take 15 s more.
			laterStart.waitForCounts(t, eventCounts{startCount: 1}, 2*maxStartDelay)
			time.Sleep(maxEndDelay) // The lease at the stopped relay has then expired.
			require.NoError(t, checkLastEventIsAStart(recorder))
			if signal == syscall.SIGTERM {
				require.Equal(t, eventCounts{startCount: 1}, recorder.getCounts())
			}
		})
	}
}
