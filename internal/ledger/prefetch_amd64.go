package ledger

import "unsafe"

// prefetchMemory requests the cache lines of size bytes at address, and does not
// wait for them.
//
//go:noescape
func prefetchMemory(address unsafe.Pointer, size uintptr)
