package announceid

import (
	"fmt"
	"hash/fnv"
	"slices"
	"strings"

	"github.com/relaymesh/relaymesh/internal/core/announce"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// ClaimEncoder writes the starts and ends of one stream of moq-lite-07.
type ClaimEncoder struct {
	RelayID uint64
	// DescribeStart takes the hop list of a start, and appends its identity to buffer. A receiver ignores a claim that is unavailable from its start.
	DescribeStart func(buffer []byte, hops []uint64) (identity []byte, isUnavailable bool)

	startCount uint64
	identity   [32]byte
}

// NewSource returns the encoder of a watcher of prefix. It has its own IDs, since the removal of a prefix retires them without ends.
func (e *ClaimEncoder) NewSource(prefix string) announce.Encoder {
	return &claimSource{stream: e, prefix: prefix}
}

type claimSource struct {
	idTable
	stream *ClaimEncoder
	prefix string
}

func (s *claimSource) AppendStart(output []byte, index uint32, suffix string, hops []uint64) []byte {
	s.setID(index, s.stream.startCount)
	s.stream.startCount++
	identity, isUnavailable := s.stream.DescribeStart(s.stream.identity[:0], hops)
	return v1.AppendDiscovery(output, &v1.Discovery{
		Type: v1.AnnounceStart, Suffix: v1.JoinPath(s.prefix, suffix), Identity: v1.Identity{Text: string(identity), IsMinted: true},
		Chain: []uint64{s.stream.RelayID}, IsUnavailable: isUnavailable,
	})
}

func (s *claimSource) AppendEnd(output []byte, index uint32, _ string, _ []uint64) []byte {
	return v1.AppendDiscovery(output, &v1.Discovery{Type: v1.AnnounceEnd, ID: s.takeID(index)})
}

const (
	// maxUnpublishedBytes bounds the claims that the caller's limits do not. A later one can be the base of a path.
	maxUnpublishedBytes = 256 << 10
	claimOverheadBytes  = 128
	// forgottenBase stands for a base beyond that bound. No name can have it, so the caller refuses and logs the claim.
	forgottenBase = "*"
)

// ClaimDecoder is Decoder for moq-lite-07. Of the claims of one path, the latest is the name's publication.
type ClaimDecoder struct {
	// OnEdit takes each ANNOUNCE_REQUEST. OnEditOK reports whether an ANNOUNCE_OK answers an echo.
	OnEdit   func(edit *v1.Discovery) error
	OnEditOK func() (isEcho bool, err error)

	startCount       uint64
	claims           map[uint64]*claim
	available        map[string][]*claim // By path, oldest first.
	unpublishedBytes int
	parsed           v1.Discovery
	// starting is the subject of the last Active, and ending the claim whose end has caused that, or nil.
	starting, ending *claim
}

type claim struct {
	id                     uint64
	path                   string
	hopID                  uint64
	isTransit, isAvailable bool
	isCharged              bool // It counts for unpublishedBytes.
}

// ParseMessage is that of Decoder. An echo is an Ended with v1.EchoSuffix.
func (d *ClaimDecoder) ParseMessage(data []byte, message *v1.Announce) (change Change, byteCount int, err error) {
	parsed := &d.parsed
	if byteCount, err = v1.ParseDiscovery(data, parsed); err != nil {
		return ChangeNone, 0, err
	}
	d.starting, d.ending, message.Active = nil, nil, false
	switch known := d.claims[parsed.ID]; {
	case parsed.Type == v1.AnnounceEdit:
		err = d.OnEdit(parsed)
	case parsed.Type == v1.AnnounceEditOK:
		var isEcho bool
		if isEcho, err = d.OnEditOK(); isEcho {
			change, message.Suffix = ChangeAnnounce, []byte(v1.EchoSuffix)
		}
	case parsed.Type == v1.AnnounceStart:
		if d.starting, err = d.resolveStart(parsed); err == nil && parsed.IsUnavailable {
			d.storeClaim(d.starting)
			d.chargeClaim(d.starting)
			d.starting = nil
		}
	case parsed.Type == v1.AnnounceSynced:
	case parsed.ID >= d.startCount:
		err = fmt.Errorf("%w: announce ID %d follows only %d starts", v1.ErrMalformed, parsed.ID, d.startCount)
	case known == nil:
	case parsed.Type == v1.AnnounceEnd:
		change, message.Suffix = d.endClaim(known), append(message.Suffix[:0], known.path...)
	case !known.isAvailable && !parsed.IsUnavailable: // In the other direction, the end follows within a second.
		d.starting = known
	}
	if err != nil {
		return ChangeNone, 0, err
	} else if d.starting == nil {
		return change, byteCount, nil
	}
	if message.Active, message.Suffix, message.Hops = true, append(message.Suffix[:0], d.starting.path...), append(message.Hops[:0], d.starting.hopID); d.starting.isTransit {
		message.Hops = append(message.Hops, 0)
	}
	return ChangeRestart, byteCount, nil
}

func (d *ClaimDecoder) resolveStart(start *v1.Discovery) (*claim, error) {
	if start.ID > d.startCount || start.ID == 0 && start.KeptSegmentCount > 0 {
		return nil, fmt.Errorf("%w: path base %d with %d segments follows %d starts", v1.ErrMalformed, start.ID, start.KeptSegmentCount, d.startCount)
	}
	var prefix string
	switch base := d.claims[d.startCount-start.ID]; {
	case start.KeptSegmentCount == 0:
	case base == nil:
		prefix = forgottenBase
	case base.path == "" || start.KeptSegmentCount > uint64(strings.Count(base.path, "/")+1):
		return nil, fmt.Errorf("%w: path keep %d exceeds the segments of its base", v1.ErrMalformed, start.KeptSegmentCount)
	default:
		prefix = strings.Join(strings.SplitN(base.path, "/", int(start.KeptSegmentCount)+1)[:start.KeptSegmentCount], "/")
	}
	return &claim{id: d.startCount, path: v1.JoinPath(prefix, start.Suffix), hopID: computeHopID(start.Identity), isTransit: len(start.Chain) > 0}, nil
}

// computeHopID returns what stands for the publisher of identity in the other versions. It is not 0.
func computeHopID(identity v1.Identity) uint64 {
	hash := fnv.New64a()
	if _, _ = hash.Write([]byte(identity.Text)); identity.IsMinted { // It cannot fail.
		return hash.Sum64() | 3
	}
	return hash.Sum64()&^3 | 1
}

func (d *ClaimDecoder) endClaim(ended *claim) Change {
	others := d.available[ended.path]
	isLatest := len(others) > 0 && others[len(others)-1] == ended
	if isLatest && len(others) > 1 {
		d.starting, d.ending = others[len(others)-2], ended
		return ChangeRestart
	}
	if d.removeClaim(ended); isLatest {
		return ChangeAnnounce
	}
	return ChangeNone
}

// FinishStart is that of Decoder.
func (d *ClaimDecoder) FinishStart(_ *v1.Announce, isAccepted bool) {
	started := d.starting
	if d.storeClaim(started); d.ending != nil {
		d.removeClaim(d.ending)
	}
	if others := d.available[started.path]; !started.isAvailable {
		if started.isAvailable, d.available[started.path] = true, append(others, started); len(others) > 0 {
			d.chargeClaim(others[len(others)-1])
		}
	}
	if isAccepted {
		d.refundClaim(started)
	} else {
		d.chargeClaim(started)
	}
}

func (d *ClaimDecoder) storeClaim(stored *claim) {
	if d.claims == nil {
		d.claims, d.available = map[uint64]*claim{}, map[string][]*claim{}
	}
	d.claims[stored.id], d.startCount = stored, max(d.startCount, stored.id+1)
}

// chargeClaim forgets unpublished if it exceeds the bound.
func (d *ClaimDecoder) chargeClaim(unpublished *claim) {
	if !unpublished.isCharged {
		unpublished.isCharged, d.unpublishedBytes = true, d.unpublishedBytes+len(unpublished.path)+claimOverheadBytes
	}
	if d.unpublishedBytes > maxUnpublishedBytes {
		d.removeClaim(unpublished)
	}
}

func (d *ClaimDecoder) refundClaim(refunded *claim) {
	if refunded.isCharged {
		refunded.isCharged, d.unpublishedBytes = false, d.unpublishedBytes-len(refunded.path)-claimOverheadBytes
	}
}

func (d *ClaimDecoder) removeClaim(removed *claim) {
	d.refundClaim(removed)
	delete(d.claims, removed.id)
	if others := slices.DeleteFunc(d.available[removed.path], func(other *claim) bool { return other == removed }); len(others) > 0 {
		d.available[removed.path] = others
	} else {
		delete(d.available, removed.path)
	}
}
