package clientlisten

import (
	"crypto/tls"
	"net"
	"runtime"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/http3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/auth"
	"github.com/relaymesh/relaymesh/internal/quota"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
)

// setCPUShare makes the listener see a process that uses share of its cores.
func (f *fixture) setCPUShare(share float64) {
	f.listener.guaranteedHandshakes.SetBurst(0)
	budget := &f.listener.cpuBudget
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	sample := budget.previous
	budget.takeSample = func() cpuSample {
		sample = cpuSample{time: sample.time.Add(time.Minute), cpuTime: sample.cpuTime + time.Duration(share*float64(runtime.GOMAXPROCS(0))*float64(time.Minute))}
		return sample
	}
}

func TestBusyRelayRefusesHandshakesBeforeTLSAndKeepsItsSessions(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, kind string) {
		var signatureCount atomic.Int64
		f := newFixture(t, func(options *Options, _ *auth.Policy) {
			certificate := options.GetCertificate()
			options.GetCertificate = func() *tls.Certificate {
				signatureCount.Add(1)
				return certificate
			}
		})
		_, server, _ := f.connectPair(kind, "/")
		f.setCPUShare(1)
		_, err := f.dialSession(kind, "/")
		require.Error(t, err)
		if kind != kindWebSocket {
			var busy *clientquic.BusyError
			assert.ErrorAs(t, err, &busy)
			assert.ErrorContains(t, err, errShortOfCPU.Description)
		}
		assert.EqualValues(t, 1, signatureCount.Load())
		assert.Positive(t, f.countRefusals(quota.ReasonHandshakes))
		require.NoError(t, pingClient(f.ctx, server))

		f.setCPUShare(0.5)
		f.connectPair(kind, "/")
	})
}

func TestClientThatPrefersQUICVersion2GetsVersion1(t *testing.T) {
	f := newFixture(t, nil)
	tlsConfig := f.clientTLS.Clone()
	tlsConfig.NextProtos = []string{http3.NextProtoH3}
	conn, err := quic.DialAddr(f.ctx, f.address, tlsConfig, &quic.Config{Versions: []quic.Version{quic.Version2, quic.Version1}})
	require.NoError(t, err)
	defer clientquic.CloseHTTP3Connection(conn)
	assert.Equal(t, quic.Version1, conn.ConnectionState().Version)
}

func TestRefusalComesFromTheDialedAddress(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has several loopback addresses")
	}
	f := newFixture(t, func(options *Options, _ *auth.Policy) { options.Address = ":0" })
	f.setCPUShare(1)
	conn, err := net.DialUDP("udp", nil, &net.UDPAddr{IP: net.IPv4(127, 0, 0, 2), Port: f.listener.GetAddress().(*net.UDPAddr).Port})
	require.NoError(t, err)
	defer conn.Close()
	packet := make([]byte, 1200)
	copy(packet, "\xc0\x00\x00\x00\x01\x08")
	_, err = conn.Write(packet)
	require.NoError(t, err)
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(testTimeout)))
	_, err = conn.Read(packet) // A connected socket receives from that address only.
	require.NoError(t, err)
}

func TestCPUBudgetFollowsUseAndLastingShortage(t *testing.T) {
	const step = 100 * time.Millisecond
	sample := cpuSample{time: time.Now()}
	budget := cpuBudget{takeSample: func() cpuSample { return sample }}
	runSteps := func(stepCount int, share float64, isShortOfCPU bool) (results []bool) {
		for range stepCount {
			sample = cpuSample{sample.time.Add(step), sample.cpuTime + time.Duration(share*float64(runtime.GOMAXPROCS(0))*float64(step)), isShortOfCPU}
			results = append(results, budget.hasSpareCPU(2000*runtime.GOMAXPROCS(0)))
		}
		return results
	}
	assert.NotContains(t, runSteps(100, 0.85, false), false)
	assert.NotContains(t, runSteps(200, 0.85, false)[130:], true, "lasting load needs a larger reserve")
	assert.NotContains(t, runSteps(1000, 0.7, false)[30:], false)
	assert.Equal(t, []bool{true, true}, runSteps(2, 1, false), "a short burst is allowed")
	assert.NotContains(t, runSteps(100, 1, false)[10:], true)
	assert.Equal(t, []bool{false, true}, runSteps(2, 0, false), "a long overload leaves a small debt")
	assert.Equal(t, []bool{true, true, true, true, true, false}, runSteps(6, 0.5, true))
}

