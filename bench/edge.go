//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/relaymesh/relaymesh/bench/edge"
	"github.com/relaymesh/relaymesh/internal/lab/runner"
)

// generatorHeapBytesPerCore is the heap at which a trial first collects garbage, which would add to the measured latencies.
const generatorHeapBytesPerCore = 1 << 30

type edgeCommand struct {
	Cases       []string      `arg:"" optional:"" help:"Cases of bench/README.md (default: the table of docs/performance.md, whatever --cores and --transports say)."`
	Baseline    string        `type:"existingfile" placeholder:"FILE" help:"Another build of relaymesh to measure in alternation."`
	MoqRelay    string        `type:"existingfile" placeholder:"FILE" help:"moq-relay 0.17 to measure in alternation."`
	MoqArgument []string      `default:"--runtime-io-uring,--quic-congestion-control=loss" help:"Further flags of moq-relay."`
	Cores       []int         `default:"1" help:"Core counts of the measured relay."`
	Transports  []string      `default:"quic" enum:"quic,webtransport,lite06" help:"Transports of the clients: quic, webtransport, or lite06 for subscribers with moq-lite-06 on QUIC."`
	Size        int           `help:"Number of sessions or tracks (default: the case's, times the cores)."`
	Window      time.Duration `default:"3s" help:"Duration of a steady-state measurement, in whole seconds."`
	Repeat      int           `default:"3" help:"Number of trials of each system."`
	Profile     bool          `help:"Save the relay's CPU and heap profiles of each phase under --out."`
}

// edgeSystem is one column of the table.
type edgeSystem struct {
	name, binary string
	isMoqRelay   bool
}

// edgeRow is one case, whose trials run one after another on the same cores.
type edgeRow struct {
	edge.Case
	coreCount     int
	transportName string
	systems       []edgeSystem

	columns []column
	failure error
}

func (r *edgeRow) formatName() string {
	name := r.Name
	if r.transportName != "quic" {
		name += "-" + r.transportName
	}
	if r.coreCount > 1 {
		name += fmt.Sprintf("-%d-cores", r.coreCount)
	}
	return name
}

// planRows returns the rows to measure. systems starts with the measured build.
func (c *edgeCommand) planRows(systems []edgeSystem) (rows []*edgeRow, err error) {
	addRows := func(systems []edgeSystem, coreCount int, transportName string, names ...string) {
		for _, name := range names {
			selected, caseErr := edge.FindCase(name)
			err = errors.Join(err, caseErr)
			// moq-relay lacks RESET_STREAM_AT, which the WebTransport client requires, and a drain.
			supported := slices.DeleteFunc(slices.Clone(systems), func(s edgeSystem) bool {
				return s.isMoqRelay && (transportName == "webtransport" || name == "reconnection")
			})
			rows = append(rows, &edgeRow{Case: selected, coreCount: coreCount, transportName: transportName, systems: supported})
		}
	}
	if len(c.Cases) == 0 {
		addRows(systems, 1, "quic", "gateway-capacity", "small-capacity", "video-capacity", "announce", "sessions", "publishers", "chain", "gateway")
		addRows(systems[:1], 1, "webtransport", "small-capacity", "video-capacity", "announce", "sessions")
		addRows(systems[:1], 8, "quic", "small-capacity", "video-capacity", "gateway-capacity", "reconnection")
	}
	for _, coreCount := range c.Cores {
		for _, transportName := range c.Transports {
			addRows(systems, coreCount, transportName, c.Cases...)
		}
	}
	return rows, err
}

func (c *edgeCommand) Run(ctx context.Context, settings *environment) error {
	cores, err := listAllowedCores()
	switch {
	case err != nil:
		return err
	case c.Repeat < 1 || c.Size < 0 || c.Window < time.Second || c.Window%time.Second != 0:
		return fmt.Errorf("--repeat is %d, --size %d and --window %v, expected positive values and whole seconds", c.Repeat, c.Size, c.Window)
	case c.Profile && settings.Out == "":
		return errors.New("--profile needs --out")
	}
	return settings.runBenchmark(ctx, func(ctx context.Context) error {
		systems := slices.DeleteFunc([]edgeSystem{
			{name: "relaymesh", binary: settings.Relaymesh}, {name: "baseline", binary: c.Baseline}, {name: "moq-relay", binary: c.MoqRelay, isMoqRelay: true},
		}, func(s edgeSystem) bool { return s.binary == "" })
		rows, err := c.planRows(systems)
		if err != nil {
			return err
		}
		for _, row := range rows {
			if row.coreCount < 1 || row.coreCount >= len(cores) {
				return fmt.Errorf("%s gives the relay %d of %d cores, expected at least one for the relay and one for the generator", row.Name, row.coreCount, len(cores))
			}
		}
		c.measureRows(ctx, rows, cores, settings.Out)
		return writeEdgeTables(rows, systems)
	})
}

