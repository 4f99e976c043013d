//go:build linux

package runner

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/relaymesh/relaymesh/internal/lab/history"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
	"github.com/relaymesh/relaymesh/internal/wait"
)

const (
	defaultHostPort  = 10000
	hostPortLimit    = 16384
	clockSampleCount = 20
	// startMargin is the time from the last host's readiness to time 0, in which all hosts learn of it.
	startMargin = time.Second
)

// ResolveHost returns the IPv4 address and first port of a host given as HOST or HOST:PORT.
func ResolveHost(host string) (netip.AddrPort, error) {
	if _, _, err := net.SplitHostPort(host); err != nil {
		host = net.JoinHostPort(host, strconv.Itoa(defaultHostPort))
	}
	resolved, err := net.ResolveUDPAddr("udp4", host)
	if err != nil {
		return netip.AddrPort{}, fmt.Errorf("host %q: %w", host, err)
	}
	address := netip.AddrPortFrom(resolved.AddrPort().Addr().Unmap(), uint16(resolved.Port))
	if !address.IsValid() || address.Addr().IsUnspecified() || resolved.Port == 0 || resolved.Port >= hostPortLimit {
		return address, fmt.Errorf("host %q needs a specific address and a port from 1 to %d", host, hostPortLimit-1)
	}
	return address, nil
}

// hostStatus is all that hosts exchange during a run. Times are on the sender's monotonic clock.
type hostStatus struct {
	// Fingerprint covers everything on which the hosts must agree.
	Fingerprint string        `json:"fingerprint"`
	Now         time.Duration `json:"now_ns"`
	// BarrierTimes holds when the host reached each barrier so far.
	BarrierTimes []time.Duration `json:"barrier_times_ns"`
}

// cluster synchronizes the hosts of one run. Each host reads the others' status and results, and passes on each ControlRequest.
type cluster struct {
	others   []netip.AddrPort
	handlers *http.ServeMux
	server   *http.Server
	client   *http.Client
	readings []clockReading // Of the other hosts, at the last barrier.
	// resultDirectory holds flushedBytes of the history, and once hasResults is set, all of it and the measurements.
	resultDirectory string
	flushedBytes    atomic.Int64
	hasResults      atomic.Bool

	mutex  sync.Mutex // Guards status.
	status hostStatus
}

func computeFingerprint(hostPlan *plan, options Options, authorityPEM []byte) string {
	digest := sha256.New()
	_ = trace.Write(digest, hostPlan.Trace) // A hash accepts every write.
	fmt.Fprintln(digest, hostPlan.Events[len(hostPlan.Events)-1].Line, hostPlan.subscribeSample, hostPlan.hostByRelay, options.Seed, options.Hosts, options.Frames, options.ControlPath != "", options.ExpectsHostFaults, string(authorityPEM))
	return fmt.Sprintf("%x", digest.Sum(nil))
}

func startCluster(hosts []netip.AddrPort, hostIndex int, fingerprint, resultDirectory string) (*cluster, error) {
	c := &cluster{resultDirectory: resultDirectory, status: hostStatus{Fingerprint: fingerprint}, client: &http.Client{Transport: &http.Transport{}, Timeout: 2 * time.Second}}
	c.others = append(append(c.others, hosts[:hostIndex]...), hosts[hostIndex+1:]...)
	listener, err := net.Listen("tcp4", hosts[hostIndex].String())
	if err != nil {
		return nil, fmt.Errorf("listen as host %d: %w", hostIndex, err)
	}
	c.handlers = http.NewServeMux()
	c.handlers.HandleFunc("GET /{$}", c.serveStatus)
	c.handlers.HandleFunc("GET /"+history.FileName, c.serveHistory)
	c.handlers.HandleFunc("GET /"+history.MeasurementsFileName, c.serveMeasurements)
	c.server = &http.Server{Handler: c.handlers, ReadHeaderTimeout: 10 * time.Second}
	go func() { _ = c.server.Serve(listener) }()
	return c, nil
}

