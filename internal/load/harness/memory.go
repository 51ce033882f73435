package harness

import (
	"cmp"
	"fmt"
	"os"
	"runtime/debug"

	"github.com/shirou/gopsutil/v4/mem"
)

const (
	// bytesPerFile approximates a generator's live heap and stacks for each socket.
	bytesPerFile = 48 << 10
	// A collection delays a busy generator's viewers for about a second, so the heap
	// grows by as much of its live size as the host allows, within these percentages.
	minGCPercent, maxGCPercent = 100, 600
)

// planMemory returns the heap size to which the generators together may grow. It refuses
// an audience that certainly does not fit this host.
func (w *worker) planMemory() (heapBytes int, err error) {
	memory, err := mem.VirtualMemory()
	if err != nil {
		return 0, nil // The generators keep the smallest heap.
	}
	viewerCount := w.Workload.CountViewers() / w.WorkerCount
	if neededBytes := float64(viewerCount) * bytesPerFile * (100 + minGCPercent) / 100; neededBytes > float64(memory.Total) {
		return 0, fmt.Errorf("%d viewers need over %.0f GiB, and this host has %.0f GiB: lower --scale, for example to %.1g, or add workers",
			viewerCount, neededBytes/(1<<30), float64(memory.Total)/(1<<30), w.Scale*float64(memory.Total)/neededBytes/10)
	}
	return int(memory.Available / 2), nil
}

// configureHeap sets the collector for viewerCount viewers, unless GOGC does.
func configureHeap(driver Definition, viewerCount, heapBytes int) {
	liveBytes := max(viewerCount*driver.FilesPerViewer, 1) * bytesPerFile
	percent := cmp.Or(driver.GCPercent, min(max(100*(heapBytes/liveBytes-1), minGCPercent), maxGCPercent))
	debug.FreeOSMemory() // The schedule of the whole audience is garbage now.
	if os.Getenv("GOGC") != "" {
		return
	}
	debug.SetGCPercent(percent)
	if percent > minGCPercent && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(heapBytes) * 3 / 2) // The driver may keep more than liveBytes.
	}
}
