package v1

import (
	"encoding/binary"
	"fmt"

	"github.com/quic-go/quic-go/quicvarint"
)

// AnnounceRequest is ANNOUNCE_REQUEST, the first message on an announce stream.
type AnnounceRequest struct {
	Prefix     string
	ExcludeHop uint64 // 0 for none.
}

// AppendAnnounceRequest appends an ANNOUNCE_REQUEST, without the stream type.
func AppendAnnounceRequest(buffer []byte, message AnnounceRequest) []byte {
	buffer, bodyOffset := beginMessage(buffer)
	buffer = appendString(buffer, message.Prefix)
	return finishMessage(AppendVarint(buffer, message.ExcludeHop), bodyOffset)
}

// ParseAnnounceRequest decodes an ANNOUNCE_REQUEST and normalizes its prefix.
func ParseAnnounceRequest(buffer []byte, message *AnnounceRequest) (byteCount int, err error) {
	var d decoder
	d.startMessage(buffer)
	*message = AnnounceRequest{Prefix: d.readPathString("prefix"), ExcludeHop: d.readVarint("exclude hop")}
	return d.getResult()
}

// Announce is ANNOUNCE. ParseAnnounce reuses its memory, so Suffix and Hops are
// valid until the next call with the same Announce or a change of the input.
type Announce struct {
	Active bool     // False for Ended.
	Suffix []byte   // Normalized. Aliases the input unless normalization changed it.
	Hops   []uint64 // The publisher first and the sender last.

	scratch []byte
}

const (
	minEightByteVarint = 1 << 30
	eightByteVarintTag = 3 << 62
)

// AppendAnnounce appends an ANNOUNCE. hops has at most MaxHopCount IDs.
func AppendAnnounce(buffer []byte, active bool, suffix []byte, hops []uint64) []byte {
	bodyBytes := 1 + quicvarint.Len(uint64(len(suffix))) + len(suffix) + countHopBytes(hops)
	buffer = appendBool(AppendVarint(buffer, uint64(bodyBytes)), active)
	return appendHopList(appendString(buffer, suffix), hops)
}

func countHopBytes(hops []uint64) int {
	byteCount := 1
	for _, hop := range hops {
		byteCount += quicvarint.Len(hop)
	}
	return byteCount
}

func appendHopList(buffer []byte, hops []uint64) []byte {
	buffer = append(buffer, byte(len(hops)))
	for _, hop := range hops {
		if hop >= minEightByteVarint {
			buffer = binary.BigEndian.AppendUint64(buffer, hop|eightByteVarintTag)
		} else {
			buffer = AppendVarint(buffer, hop)
		}
	}
	return buffer
}

// ParseAnnounce decodes an ANNOUNCE. It does not allocate once message has
// been used for a hop list of the same length.
func ParseAnnounce(buffer []byte, message *Announce) (byteCount int, err error) {
	var d decoder
	if d.startMessage(buffer); d.err != nil {
		return 0, d.err
	}
	message.Active = d.readBool("status")
	message.Suffix = d.readPath("suffix", &message.scratch)
	d.readHopList(message)
	return d.getResult()
}

func (d *decoder) readHopList(message *Announce) {
	hopCount := d.readVarint("hop count")
	if hopCount > MaxHopCount {
		d.setMalformed("hop count", fmt.Sprintf("%d exceeds %d", hopCount, MaxHopCount))
		return
	}
	message.Hops = message.Hops[:0]
	for range hopCount {
		if rest := d.body[d.offset:]; len(rest) >= 8 && rest[0] >= eightByteVarintTag>>56 {
			message.Hops = append(message.Hops, binary.BigEndian.Uint64(rest)&MaxVarint)
			d.offset += 8
		} else {
			message.Hops = append(message.Hops, d.readVarint("hop ID"))
		}
	}
}
