package tlsrecord

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"testing/iotest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

// startEchoClient starts a client of crypto/tls that returns all data until the
// server's close_notify, and then yields the outcome.
func startEchoClient(socket net.Conn, config *tls.Config) <-chan error {
	result := make(chan error, 1)
	go func() {
		client := tls.Client(socket, config)
		_, err := io.Copy(client, client)
		result <- err
	}()
	return result
}

func requireEcho(t *testing.T, c *Conn, size int) {
	t.Helper()
	sent, received := make([]byte, size), make([]byte, size)
	rand.Read(sent)
	// The read fails if the write does.
	go func() { _, _ = c.Write(sent) }()
	if _, err := io.ReadFull(c, received); err != nil || !bytes.Equal(sent, received) {
		t.Fatalf("the echo of %d bytes differs, with error %v", size, err)
	}
}

func TestConnectionContinuesEveryKindOfHandshake(t *testing.T) {
	runForEachSuite(t, func(t *testing.T) {
		serverConfig, clientConfig := newConfigs()
		for _, step := range []struct {
			name           string
			configure      func()
			expectedResume bool
		}{
			{"no ticket", func() {}, false},
			{"first ticket", func() { clientConfig.ClientSessionCache = tls.NewLRUClientSessionCache(1) }, false},
			{"resumption", func() {}, true},
			{"HelloRetryRequest", func() { serverConfig.CurvePreferences = []tls.CurveID{tls.CurveP384} }, true},
		} {
			step.configure()
			serverSocket, clientSocket := newTCPSocketPair(t)
			serverSocket.reader = iotest.OneByteReader(serverSocket.Conn)
			result := startEchoClient(clientSocket, clientConfig)
			c := testutil.Must(Accept(serverSocket, serverConfig))
			serverSocket.reader = serverSocket.Conn
			testutil.RequireEqual(t, step.name+": DidResume", c.DidResume(), step.expectedResume)
			requireEcho(t, c, 1)
			requireEcho(t, c, 100_000)
			testutil.RequireNoError(t, errors.Join(c.Close(), <-result))
		}
	})
}

func acceptEchoClient(t *testing.T) (*Conn, *testSocket) {
	serverConfig, clientConfig := newConfigs()
	serverSocket, clientSocket := newSocketPair(t)
	startEchoClient(clientSocket, clientConfig)
	return testutil.Must(Accept(serverSocket, serverConfig)), serverSocket
}

func TestWriteKeyIsUpdatedAtItsLimit(t *testing.T) {
	p := newReferencePair(t)
	p.session.writeKey.sequence = maxRecordsPerKey - 1
	client := Session{readKey: p.session.writeKey}
	data := make([]byte, 3*maxContentSize)
	records, receivedSize := p.session.AppendRecords(nil, data), 0
	for len(records) > 0 {
		content, size, err := client.OpenRecord(records)
		testutil.RequireNoError(t, err)
		records, receivedSize = records[size:], receivedSize+len(content)
	}
	testutil.RequireEqual(t, "received size", receivedSize, len(data))
	testutil.RequireEqual(t, "sequence number", p.session.writeKey.sequence, 2)
}

func TestReadContinuesAfterATimeoutInsideARecord(t *testing.T) {
	c, socket := acceptEchoClient(t)
	testutil.Must(c.Write([]byte("data")))
	socket.reader = iotest.TimeoutReader(iotest.OneByteReader(socket.Conn))
	if _, err := c.Peek(); !errors.Is(err, iotest.ErrTimeout) {
		t.Fatalf("Peek returned %v, expected the timeout", err)
	}
	testutil.RequireEqual(t, "data", string(testutil.Must(c.Peek())), "data")
}

func TestTruncatedRecordIsNotTheEndOfTheStream(t *testing.T) {
	c, socket := acceptEchoClient(t)
	testutil.Must(c.Write([]byte("data")))
	socket.reader = io.LimitReader(socket.Conn, headerSize+1)
	if _, err := c.Peek(); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("Peek returned %v, expected io.ErrUnexpectedEOF", err)
	}
}

func TestFailedWriteIsFinal(t *testing.T) {
	c, _ := acceptEchoClient(t)
	for _, deadline := range []time.Time{time.Unix(1, 0), {}} {
		testutil.RequireNoError(t, c.SetWriteDeadline(deadline))
		if _, err := c.Write([]byte("data")); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("with deadline %v, Write returned %v, expected the timeout", deadline, err)
		}
	}
}

func TestDetachKeepsTheInputThatFollowsTheHandshake(t *testing.T) {
	serverConfig, clientConfig := newConfigs()
	serverSocket, clientSocket := newSocketPair(t)
	// The client's Finished message and two records arrive in one read.
	var flight bytes.Buffer
	clientConfig.VerifyConnection = func(tls.ConnectionState) error { clientSocket.writer = &flight; return nil }
	go func() {
		client := tls.Client(clientSocket, clientConfig)
		testutil.Must(client.Write([]byte("first")))
		testutil.Must(client.Write([]byte("second")))
		testutil.Must(clientSocket.Conn.Write(flight.Bytes()))
	}()
	c := testutil.Must(Accept(serverSocket, serverConfig))
	testutil.Must(c.Read(make([]byte, 2)))

	var session Session
	data, input := c.Detach(&session)
	next, size, err := session.OpenRecord(input)
	if string(data) != "rst" || string(next) != "second" || size != len(input) || err != nil {
		t.Errorf("unread data is %q, then %q in %d of %d bytes (%v)", data, next, size, len(input), err)
	}
	if _, err := c.Write([]byte("data")); !errors.Is(err, net.ErrClosed) {
		t.Errorf("Write after Detach returned %v, expected net.ErrClosed, since it would reuse a nonce", err)
	}
}

func TestAcceptServesTLS12AndNothingOlder(t *testing.T) {
	serverConfig, clientConfig := newConfigs()
	clientConfig.MaxVersion = tls.VersionTLS12
	serverSocket, clientSocket := newTCPSocketPair(t)
	startEchoClient(clientSocket, clientConfig)
	c := testutil.Must(Accept(serverSocket, serverConfig))
	// This exceeds the limit on the input of a handshake.
	data := bytes.Repeat([]byte("data"), maxHandshakeInput/2)
	testutil.Must(c.Write(data))
	echo := make([]byte, len(data))
	if _, err := io.ReadFull(c, echo); err != nil || !bytes.Equal(echo, data) || c.CanDetach() {
		t.Errorf("the echo failed with %v or differs, or CanDetach is %t", err, c.CanDetach())
	}

	clientConfig = clientConfig.Clone()
	clientConfig.MinVersion, clientConfig.MaxVersion = tls.VersionTLS10, tls.VersionTLS11
	serverSocket, clientSocket = newTCPSocketPair(t)
	startEchoClient(clientSocket, clientConfig)
	if _, err := Accept(serverSocket, serverConfig); err == nil {
		t.Error("Accept completed a TLS 1.1 handshake")
	}
}
