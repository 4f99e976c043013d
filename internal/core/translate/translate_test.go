package translate_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
	v2 "github.com/relaymesh/relaymesh/internal/wire/v2"
)

// recordOutput returns a function that returns the sender's announce output since its last call.
func recordOutput(sender *nodetest.Endpoint) (takeOutput func() []byte) {
	var output []byte
	sender.OnAnnounce = func(data []byte) { output = append(output, data...) }
	return func() (taken []byte) {
		taken, output = output, nil
		return taken
	}
}

func encodeActive(path string, hops ...uint64) []byte {
	return v1.AppendAnnounce(nil, true, []byte(path), hops)
}

func encodeEnded(path string, hops ...uint64) []byte {
	return v1.AppendAnnounce(nil, false, []byte(path), hops)
}

func encodeEntry(messageType v2.Type, hops []uint64, id uint64, name string) []byte {
	var encoder v2.Encoder
	encoder.AppendEntry(messageType, hops, id, name, name != "")
	encoder.FinishMessage()
	return encoder.Output
}

func formatAlias(name string, id uint64) string { return fmt.Sprint(name, v1.AliasSeparator, id) }

// listClaims returns the chain of each claim of name, by publication ID.
func listClaims(r *nodetest.Relay, name string) map[uint64]chain.Chain {
	claims := map[uint64]chain.Chain{}
	for _, publication := range r.Table.Inspect([]byte(name)) {
		for _, claim := range publication.Claims {
			claims[publication.Publication] = claim.Hops
		}
	}
	return claims
}

func TestChainStaysWholeAcrossVersionsAndIsCutAtTheHopLimit(t *testing.T) {
	for _, versions := range []string{"1", "2", "12", "21", "1122"} {
		m := nodetest.NewMesh(t, chain.MaxHops+2)
		for index := range chain.MaxHops + 1 {
			m.AddLink(index, index+1, versions[index%len(versions)] == '1')
		}
		m.Relays[0].Publish("x")
		m.AdvanceTime(3 * time.Second)
		expected := chain.Chain{}
		for index, r := range m.Relays[1 : chain.MaxHops+1] {
			expected = append(expected, m.Relays[index].ID)
			require.Equal(t, expected, r.FindAnnounced("x").GetChain(), "versions %s", versions)
		}
		beyond := m.Relays[chain.MaxHops+1].Table.GetStatistics()
		require.Zero(t, beyond.RecordCount)
		require.Zero(t, beyond.Refusals, "the sender applies the limit")
	}
}

// newRerouteMesh returns a path of 4 relays, in which the link from relay 2 to relay 3 is recorded.
func newRerouteMesh(t *testing.T, isV1 bool) (m *nodetest.Mesh, takeOutput func() []byte) {
	m = nodetest.NewMesh(t, 4)
	m.AddLink(0, 1, !isV1)
	m.AddLink(1, 2, !isV1)
	takeOutput = recordOutput(m.AddLink(2, 3, isV1))
	m.AdvanceTime(time.Second)
	return m, takeOutput
}

func TestV1OutputToTheReleaseOfAStartARerouteALossAndAnEnd(t *testing.T) {
	m, takeOutput := newRerouteMesh(t, true)
	a, b, c := m.Relays[0], m.Relays[1], m.Relays[2]
	c.GetEndpoint(m.Relays[3]).ReconnectAsRelease()
	requireOutput := func(expected ...[]byte) {
		t.Helper()
		m.AdvanceTime(timing.EndDeferral + timing.Tick)
		require.Equal(t, slices.Concat(expected...), takeOutput())
	}
	a.Publish("x")
	id := a.FindAnnounced("x").ID
	requireOutput(encodeActive("x", id, a.ID, b.ID, c.ID))
	direct := m.AddLink(0, 2, false)
	requireOutput(encodeEnded("x", 0), encodeActive("x", id, a.ID, c.ID))
	c.GetEndpoint(b).Disconnect()
	direct.Disconnect()
	requireOutput() // The claim stays for as long as its lease.
	m.AdvanceTime(timing.Lease)
	requireOutput(encodeEnded("x"))
	direct.Reconnect()
	requireOutput(encodeActive("x", id, a.ID, c.ID))
	a.Unpublish("x")
	requireOutput(encodeEnded("x", id))
}

func TestRerouteIsOneMessageForAllNames(t *testing.T) {
	nodetest.RunVersions(t, func(t *testing.T, isV1 bool) {
		m, takeOutput := newRerouteMesh(t, isV1)
		a, b, c, names := m.Relays[0], m.Relays[1], m.Relays[2], nodetest.GenerateNames(0, 100)
		a.Publish(names...)
		m.AdvanceTime(time.Second)
		takeOutput()
		m.AddLink(0, 2, false)
		m.AdvanceTime(time.Second)

		var expected v2.Encoder
		if expected.AppendMove(uint64(chain.Chain{a.ID, b.ID}.ComputeKey()), []uint64{a.ID, c.ID}); isV1 {
			expected.Output = v2.AppendWrapped(nil, expected.Output)
		}
		require.Equal(t, expected.Output, takeOutput())
		for _, name := range names {
			require.Equal(t, chain.Chain{a.ID, c.ID}, m.Relays[3].FindAnnounced(name).GetChain())
		}
	})
}

