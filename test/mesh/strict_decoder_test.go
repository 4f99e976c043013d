//go:build linux

package mesh_test

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/quic-go/quic-go/quicvarint"
	"github.com/stretchr/testify/require"
)

// The tightest limits among the implementations of moq-lite-04.
const (
	maxInteger      = 1<<53 - 1
	maxHopCount     = 32
	maxSegmentCount = 32
)

// The negotiation of a delivery report and its error codes, from docs/wire-v1.md.
const (
	reportConfirmationMarker = 15_020
	firstReportCode          = 0x2400
	lastReportCode           = 0x2408
)

// strictDecoder decodes one direction of one moq-lite-04 stream. It shares no code with the relay's
// codec, and refuses whatever any implementation refuses, and every encoding that is not canonical.
type strictDecoder struct {
	data []byte
	err  error // The first one. It is io.ErrUnexpectedEOF if data ends inside a message.
	// messageCounts is keyed by a description of the message.
	messageCounts map[string]int
	marker        uint16 // The low bits of the last maximum latency.
	isOrdered     bool   // The last ordered flag, with which a peer requests a delivery report.
}

func (d *strictDecoder) requireCondition(isMet bool, format string, arguments ...any) {
	if !isMet && d.err == nil {
		d.err = fmt.Errorf(format, arguments...)
	}
}

func (d *strictDecoder) hasInput() bool { return d.err == nil && len(d.data) > 0 }

func (d *strictDecoder) readBytes(count uint64) (value []byte) {
	if d.err == nil && count > uint64(len(d.data)) {
		d.err = io.ErrUnexpectedEOF
	}
	if d.err == nil {
		value, d.data = d.data[:count], d.data[count:]
	}
	return value
}

func (d *strictDecoder) readVarint() uint64 {
	byteCount := 1
	if len(d.data) > 0 {
		byteCount <<= d.data[0] >> 6
	}
	value, _, _ := quicvarint.Parse(d.readBytes(uint64(byteCount))) // It fails only after readBytes has.
	d.requireCondition(quicvarint.Len(value) == byteCount, "varint %d has %d bytes, expected its shortest form", value, byteCount)
	d.requireCondition(value <= maxInteger, "varint %d exceeds 2^53-1", value)
	return value
}

func (d *strictDecoder) readBoolean() bool {
	value := d.readVarint()
	d.requireCondition(value <= 1, "boolean is %d", value)
	return value == 1
}

func (d *strictDecoder) readString() string {
	value := d.readBytes(d.readVarint())
	d.requireCondition(utf8.Valid(value), "string %q is not UTF-8", value)
	return string(value)
}

func (d *strictDecoder) readPath() string {
	path := d.readString()
	segments := strings.Split(path, "/")
	d.requireCondition(path == "" || len(segments) <= maxSegmentCount && !slices.Contains(segments, ""), "path %q is not normalized", path)
	return path
}

// readMessage requires readFields, which returns a description, to consume exactly one message.
func (d *strictDecoder) readMessage(readFields func(body *strictDecoder) string) {
	if body := (strictDecoder{data: d.readBytes(d.readVarint())}); d.err == nil {
		description := readFields(&body)
		d.requireCondition(body.err == nil, "%s: %v", description, body.err)
		d.requireCondition(len(body.data) == 0, "%s has %d trailing bytes", description, len(body.data))
		d.messageCounts[description]++
	}
}

func (d *strictDecoder) readOptions() string {
	_, d.isOrdered = d.readBytes(1), d.readBoolean()
	d.marker, _, _ = uint16(d.readVarint()), d.readVarint(), d.readVarint()
	return "options"
}

func (d *strictDecoder) readSubscribe() string {
	_, _, _, _ = d.readVarint(), d.readPath(), d.readString(), d.readOptions()
	return "subscribe"
}

// hasReportRequest reports whether the SUBSCRIBE at the start of requestStream asks for a delivery report.
func hasReportRequest(requestStream []byte) bool {
	d := &strictDecoder{data: requestStream}
	_, _, _ = d.readVarint(), d.readVarint(), d.readSubscribe()
	return d.err == nil && d.isOrdered
}

// readSubscribeResponse reads SUBSCRIBE_DROP only in a negotiated delivery report, because some clients read nothing after the first SUBSCRIBE_OK.
func (d *strictDecoder) readSubscribeResponse(isReportRequested bool) {
	hasReport := false
	d.requireCondition(d.readVarint() == 0, "the first response is not SUBSCRIBE_OK")
	d.readMessage(func(body *strictDecoder) string {
		description := body.readOptions()
		hasReport = isReportRequested && body.marker == reportConfirmationMarker
		return description
	})
	for hasReport && d.hasInput() {
		d.requireCondition(d.readVarint() == 1, "a later response is not SUBSCRIBE_DROP")
		d.readMessage(func(body *strictDecoder) string {
			_, _, code := body.readVarint(), body.readVarint(), body.readVarint()
			body.requireCondition(code >= firstReportCode && code <= lastReportCode, "error code is %#x", code)
			return "delivery report"
		})
	}
}

