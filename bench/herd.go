//go:build linux

package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/relaymesh/relaymesh/internal/lab/runner"
)

const (
	minHerdCoreCount = 3
	steadyDuration   = 5 * time.Second
	trackName        = "video"
)

// devTLS accepts the self-signed certificate of this run's own --dev relays.
var devTLS = &tls.Config{InsecureSkipVerify: true}

type herdCommand struct {
	Clients       int           `default:"3333" help:"Clients of the Go package that dial at once, and then view one broadcast."`
	Names         int           `default:"40000" help:"Names that the established tenant publishes."`
	FrameInterval time.Duration `default:"1s" help:"Time between two frames of the viewed broadcast."`
	FrameBytes    int           `default:"200" help:"Size of a frame."`
	GroupFrames   int           `default:"1" help:"Frames per group."`
	Duration      time.Duration `default:"20s" help:"Time from the herd's arrival to the end of a run."`
	WebTransport  bool          `name:"webtransport" help:"The herd uses WebTransport instead of raw QUIC."`
	Profile       bool          `help:"Save the relay's CPU profile of the first and the last 5 s under --out."`
	Repeat        int           `default:"1" help:"Number of runs."`
}

func (c *herdCommand) Run(ctx context.Context, settings *environment) error {
	cores, err := listAllowedCores()
	switch {
	case err != nil:
		return err
	case len(cores) < minHerdCoreCount:
		return fmt.Errorf("%d cores are available, expected at least %d", len(cores), minHerdCoreCount)
	case min(c.Clients, c.Names, c.FrameBytes, c.GroupFrames, c.Repeat) < 1 || c.FrameInterval <= 0 || c.Duration < 10*time.Second:
		return errors.New("--clients, --names, --frame-bytes, --group-frames, --repeat and --frame-interval must be positive, and --duration at least 10s")
	}
	return settings.runBenchmark(ctx, func(ctx context.Context) error {
		results := column{name: "relaymesh"}
		var brokenPromises error
		for repetition := range c.Repeat {
			run := &herdRun{herdCommand: c, cores: cores, directory: filepath.Join(settings.Out, fmt.Sprint("herd-", repetition+1))}
			if err := run.measureHerd(ctx, settings.Relaymesh); err != nil {
				return err
			}
			results.runs, brokenPromises = append(results.runs, run.figures), errors.Join(brokenPromises, run.brokenPromise)
		}
		fmt.Printf("\nherd of %d for %v, %d names, relay cores: 1, herd cores: %d, WebTransport: %t, runs: %d\n\n",
			c.Clients, c.Duration, c.Names, len(cores)-2, c.WebTransport, c.Repeat)
		return errors.Join(writeTable(os.Stdout, []column{results}, false), brokenPromises)
	})
}

func listAllowedCores() (cores []string, err error) {
	var allowed unix.CPUSet
	err = unix.SchedGetaffinity(0, &allowed)
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	return cores, err
}

// herdRun has the relay on the first core, its neighbour and the tenant on the second, and the herd on the others.
type herdRun struct {
	*herdCommand
	cores         []string
	directory     string
	processes     *runner.ProcessGroup
	figures       figures
	brokenPromise error
}

func newPinnedCommand(cores []string, arguments ...string) *exec.Cmd {
	return exec.Command("taskset", append([]string{"--cpu-list", strings.Join(cores, ",")}, arguments...)...)
}

// startPinnedRelay returns the relay, and the address for its peers.
func (r *herdRun) startPinnedRelay(ctx context.Context, binary, name, core string, flags ...string) (relay standaloneRelay, peerAddress string, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	relay = standaloneRelay{processes: r.processes, directory: filepath.Join(r.directory, name)}
	if err = os.MkdirAll(relay.directory, 0o755); err == nil {
		err = relay.startRelay(ctx, cancel, newPinnedCommand([]string{core}, binary), append([]string{"--name", name}, flags...)...)
	}
	return relay, relay.peerAddress, err
}

