//go:build linux

// Package runner runs a trace on real relay processes, over emulated links and
// with real client sessions, and records its history and measurements.
package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/relaymesh/relaymesh/internal/lab/history"
	"github.com/relaymesh/relaymesh/internal/lab/netem"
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

// run is one host's share of a run.
type run struct {
	// ctx ends with the run. Its cause is the first failure.
	ctx    context.Context
	cancel context.CancelCauseFunc

	options          Options
	plan             *plan
	progress         *progress
	recorder         *recorder
	subnet           *subnet
	issuer           *issuer
	cluster          *cluster // Nil on one machine.
	network          *network
	relaySpawner     *spawner
	relayEnvironment []string
	subscribeLimiter *rate.Limiter
	relays           []*relay // Indexed like the trace's; nil for those of other hosts.
	cpuLoad          []*process
	// appliers holds the relays' event loops, and clients all their other goroutines.
	appliers, clients sync.WaitGroup

	timeZero, clockError time.Duration
	samples              []*sample
}

// RunTrace runs workload and writes history.jsonl, measurements.jsonl,
// overhead.json and the relays' logs. It does not judge the history. When it
// returns, or the process dies, no child process remains.
func RunTrace(ctx context.Context, workload *trace.Trace, options Options) error {
	if err := options.validateOptions(workload); err != nil {
		return err
	}
	r := &run{options: options, progress: &progress{output: options.Progress, startTime: getTime()}, subscribeLimiter: newSubscribeLimiter()}
	r.plan = newPlan(workload, options.HostIndex, options.getHostCount(), options.SubscribeSample, options.Seed)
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
	return errors.Join(r.runMesh(), historyFile.Close())
}

// runMesh acquires the run's resources, and releases them after the last event.
func (r *run) runMesh() (err error) {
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
	if err := r.createRelays(); err != nil {
		return err
	}
	if len(r.options.Hosts) > 1 {
		fingerprint := computeFingerprint(r.plan, r.options, r.issuer.authority.KeyPair.CertificatePEM)
		if r.cluster, err = joinCluster(r.options.Hosts, r.options.HostIndex, fingerprint); err != nil {
			return err
		}
		defer r.cluster.leaveCluster()
	}
	emulatorSpawner := newSpawner(schedulingPolicy{}, 1)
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
		err = r.playTrace()
	} else {
		r.timeZero = getTime()
	}
	if err != nil {
		err = errors.Join(cmp.Or(context.Cause(r.ctx), err), r.recorder.flushRecords(r.timeZero))
	}
	r.stopMesh()
	if err != nil {
		return err
	}
	return errors.Join(r.writeMeasurements(), r.writeOverhead())
}

func (r *run) createRelays() error {
	// The lab's own settings must not configure the relays.
	r.relayEnvironment = slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "RELAYMESH_") })
	if os.Getenv("GOMAXPROCS") == "" {
		r.relayEnvironment = append(r.relayEnvironment, fmt.Sprint("GOMAXPROCS=", max(runtime.NumCPU()/len(r.plan.localRelays), 1)))
	}
	if err := os.MkdirAll(filepath.Join(r.options.OutputDirectory, logDirectoryName), 0o755); err != nil {
		return err
	}
	eventCounts, lastPublishLines := make([]int, len(r.plan.Relays)), make([]int, len(r.plan.Relays))
	for _, event := range r.plan.localEvents {
		eventCounts[event.Relay]++
		if event.Type == trace.Publish {
			lastPublishLines[event.Relay] = event.Line
		}
	}
	r.relays = make([]*relay, len(r.plan.Relays))
	for position, index := range r.plan.localRelays {
		address := r.subnet.getRelayIP(position)
		created := &relay{
			run: r, index: index, records: &r.recorder.byRelay[index],
			batches: make(chan []*trace.Event, eventCounts[index]), lastPublishLine: lastPublishLines[index],
			spec: RelaySpec{
				Name: r.plan.relayNames[index], Version: r.plan.Relays[index].Version,
				ClientAddress: netip.AddrPortFrom(address, clientPort),
				PeerAddress:   netip.AddrPortFrom(address, peerPort),
				AdminAddress:  netip.AddrPortFrom(address, adminPort),
			},
		}
		created.observer, created.subscribers = newObserver(created), &subscriberSet{relay: created}
		var err error
		if created.spec.Files, err = r.issuer.issueRelay(created.spec.Name, address); err != nil {
			return err
		}
		if err := os.WriteFile(created.getLogPath(), nil, 0o644); err != nil {
			return err
		}
		r.relays[index] = created
	}
	return nil
}

// waitForHosts returns when the last host reached this point.
func (r *run) waitForHosts() (lastTime time.Duration, err error) {
	if r.cluster == nil {
		return getTime(), nil
	}
	r.progress.beginStage("waiting for the other hosts", 0)
	ctx, cancel := context.WithTimeout(r.ctx, 2*r.options.ReadyTimeout) // The others may use all of theirs.
	defer cancel()
	lastTime, r.clockError, err = r.cluster.passBarrier(ctx)
	return lastTime, err
}

