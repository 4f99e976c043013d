package border

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// The frames of a table track hold pairs of length-prefixed values: publication keys, and a report about them.
// A live report also covers the earlier keys of its chain.

const (
	// trackFormat has a publication ID, the requester's ID and a nonce, so that no relay shares the subscription or serves it from a cache.
	trackFormat = v1.ReservedPrefix + "/proof/%x/%x/%x"
	// allPublications is the publication ID of a table track.
	allPublications = 0

	// MaxFrameBytes bounds a frame of a table track. It holds the keys of the largest table.
	MaxFrameBytes = 64 << 20
	keyBytes      = 8
	// maxReportDuration bounds the durations in a report, which prevents overflow.
	maxReportDuration = 24 * time.Hour
)

type reportKind uint64

const (
	reportLive  reportKind = iota
	reportLost             // The responder has no route for the requester.
	reportEnded            // The publisher has left.
)

// report is a sequence of varints, with durations in microseconds. All fields after kind belong to reportLive.
type report struct {
	kind reportKind
	// elapsed counts from the arrival of the subscription, and the ages count back from there. Only 7e914c8 sends two different ages.
	elapsed, provenAge, heardAge time.Duration
	// version is the sum of the two times that the ages stand for, plus a random constant of the responder's link.
	version uint64
	// chain ends with the responder.
	chain chain.Chain
}

// getClockMicroseconds returns the responder's time of a live report, plus a constant.
func (r report) getClockMicroseconds() uint64 {
	return (r.version + uint64((r.provenAge + r.heardAge).Microseconds())) / 2
}

// appendReport appends r with its length.
func appendReport(buffer []byte, r report) []byte {
	payload := v1.AppendVarint(make([]byte, 0, 64), uint64(r.kind))
	if r.kind == reportLive {
		for _, duration := range []time.Duration{r.elapsed, r.provenAge, r.heardAge} {
			payload = v1.AppendVarint(payload, uint64(min(duration, maxReportDuration).Microseconds()))
		}
		payload = v1.AppendVarint(payload, r.version)
		for _, hop := range r.chain {
			payload = v1.AppendVarint(payload, hop)
		}
	}
	return v1.AppendFrame(buffer, payload)
}

func parseReport(payload []byte) (report, error) {
	const chainIndex = 5
	var values []uint64
	for len(payload) > 0 && len(values) < chainIndex+v1.MaxHopCount {
		value, byteCount, err := v1.ParseVarint(payload)
		if err != nil {
			return report{}, fmt.Errorf("report: %w", err)
		}
		values, payload = append(values, value), payload[byteCount:]
	}
	if len(values) == 1 && (reportKind(values[0]) == reportLost || reportKind(values[0]) == reportEnded) {
		return report{kind: reportKind(values[0])}, nil
	}
	isLive := len(payload) == 0 && len(values) > chainIndex && reportKind(values[0]) == reportLive
	if !isLive || slices.Contains(values[4:], 0) || slices.Max(values[1:4]) > uint64(maxReportDuration.Microseconds()) {
		return report{}, fmt.Errorf("%w: report %v", v1.ErrMalformed, values)
	}
	return report{
		elapsed:   time.Duration(values[1]) * time.Microsecond,
		provenAge: time.Duration(values[2]) * time.Microsecond,
		heardAge:  time.Duration(values[3]) * time.Microsecond,
		version:   values[4],
		chain:     values[chainIndex:],
	}, nil
}

// keyedReport is one pair of a frame.
type keyedReport struct {
	keys []uint64
	report
}

func appendKeyedReport(buffer []byte, r keyedReport) []byte {
	buffer = v1.AppendVarint(buffer, uint64(keyBytes*len(r.keys)))
	for _, key := range r.keys {
		buffer = binary.BigEndian.AppendUint64(buffer, key)
	}
	return appendReport(buffer, r.report)
}

func parseTableFrame(payload []byte) (reports []keyedReport, err error) {
	for len(payload) > 0 {
		var keys, value []byte
		keysLength, keysErr := v1.ParseFrame(payload, &keys)
		valueLength, valueErr := v1.ParseFrame(payload[keysLength:], &value)
		parsed, err := parseReport(value)
		if err = errors.Join(keysErr, valueErr, err); err != nil {
			return nil, err
		}
		pair := keyedReport{report: parsed}
		for ; len(keys) >= keyBytes; keys = keys[keyBytes:] {
			pair.keys = append(pair.keys, binary.BigEndian.Uint64(keys))
		}
		reports, payload = append(reports, pair), payload[keysLength+valueLength:]
	}
	return reports, nil
}