// startRole starts this program as the tenant or the herd. The function that it returns waits for the role's report.
func (r *herdRun) startRole(ctx context.Context, cores []string, role herdRole) (readReport func(report any) error, err error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	encoded, err := json.Marshal(role)
	if err != nil {
		return nil, err
	}
	var output bytes.Buffer
	command := newPinnedCommand(cores, executable, "herd-role", string(encoded))
	command.Stdout, command.Stderr = &output, os.Stderr
	exited, err := r.processes.StartProcess(command)
	return func(report any) error {
		select {
		case <-exited:
			return json.Unmarshal(output.Bytes(), report)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}, err
}

func (r *herdRun) measureHerd(ctx context.Context, binary string) error {
	r.processes = runner.NewProcessGroup(0)
	defer r.processes.KillProcesses()
	relay, peerAddress, err := r.startPinnedRelay(ctx, binary, "relay", r.cores[0])
	if err != nil {
		return err
	}
	neighbour, _, err := r.startPinnedRelay(ctx, binary, "neighbour", r.cores[1], "--peer", peerAddress)
	if err != nil {
		return err
	}
	role := herdRole{Settings: *r.herdCommand, RelayAddress: relay.clientAddress, NeighbourAddress: neighbour.clientAddress, ArrivalTime: time.Now().Add(tenantSetupDuration)}
	readHerdReport, herdErr := r.startRole(ctx, r.cores[2:], role)
	role.IsTenant = true
	readTenantReport, tenantErr := r.startRole(ctx, r.cores[1:2], role)
	if err := errors.Join(herdErr, tenantErr); err != nil {
		return err
	}
	for _, phase := range []struct {
		name   string
		offset time.Duration
	}{{"first", 0}, {"last", r.Duration - steadyDuration}} {
		if err := sleepUnlessCancelled(ctx, time.Until(role.ArrivalTime.Add(phase.offset))); err != nil {
			return err
		}
		startTime := time.Now()
		startCPUTime, _ := r.processes.ReadUsage(0)
		if r.Profile {
			err = relay.saveProfile(ctx, fmt.Sprint("profile?seconds=", int(steadyDuration.Seconds())), phase.name+".cpu.pprof")
		}
		if err := errors.Join(err, sleepUnlessCancelled(ctx, time.Until(startTime.Add(steadyDuration)))); err != nil {
			return err
		}
		cpuTime, rssBytes := r.processes.ReadUsage(0)
		r.figures.addFigure("CPU in the "+phase.name+" 5 s, cores", float64(cpuTime-startCPUTime)/float64(time.Since(startTime)))
		r.figures.addFigure("RSS after the "+phase.name+" 5 s, MiB", float64(rssBytes)/(1<<20))
	}
	var herd herdReport
	var tenant tenantReport
	if err := errors.Join(readHerdReport(&herd), readTenantReport(&tenant)); err != nil {
		return err
	}
	r.addReports(herd, tenant)
	return nil
}

func (r *herdRun) addReports(herd herdReport, tenant tenantReport) {
	slices.Sort(herd.FirstFrameDelays)
	timelyCount, _ := slices.BinarySearch(herd.FirstFrameDelays, 10*time.Second)
	r.figures.addCount("clients with a frame within 10 s", timelyCount)
	r.figures.addCount("clients with a frame", len(herd.FirstFrameDelays))
	r.figures.addCount("clients with a frame in the last 3 s", herd.ServedCount)
	r.figures.addCount("clients with 90% of those frames", herd.FullyServedCount)
	r.figures.addCount("clients whose Subscribe failed", herd.FailedSubscribeCount)
	r.figures.addCount("clients whose Dial failed", herd.FailedDialCount)
	if len(herd.FirstFrameDelays) == 0 {
		herd.FirstFrameDelays = []time.Duration{notConverged}
	}
	r.figures.addLatencies("first frame", herd.FirstFrameDelays)
	r.figures.addCount("tenant: restarts", tenant.RestartCount)
	r.figures.addDuration("tenant: slowest start, ms", tenant.MaxStartDelay)
	r.figures.addDuration("tenant: slowest end, ms", tenant.MaxEndDelay)
	if tenant.RestartCount > 0 || tenant.MaxStartDelay > 3*time.Second || tenant.MaxEndDelay > 5*time.Second {
		r.brokenPromise = fmt.Errorf("the herd broke a promise for the tenant: %+v", tenant)
	}
}
