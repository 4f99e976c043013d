package announceid_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/announce"
	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/wire/announceid"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// decodeEvents returns "+NAME HOPS" and "-NAME" for the messages of data, and accepts each start.
func decodeEvents(decoder *announceid.Decoder, data []byte) (events []string, err error) {
	var message v1.Announce
	for len(data) > 0 {
		change, byteCount, err := decoder.ParseMessage(data, &message)
		if err != nil {
			return events, err
		}
		if data = data[byteCount:]; change == announceid.ChangeRestart || change == announceid.ChangeAnnounce && !message.Active {
			events = append(events, "-"+string(message.Suffix))
		}
		if change != announceid.ChangeNone && message.Active {
			events = append(events, fmt.Sprintf("+%s %d", message.Suffix, message.Hops))
			decoder.FinishStart(&message, true)
		}
	}
	return events, nil
}

// Two watchers that read at the same times, through starts, ends, takeovers and moves, must differ only in their encoding.
func TestWatcherSaysTheSameInBothVersions(t *testing.T) {
	m, random := nodetest.NewMesh(t, 1), rand.New(rand.NewPCG(1, 2))
	r, encoder, decoder := m.Relays[0], &announceid.Encoder{Version: v1.Lite06}, &announceid.Decoder{Version: v1.Lite06}
	plain := r.AddWatcher("")
	numbered := r.AddCustomWatcher(announce.WatcherConfig{Encoder: encoder.NewSource(""), Wake: func() {}})
	publishers, eventCount := []*nodetest.Publisher{r.Publisher, r.AddPublisher(), r.AddPublisher()}, 0
	for range 3000 {
		name, session := fmt.Append(nil, random.IntN(12)), publishers[random.IntN(len(publishers))].Session
		if !session.Unpublish(name) {
			require.NoError(t, session.Publish(name, 1+random.Uint64N(2)))
		}
		if m.AdvanceTime(time.Duration(random.IntN(3)) * 100 * time.Millisecond); random.IntN(8) > 0 {
			continue
		}
		var expected []string
		for _, message := range nodetest.DecodeAnnouncements(t, plain.AppendOutput(nil, 1<<20)) {
			if expected = append(expected, "-"+string(message.Suffix)); message.Active {
				expected[len(expected)-1] = fmt.Sprintf("+%s %d", message.Suffix, message.Hops)
			}
		}
		actual, err := decodeEvents(decoder, encoder.PrependOK(numbered.AppendOutput(nil, 1<<20), r.Table.GetRelayID(), false))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		eventCount += len(actual)
	}
	require.Greater(t, eventCount, 1000)
}

func TestEndsCiteTheirStartsWhateverTheIndexes(t *testing.T) {
	random, source := rand.New(rand.NewPCG(3, 4)), (&announceid.Encoder{Version: v1.Lite06}).NewSource("")
	expectedIDs, startCount := map[uint32]uint64{}, uint64(0)
	for range 20_000 {
		index := random.Uint32N(1 << random.IntN(14))
		if id, isStarted := expectedIDs[index]; !isStarted {
			source.AppendStart(nil, index, "", []uint64{1})
			expectedIDs[index], startCount = startCount, startCount+1
		} else {
			delete(expectedIDs, index)
			require.Equal(t, v1.AppendAnnounceEnd(nil, id), source.AppendEnd(nil, index, "", nil))
		}
	}
	for _, index := range slices.Sorted(maps.Keys(expectedIDs)) {
		require.Equal(t, v1.AppendAnnounceEnd(nil, expectedIDs[index]), source.AppendEnd(nil, index, "", nil))
	}
}

func TestAnnounceOKWaitsForTheFirstStartsAndCountsThem(t *testing.T) {
	for version, expected := range map[v1.Version][]byte{
		v1.Lite05: v1.AppendAnnounce([]byte{2, 9, 1}, true, []byte("room/a"), []uint64{4}),
		v1.Lite06: v1.AppendAnnounceStart([]byte{2, 9, 1}, "room/a", []uint64{4}),
	} {
		encoder := announceid.Encoder{Version: version}
		require.Empty(t, encoder.PrependOK(nil, 9, true))
		require.Equal(t, expected, encoder.PrependOK(encoder.NewSource("room").AppendStart(nil, 0, "a", []uint64{4, 9}), 9, true))
		require.Empty(t, encoder.PrependOK(nil, 9, false))
	}
}

var exampleStream = []byte{2, 9, 0, v1.AnnounceStart, 5, 1, 'a', 0, 0, 0, v1.AnnounceUpdate, 5, 0, 1, 7, 0, 0, v1.AnnounceEnd, 1, 0}

func TestUpdateWithAnotherFirstHopIsARestart(t *testing.T) {
	actual, err := decodeEvents(&announceid.Decoder{Version: v1.Lite06}, exampleStream)
	require.NoError(t, err)
	require.Equal(t, []string{"+a [9]", "-a", "+a [7 9]", "-a"}, actual)
}

func FuzzDecoder(f *testing.F) {
	f.Add(exampleStream)
	f.Fuzz(func(t *testing.T, input []byte) {
		events, _ := decodeEvents(&announceid.Decoder{Version: v1.Lite06}, input)
		liveCount := 0
		for _, event := range events {
			if liveCount++; event[0] == '-' {
				liveCount -= 2
			}
			require.GreaterOrEqual(t, liveCount, 0, "an end has no start")
		}
	})
}
