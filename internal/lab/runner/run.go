//go:build linux

// Package runner runs a trace on real relay processes, over emulated links and
// with real client sessions, and records its history and measurements.
package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/relaymesh/relaymesh/internal/lab/history"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
	"github.com/relaymesh/relaymesh/internal/wait"
)

// Names in the output directory.
const (
	logDirectoryName = "logs"
	overheadFileName = "overhead.json"
)

// shutdownDelay is how long the mesh keeps running after the end event.
const shutdownDelay = 2 * time.Second

// errFinished is the cause with which a ControlRequest cancels the remaining events.
var errFinished = errors.New("the run was finished early")

// run is one host's share of a run.
type run struct {
	// ctx ends with the run. Its cause is the first failure.
	ctx    context.Context
	cancel context.CancelCauseFunc

	options                                        Options
	plan                                           *plan
	progress                                       *progress
	recorder                                       *recorder
	subnet                                         *subnet
	issuer                                         *issuer
	cluster                                        *cluster // Nil on one machine.
	network                                        *network
	observerLoops, publisherLoops, subscriberLoops endpointPool
	relaySpawner                                   *spawner
	routeSampler                                   routeSampler
	relayEnvironment                               []string
	subscribeLimiter, dialLimiter                  *rate.Limiter
	relays                                         []*relay // Indexed like the trace's; nil for those of other hosts.
	cpuLoad                                        []*process
	// publicAddresses is indexed likewise. It is nil unless a ControlRequest can come from another host.
	publicAddresses []netip.AddrPort
	// outages is nil without Options.ExpectsHostFaults. With it, the first host has a copier from time 0.
	outages *outageDetector
	copier  *resultCopier
	// appliers holds the relays' event loops, and clients all their other goroutines.
	appliers, clients sync.WaitGroup
	// announcedBytes counts what the observers received since adjustParallelism last read it.
	announcedBytes atomic.Int64
	// isInBurst is set while the clients use all processors.
	isInBurst atomic.Bool

	// timeZeroKnown is closed at the end of the preload.
	timeZeroKnown chan struct{}
	// duration is the time of the end event, which a ControlRequest can advance.
	timeZero, duration, clockError time.Duration
	samples                        []*sample
}

// RunTrace runs workload and writes history.jsonl, measurements.jsonl,
// overhead.json and the relays' logs. It does not judge the history. When it
// returns, or the process dies, no child process remains.
func RunTrace(ctx context.Context, workload *trace.Trace, options Options) error {
	if err := options.validateOptions(workload); err != nil {
		return err
	}
	r := &run{options: options, progress: &progress{output: options.Progress, startTime: getTime()}, subscribeLimiter: newSubscribeLimiter()}
	r.plan = newPlan(workload, options)
	r.timeZeroKnown, r.duration = make(chan struct{}), workload.GetDuration()
	r.dialLimiter = rate.NewLimiter(rate.Limit(dialRatePerCore*runtime.NumCPU()), 2*len(r.plan.localRelays)+dialRatePerCore)
	available, err := readAvailableCapacity()
	if err != nil {
		return err
	}
	if err := checkCapacity(estimateDemand(r.plan), available); err != nil {
		return err
	}
	defer r.plan.configureCollector()()
	r.ctx, r.cancel = context.WithCancelCause(ctx)
	defer r.cancel(nil)

	historyFile, err := os.Create(filepath.Join(options.OutputDirectory, history.FileName))
	if err != nil {
		return err
	}
	r.recorder = &recorder{writer: history.NewWriter(historyFile, workload.Relays), byRelay: make([]recordList, len(workload.Relays))}
	return errors.Join(r.runMesh(ctx), historyFile.Close())
}

