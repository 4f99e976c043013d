//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/relaymesh/relaymesh/internal/lab/runner"
	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
	"github.com/relaymesh/relaymesh/internal/wait"
)

const (
	tracksPerBroadcast      = 4
	subscriptionsPerSession = 30_000
	announceDuration        = 2 * time.Second
)

type tracksCommand struct {
	Tracks        int           `default:"160000" help:"Number of tracks, four per broadcast."`
	Duplicates    int           `default:"1" help:"Subscriptions per track."`
	Rate          int           `default:"5000" help:"New subscriptions per second."`
	FrameBytes    int           `default:"64" help:"Size of a frame."`
	FrameInterval time.Duration `help:"Time between two frames of a track, in groups of 10 (default: one frame only)."`
	Duration      time.Duration `default:"10s" help:"Time from the last request to the end of the run."`
	MaxCacheMiB   int           `name:"max-cache-mib" help:"The relays' setting (default: theirs)."`
	Profile       bool          `help:"Save the relays' CPU and heap profiles under --out."`
}

// tracksRun has a publisher's relay and a subscriber's relay, each on one core, and one link between them.
type tracksRun struct {
	*tracksCommand
	pair herdRun

	mutex        sync.Mutex // Guards the fields below.
	outcomes     map[string]int
	maxDelays    map[string]time.Duration // From the request to the outcome.
	frameCount   int
	peakRSSBytes [2]int64
}

func (c *tracksCommand) Run(ctx context.Context, settings *environment) error {
	cores, err := listAllowedCores()
	if err != nil || len(cores) < minHerdCoreCount || min(c.Tracks, c.Duplicates, c.Rate, c.FrameBytes) < 1 || c.Duration < time.Second {
		return errors.Join(err, fmt.Errorf("expected %d cores, a --duration of 1s or more, and positive --tracks, --duplicates, --rate and --frame-bytes", minHerdCoreCount))
	}
	return settings.runBenchmark(ctx, func(ctx context.Context) error {
		run := &tracksRun{
			tracksCommand: c, pair: herdRun{cores: cores, directory: settings.Out, processes: runner.NewProcessGroup(0)},
			outcomes: map[string]int{}, maxDelays: map[string]time.Duration{},
		}
		defer run.pair.processes.KillProcesses()
		if err := run.measureTracks(ctx, settings.Relaymesh); err != nil {
			return err
		}
		return writeTable(os.Stdout, []column{{name: "relaymesh", runs: []figures{run.pair.figures}}}, false)
	})
}

func dialDevRelay(ctx context.Context, relay standaloneRelay, publisher *moqclient.Publisher) (*moqclient.Session, error) {
	connection, err := clientquic.Dial(ctx, relay.clientAddress, clientquic.DialOptions{TLS: devTLS, OffersExtensions: publisher != nil})
	if err != nil {
		return nil, err
	}
	return moqclient.NewSession(connection, moqclient.Options{Publisher: publisher}), nil
}

func getBroadcastName(trackIndex int) string {
	return fmt.Sprint("tracks/", trackIndex/tracksPerBroadcast)
}

func (r *tracksRun) produceFrames(ctx context.Context, track *moqclient.TrackWriter) error {
	for index := 1; ; index++ {
		if err := track.WriteFrame(make([]byte, r.FrameBytes)); err != nil {
			return err
		}
		if index%10 == 0 {
			track.FinishGroup()
		}
		if r.FrameInterval == 0 {
			<-ctx.Done()
		}
		if !wait.Sleep(ctx, r.FrameInterval) {
			return nil
		}
	}
}

func (r *tracksRun) publishTracks(ctx context.Context, origin standaloneRelay) error {
	for first := 0; first < r.Tracks; first += subscriptionsPerSession {
		var names []string
		for index := first; index < min(first+subscriptionsPerSession, r.Tracks); index += tracksPerBroadcast {
			names = append(names, getBroadcastName(index))
		}
		publisher := moqclient.NewPublisher()
		_, err := dialDevRelay(ctx, origin, publisher)
		if err = errors.Join(err, publisher.Publish(r.produceFrames, names...)); err != nil {
			return err
		}
	}
	return sleepUnlessCancelled(ctx, announceDuration)
}

