package gateway

import (
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sys/hugepages"
	"github.com/novellastream/chunkpay/internal/base/sys/timerslack"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/gateway/conn"
)

const (
	// connectionsPerThread is the number of connections whose handshakes one core
	// repeats within about ten seconds when they all reconnect.
	connectionsPerThread = 25_000
	// gcPercent is below the default because processes fill up one after another, and each
	// keeps the heap of its fullest time.
	gcPercent = 60
	// timerSlack is longer than most bursts of work, and small against a tick.
	timerSlack = 2 * time.Millisecond
	// singleThreadTimerSlack lets the runtime's monitor sleep through whole ticks. It
	// applies to an event loop, whose own timer is exact, on one thread: with several,
	// the scheduler makes short sleeps that must stay short.
	singleThreadTimerSlack = 100 * time.Millisecond
)

// TuneRuntime configures the Go runtime for a process that is one gateway. A host
// runs many gateways, and each thread that a process may use adds wake-ups, so it
// lowers GOMAXPROCS unless that variable is set. It may restart the program; see
// [timerslack.Raise], journal/decisions/gateway-io.md and journal/decisions/gateway-cache-misses.md.
func TuneRuntime(settings *config.GatewaySettings) error {
	limit, err := conn.FindConnectionLimit(settings)
	if err != nil {
		return err
	}
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), 1+limit/connectionsPerThread))
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	slack := timerSlack
	if settings.Tick > 0 && runtime.GOMAXPROCS(0) == 1 {
		slack = singleThreadTimerSlack
	}
	if err := timerslack.Raise(slack); err != nil {
		slog.Warn("continuing with the default timer slack", "error", err)
	}
	if err := hugepages.AdviseHeap(); err != nil {
		slog.Info("the heap uses small pages", "error", err)
	}
	if err := hugepages.CollapseProgram(); err != nil {
		slog.Debug("the program's code uses small pages", "error", err)
	}
	return nil
}
