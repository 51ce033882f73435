package gateway

import (
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/timerslack"
)

const (
	// connectionsPerThread is the number of connections whose handshakes one core
	// repeats within about ten seconds after a reconnect storm.
	connectionsPerThread = 25_000
	// gcPercent trades collection time for memory. The heap is mostly long-lived
	// connection state, and only handshakes produce much garbage.
	gcPercent = 40
	// timerSlack is small against a tick, and longer than most bursts of work.
	timerSlack = 2 * time.Millisecond
)

// TuneRuntime configures the Go runtime for a process that is one gateway, unless
// GOMAXPROCS or GOGC is set. A host runs many gateways, and each thread that a
// process may use adds wake-ups and memory. It may restart the program; see
// [timerslack.Raise] and journal/gateway-io.md.
func TuneRuntime(settings *config.GatewaySettings) error {
	if err := timerslack.Raise(timerSlack); err != nil {
		slog.Warn("continuing with the default timer slack", "error", err)
	}
	limit, err := findConnectionLimit(settings)
	if err != nil {
		return err
	}
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), 1+limit/connectionsPerThread))
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	return nil
}