func TestReconnectionSendsOnlyTheMissedNamesWithoutARequest(t *testing.T) {
	nodetest.RunVersions(t, func(t *testing.T, isV1 bool) {
		const knownCount = 5000
		m := nodetest.NewPath(t, 2, isV1)
		origin, edge := m.Relays[0], m.Relays[1]
		link := origin.GetEndpoint(edge)
		origin.Publish(nodetest.GenerateNames(0, knownCount)...)
		link.Disconnect()
		origin.Publish("missed")
		m.AdvanceTime(timing.NewPublicationAge + timing.Tick)
		takeOutput, takeRequests := recordOutput(link), recordOutput(link.Remote)
		link.Reconnect()
		m.AdvanceTime(time.Second)

		output := string(takeOutput())
		require.Equal(t, []int{0, 1}, []int{strings.Count(output, "camera"), strings.Count(output, "missed")})
		require.Less(t, len(output), 3*knownCount)
		require.Empty(t, takeRequests())
		require.Equal(t, knownCount+1, edge.Table.GetStatistics().RoutedCount)
	})
}

func TestV2SendsTheReleaseANameThatItAsksFor(t *testing.T) {
	m := nodetest.NewPath(t, 2, false)
	origin, edge := m.Relays[0], m.Relays[1]
	link := origin.GetEndpoint(edge)
	origin.Publish("known")
	link.Disconnect()
	origin.Publish("missed")
	m.AdvanceTime(timing.NewPublicationAge + timing.Tick)
	takeOutput, takeRequests := recordOutput(link), recordOutput(link.Remote)
	link.ReconnectAsRelease()
	m.AdvanceTime(time.Second)

	require.Equal(t, encodeEntry(v2.TypeNeed, []uint64{origin.ID}, origin.FindAnnounced("missed").ID, ""), takeRequests())
	output := string(takeOutput())
	require.Equal(t, []int{0, 1}, []int{strings.Count(output, "known"), strings.Count(output, "missed")})
	require.Equal(t, 2, edge.Table.GetStatistics().RoutedCount)
}

func TestV1SendsASecondPublicationUnderAnAliasUntilItsEnd(t *testing.T) {
	m := nodetest.NewPath(t, 2, true)
	origin, name := m.Relays[0], strings.Repeat("x", v1.MaxNameBytes)
	takeOutput, second := recordOutput(origin.GetEndpoint(m.Relays[1])), origin.AddPublisher()
	origin.Publish(name)
	second.Publish(name)
	m.AdvanceTime(time.Second)
	publications := origin.Table.Inspect([]byte(name))
	firstID, secondID := publications[1].Publication, publications[0].Publication
	require.Equal(t, slices.Concat(encodeActive(name, firstID, origin.ID), encodeActive(formatAlias(name, secondID), secondID, origin.ID)), takeOutput())
	require.Len(t, listClaims(m.Relays[1], name), 2)

	origin.Unpublish(name)
	m.AdvanceTime(timing.EndDeferral + timing.Tick)
	require.Equal(t, encodeEnded(name, firstID), takeOutput())
	require.Equal(t, map[uint64]chain.Chain{secondID: {origin.ID}}, listClaims(m.Relays[1], name))
	second.Unpublish(name)
	m.AdvanceTime(timing.EndDeferral + timing.Tick)
	require.Equal(t, encodeEnded(formatAlias(name, secondID), secondID), takeOutput())
}

// newReceiver returns a relay, its peer's ID, and a function that gives it announce input from that peer.
func newReceiver(t *testing.T, isV1, isRelease bool) (r *nodetest.Relay, peerID uint64, receive func(data []byte)) {
	m := nodetest.NewPath(t, 2, isV1)
	if isRelease {
		m.Relays[0].GetEndpoint(m.Relays[1]).ReconnectAsRelease()
		m.AdvanceTime(time.Second)
	}
	return m.Relays[1], m.Relays[0].ID, func(data []byte) {
		m.Relays[1].GetEndpoint(m.Relays[0]).ReceiveAnnounce(data)
		m.RunUntilIdle()
	}
}

// runPeerBuilds runs test with a peer of this build, and with one that has the capabilities of 7e914c8.
func runPeerBuilds(t *testing.T, test func(t *testing.T, isRelease bool)) {
	t.Run("current", func(t *testing.T) { test(t, false) })
	t.Run("release", func(t *testing.T) { test(t, true) })
}

