package v1

import "slices"

// AppendHops appends the hop list of an Active for another implementation: publication,
// chain and then tail, which ends with the sender. chain and tail must not repeat an ID.
//
// It omits a publication ID that also names a relay, as that of a broadcast from an
// external relay can. Receivers close the session on a repeated ID.
func AppendHops(hops []uint64, publication uint64, chain []uint64, tail ...uint64) []uint64 {
	if !slices.Contains(chain, publication) && !slices.Contains(tail, publication) {
		hops = append(hops, publication)
	}
	return append(append(hops, chain...), tail...)
}

// AppendSubscriberHops is AppendHops for a client of the relay relayID. It replaces each
// ID above MaxPortableID, which only another implementation can have chosen, with 0 for unknown.
func AppendSubscriberHops(hops []uint64, publication uint64, chain []uint64, relayID uint64) []uint64 {
	start := len(hops)
	hops = AppendHops(hops, publication, chain, relayID)
	for index := start; index < len(hops); index++ {
		if hops[index] > MaxPortableID {
			hops[index] = 0
		}
	}
	return hops
}
