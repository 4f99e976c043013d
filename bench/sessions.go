//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/relaymesh/relaymesh/internal/lab/runner"
	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
)

const (
	viewersPerSocket = 16
	dialConcurrency  = 32 // The length of quic-go's accept queue.
	redialDelay      = 100 * time.Millisecond
	// memoryReleaseDelay lets the relay release the memory of a bulk transfer.
	memoryReleaseDelay = 4 * time.Second
	steadyDuration     = 5 * time.Second
	singleEndCount     = 20
	singleEndInterval  = 107 * time.Millisecond // Not a multiple of a frame interval.
)

type sessionsCommand struct {
	Sessions     int  `default:"10000" help:"Number of client sessions, followers included."`
	Followers    int  `default:"300" help:"Sessions that follow all names. Each of the others views one popular broadcast."`
	Popular      int  `default:"4" help:"Number of popular broadcasts."`
	Names        int  `default:"40000" help:"Number of names."`
	Burst        int  `default:"5000" help:"Number of ends in the storm."`
	FrameRate    int  `default:"10" help:"Frames per second of a popular broadcast."`
	FrameBytes   int  `default:"1000" help:"Size of a frame."`
	RelayCores   int  `placeholder:"COUNT" help:"GOMAXPROCS of the relay (default: half of the cores)."`
	WebTransport bool `name:"webtransport" help:"Use WebTransport instead of raw QUIC."`
	Profile      bool `help:"Save the relay's CPU profile of each phase, and its heap and goroutine profiles, under --out."`
	Repeat       int  `default:"1" help:"Number of runs."`
}

func (c *sessionsCommand) Run(ctx context.Context, settings *environment) error {
	switch {
	case min(c.Followers, c.Popular, c.Burst, c.FrameRate, c.Repeat) < 1:
		return errors.New("--followers, --popular, --burst, --frame-rate and --repeat must each be at least 1")
	case c.Sessions < c.Followers+c.Popular:
		return fmt.Errorf("--sessions is %d, expected at least --followers + --popular, %d", c.Sessions, c.Followers+c.Popular)
	case c.Names < c.Popular+singleEndCount+c.Burst:
		return fmt.Errorf("--names is %d, expected at least %d for --popular, --burst and the single ends", c.Names, c.Popular+singleEndCount+c.Burst)
	case c.FrameBytes < frameHeaderBytes:
		return fmt.Errorf("--frame-bytes is %d, expected at least %d", c.FrameBytes, frameHeaderBytes)
	case c.Profile && settings.Out == "":
		return errors.New("--profile needs --out")
	}
	if c.RelayCores < 1 {
		c.RelayCores = max(runtime.NumCPU()/2, 1)
	}
	debug.SetGCPercent(400) // The clients' collections would count as the relay's latency.
	return settings.runBenchmark(ctx, func(ctx context.Context) error {
		results := column{name: "relaymesh"}
		for repetition := range c.Repeat {
			run := &sessionsRun{sessionsCommand: c, relay: standaloneRelay{
				processes: runner.NewProcessGroup(0), directory: filepath.Join(settings.Out, fmt.Sprint("sessions-", repetition+1)),
			}}
			if err := run.measureRelay(ctx, settings.Relaymesh); err != nil {
				return err
			}
			results.runs = append(results.runs, run.figures)
		}
		fmt.Printf("\n%d viewers of %d broadcasts (%d frames/s of %d bytes), %d followers of %d names, storm of %d, relay cores: %d, WebTransport: %t, runs: %d\n\n",
			c.Sessions-c.Followers, c.Popular, c.FrameRate, c.FrameBytes, c.Followers, c.Names, c.Burst, c.RelayCores, c.WebTransport, c.Repeat)
		return writeTable(os.Stdout, []column{results}, false)
	})
}

// sessionsRun is one relay process and its clients.
type sessionsRun struct {
	*sessionsCommand
	// ctx ends with the run. Its cause is the first failure of a session or of the relay.
	ctx     context.Context
	cancel  context.CancelCauseFunc
	relay   standaloneRelay
	sockets []*clientquic.Socket
	figures figures
	rssKiB  float64 // After the last group of sessions had connected.

	// names begins with those that are ended: the popular ones, the single ends, the storm.
	names     []string
	publisher *moqclient.Publisher
	// viewers holds the viewer of the popular broadcast i at the indexes i modulo Popular.
	viewers, followers []*sessionRecorder
}

func (r *sessionsRun) measureRelay(ctx context.Context, binary string) error {
	workload, err := generateWorkload(r.relay.directory, []string{"topology.relays=12", fmt.Sprint("workload.broadcasts=", r.Names)})
	if err != nil {
		return err
	}
	r.names = workload.Names
	r.ctx, r.cancel = context.WithCancelCause(ctx)
	defer func() {
		r.cancel(nil)
		r.relay.processes.KillProcesses()
		for _, socket := range r.sockets {
			_ = socket.Close()
		}
	}()
	command := exec.Command(binary)
	command.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", r.RelayCores))
	if err := r.relay.startRelay(r.ctx, r.cancel, command, "--name", "bench"); err != nil {
		return err
	}
	for _, step := range []func() error{r.publishNames, r.connectFollowers, r.connectViewers, r.measureSteadyState, r.measureEnds} {
		if err := step(); err != nil {
			return cmp.Or(context.Cause(r.ctx), err)
		}
	}
	return context.Cause(r.ctx)
}

