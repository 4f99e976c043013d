package external

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// proofTrackFormat has a nonce, so that no relay shares the subscription or serves it from a cache.
const proofTrackFormat = ".relaymesh/proof/%x/%x/%x"

// proofRequest is what the name of a proof track says.
type proofRequest struct {
	publication uint64
	requesterID uint64
}

func formatProofTrack(request proofRequest) string {
	return fmt.Sprintf(proofTrackFormat, request.publication, request.requesterID, rand.Uint64())
}

func parseProofTrack(track string) (request proofRequest, err error) {
	_, err = fmt.Sscanf(track, proofTrackFormat, &request.publication, &request.requesterID, new(uint64))
	return request, err
}

type frameKind uint64

const (
	frameLive  frameKind = iota
	frameLost            // The responder has no route for the requester.
	frameEnded           // The publisher has left.
)

const (
	maxFrameBytes = 512
	// maxFrameDuration bounds the durations in a frame, which prevents overflow.
	maxFrameDuration = 24 * time.Hour
)

// frame is one frame of a proof track: a sequence of varints, with durations in
// microseconds. All fields after kind belong to frameLive.
type frame struct {
	kind frameKind
	// elapsed counts from the arrival of the subscription, and the ages count back from there.
	elapsed, provenAge, heardAge time.Duration
	// version grows with the responder's proof, by one per microsecond of either of its
	// times. Each link starts at a random offset, so unrelated versions are far apart.
	version uint64
	// chain ends with the responder.
	chain []uint64
}

// getEvidence applies to a live frame that was sent at sentAt.
func (f frame) getEvidence(sentAt timing.Time) evidence {
	return evidence{provenAt: sentAt - f.provenAge, heardAt: sentAt - f.heardAge, version: f.version}
}

func appendFrame(buffer []byte, f frame) []byte {
	payload := v1.AppendVarint(make([]byte, 0, 64), uint64(f.kind))
	if f.kind == frameLive {
		for _, duration := range []time.Duration{f.elapsed, f.provenAge, f.heardAge} {
			payload = v1.AppendVarint(payload, uint64(min(duration, maxFrameDuration).Microseconds()))
		}
		payload = v1.AppendVarint(payload, f.version)
		for _, hop := range f.chain {
			payload = v1.AppendVarint(payload, hop)
		}
	}
	return v1.AppendFrame(buffer, payload)
}

func parseFrame(payload []byte) (frame, error) {
	var values []uint64
	for len(payload) > 0 {
		value, byteCount, err := v1.ParseVarint(payload)
		if err != nil {
			return frame{}, fmt.Errorf("proof frame: %w", err)
		}
		values, payload = append(values, value), payload[byteCount:]
	}
	if len(values) == 1 && (frameKind(values[0]) == frameLost || frameKind(values[0]) == frameEnded) {
		return frame{kind: frameKind(values[0])}, nil
	}
	if len(values) < 6 || frameKind(values[0]) != frameLive || slices.Contains(values[4:], 0) ||
		slices.Max(values[1:4]) > uint64(maxFrameDuration.Microseconds()) {
		return frame{}, fmt.Errorf("%w: proof frame %v", v1.ErrMalformed, values)
	}
	return frame{
		elapsed:   time.Duration(values[1]) * time.Microsecond,
		provenAge: time.Duration(values[2]) * time.Microsecond,
		heardAge:  time.Duration(values[3]) * time.Microsecond,
		version:   values[4],
		chain:     values[5:],
	}, nil
}
