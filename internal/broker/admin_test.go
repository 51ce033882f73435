package broker_test

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func TestAdminAPI(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1, nil)
	f.run("bulk deposits are idempotent", testBulkDeposits)
	f.run("one invalid item refuses the request", testInvalidItem)
	f.run("subjects may hold any character", testUnusualSubjects)
	f.run("roles are separate and writes are logged", testRoles)
	f.run("freeze, bill amount and chargeback", testAccountControls)
	f.run("new price and key apply only to new chains", testSettingsChange)
	f.expectBalancedAudit()
}

func testBulkDeposits(f *fixture) {
	deposits, subjects := make([]admin.Deposit, admin.MaxItemsPerRequest+1), make([]string, admin.MaxItemsPerRequest+1)
	for index := range deposits {
		subjects[index] = fmt.Sprint("bulk-", index)
		deposits[index] = admin.Deposit{Account: subjects[index], Amount: int64(index + 1), Class: payword.Promo, Reference: subjects[index]}
	}
	require(f.admin.Deposit(f.Context(), deposits))(f)
	repeats := deposits[:20]
	for index := range repeats[:10] {
		repeats[index].Account = subjects[index+100]
	}
	for index, result := range require(f.admin.Deposit(f.Context(), repeats))(f) {
		expected := admin.Result{Amount: int64(index + 1), Duplicate: true}
		if index < 10 {
			expected = admin.Result{Code: protocol.CodeConflict}
		}
		if result != expected {
			f.Errorf("repeat of reference %d has result %+v, expected %+v", index, result, expected)
		}
	}
	for index, balance := range require(f.admin.GetBalances(f.Context(), subjects))(f) {
		if balance != (protocol.Balance{Promo: int64(index + 1)}) {
			f.Fatalf("account %d has %+v, expected %d promo", index, balance, index+1)
		}
	}
}

func testInvalidItem(f *fixture) {
	_, err := f.admin.Deposit(f.Context(), []admin.Deposit{
		{Account: "valid", Amount: 5, Class: payword.Cash, Reference: "valid"}, {Account: "other", Amount: -5, Class: payword.Cash, Reference: "other"},
	})
	f.expectCode("deposit", err, protocol.CodeInvalidArgument)
	if !strings.Contains(err.Error(), "item 1: amount -5") || require(f.admin.GetAccount(f.Context(), "valid"))(f).Exists {
		f.Errorf("error is %q, expected it to name item 1 and no deposit to be applied", err)
	}
	_, err = adminclient.Call[struct{}](f.Context(), f.admin, http.MethodPost, "/v1/deposits", map[string]int{"deposit": 1})
	f.expectCode("unknown field", err, protocol.CodeMalformed)
}

func testUnusualSubjects(f *fixture) {
	for _, subject := range []string{"auth0|a/b?c#d%20 é", "..", ".", "/leading//slashes/"} {
		require(f.admin.Deposit(f.Context(), []admin.Deposit{{Account: subject, Amount: 7, Class: payword.Cash, Reference: subject}}))(f)
		if read := require(f.admin.GetAccount(f.Context(), subject))(f); read.Account != subject || read.Cash != 7 {
			f.Errorf("account %q reads as %+v, expected 7 cash", subject, read)
		}
	}
}

func testRoles(f *fixture) {
	issuer := require(f.cluster.Config.LoadAdminIssuer())(f)
	for role, expected := range map[auth.Role][3]protocol.Code{
		auth.RoleSupport:  {protocol.CodeOK, protocol.CodeForbidden, protocol.CodeForbidden},
		auth.RoleBilling:  {protocol.CodeOK, protocol.CodeOK, protocol.CodeForbidden},
		auth.RoleOperator: {protocol.CodeForbidden, protocol.CodeForbidden, protocol.CodeOK},
	} {
		token := require(issuer.IssueToken("actor-"+string(role), time.Hour, auth.Claims{Roles: []auth.Role{role}}))(f)
		client := require(adminclient.New(f.cluster.Config, token))(f)
		_, err := client.GetAccount(f.Context(), "alice")
		f.expectCode(string(role)+" reads an account", err, expected[0])
		_, err = client.Deposit(f.Context(), []admin.Deposit{{Account: "alice", Amount: 1, Class: payword.Cash, Reference: "by-" + string(role)}})
		f.expectCode(string(role)+" deposits", err, expected[1])
		_, err = client.UpdateSettings(f.Context(), func(s *admin.Settings) { s.QualityPrice++ })
		f.expectCode(string(role)+" changes the settings", err, expected[2])
	}
	loginToken := require(require(f.cluster.Config.LoadLoginIssuer())(f).IssueToken("alice", time.Hour, auth.Claims{Roles: []auth.Role{auth.RoleSupport}}))(f)
	_, err := require(adminclient.New(f.cluster.Config, loginToken))(f).GetStatus(f.Context())
	f.expectCode("login token", err, protocol.CodeUnauthenticated)
	log := string(require(os.ReadFile(f.cluster.LogPath(cluster.Broker(1))))(f))
	for _, expected := range []string{"actor-billing", string(require(op.HashReference("by-billing").MarshalText())(f)), "actor-operator"} {
		if !strings.Contains(log, expected) {
			f.Errorf("the broker's log does not mention %q", expected)
		}
	}
}

