//go:build !race

package hugepages

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

const (
	// maxHugeHeapSize covers the heap of a broker with 20 million accounts.
	maxHugeHeapSize = 8 << 30
	// chunkSize bounds the memory that one allocation can touch: the runtime zeroes
	// all of it if it begins in pages that were used before, as a freed stack's are.
	chunkSize = 16 << 20
)

// AdviseHeap lets the kernel back the heap with huge pages on systems that
// enable them only on request, which the Go runtime never makes. Services and
// load generators read their heaps at random, and with small pages each read is a
// TLB miss. journal/decisions/broker-throughput.md, journal/decisions/gateway-cache-misses.md and
// journal/decisions/load-generator.md have the gains.
//
// It grows the heap by a range that is mostly never touched, marks the range, and
// frees it. The mark stays with the addresses, which later allocations reuse.
func AdviseHeap() error {
	// A kernel without the file has no huge pages to ask for.
	if mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled"); !bytes.Contains(mode, []byte("[madvise]")) {
		return nil
	}
	var system unix.Sysinfo_t
	if err := unix.Sysinfo(&system); err != nil {
		return err
	}
	totalSize := uint64(system.Totalram) * uint64(system.Unit) //nolint:unconvert // The field has 32 bits on some systems.
	size := int(min(totalSize/4, maxHugeHeapSize, math.MaxInt/8))
	// A limit on address space or on overcommit would make the allocation fatal.
	trial, err := unix.Mmap(-1, 0, 2*size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err == nil {
		err = unix.Munmap(trial)
	}
	if err != nil {
		return fmt.Errorf("reserve %d bytes of address space: %w", 2*size, err)
	}
	defer debug.FreeOSMemory()
	// A collection would free the first chunks for the later ones to reuse.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	for range size / chunkSize {
		if err := unix.Madvise(make([]byte, chunkSize), unix.MADV_HUGEPAGE); err != nil {
			return err
		}
	}
	return nil
}
