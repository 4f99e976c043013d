//go:build linux

// Command bound measures lower bounds on the steady CPU time and the memory of the production
// scenario. It replaces each relay with a forwarder, on the same graph without loss, and all
// observers with one more. Run it inside the module. journal/steady-cpu.md has the results.
package main

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/alecthomas/kong"

	"github.com/relaymesh/relaymesh/internal/lab/netem"
	"github.com/relaymesh/relaymesh/internal/lab/runner"
	"github.com/relaymesh/relaymesh/internal/lab/scenario"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

const (
	relayNice              = 10
	observerProcessorCount = 4
	warmUp, duration       = 8 * time.Second, 5 * time.Second
)

type options struct {
	QUIC              bool          `name:"quic" help:"Use the peer transport instead of plain UDP."`
	HeartbeatInterval time.Duration `default:"250ms" help:"Time between two heartbeats on a link."`
	EventsPerSecond   float64       `default:"40" help:"Starts and ends in the whole mesh."`
	TableBytes        int           `help:"Resident bytes that each forwarder allocates."`
}

func main() {
	var flags options
	kong.Parse(&flags).FatalIfErrorf(flags.runMesh())
}

func getAddress(index int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 63, byte(1 + index/250), byte(1 + index%250)}), 9000)
}

// listTreeLinks marks the links of a minimum spanning tree by delay.
func listTreeLinks(workload *trace.Trace) []bool {
	isReached, isInTree := make([]bool, len(workload.Relays)), make([]bool, len(workload.Links))
	isReached[0] = true
	for range len(workload.Relays) - 1 {
		best := -1
		for index, link := range workload.Links {
			if isReached[link.A] != isReached[link.B] && (best < 0 || link.Delay < workload.Links[best].Delay) {
				best = index
			}
		}
		isInTree[best], isReached[workload.Links[best].A], isReached[workload.Links[best].B] = true, true, true
	}
	return isInTree
}

func startEmulator(workload *trace.Trace) (*netem.Emulator, error) {
	config := netem.Config{ShardCount: max(runtime.NumCPU()/2, 1)}
	socket := netip.MustParseAddrPort("127.63.0.1:0")
	for _, link := range workload.Links {
		config.Links = append(config.Links, netem.Link{
			Ends:       [2]netem.End{{Socket: socket, Relay: getAddress(link.A)}, {Socket: socket, Relay: getAddress(link.B)}},
			Properties: netem.Properties{Delay: link.Delay, Jitter: link.Jitter, MbitPerSecond: link.MbitPerSecond},
		})
	}
	return netem.Start(config)
}

// buildCommands returns the command of each relay's forwarder, followed by that of the observers.
func (o *options) buildCommands(binary string, workload *trace.Trace, linkAddresses [][2]netip.AddrPort) (commands []*exec.Cmd) {
	relayCount := len(workload.Relays)
	addFlag := func(index int, name string, value any) {
		commands[index].Args = append(commands[index].Args, fmt.Sprintf("--%s=%v", name, value))
	}
	for index := range relayCount + 1 {
		command := exec.Command(binary)
		command.Stderr, command.Env, commands = os.Stderr, []string{"GOMAXPROCS=1", "GOGC=50"}, append(commands, command)
		addFlag(index, "quic", o.QUIC)
		addFlag(index, "listen", getAddress(index))
		addFlag(index, "heartbeat-interval", o.HeartbeatInterval)
	}
	commands[relayCount].Env = []string{fmt.Sprint("GOMAXPROCS=", observerProcessorCount)}
	for index := range relayCount {
		addFlag(index, "dial", getAddress(relayCount))
		addFlag(index, "forward", getAddress(relayCount))
		addFlag(index, "events-per-second", o.EventsPerSecond/float64(relayCount))
		addFlag(index, "table-bytes", o.TableBytes)
	}
	for index, isInTree := range listTreeLinks(workload) {
		link := workload.Links[index]
		addFlag(link.A, "dial", linkAddresses[index][0])
		for endIndex, relay := range []int{link.A, link.B} {
			addFlag(relay, "heartbeat", linkAddresses[index][endIndex])
			if isInTree {
				addFlag(relay, "forward", linkAddresses[index][endIndex])
			}
		}
	}
	return commands
}

func (o *options) runMesh() error {
	workload, err := scenario.GenerateTrace("production", nil)
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "relaymesh-bound-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	binary := filepath.Join(directory, "forwarder")
	if output, err := exec.Command("go", "build", "-o", binary, "github.com/relaymesh/relaymesh/bench/bound/forwarder").CombinedOutput(); err != nil {
		return fmt.Errorf("build the forwarder: %w\n%s", err, output)
	}
	emulator, err := startEmulator(workload)
	if err != nil {
		return err
	}
	defer emulator.Close()
	group := runner.NewProcessGroup(relayNice)
	defer group.KillProcesses()
	for _, command := range o.buildCommands(binary, workload, emulator.GetAddresses()) {
		if _, err := group.StartProcess(command); err != nil {
			return err
		}
	}
	time.Sleep(warmUp)
	relayCount := len(workload.Relays)
	first := takeSample(group, emulator, relayCount)
	time.Sleep(duration)
	last := takeSample(group, emulator, relayCount)
	if slices.Contains(last.rssBytes, 0) {
		return errors.New("a forwarder has exited")
	}
	seconds := last.time.Sub(first.time).Seconds()
	fmt.Printf("forwarders %.2f cores, observers %.2f cores, %.1f link packets per forwarder and second, median RSS %.1f MiB\n",
		(last.relayCPUTime-first.relayCPUTime).Seconds()/seconds, (last.observerCPUTime-first.observerCPUTime).Seconds()/seconds,
		float64(last.packetCount-first.packetCount)/seconds/float64(relayCount), float64(last.rssBytes[relayCount/2])/(1<<20))
	return nil
}

type sample struct {
	time                          time.Time
	relayCPUTime, observerCPUTime time.Duration
	rssBytes                      []int64 // Sorted.
	packetCount                   uint64
}

func takeSample(group *runner.ProcessGroup, emulator *netem.Emulator, relayCount int) sample {
	taken := sample{time: time.Now()}
	for index := range relayCount + 1 {
		cpuTime, rssBytes := group.ReadUsage(index)
		if taken.rssBytes = append(taken.rssBytes, rssBytes); index < relayCount {
			taken.relayCPUTime += cpuTime
		} else {
			taken.observerCPUTime = cpuTime
		}
	}
	slices.Sort(taken.rssBytes)
	for _, directions := range emulator.GetStatistics().Links {
		taken.packetCount += directions[0].Packets + directions[1].Packets
	}
	return taken
}
