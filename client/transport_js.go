package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"syscall/js"
	"time"

	"github.com/novellastream/chunkpay/internal/viewer/jsbridge"
	"github.com/novellastream/chunkpay/protocol"
)

// maxQueuedFrames limits the received frames that wait for ReadFrame. A browser
// offers no flow control, so an overflow ends the connection.
const maxQueuedFrames = 256

// stalledOpenTime is the age at which a WebSocket that has not opened yields to a speculative dial.
const stalledOpenTime = loginFailoverDelay * 3 / 4

// A page gets the directory from the address that is failing. If a balancer there answers, the directory may
// give that balancer another name, under which the stalled WebSocket would block the dial and not be closed.
const fetchesDirectoryForReplacement = false

var errOpenStalled = errors.New("the WebSocket has not opened before another dial to its URL")

// openingSockets holds the start time of each WebSocket that is connecting. A browser lets only
// one at a time connect to an address (RFC 6455, section 4.1). One that a balancer has passed to a
// hung host would therefore block the dial that is to replace it.
var openingSockets = map[*browserSocket]time.Time{}

func closeStalledSockets(url string) {
	for socket, startTime := range openingSockets {
		if socket.url == url && time.Since(startTime) >= stalledOpenTime {
			socket.closeWithError(errOpenStalled)
		}
	}
}

// BrowserDialer uses the host's WebSocket, which resumes TLS sessions by itself.
type BrowserDialer struct {
	// FormatURL, if not nil, returns the WebSocket URL of a gateway's address, for
	// a page that reaches gateways through a proxy.
	FormatURL func(address string) string
	// LoginSealer is a LoginSealer of the npm package, for Config.GatewayKey.
	LoginSealer js.Value
}

func newDefaultDialer() Dialer { return BrowserDialer{} }

// dialGateway assumes the full cost of a dial, since a browser does not show whether a host
// has accepted a connection.
func dialGateway(ctx context.Context, dialer Dialer, attempt *dialAttempt) (Conn, error) {
	attempt.isAccepted = true
	return dialer.Dial(ctx, attempt.address)
}

type browserSocket struct {
	url string
	// socket is undefined until the first WriteFrame.
	socket    js.Value
	listener  js.Func
	opened    chan struct{}
	frames    chan []byte
	closed    chan struct{}
	closeOnce sync.Once
	// closeErr is set before closed is closed.
	closeErr error
}

var socketHandlerNames = []string{"onopen", "onmessage", "onclose"}

// Dial implements Dialer. The connection is made by the first WriteFrame.
func (d BrowserDialer) Dial(_ context.Context, address string) (Conn, error) {
	url := "wss://" + address + protocol.ConnectPath
	if d.FormatURL != nil {
		url = d.FormatURL(address)
	}
	return &browserSocket{url: url, opened: make(chan struct{}), frames: make(chan []byte, maxQueuedFrames), closed: make(chan struct{})}, nil
}

// Upgrade implements UpgradeConn.
func (s *browserSocket) Upgrade(subprotocols []string) (string, error) {
	if err := s.connect(subprotocols); err != nil {
		return "", err
	}
	return s.socket.Get("protocol").String(), nil
}

// connect opens the WebSocket.
func (s *browserSocket) connect(subprotocols []string) error {
	if s.closeErr != nil {
		return s.closeErr
	}
	constructor := js.Global().Get("WebSocket")
	if constructor.Type() != js.TypeFunction {
		return errors.New("this browser has no WebSocket")
	}
	closeStalledSockets(s.url)
	openingSockets[s] = time.Now()
	defer delete(openingSockets, s)
	offered := make([]any, len(subprotocols))
	for index, name := range subprotocols {
		offered[index] = name
	}
	if err := jsbridge.Try(func() { s.socket = constructor.New(s.url, offered) }); err != nil {
		return err
	}
	s.socket.Set("binaryType", "arraybuffer")
	s.listener = js.FuncOf(func(_ js.Value, arguments []js.Value) any {
		s.handleEvent(arguments[0])
		return nil
	})
	for _, name := range socketHandlerNames {
		s.socket.Set(name, s.listener)
	}
	select {
	case <-s.opened:
	case <-s.closed:
	}
	select {
	case <-s.opened: // ReadFrame returns the refusal that may have followed at once.
		return nil
	default:
		return s.closeErr
	}
}

// handleEvent runs in the event loop, so it must not block.
func (s *browserSocket) handleEvent(event js.Value) {
	switch event.Get("type").String() {
	case "open":
		close(s.opened)
	case "close":
		s.closeWithError(fmt.Errorf("the WebSocket closed with status %d", event.Get("code").Int()))
	case "message":
		data := event.Get("data")
		if data.Type() != js.TypeObject || data.Get("byteLength").Int() > protocol.MaxFrameSize {
			s.closeWithError(fmt.Errorf("WebSocket message is text, or exceeds %d bytes", protocol.MaxFrameSize))
			return
		}
		select {
		case s.frames <- jsbridge.CopyArrayBuffer(data):
		default:
			s.closeWithError(fmt.Errorf("more than %d received frames are waiting", maxQueuedFrames))
		}
	}
}

func (s *browserSocket) ReadFrame() ([]byte, error) {
	select {
	case frame := <-s.frames:
		return frame, nil
	case <-s.closed:
		// The last frame may state why the gateway closed the connection.
		if len(s.frames) > 0 {
			return <-s.frames, nil
		}
		return nil, s.closeErr
	}
}

func (s *browserSocket) WriteFrame(frame []byte) error {
	if s.socket.IsUndefined() {
		if err := s.connect(nil); err != nil {
			return err
		}
	}
	return jsbridge.Try(func() { s.socket.Call("send", jsbridge.NewByteArray(frame)) })
}

func (s *browserSocket) Close() error {
	s.closeWithError(errors.New("the WebSocket is closed"))
	return nil
}

func (s *browserSocket) closeWithError(err error) {
	s.closeOnce.Do(func() {
		if !s.socket.IsUndefined() {
			for _, name := range socketHandlerNames {
				s.socket.Set(name, js.Null())
			}
			s.listener.Release()
			s.socket.Call("close")
		}
		s.closeErr = err
		close(s.closed)
	})
}
