package v1

import "slices"

// StreamLeasedAnnounce is a private stream type: an announce stream on which the relay also
// reports when publishers were last heard. Other implementations reset it, as any unknown type.
//
// The client sends an ANNOUNCE_REQUEST, and then clock readings. Each is a varint: the client's
// time in milliseconds since the request. The relay sends ANNOUNCE and LEASE_REPORT messages.
// The hop list of an Active is the publication ID and the ID of its origin.
const StreamLeasedAnnounce = 0x23

const (
	// leaseReportStatus takes the position of the status of an ANNOUNCE.
	leaseReportStatus = 2
	// maxLeasesPerMessage keeps a LEASE_REPORT below MaxMessageBytes.
	maxLeasesPerMessage = 2048
)

// Lease says that publishers were heard at most AgeMilliseconds before the report's time.
//
// Without a PublicationID it covers the broadcasts of the origin that the stream has started and not ended,
// except those that have had a lease with their PublicationID since the origin's previous one.
type Lease struct {
	OriginID        uint64
	PublicationID   uint64
	AgeMilliseconds uint64
}

// LeaseReport is LEASE_REPORT.
type LeaseReport struct {
	// ClientMilliseconds is the latest clock reading plus the time since its arrival, so it
	// is a time on the client's clock that is no later than the report.
	ClientMilliseconds uint64
	Leases             []Lease
}

// AppendLeaseReport appends report in as many messages as it needs, which is none without a lease.
func AppendLeaseReport(buffer []byte, report LeaseReport) []byte {
	for leases := range slices.Chunk(report.Leases, maxLeasesPerMessage) {
		var bodyOffset int
		buffer, bodyOffset = beginMessage(buffer)
		buffer = AppendVarint(append(buffer, leaseReportStatus), report.ClientMilliseconds)
		for _, lease := range leases {
			buffer = AppendVarint(AppendVarint(AppendVarint(buffer, lease.OriginID), lease.PublicationID), lease.AgeMilliseconds)
		}
		buffer = finishMessage(buffer, bodyOffset)
	}
	return buffer
}

// ParseLeaseReport decodes a LEASE_REPORT, and reuses message.Leases.
func ParseLeaseReport(buffer []byte, message *LeaseReport) (byteCount int, err error) {
	var d decoder
	if d.startMessage(buffer); d.readByte("status") != leaseReportStatus {
		d.setMalformed("status", "is not that of a lease report")
	}
	message.ClientMilliseconds, message.Leases = d.readVarint("client time"), message.Leases[:0]
	for d.offset < len(d.body) {
		message.Leases = append(message.Leases, Lease{d.readVarint("origin ID"), d.readVarint("publication ID"), d.readVarint("age")})
	}
	return d.getResult()
}
