package webtransport

import (
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/quic"
)

// Settings of RFC 9114, RFC 9220, RFC 9297 and three versions of draft-ietf-webtrans-http3.
const (
	settingFirstOfHTTP2      = 0x02
	settingLastOfHTTP2       = 0x05
	settingMaxHeaderBytes    = 0x06
	settingConnectProtocol   = 0x08
	settingDatagrams         = 0x33
	settingEarlyWebTransport = 0x2b603742
	// settingMaxSessions above 1 would request flow control per session, for which no credit is granted (draft 14, section 5.1).
	settingMaxSessions  = 0x14e9cd29
	settingWebTransport = 0x2c7cf000

	maxSettingsBytes = 8 << 10
)

// openControlStream sends SETTINGS. They leave QPACK's dynamic table at a capacity of 0.
func (s *Session) openControlStream() {
	payload := appendVarintPair(nil, settingMaxHeaderBytes, uint64(s.maxHeaderBytes))
	for _, setting := range []uint64{settingConnectProtocol, settingDatagrams, settingEarlyWebTransport, settingMaxSessions, settingWebTransport} {
		payload = appendVarintPair(payload, setting, 1)
	}
	var err error
	if s.controlOutput, err = s.connection.OpenStream(quic.Unidirectional); err != nil {
		s.failConnection(codeStreamCreation, "cannot open the control stream: %v", err)
		return
	}
	s.controlOutput.SetPriority(transport.PriorityControl)
	_ = s.controlOutput.Queue(appendFrame([]byte{streamControl}, frameSettings, payload)) // A new stream has no error.
}

func (s *Session) handleSettings(payload []byte) {
	for isSeen := map[uint64]bool{}; len(payload) > 0; {
		setting, value, byteCount := parseVarintPair(payload)
		if byteCount == 0 {
			s.failConnection(codeFrame, "SETTINGS is truncated")
			return
		}
		isBoolean := setting == settingDatagrams || setting == settingConnectProtocol
		if isSeen[setting] || isBoolean && value > 1 || setting >= settingFirstOfHTTP2 && setting <= settingLastOfHTTP2 {
			s.failConnection(codeSettings, "setting %#x with the value %d is repeated or invalid", setting, value)
			return
		}
		s.hasDatagrams = s.hasDatagrams || setting == settingDatagrams && value == 1
		isSeen[setting], payload = true, payload[byteCount:]
	}
	s.hasSettings = true
}
