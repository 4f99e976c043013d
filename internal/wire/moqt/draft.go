// Package moqt encodes drafts 18 and 22 of the IETF's Media over QUIC Transport. Both have the same
// Go types. This file has all their differences: no other code tests the number of a draft.
//
// A parser returns ErrIncomplete while its input is a proper prefix of a valid one. Its byte slices alias the input.
package moqt

import "math"

// Draft is one version of the protocol.
type Draft struct {
	// Protocol is the ALPN identifier and the WebTransport protocol.
	Protocol string
	// UnknownStreamCount is the stream count of a PUBLISH_DONE whose sender cannot count its streams.
	UnknownStreamCount uint64
	// IsCancelledByFIN means that the FIN of a request for or with a namespace cancels it. Otherwise only a reset or STOP_SENDING does.
	IsCancelledByFIN bool
	// HasFill means that a subscriber gets earlier objects with Parameters.Fill, and not with a joining FETCH.
	HasFill bool
	// IsResumedByPublishOK means that accepting a paused PUBLISH resumes it. Otherwise that needs a REQUEST_UPDATE.
	IsResumedByPublishOK bool
	// AllowsDuplicates means that a session can have several subscriptions to one track.
	AllowsDuplicates bool
	// EndsAtFilterEnd means that a subscription ends with DoneSubscriptionEnded after the last group of its filter.
	EndsAtFilterEnd bool

	layouts      map[MessageType][]messageField
	parameters   map[ParameterType]parameterEncoding
	scopes       parameterScopes
	maxRangeEnd  uint64 // The highest serialization flags of an End of Range.
	readFilter   func(*reader) Filter
	appendFilter func([]byte, Filter) []byte
}

// Draft18 is draft-ietf-moq-transport-18.
var Draft18 = &Draft{
	Protocol: "moqt-18", UnknownStreamCount: 1<<62 - 1, IsCancelledByFIN: true, IsResumedByPublishOK: true, EndsAtFilterEnd: true,
	layouts: extendTable(commonLayouts, map[MessageType][]messageField{
		TypeGoaway:    {fieldURI, fieldTimeout, fieldOptionalRequestID},
		TypeFetch:     {fieldRequestID, fieldFetchRange, fieldParameters},
		TypeFetchOK:   {fieldEndOfTrack, fieldExclusiveEnd, fieldParameters, fieldProperties},
		typePublishOK: commonLayouts[TypeRequestOK],
	}),
	parameters: commonParameters,
	scopes: parameterScopes{ // A PUBLISH_OK is a TypeRequestOK. The range of a FETCH is parsed as its filter.
		ParameterObjectTimeout: {TypeSubscribe, TypeRequestUpdate, TypeRequestOK}, ParameterSubgroupTimeout: {TypeSubscribe, TypeRequestUpdate, TypeRequestOK},
		ParameterRendezvousTimeout: {TypeSubscribe}, ParameterFillTimeout: {TypeFetch}, parameterPrefix: {TypeRequestUpdate},
		ParameterExpires: {TypeSubscribeOK, TypePublish, TypeRequestOK}, parameterLargest: {TypeSubscribeOK, TypePublish, TypeRequestOK},
		ParameterForward:  {TypeSubscribe, TypeRequestUpdate, TypePublish, TypeRequestOK, TypeSubscribeTracks},
		ParameterPriority: {TypeSubscribe, TypeFetch, TypeRequestUpdate, TypeRequestOK}, parameterFilter: {TypeSubscribe, TypeFetch, TypeRequestUpdate, TypeRequestOK},
		ParameterGroupOrder: {TypeSubscribe, TypeFetch, TypeRequestOK}, ParameterNewGroupRequest: {TypeSubscribe, TypeRequestUpdate, TypeRequestOK},
	},
	maxRangeEnd: flagsUnknownRange,
	readFilter:  readSubscriptionFilter, appendFilter: appendSubscriptionFilter,
}

// Draft22 is draft-ietf-moq-transport-22.
var Draft22 = &Draft{
	Protocol: "moqt-22", UnknownStreamCount: math.MaxUint64, HasFill: true, AllowsDuplicates: true,
	layouts: extendTable(commonLayouts, map[MessageType][]messageField{
		TypeGoaway:      {fieldURI, fieldTimeout},
		TypeFetch:       {fieldRequestID, fieldNamespace, fieldTrackName, fieldParameters},
		TypeFetchOK:     {fieldEndOfTrack, fieldInclusiveEnd, fieldParameters, fieldProperties},
		TypeStateNotify: {fieldParameters},
	}),
	parameters: extendTable(commonParameters, map[ParameterType]parameterEncoding{
		parameterFill: encodingFill, ParameterIncludeProperties: encodingFlag,
		0x25: encodingRangeFilter, 0x26: encodingRangeFilter, 0x27: encodingRangeFilter, 0x28: encodingRangeFilter, 0x29: encodingRangeFilter,
	}),
	scopes: parameterScopes{
		ParameterObjectTimeout: {TypeSubscribe, TypeRequestUpdate, TypePublish}, ParameterSubgroupTimeout: {TypeSubscribe, TypeRequestUpdate, TypePublish},
		ParameterRendezvousTimeout: {TypeSubscribe}, ParameterFillTimeout: {TypeFetch, typeFill}, parameterPrefix: {TypeRequestUpdate},
		ParameterExpires: {TypeSubscribeOK, TypePublish, TypeRequestOK}, parameterLargest: {TypeSubscribeOK, TypePublish, TypeRequestOK, TypeStateNotify},
		ParameterForward:         {TypeSubscribe, TypeRequestUpdate, TypePublish, TypeStateNotify, TypeSubscribeTracks},
		ParameterPriority:        {TypeSubscribe, TypeFetch, TypeRequestUpdate, TypePublish, typeFill},
		parameterFilter:          {TypeSubscribe, TypeFetch, TypeRequestUpdate, TypePublish, TypeStateNotify, typeFill},
		ParameterGroupOrder:      {TypeSubscribe, TypeFetch, TypePublish, TypeSubscribeTracks, typeFill},
		ParameterNewGroupRequest: {TypeSubscribe, TypeRequestUpdate}, parameterFill: {TypeSubscribe, TypeRequestUpdate},
		ParameterIncludeProperties: {TypeSubscribe, TypeFetch, TypeTrackStatus, TypeSubscribeTracks},
	},
	maxRangeEnd: flagsTimedOutRange,
	readFilter:  readLocationFilter, appendFilter: appendLocationFilter,
}

