package hugepages

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// CollapseProgram asks the kernel to map the executable's code and constants with
// huge pages, which all its processes share. Code that runs rarely, such as a TLS
// handshake, otherwise misses the TLB on each page. It fails before Linux 6.1 and on
// some file systems. journal/decisions/gateway-cache-misses.md has the gain.
func CollapseProgram() error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	mappings, err := os.ReadFile("/proc/self/maps")
	if err != nil {
		return err
	}
	for line := range strings.Lines(string(mappings)) {
		var start, end uintptr
		var permissions string
		if _, err := fmt.Sscanf(line, "%x-%x %s", &start, &end, &permissions); err != nil {
			return fmt.Errorf("parse the mapping %q: %w", line, err)
		}
		if strings.HasPrefix(permissions, "r-") && strings.HasSuffix(line, " "+executable+"\n") {
			// The kernel collapses the aligned part of the range.
			if _, _, errno := unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_COLLAPSE); errno != 0 {
				return fmt.Errorf("collapse the mapping %#x-%#x: %w", start, end, errno)
			}
		}
	}
	return nil
}
