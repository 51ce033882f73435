package ledger

import (
	"fmt"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// refundInRestore deposits 100 of class, and settles a chain of 40 whose redemption a restore then lacks. The
// optional whileOpen and afterSettlement precede the restore's refund. It returns the chargeback of the deposit.
func refundInRestore(t *testing.T, class payword.Class, whileOpen, afterSettlement func(*oracleAccount)) (*oracleAccount, *op.ChargeBack) {
	f := newFixture(t, 2)
	f.upgradeShards()
	a := &oracleAccount{device: f.startDevice(payer)}
	chargeback, terms := a.depositDisputable(class, 100), a.escrowAmount(40, 1)
	if whileOpen != nil {
		whileOpen(a)
	}
	payerShard, payeeShard := f.shards[f.findShard(payer)], f.shards[f.findShard(payee)]
	beforeRedemption, reconciler := encodeSnapshot(t, payeeShard.Snapshot()), NewReconciler(f.shards)
	f.redeemChain(terms, 1, true)
	message, _ := payeeShard.AppendSettlement(nil, payerShard.id, Cursor{})
	restoreShard(t, payeeShard, beforeRedemption)
	testutil.RequireNoError(t, reconciler.ApplyUnmatched(payerShard, func() error {
		f.applyBatch(payerShard.id, func(b *Batch) { b.Append(&op.Deliver{Message: message}) })
		return nil
	}))
	if afterSettlement != nil {
		afterSettlement(a)
	}
	expectEqual(t, "refunded credit", reconciler.Reconcile().RefundedCredit, 40)
	return a, chargeback
}

func TestChargebackChargesNoTokensThatARestoreRefunded(t *testing.T) {
	// The refund must undo the use of the first deposit, and not that of the second.
	useSecondDeposit := func(a *oracleAccount) {
		a.depositDisputable(payword.Cash, 70)
		a.tariff.QualityPrice = 1
		expectEqual(t, "code of the spend", a.spendCash(protocol.PurposeQuality, 70).Code, protocol.CodeOK)
	}
	for index, hooks := range [][2]func(*oracleAccount){{nil, nil}, {useSecondDeposit, nil}, {nil, useSecondDeposit}} {
		a, chargeback := refundInRestore(t, payword.Cash, hooks[0], hooks[1])
		a.adjustDeposits(payword.Cash, -100)
		a.applyOperation(chargeback)
		expectEqual(t, fmt.Sprint("balance in case ", index), a.getBalance(payer), protocol.Balance{})
	}
	a, chargeback := refundInRestore(t, payword.Allowance, nil, nil)
	a.depositDisputable(payword.Allowance, 100)
	a.applyOperation(chargeback)
	expectEqual(t, "balance after a top-up", a.getBalance(payer), protocol.Balance{Allowance: 100})
}

func TestChargebackChargesNoRefundedTokensThatATopUpHadReplaced(t *testing.T) {
	a, chargeback := refundInRestore(t, payword.Allowance, nil, func(a *oracleAccount) { a.depositDisputable(payword.Allowance, 100) })
	a.lowerAllowance(100)
	a.applyOperation(chargeback)
	testutil.RequireNoError(t, compareTotal(a, 100))

	a, chargeback = refundInRestore(t, payword.Allowance, nil, func(a *oracleAccount) { a.depositDisputable(payword.Allowance, 100) })
	a.adjustDeposits(payword.Allowance, -140)
	a.applyOperation(chargeback)
	testutil.RequireNoError(t, compareTotal(a, 0))
}

func TestRefundOfARestoreFindsItsUseBehindOtherRecords(t *testing.T) {
	a, chargeback := refundInRestore(t, payword.Cash, nil, func(a *oracleAccount) {
		a.depositDisputable(payword.Cash, 70)
		a.tariff.QualityPrice = 1
		expectEqual(t, "code of the spend", a.spendCash(protocol.PurposeQuality, 70).Code, protocol.CodeOK)
		a.adjustDeposits(payword.Cash, -10)
	})
	a.adjustDeposits(payword.Cash, -90)
	a.applyOperation(chargeback)
	expectEqual(t, "balance after a correction", a.getBalance(payer), protocol.Balance{})

	var second *op.ChargeBack
	a, chargeback = refundInRestore(t, payword.Allowance, func(a *oracleAccount) { second = a.depositDisputable(payword.Allowance, 120) }, nil)
	a.lowerAllowance(0)
	a.applyOperation(chargeback)
	a.applyOperation(second)
	expectEqual(t, "balance after a top-up", a.getBalance(payer), protocol.Balance{})
}

func TestRefundOfARestoreTurnsNoEarningsOfAnOpenChainIntoDeposits(t *testing.T) {
	for _, isOpen := range []bool{false, true} {
		var second payword.Terms
		// The second chain takes the other 60 of the deposit, and 40 of the earnings.
		a, _ := refundInRestore(t, payword.Cash, nil, func(a *oracleAccount) {
			// The other account is on the payer's shard, which the restore has not rolled back.
			other := makeAccountID(20)
			for number := 21; a.findShard(other) != a.findShard(payer); number++ {
				other = makeAccountID(number)
			}
			a.fundAccount(other, payword.Cash, 1e6)
			a.tariff.Price = 900
			a.redeemChain(a.startDevice(other).openChain(payer, 1), 1, true)
			a.tariff.Price = 100
			if second = a.openChain(other, 1); !isOpen {
				a.closeChain(second, 1)
			}
		})
		if isOpen {
			a.closeChain(second, 1)
		}
		a.adjustDeposits(payword.Cash, -100)
		testutil.RequireNoError(t, compareTotal(a, 900))
	}
}

// The refund raises the allowance to 140. Without the first top-up, it only cancels the unpaid tokens.
func TestRefundAboveTheLevelBelongsToTheTopUpThatPaidForTheTokens(t *testing.T) {
	for _, order := range [][2]int{{0, 1}, {1, 0}} {
		var chargebacks [2]*op.ChargeBack
		var a *oracleAccount
		a, chargebacks[0] = refundInRestore(t, payword.Allowance, nil, func(a *oracleAccount) { chargebacks[1] = a.depositDisputable(payword.Allowance, 100) })
		for step, index := range order {
			a.applyOperation(chargebacks[index])
			testutil.RequireNoError(t, compareTotal(a, []int64{100, 0}[step]))
		}
	}
}

func TestHistoryKeepsItsDepositsWhenItDropsTheUseOfARefund(t *testing.T) {
	a, first := refundInRestore(t, payword.Allowance, nil, func(a *oracleAccount) { a.depositDisputable(payword.Allowance, 100) })
	a.applyOperation(first)
	a.now = a.now.Add(2 * DefaultPolicy().DisputeWindow)
	for range minBillingRecordCount {
		a.addSteps(1)
		row := &accountRow{key: a.account}
		history := a.shards[a.findShard(a.account)].loadBillingHistory(row, payword.Allowance, 0)
		expectEqual(t, "replayed deposits", history.replayRecords().deposits, a.getBalance(a.account).Allowance)
	}
}

// The second top-up counts the open chain, so its tokens follow that record. The use before it belongs to the first top-up.
func TestRefundOfARestoreUndoesTheUseBehindTheTopUpThatCountedIt(t *testing.T) {
	a, first := refundInRestore(t, payword.Allowance, func(a *oracleAccount) {
		a.tariff.Price = 30
		a.redeemChain(a.openChain(makeAccountID(20+int(a.findShard(payer))), 1), 1, true)
		// The correction starts a timeline, which then has the top-up.
		a.adjustDeposits(payword.Cash, -1)
		a.depositDisputable(payword.Allowance, 100)
	}, nil)
	a.depositDisputable(payword.Allowance, 100)
	a.expectReclaim(first, 30, op.Reclaim{})
	testutil.RequireNoError(t, compareTotal(a, 70))
}

func TestRefundOfARestoreRepaysDebtBeforeItReturnsEarnings(t *testing.T) {
	a := newRestoredAccount(t)
	a.sendCommand(billingStep{"deposit", payword.Cash, 60})
	a.openOnShard(1, 30)
	a.settleBeforeRestore(0, 2)
	a.sendCommand(billingStep{"chargeback", payword.Cash, 0})
	a.sendCommand(billingStep{"earn", payword.Cash, 10})
	a.reconciler.Reconcile()
	invoice := &op.PayInvoice{Account: a.account, Reference: a.makeReference(), Amount: 100}
	expectEqual(t, "invoiced amount", a.applyOperation(invoice).Amount, 10)
}

// The correction had reported nothing pending, so it may take no more.
func TestCorrectionThatHasEndedKeepsItsShortfallAfterARestore(t *testing.T) {
	var correction *op.Adjust
	a, _ := refundInRestore(t, payword.Cash, nil, func(a *oracleAccount) {
		correction = &op.Adjust{Account: a.account, Reference: a.makeReference(), Class: payword.Cash, Amount: -100}
		a.expectReclaim(correction, -60, op.Reclaim{Shortfall: 40})
	})
	a.expectReclaim(correction, -60, op.Reclaim{Shortfall: 40})
	a.expectReclaim(&op.Adjust{Account: a.account, Reference: a.makeReference(), Class: payword.Cash, Amount: -40}, -40, op.Reclaim{})
}

// The top-up has not counted the chain, which the correction awaited, so the tokens precede its record.
func TestRefundOfARestoreFindsItsUseBeforeATopUpThatWasChargedBack(t *testing.T) {
	a := newRestoredAccount(t)
	a.sendCommand(billingStep{"deposit", payword.Allowance, 40})
	a.openOnShard(1, 10)
	a.sendCommand(billingStep{"adjust", payword.Allowance, -80})
	a.sendCommand(billingStep{"deposit", payword.Allowance, 100})
	a.sendCommand(billingStep{"chargeback", payword.Allowance, 3})
	a.settleBeforeRestore(0, 2)
	a.restoreShards(nil)
	a.credited += a.applyOperation(&op.Adjust{Account: a.account, Reference: a.makeReference(), Class: payword.Allowance, Amount: -100}).Amount
	a.chargeBackAllDeposits()
}

func TestSecondRefundOfARestoreRaisesNoChargebackAboveItsPendingAmount(t *testing.T) {
	const class = payword.Cash
	a := newRestoredAccount(t)
	a.sendCommand(billingStep{"earn", class, 80})
	a.sendCommand(billingStep{"adjust", class, -30})
	a.openOnShard(0, 5)
	a.sendCommand(billingStep{"deposit", class, 20})
	a.openOnShard(1, 40)
	a.sendCommand(billingStep{"chargeback", class, 3})
	a.settleBeforeRestore(1, 1)
	a.sendCommand(billingStep{"adjust", class, -10})
	a.sendCommand(billingStep{"deposit", class, 40})
	a.openOnShard(1, 30)
	a.sendCommand(billingStep{"deposit", class, 50})
	a.sendCommand(billingStep{"adjust", class, -30})
	a.sendCommand(billingStep{"chargeback", class, 9})
	a.openOnShard(0, 10)
	a.sendCommand(billingStep{"deposit", class, 90})
	a.sendCommand(billingStep{"deposit", class, 50})
	a.openOnShard(0, 30)
	a.settleBeforeRestore(1, 2)
	a.reconciler.Reconcile()
	for _, chain := range a.chains {
		a.redeemChain(chain.terms, 0, true)
		a.drainOutboxes()
	}
	a.chargeBackAllDeposits()
}

func TestChargebacksChargeNoRefundedTokensThatSpanSeveralLevels(t *testing.T) {
	const class = payword.Allowance
	a := newRestoredAccount(t)
	a.sendCommand(billingStep{"deposit", class, 80})
	a.openOnShard(0, 40)
	a.settleBeforeRestore(0, 1)
	a.openOnShard(1, 15)
	a.sendCommand(billingStep{"deposit", class, 110})
	a.openOnShard(0, 40)
	a.sendCommand(billingStep{"lower", class, 30})
	a.sendCommand(billingStep{"deposit", class, 100})
	a.openOnShard(1, 35)
	a.settleBeforeRestore(1, 1)
	a.sendCommand(billingStep{"deposit", class, 20})
	a.sendCommand(billingStep{"deposit", class, 80})
	a.settleBeforeRestore(1, 1)
	a.sendCommand(billingStep{"deposit", class, 40})
	a.settleBeforeRestore(0, 2)
	a.restoreShards(nil)
	a.applyOperation(&op.Adjust{Account: a.account, Reference: a.makeReference(), Class: class, Amount: -200})
	for _, command := range a.listChargebacks() {
		a.applyOperation(&op.ChargeBack{Account: a.account, Reference: a.references[int(command.amount)]})
	}
	var violation error
	if debt := a.getBalance(a.account).Debt; debt > 80 {
		violation = fmt.Errorf("the debt is %d, expected the 80 of the tokens that were paid", debt)
	}
	testutil.ExpectBug(t, "K284", violation)
}
