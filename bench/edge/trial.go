//go:build linux

// Package edge measures one relay, of relaymesh or moq-relay, under clients that have a connection each.
// One moq-lite-04 load generator drives both, and checks every announcement and frame.
package edge

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/runner"
	"github.com/relaymesh/relaymesh/internal/wait"
)

const (
	waitTimeout = 90 * time.Second
	// dialsPerCoreSecond is below the handshake rate of every measured system.
	dialsPerCoreSecond     = 600
	concurrentDialsPerCore = 64
)

// Settings describe one trial: one case on one system.
type Settings struct {
	Case string
	// Size is 0 for the case's default.
	Size            int
	Binary          string
	IsMoqRelay      bool
	MoqArguments    []string
	UseWebTransport bool
	// UseLite06 applies to the watchers and viewers of the measured relay.
	UseLite06 bool
	// RelayCores belong to the measured relay. The calling process and all other relays use GeneratorCores.
	RelayCores, GeneratorCores []string
	// Window is the duration of a steady-state measurement.
	Window time.Duration
	// Directory exists, and receives the relays' logs and profiles.
	Directory     string
	SavesProfiles bool
}

// Metric is one result of a trial.
type Metric struct {
	Label string
	Value float64
}

// trial keeps its first error as the cause of ctx. Every wait returns at once after that.
type trial struct {
	Settings
	ctx       context.Context
	cancel    context.CancelCauseFunc
	processes *runner.ProcessGroup
	relays    []*relay
	sockets   socketPool
	// phase describes the last phase that began before the first error.
	phase string
}

// RunTrial returns the case's metrics, the main one first. A wrong answer is an error.
// The clients' sockets stay open, so each trial needs its own process.
func RunTrial(ctx context.Context, settings Settings) ([]Metric, error) {
	selected, err := FindCase(settings.Case)
	if err != nil {
		return nil, err
	}
	if settings.Size == 0 {
		settings.Size = selected.SizePerCore * len(settings.RelayCores)
	}
	t := &trial{Settings: settings, processes: runner.NewProcessGroup(0), phase: "setup"}
	defer t.processes.KillProcesses()
	t.ctx, t.cancel = context.WithCancelCause(ctx)
	defer t.cancel(nil)
	metrics := selected.measure(t)
	if t.ctx.Err() != nil {
		return nil, fmt.Errorf("in or after phase %s: %w", t.phase, context.Cause(t.ctx))
	}
	return metrics, nil
}

// checkError fails the trial unless err is nil, and reports whether it is nil.
func (t *trial) checkError(err error) bool {
	if err != nil {
		t.cancel(err)
	}
	return err == nil
}

func (t *trial) sleepFor(duration time.Duration) bool { return wait.Sleep(t.ctx, duration) }

// waitUntil polls checkCondition until it returns nil. After waitTimeout, its error fails the trial.
func (t *trial) waitUntil(checkCondition func() error) {
	deadline := time.Now().Add(waitTimeout)
	for err := checkCondition(); err != nil && t.sleepFor(5*time.Millisecond); err = checkCondition() {
		if time.Now().After(deadline) {
			t.cancel(fmt.Errorf("timeout after %v: %w", waitTimeout, err))
		}
	}
}

func (t *trial) waitForCount(description string, getCount func() int64, expectedCount int) {
	t.waitUntil(func() error {
		if count := getCount(); count < int64(expectedCount) {
			return fmt.Errorf("%d %s, expected %d", count, description, expectedCount)
		}
		return nil
	})
}

// addClients calls addClient concurrently for each index below endIndex, at dialsPerCoreSecond.
func (t *trial) addClients(firstIndex, endIndex int, addClient func(index int) error) {
	var group sync.WaitGroup
	semaphore := make(chan struct{}, concurrentDialsPerCore*len(t.RelayCores))
	startTime, interval := readClock(), time.Second/time.Duration(dialsPerCoreSecond*len(t.RelayCores))
	for index := firstIndex; index < endIndex && t.ctx.Err() == nil; index++ {
		time.Sleep(startTime + time.Duration(index-firstIndex)*interval - readClock())
		semaphore <- struct{}{}
		group.Go(func() {
			t.checkError(addClient(index))
			<-semaphore
		})
	}
	group.Wait()
}

var clockOrigin = time.Now()

func readClock() time.Duration { return time.Since(clockOrigin) }
