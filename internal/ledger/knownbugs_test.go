package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
)

func TestAllowanceThatReturnsThroughASecondAccountPaysNoInvoice(t *testing.T) {
	f := newOracleFixture(t)
	f.fundAccount(payer, payword.Allowance, 1e6)
	first := f.startDevice(payer)
	first.closeChain(first.openChain(payee, 10), 10)
	second := f.startDevice(payee)
	second.closeChain(second.openChain(payer, 2), 2)
	var violation error
	if paid := f.applyOperation(&op.PayInvoice{Account: payer, Reference: f.makeReference(), Amount: 1e6}).Amount; paid > 0 {
		violation = fmt.Errorf("an account that received only allowance paid %d of an invoice", paid)
	}
	testutil.ExpectBug(t, "K7", violation)
}

func TestEscrowForACrashedPayeeReturnsWithinAnHour(t *testing.T) {
	f := newOracleFixture(t)
	f.fundAccount(payer, payword.Cash, 1e6)
	f.startDevice(payer).openChain(payee, 5)
	f.serveFor(time.Hour)
	var violation error
	if escrow := f.getBalance(payer).Escrow; escrow > 0 {
		violation = fmt.Errorf("escrow is %d after an hour", escrow)
	}
	testutil.ExpectBug(t, "K12", violation)
}

// Both orders leave version 3 in the same state, and their chargebacks should take different amounts.
func TestChargebackOfADepositFromVersion3IsExactInBothOrders(t *testing.T) {
	deposit, use := billingStep{"deposit", payword.Cash, 100}, billingStep{"use", payword.Cash, 100}
	var violation error
	var states []string
	for _, steps := range [][]billingStep{{use, deposit}, {deposit, use}} {
		f := newFixture(t, 1)
		f.applyBatch(0, func(b *Batch) { b.Append(&op.Upgrade{Version: op.Version3}) })
		a := newOracleAccount(f, 0)
		a.requireStep(deposit)
		for _, step := range steps {
			if a.applyStep(step); step == use {
				a.redeemChain(a.escrowAmount(step.amount, 1), 1, true)
			} else {
				a.applyOperation(&op.Deposit{Account: a.account, Reference: op.HashReference("mistake"), Amount: step.amount, Class: step.class})
			}
		}
		f.shards[0].historyHash = newFixture(t, 1).shards[0].historyHash
		states = append(states, fmt.Sprint(hashShard(f.shards[0])))
		f.upgradeShards()
		a.requireStep(billingStep{"adjust", payword.Cash, -100})
		expected := a.applyStep(billingStep{"chargeback", payword.Cash, 0})
		a.expectReclaim(&op.ChargeBack{Account: a.account, Reference: a.references[0]}, 0, op.Reclaim{Shortfall: 100})
		if expected != 0 {
			violation = fmt.Errorf("the chargeback after %v took 0, expected %d", steps, expected)
		}
	}
	expectEqual(t, "hash of the state in the second order", states[1], states[0])
	testutil.ExpectBug(t, "K145", violation)
}

// Two accounts exchange their histories, which leaves version 3 in the same state. Only the history with debt has corrected the second deposit.
func TestChargebackAfterACorrectionAtVersion3IsExactWithAndWithoutDebt(t *testing.T) {
	var violation error
	var hashes []uint64
	for _, debtorIndex := range []int{0, 1} {
		f := newFixture(t, 1)
		f.applyBatch(0, func(b *Batch) { b.Append(&op.Upgrade{Version: op.Version3}) })
		var chargebacks []*op.ChargeBack
		for index := range 2 {
			chargebacks = append(chargebacks, correctAtVersion3(newOracleAccount(f, 0), index == debtorIndex))
		}
		f.applyBatch(0, func(b *Batch) { b.Append(&op.StartGeneration{Generation: 1}) })
		f.shards[0].historyHash = 0
		hashes = append(hashes, hashShard(f.shards[0]))
		f.upgradeShards()
		if taken := f.applyOperation(chargebacks[1-debtorIndex]).Amount; taken != 400 {
			violation = fmt.Errorf("the chargeback of a used deposit took %d, expected 400", taken)
		}
	}
	expectEqual(t, "hash of the state with exchanged histories", hashes[1], hashes[0])
	testutil.ExpectBug(t, "K215", violation)
}
