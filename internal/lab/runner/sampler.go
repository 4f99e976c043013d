//go:build linux

package runner

import (
	"context"
	"errors"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/lab/netem"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

const (
	// sampleLead is how long before a mark its sample is taken, since a storm usually starts with the mark.
	sampleLead        = 500 * time.Millisecond
	adminTimeout      = time.Second
	adminRequestLimit = 64
)

// sample holds the counters of everything on this host at one time.
type sample struct {
	line          int // Of the mark or end event, or 0 for time 0.
	time          time.Duration
	relays        []resourceUsage // Indexed like plan.localRelays.
	peers         [][]admin.Peer  // Indexed like the trace's relays; nil for one that did not answer.
	counts        []admin.Counts  // Indexed like peers; zero for a relay that did not answer.
	lab, emulator resourceUsage
	network       *netem.Statistics
	// socketDrops counts the receive buffer overflows of all UDP sockets of the machine.
	socketDrops int64
}

// takeSample counts its own cost to the preload if line is 0, and otherwise to the phase that follows.
func (r *run) takeSample(line int) error {
	taken := &sample{line: line, peers: make([][]admin.Peer, len(r.relays)), counts: make([]admin.Counts, len(r.relays))}
	r.samples = append(r.samples, taken)
	if line == 0 {
		r.queryRelays(taken)
	} else {
		defer r.queryRelays(taken)
	}
	taken.time, taken.emulator = getTime(), r.network.process.readUsage()
	for _, index := range r.plan.localRelays {
		current := r.relays[index].current.Load()
		usage := current.readUsage()
		usage.cpuTime += current.earlierCPUTime
		taken.relays = append(taken.relays, usage)
	}
	var labErr, networkErr error
	taken.lab, labErr = readProcessUsage(os.Getpid())
	taken.network, networkErr = r.network.GetStatistics()
	taken.socketDrops = readSocketDrops()
	return errors.Join(labErr, networkErr)
}

// queryRelays stores the relays' own counters in taken. Meanwhile it collects the lab's garbage.
func (r *run) queryRelays(taken *sample) {
	ctx, cancel := context.WithTimeout(r.ctx, adminTimeout)
	defer cancel()
	var requests errgroup.Group
	requests.SetLimit(adminRequestLimit)
	for _, index := range r.plan.localRelays {
		if current := r.relays[index].current.Load(); !current.isDown.Load() && !current.isPaused.Load() {
			requests.Go(func() error {
				// A relay that does not answer keeps the counters of its previous sample.
				var err error
				if taken.peers[index], err = r.options.getLauncher(current.spec).ListPeers(ctx, current.spec); err == nil {
					status, _ := admin.Client{Address: current.spec.AdminAddress.String()}.GetStatus(ctx)
					taken.counts[index] = status.Counts
				}
				return nil
			})
		}
	}
	r.plan.collectBeforePhase()
	_ = requests.Wait() // No request returns an error.
}

// sampleMarks takes a sample ahead of each mark in events.
func (r *run) sampleMarks(ctx context.Context, events []*trace.Event) error {
	var previousTime time.Duration
	for _, event := range events {
		if event.Type != trace.Mark {
			continue
		}
		if event.Time == previousTime {
			r.repeatSample(event.Line)
			continue
		}
		if !sleepUntil(ctx, r.timeZero+event.Time-min(sampleLead, (event.Time-previousTime)/2)) {
			return context.Cause(ctx)
		}
		if err := r.takeSample(event.Line); err != nil {
			return err
		}
		previousTime = event.Time
	}
	return nil
}

func (r *run) repeatSample(line int) {
	repeated := *r.samples[len(r.samples)-1]
	repeated.line = line
	r.samples = append(r.samples, &repeated)
}
