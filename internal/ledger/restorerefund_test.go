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
	testutil.ExpectBug(t, "K254", compareTotal(a, 100))

	a, chargeback = refundInRestore(t, payword.Allowance, nil, func(a *oracleAccount) { a.depositDisputable(payword.Allowance, 100) })
	a.adjustDeposits(payword.Allowance, -140)
	a.applyOperation(chargeback)
	testutil.ExpectBug(t, "K254", compareTotal(a, 0))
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
		if err := compareTotal(a, 900); isOpen {
			testutil.ExpectBug(t, "K242", err)
		} else {
			testutil.RequireNoError(t, err)
		}
	}
}
