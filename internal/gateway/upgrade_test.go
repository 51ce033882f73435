package gateway

import (
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	promtestutil "github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/gateway/gatewaytest"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func TestFramesMayFollowTheUpgradeRequestInAnyRecords(t *testing.T) {
	runServerTest(t, func(_ *testing.T, f *serverFixture) {
		input := slices.Concat([]byte(gatewaytest.UpgradeRequest),
			gatewaytest.EncodeClientFrame(ws.OpBinary, true, gatewaytest.BuildFrame(gatewaytest.NewHello(f.IssueToken("alice", time.Hour)))),
			// This frame exceeds the buffers of the upgrade.
			gatewaytest.EncodeClientFrame(ws.OpBinary, true, gatewaytest.BuildFrame(&protocol.Signal{Kind: protocol.SignalRelease, Payload: make([]byte, 8000)}, &protocol.GetBalance{})))
		for _, recordSize := range []int{len(input), len(gatewaytest.UpgradeRequest), len(gatewaytest.UpgradeRequest) - 1, 10} {
			c := f.DialRawClient()
			c.SendSegment(c.EncryptRecords(slices.Collect(slices.Chunk(input, recordSize))...))
			c.ExpectStatus(http.StatusSwitchingProtocols)
			c.ExpectTypes(protocol.TypeWelcome, protocol.TypeSignal, protocol.TypeBalance)
		}
	})
}

func TestUpgradeRequestWithAFrameIsRefused(t *testing.T) {
	runServerTest(t, func(t *testing.T, f *serverFixture) {
		sendRequest := func(recordSize int, subprotocols ...string) *gatewaytest.RawClient {
			c := f.DialRawClient()
			request := strings.TrimSuffix(gatewaytest.UpgradeRequest, "\r\n") + "Sec-WebSocket-Protocol: " + strings.Join(subprotocols, ", ") + "\r\n\r\n"
			c.SendSegment(c.EncryptRecords(slices.Collect(slices.Chunk([]byte(request), recordSize))...))
			return c
		}
		frame := gatewaytest.BuildFrame(gatewaytest.NewHello(f.IssueToken("alice", time.Hour)))
		// A request in several records goes through net/http.
		for _, recordSize := range []int{16 << 10, 100} {
			header := sendRequest(recordSize, "other", protocol.Subprotocol).ExpectStatus(http.StatusSwitchingProtocols)
			testutil.RequireEqual(t, "subprotocol", header.Get("Sec-WebSocket-Protocol"), protocol.Subprotocol)
			sendRequest(recordSize, protocol.EncodeUpgradeFrame(frame)...).ExpectStatus(http.StatusBadRequest)
			sendRequest(recordSize, protocol.Subprotocol, "frame.!").ExpectStatus(http.StatusBadRequest)
		}
	})
}

func TestFrameBeforeAResetIsHandled(t *testing.T) {
	runServerTest(t, func(t *testing.T, f *serverFixture) {
		c, bob := f.LogInRawClient(), f.JoinSwarm(0, "bob")
		var issued protocol.TicketIssued
		bob.Send(&protocol.IssueTicket{})
		bob.Expect(&issued)
		release := gatewaytest.NewRelease(issued.Peer, payword.DeriveAccountID(f.servers[0].logins.accountKey, "alice"), bob.Welcome.Account)
		c.SendSegment(c.EncryptRecords(gatewaytest.EncodeClientFrame(ws.OpBinary, true, gatewaytest.BuildFrame(&protocol.Redeem{}, release))))
		testutil.RequireNoError(t, c.Socket.Conn.(*net.TCPConn).SetLinger(0))
		c.Socket.Close()
		bob.Expect(&protocol.Signal{})
		testutil.RequireEqual(t, "redemptions", promtestutil.ToFloat64(f.servers[0].metrics.Messages[protocol.TypeRedeem]), 1)
	})
}

func TestAllInputIsReadWithoutFurtherPackets(t *testing.T) {
	runServerTest(t, func(_ *testing.T, f *serverFixture) {
		c := f.LogInRawClient()
		// These frames have no reply, and take several reads.
		pongs := gatewaytest.EncodeClientFrame(ws.OpBinary, true, gatewaytest.BuildFrame(slices.Repeat([]protocol.Message{&protocol.Pong{}}, 4000)...))
		request := gatewaytest.EncodeClientFrame(ws.OpBinary, true, gatewaytest.BuildFrame(&protocol.GetBalance{}))
		c.SendSegment(c.EncryptRecords(pongs, pongs, pongs, request))
		c.ExpectTypes(protocol.TypeBalance)

		c.SendSegment(c.EncryptRecords(gatewaytest.EncodeClientFrame(ws.OpBinary, true, gatewaytest.BuildFrame(&protocol.Pong{}))))
		c.Socket.Close()
		testutil.WaitUntil(f.T, gatewaytest.Timeout, "the gateway sees the end that follows a frame", func() bool { return f.servers[0].connections.CountConnections() == 0 })
	})
}

func TestPartialRecordSurvivesTheReadsOfOtherConnections(t *testing.T) {
	runServerTest(t, func(_ *testing.T, f *serverFixture) {
		c, other := f.LogInRawClient(), f.JoinSwarm(0, "bob")
		request := gatewaytest.EncodeClientFrame(ws.OpBinary, true, gatewaytest.BuildFrame(&protocol.GetBalance{}))
		for segment := range slices.Chunk(c.EncryptRecords(request, request), 4) {
			c.SendSegment(segment)
			other.Send(&protocol.GetBalance{})
			other.Expect(&protocol.Balance{})
		}
		c.ExpectTypes(protocol.TypeBalance, protocol.TypeBalance)

		forged := c.EncryptRecords(request)
		forged[len(forged)-1] ^= 1
		c.SendSegment(forged)
		testutil.WaitUntil(f.T, gatewaytest.Timeout, "the forged record ends the connection", func() bool { return f.servers[0].connections.CountConnections() == 1 })
	})
}
