//go:build linux

package runner

import (
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os/exec"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// maxFrameBytes bounds FrameOptions.Bytes.
const maxFrameBytes = 1 << 20

// Options configure a run. Errors name them by their flags of `relaymesh lab run`.
type Options struct {
	// OutputDirectory must exist.
	OutputDirectory string
	// Launchers holds the launcher of each protocol version, 1 and 2.
	Launchers map[int]Launcher
	// OldLauncher runs the relays whose build is trace.OldBuild, of either version.
	OldLauncher Launcher
	// BuildWorkerCommand returns a command that calls RunWorker with kind.
	BuildWorkerCommand func(kind string) *exec.Cmd
	Progress           io.Writer

	// SubscribeSample is the fraction of subscribe events to apply, or nil to choose one.
	SubscribeSample *float64
	Frames          FrameOptions
	// RecordsRoutes adds hop lists to the history. It requires relays that derive their IDs as relaymesh does.
	RecordsRoutes bool
	// Seed seeds the subscribe sample, and the loss and jitter of links.
	Seed uint64
	// ReadyTimeout bounds each wait before time 0.
	ReadyTimeout time.Duration
	// CPULoad is the number of busy processes that compete with the relays from time 0.
	CPULoad int
	// ProfiledRelays names the relays whose pprof profiles are saved.
	ProfiledRelays []string

	// HasDedicatedPublishers gives each publisher its own connection, and DedicatedSubscriberShare that fraction of the subscribers.
	HasDedicatedPublishers   bool
	DedicatedSubscriberShare float64
	// ControlPath, if set, is a Unix socket that accepts a ControlRequest from time 0. All hosts of a run must have one, or none.
	ControlPath string
	// RelayEnvironment holds further variables of the relays, as NAME=VALUE.
	RelayEnvironment []string

	// RelayNice is added to the nice value of relays, so that they delay neither
	// the emulated network nor the clients that measure them.
	RelayNice int
	// PinRelays restricts each relay to one core. On saturated cores it took about 30% off the p99 of a storm of ends. It is
	// off because a pinned relay cannot avoid other load; use it on an otherwise idle machine. See journal/lab-overhead.md.
	PinRelays bool

	// Hosts is empty for a run on one machine.
	Hosts     []netip.AddrPort
	HostIndex int
	// ExpectsHostFaults records when hosts are lost or partitioned from outside, and has the run checked with those times.
	// Without it, such a fault fails the run. See journal/lab-host-faults.md.
	ExpectsHostFaults bool
	// AuthorityDirectory holds ca.crt and ca.key. If it is empty, the run creates a CA.
	AuthorityDirectory string
}

func (o *Options) getHostCount() int { return max(len(o.Hosts), 1) }

func (o *Options) getLauncher(spec RelaySpec) Launcher {
	if spec.Build == trace.OldBuild {
		return o.OldLauncher
	}
	return o.Launchers[spec.Version]
}

func (o *Options) validateOptions(workload *trace.Trace) error {
	for _, name := range o.ProfiledRelays {
		if workload.FindRelay(name) < 0 {
			return fmt.Errorf("--profile %q names no relay of the trace", name)
		}
	}
	switch {
	case o.OldLauncher == nil && workload.HasOldBuild():
		return fmt.Errorf("the trace has relays with build %q; pass --old-binary", trace.OldBuild)
	case o.SubscribeSample != nil && !(*o.SubscribeSample >= 0 && *o.SubscribeSample <= 1):
		return fmt.Errorf("--subscribe-sample is %v, expected 0 to 1", *o.SubscribeSample)
	case !(o.DedicatedSubscriberShare >= 0 && o.DedicatedSubscriberShare <= 1):
		return fmt.Errorf("--dedicated-subscribers is %v, expected 0 to 1", o.DedicatedSubscriberShare)
	case o.HasDedicatedPublishers && workload.Clients == trace.GoClients:
		return fmt.Errorf("--dedicated-publishers does not apply to clients %q", workload.Clients)
	case o.Frames.Bytes < MinFrameBytes || o.Frames.Bytes > maxFrameBytes:
		return fmt.Errorf("--frame-bytes is %d, expected %d to %d", o.Frames.Bytes, MinFrameBytes, maxFrameBytes)
	case o.Frames.Interval < time.Millisecond:
		return fmt.Errorf("--frame-interval is %v, expected at least 1ms", o.Frames.Interval)
	case o.Frames.GroupSize < 1:
		return fmt.Errorf("--group-size is %d, expected at least 1", o.Frames.GroupSize)
	case o.CPULoad < 0 || o.RelayNice < 0:
		return fmt.Errorf("--cpu-load is %d and --relay-nice is %d, expected no negative value", o.CPULoad, o.RelayNice)
	case o.HostIndex < 0 || o.HostIndex >= o.getHostCount():
		return fmt.Errorf("--host-index is %d, expected 0 to %d", o.HostIndex, o.getHostCount()-1)
	case len(o.Hosts) > len(workload.Relays):
		return fmt.Errorf("--hosts lists %d hosts for %d relays", len(o.Hosts), len(workload.Relays))
	case len(o.Hosts) > 1 && o.AuthorityDirectory == "":
		return errors.New("--hosts needs --ca-directory with the same CA on every host; create it with `relaymesh cert ca`")
	case o.ExpectsHostFaults && len(o.Hosts) < 2:
		return errors.New("--host-faults needs --hosts with at least two hosts")
	case o.ExpectsHostFaults && slices.ContainsFunc(workload.Events, func(event trace.Event) bool { return event.Type == trace.Cut }):
		return errors.New("--host-faults does not apply to a trace with cut events, since the end of a partition would count as their heal")
	case workload.Clients == trace.GoClients:
		return validateGoPublishers(workload)
	}
	return nil
}
