package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/gateway/conn"
	"github.com/novellastream/chunkpay/internal/gateway/gatewaytest"
	"github.com/novellastream/chunkpay/protocol"
)

func TestLargeTokensAndCookiesAreAccepted(t *testing.T) {
	f := startServerFixture(t, func(*config.GatewaySettings) {})
	var claims auth.Claims
	for index := range 300 {
		claims.Titles = append(claims.Titles, fmt.Sprintf("%036d", index))
	}
	token := testutil.Must(testutil.Must(f.Cluster.LoadLoginIssuer()).IssueToken("alice", time.Hour, claims))
	if len(token) < protocol.MaxLoginTokenSize*9/10 {
		t.Fatalf("the token has %d bytes, expected nearly %d", len(token), protocol.MaxLoginTokenSize)
	}
	addHeader := func(request, line string) []byte {
		return []byte(strings.TrimSuffix(request, "\r\n") + line + "\r\n\r\n")
	}
	formatCookie := func(size int) string { return "Cookie: a=" + strings.Repeat("a", size) }

	client := f.DialRawClient()
	hello := gatewaytest.EncodeClientFrame(ws.OpBinary, true, gatewaytest.BuildFrame(gatewaytest.NewHello(token)))
	client.SendSegment(client.EncryptRecords(addHeader(gatewaytest.UpgradeRequest, formatCookie(24_000)), hello))
	client.ExpectStatus(http.StatusSwitchingProtocols)
	client.ExpectTypes(protocol.TypeWelcome)

	const accountRequest = "GET /v1/account HTTP/1.1\r\nHost: gateway\r\n\r\n"
	for cookieSize, expectedStatus := range map[int]int{12_000: http.StatusOK, conn.MaxHeaderSize: http.StatusRequestHeaderFieldsTooLarge} {
		client = f.DialRawClient()
		client.SendSegment(client.EncryptRecords(addHeader(accountRequest, "Authorization: Bearer "+token+"\r\n"+formatCookie(cookieSize))))
		client.ExpectStatus(expectedStatus)
	}
}
