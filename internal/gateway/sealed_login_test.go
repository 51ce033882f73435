package gateway

import (
	"crypto/tls"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/gateway/gatewaytest"
	"github.com/novellastream/chunkpay/protocol"
	"github.com/novellastream/chunkpay/protocol/loginseal"
)

// A request in several records goes through net/http, and TLS 1.2 through the goroutine driver.
func TestSealedLoginIsAcceptedOnEveryPath(t *testing.T) {
	runServerTest(t, func(t *testing.T, f *serverFixture) {
		for _, version := range []uint16{tls.VersionTLS13, tls.VersionTLS12} {
			f.Tls.MinVersion, f.Tls.MaxVersion = version, version
			for _, recordSize := range []int{16 << 10, 100} {
				frame := gatewaytest.BuildFrame(gatewaytest.NewHello(f.IssueToken("alice", time.Hour)), new(protocol.Join))
				sealedLogin, sender, err := loginseal.SealLogin(testutil.Must(f.Cluster.LoadGatewayPublicKey()), frame)
				testutil.RequireNoError(t, err)
				request := strings.TrimSuffix(gatewaytest.UpgradeRequest, "\r\n") +
					"Sec-WebSocket-Protocol: " + strings.Join(protocol.EncodeSealedLogin(sealedLogin), ", ") + "\r\n\r\n"
				c := f.DialRawClient()
				c.SendSegment(c.EncryptRecords(slices.Collect(slices.Chunk([]byte(request), recordSize))...))
				header := c.ExpectStatus(http.StatusSwitchingProtocols)
				testutil.RequireEqual(t, "subprotocol", header.Get("Sec-WebSocket-Protocol"), protocol.SealedSubprotocol)

				var replies []protocol.RawMessage
				var proof protocol.Proof
				for len(replies) < 2 {
					var sealed protocol.Sealed
					testutil.RequireEqual(t, "refusal", c.ReadFrame()[0].Decode(&sealed), nil)
					frame, proof, err = sender.OpenReply(&sealed)
					replies = append(replies, gatewaytest.SplitFrame(t, testutil.Must(frame, err))...)
				}
				testutil.RequireEqual(t, "first reply", replies[0].Type(), protocol.TypeWelcome)
				frame = gatewaytest.BuildFrame(&proof, new(protocol.GetBalance))
				c.SendSegment(c.EncryptRecords(gatewaytest.EncodeClientFrame(ws.OpBinary, true, frame)))
				c.ExpectTypes(protocol.TypeBalance)
				c.Socket.Close()
			}
		}
	})
}