func (c *cluster) closeCluster() {
	_ = c.server.Close()
	c.client.CloseIdleConnections()
}

func (c *cluster) serveStatus(writer http.ResponseWriter, _ *http.Request) {
	c.mutex.Lock()
	status := c.status
	c.mutex.Unlock()
	status.Now = getTime()
	_ = json.NewEncoder(writer).Encode(status)
}

func (c *cluster) fetchStatus(ctx context.Context, host netip.AddrPort) (status hostStatus, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+host.String()+"/", nil)
	if err != nil {
		return status, err
	}
	response, err := c.client.Do(request)
	if err != nil {
		return status, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&status)
	return status, err
}

// passBarrier waits until every host has called it as often as this one. It returns, on
// this host's clock, when the last one did, and a bound on how much the hosts' results differ.
func (c *cluster) passBarrier(ctx context.Context) (lastTime, clockError time.Duration, err error) {
	lastTime = getTime()
	c.mutex.Lock()
	barrier := len(c.status.BarrierTimes)
	c.status.BarrierTimes = append(c.status.BarrierTimes, lastTime)
	c.mutex.Unlock()
	c.readings, err = c.readClocks(ctx, barrier)
	for _, reading := range c.readings {
		lastTime, clockError = max(lastTime, reading.barrierTime), max(clockError, reading.roundTrip)
	}
	return lastTime, clockError, err
}

// measureDrift returns the most by which another host's clock has moved since the last barrier.
func (c *cluster) measureDrift(ctx context.Context) (drift time.Duration) {
	readings, _ := c.readClocks(ctx, 0) // A lost host has no reading, and its history ends early.
	for index, reading := range readings {
		if reading.roundTrip > 0 {
			drift = max(drift, (reading.offset - c.readings[index].offset).Abs())
		}
	}
	return drift
}

// clockReading describes another host's clock. Its error is at most half of roundTrip.
type clockReading struct {
	barrierTime time.Duration // When the host reached the barrier, on the local clock.
	offset      time.Duration // Its clock minus the local one.
	roundTrip   time.Duration
}

func (c *cluster) readClocks(ctx context.Context, barrier int) ([]clockReading, error) {
	readings := make([]clockReading, len(c.others))
	group, ctx := errgroup.WithContext(ctx)
	for index, host := range c.others {
		group.Go(func() (err error) {
			readings[index], err = c.waitForHost(ctx, host, barrier)
			return err
		})
	}
	return readings, group.Wait()
}

// waitForHost returns once host has reached barrier, with the sample that had the shortest round trip.
func (c *cluster) waitForHost(ctx context.Context, host netip.AddrPort, barrier int) (clockReading, error) {
	offset, roundTrip := time.Duration(0), time.Hour
	for sampleCount := 0; ; {
		sendTime := getTime()
		status, err := c.fetchStatus(ctx, host)
		if err == nil {
			if status.Fingerprint != c.status.Fingerprint {
				wait.Sleep(ctx, startMargin) // Lets the other host find the difference too.
				return clockReading{}, fmt.Errorf("host %s has another trace, CA, --hosts, --seed, --subscribe-sample, frame setting or use of --control or --host-faults", host)
			}
			if elapsed := getTime() - sendTime; elapsed < roundTrip {
				roundTrip, offset = elapsed, status.Now-sendTime-elapsed/2
			}
			if sampleCount++; sampleCount < clockSampleCount {
				continue
			}
			if len(status.BarrierTimes) > barrier {
				return clockReading{status.BarrierTimes[barrier] - offset, offset, roundTrip}, nil
			}
		}
		if !wait.Sleep(ctx, 50*time.Millisecond) {
			return clockReading{}, fmt.Errorf("wait for host %s: %w (last request error: %v)", host, context.Cause(ctx), err) //nolint:errorlint // err may be nil.
		}
	}
}
