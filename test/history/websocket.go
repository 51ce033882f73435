package history

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/coder/websocket"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/protocol"
)

const socketSuffix = "/websocket"

// socketEndpoint is the viewer protocol of a gateway. All requests of an account
// share one WebSocket.
type socketEndpoint struct {
	node   config.Node
	client *http.Client
	// lifetime ends the connections.
	lifetime context.Context

	mutex   sync.Mutex
	sockets map[*login]*socket
}

type socket struct {
	// ready is closed once connection is set, and closed once err is.
	ready, closed chan struct{}
	connection    *websocket.Conn
	err           error

	lastRequestID atomic.Uint32
	// pending maps a request ID to the chan protocol.RawMessage that awaits its reply.
	pending sync.Map
}

func (e *socketEndpoint) String() string { return fmt.Sprint("gateway-", e.node.ID, socketSuffix) }

func (e *socketEndpoint) send(ctx context.Context, sender *login, o *Operation, attempt *Attempt) error {
	s, exchange := e.getSocket(sender), buildExchange(o)
	if o.IsReleased {
		exchange.request = &protocol.ReleaseOpen{Open: *o.Open, Peers: make([]protocol.PeerID, len(o.Open.Chains))}
	}
	if o.IsPacked {
		exchange.request = (*protocol.PackedRedeem)(o.Redeem)
	}
	var err error
	if o.IsShort {
		err = e.call(ctx, s, protocol.NewShortRedeem(o.Redeem.Redemptions), exchange.reply)
	}
	// As in the client, the repeat with tags follows any final refusal of the short form.
	if refusal, isRefusal := errors.AsType[*protocol.Error](err); !o.IsShort || isRefusal && !refusal.Reason.Retryable() {
		err = e.call(ctx, s, exchange.request, exchange.reply)
	}
	if err != nil {
		return err
	}
	return exchange.storeReply(o, attempt)
}

// call sends request over s, and decodes its reply.
func (e *socketEndpoint) call(ctx context.Context, s *socket, request, reply protocol.Message) error {
	requestID, replies := s.lastRequestID.Add(1), make(chan protocol.RawMessage, 1)
	s.pending.Store(requestID, replies)
	defer s.pending.Delete(requestID)
	for ready := s.ready; ; ready = nil {
		select {
		case <-ready:
			if err := s.write(e.lifetime, requestID, request); err != nil {
				return err
			}
		case message := <-replies:
			if refusal := message.Decode(reply); refusal != nil {
				return refusal
			}
			return nil
		case <-s.closed:
			return s.err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// getSocket returns the connection of sender, which may still be connecting.
func (e *socketEndpoint) getSocket(sender *login) *socket {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if s := e.sockets[sender]; s != nil {
		return s
	}
	s := &socket{ready: make(chan struct{}), closed: make(chan struct{})}
	e.sockets[sender] = s
	go func() {
		// The cause is flattened to text, since no request was refused by it.
		s.err = errors.New(e.serveSocket(s, sender).Error())
		e.mutex.Lock()
		defer e.mutex.Unlock()
		delete(e.sockets, sender)
		close(s.closed)
	}()
	return s
}

// serveSocket connects and delivers replies. It always returns an error.
func (e *socketEndpoint) serveSocket(s *socket, sender *login) error {
	connection, err := e.dialSocket(e.lifetime)
	if err != nil {
		return err
	}
	defer func() { _ = connection.CloseNow() }()
	s.connection = connection
	if err := s.write(e.lifetime, s.lastRequestID.Add(1), &protocol.Hello{Version: protocol.Version, LoginToken: sender.token}); err != nil {
		return err
	}
	// Without this message, no redemption would state its index. A gateway of 0.5.0 refuses only the message.
	if err := s.write(e.lifetime, s.lastRequestID.Add(1), &protocol.AcceptExtensions{}); err != nil {
		return err
	}
	close(s.ready)
	return readMessages(e.lifetime, connection, func(message protocol.RawMessage) bool {
		if replies, exists := s.pending.LoadAndDelete(message.RequestID()); exists {
			replies.(chan protocol.RawMessage) <- message
		}
		return true
	})
}

func (e *socketEndpoint) dialSocket(ctx context.Context) (*websocket.Conn, error) {
	//nolint:bodyclose // websocket.Dial owns the response body.
	connection, _, err := websocket.Dial(ctx, "wss://"+e.node.Address+protocol.ConnectPath, &websocket.DialOptions{HTTPClient: e.client})
	return connection, err
}

// readMessages passes each message to handle, until that returns false.
func readMessages(ctx context.Context, connection *websocket.Conn, handle func(protocol.RawMessage) bool) error {
	for {
		_, frame, err := connection.Read(ctx)
		if err != nil {
			return err
		}
		for len(frame) > 0 {
			message, rest, refusal := protocol.SplitMessage(frame)
			if refusal != nil {
				return refusal
			}
			if !handle(message) {
				return nil
			}
			frame = rest
		}
	}
}

func (s *socket) write(ctx context.Context, requestID uint32, message protocol.Message) error {
	return s.connection.Write(ctx, websocket.MessageBinary, protocol.AppendMessage(nil, requestID, message))
}
