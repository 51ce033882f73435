package minting_test

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// sendRequest repeats request while its outcome is unknown, as it is after an election.
func (f *fixture) sendRequest(sender *router.Router, adminToken string, request protocol.Message) protocol.Code {
	for {
		reply := sender.CallAll(router.WithAdminToken(f.ctx, adminToken), []router.Request{{Message: request}})[0]
		if reply.Type() != protocol.TypeError {
			return protocol.CodeOK
		}
		if code := reply.Decode(request).Reason; code != protocol.CodeUnknown {
			return code
		}
		testutil.RequireNoError(f.t, f.ctx.Err())
	}
}

func TestBrokersDenyEveryOperationByDefault(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.Options{})
	allRoles, brokerIdentity := []auth.Role{auth.RoleBilling, auth.RoleOperator}, cluster.Broker(1)
	privileged, reports := f.connectRouter(brokerIdentity, wire.HelloPrivileged), f.connectRouter(brokerIdentity, wire.HelloReports)
	validToken := f.issueAdminToken(allRoles...)

	deposit := &op.Request{Operator: forgedOperator, Operation: &op.Deposit{Account: f.deriveAccountID("alice"), Reference: op.Reference{1}, Amount: 5, Class: payword.Cash}}
	testutil.RequireEqual(t, "code of an authorized deposit", f.sendRequest(privileged, validToken, deposit), protocol.CodeOK)
	if statement := string(testutil.Must(f.runCommand("statement", "alice"))); !strings.Contains(statement, `operator "tester"`) {
		t.Errorf("the statement does not name the token's subject:\n%s", statement)
	}

	// The token of these concurrent repeats must not authorize any other request of their router.
	repeating, stopRepeating := context.WithCancel(f.ctx)
	var repeater sync.WaitGroup
	defer repeater.Wait()
	defer stopRepeating()
	repeater.Go(func() {
		for repeating.Err() == nil {
			privileged.CallAll(router.WithAdminToken(repeating, validToken), slices.Repeat([]router.Request{{Message: deposit}}, 1000))
		}
	})

	withoutToken := []string{"deliver", "get_account", "get_metadata", "get_entry_count", "get_write_outcome"}
	for name, testCase := range map[string]struct {
		sender    *router.Router
		token     string
		permitted []string
	}{
		"gateway":               {f.connectRouter(gatewayIdentity, wire.HelloPrivileged), validToken, nil},
		"undeclared connection": {f.connectRouter(brokerIdentity, 0), validToken, nil},
		"report connection":     {reports, validToken, []string{"report_deliveries", "report_playback"}},
		"no token":              {privileged, "", withoutToken},
		"login token":           {privileged, f.issueLoginToken("tester", allRoles...), withoutToken},
		"support token":         {privileged, f.issueAdminToken(auth.RoleSupport), withoutToken},
		"operator token":        {privileged, f.issueAdminToken(auth.RoleOperator), append([]string{"set_metadata", "decide_write"}, withoutToken...)},
	} {
		for definition := range op.ListDefinitions() {
			operation := definition.New()
			if change, isChange := operation.(*op.SetMetadata); isChange {
				change.ExpectedVersion = 1000 // The conflict keeps the settings.
			}
			code := f.sendRequest(testCase.sender, testCase.token, &op.Request{Operation: operation})
			isDenied := code == protocol.CodeForbidden || name == "login token" && code == protocol.CodeUnavailable
			if isPermitted := slices.Contains(testCase.permitted, definition.Name); isDenied == isPermitted {
				t.Errorf("%s: operation %s has code %v, expected permitted = %t", name, definition.Name, code, isPermitted)
			}
		}
	}
	for _, sender := range []*router.Router{privileged, reports} {
		testutil.RequireEqual(t, "code of a viewer's request from a broker", f.sendRequest(sender, validToken, &protocol.StartSession{}), protocol.CodeForbidden)
	}
}