func (r *run) startRelays() error {
	r.progress.beginStage(fmt.Sprintf("starting %d relays with %d links on 127.%d.0.0/16", len(r.plan.localRelays), len(r.network.links), r.subnet.number), len(r.plan.localRelays))
	var starts errgroup.Group
	for _, index := range r.plan.localRelays {
		started := r.relays[index]
		starts.Go(func() error {
			if err := started.startInstance(started.spec.Version, 0); err != nil {
				return err
			}
			r.appliers.Go(func() {
				if err := started.applyBatches(); err != nil {
					r.cancel(err)
				}
			})
			r.progress.advanceStage()
			return nil
		})
	}
	return starts.Wait()
}

// prepareMesh starts the relays, applies the preload and sets time 0.
func (r *run) prepareMesh() error {
	if _, err := r.waitForHosts(); err != nil {
		return err
	}
	if err := r.startRelays(); err != nil {
		return err
	}
	if err := r.waitForLinks(); err != nil {
		return err
	}
	preload, _ := splitPreload(r.plan.localEvents)
	for _, event := range preload {
		if event.Type == trace.Mark {
			if err := r.takeSample(event.Line); err != nil {
				return err
			}
		}
	}
	if _, err := r.waitForHosts(); err != nil {
		return err
	}
	if err := r.issueEvents(preload); err != nil {
		return err
	}
	if err := r.waitForPreload(); err != nil {
		return err
	}
	if err := r.waitForSubscribers(preload); err != nil {
		return err
	}
	if err := r.takeSample(0); err != nil {
		return err
	}
	lastTime, err := r.waitForHosts()
	if r.timeZero = lastTime; r.cluster != nil {
		r.timeZero += startMargin
	}
	return err
}

// playTrace runs from time 0 to the end event, and completes the history.
func (r *run) playTrace() error {
	duration := r.plan.GetDuration()
	r.progress.beginStage(fmt.Sprintf("time 0; running for %v with %d subscriptions (subscribe sample %.3g)", duration, r.plan.subscriptionCount, r.plan.subscribeSample), int(duration.Seconds()))
	for index := range r.options.CPULoad {
		load, err := r.relaySpawner.startProcess(r.options.BuildWorkerCommand(WorkerCPULoad), index)
		if err != nil {
			return err
		}
		r.cpuLoad = append(r.cpuLoad, load)
	}
	var profiles sync.WaitGroup
	for _, name := range r.options.ProfiledRelays {
		if profiled := r.relays[findRelay(r.plan.Trace, name)]; profiled != nil {
			profiles.Go(func() { r.saveProfiles(profiled) })
		}
	}
	_, events := splitPreload(r.plan.localEvents)
	tasks, ctx := errgroup.WithContext(r.ctx)
	playing, stopPlaying := context.WithCancel(ctx)
	tasks.Go(func() error { return r.recorder.flushPeriodically(playing, r.timeZero) })
	tasks.Go(func() error { return r.adjustParallelism(playing) })
	tasks.Go(func() error { return r.sampleMarks(ctx, events) })
	tasks.Go(func() error {
		for wait.Sleep(playing, time.Second) {
			r.progress.advanceStage()
		}
		return nil
	})
	tasks.Go(func() error {
		defer stopPlaying()
		return r.playEvents(ctx, events)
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
	if err := r.recorder.flushRecords(r.timeZero); err != nil {
		return err
	}
	profiles.Wait()
	// Frames that were overtaken before the end may still arrive, and the other hosts must not see this one's shutdown.
	if r.plan.subscriptionCount > 0 || r.cluster != nil {
		sleepUntil(r.ctx, r.timeZero+duration+shutdownDelay)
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

func (r *run) writeMeasurements() error {
	file, err := os.Create(filepath.Join(r.options.OutputDirectory, history.MeasurementsFileName))
	if err != nil {
		return err
	}
	writer := history.NewMeasurementWriter(file)
	r.writeSamples(writer)
	hostname, _ := os.Hostname() // Informational.
	metadata := &history.RunMetadata{
		Host: hostname, HostIndex: r.options.HostIndex, HostCount: r.options.getHostCount(), CoreCount: runtime.NumCPU(),
		SubscribeSample: r.plan.subscribeSample, ClockErrorMicroseconds: r.clockError.Microseconds(),
		DelayGridMicroseconds: netem.TimerGrid.Microseconds(), FrameIntervalMicroseconds: r.options.Frames.Interval.Microseconds(),
	}
	for _, index := range r.plan.localRelays {
		r.relays[index].subscribers.writeSummaries(writer, metadata)
	}
	writer.WriteMeasurement(history.Measurement{Run: metadata})
	return errors.Join(writer.Flush(), file.Close())
}