// measureRSS returns the relay's resident set size in KiB, after memoryReleaseDelay.
func (r *sessionsRun) measureRSS() float64 {
	_ = sleepUnlessCancelled(r.ctx, memoryReleaseDelay) // The next wait reports a failure.
	_, rssBytes := r.relay.processes.ReadUsage(0)
	return float64(rssBytes >> 10)
}

func (r *sessionsRun) readCPUTime() time.Duration {
	cpuTime, _ := r.relay.processes.ReadUsage(0)
	return cpuTime
}

// startProfile saves a CPU profile of the next duration, with --profile. The result waits for it.
func (r *sessionsRun) startProfile(name string, duration time.Duration) (wait func() error) {
	var request errgroup.Group
	if r.Profile {
		request.Go(func() error {
			return r.relay.saveProfile(r.ctx, fmt.Sprint("profile?seconds=", int(duration.Seconds())), name+".cpu.pprof")
		})
	}
	return request.Wait
}

// addFrameLatencies adds the latencies of the frames sent in [from, to), once every viewer has a later one.
func (r *sessionsRun) addFrameLatencies(label string, from, to time.Duration) error {
	// The second of margin lets a retransmitted frame of an earlier group arrive.
	if err := waitForRecorders(r.ctx, "frames", r.viewers, func(recorder *sessionRecorder) bool {
		return recorder.frames[len(recorder.frames)-1].sendTime > to+time.Second
	}); err != nil {
		return err
	}
	r.figures.addLatencies(label, collectLatencies(r.viewers, func(recorder *sessionRecorder) []time.Duration { return recorder.listFrameLatencies(from, to) }))
	return nil
}

func (r *sessionsRun) measureSteadyState() error {
	fmt.Fprintf(os.Stderr, "[%6.1fs] steady state\n", getTime().Seconds())
	runtime.GC()
	waitForProfile := r.startProfile("steady", steadyDuration)
	startTime, startCPUTime := getTime(), r.readCPUTime()
	if err := sleepUnlessCancelled(r.ctx, steadyDuration); err != nil {
		return err
	}
	endTime := getTime()
	cores := float64(r.readCPUTime()-startCPUTime) / float64(endTime-startTime)
	_, rssBytes := r.relay.processes.ReadUsage(0)
	r.figures.addFigure("steady RSS, MiB", float64(rssBytes)/(1<<20))
	r.figures.addFigure("steady CPU, cores", cores)
	r.figures.addFigure("steady CPU per viewer and frame, µs", 1e6*cores/float64(len(r.viewers)*r.FrameRate))
	err := errors.Join(waitForProfile(), r.addFrameLatencies("steady frames", startTime, endTime))
	if r.Profile {
		err = errors.Join(err, r.relay.saveProfile(r.ctx, "heap?debug=1", "heap.txt"), r.relay.saveProfile(r.ctx, "heap?gc=1", "heap.pprof"), r.relay.saveProfile(r.ctx, "goroutine", "goroutine.pprof"))
	}
	return err
}

// endNames ends names at once, and returns the latencies of the recorders, whose endTimes has them from firstIndex.
func (r *sessionsRun) endNames(names []string, recorders []*sessionRecorder, firstIndex int) ([]time.Duration, error) {
	issueTime := getTime()
	r.publisher.Unpublish(names...)
	err := waitForRecorders(r.ctx, "ends", recorders, func(recorder *sessionRecorder) bool {
		return !slices.Contains(recorder.endTimes[firstIndex:][:len(names)], 0)
	})
	return collectLatencies(recorders, func(recorder *sessionRecorder) (latencies []time.Duration) {
		for _, endTime := range recorder.endTimes[firstIndex:][:len(names)] {
			latencies = append(latencies, endTime-issueTime)
		}
		return latencies
	}), err
}

func (r *sessionsRun) measureEnds() error {
	fmt.Fprintf(os.Stderr, "[%6.1fs] ends\n", getTime().Seconds())
	var singleLatencies []time.Duration
	stormIndex := r.Popular + singleEndCount
	for index := r.Popular; index < stormIndex; index++ {
		latencies, err := r.endNames(r.names[index:index+1], r.followers, index)
		if err = errors.Join(err, sleepUnlessCancelled(r.ctx, singleEndInterval)); err != nil {
			return err
		}
		singleLatencies = append(singleLatencies, latencies...)
	}
	r.figures.addLatencies("one end at followers", singleLatencies)

	runtime.GC()
	waitForProfile := r.startProfile("storm", time.Second)
	_ = sleepUnlessCancelled(r.ctx, singleEndInterval) // For the start of the profile. endNames reports a failure.
	stormTime := getTime()
	latencies, err := r.endNames(r.names[stormIndex:][:r.Burst], r.followers, stormIndex)
	if err = errors.Join(err, waitForProfile()); err != nil {
		return err
	}
	r.figures.addLatencies("storm ends at followers", latencies)
	if err := r.addFrameLatencies("frames in the storm's second", stormTime, stormTime+time.Second); err != nil {
		return err
	}

	var endedViewers []*sessionRecorder
	for index := 0; index < len(r.viewers); index += r.Popular {
		endedViewers = append(endedViewers, r.viewers[index])
	}
	latencies, err = r.endNames(r.names[:1], endedViewers, 0)
	r.figures.addLatencies("popular end at its viewers", latencies)
	return err
}
