package prefetch

import "unsafe"

// Memory requests the cache lines of size bytes at address, and does not
// wait for them.
//
//go:noescape
func Memory(address unsafe.Pointer, size uintptr)

//go:noescape
func requestLines(addresses []uintptr)
