package feed

import (
	"os"

	"golang.org/x/sys/unix"
)

// dropCachedPages frees the page cache of a synced file. The next segment then
// reuses those pages, which costs a fraction of touching new ones.
func dropCachedPages(file *os.File) {
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) // only advice
}
