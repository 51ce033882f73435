package ledger

import (
	"errors"
	"fmt"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// newAccountWithLostTokens deposits 60 of class, and uses all of it for tokens that a restore will refund.
func newAccountWithLostTokens(t *testing.T, class payword.Class) *restoredAccount {
	a := newRestoredAccount(t)
	a.sendCommand(billingStep{"deposit", class, 60})
	a.openOnShard(1, 30)
	a.settleBeforeRestore(0, 2)
	return a
}

func TestRefundedAllowanceReturnsToTheEarningsThatAChargebackTookForIt(t *testing.T) {
	a := newAccountWithLostTokens(t, payword.Allowance)
	a.sendCommand(billingStep{"earn", payword.Cash, 900})
	a.sendCommand(billingStep{"chargeback", payword.Allowance, 0})
	expectEqual(t, "refunded credit", a.reconciler.Reconcile().RefundedCredit, 60)
	a.applyOperation(&op.LowerAllowance{Account: a.account, Reference: a.makeReference()})
	a.applyOperation(&op.Adjust{Account: a.account, Reference: a.makeReference(), Class: payword.Cash, Amount: -900})
	testutil.ExpectBug(t, "K281", checkCash(a, 900))
}

// checkCash returns an error unless the cash of the account equals expected.
func checkCash(a *restoredAccount, expected int64) error {
	if cash := a.getBalance(a.account).Cash; cash != expected {
		return fmt.Errorf("cash is %d, expected %d", cash, expected)
	}
	return nil
}

func TestRefundAfterTwoPendingChargebacksReturnsToTheEarnings(t *testing.T) {
	a := newRestoredAccount(t)
	a.sendCommand(billingStep{"deposit", payword.Allowance, 60})
	a.sendCommand(billingStep{"earn", payword.Cash, 900})
	a.openOnShard(1, 30)
	cashIndex := int64(len(a.steps))
	a.sendCommand(billingStep{"deposit", payword.Cash, 60})
	a.sendCommand(billingStep{"chargeback", payword.Allowance, 0})
	a.sendCommand(billingStep{"chargeback", payword.Cash, cashIndex})
	a.settleBeforeRestore(0, 2)
	expectEqual(t, "refunded credit", a.reconciler.Reconcile().RefundedCredit, 60)
	a.applyOperation(&op.LowerAllowance{Account: a.account, Reference: a.makeReference()})
	testutil.ExpectBug(t, "K281", checkCash(a, 900))
}

func TestRefundReturnsToTheOtherClassAsFarAsThatHasPaid(t *testing.T) {
	const allowance, cash = payword.Allowance, payword.Cash
	chargeback := billingStep{"chargeback", 0, 0}
	for name, test := range map[string]struct {
		class    payword.Class
		commands []billingStep
		expected protocol.Balance
		// remainingCash is left after the chargebacks of all deposits.
		remainingCash int64
	}{
		"cash deposit":                 {allowance, []billingStep{{"deposit", cash, 100}, chargeback}, protocol.Balance{Cash: 100}, 0},
		"top-up":                       {cash, []billingStep{{"deposit", allowance, 100}, chargeback}, protocol.Balance{Allowance: 100}, 0},
		"repaid debt":                  {allowance, []billingStep{chargeback, {"earn", cash, 100}}, protocol.Balance{Cash: 100, Earned: 100}, 100},
		"partly repaid debt":           {allowance, []billingStep{chargeback, {"earn", cash, 10}}, protocol.Balance{Cash: 10, Earned: 10}, 10},
		"chargeback of the same class": {cash, []billingStep{{"deposit", allowance, 50}, {"deposit", cash, 100}, chargeback}, protocol.Balance{Allowance: 50, Cash: 100}, 0},
		"chargeback of the top-up that has paid": {
			cash, []billingStep{chargeback, {"deposit", allowance, 100}, {"chargeback", allowance, 3}, {"earn", cash, 70}}, protocol.Balance{Cash: 70, Earned: 70}, 70,
		},
	} {
		t.Run(name, func(t *testing.T) {
			a := newAccountWithLostTokens(t, test.class)
			for _, command := range test.commands {
				if command == chargeback {
					command.class = test.class
				}
				a.sendCommand(command)
			}
			a.restoreShards(nil)
			var violation error
			if balance := a.getBalance(a.account); balance != test.expected {
				violation = fmt.Errorf("the balance is %+v, expected %+v", balance, test.expected)
			}
			var audit AuditResult
			audit.checkShard(new(a.shards[0].Snapshot().Report()))
			expectEqual(t, "violations of the audit", fmt.Sprint(audit.Violations), "[]")
			a.chargeBackAllDeposits()
			if balance, expected := a.getBalance(a.account), (protocol.Balance{Cash: test.remainingCash, Earned: test.expected.Earned}); balance != expected {
				violation = errors.Join(violation, fmt.Errorf("the last balance is %+v, expected %+v", balance, expected))
			}
			if name == "chargeback of the same class" || name == "chargeback of the top-up that has paid" {
				expectEqual(t, "violation", violation, nil)
			} else {
				testutil.ExpectBug(t, "K281", violation)
			}
		})
	}
}

// expectEarningsAfterRestore opens a chain of cash after the lost tokens of allowance, and charges that allowance back.
func expectEarningsAfterRestore(t *testing.T, isCashChainLost bool) {
	a := newAccountWithLostTokens(t, payword.Allowance)
	a.sendCommand(billingStep{"earn", payword.Cash, 900})
	a.openOnShard(1, 10)
	expected := int64(880)
	if isCashChainLost {
		a.settleBeforeRestore(0, 2)
		expected = 900
	}
	a.sendCommand(billingStep{"chargeback", payword.Allowance, 0})
	a.reconciler.Reconcile()
	testutil.ExpectBug(t, "K281", checkCash(a, expected))
}

func TestRefundsOfBothClassesReturnToTheEarningsThatAChargebackTook(t *testing.T) {
	expectEarningsAfterRestore(t, true)
}

func TestRefundBesideAnOpenChainReturnsToTheEarningsThatAChargebackTook(t *testing.T) {
	expectEarningsAfterRestore(t, false)
}

func TestRefundOfAllowanceBecomesNoCashAfterTwoPendingChargebacks(t *testing.T) {
	a := newRestoredAccount(t)
	a.sendCommand(billingStep{"deposit", payword.Cash, 60})
	a.openOnShard(0, 30)
	allowanceIndex := int64(len(a.steps))
	a.sendCommand(billingStep{"deposit", payword.Allowance, 60})
	a.openOnShard(1, 30)
	a.sendCommand(billingStep{"chargeback", payword.Cash, 0})
	a.sendCommand(billingStep{"adjust", payword.Allowance, 60})
	a.sendCommand(billingStep{"chargeback", payword.Allowance, allowanceIndex})
	a.settleBeforeRestore(1, 2)
	a.settleBeforeRestore(0, 0)
	expectEqual(t, "refunded credit", a.reconciler.Reconcile().RefundedCredit, 60)
	expectEqual(t, "balance", a.getBalance(a.account), protocol.Balance{Allowance: 60})
}
