package process_test

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func TestBillingRefusesStaleAndMistypedRequests(t *testing.T) {
	t.Parallel()
	h := startCluster(t)

	h.runSubtest("quote of a closed period", func(t *testing.T, h *harness) {
		owner := h.connectDevice(h.createAccount(payword.Cash, 1000), 0)
		h.requireOutput("bill-amount "+owner.subject+" 500", true, "")
		quote := testutil.Must(owner.GetEntitlement(h.ctx))
		testutil.Must(owner.Purchase(h.ctx, quote.BuildPurchase(protocol.PurposeBill, 300)))
		h.requireOutput("period close 1", true, "")
		h.requireOutput("bill-amount "+owner.subject+" 500", true, "")
		_, err := owner.Purchase(h.ctx, quote.BuildPurchase(protocol.PurposeBill, 300))
		requireCode(t, err, protocol.CodeAlreadyPurchased)
		quote = testutil.Must(owner.GetEntitlement(h.ctx))
		spent := testutil.Must(owner.Purchase(h.ctx, quote.BuildPurchase(protocol.PurposeBill, 300)))
		testutil.RequireEqual(t, "cash after one purchase in each period", spent.Balance.Cash, 400)
	})

	h.runSubtest("quote without its period", func(t *testing.T, h *harness) {
		owner := h.connectDevice(h.createAccount(payword.Cash, 1000), 0)
		h.requireOutput("bill-amount "+owner.subject+" 500", true, "")
		testutil.Must(owner.GetEntitlement(h.ctx))
		_, err := owner.Purchase(h.ctx, protocol.Purchase{Purpose: protocol.PurposeBill, Amount: 300})
		if requireCode(t, err, protocol.CodeInvalidArgument); !strings.Contains(err.Error(), "bill_period") {
			t.Errorf("the refusal %q does not name bill_period", err)
		}
		testutil.RequireEqual(t, "cash", h.readBalance(owner).Cash, 1000)
	})

	h.runSubtest("mistyped account", func(t *testing.T, h *harness) {
		payer, payee := h.connectPair()
		h.closeRawChain(payee, h.openChain(payer, payee, 100), 100)
		invoices := filepath.Join(t.TempDir(), "invoices.csv")
		for _, testCase := range []struct{ subject, expectedOutput string }{{"mistyped", "not_found"}, {payee.subject, payee.subject}} {
			testutil.RequireNoError(t, os.WriteFile(invoices, []byte("account,amount,reference\n"+testCase.subject+",5000,invoice\n"), 0o600))
			for _, line := range []string{
				"pay-invoices " + invoices,
				"adjust " + testCase.subject + " --class allowance --amount 70 --reference adjustment --reason outage",
				"lower-allowance " + testCase.subject + " 30 --reference downgrade",
			} {
				h.requireOutput(line, testCase.subject == payee.subject, testCase.expectedOutput)
			}
		}
		testutil.RequireEqual(t, "the mistyped account exists", testutil.Must(h.admin.GetAccount(h.ctx, "mistyped")).Exists, false)
		testutil.RequireEqual(t, "balance", h.readBalance(payee), protocol.Balance{Allowance: 30, Cash: 100*earning - 5000, Earned: 100 * earning})
	})
}

// depositTwice sends each deposit in two consecutive calls until stop ends, and checks every Duplicate.
func (h *harness) depositTwice(stop context.Context, callCount *atomic.Int64) error {
	const newCount = 300
	var deposits []admin.Deposit
	for stop.Err() == nil {
		repeatCount := len(deposits)
		for range newCount {
			deposits = append(deposits, admin.Deposit{Account: rand.Text(), Amount: 1, Class: payword.Cash, Reference: "r" + rand.Text()})
		}
		results, err := h.admin.Deposit(h.ctx, deposits)
		if err != nil {
			return err
		}
		for index, result := range results {
			if expected := (admin.Result{Amount: 1, Duplicate: index < repeatCount}); result != expected {
				return fmt.Errorf("deposit %d has result %+v, expected %+v", index, result, expected)
			}
		}
		deposits = deposits[repeatCount:]
		callCount.Add(1)
	}
	return nil
}

func TestDuplicateIsExactDuringFailovers(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	running, stop := context.WithCancel(h.ctx)
	defer stop()
	callers, running := errgroup.WithContext(running)
	var callCount atomic.Int64
	for range 16 {
		callers.Go(func() error { return h.depositTwice(running, &callCount) })
	}
	waitForCalls := func() {
		target := callCount.Load() + 12
		h.waitUntil("further calls have ended", func() bool { return callCount.Load() >= target || running.Err() != nil })
	}
	for _, broker := range h.ListRole(config.RoleBroker) {
		waitForCalls()
		testutil.RequireNoError(t, h.Kill(broker))
		waitForCalls()
		testutil.RequireNoError(t, h.Restart(broker))
		testutil.RequireNoError(t, h.WaitUntilReady(h.ctx, broker))
	}
	// The replicas of a paused majority commit entries whose outcome the leader has reported as unknown.
	waitForCalls()
	for _, action := range []func(config.Identity) error{h.Pause, h.Resume} {
		for _, broker := range h.ListRole(config.RoleBroker)[:2] {
			testutil.RequireNoError(t, action(broker))
		}
		time.Sleep(2 * time.Second)
	}
	stop()
	testutil.RequireNoError(t, callers.Wait())
}

func TestStatementOfAnAccountWith300000Items(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	deposits := make([]admin.Deposit, 300_000)
	for index := range deposits {
		deposits[index] = admin.Deposit{Account: "reseller", Amount: 1, Class: payword.Cash, Reference: fmt.Sprint("order-", index)}
	}
	_, err := h.admin.Deposit(h.ctx, deposits)
	testutil.RequireNoError(t, err)
	output, err := h.runCommand("statement reseller --json")
	var statement history.Statement
	if err != nil || json.Unmarshal([]byte(output), &statement) != nil {
		t.Fatalf("statement ended with %v: %.300s", err, output)
	}
	testutil.RequireEqual(t, "totals", [2]int64{statement.OpeningTotal, statement.ClosingTotal}, [2]int64{0, 300_000})
	testutil.RequireEqual(t, "listed and omitted movements", [2]int{len(statement.Movements), statement.OmittedMovementCount}, [2]int{10_000, 290_000})
}
