//go:build !amd64

package ledger

import "unsafe"

func prefetchMemory(unsafe.Pointer, uintptr) {}
