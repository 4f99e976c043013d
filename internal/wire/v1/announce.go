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
	minTwoByteVarint   = 1 << 6
	minFourByteVarint  = 1 << 14
	minEightByteVarint = 1 << 30
	twoByteVarintTag   = 1 << 14
	eightByteVarintTag = 3 << 62
)

// AppendAnnounce appends an ANNOUNCE. hops has at most MaxHopCount IDs.
func AppendAnnounce(buffer []byte, active bool, suffix []byte, hops []uint64) []byte {
	start := len(buffer)
	buffer = appendBool(append(buffer, 0, 0), active) // The usual length takes two bytes.
	buffer = appendHopList(appendString(buffer, suffix), hops)
	if bodyBytes := len(buffer) - start - 2; bodyBytes >= minTwoByteVarint && bodyBytes < minFourByteVarint {
		binary.BigEndian.PutUint16(buffer[start:], uint16(bodyBytes)|twoByteVarintTag)
		return buffer
	}
	return finishMessage(append(buffer[:start], buffer[start+1:]...), start+1)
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

// ParsePlainAnnounce is a shortcut for ParseAnnounce and CheckName. It returns 0 for an
// incomplete or malformed message, and for any whose suffix is not a valid name in ASCII. It may also for others.
func ParsePlainAnnounce(buffer []byte, message *Announce) (byteCount int) {
	bodyBytes, prefixBytes := parseShortVarint(buffer)
	if byteCount = prefixBytes + bodyBytes; bodyBytes < 2 || byteCount > len(buffer) {
		return 0
	}
	status, rest := buffer[prefixBytes], buffer[prefixBytes+1:byteCount]
	suffixBytes, prefixBytes := parseShortVarint(rest)
	if rest = rest[prefixBytes:]; status > 1 || suffixBytes >= len(rest) || rest[suffixBytes] > MaxHopCount {
		return 0
	}
	suffix, hopCount, rest, hops := rest[:suffixBytes:suffixBytes], rest[suffixBytes], rest[suffixBytes+1:], message.Hops[:0]
	for range hopCount {
		switch {
		case len(rest) >= 8 && rest[0] >= eightByteVarintTag>>56:
			hops, rest = append(hops, binary.BigEndian.Uint64(rest)&MaxVarint), rest[8:]
		case len(rest) > 0 && rest[0] < minTwoByteVarint:
			hops, rest = append(hops, uint64(rest[0])), rest[1:]
		default:
			return 0
		}
	}
	if len(rest) > 0 || !isPlainName(suffix) || CheckPathLimits(suffix) != nil {
		return 0
	}
	message.Active, message.Suffix, message.Hops = status == 1, suffix, hops
	return byteCount
}

// parseShortVarint returns zeros unless buffer has at least two bytes, and begins with a varint of one or two.
func parseShortVarint(buffer []byte) (value, byteCount int) {
	if len(buffer) < 2 || buffer[0] >= 0x80 {
		return 0, 0
	}
	extraBytes := int(buffer[0] >> 6)
	return int(binary.BigEndian.Uint16(buffer)&^twoByteVarintTag) >> (8 - 8*extraBytes), 1 + extraBytes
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
