//go:build !linux || race

package broker

// adviseHugePages does nothing here. The race detector would give the reserved
// range shadow memory.
func adviseHugePages() error { return nil }
