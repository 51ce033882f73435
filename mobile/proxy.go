package mobile

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/base/httpserver"
)

const probeTimeout = 100 * time.Millisecond

// proxy is the loopback server. It keeps its port from one title to the next.
type proxy struct {
	address string

	mutex sync.Mutex
	// handler is nil while no title is open, and listener is nil after stop.
	handler  http.Handler
	listener net.Listener
	cancel   context.CancelFunc
}

func startProxy() (*proxy, error) {
	p := new(proxy)
	if err := p.listenLocked("127.0.0.1:0"); err != nil {
		return nil, err
	}
	p.address = p.listener.Addr().String()
	return p, nil
}

func (p *proxy) listenLocked(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	p.listener, p.cancel = listener, cancel
	// restoreListener repairs a server that has failed.
	go func() { _ = httpserver.Serve(ctx, listener, p) }()
	return nil
}

func (p *proxy) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	p.mutex.Lock()
	handler := p.handler
	p.mutex.Unlock()
	if handler == nil {
		handler = http.NotFoundHandler()
	}
	handler.ServeHTTP(writer, request)
}

func (p *proxy) setHandler(handler http.Handler) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.handler = handler
}

// restoreListener listens on the same port again if it no longer accepts
// connections. iOS may reclaim the sockets of a suspended app.
func (p *proxy) restoreListener() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.listener == nil {
		return nil
	}
	if connection, err := net.DialTimeout("tcp", p.address, probeTimeout); err == nil {
		return connection.Close()
	}
	p.cancel()
	p.listener.Close()
	return p.listenLocked(p.address)
}

func (p *proxy) stop() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.listener != nil {
		p.cancel()
		p.listener.Close()
		p.listener = nil
	}
}
