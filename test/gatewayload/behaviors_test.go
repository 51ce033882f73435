package gatewayload_test

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/gobwas/ws"

	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// behavior misuses one connection until the gateway closes it.
type behavior func(g *target, socket net.Conn) error

const misbehavingSubject = "mallory"

func writeAndStall(connection net.Conn, data []byte) error {
	if _, err := connection.Write(data); err != nil {
		return err
	}
	_, err := io.Copy(io.Discard, connection)
	return err
}

// writeForever also reads, so that no full queue ends the connection.
func writeForever(connection net.Conn, data []byte) error {
	err := connection.SetDeadline(time.Time{})
	go func() { _, _ = io.Copy(io.Discard, connection) }()
	for err == nil {
		_, err = connection.Write(data)
	}
	return err
}

// halfHello is 48 KiB of a ClientHello that declares 64 KiB.
var halfHello = func() (records []byte) {
	for fragment := range slices.Chunk(append([]byte("\x01\x00\xff\xf0"), make([]byte, 48<<10-4)...), 16<<10) {
		records = append(append(records, "\x16\x03\x01\x40\x00"...), fragment...)
	}
	return records
}()

func sendHalfHello(_ *target, socket net.Conn) error { return writeAndStall(socket, halfHello) }

// deafConn discards what it receives.
type deafConn struct{ net.Conn }

func (c deafConn) Read([]byte) (int, error) {
	_, _ = io.Copy(io.Discard, c.Conn)
	return 0, io.EOF
}

func stallAfterHello(g *target, socket net.Conn) error {
	return tls.Client(deafConn{socket}, g.tls).Handshake()
}

var halfHeader = []byte("GET /v1/balance HTTP/1.1\r\n" + strings.Repeat("Header: value\r\n", 1000))

func sendHalfHeader(g *target, socket net.Conn) error {
	return writeAndStall(tls.Client(socket, g.tls), halfHeader)
}

var (
	halfFrame   = ws.MustCompileFrame(ws.MaskFrame(ws.NewBinaryFrame(make([]byte, protocol.MaxFrameSize))))[:protocol.MaxFrameSize]
	emptyFrames = bytes.Repeat(encodeFrame(), 2500)
)

func sendHalfFrame(g *target, socket net.Conn) error {
	connection := tls.Client(socket, g.tls)
	if err := g.upgrade(connection); err != nil {
		return err
	}
	return writeAndStall(connection, halfFrame)
}

func sendEmptyFrames(g *target, socket net.Conn) error {
	connection := tls.Client(socket, g.tls)
	if err := g.upgrade(connection); err != nil {
		return err
	}
	return writeForever(connection, emptyFrames)
}

// repeatAfterLogin returns a behavior that sends data without pause, in one TLS record at a time.
func repeatAfterLogin(data []byte) behavior {
	return func(g *target, socket net.Conn) error {
		connection := tls.Client(socket, g.tls)
		if err := g.logIn(connection, misbehavingSubject); err != nil {
			return err
		}
		return writeForever(connection, data)
	}
}

func pipelineHTTPRequests(g *target, socket net.Conn) error {
	request := "GET /v1/account HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer " + g.issueToken(misbehavingSubject) + "\r\n\r\n"
	return writeForever(tls.Client(socket, g.tls), []byte(request))
}

var accountBehaviors = []behavior{
	sendKeyUpdates,
	pipelineHTTPRequests,
	repeatAfterLogin(emptyFrames),
	repeatAfterLogin(ws.MustCompileFrame(ws.MaskFrame(ws.NewPongFrame(nil)))),
	repeatAfterLogin(encodeFrame(slices.Repeat([]protocol.Message{&protocol.Pong{}}, 4000)...)),
	repeatAfterLogin(encodeFrame(&protocol.Announce{Title: "finale", SpareKbps: 1}, &protocol.FindPeers{Count: 24}, &protocol.IssueTicket{})),
	repeatAfterLogin(encodeFrame(&protocol.Redeem{Redemptions: make([]payword.Redemption, protocol.MaxRedemptionsPerRedeem)})),
}
