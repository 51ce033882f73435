package httpserver

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"time"
)

// drainDelay is how long connections stay usable after the listener has closed.
const drainDelay = 300 * time.Millisecond

// Drainer stops a server without failing a request. [http.Server.Shutdown] alone
// drops a request that is in transit on an idle or a new connection, and its
// sender cannot know whether it had an effect.
type Drainer struct {
	server   *http.Server
	draining atomic.Bool
}

// NewDrainer wraps the handler of server, which must not be serving yet.
func NewDrainer(server *http.Server) *Drainer {
	d, handler := &Drainer{server: server}, server.Handler
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if d.draining.Load() {
			writer.Header().Set("Connection", "close")
		}
		handler.ServeHTTP(writer, request)
	})
	return d
}

// Drain closes listener, and ends each busy connection after its next response.
// After drainDelay, it closes the idle ones, and waits at most timeout for the rest.
func (d *Drainer) Drain(listener io.Closer, timeout time.Duration) {
	d.draining.Store(true)
	listener.Close()
	time.Sleep(drainDelay)
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	if d.server.Shutdown(ctx) != nil {
		d.server.Close()
	}
}
