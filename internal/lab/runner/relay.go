//go:build linux

package runner

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unicode"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
	"github.com/relaymesh/relaymesh/internal/wait"
)

const (
	// drainTimeout is the 5 s that a drain may take, plus time for the process to exit.
	drainTimeout = 7 * time.Second
	logTailBytes = 8 << 10
)

// instance is one process of a relay, and the lifetime of its clients.
type instance struct {
	*process
	spec RelaySpec
	// ctx ends with the process.
	ctx context.Context
	// listening is closed once the process accepts clients.
	listening chan struct{}
	// isDown is set by a kill or stop event, after which an exit is expected.
	isDown, isKilled, isPaused atomic.Bool
	// earlierCPUTime is the total of the relay's earlier processes.
	earlierCPUTime time.Duration
}

// relay applies the events of one local relay, in order, on its own goroutine.
type relay struct {
	run     *run
	index   int
	spec    RelaySpec // Of the first start.
	records *recordList
	current atomic.Pointer[instance]
	// batches has room for all of the relay's events, so that the schedule never blocks.
	batches     chan []*trace.Event
	deployments chan deployment

	observer    *observer
	subscribers *subscriberSet
	publishers  *publisherSet // Of the current instance.
	// goPublisher replaces publishers with trace.GoClients.
	goPublisher *goPublisher
	// lastPublishLine is the line of the relay's last publish event, or 0.
	lastPublishLine int
	// pendingStart waits for the end of a drain. Meanwhile the relay is down.
	pendingStart *trace.Event
	// pendingResult is that of the deployment that pendingStart belongs to, or nil.
	pendingResult chan<- error
}

func (r *relay) getLogPath() string {
	return filepath.Join(r.run.options.OutputDirectory, logDirectoryName, r.spec.Name+".log")
}

