//go:build linux

package fleet_test

import (
	"bytes"
	"context"
	"encoding/base64"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/media/publish/publishtest"
	"github.com/novellastream/chunkpay/protocol"
)

// startLoggingProxy returns the address of a proxy in front of h, and a function that returns the requests that it has seen.
func (p *pool) startLoggingProxy(h *host) (address string, readLog func() []string) {
	var mutex sync.Mutex
	var log []string
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: h.address})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		log = append(log, string(testutil.Must(httputil.DumpRequest(request, false))))
		mutex.Unlock()
		proxy.ServeHTTP(writer, request)
	}))
	server.TLS = testutil.Must(p.Config.LoadViewerTLS())
	server.TLS.Certificates = append(server.TLS.Certificates, testutil.Must(p.Config.LoadPublicCertificate()))
	server.StartTLS()
	p.t.Cleanup(server.Close)
	return server.Listener.Addr().String(), func() []string {
		mutex.Lock()
		defer mutex.Unlock()
		return log
	}
}

// findSealedLogin returns the first sealed login in the requests of a log, or nil.
func findSealedLogin(log []string) []byte {
	for field := range strings.FieldsSeq(strings.Join(log, " ")) {
		if sealedLogin := protocol.DecodeSealedLogin(field); sealedLogin != nil {
			return sealedLogin
		}
	}
	return nil
}

// replayHeader sends sealedLogin to h, and reports whether h has run it. It waits for the first reply.
func (p *pool) replayHeader(h *host, sealedLogin []byte) (isAccepted bool) {
	ctx, cancel := context.WithTimeout(p.t.Context(), testTimeout)
	defer cancel()
	dialer := ws.Dialer{Protocols: protocol.EncodeSealedLogin(sealedLogin)}
	connection, buffered, handshake, err := dialer.Dial(ctx, "ws://"+h.address+protocol.ConnectPath)
	testutil.RequireNoError(p.t, err)
	defer connection.Close()
	if handshake.Protocol != protocol.SealedSubprotocol {
		return false
	}
	reader := wsutil.NewClientSideReader(connection)
	if buffered != nil {
		reader.Source = buffered
	}
	testutil.Must(reader.NextFrame())
	messageType := make([]byte, 1)
	testutil.Must(reader.Read(messageType))
	testutil.RequireEqual(p.t, "type of the reply to a copy", protocol.Type(messageType[0]), protocol.TypeSealed)
	return true
}

// joinUntil starts joiners, each of which must get a commitment, until condition holds. That takes
// more than one only if the machine stalls, since a joiner then logs in on a second connection, without a seal.
func (p *pool) joinUntil(token, address string, gatewayKey []byte, condition func() bool) (joiner *client.Client) {
	p.t.Helper()
	testutil.WaitUntil(p.t, testTimeout, "a join has had the expected effect", func() bool {
		var committed context.Context
		joiner, committed = p.startJoinerWith(token, address, gatewayKey)
		testutil.WaitUntil(p.t, testTimeout, "the joiner has a commitment", func() bool { return committed.Err() != nil })
		return condition()
	})
	return joiner
}

func TestLoggedHeaderHasNoTokenAndOpensNoFurtherChain(t *testing.T) {
	t.Parallel()
	p := startPool(t)
	first, second := p.startHost(p.Config.GatewayPool.Address, 1), p.startHost(p.reserveAddress(), 1)
	p.startUploader(client.Announce{Title: "title", Transports: 1})
	address, readLog := p.startLoggingProxy(first)
	_, token := p.issueFundedToken()
	gatewayKey := testutil.Must(p.Config.LoadGatewayPublicKey())
	joiner := p.joinUntil(token, address, gatewayKey, func() bool { return findSealedLogin(readLog()) != nil })
	sealedLogin := findSealedLogin(readLog())

	// Escrow falls when the joiner releases its unused chain, and any further chain would raise it.
	escrow := testutil.Must(joiner.GetBalance(t.Context())).Escrow
	for _, h := range []*host{first, second} {
		testutil.RequireEqual(t, "the first copy is accepted", p.replayHeader(h, sealedLogin), true)
		testutil.WaitUntil(t, testTimeout, "the budget for copies is used up", func() bool { return !p.replayHeader(h, sealedLogin) })
	}
	if later := testutil.Must(joiner.GetBalance(t.Context())).Escrow; later > escrow {
		t.Errorf("escrow has risen from %d to %d", escrow, later)
	}
	// The account's next viewer is declined too, unless the budget has just grown, and joins in either case.
	p.joinUntil(token, address, gatewayKey, func() bool { return true })

	texts := append([]string{string(sealedLogin)}, readLog()...)
	for _, path := range testutil.Must(filepath.Glob(filepath.Join(p.Config.Directory, "logs", "*"))) {
		texts = append(texts, string(testutil.Must(os.ReadFile(path))))
	}
	for _, h := range []*host{first, second} {
		texts = append(texts, testutil.Must(p.fetchText("https://"+h.adminAddress+"/metrics")))
		testutil.RequireNoError(t, h.stop())
		texts = append(texts, h.log.String())
	}
	signature := token[strings.LastIndexByte(token, '.')+1:]
	for _, text := range texts {
		if strings.Contains(text, signature[:16]) {
			t.Errorf("the token's signature is in %.2000q", text)
		}
	}
}