// runMesh acquires the run's resources, and releases them after the last event.
func (r *run) runMesh(ctx context.Context) (err error) {
	if r.subnet, err = reserveSubnet(); err != nil {
		return err
	}
	defer r.subnet.reservation.Close()
	credentialDirectory, err := os.MkdirTemp(r.options.OutputDirectory, "credentials-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(credentialDirectory)
	if r.issuer, err = newIssuer(r.options.AuthorityDirectory, credentialDirectory); err != nil {
		return err
	}
	announceLogs, err := mapResidentMemory(len(r.plan.localRelays) * r.plan.getAnnounceLogBytes())
	if err != nil {
		return err
	}
	defer func() { _ = unix.Munmap(announceLogs) }()
	defer r.stopClientLoops()
	if err := r.startClientLoops(); err != nil {
		return err
	}
	if err := r.createRelays(announceLogs); err != nil {
		return err
	}
	if len(r.options.Hosts) > 1 {
		fingerprint := computeFingerprint(r.plan, r.options, r.issuer.authority.KeyPair.CertificatePEM)
		if r.cluster, err = startCluster(r.options.Hosts, r.options.HostIndex, fingerprint, r.options.OutputDirectory); err != nil {
			return err
		}
		defer r.cluster.closeCluster()
	}
	emulatorSpawner := newSpawner(schedulingPolicy{niceIncrement: emulatorNiceIncrement}, 1)
	defer emulatorSpawner.stopThreads()
	if r.network, err = r.startNetwork(emulatorSpawner); err != nil {
		return err
	}
	r.relaySpawner = newSpawner(schedulingPolicy{r.options.RelayNice, r.options.PinRelays}, spawnThreadCount)
	defer r.relaySpawner.stopThreads()
	r.clients.Go(func() {
		<-r.network.process.exited
		r.cancel(fmt.Errorf("the link emulator exited (%s)", r.network.process.command.ProcessState))
	})

	if err = r.prepareMesh(); err == nil {
		if r.options.ExpectsHostFaults && r.options.HostIndex == 0 {
			copyContext, cancelCopies := context.WithCancel(ctx)
			defer cancelCopies()
			r.copier = r.startCopies(copyContext)
		}
		err = r.executeTrace()
	} else {
		r.timeZero = getTime()
	}
	if err != nil {
		err = errors.Join(cmp.Or(context.Cause(r.ctx), err), r.flushHistory())
	}
	r.stopMesh()
	if err != nil {
		return err
	}
	if err = errors.Join(r.writeMeasurements(), r.writeOverhead()); err != nil || r.cluster == nil {
		return err
	}
	return r.exchangeResults(ctx)
}

// executeTrace runs from time 0 to the end event, and completes the history.
func (r *run) executeTrace() error {
	duration := r.duration
	r.progress.beginStage(fmt.Sprintf("time 0; running for %v with %d subscriptions (subscribe sample %.3g)", duration, r.plan.subscriptionCount, r.plan.subscribeSample), int(duration.Seconds()))
	for index := range r.options.CPULoad {
		load, err := r.relaySpawner.startProcess(r.options.BuildWorkerCommand(WorkerCPULoad), index)
		if err != nil {
			return err
		}
		r.cpuLoad = append(r.cpuLoad, load)
	}
	var control net.Listener
	if r.options.ControlPath != "" {
		var err error
		if control, err = net.Listen("unix", r.options.ControlPath); err != nil {
			return fmt.Errorf("--control: %w", err)
		}
	}
	var profiles sync.WaitGroup
	for _, name := range r.options.ProfiledRelays {
		if profiled := r.relays[r.plan.FindRelay(name)]; profiled != nil {
			profiles.Go(func() { r.saveProfiles(profiled) })
		}
	}
	_, events := splitPreload(r.plan.localEvents)
	tasks, ctx := errgroup.WithContext(r.ctx)
	scheduleContext, cancelSchedule := context.WithCancel(ctx)
	tasks.Go(func() error { return r.flushPeriodically(scheduleContext) })
	tasks.Go(func() error { return r.adjustParallelism(scheduleContext) })
	eventContext, cancelEvents := context.WithCancelCause(ctx)
	defer cancelEvents(nil)
	if control != nil {
		tasks.Go(func() error {
			return r.serveControlRequests(scheduleContext, control, func() { cancelEvents(errFinished) })
		})
	}
	tasks.Go(func() error {
		if err := r.sampleMarks(eventContext, events); !errors.Is(err, errFinished) {
			return err
		}
		return nil
	})
	tasks.Go(func() error {
		for wait.Sleep(scheduleContext, time.Second) {
			r.progress.advanceStage()
		}
		return nil
	})
	tasks.Go(func() error {
		defer cancelSchedule()
		if err := r.issueOnSchedule(eventContext, events); !errors.Is(err, errFinished) {
			return err
		}
		r.duration = getTime() - r.timeZero
		r.recorder.global.addApplied(&trace.Event{Type: trace.End}, events[len(events)-1])
		return nil
	})
	if err := tasks.Wait(); err != nil {
		return err
	}
	for _, index := range r.plan.localRelays {
		close(r.relays[index].batches)
	}
	if err := r.takeSample(events[len(events)-1].Line); err != nil {
		return err
	}
	if r.cluster != nil {
		driftContext, cancel := context.WithTimeout(r.ctx, shutdownDelay/2)
		defer cancel()
		r.clockError += r.cluster.measureDrift(driftContext)
	}
	r.appliers.Wait()
	if r.outages != nil {
		r.recordOutages(r.outages.listOpenOutages(getTime() - r.timeZero))
	}
	if err := r.flushHistory(); err != nil {
		return err
	}
	profiles.Wait()
	// Frames that were overtaken before the end may still arrive, and the other hosts must not see this one's shutdown.
	if r.plan.subscriptionCount > 0 || r.cluster != nil {
		sleepUntil(r.ctx, r.timeZero+r.duration+shutdownDelay)
	}
	return context.Cause(r.ctx)
}

// stopMesh kills all child processes, and waits for them and for the clients.
func (r *run) stopMesh() {
	r.progress.beginStage("stopping", 0)
	r.cancel(nil)
	r.appliers.Wait()
	children := append(slices.Clone(r.cpuLoad), r.network.process)
	for _, index := range r.plan.localRelays {
		if current := r.relays[index].current.Load(); current != nil {
			children = append(children, current.process)
		}
	}
	for _, child := range children {
		r.clients.Go(child.killAndWait)
	}
	r.clients.Wait()
}
