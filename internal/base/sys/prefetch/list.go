package prefetch

import "unsafe"

const lineSize = 64

// List collects requests, and issues them with no other instructions in between.
// A request that misses the TLB stalls the processor until its page walk ends, so
// only adjacent requests overlap their walks. The zero value is an empty list.
type List struct {
	count     int
	addresses [384]uintptr
}

// Add adds all cache lines of value to l.
func Add[Type any](l *List, value *Type) {
	start, size := uintptr(unsafe.Pointer(value)), unsafe.Sizeof(*value)
	for offset := uintptr(0); offset+unsafe.Alignof(*value) < size; offset += lineSize {
		l.addAddress(start + offset)
	}
	l.addAddress(start + size - 1)
}

// addAddress drops an address that does not fit.
func (l *List) addAddress(address uintptr) {
	if l.count < len(l.addresses) {
		l.addresses[l.count] = address
		l.count++
	}
}

// Flush requests the lines of l, and empties it.
func (l *List) Flush() {
	requestLines(l.addresses[:l.count])
	l.count = 0
}
