//go:build linux

package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/lab/history"
	"github.com/relaymesh/relaymesh/internal/lab/report"
	"github.com/relaymesh/relaymesh/internal/lab/runner"
	"github.com/relaymesh/relaymesh/internal/lab/scenario"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

type labRunCommand struct {
	Source string `arg:"" name:"file" help:"A trace, a TOML scenario, or the name of a built-in scenario."`
	Out    string `placeholder:"DIRECTORY" help:"Directory for the history, the report and the logs (default: a new temporary directory)."`
	scenarioFlags
	ReadyTimeout        time.Duration `default:"90s" help:"Longest wait for the links, and for the preload."`
	Control             string        `placeholder:"PATH" help:"Create a Unix socket at time 0, for 'lab deploy' and 'lab finish'."`
	DedicatedPublishers bool          `help:"Give each publisher its own connection."`

	SubscribeSample      *float64      `group:"Subscribers" placeholder:"FRACTION" help:"Fraction of the subscribe events to apply (default: all, or about 250 events and 2,500 subscriptions per host if there are more)."`
	DedicatedSubscribers float64       `group:"Subscribers" placeholder:"FRACTION" help:"Fraction of the subscribers that have their own connection (default: 0)."`
	FrameBytes           int           `group:"Subscribers" default:"64" help:"Size of a frame."`
	FrameInterval        time.Duration `group:"Subscribers" default:"1s" help:"Time between the frames of a broadcast."`
	GroupSize            int           `group:"Subscribers" default:"10" help:"Frames per group."`

	Binary        string   `group:"Relays" type:"existingfile" placeholder:"FILE" help:"Build of relaymesh that runs the relays (default: this one)."`
	V1Binary      string   `group:"Relays" name:"v1-binary" type:"existingfile" placeholder:"FILE" help:"Build that runs the v1 relays (default: that of --binary)."`
	OldBinary     string   `group:"Relays" type:"existingfile" placeholder:"FILE" help:"Build that runs the relays whose build is 'old', as in the scenario upgrade-release."`
	RelayLogLevel string   `group:"Relays" default:"info" enum:"debug,info,warn,error" help:"Level of the relays' logs."`
	RelayEnv      []string `group:"Relays" sep:"none" placeholder:"NAME=VALUE" help:"Environment variable of the relays, such as a RELAYMESH_ setting (repeatable)."`
	Profile       []string `group:"Relays" sep:"none" placeholder:"RELAY" help:"Save this relay's CPU, heap and goroutine profiles (repeatable)."`
	CPULoad       int      `group:"Relays" name:"cpu-load" placeholder:"COUNT" help:"Busy processes that compete with the relays from time 0."`
	RelayNice     int      `group:"Relays" default:"10" help:"Nice value of the relays, relative to the link emulator and the clients."`
	PinRelays     bool     `group:"Relays" help:"Restrict each relay to one core, which can shorten storms on an otherwise idle machine."`

	// Credentials are for relays to which --relay-env gives an admin-token-file.
	Credentials admin.CredentialFlags `embed:""`

	Hosts       []string `group:"Several machines" placeholder:"HOST[:PORT]" help:"All hosts of the run, in the same order on each. A host uses ports from PORT (default 10000) to 16383."`
	HostIndex   int      `group:"Several machines" placeholder:"INDEX" help:"Index of this host in --hosts, from 0."`
	HostFaults  bool     `group:"Several machines" help:"Expect that hosts other than the first are lost, or that hosts are partitioned, and check the run with the measured times of those faults."`
	CADirectory string   `group:"Several machines" name:"ca-directory" placeholder:"DIRECTORY" help:"Directory with the ca.crt and ca.key of 'relaymesh cert ca', the same on every host."`
}