// startInstance starts a process and its clients. start is the zero event for the first process.
func (r *relay) startInstance(start *trace.Event) error {
	started := &instance{spec: r.spec, listening: make(chan struct{})}
	if previous := r.current.Load(); previous != nil {
		started.spec.Version, started.spec.Build = start.Version, cmp.Or(start.Build, previous.spec.Build)
		started.earlierCPUTime = previous.earlierCPUTime + previous.readUsage().cpuTime
	}
	command, err := r.run.options.getLauncher(started.spec).BuildCommand(started.spec)
	if err != nil {
		return err
	}
	logFile, err := os.OpenFile(r.getLogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command.Stdout, command.Stderr = logFile, logFile
	// A GOMAXPROCS in relayEnvironment takes precedence.
	command.Env = append([]string{fmt.Sprint("GOMAXPROCS=", r.run.plan.getProcessorCount(r.index, runtime.NumCPU()))}, r.run.relayEnvironment...)
	if r.run.isSteeringDestination(r.index) {
		command.Env = append(command.Env, fmt.Sprint("RELAYMESH_PUBLIC_ADDRESS=", r.spec.ClientAddress))
	}
	if started.process, err = r.run.relaySpawner.startProcess(command, slices.Index(r.run.plan.localRelays, r.index)); err != nil {
		return err
	}
	var cancel context.CancelFunc
	started.ctx, cancel = context.WithCancel(r.run.ctx)
	r.current.Store(started)
	r.publishers = newPublisherSet(r, started, r.lastPublishLine > start.Line && r.run.plan.Clients != trace.GoClients && !r.run.options.HasDedicatedPublishers)
	r.subscribers.connectSessions(started)
	r.run.clients.Go(func() {
		defer cancel()
		r.watchExit(started)
	})
	r.run.clients.Go(func() {
		for started.ctx.Err() == nil && !isListening(started.spec.ClientAddress) {
			wait.Sleep(started.ctx, 10*time.Millisecond)
		}
		close(started.listening)
		r.observer.observeInstance(started)
	})
	return nil
}

func (r *relay) watchExit(watched *instance) {
	<-watched.exited
	state := watched.command.ProcessState
	// A relay that is stopped before it has installed its signal handler dies of the signal.
	isDrained := state.Success() || state.Sys().(syscall.WaitStatus).Signal() == syscall.SIGTERM
	if isExpected := watched.isKilled.Load() || watched.isDown.Load() && isDrained; !isExpected {
		r.run.cancel(fmt.Errorf("relay %q exited by itself (%s); %s ends with:\n%s",
			r.run.plan.Relays[r.index].Name, state, r.getLogPath(), readLogTail(r.getLogPath())))
	}
}

// readLogTail returns the end of a log, or the start of its crash dump if it has one, without control characters.
func readLogTail(path string) string {
	content, err := os.ReadFile(path)
	if err != nil {
		return err.Error()
	}
	log := string(content)
	start := max(len(log)-logTailBytes, 0)
	if crash := regexp.MustCompile(`(?m)^(panic|fatal error|SIG[A-Z]+): `).FindStringIndex(log); crash != nil {
		start = crash[0]
	}
	return strings.Map(func(character rune) rune {
		if unicode.IsControl(character) && character != '\n' && character != '\t' {
			return unicode.ReplacementChar
		}
		return character
	}, log[start:min(start+logTailBytes, len(log))])
}

// applyBatches returns once batches is closed and every event has been applied.
func (r *relay) applyBatches() error {
	if r.run.plan.Clients == trace.GoClients && r.lastPublishLine > 0 {
		if r.goPublisher = newGoPublisher(r); r.goPublisher == nil {
			return nil
		}
	}
	for batches := r.batches; batches != nil || r.pendingStart != nil; {
		var drained <-chan struct{}
		deployments := r.deployments
		if r.pendingStart != nil {
			drained, deployments = r.current.Load().exited, nil
		}
		var err error
		select {
		case <-r.run.ctx.Done():
			return nil
		case <-drained:
			err = r.completeStart()
		case requested := <-deployments:
			r.beginDeployment(requested)
		case batch, isOpen := <-batches:
			if !isOpen {
				batches = nil
			}
			err = r.applyBatch(batch)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *relay) applyBatch(batch []*trace.Event) error {
	for len(batch) > 0 {
		count := slices.IndexFunc(batch, func(event *trace.Event) bool { return !event.Type.HasName() })
		switch count {
		case 0:
			if err := r.applyProcessEvent(batch[0]); err != nil {
				return err
			}
			batch = batch[1:]
			continue
		case -1:
			count = len(batch)
		}
		if r.run.pacesPublishEvents() {
			if count = 1; batch[0].Type == trace.Publish {
				_ = r.run.dialLimiter.Wait(r.run.ctx) // It fails only once the run has ended.
			}
		}
		r.applyClientEvents(batch[:count])
		batch = batch[count:]
	}
	return nil
}

func (r *relay) applyClientEvents(events []*trace.Event) {
	if r.goPublisher != nil {
		r.goPublisher.applyEvents(slices.DeleteFunc(slices.Clone(events), func(event *trace.Event) bool { return event.Type == trace.Subscribe }))
		events = slices.DeleteFunc(events, func(event *trace.Event) bool { return event.Type != trace.Subscribe })
	}
	r.records.addApplied(events...)
	if !r.current.Load().isDown.Load() {
		r.publishers.applyEvents(events)
	}
	r.subscribers.applyEvents(events)
}

func (r *relay) applyProcessEvent(event *trace.Event) error {
	if r.pendingStart != nil && (event.Type == trace.Kill || event.Type == trace.Stop) {
		r.current.Load().killProcess() // The event is for the next process, so the drain cannot finish.
		if err := r.completeStart(); err != nil {
			return err
		}
	}
	current := r.current.Load()
	if event.Type == trace.Start {
		if r.pendingStart = event; current.isKilled.Load() || current.hasExited() {
			return r.completeStart()
		}
		return nil
	}
	r.records.addApplied(event)
	switch {
	case event.Type == trace.Kill:
		current.killProcess()
	case current.isDown.Load():
	case event.Type == trace.Stop:
		r.stopInstance(current)
	case event.Type == trace.Pause:
		current.isPaused.Store(true)
		current.sendSignal(syscall.SIGSTOP)
	case event.Type == trace.Resume:
		current.isPaused.Store(false)
		current.sendSignal(syscall.SIGCONT)
	}
	return nil
}

func (i *instance) killProcess() {
	i.isDown.Store(true)
	i.isKilled.Store(true)
	i.sendSignal(syscall.SIGKILL)
}

func (r *relay) stopInstance(stopped *instance) {
	stopped.isDown.Store(true)
	r.publishers.closeSessions()
	stopped.sendSignal(syscall.SIGTERM)
	stopped.sendSignal(syscall.SIGCONT) // A paused process handles no signal.
	r.run.clients.Go(func() {
		if wait.Sleep(stopped.ctx, drainTimeout) {
			r.run.cancel(fmt.Errorf("relay %q is still running %v after SIGTERM; see %s", r.run.plan.Relays[r.index].Name, drainTimeout, r.getLogPath()))
		}
	})
}

func (r *relay) completeStart() error {
	<-r.current.Load().exited
	event := r.pendingStart
	r.pendingStart = nil
	err := r.startInstance(event)
	r.records.addApplied(event)
	if r.pendingResult != nil {
		r.pendingResult <- err
		r.pendingResult = nil
	}
	return err
}
