package minting_test

import (
	"bytes"
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/gateway/conn"
	"github.com/novellastream/chunkpay/internal/gateway/hoststate"
	"github.com/novellastream/chunkpay/internal/gateway/readiness"
	"github.com/novellastream/chunkpay/internal/rpc/registry"
	"github.com/novellastream/chunkpay/protocol"
)

var jsonScalarPattern = regexp.MustCompile(`:("[^"]*"|\w+)`)

// mutateJSON returns body, or body with other values or bytes.
func (f *fuzzer) mutateJSON(body []byte) []byte {
	switch scalars := jsonScalarPattern.FindAllIndex(body, 32); f.random.IntN(8) {
	case 0:
		return protocol.AppendMessage(nil, 1, f.generateMessage(protocol.MaxBodySize))
	case 1:
		return bytes.Replace(body, []byte("["), []byte("["+strings.Repeat("{},", selectElement(f, 1, 400, 1200, 25_000))), 1)
	case 2:
		return append(body, bytes.Repeat([]byte(" "), conn.MaxBodySize-len(body)+f.random.IntN(2))...)
	case 3, 4, 5, 6:
		if len(scalars) > 0 {
			span := selectElement(f, scalars...)
			value := selectElement(f, "0", "1", "2", "-1", "65535", "65536", "4294967295", "9223372036854775807", "1e400", "null", "[]", `"`+f.generateTitle()+`"`)
			return slices.Concat(body[:span[0]+1], []byte(value), body[span[1]:])
		}
	}
	return body
}

// callHTTP returns the body of the response, and whether it succeeded. It fails the test unless a refusal has a defined code.
func (f *fuzzer) callHTTP(client *http.Client, method, path, token string, body []byte) (reply []byte, succeeded bool) {
	if strings.HasPrefix(path, registry.OrderPath) {
		// A body exceeds its route's limit by at most one byte, so that the refusal follows the whole upload.
		body = body[:min(len(body), hoststate.MaxOrderRequestSize+1)]
	}
	request := testutil.Must(http.NewRequestWithContext(f.ctx, method, "https://"+f.Config.Gateways[0].Address+path, bytes.NewReader(body)))
	// With Expect, a refusal that closes the connection cannot race with the upload of the body.
	request.Header = http.Header{"Authorization": {"Bearer " + token}, "Expect": {"100-continue"}, "X-Forwarded-For": {url.QueryEscape(f.generateTitle())}}
	response, err := client.Do(request)
	testutil.RequireNoError(f.t, err)
	defer response.Body.Close()
	reply, succeeded = testutil.Must(io.ReadAll(response.Body)), response.StatusCode == http.StatusOK
	var refusal protocol.Error
	if err := json.Unmarshal(reply, &refusal); err != nil || succeeded != (refusal.Reason == protocol.CodeOK) {
		f.t.Fatalf("%s %s with body %.200q has status %d and reply %.200q: %v", method, path, body, response.StatusCode, reply, err)
	}
	return reply, succeeded
}

// sendHTTPRequests calls the viewers' HTTP API, with a login that claims admin roles.
func (f *fuzzer) sendHTTPRequests() {
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: testutil.Must(f.Config.LoadViewerTLS()), ExpectContinueTimeout: testTimeout}}
	defer client.CloseIdleConnections()
	loginToken, adminToken := f.issueLoginToken("viewer", auth.RoleBilling, auth.RoleOperator), f.issueAdminToken(auth.RoleBilling)
	spend := &protocol.Spend{Purpose: protocol.PurposeQuality, Amount: 5}
	purchase := &protocol.Purchase{Purpose: protocol.PurposeBill, Amount: 5, BillPeriod: 1}
	open := f.buildOpen(protocol.MaxChainsPerOpen)
	startSession := func() {
		var started protocol.SessionStarted
		reply, _ := f.callHTTP(client, http.MethodPost, "/v1/session", loginToken, nil)
		testutil.RequireNoError(f.t, json.Unmarshal(reply, &started))
		open.Session, spend.Session, purchase.Session = started.Session, started.Session, started.Session
	}
	// A path without a body takes GET.
	bodies := map[string]any{
		"/v1/account": nil, "/v1/balance": nil, "/v1/entitlement": nil, "/v1/statement": nil, protocol.DirectoryPath: nil, protocol.ConnectPath: nil,
		"/v1/session": struct{}{}, "/v1/open": &open, "/v1/redeem": f.buildRedeem(), "/v1/spend": spend, "/v1/purchase": purchase,
		registry.OrderPath: registry.OrderRequest{Order: adminToken}, readiness.StatePath: nil,
		"/v1/deposits": json.RawMessage(`{"items":[{"account":"viewer","amount":5,"class":"cash","reference":"forged"}]}`),
	}
	paths, successCounts := slices.Sorted(maps.Keys(bodies)), map[string]int{}
	findMethod := func(path string) string {
		if bodies[path] == nil {
			return http.MethodGet
		}
		return http.MethodPost
	}
	// Each valid request is sent once, so that the expected successes do not depend on chance.
	for _, path := range paths {
		startSession()
		if _, succeeded := f.callHTTP(client, findMethod(path), path, loginToken, testutil.Must(json.Marshal(bodies[path]))); succeeded {
			successCounts[path]++
		}
	}
	for round := range uint32(*roundCountFlag) {
		if round%16 == 0 {
			// After a mutated sequence, a session refuses all lower ones.
			startSession()
		}
		open.Sequence, spend.Sequence, purchase.Sequence = round+1, round+1, round+1
		path := selectElement(f, paths...)
		method, token := findMethod(path), loginToken
		switch f.random.IntN(16) {
		case 0:
			method = selectElement(f, http.MethodGet, http.MethodPost, http.MethodDelete)
		case 1:
			token = selectElement(f, "", adminToken, loginToken[:len(loginToken)/2], strings.Repeat("a.", protocol.MaxLoginTokenSize/2+f.random.IntN(2)))
		}
		query := url.Values{"days": {selectElement(f, "", "1", "-1", "99999999999999999999", f.generateTitle())}}
		if _, succeeded := f.callHTTP(client, method, path+"?"+query.Encode(), token, f.mutateJSON(testutil.Must(json.Marshal(bodies[path])))); succeeded {
			if successCounts[path]++; token != loginToken && path != protocol.DirectoryPath {
				f.t.Errorf("%s accepted the token %.40q", path, token)
			}
		}
	}
	f.t.Logf("the counts of HTTP successes are %v", successCounts)
	// The account has no funds, and its login is no admin token.
	expected := []string{"/v1/account", "/v1/balance", protocol.DirectoryPath, "/v1/entitlement", "/v1/open", "/v1/redeem", "/v1/session", "/v1/statement"}
	if !slices.Equal(slices.Sorted(maps.Keys(successCounts)), expected) {
		f.t.Errorf("the counts of successes are %v, expected some for exactly %v", successCounts, expected)
	}
}
