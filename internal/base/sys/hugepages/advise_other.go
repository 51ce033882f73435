//go:build !linux || race

package hugepages

// AdviseHeap does nothing here. The race detector would give the reserved
// range shadow memory.
func AdviseHeap() error { return nil }
