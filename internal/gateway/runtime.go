package gateway

import (
	"log/slog"
	"os"
	"runtime"
	"time"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/timerslack"
)

const (
	// connectionsPerThread is the number of connections whose handshakes one core
	// repeats within about ten seconds when they all reconnect.
	connectionsPerThread = 25_000
	// timerSlack is small against a tick, and longer than most bursts of work.
	timerSlack = 2 * time.Millisecond
)

// TuneRuntime configures the Go runtime for a process that is one gateway. A host
// runs many gateways, and each thread that a process may use adds wake-ups, so it
// lowers GOMAXPROCS unless that variable is set. It may restart the program; see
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
	return nil
}
