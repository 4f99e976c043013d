//go:build linux

package main

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"

	"github.com/relaymesh/relaymesh/internal/lab/scenario"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

const selfPath = "/proc/self/exe"

//go:embed comparison.toml
var comparisonScenario []byte

// system is one column of a comparison.
type system struct {
	name string
	// overrides change the relays' versions or the times of events, but never the graph or the names.
	overrides []string
	// runTrace writes a history and measurements to directory, which holds the trace.
	runTrace func(ctx context.Context, workload *trace.Trace, directory string) error
	// isRelaymesh makes a broken promise an error.
	isRelaymesh bool
}

// comparisonFlags are common to the comparisons. Their defaults are variables of the command.
type comparisonFlags struct {
	Relays    int      `default:"${relays}" help:"Number of relays, in 12 regions."`
	Names     int      `default:"${names}" help:"Number of names in the cold table."`
	Burst     int      `default:"${burst}" help:"Number of starts in a burst, and of ends."`
	Systems   []string `default:"${peer},mixed,v2" enum:"${peer},mixed,v2" help:"Systems to run: ${peer}, relaymesh with 50% v1, relaymesh with all v2."`
	Repeat    int      `default:"1" help:"Number of runs of each system, in alternation."`
	Overrides []string `name:"set" sep:"none" placeholder:"KEY=VALUE" help:"Override a key of bench/comparison.toml, such as seed=2 (repeatable)."`
}

// compareSystems runs the selected systems and prints their table. peerExecutable is the program that peer runs.
func (f *comparisonFlags) compareSystems(ctx context.Context, settings *environment, isWAN bool, peerExecutable string, peer system) error {
	if f.Repeat < 1 || f.Names < 1 || f.Burst < 1 {
		return fmt.Errorf("--repeat is %d, --names %d and --burst %d, expected at least 1 each", f.Repeat, f.Names, f.Burst)
	}
	if len(f.Systems) == 0 {
		return errors.New("--systems is empty")
	}
	if _, err := exec.LookPath(peerExecutable); err != nil && slices.Contains(f.Systems, peer.name) {
		return fmt.Errorf("%w; --help says how to install it", err)
	}
	runRelaymesh := func(ctx context.Context, workload *trace.Trace, directory string) error {
		return runLab(ctx, workload, directory, newNativeLauncher(settings.Relaymesh), isWAN)
	}
	systems := slices.DeleteFunc([]system{
		peer,
		{name: "mixed", overrides: []string{"topology.v1_share=0.5"}, runTrace: runRelaymesh, isRelaymesh: true},
		{name: "v2", runTrace: runRelaymesh, isRelaymesh: true},
	}, func(candidate system) bool { return !slices.Contains(f.Systems, candidate.name) })

	return settings.runBenchmark(ctx, func(ctx context.Context) error {
		columns := make([]column, len(systems))
		var failures error
		for repetition := 1; repetition <= f.Repeat; repetition++ {
			for index, measured := range systems {
				if ctx.Err() != nil {
					return ctx.Err()
				}
				runName := fmt.Sprintf("%s-%d", measured.name, repetition)
				fmt.Fprintln(os.Stderr, "running", runName)
				columns[index].name = measured.name
				result, err := f.measureSystem(ctx, measured, filepath.Join(settings.Out, runName))
				if err == nil {
					columns[index].runs = append(columns[index].runs, result.figures)
					if measured.isRelaymesh {
						err = result.verdict.Err()
					}
				}
				if err != nil {
					failures = errors.Join(failures, fmt.Errorf("%s: %w", runName, err))
				}
				debug.FreeOSMemory() // The next run must not collect this one's history.
			}
		}
		fmt.Printf("\n%d relays, %d names, bursts of %d, emulated WAN: %t, runs: %d\n\n", f.Relays, f.Names, f.Burst, isWAN, f.Repeat)
		return errors.Join(failures, writeTable(os.Stdout, columns, systems[0].name == peer.name))
	})
}

// generateWorkload creates directory, and returns the trace of comparison.toml with overrides.
func generateWorkload(directory string, overrides []string) (*trace.Trace, error) {
	scenarioPath := filepath.Join(directory, "comparison.toml")
	if err := errors.Join(os.MkdirAll(directory, 0o755), os.WriteFile(scenarioPath, comparisonScenario, 0o644)); err != nil {
		return nil, err
	}
	return scenario.GenerateTrace(scenarioPath, overrides)
}

func (f *comparisonFlags) measureSystem(ctx context.Context, measured system, directory string) (*summary, error) {
	workload, err := generateWorkload(directory, slices.Concat([]string{
		fmt.Sprint("topology.relays=", f.Relays), fmt.Sprint("workload.broadcasts=", f.Names),
		fmt.Sprint("events.start_burst.starts=", f.Burst), fmt.Sprint("events.end_burst.ends=", f.Burst),
	}, measured.overrides, f.Overrides))
	if err != nil {
		return nil, err
	}
	if err := trace.WriteFile(filepath.Join(directory, trace.FileName), workload); err != nil {
		return nil, err
	}
	if err := measured.runTrace(ctx, workload, directory); err != nil {
		return nil, err
	}
	return summarizeDirectory(directory)
}
