package quic

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/tls"
	"encoding/binary"

	"golang.org/x/crypto/chacha20"
	"golang.org/x/crypto/chacha20poly1305"
)

const (
	tagBytes    = 16
	sampleBytes = 16
	nonceBytes  = 12
	// initialSalt is that of QUIC version 1 (RFC 9001, section 5.2).
	initialSalt = "\x38\x76\x2c\xf7\xf5\x59\x34\xb3\x4d\x17\x9a\xe6\xa4\xc8\x0c\xad\xcc\xbb\x7f\x0a"
)

// requireValue unwraps the result of a cryptographic constructor, which fails only for a wrong key size.
func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

// trafficSecret is a TLS 1.3 secret with its cipher suite.
type trafficSecret struct {
	suite uint16
	value []byte
}

// expandLabel is HKDF-Expand-Label of RFC 8446 with an empty context.
func (s trafficSecret) expandLabel(label string, byteCount int) []byte {
	newHash := sha256.New
	if s.suite == tls.TLS_AES_256_GCM_SHA384 {
		newHash = sha512.New384
	}
	information := appendShortBytes([]byte{0, byte(byteCount)}, []byte("tls13 "+label))
	return requireValue(hkdf.Expand(newHash, s.value, string(append(information, 0)), byteCount))
}

func (s trafficSecret) deriveKey(label string) []byte {
	if s.suite == tls.TLS_AES_128_GCM_SHA256 {
		return s.expandLabel(label, 16)
	}
	return s.expandLabel(label, 32)
}

func newGCM(key []byte) cipher.AEAD {
	return requireValue(cipher.NewGCM(requireValue(aes.NewCipher(key))))
}

// payloadKey protects the payloads of one direction and key phase (RFC 9001, section 5.3).
type payloadKey struct {
	aead      cipher.AEAD // Nil if there is no key.
	iv, nonce [nonceBytes]byte
	secret    trafficSecret
}

func newPayloadKey(secret trafficSecret) payloadKey {
	key := payloadKey{secret: secret, iv: [nonceBytes]byte(secret.expandLabel("quic iv", nonceBytes))}
	if secret.suite == tls.TLS_CHACHA20_POLY1305_SHA256 {
		key.aead = requireValue(chacha20poly1305.New(secret.deriveKey("quic key")))
	} else {
		key.aead = newGCM(secret.deriveKey("quic key"))
	}
	return key
}

// deriveNextKey returns the key of the next phase (RFC 9001, section 6.1).
func (k *payloadKey) deriveNextKey() payloadKey {
	return newPayloadKey(trafficSecret{k.secret.suite, k.secret.expandLabel("quic ku", len(k.secret.value))})
}

func (k *payloadKey) computeNonce(number int64) []byte {
	k.nonce = k.iv
	binary.BigEndian.PutUint64(k.nonce[4:], binary.BigEndian.Uint64(k.iv[4:])^uint64(number))
	return k.nonce[:]
}

// openPayload decrypts packet in place. It overwrites the payload even if it fails.
func (k *payloadKey) openPayload(packet []byte, headerBytes int, number int64) (payload []byte, isAuthentic bool) {
	payload, err := k.aead.Open(packet[headerBytes:headerBytes], k.computeNonce(number), packet[headerBytes:], packet[:headerBytes])
	return payload, err == nil
}

// packetKeys protect the packets of one direction and encryption level.
type packetKeys struct {
	payloadKey
	// The header key (RFC 9001, section 5.4) is one of these two.
	headerBlock     cipher.Block
	headerChaChaKey []byte
	mask            [sampleBytes]byte
}

func newPacketKeys(secret trafficSecret) packetKeys {
	keys := packetKeys{payloadKey: newPayloadKey(secret)}
	if headerKey := secret.deriveKey("quic hp"); secret.suite == tls.TLS_CHACHA20_POLY1305_SHA256 {
		keys.headerChaChaKey = headerKey
	} else {
		keys.headerBlock = requireValue(aes.NewCipher(headerKey))
	}
	return keys
}

func extractInitialSecret(destinationID []byte) trafficSecret {
	return trafficSecret{tls.TLS_AES_128_GCM_SHA256, requireValue(hkdf.Extract(sha256.New, destinationID, []byte(initialSalt)))}
}

func (s trafficSecret) deriveSideKeys(side string) packetKeys {
	return newPacketKeys(trafficSecret{s.suite, s.expandLabel(side+" in", sha256.Size)})
}

func deriveInitialKeys(destinationID []byte) (client, server packetKeys) {
	initial := extractInitialSecret(destinationID)
	return initial.deriveSideKeys("client"), initial.deriveSideKeys("server")
}

// maskFirstByte computes the mask of packet, and applies it to the first byte.
func (k *packetKeys) maskFirstByte(packet []byte, numberOffset int) {
	sample := packet[numberOffset+maxNumberBytes:][:sampleBytes]
	if k.headerBlock != nil {
		k.headerBlock.Encrypt(k.mask[:], sample)
	} else {
		stream, _ := chacha20.NewUnauthenticatedCipher(k.headerChaChaKey, sample[4:]) // Both sizes are valid.
		stream.SetCounter(binary.LittleEndian.Uint32(sample))
		clear(k.mask[:])
		stream.XORKeyStream(k.mask[:], k.mask[:])
	}
	if packet[0]&longHeaderBit != 0 {
		packet[0] ^= k.mask[0] & 0x0f
	} else {
		packet[0] ^= k.mask[0] & 0x1f
	}
}

// sealPacket appends the encrypted payload to header, which ends with the packet number, and protects the header.
func (k *packetKeys) sealPacket(header, payload []byte, number int64) []byte {
	numberOffset := len(header) - 1 - int(header[0]&numberLengthBits)
	packet := k.aead.Seal(header, k.computeNonce(number), payload, header)
	k.maskFirstByte(packet, numberOffset)
	for index := range len(header) - numberOffset {
		packet[numberOffset+index] ^= k.mask[1+index]
	}
	return packet
}

// openHeader removes the header protection in place. headerBytes is 0 if packet is too short.
func (k *packetKeys) openHeader(packet []byte, numberOffset int, expectedNumber int64) (number int64, headerBytes int) {
	if len(packet) < numberOffset+maxNumberBytes+sampleBytes {
		return 0, 0
	}
	k.maskFirstByte(packet, numberOffset)
	numberBytes := 1 + int(packet[0]&numberLengthBits)
	for index := range numberBytes {
		packet[numberOffset+index] ^= k.mask[1+index]
		number = number<<8 | int64(packet[numberOffset+index])
	}
	return expandNumber(number, numberBytes, expectedNumber), numberOffset + numberBytes
}
