package moqt

import (
	"fmt"
	"maps"
	"slices"
)

// parameterScopes has the message types in which a parameter may appear. typeFill stands for the inside of Parameters.Fill.
type parameterScopes map[ParameterType][]MessageType

const typeFill MessageType = 0

// findMisplaced returns a parameter of p that must not appear in messageType, or 0. Tokens and range filters have their own refusals.
func (s parameterScopes) findMisplaced(messageType MessageType, p *Parameters) ParameterType {
	present := slices.Sorted(maps.Keys(p.Numbers))
	for _, other := range [...]struct {
		parameterType ParameterType
		isPresent     bool
	}{{parameterLargest, p.Largest != nil}, {parameterFilter, p.Filter != nil}, {parameterFill, p.Fill != nil}, {parameterPrefix, p.Prefix != nil}} {
		if other.isPresent {
			present = append(present, other.parameterType)
		}
	}
	for _, parameterType := range present {
		if !slices.Contains(s[parameterType], messageType) {
			return parameterType
		}
	}
	if p.Fill != nil {
		return s.findMisplaced(typeFill, p.Fill)
	}
	return 0
}

// CheckParameterScope returns an error if m has a parameter that its type does not allow. The receiver must then close the session.
func (d *Draft) CheckParameterScope(m *Message) error {
	if parameterType := d.scopes.findMisplaced(m.Type, &m.Parameters); parameterType != 0 {
		return fmt.Errorf("parameter type %#x is not allowed in message type %#x of %s", uint64(parameterType), uint64(m.Type), d.Protocol)
	}
	return nil
}
