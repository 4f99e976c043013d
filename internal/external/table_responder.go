package external

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/routing"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/wire/control"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// A table track is the proof track of the publication ID 0, which stands for all that the responder announces. Each of its frames holds
// pairs of FRAME messages: publication keys, and the frame of a proof track for them. A live one also covers the earlier keys of its chain.
const (
	allPublications    = 0
	maxTableFrameBytes = 16 << 20
	// maxTableResponderCount is per link. Each visits all names for every frame.
	maxTableResponderCount = 32
)

// publicationKey identifies a name and a publication ID.
type publicationKey [8]byte

func computePublicationKey(name []byte, publication uint64) publicationKey {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(slices.Clip(name), publication))
	return publicationKey(sum[:])
}

// tableEntry is what a table track has said about one name.
type tableEntry struct {
	publication uint64
	chainKey    chain.Key
	isLost      bool
}

// chainUpdate is one chain's part of a frame. proof holds for all of its publications, of which record is one.
type chainUpdate struct {
	addedKeys []byte
	record    *routing.Publication
	proof     control.Proof
}

// encodeTableLocked returns the next payload of r's table track, and updates r.sentEntries.
func (l *Link) encodeTableLocked(r *responder) []byte {
	entries, updates := make(map[*broadcast]tableEntry, len(r.sentEntries)), map[chain.Key]*chainUpdate{}
	for _, b := range l.broadcasts {
		record, kind := l.findRouteLocked(b, proofRequest{b.exported, r.requesterID})
		if kind != frameLive {
			continue
		}
		proof := record.RefreshProof(maxProofAge)
		if proof.HeardAt == timing.Never {
			continue
		}
		update := updates[proof.Key]
		if update == nil {
			update = &chainUpdate{record: record, proof: proof}
			updates[proof.Key] = update
		}
		if entries[b] = (tableEntry{publication: record.ID, chainKey: proof.Key}); entries[b] != r.sentEntries[b] {
			key := computePublicationKey(b.name, record.ID)
			update.addedKeys = append(update.addedKeys, key[:]...)
		}
	}
	removedKeys := map[frameKind][]byte{}
	for b, sent := range r.sentEntries {
		if entries[b].publication == sent.publication {
			continue
		}
		record, kind := l.findRouteLocked(b, proofRequest{sent.publication, r.requesterID})
		// A lost publication stays an entry, because its end can follow the withdrawal of its route.
		if kind = max(kind, frameLost); kind == frameLost && record != nil && entries[b].publication == 0 {
			entries[b] = tableEntry{publication: sent.publication, isLost: true}
		}
		if kind == frameEnded || !sent.isLost {
			key := computePublicationKey(b.name, sent.publication)
			removedKeys[kind] = append(removedKeys[kind], key[:]...)
		}
	}
	r.sentEntries = entries
	var payload []byte
	for kind, keys := range removedKeys {
		payload = appendFrame(v1.AppendFrame(payload, keys), frame{kind: kind})
	}
	for _, update := range updates {
		payload = appendFrame(v1.AppendFrame(payload, update.addedKeys), l.buildLiveFrameLocked(r, update.record, update.proof))
	}
	return payload
}
