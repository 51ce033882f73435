package httpserver

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

// pipeListener accepts in-memory connections, on which a fake clock can advance.
type pipeListener struct {
	net.Listener
	connections chan net.Conn
	closeOnce   sync.Once
}

func (l *pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l.connections; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l *pipeListener) Close() error {
	l.closeOnce.Do(func() { close(l.connections) })
	return nil
}

// startDrainer returns the Drainer of a server that responds after handlerDuration,
// and a connection to that server.
func startDrainer(t *testing.T, handlerDuration time.Duration) (*Drainer, io.Closer, net.Conn) {
	server := &http.Server{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(handlerDuration) })}
	drainer, listener := NewDrainer(server), &pipeListener{connections: make(chan net.Conn)}
	go func() { _ = server.Serve(listener) }() // It fails when the listener closes.
	connection, accepted := net.Pipe()
	t.Cleanup(func() { connection.Close() })
	listener.connections <- accepted
	synctest.Wait()
	return drainer, listener, connection
}

// sendRequest reports whether the response ends the connection.
func sendRequest(t *testing.T, connection net.Conn) bool {
	t.Helper()
	_, err := io.WriteString(connection, "POST / HTTP/1.1\r\nHost: server\r\n\r\n")
	testutil.RequireNoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	return response.Close
}

func TestDrainAnswersALateRequest(t *testing.T) {
	const requestDelay = 2500 * time.Millisecond
	for name, isReused := range map[string]bool{"new connection": false, "reused connection": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				drainer, listener, connection := startDrainer(t, 0)
				if isReused {
					testutil.RequireEqual(t, "close before the drain", sendRequest(t, connection), false)
				}
				start := time.Now()
				var drain sync.WaitGroup
				drain.Go(func() { drainer.Drain(listener, time.Second) })
				time.Sleep(requestDelay)
				testutil.RequireEqual(t, "close during the drain", sendRequest(t, connection), true)
				if drain.Wait(); time.Since(start) > requestDelay+100*time.Millisecond {
					t.Errorf("the drain took %v, expected it to end with its last connection", time.Since(start))
				}
			})
		})
	}
}

func TestDrainDuration(t *testing.T) {
	for name, testCase := range map[string]struct {
		idleTime, handlerDuration, expected time.Duration
		hasHandshake                        bool
	}{
		"long idle":       {idleTime: time.Minute, expected: 0},
		"recently used":   {idleTime: time.Second, expected: 2 * time.Second},
		"stuck handshake": {idleTime: time.Minute, hasHandshake: true, expected: 3 * time.Second},
		"stuck request":   {handlerDuration: time.Hour, expected: 4 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				drainer, listener, connection := startDrainer(t, testCase.handlerDuration)
				drainer.HasHandshakes = func() bool { return testCase.hasHandshake }
				if testCase.handlerDuration == 0 {
					sendRequest(t, connection)
				} else {
					testutil.Must(io.WriteString(connection, "POST / HTTP/1.1\r\nHost: server\r\n\r\n"))
				}
				time.Sleep(testCase.idleTime)
				start := time.Now()
				drainer.Drain(listener, time.Second)
				testutil.RequireEqual(t, "duration", time.Since(start).Round(time.Second), testCase.expected)
				_, err := connection.Read(make([]byte, 1))
				testutil.RequireEqual(t, "read error", err, io.EOF)
				time.Sleep(testCase.handlerDuration) // The handler must end within the test.
			})
		})
	}
}
