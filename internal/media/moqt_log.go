package media

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/wire/moqt"
)

// An index of a MoQT log is the order of arrival at its origin. The extensions of each object begin with flags and its ID. See docs/moqt.md.

// FlagFollowsUnknown is set in the first byte of a MoQT object's extensions if the origin lacks the group's earlier objects.
const FlagFollowsUnknown = 8

// IsFromMoQT reports whether the log has the metadata of a MoQT publisher.
func (h *LogHeader) IsFromMoQT() bool { return h.IsUnverified && len(h.Properties.Extensions) > 0 }

// getCacheDuration returns for how long an object may be served after its arrival, or 0 without a limit.
func (h *LogHeader) getCacheDuration() time.Duration {
	if !h.IsFromMoQT() {
		return 0
	}
	return h.Properties.MaxAge
}

// FollowsUnknownObjects takes an object of a MoQT log. Nothing precedes the ID 0.
func (o *Object) FollowsUnknownObjects() bool {
	return len(o.Extensions) > 1 && o.Extensions[0]&FlagFollowsUnknown != 0 && o.Extensions[1] != 0
}

// getObjectID takes a RecordObject of an unverified log. Without MoQT's metadata, the ID is the index.
func (r *Record) getObjectID() uint64 {
	if len(r.Object.Extensions) == 0 {
		return r.Range.Start.Index
	}
	id, _ := moqt.ParseVarint(r.Object.Extensions[1:])
	return id
}

// IsLeadingGap reports whether r, the range of a RecordEmpty of a MoQT log, stands for the objects of a group that have preceded the log.
func (r Range) IsLeadingGap() bool { return r.Start.Index == 0 && r.End.Group == r.Start.Group }

// MakeIDRange returns the object IDs from first up to end, as indices of group 0.
func MakeIDRange(first, end uint64) Range { return Range{Position{Index: first}, Position{Index: end}} }
