//go:build linux

package main

import (
	"context"
	"os/exec"
	"slices"
	"sync"
	"time"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/lab/runner"
)

const (
	pollInterval = 5 * time.Millisecond
	// pollDuration is less than the time between two restarts of the scenario.
	pollDuration = 3 * time.Second
)

// statusSample is one answer of a relay's admin API.
type statusSample struct {
	elapsed time.Duration // Since the start of the process.
	counts  admin.Counts
	// handshakeShare is the fraction of the relay's links that have a session.
	handshakeShare float64
}

// pollingLauncher polls the admin API of each process that is not its relay's first.
type pollingLauncher struct {
	runner.Launcher
	ctx     context.Context
	polling sync.WaitGroup

	mutex sync.Mutex // Guards samplesByRelay.
	// samplesByRelay has an entry for each relay that has been started, with one list per restart.
	samplesByRelay map[string][][]statusSample
}

func newPollingLauncher(ctx context.Context, launcher runner.Launcher) *pollingLauncher {
	return &pollingLauncher{Launcher: launcher, ctx: ctx, samplesByRelay: map[string][][]statusSample{}}
}

// BuildCommand implements runner.Launcher. The lab starts the command at once.
func (l *pollingLauncher) BuildCommand(spec runner.RelaySpec) (*exec.Cmd, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if earlier, isRestart := l.samplesByRelay[spec.Name]; isRestart {
		l.samplesByRelay[spec.Name] = append(earlier, nil)
		l.polling.Go(func() {
			samples := pollStatus(l.ctx, spec)
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.samplesByRelay[spec.Name][len(earlier)] = samples
		})
	} else {
		l.samplesByRelay[spec.Name] = nil
	}
	return l.Launcher.BuildCommand(spec)
}

func pollStatus(ctx context.Context, spec runner.RelaySpec) (samples []statusSample) {
	ctx, cancel := context.WithTimeout(ctx, pollDuration)
	defer cancel()
	client, handshakeShare := admin.Client{Address: spec.AdminAddress.String()}, 0.0
	for startTime := time.Now(); ctx.Err() == nil; time.Sleep(pollInterval) {
		if handshakeShare < 1 {
			peers, _ := client.ListPeers(ctx) // A process that does not answer yet has no sessions.
			peers = slices.DeleteFunc(peers, func(peer admin.Peer) bool { return peer.Protocol == "" })
			handshakeShare = float64(len(peers)) / float64(len(spec.Peers))
		}
		if status, err := client.GetStatus(ctx); err == nil {
			samples = append(samples, statusSample{time.Since(startTime), status.Counts, handshakeShare})
		}
	}
	return samples
}

// takeSteps returns the steps of relayName's earliest remaining restart, at which nameCount names were live.
func (l *pollingLauncher) takeSteps(relayName string, nameCount int) (steps figures) {
	samples := l.samplesByRelay[relayName][0]
	l.samplesByRelay[relayName] = l.samplesByRelay[relayName][1:]
	addStep := func(label string, isReached func(statusSample) bool) {
		elapsed := notConverged
		if index := slices.IndexFunc(samples, isReached); index >= 0 {
			elapsed = samples[index].elapsed
		}
		steps.addDuration(label, elapsed)
	}
	addStep("admin API answers", func(statusSample) bool { return true })
	addStep("first handshake", func(sample statusSample) bool { return sample.handshakeShare > 0 })
	addStep("all handshakes", func(sample statusSample) bool { return sample.handshakeShare >= 1 })
	addStep("first claim", func(sample statusSample) bool { return sample.counts.TableRecords > 0 })
	addStep("all names claimed", func(sample statusSample) bool { return sample.counts.TableRecords >= nameCount })
	addStep("all names proven", func(sample statusSample) bool { return sample.counts.AnnouncedBroadcasts >= nameCount })
	return steps
}
