package broker_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func TestAdminRequestsWithMissingOrDamagedFieldsAreRefused(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1, nil)
	claims := auth.Claims{Roles: []auth.Role{auth.RoleBilling, auth.RoleOperator}}
	token := require(require(f.cluster.Config.LoadAdminIssuer())(f).IssueToken("actor", time.Hour, claims))(f)
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: require(f.cluster.Config.LoadAdminTLS())(f)}}
	for _, testCase := range [][3]string{
		{"POST /v1/freezes", `{"items": [{"account": "a"}]}`, `\"frozen\" is missing in the object at \"/items/0\"`},
		{"POST /v1/freezes", `{"items": [{"account": "a", "frozen": null}]}`, `\"/items/0/frozen\" is null`},
		{"POST /v1/freezes", `{"items": [{"account": "a", "frozen": true, "frozen": false}]}`, "duplicate"},
		{"POST /v1/freezes", `{"items": [{"account": "a", "frozen": true, "Frozen": false}]}`, "unknown field"},
		{"POST /v1/freezes", `{"items": [null]}`, "is null"},
		{"POST /v1/freezes", `{}`, `\"items\" is missing`},
		{"POST /v1/bill-amounts", `{"items": [{"account": "a"}]}`, `\"amount\" is missing`},
		{"POST /v1/deposits", "{\"items\": [{\"account\": \"Ren\xe9\", \"amount\": 5, \"class\": \"cash\", \"reference\": \"r\"}]}", "UTF-8"},
		{"POST /v1/deposits", `{"items": [{"account": "a", "amount": 5, "class": "cash", "reference": "r\ud800"}]}`, "surrogate"},
		{"POST /v1/balances", "{\"items\": [\"Ren\xe8\"]}", "UTF-8"},
		{"GET /v1/accounts/Ren%E9", "", "UTF-8"},
		{"GET /v1/accounts/Ren%E9/escrow", "", "UTF-8"},
		{"PUT /v1/settings", `{"revision": 0, "price": 100}`, `\"fee\" is missing`},
		{"PUT /v1/brokers/1", "{\"zone\": \"\xe9\"}", "UTF-8"},
	} {
		method, path, _ := strings.Cut(testCase[0], " ")
		request := require(http.NewRequestWithContext(t.Context(), method, "https://"+f.cluster.Config.Brokers[0].AdminAddress+path, strings.NewReader(testCase[1])))(f)
		request.Header.Set("Authorization", "Bearer "+token)
		request.Header.Set(admin.HeaderCallID, "call")
		response, err := client.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		if body := require(io.ReadAll(response.Body))(f); response.StatusCode != http.StatusBadRequest || !strings.Contains(string(body), testCase[2]) {
			t.Errorf("%s with %q = %d %s, expected 400 with %s", testCase[0], testCase[1], response.StatusCode, body, testCase[2])
		}
		response.Body.Close()
	}
	_, err := f.admin.Deposit(f.Context(), []admin.Deposit{{Account: "Ren\xe9", Amount: 5, Class: payword.Cash, Reference: "r"}})
	f.expectCode("deposit through the client", err, protocol.CodeInvalidArgument)
	if count := f.expectBalancedAudit().AccountCount; count != 0 {
		t.Errorf("the refused requests created %d accounts", count)
	}
}
