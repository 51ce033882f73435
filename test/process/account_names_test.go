package process_test

import (
	"bufio"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func TestNamesThatAPathCouldRewriteWorkOnEveryRoute(t *testing.T) {
	t.Parallel()
	h := startOneShard(t)
	names := []string{
		"/", "//", ".", "..", "../status", "./escrow", "a", "a/", "/a", "a/b", "a/escrow", "a%2Fb", "%2F", "%2e", "%", "%zz", "a?format=id", "a#b",
		"a+b", "a;b", `a\b`, "{account}", "é/ü", strings.Repeat("/", 255),
	}
	for index, name := range names {
		// Each name is also a reference, and each account has an amount of its own.
		deposit := admin.Deposit{Account: name, Reference: name, Amount: int64(1000 + index), Class: payword.Cash, Disputable: true}
		testutil.RequireNoError(t, testutil.Must(h.admin.Deposit(h.ctx, []admin.Deposit{deposit}))[0].Err())
	}
	connection := h.connectAdmin(0)
	reader := bufio.NewReader(connection)
	for index, name := range names {
		expected := int64(1000 + index)
		account := testutil.Must(h.admin.GetAccount(h.ctx, name))
		testutil.RequireEqual(t, "name", account.Account, name)
		for format, text := range map[string]string{
			"name": strings.ReplaceAll(url.PathEscape(name), ".", "%2E"), "hex": hex.EncodeToString([]byte(name)), "id": account.ID.String(),
		} {
			for _, suffix := range []string{"", "/escrow", "/statement"} {
				path := admin.PathAccounts + text + suffix + "?format=" + format
				connection.sendRequest(http.MethodGet, path, "", "")
				response, err := http.ReadResponse(reader, nil)
				testutil.RequireNoError(t, err)
				var body struct {
					Balance      protocol.Balance
					Cash         int64
					ClosingTotal int64 `json:"closing_total"`
				}
				testutil.RequireNoError(t, json.NewDecoder(response.Body).Decode(&body))
				testutil.RequireNoError(t, response.Body.Close())
				testutil.RequireEqual(t, "total at "+path, body.Cash+body.Balance.Cash+body.ClosingTotal, expected)
			}
		}
		testutil.RequireEqual(t, "cash that the viewer "+name+" reads", h.readBalance(h.connectDevice(name, 0)).Cash, expected)
		h.requireOutput("statement "+name, true, fmt.Sprint("Total ", expected))
		h.requireOutput("chargeback "+name+" "+name, true, fmt.Sprint("Charged back ", expected))
	}
}