func (c *labRunCommand) Run(ctx context.Context) error {
	ctx, err := c.Credentials.AttachCredentials(ctx)
	if err != nil {
		return err
	}
	options, err := c.buildOptions()
	if err != nil {
		return err
	}
	workload, content, err := c.loadWorkload()
	if err != nil {
		return err
	}
	if c.Out == "" {
		c.Out, err = os.MkdirTemp("", "relaymesh-lab-")
	}
	if err = cmp.Or(err, os.MkdirAll(c.Out, 0o755)); err != nil {
		return fmt.Errorf("--out: %w", err)
	}
	for _, name := range append([]string{history.MeasurementsFileName}, report.FileNames...) {
		_ = os.Remove(filepath.Join(c.Out, name)) // A run that fails must not leave an earlier run's results.
	}
	tracePath := filepath.Join(c.Out, trace.FileName)
	if err := os.WriteFile(tracePath, content, 0o644); err != nil {
		return err
	}
	options.OutputDirectory = c.Out
	if err := runner.RunTrace(ctx, workload, options); err != nil {
		return err
	}
	if c.HostIndex > 0 {
		fmt.Printf("This host's share is in %s. The first host checks the run.\n", c.Out)
		return nil
	}
	fmt.Fprintf(os.Stderr, "Checking the history. The results are in %s.\n\n", c.Out)
	checker := &labCheckCommand{Out: c.Out}
	for hostIndex := range max(len(c.Hosts), 1) {
		checker.Histories = append(checker.Histories, filepath.Join(runner.GetHostDirectory(c.Out, hostIndex), history.FileName))
	}
	return checker.checkHistories(workload)
}

// loadWorkload returns the trace, and a file content whose line numbers are the trace's.
func (c *labRunCommand) loadWorkload() (*trace.Trace, []byte, error) {
	if scenario.IsScenario(c.Source) {
		workload, err := c.generateTrace(c.Source)
		if err != nil {
			return nil, nil, err
		}
		var content bytes.Buffer
		err = trace.Write(&content, workload)
		return workload, content.Bytes(), err
	}
	if len(c.Overrides) > 0 || c.Family != "" {
		return nil, nil, fmt.Errorf("--set and --family apply to a scenario, but %s is a trace", c.Source)
	}
	content, err := os.ReadFile(c.Source)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil, fmt.Errorf("%q is neither a file nor one of `relaymesh lab scenarios`", c.Source)
	} else if err != nil {
		return nil, nil, err
	}
	workload, err := trace.Read(bytes.NewReader(content))
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", c.Source, err)
	}
	return workload, content, nil
}

func (c *labRunCommand) buildOptions() (runner.Options, error) {
	executable, err := os.Executable()
	if err != nil {
		return runner.Options{}, err
	}
	options := runner.Options{
		RecordsRoutes: true,
		Launchers: map[int]runner.Launcher{
			1: runner.NativeLauncher{Binary: cmp.Or(c.V1Binary, c.Binary, executable), LogLevel: c.RelayLogLevel},
			2: runner.NativeLauncher{Binary: cmp.Or(c.Binary, executable), LogLevel: c.RelayLogLevel},
		},
		BuildWorkerCommand:       func(kind string) *exec.Cmd { return exec.Command(executable, "lab", "worker", kind) },
		Progress:                 os.Stderr,
		SubscribeSample:          c.SubscribeSample,
		Frames:                   runner.FrameOptions{Bytes: c.FrameBytes, Interval: c.FrameInterval, GroupSize: c.GroupSize},
		Seed:                     *cmp.Or(c.Seed, new(uint64(1))),
		ReadyTimeout:             c.ReadyTimeout,
		CPULoad:                  c.CPULoad,
		ProfiledRelays:           c.Profile,
		RelayNice:                c.RelayNice,
		PinRelays:                c.PinRelays,
		ControlPath:              c.Control,
		HasDedicatedPublishers:   c.DedicatedPublishers,
		DedicatedSubscriberShare: c.DedicatedSubscribers,
		RelayEnvironment:         c.RelayEnv,
		HostIndex:                c.HostIndex,
		ExpectsHostFaults:        c.HostFaults,
		AuthorityDirectory:       c.CADirectory,
	}
	if c.OldBinary != "" {
		options.OldLauncher = runner.NativeLauncher{Binary: c.OldBinary, LogLevel: c.RelayLogLevel}
	}
	for _, host := range c.Hosts {
		address, err := runner.ResolveHost(host)
		if err != nil {
			return options, fmt.Errorf("--hosts: %w", err)
		}
		options.Hosts = append(options.Hosts, address)
	}
	return options, nil
}

// labWorkerCommand is a child process of labRunCommand.
type labWorkerCommand struct {
	Kind string `arg:""`
}

func (c *labWorkerCommand) Run(ctx context.Context) error { return runner.RunWorker(ctx, c.Kind) }
