// Package paged has an array that grows without moving its elements.
//
// When a slice of millions of elements grows, one append copies all of them into
// new memory, which takes tens of milliseconds. An [Array] only adds a page.
package paged

const pageLength = 1 << 12

// Array is a sequence of elements. The zero value is empty.
type Array[Element any] struct {
	// Invariant: each page has pageLength elements, and those from length on are zero.
	pages  [][]Element
	length uint32
}

// Len returns the number of elements.
func (a *Array[Element]) Len() uint32 { return a.length }

// At returns the element at index, which must be less than Len.
func (a *Array[Element]) At(index uint32) *Element {
	return &a.pages[index/pageLength][index%pageLength]
}

// Extend appends zero elements until the array has at least length.
func (a *Array[Element]) Extend(length uint32) {
	for uint64(len(a.pages))*pageLength < uint64(length) {
		a.pages = append(a.pages, MakeWritable[Element](pageLength))
	}
	a.length = max(a.length, length)
}

// Append adds element at the end.
func (a *Array[Element]) Append(element Element) {
	a.Extend(a.length + 1)
	*a.At(a.length - 1) = element
}

// RemoveLast removes the last element and returns it. The array must not be empty.
func (a *Array[Element]) RemoveLast() (element Element) {
	a.length--
	last := a.At(a.length)
	element, *last = *last, element
	return element
}

// CopyToSlice returns a copy of all elements.
func (a *Array[Element]) CopyToSlice() []Element {
	elements := make([]Element, a.length)
	remaining := elements
	for _, page := range a.pages {
		remaining = remaining[copy(remaining, page):]
	}
	return elements
}

// MakeWritable is make, followed by a write to every page of memory. If a read came
// first, the kernel would map its shared zero page, and the write would then
// fault again and interrupt every other core to flush its TLB.
func MakeWritable[Element any](count int) []Element {
	elements := make([]Element, count)
	clear(elements)
	return elements
}
