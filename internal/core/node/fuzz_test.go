package node_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/link"
	"github.com/relaymesh/relaymesh/internal/core/node"
	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/wire/control"
	"github.com/relaymesh/relaymesh/internal/wire/field"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
	v2 "github.com/relaymesh/relaymesh/internal/wire/v2"
)

const (
	fuzzMaxBroadcasts = 12
	fuzzPeerCount     = 4
)

var fuzzNames = []string{"a", "a/b", "", strings.Repeat("n", v1.MaxNameBytes)}

// fuzzPeer is a link on which the node under test gets arbitrary input. The
// relay at its other end only decodes the node's output, and its own is discarded.
type fuzzPeer struct {
	*nodetest.Endpoint
	id              uint64
	isV1, hasLeases bool
	activePaths     map[string]bool
}

// fuzzRun interprets the fuzzer's input as operations. Some pass raw bytes, and others
// well-formed messages with arbitrary fields, which reach deeper states.
type fuzzRun struct {
	*nodetest.Relay
	t     *testing.T
	input []byte
	mesh  *nodetest.Mesh
	peers []*fuzzPeer

	watcher, slowWatcher         *nodetest.Watcher
	activePaths, slowActivePaths map[string]bool
}

func (r *fuzzRun) takeBytes(count int) []byte {
	taken := r.input[:min(count, len(r.input))]
	r.input = r.input[len(taken):]
	return taken
}

func (r *fuzzRun) takeNumber(limit int) int {
	if taken := r.takeBytes(1); len(taken) > 0 {
		return int(taken[0]) % limit
	}
	return 0
}

func takeChoice[Value any](r *fuzzRun, choices ...Value) Value {
	return choices[r.takeNumber(len(choices))]
}

func (r *fuzzRun) takeFlag() bool { return r.takeNumber(2) == 1 }

func (r *fuzzRun) takeName() []byte { return []byte(takeChoice(r, fuzzNames...)) }

// takePublication returns a new ID, or that of a record, which may be local.
func (r *fuzzRun) takePublication(name []byte) uint64 {
	ids := []uint64{1, 2, 3, 1<<53 - 1<<12, v1.MaxVarint}
	for _, state := range r.Table.Inspect(name) {
		ids = append(ids, state.Publication)
	}
	return takeChoice(r, ids...)
}

func (r *fuzzRun) takeRelayID() uint64 {
	return takeChoice(r, 0, 1, 1, 2, r.ID, r.peers[0].id, r.peers[1].id, r.peers[2].id)
}

// takeHops returns a chain without its sender. It may have a loop, an ID of 0 or too many hops.
func (r *fuzzRun) takeHops() (hops chain.Chain) {
	firstID := r.takeRelayID()
	for offset := range takeChoice[uint64](r, 0, 0, 1, 1, 2, 14, 15, 16) {
		hops = append(hops, firstID+10*offset)
	}
	return hops
}

func (r *fuzzRun) takeTime() timing.Time {
	return r.mesh.Now - takeChoice(r, 0, 0, 0, time.Second, 2900*time.Millisecond, time.Hour, -time.Hour)
}

func (r *fuzzRun) reconnectPeer(p *fuzzPeer) {
	p.Reconnect()
	clear(p.activePaths)
	var first control.Frame
	if p.hasLeases {
		first.Capabilities = control.CapabilityLeases
	}
	r.sendFrame(p, first)
}

func (r *fuzzRun) sendFrame(p *fuzzPeer, frame control.Frame) {
	frame.SentAt = max(r.takeTime(), 0)
	p.ReceiveControl(v1.AppendFrame(nil, control.AppendPayload(nil, &frame)))
}

func (r *fuzzRun) sendAnnouncement(p *fuzzPeer, hops []uint64) {
	name, kind := r.takeName(), r.takeNumber(8)
	id := r.takePublication(name)
	if hops = append(hops, p.id); p.isV1 {
		if r.takeNumber(4) == 0 {
			name = fmt.Appendf(name, "%s%d", v1.AliasSeparator, r.takePublication(name))
		}
		if hops = append([]uint64{id}, hops...); kind < 4 {
			hops = [][]uint64{nil, {0}, {id}, {id}}[kind]
		}
		p.ReceiveAnnounce(v1.AppendAnnounce(nil, kind >= 3, name, hops))
		return
	}
	var encoder v2.Encoder
	switch hasName := r.takeNumber(4) != 0; {
	case kind < 3:
		encoder.AppendEntry([]v2.Type{v2.TypeWithdraw, v2.TypeEnd, v2.TypeNeed}[kind], hops[:1], id, string(name), hasName)
	case kind == 3:
		encoder.AppendMove(uint64(r.takeHops().ComputeKey()), takeChoice(r, hops, nil))
	default:
		encoder.AppendEntry(v2.TypeClaim, hops, id, string(name), hasName)
	}
	encoder.FinishMessage()
	p.ReceiveAnnounce(encoder.Output)
}