func TestV1InputOfTheReleaseKeepsOneClaimPerPath(t *testing.T) {
	r, peerID, receive := newReceiver(t, true, true)
	direct, indirect := chain.Chain{peerID}, chain.Chain{9, peerID}
	for index, step := range []struct {
		input    []byte
		expected map[uint64]chain.Chain
	}{
		{encodeActive("x", 1, peerID), map[uint64]chain.Chain{1: direct}},
		{encodeActive(formatAlias("x", 2), 2, 9, peerID), map[uint64]chain.Chain{1: direct, 2: indirect}},
		{slices.Concat(encodeEnded("x", 0), encodeActive("x", 3, peerID)), map[uint64]chain.Chain{3: direct, 2: indirect}},
		{encodeEnded("x"), map[uint64]chain.Chain{2: indirect}},
		{encodeActive("x", 1, peerID), map[uint64]chain.Chain{1: direct, 2: indirect}},
		{encodeEnded(formatAlias("x", 2)), map[uint64]chain.Chain{1: direct}},
		{encodeEnded("x", 1), map[uint64]chain.Chain{}},
		{encodeActive("x", 1, peerID), map[uint64]chain.Chain{}}, // An end is final.
	} {
		receive(step.input)
		require.Equal(t, step.expected, listClaims(r, "x"), "step %d", index)
	}
}

func TestSplitV1ReplacementIsNoLoss(t *testing.T) {
	runPeerBuilds(t, func(t *testing.T, isRelease bool) {
		r, peerID, receive := newReceiver(t, true, isRelease)
		receive(encodeActive("x", 1, 9, peerID))
		for _, value := range slices.Concat(encodeEnded("x", 0), encodeActive("x", 1, 9, 8, peerID)) {
			receive([]byte{value})
			require.Len(t, listClaims(r, "x"), 1)
		}
		require.Equal(t, chain.Chain{9, 8, peerID}, listClaims(r, "x")[1])
	})
}

func TestClaimsOfOneOriginOnSeveralChainsAreNotMerged(t *testing.T) {
	runPeerBuilds(t, func(t *testing.T, isRelease bool) {
		r, peerID, receive := newReceiver(t, true, isRelease)
		receive(slices.Concat(encodeActive("x", 1, 9, 7, peerID), encodeActive("y", 1, 9, 8, peerID)))
		require.Equal(t, []chain.Chain{{9, 7, peerID}, {9, 8, peerID}}, []chain.Chain{listClaims(r, "x")[1], listClaims(r, "y")[1]})
	})
}

func TestInvalidReplacementIsRefusedAndWithdrawsTheClaim(t *testing.T) {
	runPeerBuilds(t, func(t *testing.T, isRelease bool) {
		nodetest.RunVersions(t, func(t *testing.T, isV1 bool) {
			r, peerID, receive := newReceiver(t, isV1, isRelease)
			receiveClaim := func(hops ...uint64) {
				if isV1 {
					receive(encodeActive("x", append([]uint64{1}, hops...)...))
				} else {
					receive(encodeEntry(v2.TypeClaim, hops, 1, "x"))
				}
			}
			for _, test := range []struct {
				hops     []uint64
				expected claims.Refusal
			}{
				{[]uint64{9, r.ID, peerID}, claims.RefusalLoop},
				{[]uint64{9, 0, peerID}, claims.RefusalLoop},
				{[]uint64{9, 8}, claims.RefusalSender},
				{[]uint64{9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, peerID}, claims.RefusalTooLong},
			} {
				receiveClaim(9, peerID)
				require.Len(t, listClaims(r, "x"), 1)
				expected := r.Table.GetStatistics().Refusals
				expected[test.expected]++
				receiveClaim(test.hops...)
				require.Empty(t, listClaims(r, "x"), "hops %v", test.hops)
				require.Equal(t, expected, r.Table.GetStatistics().Refusals, "hops %v", test.hops)
			}
		})
	})
}

// One foreign publication has one ID, and a different origin for each external relay at which its chain begins.
func TestPublicationWithTwoOriginsSurvivesTheLossOfEither(t *testing.T) {
	nodetest.RunVersions(t, func(t *testing.T, isV1 bool) {
		for lostIndex := range 2 {
			m := nodetest.NewPath(t, 2, isV1)
			var peers []nodetest.ScriptedOrigin
			advanceTime := func() {
				for range 6 * time.Second / timing.Tick {
					for _, peer := range peers {
						peer.SendStamp()
					}
					m.AdvanceTime(timing.Tick)
				}
			}
			for _, externalID := range []uint64{10, 11} {
				peers = append(peers, m.Relays[0].AddScriptedOrigin(externalID, 5, "x"))
				advanceTime()
			}
			peers[lostIndex].Peer.Remove()
			peers = slices.Delete(peers, lostIndex, lostIndex+1)
			advanceTime()
			for index, r := range m.Relays {
				require.Equal(t, 1, r.CountAnnounced(), "relay %d, lostIndex %d", index, lostIndex)
				require.EqualValues(t, 1, r.Announcer.GetStatistics().StartCount, "relay %d, lostIndex %d", index, lostIndex)
				require.Equal(t, 11-lostIndex, int(r.FindAnnounced("x").GetChain()[0]), "relay %d", index)
			}
		}
	})
}
