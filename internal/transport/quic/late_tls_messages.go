package quic

import "encoding/binary"

// Constants of RFC 8446.
const (
	tlsHeaderBytes            = 4
	tlsLengthMask             = 1<<24 - 1
	tlsNewSessionTicket       = 4
	tlsAlertUnexpectedMessage = 10
)

// handleLateTLSData discards the session tickets that follow the handshake. QUIC allows no other
// TLS message then, such as KeyUpdate (RFC 9001, sections 4.4 and 6).
func (c *Connection) handleLateTLSData(offset int64, data []byte) error {
	input := &c.lateTLSInput
	if !c.isDialer && offset > 0 {
		return newTransportError(codeFirstAlert+tlsAlertUnexpectedMessage, "a dialer may send no TLS message after the handshake")
	}
	if end := offset + int64(len(data)); end > input.readOffset+maxCryptoBytes {
		return newTransportError(codeCryptoBuffer, "CRYPTO data ends at offset %d, expected at most %d", end, input.readOffset+maxCryptoBytes)
	}
	if err := input.insertData(offset, data); err != nil {
		return err
	}
	for unread := input.peekData(); len(unread) >= tlsHeaderBytes; unread = input.peekData() {
		if !c.isDialer || unread[0] != tlsNewSessionTicket {
			return newTransportError(codeFirstAlert+tlsAlertUnexpectedMessage, "TLS message type %d is not allowed after the handshake", unread[0])
		}
		messageBytes := getTLSMessageBytes(unread)
		if messageBytes == 0 {
			break
		}
		input.discardData(messageBytes)
	}
	return nil
}

// getTLSMessageBytes returns the size of the message at the start of data, or 0 if that is incomplete.
func getTLSMessageBytes(data []byte) int {
	if len(data) >= tlsHeaderBytes {
		if messageBytes := tlsHeaderBytes + int(binary.BigEndian.Uint32(data)&tlsLengthMask); messageBytes <= len(data) {
			return messageBytes
		}
	}
	return 0
}