func TestRelayOnABusyHostSpendsAShareOfItsCPUTimeOnHandshakes(t *testing.T) {
	const stepCount, step, share = 1000, 10 * time.Millisecond, 0.3
	sample := cpuSample{time: time.Now(), isShortOfCPU: true}
	budget, admittedCount := cpuBudget{takeSample: func() cpuSample { return sample }}, 0
	for range stepCount {
		sample.time, sample.cpuTime = sample.time.Add(step), sample.cpuTime+time.Duration(share*float64(step))
		for !budget.hasSpareCPU(0) && budget.takeSharedHandshake() {
			admittedCount++
		}
	}
	assert.InEpsilon(t, int(sample.cpuTime/sharedHandshakeLimit.Interval), admittedCount, 0.1)

	sample.time, sample.cpuTime = sample.time.Add(time.Minute), sample.cpuTime+time.Minute*time.Duration(runtime.GOMAXPROCS(0))
	assert.False(t, budget.hasSpareCPU(0) || budget.takeSharedHandshake(), "the relay itself uses its cores")
}

func TestConnectionsWithoutASessionAreBoundedPerHostAndInAll(t *testing.T) {
	var pending pendingSet
	var remove func()
	for hostIndex, expectedCount := range []int{getPendingLimit() / 2, getPendingLimit() / 2, 0} {
		actualCount := 0
		for ; ; actualCount++ {
			next, refusal := pending.addConnection(strconv.Itoa(hostIndex))
			if refusal != nil {
				break
			}
			remove = next
		}
		assert.Equal(t, expectedCount, actualCount)
	}
	assert.True(t, pending.needsAddressValidation())
	remove()
	remove()
	assert.Equal(t, getPendingLimit()-1, pending.count)
}

func TestSessionsAndFailedRequestsAreNotPending(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, kind string) {
		f := newFixture(t, nil)
		f.connectPair(kind, "/")
		f.clientTLS.ServerName = "other.test"
		_, err := f.dialSession(kind, "/")
		require.Error(t, err)
		for _, pending := range []*pendingSet{&f.listener.pendingQUIC, &f.listener.pendingTCP} {
			require.Eventually(t, func() bool {
				pending.mutex.Lock()
				defer pending.mutex.Unlock()
				return len(pending.hostCounts) == 0
			}, testTimeout, 5*time.Millisecond)
		}
	})
}

func TestRefusedClientsGetSuccessiveTimesToReturn(t *testing.T) {
	var schedule retrySchedule
	now, interval := time.Now(), retryIntervalPerCore/time.Duration(runtime.GOMAXPROCS(0))
	for expected := interval; expected <= clientquic.MaxRetryDelay; expected += interval {
		if actual := schedule.reserveDelay(now); actual != expected {
			require.Equal(t, expected, actual)
		}
	}
	assert.InDelta(t, 7.5, schedule.reserveDelay(now).Seconds(), 2.5)
	assert.Equal(t, interval, schedule.reserveDelay(now.Add(clientquic.MaxRetryDelay)))
}

func TestFullRelayRefusesHandshakesUntilItHasRoom(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, kind string) {
		f := newFixture(t, func(*Options, *auth.Policy) {})
		f.listener.SetFull(true)
		_, err := f.dialSession(kind, "/")
		require.Error(t, err)
		assert.Positive(t, f.countRefusals(quota.ReasonHandshakes))
		f.listener.SetFull(false)
		f.connectPair(kind, "/")
	})
}
