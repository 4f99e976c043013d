package control

import (
	"encoding/binary"
	"time"

	"github.com/relaymesh/relaymesh/internal/wire/field"
)

const typeDestinations = 13

// Limits of Frame.Destinations.
const (
	MaxDestinations = 16
	// MaxAddressBytes holds a DNS name, a colon and a port.
	MaxAddressBytes = 253 + 1 + 5
)

// Destination is a ready relay to which a drain may send clients.
type Destination struct {
	Address string // HOST:PORT.
	// RoundTrip is the one between the sender and that relay. It is 0 only for the sender itself.
	RoundTrip time.Duration
}

func appendDestinations(buffer []byte, destinations []Destination) []byte {
	buffer, valueOffset := field.BeginItem(buffer, typeDestinations)
	for _, destination := range destinations {
		buffer = binary.AppendUvarint(buffer, uint64(destination.RoundTrip.Microseconds()))
		buffer = append(binary.AppendUvarint(buffer, uint64(len(destination.Address))), destination.Address...)
	}
	return field.FinishItem(buffer, valueOffset)
}

func (f *Frame) parseDestination(r *field.Reader) {
	roundTrip := time.Duration(r.ReadUnsigned("round trip", maxMicroseconds)) * time.Microsecond
	address := r.ReadBytes("address", int(r.ReadUnsigned("address length", MaxAddressBytes)))
	if f.Destinations = append(f.Destinations, Destination{string(address), roundTrip}); len(f.Destinations) > MaxDestinations {
		r.Fail("a frame has more than %d destinations", MaxDestinations)
	}
}
