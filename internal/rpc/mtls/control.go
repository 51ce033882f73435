package mtls

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/rpc/jsonrpc"
	"time"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
)

// ControlDialTimeout is how long a paused or partitioned broker delays CallBroker.
const ControlDialTimeout = 700 * time.Millisecond

// ErrNotSent is wrapped by the errors of CallBroker that rule out an effect.
var ErrNotSent = errors.New("call not sent")

// CallBroker calls a method of wire.ControlProtocol, and decodes its answer into result. The
// protocol is JSON-RPC 1.0, with one call on each connection. ctx must have a deadline.
func (n *Network) CallBroker(ctx context.Context, broker config.Node, method string, argument, result any) error {
	return n.useControlStream(ctx, broker, func(stream net.Conn) error {
		return jsonrpc.NewClient(stream).Call(wire.ControlPrefix+method, argument, result)
	})
}

// useControlStream passes a new connection to use, and closes it when use returns or ctx ends.
func (n *Network) useControlStream(ctx context.Context, broker config.Node, use func(stream net.Conn) error) error {
	dialContext, cancelDial := context.WithTimeout(ctx, ControlDialTimeout)
	defer cancelDial()
	stream, err := n.DialBroker(dialContext, broker, wire.ControlProtocol)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNotSent, err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { stream.NetConn().Close() })
	return use(stream)
}
