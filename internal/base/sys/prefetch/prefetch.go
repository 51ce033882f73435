// Package prefetch requests cache lines before their use, so that the misses
// overlap with each other and with other work. A request never faults and changes
// no state, whatever its address.
package prefetch

import "unsafe"

// Value requests all cache lines of value, which may be nil.
func Value[Type any](value *Type) { Memory(unsafe.Pointer(value), unsafe.Sizeof(*value)) }

// Slice requests all cache lines of elements.
func Slice[Element any](elements []Element) {
	if len(elements) > 0 {
		Memory(unsafe.Pointer(&elements[0]), uintptr(len(elements))*unsafe.Sizeof(elements[0]))
	}
}
