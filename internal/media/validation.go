package media

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// maxAge bounds the ages of a LogInfo, so that arithmetic on times cannot overflow.
const maxAge = 50 * 365 * 24 * time.Hour

// ErrObjectTooLarge is wrapped by the error for a payload above MaxObjectBytes.
var ErrObjectTooLarge = errors.New("frame is too large")

// isValidBound reports whether position is that of an object, or directly follows an object or a group.
func isValidBound(position Position) bool {
	return position.Group <= MaxNumber && position.Index <= MaxNumber+1 || position == Position{Group: MaxNumber + 1}
}

// limitBound returns position, or the valid bound that has the same objects before it. A viewer's bounds reach the wire.
func limitBound(position Position) Position {
	if position.Group > MaxNumber {
		return Position{Group: MaxNumber + 1}
	}
	return Position{position.Group, min(position.Index, MaxNumber+1)}
}

func isValidRange(r Range) bool {
	return !r.IsEmpty() && isValidBound(r.Start) && (r.End == Infinity || isValidBound(r.End))
}

func validateRanges(ranges RangeSet) error {
	if len(ranges) > MaxRanges {
		return fmt.Errorf("message has %d ranges, but the limit is %d", len(ranges), MaxRanges)
	}
	if !ranges.IsValid() || slices.ContainsFunc(ranges, func(r Range) bool { return !isValidRange(r) }) {
		return fmt.Errorf("the %d ranges from %v on are not ascending, separate and within the limit of positions", len(ranges), ranges[0])
	}
	return nil
}

func validateRecord(record Record) error {
	isValid := isValidRange(record.Range) && record.Reason <= EndStopped && (record.Object != nil) == (record.Kind == RecordObject)
	switch start := record.Range.Start; record.Kind {
	case RecordObject:
		isValid = isValid && record.Range.End == start.GetNextIndex() && max(start.Group, start.Index) <= MaxNumber && !record.IsAssumed
	case RecordEmpty:
		isValid = isValid && record.Range.End != Infinity
	case RecordEnd:
		isValid = isValid && record.Range.End == Infinity && record.Reason != 0
	default:
		isValid = false
	}
	if !isValid {
		return fmt.Errorf("record of kind %d with range %v and reason %d is invalid", record.Kind, record.Range, record.Reason)
	}
	if record.Object != nil && len(record.Object.Extensions) > MaxExtensionBytes {
		return fmt.Errorf("%w: its extensions have %d bytes, but the limit is %d", ErrObjectTooLarge, len(record.Object.Extensions), MaxExtensionBytes)
	}
	if record.Object != nil && len(record.Object.Payload) > MaxObjectBytes {
		return fmt.Errorf("%w: it has %d bytes, but the limit is %d", ErrObjectTooLarge, len(record.Object.Payload), MaxObjectBytes)
	}
	return nil
}

func validateLogInfo(info LogInfo) error {
	switch {
	case info.ID == 0:
		return errors.New("log ID is 0")
	case len(info.Publications) == 0 || len(info.Publications) > MaxPublications:
		return fmt.Errorf("log %d has %d publications, but needs 1 to %d", info.ID, len(info.Publications), MaxPublications)
	case max(info.FirstGroup, info.Head.Group) > MaxNumber || info.Head.Index > MaxNumber+1:
		return fmt.Errorf("first group %d or head %v of log %d exceeds the limit of positions", info.FirstGroup, info.Head, info.ID)
	case len(info.Properties.Extensions) > MaxExtensionBytes:
		return fmt.Errorf("extensions of log %d have %d bytes, but the limit is %d", info.ID, len(info.Properties.Extensions), MaxExtensionBytes)
	case !isValidBound(info.PreviousHead):
		return fmt.Errorf("previous head %v of log %d exceeds the limit of positions", info.PreviousHead, info.ID)
	case min(info.Age, info.EndAge) < 0 || max(info.Age, info.EndAge) > maxAge:
		return fmt.Errorf("age %v or end age %v of log %d is out of range", info.Age, info.EndAge, info.ID)
	}
	return nil
}

func validateMessage(message Message) error {
	switch message := message.(type) {
	case Query:
		if message.Kind < QueryCurrent || message.Kind > QueryLocate {
			return fmt.Errorf("query %d has the unknown kind %d", message.ID, message.Kind)
		}
		if message.Kind == QueryHead && message.Log == 0 {
			return fmt.Errorf("query %d asks for the head of log 0", message.ID)
		}
	case Answer:
		if message.StartGroup > MaxNumber {
			return fmt.Errorf("start group %d of answer %d exceeds the limit of positions", message.StartGroup, message.Query)
		}
		return validateLogInfo(message.Log)
	case Request:
		if message.Log == 0 || message.Preferences.MaxLatency < 0 {
			return fmt.Errorf("request has log ID %d and maximum latency %v", message.Log, message.Preferences.MaxLatency)
		}
		return validateRanges(message.Ranges)
	case Unavailable:
		return validateRanges(message.Ranges)
	case Offer:
		return errors.Join(validateLogInfo(message.Log), validateRanges(message.Ranges))
	}
	return nil
}