func (d *strictDecoder) readAnnouncements() {
	isActiveByPath := map[string]bool{}
	for d.hasInput() {
		d.readMessage(func(body *strictDecoder) string {
			isActive, path, hopCount := body.readBoolean(), body.readPath(), body.readVarint()
			body.requireCondition(hopCount <= maxHopCount, "hop count is %d", hopCount)
			body.requireCondition(isActive != isActiveByPath[path], "path %q has the status %t twice", path, isActive)
			isActiveByPath[path] = isActive
			for range min(hopCount, maxHopCount) {
				body.readVarint()
			}
			if isActive {
				return "active"
			}
			return fmt.Sprint("ended with hop count ", hopCount)
		})
	}
}

// streamRole says which direction of which kind of stream is decoded.
type streamRole int

const (
	unidirectional streamRole = iota
	request
	announceResponse
	subscribeResponse
	reportResponse // To a SUBSCRIBE that asks for a delivery report.
)

// decodeStream adds the messages in data to messageCounts. Unless hasFIN, data may end inside a message.
func decodeStream(role streamRole, data []byte, hasFIN bool, messageCounts map[string]int) error {
	d := &strictDecoder{data: data, messageCounts: messageCounts}
	switch {
	case len(data) == 0:
	case role == announceResponse:
		d.readAnnouncements()
	case role == subscribeResponse || role == reportResponse:
		d.readSubscribeResponse(role == reportResponse)
	case role == unidirectional && d.readVarint() == 0:
		d.readMessage(func(body *strictDecoder) string { _, _ = body.readVarint(), body.readVarint(); return "group" })
		for d.hasInput() {
			d.readMessage(func(body *strictDecoder) string { body.data = nil; return "frame" })
		}
	case role == request && data[0] == 1:
		d.readVarint()
		d.readMessage(func(body *strictDecoder) string { _, _ = body.readPath(), body.readVarint(); return "announce request" })
	case role == request && data[0] == 2:
		d.readVarint()
		d.readMessage((*strictDecoder).readSubscribe)
		for d.hasInput() {
			d.readMessage((*strictDecoder).readOptions)
		}
	default:
		return fmt.Errorf("stream type in %.8x is unknown", data)
	}
	d.requireCondition(len(d.data) == 0, "%d bytes follow the last message", len(d.data))
	if errors.Is(d.err, io.ErrUnexpectedEOF) && !hasFIN {
		return nil
	}
	return d.err
}

func TestStrictDecoderAcceptsOnlyANegotiatedDeliveryReport(t *testing.T) {
	const confirmation, copiedRequest, report = "\x00\x06\x00\x00\x7a\xac\x00\x00", "\x00\x06\x00\x00\x7a\xab\x00\x00", "\x01\x04\x00\x00\x64\x00"
	require.NoError(t, decodeStream(reportResponse, []byte(confirmation+report), true, map[string]int{}))
	require.ErrorContains(t, decodeStream(subscribeResponse, []byte(confirmation+report), true, map[string]int{}), "follow the last message")
	require.ErrorContains(t, decodeStream(reportResponse, []byte(copiedRequest+report), true, map[string]int{}), "follow the last message")
}

func TestStrictDecoderRefusesDeviations(t *testing.T) {
	const active = "\x05\x01\x01a\x01\x07"
	require.NoError(t, decodeStream(announceResponse, []byte(active+"\x04\x00\x01a\x00"+active), true, map[string]int{}))
	for data, expectedMessage := range map[string]string{
		active + active:             "twice",
		active[:4]:                  "unexpected EOF",
		"\x06\x01\x01a\x01\x07\x00": "trailing bytes",
		"\x04\x01\x01a\x01":         "unexpected EOF",
		"\x05\x02\x01a\x01\x07":     "boolean is 2",
		"\x05\x01\x01/\x01\x07":     "not normalized",
		"\x06\x01\x01a\x01\x40\x07": "shortest form",
		"\x0c\x01\x01a\x01\xc0\x20\x00\x00\x00\x00\x00\x00": "exceeds 2^53-1",
	} {
		require.ErrorContains(t, decodeStream(announceResponse, []byte(data), true, map[string]int{}), expectedMessage)
	}
}