// measureRows starts each row, in order, once enough cores are free.
func (c *edgeCommand) measureRows(ctx context.Context, rows []*edgeRow, cores []string, directory string) {
	freeCores := make(chan string, len(cores))
	releaseCores := func(released []string) {
		for _, core := range released {
			freeCores <- core
		}
	}
	releaseCores(cores)
	var group sync.WaitGroup
	for _, row := range rows {
		reserved := make([]string, min(row.coreCount*(1+row.GeneratorCoresPerCore), len(cores)))
		for index := range reserved {
			reserved[index] = <-freeCores
		}
		group.Go(func() {
			defer releaseCores(reserved)
			c.measureRow(ctx, row, reserved, directory)
		})
	}
	group.Wait()
}

func (c *edgeCommand) measureRow(ctx context.Context, row *edgeRow, cores []string, directory string) {
	row.columns = make([]column, len(row.systems))
	for trialIndex := 0; trialIndex < c.Repeat*len(row.systems) && ctx.Err() == nil; trialIndex++ {
		measured, results := row.systems[trialIndex%len(row.systems)], &row.columns[trialIndex%len(row.systems)]
		trialName := fmt.Sprintf("%s-%s-%d", row.formatName(), measured.name, 1+trialIndex/len(row.systems))
		startTime := time.Now()
		run, err := runEdgeTrial(ctx, edge.Settings{
			Case: row.Name, Size: c.Size, Binary: measured.binary, IsMoqRelay: measured.isMoqRelay, MoqArguments: c.MoqArgument,
			UseWebTransport: row.transportName == "webtransport", UseLite06: row.transportName == "lite06",
			RelayCores: cores[:row.coreCount], GeneratorCores: cores[row.coreCount:],
			Window: c.Window, Directory: filepath.Join(directory, trialName), SavesProfiles: c.Profile,
		})
		if results.name = measured.name; err != nil {
			fmt.Fprintf(os.Stderr, "%s: %v\n", trialName, err)
			row.failure = errors.Join(row.failure, fmt.Errorf("%s: %w", trialName, err))
			continue
		}
		fmt.Fprintf(os.Stderr, "%s: %s: %s (took %.0f s)\n", trialName, run[0].label, formatNumber(run[0].value), time.Since(startTime).Seconds())
		results.runs = append(results.runs, run)
	}
}

// runEdgeTrial runs one trial in a new process on the generator's cores.
func runEdgeTrial(ctx context.Context, settings edge.Settings) (run figures, err error) {
	executable, err := os.Executable()
	var input, output, errorOutput bytes.Buffer
	if err = errors.Join(err, os.MkdirAll(settings.Directory, 0o755), gob.NewEncoder(&input).Encode(settings)); err != nil {
		return nil, err
	}
	command := newPinnedCommand(settings.GeneratorCores, executable, "edge-trial")
	command.Env = append(os.Environ(), "QUIC_GO_DISABLE_RECEIVE_BUFFER_WARNING=true")
	command.Stdin, command.Stdout, command.Stderr = &input, &output, &errorOutput
	processes := runner.NewProcessGroup(0)
	defer processes.KillProcesses()
	exited, err := processes.StartProcess(command)
	if err != nil {
		return nil, err
	}
	select {
	case <-exited:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	var metrics []edge.Metric
	if err := gob.NewDecoder(&output).Decode(&metrics); err != nil {
		return nil, fmt.Errorf("%s (%v)", bytes.TrimPrefix(bytes.TrimSpace(errorOutput.Bytes()), []byte("bench: error: ")), command.ProcessState)
	}
	for _, metric := range metrics {
		run.addFigure(metric.Label, metric.Value)
	}
	return run, nil
}

// writeEdgeTables writes one table per row, and then the main metrics of all rows. It returns their failures.
func writeEdgeTables(rows []*edgeRow, systems []edgeSystem) (err error) {
	summary := [][]string{{"case", "measure"}}
	for _, listed := range systems {
		summary[0] = append(summary[0], listed.name)
	}
	for _, row := range rows {
		fmt.Printf("\n%s\n\n", row.formatName())
		err = errors.Join(err, row.failure, writeTable(os.Stdout, row.columns, false))
		cells := make([]string, len(summary[0]))
		cells[0] = row.formatName()
		for _, results := range row.columns {
			if index := slices.Index(summary[0], results.name); len(results.runs) > 0 {
				cells[1], cells[index] = results.runs[0][0].label, results.formatCell(0)
			} else if index >= 0 {
				cells[index] = "failed"
			}
		}
		summary = append(summary, cells)
	}
	if len(rows) > 1 {
		fmt.Println()
		err = errors.Join(err, writeCells(os.Stdout, summary))
	}
	return err
}

// edgeTrialCommand reads edge.Settings from standard input, and writes the metrics. Unlike JSON, gob encodes infinity.
type edgeTrialCommand struct{}

func (edgeTrialCommand) Run(ctx context.Context) error {
	var settings edge.Settings
	if err := gob.NewDecoder(os.Stdin).Decode(&settings); err != nil {
		return err
	}
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(int64(max(len(settings.GeneratorCores), 4)) * generatorHeapBytesPerCore)
	// The first collection restores the defaults, since a live heap near the limit would be collected continuously.
	runtime.AddCleanup(new(*int), func(percent int) {
		debug.SetGCPercent(percent)
		debug.SetMemoryLimit(math.MaxInt64)
	}, 100)
	metrics, err := edge.RunTrial(ctx, settings)
	if err != nil {
		return err
	}
	return gob.NewEncoder(os.Stdout).Encode(metrics)
}