// takeLeaseItem returns an item of one of the types of docs/wire-control.md.
func (r *fuzzRun) takeLeaseItem(offset int) []byte {
	item, valueOffset := field.BeginItem(nil, control.FirstLeaseType+uint64(offset))
	index, version := uint64(r.takeNumber(2)), takeChoice[uint64](r, 0, 1, 1, 2, 3, 4, 1<<63-1)
	switch offset {
	case 0: // Stamps.
		item = binary.AppendUvarint(binary.AppendVarint(item, r.takeTime().Microseconds()), index*chain.MaxHops+takeChoice[uint64](r, 0, 0, 1, 15))
		item = append(binary.AppendUvarint(item, version), 0)
	case 1, 5: // A binding, or a forgotten set.
		item = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(item, r.takeRelayID()), uint64(r.takeNumber(2)))
		item = binary.AppendUvarint(binary.AppendUvarint(item, index), version)
	default: // Changes, or a part of a snapshot.
		item = binary.AppendUvarint(binary.AppendUvarint(item, index), min(version, 1<<62))
		item = binary.AppendVarint(item, int64(min(r.takePublication(r.takeName()), 1<<53-1))<<2|takeChoice[int64](r, 0, 1, 1, 2, 3))
	}
	return field.FinishItem(item, valueOffset)
}

func (r *fuzzRun) sendMessage(p *fuzzPeer, items []byte) {
	payload := append(binary.AppendUvarint(nil, uint64(r.mesh.Now.Microseconds())), items...)
	p.ReceiveMessage(v1.AppendFrame(v1.AppendVarint(slices.Clone(link.MessagePrefix), 1<<30), payload))
}

func (r *fuzzRun) runOperation() {
	switch p := takeChoice(r, r.peers...); r.takeNumber(26) {
	case 0:
		takeChoice(r, p.ReceiveAnnounce, p.ReceiveControl, p.ReceiveMessage, func(items []byte) { r.sendMessage(p, items) })(r.takeBytes(r.takeNumber(32)))
	case 1, 2, 3, 4, 5, 6:
		hops := r.takeHops()
		r.sendAnnouncement(p, hops)
		r.sendFrame(p, control.Frame{Proofs: []control.Proof{{Key: hops.ComputeKey(), ProvenAt: r.takeTime(), HeardAt: r.takeTime()}}})
	case 7:
		r.sendAnnouncement(p, r.takeHops())
	case 8:
		r.sendFrame(p, control.Frame{
			AnnounceOffset: 1 << 10, BarrierOffset: uint64(r.takeNumber(256)), ConsumedOffset: uint64(r.takeNumber(256)) << 4, IsLinkSilent: r.takeFlag(),
			IsOverloaded: r.takeFlag(), Proofs: []control.Proof{{Key: r.takeHops().ComputeKey(), ProvenAt: r.mesh.Now, HeardAt: r.mesh.Now}},
		})
	case 9:
		key := append(r.takeHops(), takeChoice(r, r.peers...).id).ComputeKey()
		r.sendFrame(p, control.Frame{
			Subscriptions: []control.ProofSubscription{{Key: key, IsActive: r.takeFlag()}},
			Probes:        []control.Probe{{Key: takeChoice(r, key, chain.EmptyKey), RequiredAt: r.takeTime()}}[:r.takeNumber(2)],
		})
	case 10, 11, 12, 13:
		r.sendFrame(p, control.Frame{Distances: []control.Distance{{
			OriginID: r.takeRelayID(), Cost: uint32(r.takeNumber(256) * 257), Depth: takeChoice[uint8](r, 0, 1, 2, 19, 255), IsChild: r.takeFlag(),
			NeedsShortest: r.takeNumber(8) == 1, NeedsClaims: r.takeFlag(), IsDraining: r.takeNumber(8) == 1, HasNames: r.takeFlag(),
			ShortestDepth: takeChoice[uint8](r, 0, 0, 1, 16, 255),
		}}})
	case 14, 15, 16:
		r.sendFrame(p, control.Frame{LeaseItems: slices.Concat(r.takeLeaseItem(r.takeNumber(6)), r.takeLeaseItem(r.takeNumber(6)))})
	case 17:
		r.sendFrame(p, control.Frame{LeaseItems: slices.Concat(r.takeLeaseItem(1), r.takeLeaseItem(4), r.takeLeaseItem(0))})
	case 18:
		r.sendMessage(p, r.takeLeaseItem(0))
	case 19:
		_ = r.Session.Publish(r.takeName(), 0) // The table may be full.
	case 20:
		r.Session.Unpublish(r.takeName())
	case 21:
		r.reconnectPeer(p)
	case 22:
		r.Announcer.SetSubscribed(string(r.takeName()), r.takeFlag())
	case 23, 24:
		r.advanceTicks(takeChoice(r, 1, 1, 1, 2, 5, 12, 45))
	default:
		if r.checkSlowWatcher(); r.takeNumber(32) == 31 && !r.Table.IsDraining() {
			r.Table.Drain()
		}
	}
}

