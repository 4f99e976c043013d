package quic

// DeferredSeals are packets that are complete but for their encryption, which another goroutine can do. The zero value is empty.
type DeferredSeals struct {
	keys    []packetKeys // Copies, since a key has scratch space.
	packets []unsealedPacket
}

type unsealedPacket struct {
	data                  []byte // The header and the payload. Its capacity includes the tag.
	number                int64
	headerBytes, keyIndex int
}

// DeferSeals makes WriteDatagram leave the encryption of short packets to seals, until it is called with nil.
// Those datagrams must not be sent before seals.SealPackets.
func (c *Connection) DeferSeals(seals *DeferredSeals) { c.builder.deferred = seals }

// addPacket is packetKeys.sealPacket without the encryption. payload usually follows header already.
func (d *DeferredSeals) addPacket(keys *packetKeys, header, payload []byte, number int64) []byte {
	if len(d.keys) == 0 || d.keys[len(d.keys)-1].aead != keys.aead {
		d.keys = append(d.keys, *keys)
	}
	data := header[:len(header)+len(payload)]
	if &data[len(header)] != &payload[0] {
		copy(data[len(header):], payload)
	}
	d.packets = append(d.packets, unsealedPacket{data, number, len(header), len(d.keys) - 1})
	return data[:len(data)+tagBytes]
}

// SealPackets encrypts the packets in place, and empties d. It does not use their connection.
func (d *DeferredSeals) SealPackets() {
	for _, p := range d.packets {
		d.keys[p.keyIndex].sealPacket(p.data[:p.headerBytes], p.data[p.headerBytes:], p.number)
	}
	clear(d.keys)
	d.keys, d.packets = d.keys[:0], d.packets[:0]
}
