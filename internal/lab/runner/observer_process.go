//go:build linux

package runner

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	// minObserversPerProcess keeps a small mesh from starting a process per core.
	minObserversPerProcess = 12
	// reportPipeBytes holds the reports of a storm, so that an observer process does not wait for the lab.
	reportPipeBytes = 1 << 20
)

// observerProcess is a child process that holds the observers' sessions of some relays. It has one processor: among
// several, handing each packet from goroutine to goroutine wakes threads and moves the data between caches.
// See journal/lab-clients.md.
type observerProcess struct {
	*process
	// reported receives a value for each requested report, once its records have been applied.
	reported chan struct{}

	mutex   sync.Mutex // Guards encoder.
	encoder *gob.Encoder
}

// startObservers starts the observer processes. Neighbors in the trace tend to get
// a storm at the same time, so they are assigned to different processes.
func (r *run) startObservers(parent *spawner) error {
	count := min(runtime.NumCPU(), max(len(r.plan.localRelays)/minObserversPerProcess, 1))
	for range count {
		if err := r.startObserverProcess(parent); err != nil {
			return err
		}
	}
	config := observerConfig{Paths: r.plan.paths, Credentials: r.issuer.clientCredentials, ClockOrigin: getClockOrigin()}
	var sends sync.WaitGroup
	for _, started := range r.observerProcesses {
		sends.Go(func() { started.sendMessage(config) })
	}
	sends.Wait()
	for position, index := range r.plan.localRelays {
		r.relays[index].observer.process = r.observerProcesses[position%count]
	}
	return nil
}

func (r *run) startObserverProcess(parent *spawner) error {
	command := r.options.BuildWorkerCommand(WorkerObservers)
	command.Env, command.Stderr = append(os.Environ(), "GOMAXPROCS=1"), os.Stderr
	commands, err := command.StdinPipe()
	if err != nil {
		return err
	}
	reports, output, err := os.Pipe()
	if err != nil {
		return err
	}
	defer output.Close()
	_, _ = unix.FcntlInt(output.Fd(), unix.F_SETPIPE_SZ, reportPipeBytes) // A smaller pipe only costs time.
	command.Stdout = output
	started := &observerProcess{reported: make(chan struct{}, 1), encoder: gob.NewEncoder(commands)}
	if started.process, err = parent.startProcess(command, 0); err != nil {
		return errors.Join(err, reports.Close())
	}
	r.observerProcesses = append(r.observerProcesses, started)
	r.clients.Go(func() {
		defer reports.Close()
		r.cancel(r.applyReports(started, gob.NewDecoder(reports)))
	})
	return nil
}

// applyReports returns the failure or the exit of source.
func (r *run) applyReports(source *observerProcess, decoder *gob.Decoder) error {
	for {
		var report observerReport
		if err := decoder.Decode(&report); err != nil {
			return fmt.Errorf("an observer process exited: %w", err)
		}
		for index := range report.Records {
			r.relays[report.Records[index].Relay].observer.applyRecord(&report.Records[index])
		}
		if report.Failure != "" {
			return errors.New(report.Failure)
		}
		if report.IsRequested {
			source.reported <- struct{}{}
		}
	}
}

func (p *observerProcess) sendMessage(message any) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_ = p.encoder.Encode(message) // It fails only if the process has exited, which applyReports notices.
}

// collectObservations returns once everything that the observers have received so far is in the recorder.
func (r *run) collectObservations() error {
	for _, asked := range r.observerProcesses {
		asked.sendMessage(observerCommand{NeedsReport: true})
	}
	for _, asked := range r.observerProcesses {
		select {
		case <-asked.reported:
		case <-r.ctx.Done():
			return context.Cause(r.ctx)
		}
	}
	return nil
}
