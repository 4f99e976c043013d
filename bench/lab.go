//go:build linux

package main

import (
	"cmp"
	"context"
	"encoding/json"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/report"
	"github.com/relaymesh/relaymesh/internal/lab/runner"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// readyTimeout bounds the start of the links, and the cold table.
const readyTimeout = time.Minute

func newNativeLauncher(binary string) runner.Launcher {
	return runner.NativeLauncher{Binary: binary, LogLevel: "warn"}
}

// runLab runs workload in the lab, with launcher for every relay. Without isWAN, packets bypass the link emulator.
func runLab(ctx context.Context, workload *trace.Trace, directory string, launcher runner.Launcher, isWAN bool) error {
	if !isWAN {
		launcher = &directLauncher{Launcher: launcher, workload: workload, addressByName: map[string]netip.AddrPort{}}
	}
	return runner.RunTrace(ctx, workload, runner.Options{
		OutputDirectory:    directory,
		Launchers:          map[int]runner.Launcher{1: launcher, 2: launcher},
		BuildWorkerCommand: func(kind string) *exec.Cmd { return exec.Command(selfPath, "worker", kind) },
		Progress:           os.Stderr,
		Frames:             runner.FrameOptions{Bytes: runner.MinFrameBytes, Interval: time.Second, GroupSize: 1}, // Nothing subscribes.
		Seed:               1,
		ReadyTimeout:       readyTimeout,
		RelayNice:          relayNice,
	})
}

// listNeighbors returns the names of a relay's neighbors, in the order of runner.RelaySpec.Peers.
func listNeighbors(workload *trace.Trace, name string) []string {
	var neighbors []string
	for _, link := range workload.Links {
		switch a, b := workload.Relays[link.A].Name, workload.Relays[link.B].Name; name {
		case a:
			neighbors = append(neighbors, b)
		case b:
			neighbors = append(neighbors, a)
		}
	}
	return neighbors
}

// directLauncher gives each relay its neighbors' own addresses. The lab asks for
// all link addresses before it builds the first command.
type directLauncher struct {
	runner.Launcher
	workload      *trace.Trace
	addressByName map[string]netip.AddrPort
}

func (l *directLauncher) GetLinkAddress(spec runner.RelaySpec) netip.AddrPort {
	l.addressByName[spec.Name] = l.Launcher.GetLinkAddress(spec)
	return l.addressByName[spec.Name]
}

func (l *directLauncher) BuildCommand(spec runner.RelaySpec) (*exec.Cmd, error) {
	spec.Peers = nil
	for _, neighbor := range listNeighbors(l.workload, spec.Name) {
		spec.Peers = append(spec.Peers, l.addressByName[neighbor])
	}
	return l.Launcher.BuildCommand(spec)
}

// runLabCommand runs `lab run` of the measured build. A failed check returns both a report and an error.
func runLabCommand(ctx context.Context, settings *environment, runName string, overrides []string, arguments ...string) (*report.Report, error) {
	directory := filepath.Join(settings.Out, runName)
	lab := exec.CommandContext(ctx, settings.Relaymesh, append([]string{"lab", "run", "--out", directory}, arguments...)...)
	for _, override := range overrides {
		lab.Args = append(lab.Args, "--set", override)
	}
	lab.Stderr, lab.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	runErr := lab.Run()
	content, err := os.ReadFile(filepath.Join(directory, report.JSONFileName))
	if err != nil {
		return nil, cmp.Or(runErr, err)
	}
	var result report.Report
	if err := json.Unmarshal(content, &result); err != nil {
		return nil, err
	}
	return &result, runErr
}

func indexPhases(result *report.Report) map[string]report.Phase {
	phases := map[string]report.Phase{}
	for _, listed := range result.Phases {
		phases[listed.Label] = *listed
	}
	return phases
}
