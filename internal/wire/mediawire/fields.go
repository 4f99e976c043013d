package mediawire

import (
	"time"
	"unicode/utf8"

	"github.com/relaymesh/relaymesh/internal/media"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func (r *reader) readQueryID() media.QueryID { return media.QueryID(r.readNumber("query ID")) }

func (r *reader) readLogID() media.LogID { return media.LogID(r.readNumber("log ID")) }

func (r *reader) readSubscriptionID() media.SubscriptionID {
	return media.SubscriptionID(r.readNumber("subscription ID"))
}

func (r *reader) readName() string {
	name := string(r.readBytes("size of a name", v1.MaxNameBytes))
	if !utf8.ValidString(name) {
		r.Fail("name %q is not valid UTF-8", name)
	}
	return name
}

// readBroadcast accepts only a normalized path, since grants are compared with that form.
func (r *reader) readBroadcast() string {
	name := r.readName()
	if v1.NormalizePath(name) != name {
		r.Fail("broadcast %q is not a normalized path", name)
	}
	return name
}

func appendTrack(buffer []byte, track media.Track) []byte {
	return appendBytes(appendBytes(buffer, track.Broadcast), track.Name)
}

func (r *reader) readTrack() media.Track {
	return media.Track{Broadcast: r.readBroadcast(), Name: r.readName()}
}

func appendPublication(buffer []byte, publication media.Publication) []byte {
	return appendNumbers(buffer, publication.ID, publication.Origin)
}

func (r *reader) readPublication() media.Publication {
	return media.Publication{ID: r.readNumber("publication ID"), Origin: r.readNumber("origin ID")}
}

func appendRanges(buffer []byte, ranges media.RangeSet) []byte {
	buffer = appendNumbers(buffer, uint64(len(ranges)))
	for _, next := range ranges {
		buffer = appendPosition(appendPosition(buffer, next.Start), next.End)
	}
	return buffer
}

func (r *reader) readRanges() (ranges media.RangeSet) {
	for count := r.ReadUnsigned("range count", media.MaxRanges); count > 0 && r.Err == nil; count-- {
		ranges = append(ranges, media.Range{Start: r.readPosition(), End: r.readBound()})
	}
	if !ranges.IsValid() {
		r.Fail("ranges are empty, adjacent or not ascending")
	}
	return ranges
}

// farBehindLatency is the maximum latency that stands for Preferences.IsFarBehind. Version 0.4 skips nothing for it.
const farBehindLatency = 2 * time.Hour

func appendPreferences(buffer []byte, preferences media.Preferences) []byte {
	if preferences.IsFarBehind {
		preferences.MaxLatency = farBehindLatency
	}
	return appendNumbers(buffer, encodeDuration(preferences.MaxLatency), uint64(preferences.Priority), encodeFlags(preferences.IsOrdered))
}

func (r *reader) readPreferences() media.Preferences {
	preferences := media.Preferences{MaxLatency: r.readDuration("max latency"), Priority: r.readPriority()}
	if r.readFlags(&preferences.IsOrdered); preferences.MaxLatency == farBehindLatency {
		preferences.MaxLatency, preferences.IsFarBehind = 0, true
	}
	return preferences
}

func appendProperties(buffer []byte, properties media.TrackProperties) []byte {
	buffer = appendNumbers(buffer, limitNumber(properties.Timescale), encodeDuration(properties.MaxAge), limitNumber(properties.Compression))
	buffer = appendNumbers(buffer, uint64(properties.Priority))
	return appendNumbers(appendBytes(buffer, properties.Extensions), encodeFlags(properties.IsOrdered, properties.IsNumberedByTime))
}

func (r *reader) readProperties() media.TrackProperties {
	properties := media.TrackProperties{
		Timescale: r.readNumber("timescale"), MaxAge: r.readDuration("max age"), Compression: r.readNumber("compression"),
		Priority: r.readPriority(), Extensions: r.readExtensions(),
	}
	r.readFlags(&properties.IsOrdered, &properties.IsNumberedByTime)
	return properties
}

func appendLogInfo(buffer []byte, info media.LogInfo) []byte {
	buffer = appendPosition(appendProperties(appendNumbers(buffer, uint64(info.ID), info.FirstGroup), info.Properties), info.Head)
	flags := encodeFlags(info.HasConsecutiveGroups, info.IsUnverified, info.HasEnded, info.IsHeadAssumed, info.IsPartial, info.IsStopped, info.IsOrderAssumed)
	buffer = appendNumbers(buffer, encodeDuration(info.Age), encodeDuration(info.EndAge), flags, uint64(len(info.Publications)))
	for _, publication := range info.Publications {
		buffer = appendPublication(buffer, publication)
	}
	return appendPosition(appendNumbers(buffer, uint64(info.Previous)), info.PreviousHead)
}

func (r *reader) readLogInfo() media.LogInfo {
	info := media.LogInfo{
		LogHeader: media.LogHeader{ID: r.readLogID(), FirstGroup: r.readNumber("first group"), Properties: r.readProperties()},
		Head:      r.readPosition(), Age: r.readDuration("age"), EndAge: r.readDuration("end age"),
	}
	r.readFlags(&info.HasConsecutiveGroups, &info.IsUnverified, &info.HasEnded, &info.IsHeadAssumed, &info.IsPartial, &info.IsStopped, &info.IsOrderAssumed)
	for range r.readEnumeration("publication count", media.MaxPublications) {
		info.Publications = append(info.Publications, r.readPublication())
	}
	info.Previous, info.PreviousHead = r.readLogID(), r.readPosition()
	return info
}
