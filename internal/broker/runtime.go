package broker

import (
	"context"
	"log/slog"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sys/affinity"
	"github.com/novellastream/chunkpay/internal/base/sys/hugepages"
	"github.com/novellastream/chunkpay/internal/base/sys/timerslack"
	"github.com/novellastream/chunkpay/internal/rpc/pacing"
)

const (
	// gcPercent is low because the ledger's tables hold no pointers: a
	// collection is cheap, and memory that the heap grows into is not.
	gcPercent = 20
	// ballastSize gives a small heap about 35 MB between collections.
	ballastSize = 160 << 20

	// timerSlack is well below the lead of the routers' writes over a round.
	timerSlack = time.Millisecond

	threadReviewInterval = 200 * time.Millisecond
	// scaleDownReviewCount is the number of reviews after which threads are given up.
	scaleDownReviewCount = 10
	// targetUtilization leaves room for the bursts of a round.
	targetUtilization    = 0.35
	saturatedUtilization = 0.7
)

// availableCoreCount is read before adaptThreadCount changes GOMAXPROCS.
var availableCoreCount = runtime.GOMAXPROCS(0)

// heapBallast is never touched, so it takes no memory, but it counts as live heap.
var heapBallast []byte //nolint:unused // Only the garbage collector reads it.

// TuneRuntime adapts the Go runtime of a broker process until ctx ends. The
// variables GOGC and GOMAXPROCS take precedence. It must be called before Run,
// because [timerslack.Raise] may restart the program.
func TuneRuntime(ctx context.Context, logger *slog.Logger) {
	if err := timerslack.Raise(timerSlack); err != nil {
		logger.Warn("timer slack is unchanged", "error", err)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
		heapBallast = make([]byte, ballastSize)
	}
	if err := hugepages.AdviseHeap(); err != nil {
		logger.Info("the heap uses small pages", "error", err)
	}
	if os.Getenv("GOMAXPROCS") == "" {
		go adaptThreadCount(ctx)
	}
	go adaptAffinity(ctx, logger)
}

// adaptAffinity keeps a broker that needs only one thread on a few CPUs.
func adaptAffinity(ctx context.Context, logger *slog.Logger) {
	var packer affinity.Packer
	for pacing.WaitForAlignedTime(ctx, time.Second) {
		if err := packer.Review(runtime.GOMAXPROCS(0) == 1); err != nil {
			logger.Debug("cannot change the CPU affinity", "error", err)
		}
	}
}

// adaptThreadCount makes GOMAXPROCS follow the CPU use. The runtime wakes an idle
// thread whenever a goroutine becomes runnable, which under light load costs
// more than the work itself. journal/decisions/batch-windows.md has the measurements.
func adaptThreadCount(ctx context.Context) {
	governor := threadGovernor{maxCount: runtime.GOMAXPROCS(0), count: runtime.GOMAXPROCS(0)}
	previousSeconds, previousTime := 0.0, time.Now()
	for pacing.WaitForAlignedTime(ctx, threadReviewInterval) {
		seconds, err := measureCPUSeconds()
		if err != nil {
			runtime.SetDefaultGOMAXPROCS()
			return
		}
		now := time.Now()
		runtime.GOMAXPROCS(governor.review((seconds - previousSeconds) / now.Sub(previousTime).Seconds()))
		previousSeconds, previousTime = seconds, now
	}
}

// threadGovernor adds threads at once, and gives them up slowly.
type threadGovernor struct {
	count, maxCount int
	// peakNeed is the highest need in the last reviewCount reviews, all of which
	// were below count.
	peakNeed, reviewCount int
}

// review returns the thread count for a process that used busyCores.
func (g *threadGovernor) review(busyCores float64) int {
	need := max(1, int(math.Ceil(busyCores/targetUtilization)))
	if busyCores > saturatedUtilization*float64(g.count) {
		need = 4 * g.count
	}
	g.peakNeed, g.reviewCount = max(g.peakNeed, need), g.reviewCount+1
	if need >= g.count || g.reviewCount == scaleDownReviewCount {
		g.count, g.peakNeed, g.reviewCount = min(g.peakNeed, g.maxCount), 0, 0
	}
	return g.count
}
