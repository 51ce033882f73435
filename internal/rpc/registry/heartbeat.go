package registry

import (
	"context"
	"encoding/json"
	"net"
	"time"

	"github.com/novellastream/chunkpay/internal/base/retry"
	"github.com/novellastream/chunkpay/internal/base/sleep"
)

const (
	// writeTimeout also limits the delay that a broker adds to a host's stop.
	writeTimeout = time.Second
	redialDelay  = time.Second
)

var dialPolicy = retry.Policy{InitialDelay: 100 * time.Millisecond, MaxDelay: redialDelay, Timeout: retry.NoTimeout}

// heartbeat is one line from a host.
type heartbeat struct {
	Host
	Order string `json:"order,omitempty"`
}

// Listener is the part of a host that exchanges state with the brokers.
type Listener interface {
	// GetPendingOrder returns the token of the order that no setting has lifted, or "".
	GetPendingOrder() string
	ReceiveNotice(Notice)
}

// SendHeartbeats announces host to the broker that dial reaches, until ctx ends. It
// then reports a clean stop.
func SendHeartbeats(ctx context.Context, host Host, listener Listener, dial func(context.Context) (net.Conn, error)) {
	for ; ctx.Err() == nil; _ = sleep.For(ctx, redialDelay) {
		connection, err := retry.Do(ctx, dialPolicy, func() (net.Conn, error) {
			attempt, cancel := context.WithTimeout(ctx, heartbeatInterval)
			defer cancel()
			return dial(attempt)
		})
		if err == nil {
			exchangeHeartbeats(ctx, connection, host, listener)
		}
	}
}

func exchangeHeartbeats(ctx context.Context, connection net.Conn, host Host, listener Listener) {
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for decoder := json.NewDecoder(connection); ; {
			var notice Notice
			if decoder.Decode(&notice) != nil {
				return
			}
			listener.ReceiveNotice(notice)
		}
	}()
	defer func() {
		connection.Close()
		<-ended
	}()
	for !host.Stopped {
		host.Stopped = ctx.Err() != nil
		if connection.SetWriteDeadline(time.Now().Add(writeTimeout)) != nil || json.NewEncoder(connection).Encode(heartbeat{host, listener.GetPendingOrder()}) != nil {
			return
		}
		select {
		case <-ended:
			return
		case <-ctx.Done(): // One more heartbeat reports the stop.
		case <-time.After(heartbeatInterval):
		}
	}
}
