package control_test

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/wire/control"
	"github.com/relaymesh/relaymesh/internal/wire/field"
)

const (
	microsecond = time.Microsecond
	key         = 0x0102030405060708
	encodedKey  = "\x01\x02\x03\x04\x05\x06\x07\x08"
	header      = "\xe8\x07" + "\xac\x02" + "\x0a" + "\x07" + "\x01"
)

var (
	exampleFrame = control.Frame{
		SentAt: 1000 * microsecond, AnnounceOffset: 300, BarrierOffset: 290, ConsumedOffset: 7, IsLinkSilent: true,
		Proofs: []control.Proof{
			{Key: key, ProvenAt: 50 * microsecond, HeardAt: 40 * microsecond},
			{Key: key, ProvenAt: -2 * microsecond, HeardAt: -2 * microsecond},
		},
		Probes:        []control.Probe{{Key: key, RequiredAt: 997 * microsecond}},
		Subscriptions: []control.ProofSubscription{{Key: key, IsActive: true}},
		Distances:     []control.Distance{{OriginID: key, Cost: 128, Depth: 3, NeedsShortest: true, RequestAge: 9 * microsecond, NeedsClaims: true}},
	}
	exampleParts = []string{
		header,
		"\x01\x14" + encodedKey + "\x64\x13" + encodedKey + "\x67\x00",
		"\x02\x09" + encodedKey + "\x05",
		"\x03\x09" + encodedKey + "\x01",
		"\x04\x0d" + encodedKey + "\x80\x01\x03\x00\x01",
		"\x05\x04" + "\x00\x00\x01\x09",
	}
	examplePayload = strings.Join(exampleParts, "")
)

func parsePayload(t *testing.T, payload []byte) (frame control.Frame) {
	require.NoError(t, control.ParsePayload(payload, &frame))
	return frame
}

func TestExampleHasExpectedBytes(t *testing.T) {
	require.Equal(t, []byte(examplePayload), control.AppendPayload(nil, &exampleFrame))
	frame := parsePayload(t, []byte(examplePayload))
	require.Equal(t, exampleFrame, frame)

	require.NoError(t, control.ParsePayload([]byte(header), &frame))
	require.Equal(t, []byte(header), control.AppendPayload(nil, &frame), "a reused frame keeps no entries")
}

func TestNegotiatedItemsHaveExpectedBytes(t *testing.T) {
	const leaseItems = "\x10\x01\xff" + "\x01\x00"
	frame := control.Frame{
		Distances:    []control.Distance{{OriginID: key}, {OriginID: key, ShortestDepth: 4, HasNames: true, NeedsRepeat: true}},
		Capabilities: control.CapabilityLeases, IsOverloaded: true, LeaseItems: []byte(leaseItems),
	}
	const distance = encodedKey + "\x00\x00\x00\x00"
	payload := []byte("\x00\x00\x00\x00\x00" + "\x04\x18" + distance + distance + "\x05\x00" +
		"\x08\x05\x01\x04\x01\x00\x01" + "\x06\x01\x01" + "\x07\x00" + leaseItems)
	require.Equal(t, payload, control.AppendPayload(nil, &frame))
	require.Equal(t, frame, parsePayload(t, payload))
}

func TestPayloadMayEndOnlyBetweenItems(t *testing.T) {
	for partIndex, part := range exampleParts {
		for length := 1; length < len(part); length++ {
			payload := strings.Join(exampleParts[:partIndex], "") + part[:length]
			require.ErrorIs(t, control.ParsePayload([]byte(payload), new(control.Frame)), field.ErrMalformed, "%x", payload)
		}
		parsePayload(t, []byte(strings.Join(exampleParts[:partIndex+1], "")))
	}
}

func TestUnknownItemsAreSkipped(t *testing.T) {
	require.Equal(t, exampleFrame, parsePayload(t, []byte(header+"\x09\x03\x01\x07\x03"+"\x0e\x01\xff"+"\x0f\x00"+examplePayload[len(header):])))
}

func TestMalformedPayloadsAreRefused(t *testing.T) {
	const twoToThe56 = "\x80\x80\x80\x80\x80\x80\x80\x80\x01"
	for expected, payload := range map[string]string{
		"clock is truncated":         "",
		"clock is 72057594037927936": twoToThe56,
		"barrier distance is 2":      "\x00\x01\x02\x00\x00",
		"silence flag is 2":          "\x00\x00\x00\x00\x02",
		"length 65537 exceeds":       header + "\x05\x81\x80\x04",
		"chain key is truncated":     header + "\x01\x01\x00",
		"proof time is 3":            header + "\x01\x12" + encodedKey + twoToThe56 + "\x00",
		"subscription state is 2":    header + "\x03\x09" + encodedKey + "\x02",
		"cost is 536870912":          header + "\x04\x0d" + encodedKey + "\x80\x80\x80\x80\x02",
		"does not precede it":        header + "\x05\x04\x00\x01\x00\x00",
		"depth is 256":               header + "\x04\x0b" + encodedKey + "\x00\x80\x02",
	} {
		require.ErrorContains(t, control.ParsePayload([]byte(payload), new(control.Frame)), expected)
	}
}

func TestMaxEntriesFitIntoOneFrame(t *testing.T) {
	const maxTime = 1 << 49 * microsecond
	frame := control.Frame{
		SentAt: maxTime, AnnounceOffset: 1 << 62, ConsumedOffset: 1 << 62,
		Proofs:        slices.Repeat([]control.Proof{{ProvenAt: maxTime, HeardAt: -maxTime}, {ProvenAt: -maxTime, HeardAt: maxTime}}, control.MaxEntries/2),
		Probes:        slices.Repeat([]control.Probe{{RequiredAt: -maxTime}}, control.MaxEntries),
		Subscriptions: make([]control.ProofSubscription, control.MaxEntries),
		Distances: slices.Repeat([]control.Distance{{
			Cost: control.MaxCost, Depth: math.MaxUint8, IsDraining: true, RequestAge: maxTime, ShortestDepth: math.MaxUint8,
		}}, control.MaxEntries),
		Capabilities: math.MaxUint64, IsOverloaded: true,
	}
	payload := control.AppendPayload(nil, &frame)
	require.LessOrEqual(t, len(payload), control.MaxFrameBytes-16<<10, "a link adds 16 KiB of lease items")
	require.Equal(t, frame, parsePayload(t, payload))

	frame.Probes[0].RequiredAt = timing.Never
	require.Equal(t, payload, control.AppendPayload(nil, &frame), "Never is sent as the earliest time")
}

func FuzzParsePayload(f *testing.F) {
	f.Add([]byte(examplePayload))
	f.Fuzz(func(t *testing.T, payload []byte) {
		var frame control.Frame
		if err := control.ParsePayload(payload, &frame); err != nil {
			require.ErrorIs(t, err, field.ErrMalformed)
		} else if len(payload) <= control.MaxFrameBytes/2 {
			require.Equal(t, frame, parsePayload(t, control.AppendPayload(nil, &frame)))
		}
	})
}
