//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/check"
	"github.com/relaymesh/relaymesh/internal/lab/history"
	"github.com/relaymesh/relaymesh/internal/lab/scenario"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

type restartCommand struct {
	Small     bool      `help:"Join 16 relays directly, instead of emulating the links of 600."`
	V1Shares  []float64 `name:"v1-shares" default:"0.5,0" help:"Fractions of v1 relays, one run each."`
	Breakdown bool      `help:"Add the times of the relay's own steps. Polling its admin API for them slows the relay."`
	Overrides []string  `name:"set" sep:"none" placeholder:"KEY=VALUE" help:"Override a key of the scenario relay-restart (repeatable)."`
}

func (c *restartCommand) Run(ctx context.Context, settings *environment) error {
	return settings.runBenchmark(ctx, func(ctx context.Context) error {
		var columns []column
		var failures error
		for _, v1Share := range c.V1Shares {
			name := formatV1Share(v1Share)
			restarts, err := c.measureRestarts(ctx, settings, v1Share)
			if err != nil {
				failures = errors.Join(failures, fmt.Errorf("%s: %w", name, err))
			}
			inner, gateways := column{name: name}, column{name: name + ", gateway"}
			for _, measured := range restarts {
				if measured.isGateway && !c.Small {
					gateways.runs = append(gateways.runs, measured.figures)
				} else {
					inner.runs = append(inner.runs, measured.figures)
				}
			}
			columns = append(columns, inner, gateways)
		}
		fmt.Print("\nMilliseconds from the start of the process\n\n")
		return errors.Join(failures, writeTable(os.Stdout, columns, false))
	})
}

// measureRestarts runs the scenario once. It returns the restarts also with the error of a failed check.
func (c *restartCommand) measureRestarts(ctx context.Context, settings *environment, v1Share float64) ([]restart, error) {
	overrides := []string{fmt.Sprint("topology.v1_share=", v1Share)}
	if c.Small {
		overrides = append(overrides, "topology.relays=16", "topology.regions=2")
	}
	workload, err := scenario.GenerateTrace("relay-restart", append(overrides, c.Overrides...))
	if err != nil {
		return nil, err
	}
	directory := filepath.Join(settings.Out, fmt.Sprint("v1-share-", v1Share))
	if err := errors.Join(os.MkdirAll(directory, 0o755), trace.WriteFile(filepath.Join(directory, trace.FileName), workload)); err != nil {
		return nil, err
	}
	launcher := newNativeLauncher(settings.Relaymesh)
	poller := newPollingLauncher(ctx, launcher)
	if c.Breakdown {
		launcher = poller
	}
	err = runLab(ctx, workload, directory, launcher, !c.Small)
	poller.polling.Wait()
	if err != nil {
		return nil, err
	}
	recorded, err := history.ReadFiles(workload, filepath.Join(directory, history.FileName))
	if err != nil {
		return nil, err
	}
	restarts := listRestarts(workload, recorded)
	if c.Breakdown {
		for index := range restarts {
			measured := &restarts[index]
			measured.figures = append(poller.takeSteps(workload.Relays[measured.relay].Name, measured.nameCount), measured.figures...)
		}
	}
	return restarts, check.JudgeHistory(workload, recorded, check.Options{}).Err()
}

// restart describes one start event.
type restart struct {
	relay     int
	isGateway bool
	// nameCount is the number of names that were live at the event.
	nameCount int
	figures   figures
}

// listRestarts measures each start event, up to the first announcement of each name that was live then.
func listRestarts(workload *trace.Trace, recorded *history.History) []restart {
	appliedTimes := mapAppliedTimes(recorded)
	originByBroadcast := map[int]int{}
	var restarts []restart
	for _, event := range workload.Events {
		switch event.Type {
		case trace.Publish:
			originByBroadcast[event.Broadcast] = event.Relay
		case trace.Unpublish:
			delete(originByBroadcast, event.Broadcast)
		case trace.Kill, trace.Stop:
			maps.DeleteFunc(originByBroadcast, func(_, origin int) bool { return origin == event.Relay })
		case trace.Start:
			restarts = append(restarts, restart{
				relay: event.Relay, nameCount: len(originByBroadcast),
				isGateway: slices.ContainsFunc(workload.Links, func(link trace.Link) bool {
					return (link.A == event.Relay || link.B == event.Relay) && workload.Relays[link.A].Region != workload.Relays[link.B].Region
				}),
				figures: measureAnnouncements(recorded.Observations[event.Relay], appliedTimes[event.Line], maps.Clone(originByBroadcast)),
			})
		}
	}
	return restarts
}

// measureAnnouncements returns the times from startTime until the observer's session had shown the keys of pending, which it empties.
func measureAnnouncements(observations []history.Observation, startTime time.Duration, pending map[int]int) (result figures) {
	connectLatency := notConverged
	var latencies []time.Duration
	for _, observation := range observations {
		if observation.Time < startTime {
			continue
		}
		if observation.Type == history.Disconnected && connectLatency != notConverged {
			break
		}
		if observation.Type == history.Connected {
			connectLatency = observation.Time - startTime
		}
		for _, broadcast := range observation.Broadcasts {
			if _, isPending := pending[int(broadcast)]; isPending && observation.Type == history.Active {
				delete(pending, int(broadcast))
				latencies = append(latencies, observation.Time-startTime)
			}
		}
	}
	latencies = append(latencies, slices.Repeat([]time.Duration{notConverged}, len(pending))...)
	result.addDuration("observer connected", connectLatency)
	if len(latencies) == 0 { // The table was empty.
		latencies = append(latencies, connectLatency)
	}
	result.addDuration("first name", latencies[0])
	result.addDuration("50% of names", getQuantile(latencies, 0.5))
	result.addDuration("99% of names", getQuantile(latencies, 0.99))
	result.addDuration("all names", getQuantile(latencies, 1))
	return result
}
