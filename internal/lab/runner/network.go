//go:build linux

package runner

import (
	"fmt"
	"net/netip"
	"os"
	"runtime"

	"github.com/relaymesh/relaymesh/internal/lab/netem"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// The emulator needs enough threads for a storm: the kernel's work of delivering a packet to a relay runs on the
// emulator's thread. Without the privilege to raise its priority, each thread shares its core with that core's relays.
const coresPerShard, relaysPerShard = 2, 32

// network is this host's share of the links, emulated in a child process.
type network struct {
	*netem.Client
	process *process
	// links holds the links with a local end, with their current properties. Indexes are the emulator's.
	links       []trace.Link
	isCut       [][2]bool
	indexByLink map[int]int // By index into the trace's Links.
}

func convertProperties(properties trace.LinkProperties, isCut bool) netem.Properties {
	return netem.Properties{Delay: properties.Delay, Jitter: properties.Jitter, Loss: properties.Loss, MbitPerSecond: properties.MbitPerSecond, IsCut: isCut}
}

// configureLinks returns the emulator's links. A link between two hosts has a
// fixed port at each, which both derive from the trace.
func (r *run) configureLinks(n *network) ([]netem.Link, error) {
	var links []netem.Link
	portCounts := make([]int, len(r.options.Hosts))
	for relay := range r.publicAddresses {
		portCounts[r.plan.hostByRelay[relay]] += 2
	}
	for linkIndex, link := range r.plan.Links {
		emulated := netem.Link{Properties: convertProperties(link.LinkProperties, false)}
		for endIndex, relay := range []int{link.A, link.B} {
			end := netem.End{IsRemote: !r.plan.isLocal(relay)}
			if host := r.plan.hostByRelay[relay]; r.plan.hostByRelay[link.A] != r.plan.hostByRelay[link.B] {
				portCounts[host]++
				address := r.options.Hosts[host]
				port := int(address.Port()) + portCounts[host]
				if port >= hostPortLimit {
					return nil, fmt.Errorf("host %s has more links to other hosts than ports below %d; give it a lower port", address, hostPortLimit)
				}
				end.Socket = netip.AddrPortFrom(address.Addr(), uint16(port))
			}
			if local := r.relays[relay]; local != nil {
				end.Relay = r.options.getLauncher(local.spec).GetLinkAddress(local.spec)
			}
			emulated.Ends[endIndex] = end
		}
		if r.plan.isLocal(link.A) || r.plan.isLocal(link.B) {
			n.indexByLink[linkIndex] = len(links)
			n.links, n.isCut, links = append(n.links, link), append(n.isCut, [2]bool{}), append(links, emulated)
		}
	}
	return links, nil
}

// startNetwork starts the emulator and gives each local relay its peers and their policy.
func (r *run) startNetwork(parent *spawner) (*network, error) {
	n := &network{indexByLink: map[int]int{}}
	links, err := r.configureLinks(n)
	if err != nil {
		return nil, err
	}
	shardCount := max(1, min(max(runtime.NumCPU()/coresPerShard, len(r.plan.localRelays)/relaysPerShard), len(links)/16))
	command := r.options.BuildWorkerCommand(WorkerEmulator)
	// Spare Ps keep the runtime from taking a shard's P during a system call.
	command.Env, command.Stderr = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", 2*shardCount+1)), os.Stderr
	requests, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	responses, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if n.process, err = parent.startProcess(command, 0); err != nil {
		return nil, err
	}
	config := netem.Config{Links: links, ShardCount: shardCount, Seed: r.options.Seed + uint64(r.options.HostIndex)}
	if n.Client, err = netem.NewClient(requests, responses, config); err != nil {
		n.process.killAndWait()
		return nil, err
	}
	for index, link := range n.links {
		for endIndex, relay := range []int{link.A, link.B} {
			if local := r.relays[relay]; local != nil {
				local.spec.Peers = append(local.spec.Peers, n.Addresses[index][endIndex])
				peerName := r.plan.relayNames[link.A+link.B-relay]
				if link.Cost > 0 {
					local.spec.PeerCosts[peerName] = link.Cost
				}
				if link.IsBackup {
					local.spec.BackupPeers = append(local.spec.BackupPeers, peerName)
				}
			}
		}
	}
	return n, nil
}

// applyEvents applies cut, heal and impair events.
func (n *network) applyEvents(events []*trace.Event) error {
	var updates []netem.Update
	for _, event := range events {
		index := n.indexByLink[event.Link]
		link := &n.links[index]
		if event.Type == trace.Impair {
			link.LinkProperties = event.Impairment.ApplyTo(link.LinkProperties)
		}
		for endIndex, sender := range []int{link.A, link.B} {
			if event.Type != trace.Impair && (!event.OneWay || sender == event.A) {
				n.isCut[index][endIndex] = event.Type == trace.Cut
			}
			updates = append(updates, netem.Update{
				Direction:  netem.Direction{LinkIndex: index, EndIndex: endIndex},
				Properties: convertProperties(link.LinkProperties, n.isCut[index][endIndex]),
			})
		}
	}
	return n.ApplyUpdates(updates)
}
