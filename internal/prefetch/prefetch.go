// Package prefetch asks the processor to load an object's cache lines, so that their misses overlap instead of following each other.
package prefetch

import (
	"reflect"
	"unsafe"
)

// Region is the memory of an object. It is only a hint: it keeps nothing alive, and is never dereferenced.
type Region struct{ address, byteCount uintptr }

// GetRegion returns the memory of *object.
func GetRegion[Object any](object *Object) Region {
	return Region{uintptr(unsafe.Pointer(object)), unsafe.Sizeof(*object)}
}

// FindRegion is GetRegion for a pointer in an interface, and is slower. Any other value has an empty region.
func FindRegion(object any) Region {
	if value := reflect.ValueOf(object); value.Kind() == reflect.Pointer {
		return Region{value.Pointer(), value.Type().Elem().Size()}
	}
	return Region{}
}

// StartLoad does not wait for the memory.
func (r Region) StartLoad() { prefetchLines(r.address, r.address+r.byteCount) }
