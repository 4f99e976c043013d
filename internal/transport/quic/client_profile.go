package quic

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"time"
)

const (
	// clientIDBytes is the length that earlier releases use, so that a relay can reset the sessions of another release.
	clientIDBytes = 8
	// After its first byte, an ID is the encryption of a connection's serial number and the ID's sequence number.
	serialBits   = 36
	sequenceBits = 20
	halfBits     = (serialBits + sequenceBits) / 2
	// feistelRoundCount rounds make a pseudorandom function a strong pseudorandom permutation.
	feistelRoundCount = 4
	// clientHandshakeTimeout replaces IdleTimeout as the bound of a listener's handshake.
	clientHandshakeTimeout = 10 * time.Second
	// maxClientDatagramBytes bounds the work for one datagram, which the work budget cannot interrupt.
	// It exceeds advertisedDatagramBytes, which a client does not know when it sends its first packets.
	maxClientDatagramBytes = 1500
	// minClientIdleTimeout replaces a shorter one of the client, as in quic-go. A publisher that
	// gives up its connection early and reconnects thus finds its broadcasts still announced.
	minClientIdleTimeout = 5 * time.Second
)

// ClientProfile makes an endpoint fit to accept untrusted clients. Its connections start with small limits, use
// NewReno, skip packet numbers, have unlinkable IDs, keep themselves alive, and leave their TLS work to a TLSJob.
// Like them, it is not safe for concurrent use.
type ClientProfile struct {
	shardIndex, shardCount int
	idCipher               cipher.Block
	budget                 workBudget // Of all connections.
	lastSerial             uint64
	block                  [aes.BlockSize]byte
}

// NewClientProfile returns the profile of one endpoint. The first byte of each of its
// connection IDs equals shardIndex modulo shardCount, which is from 1 to 256.
func NewClientProfile(shardIndex, shardCount int) *ClientProfile {
	var key [16]byte
	rand.Read(key[:])
	return &ClientProfile{shardIndex: shardIndex, shardCount: shardCount, idCipher: requireValue(aes.NewCipher(key[:]))}
}

func (p *ClientProfile) allocateKey() RoutingKey {
	p.lastSerial = p.lastSerial%(1<<serialBits-1) + 1 // No connection has the zero key.
	return encodeSerial(p.lastSerial)
}

func encodeSerial(serial uint64) (key RoutingKey) {
	binary.LittleEndian.PutUint64(key[:], serial)
	return key
}

// hashValue is a pseudorandom function of round and value with a result of halfBits.
func (p *ClientProfile) hashValue(round int, value uint64) uint64 {
	binary.LittleEndian.PutUint64(p.block[:], value)
	binary.LittleEndian.PutUint64(p.block[8:], uint64(round))
	p.idCipher.Encrypt(p.block[:], p.block[:])
	return binary.LittleEndian.Uint64(p.block[:]) % (1 << halfBits)
}

// encryptID repeats an ID only after 1<<sequenceBits others of its connection.
func (p *ClientProfile) encryptID(key RoutingKey, sequence int64) []byte {
	plaintext := binary.LittleEndian.Uint64(key[:])<<sequenceBits | uint64(sequence)%(1<<sequenceBits)
	left, right := plaintext>>halfBits, plaintext%(1<<halfBits)
	for round := range feistelRoundCount {
		left, right = right, left^p.hashValue(round, right)
	}
	ciphertext := left<<halfBits | right
	id := binary.BigEndian.AppendUint64(nil, ciphertext)
	id[0] = byte(int(p.hashValue(feistelRoundCount, ciphertext))%(256/p.shardCount)*p.shardCount + p.shardIndex)
	return id
}

// decryptKey returns the zero key for an ID that this endpoint cannot have issued.
func (p *ClientProfile) decryptKey(header *Header) RoutingKey {
	if len(header.DestinationID) != clientIDBytes {
		return RoutingKey{}
	}
	ciphertext := binary.BigEndian.Uint64(header.DestinationID)
	left, right := ciphertext>>halfBits%(1<<halfBits), ciphertext%(1<<halfBits)
	for round := feistelRoundCount - 1; round >= 0; round-- {
		left, right = right^p.hashValue(round, left), left
	}
	if header.packetType == packetInitial && right%(1<<sequenceBits) != 0 { // The client has chosen this ID.
		return RoutingKey{}
	}
	return encodeSerial((left<<halfBits | right) >> sequenceBits)
}
