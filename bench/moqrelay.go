//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os/exec"
	"runtime"
	"time"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/lab/runner"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// moqLauncher runs moq-relay 0.17 as a cluster with static peers over raw QUIC.
type moqLauncher struct {
	executable     string
	extraArguments []string
	workload       *trace.Trace
}

// GetLinkAddress implements runner.Launcher. Peers and clients share one port.
func (moqLauncher) GetLinkAddress(spec runner.RelaySpec) netip.AddrPort { return spec.ClientAddress }

// selectDialedPeers returns the links of which this relay is the lower-named end.
// moq-relay keeps both sessions if both ends dial, and would send everything twice.
func (l moqLauncher) selectDialedPeers(spec runner.RelaySpec) []netip.AddrPort {
	var dialed []netip.AddrPort
	for index, neighbor := range listNeighbors(l.workload, spec.Name) {
		if spec.Name < neighbor {
			dialed = append(dialed, spec.Peers[index])
		}
	}
	return dialed
}

// BuildCommand implements runner.Launcher.
func (l moqLauncher) BuildCommand(spec runner.RelaySpec) (*exec.Cmd, error) {
	arguments := []string{
		// The lab sets GOMAXPROCS of relaymesh by the same rule.
		fmt.Sprint("TOKIO_WORKER_THREADS=", max(runtime.NumCPU()/len(l.workload.Relays), 1)),
		l.executable, "--log-level=warn", "--auth-public=**",
		"--listen", spec.ClientAddress.String(), "--internal-listen", spec.AdminAddress.String(),
		"--listen-tls-cert", spec.Files.Certificate, "--listen-tls-key", spec.Files.Key,
		"--connect-bind", netip.AddrPortFrom(spec.ClientAddress.Addr(), 0).String(),
		"--connect-websocket-enabled=false",
		"--connect-tls-insecure", // No certificate has the link emulator's address.
	}
	for _, peer := range l.selectDialedPeers(spec) {
		arguments = append(arguments, "--cluster-connect", "moql://"+peer.String())
	}
	return exec.Command("env", append(arguments, l.extraArguments...)...), nil
}

// ListPeers implements runner.Launcher. moq-relay names only the peers that it has dialed, so the
// result is errors.ErrUnsupported once those are connected. Every link has one dialer.
func (l moqLauncher) ListPeers(ctx context.Context, spec runner.RelaySpec) ([]admin.Peer, error) {
	connected, err := admin.FetchJSON[struct{ Nodes []struct{} }](ctx, spec.AdminAddress.String(), "/nodes")
	if err != nil {
		return nil, err
	}
	if expectedCount := len(l.selectDialedPeers(spec)); len(connected.Nodes) != expectedCount {
		return nil, fmt.Errorf("%d dialed peers are connected, expected %d", len(connected.Nodes), expectedCount)
	}
	return nil, errors.ErrUnsupported
}

type moqCommand struct {
	Flags         comparisonFlags `embed:"" set:"peer=moq" set:"relays=24" set:"names=2000" set:"burst=250"` //nolint:staticcheck // kong reads repeated tags.
	MoqRelay      string          `default:"moq-relay" help:"moq-relay 0.17 executable (bench/README.md has the command that builds it)."`
	MoqArguments  []string        `name:"moq-argument" sep:"none" placeholder:"ARGUMENT" help:"Additional argument of moq-relay (repeatable)."`
	PhaseDuration time.Duration   `default:"30s" help:"Time that moq-relay has for each burst."`
	WAN           bool            `name:"wan" help:"Emulate the delays and the 1% loss of the production scenario, instead of joining the relays directly."`
}

func (c *moqCommand) Run(ctx context.Context, settings *environment) error {
	if c.PhaseDuration < time.Second {
		return fmt.Errorf("--phase-duration is %v, expected at least 1s", c.PhaseDuration)
	}
	const startsTime = 8 * time.Second // As in comparison.toml.
	endsMS := (startsTime + c.PhaseDuration).Milliseconds()
	return c.Flags.compareSystems(ctx, settings, c.WAN, c.MoqRelay, system{
		name: "moq",
		overrides: []string{
			fmt.Sprint("events.ends.time_ms=", endsMS), fmt.Sprint("events.end_burst.time_ms=", endsMS),
			fmt.Sprint("duration_ms=", endsMS+c.PhaseDuration.Milliseconds()),
		},
		runTrace: func(ctx context.Context, workload *trace.Trace, directory string) error {
			return runLab(ctx, workload, directory, moqLauncher{c.MoqRelay, c.MoqArguments, workload}, c.WAN)
		},
	})
}
