package lease

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/wire/field"
)

func TestEvidenceFitsIntoACacheLine(t *testing.T) {
	require.LessOrEqual(t, int(unsafe.Sizeof(evidence{})), 64)
}

func TestStampTimesAreNeverLaterThanExactOnesAndHardlyEarlier(t *testing.T) {
	random, e := rand.New(rand.NewPCG(1, 2)), new(Table).resetEvidence(0)
	var expectedTimes [chain.MaxHops + 1]timing.Time
	for now := time.Minute; now < 4*time.Minute; now += timing.Time(random.Int64N(int64(timing.Tick))) {
		heardAt, hopCount := now-timing.Time(random.Int64N(int64(time.Second))), random.IntN(len(expectedTimes))
		e.recordStamp(heardAt, hopCount)
		for hops := range expectedTimes {
			if hops >= hopCount {
				expectedTimes[hops] = max(expectedTimes[hops], heardAt)
			}
			expected, actual := expectedTimes[hops], e.getStampTime(hops)
			if require.LessOrEqual(t, actual, expected); now-expected < timing.Lease {
				require.Less(t, expected-actual, stampResolution)
			}
		}
		require.Equal(t, expectedTimes[chain.MaxHops], e.getStampTime(chain.MaxHops))
	}
}

func TestStampFieldsOfEachLengthAreDecoded(t *testing.T) {
	values := []uint64{0, 127, 128, 16383, 16384, 200_000}
	for _, position := range values {
		for _, version := range values {
			for _, age := range values {
				suffix := []byte{0xff, 0xff, 0xff, 0xff, 0xff}
				r := field.Reader{Rest: append(binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(nil, position), version), age), suffix...)}
				actualPosition, actualVersion, actualAge := readStampFields(&r)
				require.Equal(t, []uint64{position, version, age}, []uint64{actualPosition, actualVersion, actualAge})
				require.Equal(t, field.Reader{Rest: suffix}, r)
			}
		}
	}
}
