package registry

import (
	"context"
	"encoding/json"
	"net"
	"time"

	"github.com/novellastream/chunkpay/internal/base/retry"
	"github.com/novellastream/chunkpay/internal/base/sleep"
)

// writeTimeout also limits the delay that a broker adds to a host's stop.
const writeTimeout = time.Second

var dialPolicy = retry.Policy{InitialDelay: 100 * time.Millisecond, MaxDelay: heartbeatInterval, Timeout: retry.NoTimeout}

// SendHeartbeats announces host to the broker that dial reaches, until ctx ends. It
// then reports a clean stop.
func SendHeartbeats(ctx context.Context, host Host, dial func(context.Context) (net.Conn, error)) {
	for ctx.Err() == nil {
		connection, err := retry.Do(ctx, dialPolicy, func() (net.Conn, error) { return dial(ctx) })
		if err != nil {
			return
		}
		for err == nil && !host.Stopped {
			host.Stopped = ctx.Err() != nil
			if err = connection.SetWriteDeadline(time.Now().Add(writeTimeout)); err == nil {
				err = json.NewEncoder(connection).Encode(host)
			}
			_ = sleep.For(ctx, heartbeatInterval) // After ctx has ended, one more heartbeat reports the stop.
		}
		connection.Close()
	}
}