// Drafts are the supported drafts, the newest first.
var Drafts = []*Draft{Draft22, Draft18}

// FindDraft returns the draft with an ALPN identifier, or nil.
func FindDraft(protocol string) *Draft {
	for _, draft := range Drafts {
		if draft.Protocol == protocol {
			return draft
		}
	}
	return nil
}

// readSubscriptionFilter reads the SUBSCRIPTION_FILTER of draft 18.
func readSubscriptionFilter(outer *reader) (filter Filter) {
	r := reader{rest: outer.readPrefixed("filter", maxValueBytes), isWhole: true}
	switch filterType := r.readVarint(); filterType {
	case 1:
		filter.Kind = FilterRelative
	case 2:
		filter.Kind = FilterNextObject
	case 3, 4:
		filter = r.readAbsoluteFilter(filterType == 4, false)
	default:
		r.fail("filter type is %d, expected 1 to 4", filterType)
	}
	outer.adoptError(r.checkEnd())
	return filter
}

// appendSubscriptionFilter widens a filter that draft 18 cannot express.
func appendSubscriptionFilter(buffer []byte, filter Filter) []byte {
	var value []byte
	switch {
	case filter.Kind == FilterNextObject:
		value = []byte{2}
	case filter.Kind == FilterRelative && filter.GroupCount == 0:
		value = []byte{1}
	case filter.Kind == FilterAbsolute && filter.End != Unbounded:
		value = appendVarints(nil, 4, filter.Start.Group, filter.Start.Object, filter.End.Group-filter.Start.Group)
	default:
		value = appendVarints(nil, 3, filter.Start.Group, filter.Start.Object)
	}
	return appendPrefixed(buffer, value)
}

// readLocationFilter reads the LOCATION_FILTER of draft 22.
func readLocationFilter(r *reader) Filter {
	switch filterType := r.readBounded("filter type", 5); filterType {
	case 0:
		return Filter{}
	case 1:
		return Filter{Kind: FilterRelative, GroupCount: r.readVarint()}
	case 5:
		return Filter{Kind: FilterNextObject}
	default:
		return r.readAbsoluteFilter(filterType >= 3, filterType == 4)
	}
}

func appendLocationFilter(buffer []byte, filter Filter) []byte {
	switch start, end := filter.Start, filter.End; {
	case filter.Kind == FilterNone:
		return append(buffer, 0)
	case filter.Kind == FilterRelative:
		return appendVarints(buffer, 1, filter.GroupCount)
	case filter.Kind == FilterNextObject:
		return append(buffer, 5)
	case end == Unbounded:
		return appendVarints(buffer, 2, start.Group, start.Object)
	case end.Object == Unbounded.Object:
		return appendVarints(buffer, 3, start.Group, start.Object, end.Group-start.Group)
	default:
		return appendVarints(buffer, 4, start.Group, start.Object, end.Group-start.Group, end.Object)
	}
}

// The fetch types of draft 18.
const (
	fetchStandalone      = 1
	fetchRelativeJoining = 2
	fetchAbsoluteJoining = 3
)

// readFetchRange reads the part of a FETCH of draft 18 that draft 22 has in a filter.
func (r *reader) readFetchRange(m *Message) {
	filter := Filter{Kind: FilterAbsolute, End: Unbounded}
	switch fetchType := r.readVarint(); fetchType {
	case fetchStandalone:
		m.Namespace, m.TrackName = r.readNamespace(), string(r.readPrefixed("track name", MaxFullNameBytes))
		filter.Start, filter.End = r.readLocation(), r.readLocation()
		filter.End.Object-- // 0 stands for the whole group.
	case fetchRelativeJoining:
		m.IsJoining, m.JoinedRequestID = true, r.readVarint()
		filter = Filter{Kind: FilterRelative, GroupCount: min(r.readVarint(), math.MaxUint64-1) + 1}
	case fetchAbsoluteJoining:
		m.IsJoining, m.JoinedRequestID, filter.Start.Group = true, r.readVarint(), r.readVarint()
	default:
		r.fail("fetch type is %d, expected 1 to 3", fetchType)
	}
	m.Parameters.Filter = &filter
}

// appendFetchRange requires m.Parameters.Filter, and removes it.
func appendFetchRange(buffer []byte, m *Message) []byte {
	filter := m.Parameters.Filter
	switch m.Parameters.Filter = nil; {
	case !m.IsJoining:
		buffer = appendPrefixed(appendNamespace(append(buffer, fetchStandalone), m.Namespace), m.TrackName)
		return appendVarints(buffer, filter.Start.Group, filter.Start.Object, filter.End.Group, filter.End.Object+1)
	case filter.Kind == FilterRelative:
		return appendVarints(buffer, fetchRelativeJoining, m.JoinedRequestID, filter.GroupCount-1)
	default:
		return appendVarints(buffer, fetchAbsoluteJoining, m.JoinedRequestID, filter.Start.Group)
	}
}
