package v1

import (
	"fmt"

	"github.com/quic-go/quic-go/quicvarint"
)

// In Lite06 the starts of an announce stream have IDs, which count from 0. Ends and updates cite those.

// AnnounceOK is ANNOUNCE_OK, the first response on an announce stream from Lite05 on.
type AnnounceOK struct {
	HopID       uint64 // The sender's, which its hop lists omit.
	ActiveCount uint64 // Of the starts that follow at once.
}

// AppendAnnounceOK appends an ANNOUNCE_OK.
func AppendAnnounceOK(buffer []byte, message AnnounceOK) []byte {
	return appendIntegerMessage(buffer, message.HopID, message.ActiveCount)
}

// ParseAnnounceOK decodes an ANNOUNCE_OK.
func ParseAnnounceOK(buffer []byte, message *AnnounceOK) (byteCount int, err error) {
	var d decoder
	d.startMessage(buffer)
	*message = AnnounceOK{HopID: d.readVarint("hop ID"), ActiveCount: d.readVarint("active count")}
	return d.getResult()
}

// The types of the messages that follow ANNOUNCE_OK.
const (
	AnnounceStart  = 0
	AnnounceEnd    = 1
	AnnounceUpdate = 2
)

// AppendAnnounceStart appends an ANNOUNCE_START whose costs are the number of hops.
func AppendAnnounceStart(buffer []byte, suffix string, hops []uint64) []byte {
	bodyBytes := quicvarint.Len(uint64(len(suffix))) + len(suffix) + countHopBytes(hops) + 2
	buffer = appendString(AppendVarint(append(buffer, AnnounceStart), uint64(bodyBytes)), suffix)
	return append(appendHopList(buffer, hops), byte(len(hops)), byte(len(hops)))
}

// AppendAnnounceEnd appends an ANNOUNCE_END.
func AppendAnnounceEnd(buffer []byte, id uint64) []byte {
	return AppendVarint(append(buffer, AnnounceEnd, byte(quicvarint.Len(id))), id)
}

// AnnounceReference is the part of a message of Lite06 that Announce lacks.
type AnnounceReference struct {
	Type uint64
	ID   uint64 // Unless Type is AnnounceStart.
}

// ParseAnnounceChange decodes a message that follows ANNOUNCE_OK. Only a start has a suffix, and an end has no hops.
func ParseAnnounceChange(buffer []byte, message *Announce, reference *AnnounceReference) (byteCount int, err error) {
	var d decoder
	*reference = AnnounceReference{Type: d.startTypedMessage(buffer)}
	message.Active, message.Suffix, message.Hops = reference.Type != AnnounceEnd, nil, message.Hops[:0]
	switch reference.Type {
	case AnnounceStart:
		message.Suffix = d.readPath("suffix", &message.scratch)
	case AnnounceEnd, AnnounceUpdate:
		reference.ID = d.readVarint("announce ID")
	default:
		return 0, fmt.Errorf("%w: announce message type %d is unknown", ErrMalformed, reference.Type)
	}
	if message.Active {
		d.readHopList(message)
		d.readVarint("warm cost")
		d.readVarint("cold cost")
	}
	return d.getResult()
}
