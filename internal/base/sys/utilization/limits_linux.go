package utilization

import (
	"os"
	"path"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// readMemoryLimit returns the host's memory in bytes, or the lowest limit of the process's control groups.
func readMemoryLimit() float64 {
	var system unix.Sysinfo_t
	_ = unix.Sysinfo(&system) // After a failure, the limit is 0, which is not reported.
	limit := float64(system.Totalram) * float64(system.Unit)
	paths := []string{"/sys/fs/cgroup/memory/memory.limit_in_bytes", "/sys/fs/cgroup/memory.max"}
	groups, _ := os.ReadFile("/proc/self/cgroup") // Without the file, only the root group counts.
	_, group, _ := strings.Cut(strings.TrimSpace(string(groups)), "0::")
	for ; len(group) > 1; group = path.Dir(group) {
		paths = append(paths, path.Join("/sys/fs/cgroup", group, "memory.max"))
	}
	for _, limitPath := range paths {
		text, _ := os.ReadFile(limitPath) // A missing file, like the value "max", sets no limit.
		if value, err := strconv.ParseFloat(strings.TrimSpace(string(text)), 64); err == nil {
			limit = min(limit, value)
		}
	}
	return limit
}

// readDiskUsage describes the file system of directory, without its reserved blocks.
func readDiskUsage(directory string) (usedBytes, totalBytes float64) {
	var disk unix.Statfs_t
	_ = unix.Statfs(directory, &disk) // After a failure, the total is 0, which is not reported.
	usedBytes = float64(disk.Blocks-disk.Bfree) * float64(disk.Bsize)
	return usedBytes, usedBytes + float64(disk.Bavail)*float64(disk.Bsize)
}