func (r *fuzzRun) advanceTicks(tickCount int) {
	for range tickCount {
		r.mesh.AdvanceTime(timing.Tick)
		r.checkWatcher()
	}
}

// checkAnnouncements requires canonical v1 messages that alternate for each path, and chains that obey promise 4.
func (r *fuzzRun) checkAnnouncements(output []byte, activePaths map[string]bool, receiverID uint64, maxHopCount int) {
	var canonical []byte
	for _, message := range nodetest.DecodeAnnouncements(r.t, output) {
		name, _, _ := bytes.Cut(message.Suffix, []byte(v1.AliasSeparator))
		require.NoError(r.t, v1.CheckName(name))
		require.NotEqual(r.t, activePaths[string(message.Suffix)], message.Active, "path %q", message.Suffix)
		activePaths[string(message.Suffix)], canonical = message.Active, v1.AppendAnnounce(canonical, message.Active, message.Suffix, message.Hops)
		if len(message.Hops) > 1 {
			relays := message.Hops[1:]
			require.LessOrEqual(r.t, len(relays), maxHopCount)
			require.NotContains(r.t, relays, receiverID)
			require.Len(r.t, slices.Compact(slices.Sorted(slices.Values(relays))), len(relays))
		}
	}
	require.Equal(r.t, canonical, output)
}

// checkSlowWatcher allows starts to be missing, since they wait for evidence after a late end.
func (r *fuzzRun) checkSlowWatcher() {
	r.checkAnnouncements(r.slowWatcher.AppendOutput(nil, 1<<30), r.slowActivePaths, 0, chain.MaxHops+1)
	for name, isActive := range r.slowActivePaths {
		require.True(r.t, !isActive || r.FindAnnounced(name) != nil, "name %q", name)
	}
}

func (r *fuzzRun) checkWatcher() {
	r.checkAnnouncements(r.watcher.AppendOutput(nil, 1<<30), r.activePaths, 0, chain.MaxHops+1)
	for _, name := range fuzzNames {
		require.Equal(r.t, r.FindAnnounced(name) != nil, r.activePaths[name], "name %q", name)
	}
}

func startFuzzRun(t *testing.T, input []byte) *fuzzRun {
	r := &fuzzRun{t: t, mesh: nodetest.NewMesh(t, fuzzPeerCount), activePaths: map[string]bool{}, slowActivePaths: map[string]bool{}}
	r.Relay = r.mesh.AddRelay(node.Config{MaxBroadcasts: fuzzMaxBroadcasts})
	r.watcher, r.slowWatcher = r.AddWatcher(""), r.AddWatcher("")
	r.advanceTicks(20)
	for index, decoder := range r.mesh.Relays[:fuzzPeerCount] {
		p := &fuzzPeer{id: decoder.ID, isV1: index%2 == 0, hasLeases: index != 2, activePaths: map[string]bool{}}
		p.Endpoint, r.peers = r.mesh.AddLink(fuzzPeerCount, index, p.isV1), append(r.peers, p)
		p.OnClose, p.Remote.DiscardsOutput = func(error) {}, true
		if p.isV1 {
			p.OnAnnounce = func(output []byte) { r.checkAnnouncements(output, p.activePaths, p.id, chain.MaxHops) }
		}
		r.reconnectPeer(p)
	}
	r.input = input
	return r
}

// FuzzNode checks that no input of a peer panics, exceeds the table's limit, leaks
// state, or makes the node send anything that another peer or a subscriber refuses.
func FuzzNode(f *testing.F) {
	for seed := range byte(200) {
		input := make([]byte, 8*int(seed))
		_, _ = rand.NewChaCha8([32]byte{seed}).Read(input)
		f.Add(input)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		r := startFuzzRun(t, input)
		for len(r.input) > 0 {
			r.runOperation()
			r.mesh.RunUntilIdle()
			r.checkWatcher()
			statistics := r.Table.GetStatistics()
			require.LessOrEqual(t, statistics.RecordCount-statistics.TombstoneCount-statistics.UncountedCount, fuzzMaxBroadcasts)
			require.LessOrEqual(t, statistics.RecordCount-statistics.TombstoneCount, 4*fuzzMaxBroadcasts)
			for _, p := range r.peers {
				if p.Link.IsClosed() {
					r.reconnectPeer(p)
				}
			}
		}
		for _, decoder := range r.mesh.Relays[:fuzzPeerCount] {
			refusals := decoder.Table.GetStatistics().Refusals
			refusals[claims.RefusalEnded] = 0
			require.Zero(t, refusals)
			decoder.GetEndpoint(r.Relay).Disconnect()
		}
		r.Session.Close()
		r.advanceTicks(int(3 * timing.Retention / timing.Tick))
		remaining := r.Table.GetStatistics()
		require.Zero(t, remaining.RecordCount|remaining.ChainCount|remaining.AnnouncedCount|remaining.TombstoneCount|remaining.UncountedCount|remaining.WaitingCount, "%+v", remaining)
		require.Equal(t, 1, r.Table.Leases.CountSets())
	})
}
