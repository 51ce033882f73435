package httpserver

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// reuseWindow is the time after its last use in which a connection is expected to
	// carry another request. It covers a caller's slowest request to another server.
	reuseWindow       = 3 * time.Second
	drainPollInterval = 50 * time.Millisecond
)

// Drainer stops a server without failing a request. [http.Server.Shutdown] alone
// drops a request that is in transit on an idle or a new connection, and its
// sender cannot know whether it had an effect.
type Drainer struct {
	// HasHandshakes, if set, reports whether a connection has been accepted that
	// may still be passed to the server.
	HasHandshakes func() bool

	server   *http.Server
	draining atomic.Bool

	mutex sync.Mutex
	// idleSince has each open connection. Its time is zero during a request.
	idleSince map[net.Conn]time.Time
}

// NewDrainer wraps the handler of server and sets its ConnState. The server must
// not be serving yet.
func NewDrainer(server *http.Server) *Drainer {
	d, handler := &Drainer{server: server, idleSince: map[net.Conn]time.Time{}}, server.Handler
	server.ConnState = d.recordState
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if d.draining.Load() {
			writer.Header().Set("Connection", "close")
		}
		handler.ServeHTTP(writer, request)
	})
	return d
}

func (d *Drainer) recordState(connection net.Conn, state http.ConnState) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	switch state {
	case http.StateActive:
		d.idleSince[connection] = time.Time{}
	case http.StateNew, http.StateIdle:
		d.idleSince[connection] = time.Now()
	case http.StateHijacked, http.StateClosed:
		delete(d.idleSince, connection)
	}
}

func (d *Drainer) expectsRequest() bool {
	if d.HasHandshakes != nil && d.HasHandshakes() {
		return true
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, since := range d.idleSince {
		if since.IsZero() || time.Since(since) < reuseWindow {
			return true
		}
	}
	return false
}

// Drain closes listener, and ends each connection after its next response. Once
// the others have been idle for reuseWindow, or at the latest after that time, it
// closes the idle ones, and waits at most timeout for the rest.
func (d *Drainer) Drain(listener io.Closer, timeout time.Duration) {
	d.draining.Store(true)
	listener.Close()
	for start := time.Now(); time.Since(start) < reuseWindow; {
		if time.Sleep(drainPollInterval); !d.expectsRequest() {
			break
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	if d.server.Shutdown(ctx) != nil {
		d.server.Close()
	}
}
