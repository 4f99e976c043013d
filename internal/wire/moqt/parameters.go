package moqt

import (
	"maps"
	"slices"
)

// ParameterType identifies a message parameter.
type ParameterType uint64

// The parameters that are in Parameters.Numbers. Timeouts are in milliseconds.
const (
	ParameterObjectTimeout     ParameterType = 0x02
	ParameterRendezvousTimeout ParameterType = 0x04
	ParameterSubgroupTimeout   ParameterType = 0x06
	ParameterExpires           ParameterType = 0x08
	ParameterFillTimeout       ParameterType = 0x0a
	ParameterForward           ParameterType = 0x10
	ParameterPriority          ParameterType = 0x20
	ParameterGroupOrder        ParameterType = 0x22
	ParameterNewGroupRequest   ParameterType = 0x32
	ParameterIncludeProperties ParameterType = 0x35
)

const (
	parameterToken   ParameterType = 0x03
	parameterLargest ParameterType = 0x09
	parameterFilter  ParameterType = 0x21
	parameterFill    ParameterType = 0x23
	parameterPrefix  ParameterType = 0x34
)

// The values of ParameterGroupOrder and PropertyGroupOrder.
const (
	OrderAscending  = 1
	OrderDescending = 2
)

// DefaultPriority is that of a subscriber or a publisher that states none. Lower values are more urgent.
const DefaultPriority = 128

type parameterEncoding uint8

const (
	encodingVarint parameterEncoding = iota + 1
	encodingByte
	encodingFlag
	encodingOrder
	encodingToken
	encodingLargest
	encodingFilter
	encodingFill
	encodingPrefix
	encodingRangeFilter
)

var commonParameters = map[ParameterType]parameterEncoding{
	ParameterObjectTimeout: encodingVarint, ParameterRendezvousTimeout: encodingVarint, ParameterSubgroupTimeout: encodingVarint,
	ParameterExpires: encodingVarint, ParameterFillTimeout: encodingVarint, ParameterNewGroupRequest: encodingVarint,
	ParameterForward: encodingFlag, ParameterPriority: encodingByte, ParameterGroupOrder: encodingOrder,
	parameterToken: encodingToken, parameterLargest: encodingLargest, parameterFilter: encodingFilter, parameterPrefix: encodingPrefix,
}

// Parameters are those of one message. An absent one is nil. The encoder omits tokens and range filters.
type Parameters struct {
	Numbers map[ParameterType]uint64
	Largest *Location
	Filter  *Filter
	Fill    *Parameters
	Prefix  *Namespace
	// HasTokenAlias means that a token registers, uses or deletes an alias, which needs a cache at the receiver.
	HasTokenAlias  bool
	HasRangeFilter bool
}

// GetNumber returns the value of a parameter, or fallback if it is absent.
func (p *Parameters) GetNumber(parameterType ParameterType, fallback uint64) uint64 {
	if value, isPresent := p.Numbers[parameterType]; isPresent {
		return value
	}
	return fallback
}

func (r *reader) readParameters(draft *Draft, p *Parameters, isNested bool) {
	var parameterType ParameterType
	for index := range r.readBounded("number of parameters", maxValueBytes) {
		previous := parameterType
		parameterType = ParameterType(r.readSum("parameter type delta", uint64(previous)))
		switch encoding := draft.parameters[parameterType]; {
		case r.err != nil:
			return
		case encoding == 0 || isNested && encoding == encodingFill:
			r.fail("parameter type %#x is unknown here in %s", uint64(parameterType), draft.Protocol)
		case index > 0 && parameterType == previous && encoding != encodingToken && encoding != encodingRangeFilter:
			r.fail("parameter type %#x is repeated", uint64(parameterType))
		default:
			r.readParameter(draft, p, parameterType)
		}
	}
}

func (r *reader) readParameter(draft *Draft, p *Parameters, parameterType ParameterType) {
	switch encoding := draft.parameters[parameterType]; encoding {
	case encodingToken:
		aliasType, _ := r.readToken(r.readPrefixed("token", maxValueBytes))
		p.HasTokenAlias = p.HasTokenAlias || aliasType != aliasUseValue
	case encodingLargest:
		p.Largest = new(r.readLocation())
	case encodingFilter:
		p.Filter = new(draft.readFilter(r))
	case encodingPrefix:
		p.Prefix = new(r.readNamespace())
	case encodingRangeFilter:
		p.HasRangeFilter = len(r.readPrefixed("range filter", maxValueBytes)) > 0 || p.HasRangeFilter
	case encodingFill:
		nested := reader{rest: r.readPrefixed("fill", maxValueBytes), isWhole: true}
		p.Fill = &Parameters{}
		nested.readParameters(draft, p.Fill, true)
		r.adoptError(nested.checkEnd())
	case encodingVarint:
		p.SetNumber(parameterType, r.readVarint())
	default:
		value := r.readByte()
		if encoding == encodingFlag && value > 1 || encoding == encodingOrder && value != OrderAscending && value != OrderDescending {
			r.fail("value %d of parameter type %#x is out of range", value, uint64(parameterType))
		}
		p.SetNumber(parameterType, uint64(value))
	}
}

// SetNumber adds or replaces a parameter.
func (p *Parameters) SetNumber(parameterType ParameterType, value uint64) {
	if p.Numbers == nil {
		p.Numbers = map[ParameterType]uint64{}
	}
	p.Numbers[parameterType] = value
}

func (d *Draft) appendParameters(buffer []byte, p *Parameters) []byte {
	values := map[ParameterType][]byte{}
	for parameterType, value := range p.Numbers {
		if values[parameterType] = []byte{byte(value)}; d.parameters[parameterType] == encodingVarint {
			values[parameterType] = AppendVarint(nil, value)
		}
	}
	if p.Largest != nil {
		values[parameterLargest] = appendVarints(nil, p.Largest.Group, p.Largest.Object)
	}
	if p.Filter != nil {
		values[parameterFilter] = d.appendFilter(nil, *p.Filter)
	}
	if p.Fill != nil {
		values[parameterFill] = appendPrefixed(nil, d.appendParameters(nil, p.Fill))
	}
	if p.Prefix != nil {
		values[parameterPrefix] = appendNamespace(nil, *p.Prefix)
	}
	buffer = AppendVarint(buffer, uint64(len(values)))
	var previous ParameterType
	for _, parameterType := range slices.Sorted(maps.Keys(values)) {
		buffer, previous = append(AppendVarint(buffer, uint64(parameterType-previous)), values[parameterType]...), parameterType
	}
	return buffer
}

// The alias types of a token.
const (
	aliasDelete = iota
	aliasRegister
	aliasUse
	aliasUseValue
)

// readToken decodes a Token structure, and records its error in r.
func (r *reader) readToken(encoded []byte) (aliasType uint64, value []byte) {
	token := reader{rest: encoded, isWhole: true}
	if aliasType = token.readBounded("token alias type", aliasUseValue); aliasType != aliasUseValue {
		token.readVarint()
	}
	if aliasType == aliasRegister || aliasType == aliasUseValue {
		token.readVarint() // The token type.
		value, token.rest = token.rest, nil
	}
	r.adoptError(token.checkEnd())
	return aliasType, value
}
