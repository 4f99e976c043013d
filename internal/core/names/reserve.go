package names

import "slices"

// ReserveSpace returns elements with room for count more. A new array has a spare quarter. An exact one would
// be copied at the next storm, and then doubled: fresh memory for all origins at once, whose page faults cost more than the starts.
func ReserveSpace[Element any](elements []Element, count int) []Element {
	const minSpareCount = 4
	length := len(elements) + count
	if length <= cap(elements) {
		return elements
	}
	return append(slices.Grow([]Element(nil), length+length/4+minSpareCount), elements...)
}