func TestLoggedHeaderIsDeclinedAfterItsLoginHasExpired(t *testing.T) {
	t.Parallel()
	p := startPool(t)
	h := p.startHost(p.Config.GatewayPool.Address, 1)
	address, readLog := p.startLoggingProxy(&host{address: p.reserveAddress()})
	token := testutil.Must(testutil.Must(p.Config.LoadLoginIssuer()).IssueToken("alice", 2*time.Second, auth.Claims{}))
	expiresAt := time.Now().Add(3 * time.Second)
	testutil.WaitUntil(t, testTimeout, "the proxy has a sealed login that no gateway has seen", func() bool {
		previousCount := len(readLog())
		joiner, _ := p.startJoinerWith(token, address, testutil.Must(p.Config.LoadGatewayPublicKey()))
		defer joiner.Abort()
		testutil.WaitUntil(t, testTimeout, "the proxy has a request", func() bool { return len(readLog()) > previousCount })
		return findSealedLogin(readLog()) != nil
	})
	time.Sleep(time.Until(expiresAt))
	testutil.RequireEqual(t, "the copy is accepted", p.replayHeader(h, findSealedLogin(readLog())), false)
	testutil.RequireEqual(t, "declined tokens", p.countSealedLogins(h, "invalid_token"), 1)
}

func (p *pool) countSealedLogins(h *host, outcome string) int {
	return p.sumMetric(h, `sealed_logins_total\{outcome="`+outcome+`"\}`)
}

func TestViewersOfEachGatewayKeyJoinAfterRotations(t *testing.T) {
	t.Parallel()
	p := startPool(t)
	readKey := func() []byte { return testutil.Must(protocol.ParseGatewayKey(p.requireCommand("gateway-key"))) }
	oldestKey := readKey()
	p.requireCommand("renew-certificate", "ticket")
	previousKey := readKey()
	p.requireCommand("renew-certificate", "ticket")
	testutil.RequireEqual(t, "the key is unchanged", bytes.Equal(readKey(), previousKey), false)
	p.requireCommand("bundle", "gateway", "--output", p.bundlePath)
	h := p.startHost(p.Config.GatewayPool.Address, 1)
	p.startUploader(client.Announce{Title: "title", Transports: 1})
	for _, testCase := range []struct {
		key     []byte
		outcome string
	}{{readKey(), "accepted"}, {previousKey, "accepted"}, {oldestKey, "unknown_key"}} {
		_, token := p.issueFundedToken()
		previousCount := p.countSealedLogins(h, testCase.outcome)
		p.joinUntil(token, h.address, testCase.key, func() bool { return p.countSealedLogins(h, testCase.outcome) > previousCount })
	}
}

func TestTokensOfAnySizeJoinThroughTheDefaultsOfNginx(t *testing.T) {
	t.Parallel()
	program := publishtest.RequireProgram(t, "nginx")
	p := startPool(t)
	h := p.startHost(p.reserveAddress(), 1)
	p.startProxy(program, wrapNginxHTTP(strings.Replace(readRecipe("nginx.conf"), "large_client_header_buffers", "#", 1)), h, h)
	p.startUploader(client.Announce{Title: "title", Transports: 1})
	for _, tokenSize := range []int{protocol.MaxSealedFrameSize - 300, protocol.MaxLoginTokenSize - 200} {
		subject, token := p.issueFundedToken()
		// Each further title adds 100 bytes to the claims.
		claims := auth.Claims{Titles: []string{"title"}}
		for range base64.RawURLEncoding.DecodedLen(tokenSize-len(token)) / 100 {
			claims.Titles = append(claims.Titles, strings.Repeat("t", 97))
		}
		token = testutil.Must(testutil.Must(p.Config.LoadLoginIssuer()).IssueToken(subject, time.Hour, claims))
		// The first token is sealed, and the second follows the upgrade.
		p.joinUntil(token, p.Config.GatewayPool.Address, testutil.Must(p.Config.LoadGatewayPublicKey()), func() bool {
			return p.countSealedLogins(h, "accepted") > 0
		})
	}
}