// newHandler returns a handler that records a subscription's first frame and its end.
func (r *tracksRun) newHandler() moqclient.Handler {
	requestTime, hasFrame := time.Now(), false
	recordOutcome := func(outcome string) {
		r.outcomes[outcome]++
		r.maxDelays[outcome] = max(r.maxDelays[outcome], time.Since(requestTime))
	}
	return moqclient.Handler{
		OnFrame: func(moqclient.Frame) {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			if r.frameCount++; !hasFrame {
				hasFrame = true
				recordOutcome("got a frame")
			}
		},
		OnEnd: func(err error) {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			if reset, isReset := errors.AsType[*transport.Error](err); isReset {
				err = reset
			}
			recordOutcome(fmt.Sprint(err))
		},
	}
}

func (r *tracksRun) subscribeToTracks(ctx context.Context, edge standaloneRelay) (err error) {
	var session *moqclient.Session
	limiter := rate.NewLimiter(rate.Limit(r.Rate), r.Rate/100+1)
	for index := 0; index < r.Tracks*r.Duplicates && err == nil; index++ {
		if index%subscriptionsPerSession == 0 {
			session, err = dialDevRelay(ctx, edge, nil)
		}
		if err = errors.Join(err, limiter.Wait(ctx)); err == nil {
			trackIndex := index / r.Duplicates
			_, err = session.Subscribe(getBroadcastName(trackIndex), fmt.Sprint(trackIndex%tracksPerBroadcast), r.newHandler())
		}
	}
	return err
}

// sampleUsage returns the relays' CPU times and the received frames so far, and updates peakRSSBytes.
func (r *tracksRun) sampleUsage() (cpuTimes [2]time.Duration, frameCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range cpuTimes {
		cpuTime, rssBytes := r.pair.processes.ReadUsage(index)
		cpuTimes[index], r.peakRSSBytes[index] = cpuTime, max(r.peakRSSBytes[index], rssBytes)
	}
	return cpuTimes, r.frameCount
}

func (r *tracksRun) measureTracks(ctx context.Context, binary string) error {
	var flags []string
	if r.MaxCacheMiB > 0 {
		flags = []string{fmt.Sprint("--max-cache-mib=", r.MaxCacheMiB)}
	}
	origin, peerAddress, err := r.pair.startPinnedRelay(ctx, binary, "origin", r.pair.cores[0], flags...)
	if err != nil {
		return err
	}
	edge, _, err := r.pair.startPinnedRelay(ctx, binary, "edge", r.pair.cores[1], append(flags, "--peer", peerAddress)...)
	if err != nil {
		return err
	}
	go func() {
		for wait.Sleep(ctx, 100*time.Millisecond) {
			r.sampleUsage()
		}
	}()
	if err := r.publishTracks(ctx, origin); err != nil {
		return err
	}
	if err := errors.Join(r.subscribeToTracks(ctx, edge), sleepUnlessCancelled(ctx, r.Duration/2)); err != nil {
		return err
	}
	startCPUTimes, startFrameCount := r.sampleUsage()
	if err := sleepUnlessCancelled(ctx, r.Duration/2); err != nil {
		return err
	}
	cpuTimes, frameCount := r.sampleUsage()
	r.mutex.Lock()
	for _, outcome := range slices.Sorted(maps.Keys(r.outcomes)) {
		r.pair.figures.addCount(outcome, r.outcomes[outcome])
		r.pair.figures.addDuration(outcome+", slowest, ms", r.maxDelays[outcome])
	}
	for index, label := range []string{"origin", "edge"} {
		r.pair.figures.addFigure(label+": peak RSS, MiB", float64(r.peakRSSBytes[index])/(1<<20))
		cpuTime := cpuTimes[index] - startCPUTimes[index]
		r.pair.figures.addFigure(label+": final CPU, cores", float64(cpuTime)/float64(r.Duration/2))
		if r.FrameInterval > 0 {
			r.pair.figures.addFigure(label+": CPU per delivered frame, µs", float64(cpuTime.Microseconds())/float64(frameCount-startFrameCount))
		}
	}
	r.mutex.Unlock()
	for _, relay := range []standaloneRelay{origin, edge} {
		if r.Profile {
			err = errors.Join(err, relay.saveProfile(ctx, "profile?seconds=5", "cpu.pprof"), relay.saveProfile(ctx, "heap?gc=1", "heap.pprof"))
		}
	}
	return err
}