func testAccountControls(f *fixture) {
	a := f.createAccount(2)
	require(f.admin.SetBillAmounts(f.Context(), []admin.BillAmount{{Account: a.subject, Amount: 300}}))(f)
	for _, step := range []struct {
		frozen   bool
		amount   int64
		expected protocol.Code
	}{{true, 100, protocol.CodeFrozen}, {false, 301, protocol.CodeBillLimit}, {false, 300, protocol.CodeOK}} {
		require(f.admin.SetFrozen(f.Context(), []admin.Freeze{{Account: a.subject, Frozen: step.frozen}}))(f)
		a.sequence++
		request := &protocol.Spend{Session: a.session, Sequence: a.sequence, Purpose: protocol.PurposeBill, Amount: step.amount}
		if code := f.call(a.shard, a.id, request, new(protocol.Spent)); code != step.expected {
			f.Errorf("spend of %d with frozen=%t has code %v, expected %v", step.amount, step.frozen, code, step.expected)
		}
	}
	require(f.admin.ChargeBack(f.Context(), []admin.Chargeback{{Account: a.subject, Reference: a.subject}}))(f)
	expected := op.AccountState{Exists: true, Balance: protocol.Balance{Debt: 300}, BillAmount: 300, BillSpent: 300}
	if state := require(f.admin.GetAccount(f.Context(), a.subject))(f).AccountState; state != expected {
		f.Errorf("account is %+v after the chargeback, expected %+v", state, expected)
	}
}

func testSettingsChange(f *fixture) {
	payer, payee := f.createAccount(0), f.createAccount(1)
	oldChain := f.open(payer, payee)
	_, err := f.admin.UpdateSettings(f.Context(), func(s *admin.Settings) { s.Fee = s.Price })
	f.expectCode("fee equal to the price", err, protocol.CodeInvalidArgument)
	_, err = f.admin.UpdateSettings(f.Context(), func(s *admin.Settings) {
		s.PublicKeys = append(s.PublicKeys, protocol.PublicKey{ID: 9, Key: s.PublicKeys[0].Key})
	})
	f.expectCode("key that no broker has", err, protocol.CodeInvalidArgument)
	_, err = f.admin.UpdateSettings(f.Context(), func(s *admin.Settings) { s.Revision += 5 })
	f.expectCode("wrong revision", err, protocol.CodeConflict)

	// A retry can overlap its first attempt, and neither is a conflict.
	changed := require(f.admin.GetSettings(f.Context()))(f)
	changed.Price, changed.Fee = 200, 50
	var attempts sync.WaitGroup
	for range 8 {
		attempts.Go(func() {
			_, err := f.admin.UpdateSettings(f.Context(), func(s *admin.Settings) { *s = *changed })
			f.expectCode("one of several equal changes", err, protocol.CodeOK)
		})
	}
	attempts.Wait()
	keyID := require(f.admin.RotateKey(f.Context(), f.cluster.Config, 0))(f)
	newChain := f.open(payer, payee)
	if terms := newChain.commitment.Terms; terms.Price != 200 || terms.Fee != 50 || terms.KeyID != keyID || keyID == oldChain.commitment.Terms.KeyID {
		f.Errorf("new chain has terms %+v, expected price 200, fee 50 and the new key %d", terms, keyID)
	}
	f.closeChain(payee, oldChain, 10)
	f.closeChain(payee, newChain, 10)
}
