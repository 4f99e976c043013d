package v1

// A delivery report tells a subscriber which groups precede the FIN of its subscription. It is a private use
// of SUBSCRIBE_DROP, which the subscriber requests and the other side confirms. docs/wire-v1.md specifies it.

// Markers in the low 16 bits of a maximum latency. They differ, because other implementations copy the request's value into SUBSCRIBE_OK.
const (
	// MarkerReportRequest is in SUBSCRIBE. Its argument is the byte offset at which to resume the start group,
	// or without one a result of HashPublicationID, or 0.
	// Towards a publisher it is the number of Actives that the relay has read, or 0.
	MarkerReportRequest = 15_019
	// MarkerReportConfirmation is in SUBSCRIBE_OK. A publisher's argument is the number, from 1, of the Active that announced the served publication.
	MarkerReportConfirmation = 15_020
	// MarkerResumeRequest is a client's MarkerReportRequest for a publication that may have ended. The end group is its ID.
	MarkerResumeRequest = 15_021
	// MarkerExternalRequest replaces MarkerReportRequest towards a publisher if the subscription leads to an external relay.
	MarkerExternalRequest = 15_022
	// MarkerTakeoverNotice is in a SUBSCRIBE_UPDATE to a replaced publisher. The start group is the
	// origin's newest group at the takeover, and the argument is that group's length in bytes at that time.
	MarkerTakeoverNotice = 15_023

	markerBits = 16
)

// Error codes of the SUBSCRIBE_DROP messages of a delivery report.
const (
	// ReportSent says that the streams of the groups from FirstGroup to LastGroup were ended with FIN.
	ReportSent = 0x2400
	// ReportLost says that frames of groups from FirstGroup to LastGroup were lost, other than to the subscriber's maximum latency.
	ReportLost = 0x2401
	// ReportCompleted is the last message if the publisher completed the track. FirstGroup is the number of
	// group streams that were ended with FIN, and LastGroup is the track's last sequence number plus 1, or 0.
	ReportCompleted = 0x2402
	// ReportPublisherLeft replaces ReportCompleted if the publisher ended the broadcast first.
	ReportPublisherLeft = 0x2403
	// ReportCompleting precedes the last groups of a completed track. LastGroup is that of ReportCompleted.
	ReportCompleting = 0x2404
	// ReportLeaving replaces ReportCompleting if the publisher ended the broadcast first.
	ReportLeaving = 0x2405
	// ReportUnconfirmed precedes ReportPublisherLeft if the sender's own route failed before it had a report.
	ReportUnconfirmed = 0x2406
	// ReportProduction directly follows a confirmation that has the ordered flag. LastGroup identifies
	// one call of the publisher's producer, and sequence numbers below FirstGroup belong to earlier calls.
	ReportProduction = 0x2407
	// ReportRetainedProduction replaces ReportProduction if the origin had finished the track before the request. FirstGroup is its last sequence number plus 1.
	ReportRetainedProduction = 0x2408
	// ReportInterrupted precedes ReportPublisherLeft if a relay, instead of the publisher, has ended groups from FirstGroup to LastGroup.
	ReportInterrupted = 0x2411
)

// EncodeMarker returns the maximum latency that carries marker and argument, which is below 2^36.
func EncodeMarker(marker, argument uint64) uint64 { return argument<<markerBits | marker }

// DecodeMarker returns the argument of marker in the maximum latency, or 0 and false if that has no such marker.
func (o Options) DecodeMarker(marker uint64) (argument uint64, hasMarker bool) {
	if o.MaxLatencyMilliseconds&(1<<markerBits-1) != marker {
		return 0, false
	}
	return o.MaxLatencyMilliseconds >> markerBits, true
}

// The hashes start above any likely count of Actives, which another implementation may pass on. Their count is prime.
const minPublicationHash, publicationHashCount = 1 << 26, 1<<20 - 3

// HashPublicationID returns the argument of MarkerReportRequest with which a client requests only that publication.
func HashPublicationID(publicationID uint64) uint64 {
	return minPublicationHash + (publicationID&MaxPortableID)%publicationHashCount
}

// IsPublicationHash reports whether argument can be a result of HashPublicationID.
func IsPublicationHash(argument uint64) bool {
	return minPublicationHash <= argument && argument < minPublicationHash+publicationHashCount
}

// minResumeEndGroup is the lowest end group that holds a peer's resume offset.
const minResumeEndGroup = 1 << 52

// EncodePeerResumeOffset returns the end group with which a peer requests startGroup from offset. An earlier
// release reads it as a limit, so the result is 0, for the whole group, if the track's sequence numbers could reach it.
func EncodePeerResumeOffset(startGroup, offset uint64) uint64 {
	if offset == 0 || startGroup >= minResumeEndGroup {
		return 0
	}
	return MaxPortableID - offset
}

// DecodePeerResumeOffset returns the offset in a result of EncodePeerResumeOffset, or 0 for an ordinary end group.
func DecodePeerResumeOffset(endGroup uint64) uint64 {
	if endGroup < minResumeEndGroup || endGroup > MaxPortableID {
		return 0
	}
	return MaxPortableID - endGroup
}
