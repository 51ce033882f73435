package ledger

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func TestChargebackIsExactAfterManyTopUpsAndCorrections(t *testing.T) {
	a := newOracleAccount(newOracleFixture(t), 0)
	a.requireStep(billingStep{"deposit", payword.Allowance, 100})
	a.requireStep(billingStep{"deposit", payword.Cash, 5000})
	a.requireStep(billingStep{"adjust", payword.Cash, -5000})
	for range 300 {
		a.requireStep(billingStep{"deposit", payword.Allowance, 100})
		a.requireStep(billingStep{"use", payword.Allowance, 100})
		a.requireStep(billingStep{"adjust", payword.Cash, -1})
	}
	a.requireStep(billingStep{"chargeback", payword.Allowance, 0})
	a.requireStep(billingStep{"chargeback", payword.Cash, 1})
	expectEqual(t, "debt", a.getBalance(a.account).Debt, 0)
}

func TestChargebackOfADroppedRecordTakesLessAndReportsTheRest(t *testing.T) {
	const monthCount = 24
	// An allowance of 100 is used in full in the first month, and then by use in each month.
	for use, expected := range map[int64]op.Reclaim{100: {}, 99: {Shortfall: 16}, 30: {Shortfall: 100}} {
		a := newOracleAccount(newOracleFixture(t), 0)
		for month := range monthCount {
			a.requireStep(billingStep{"deposit", payword.Allowance, 100})
			a.requireStep(billingStep{"use", payword.Allowance, max(use, 100-100*int64(month))})
			a.now = a.now.Add(30 * 24 * time.Hour)
			restoreShard(t, a.shards[0], encodeSnapshot(t, a.shards[0].Snapshot()))
		}
		expectEqual(t, "stored records", a.shards[0].billingRecords.rowCount, minBillingRecordCount)
		a.requireStep(billingStep{"chargeback", payword.Allowance, 2 * (monthCount - minBillingRecordCount)})
		a.expectReclaim(&op.ChargeBack{Account: a.account, Reference: a.references[0]}, 100-expected.Shortfall, expected)
		expectEqual(t, "shortfall in the totals", a.expectBalanced().Totals.Shortfall, expected.Shortfall)
	}
}

func TestChargebackOfADepositFromVersion3(t *testing.T) {
	step := func(name string, amount int64) billingStep { return billingStep{name, payword.Allowance, amount} }
	topUp, use := step("deposit", 100), step("use", 100)
	// The first step is charged back. The upgrade comes between the two lists.
	for name, testCase := range map[string]struct {
		before, after    []billingStep
		taken, shortfall int64
	}{
		"unused":                        {[]billingStep{topUp}, nil, 100, 0},
		"cancelled later":               {[]billingStep{topUp}, []billingStep{step("use", 30), step("lower", 0)}, 30, 0},
		"renewed later":                 {[]billingStep{topUp, step("use", 30)}, []billingStep{topUp}, 30, 0},
		"next month is cancelled later": {[]billingStep{topUp, use, topUp}, []billingStep{step("lower", 0)}, 100, 0},
		"downgraded at the renewal":     {[]billingStep{topUp, step("deposit", 50), step("lower", 50)}, nil, 0, 50},
		"five top-ups":                  {[]billingStep{topUp, topUp, use, topUp, use, topUp, use, topUp, use, topUp}, nil, 0, 100},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			f.applyBatch(0, func(b *Batch) { b.Append(&op.Upgrade{Version: op.Version3}) })
			a := newOracleAccount(f, 0)
			for _, steps := range [][]billingStep{testCase.before, testCase.after} {
				for _, next := range steps {
					a.requireStep(next)
				}
				f.upgradeShards()
			}
			a.expectReclaim(&op.ChargeBack{Account: a.account, Reference: a.references[0]}, testCase.taken, op.Reclaim{Shortfall: testCase.shortfall})
			expectEqual(t, "amount of the oracle", a.applyStep(step("chargeback", 0)), testCase.taken)
		})
	}
}

func TestChargebackAwaitsTheTokensThatACancellationCannotTake(t *testing.T) {
	d := newEarningDevice(t, payword.Cash)
	chargeback := d.depositDisputable(payword.Allowance, 100_000)
	terms := d.openChain(payee, 100)
	d.lowerAllowance(0)
	d.expectReclaim(chargeback, 0, op.Reclaim{Pending: 10_000})
	d.closeChain(terms, 30)
	d.expectReclaim(chargeback, 3000, op.Reclaim{})
}

func TestAllowanceAfterAChargebackOfEscrowedCashStaysAllowance(t *testing.T) {
	for tokenCount := range uint16(3) {
		a := newOracleAccount(newOracleFixture(t), 0)
		chargeback, terms := a.depositDisputable(payword.Cash, 100), a.escrowAmount(50, 2)
		a.expectReclaim(chargeback, 0, op.Reclaim{Pending: 100})
		a.fundAccount(a.account, payword.Allowance, 100)
		a.redeemChain(terms, tokenCount, true)
		a.expectReclaim(chargeback, 100, op.Reclaim{})
		expectEqual(t, "balance", a.getBalance(a.account), protocol.Balance{Allowance: 100 - 50*int64(tokenCount)})
	}
}

func TestRefundOfCashThatVersion3ChargedBackIsNeitherDepositNorEarnings(t *testing.T) {
	f := newFixture(t, 1)
	f.applyBatch(0, func(b *Batch) { b.Append(&op.Upgrade{Version: op.Version3}) })
	a := newOracleAccount(f, 0)
	a.sendStep(billingStep{"deposit", payword.Cash, 100})
	terms := a.escrowAmount(100, 1)
	a.sendStep(billingStep{"chargeback", payword.Cash, 0})
	f.upgradeShards()
	a.adjustDeposits(payword.Cash, -100)
	a.fundAccount(a.account, payword.Allowance, 100)
	a.redeemChain(terms, 0, true)
	a.adjustDeposits(payword.Cash, -100)
	a.applyOperation(&op.PayInvoice{Account: a.account, Reference: a.makeReference(), Amount: 100})
	expectEqual(t, "balance", a.getBalance(a.account), protocol.Balance{Allowance: 100})
}

func TestLaterChainsNeitherUseNorDelayAWaitingLot(t *testing.T) {
	for name, class := range map[string]payword.Class{"correction": payword.Cash, "expiry": payword.Promo} {
		t.Run(name, func(t *testing.T) {
			a := newOracleAccount(newOracleFixture(t), 0)
			var waiting payword.Terms
			if class == payword.Cash {
				a = newOracleAccount(a.fixture, 900)
				a.fundAccount(a.account, class, 90)
				waiting = a.escrowAmount(90, 1)
				a.adjustDeposits(class, -90)
			} else {
				a.fundAccount(a.account, class, 900)
				a.applyOperation(&op.DepositExpiring{Account: a.account, Reference: a.makeReference(), Amount: 90, ExpiresAt: a.now.Unix() + 1})
				waiting, a.now = a.escrowAmount(90, 1), a.now.Add(time.Second)
				a.expirePromo()
			}
			a.redeemChain(a.escrowAmount(90, 1), 1, true)
			open := a.escrowAmount(100, 1)
			restoreShard(t, a.shards[0], encodeSnapshot(t, a.shards[0].Snapshot()))
			a.redeemChain(waiting, 0, true)
			balance := a.getBalance(a.account)
			expectEqual(t, "available credit while a later chain is open", *selectClass(&balance, class), 710)
			a.redeemChain(open, 0, true)
			expectEqual(t, "shortfall", a.expectBalanced().Totals.Shortfall, 0)
		})
	}
}

func TestCancelledMonthsOfVersion3AreNotChargedBack(t *testing.T) {
	f := newFixture(t, 1)
	f.applyBatch(0, func(b *Batch) { b.Append(&op.Upgrade{Version: op.Version3}) })
	d := f.startDevice(payer)
	january, february := d.depositDisputable(payword.Allowance, 100), d.depositDisputable(payword.Allowance, 100)
	d.lowerAllowance(0)
	f.upgradeShards()
	d.applyOperation(january)
	d.applyOperation(february)
	expectEqual(t, "balance", d.getBalance(payer), protocol.Balance{})
}

func TestDepositThatRepaysDebtLetsNoWaitingCorrectionTakeEarnings(t *testing.T) {
	a := newOracleAccount(newOracleFixture(t), 0)
	for _, step := range []billingStep{{"deposit", payword.Cash, 50}, {"use", payword.Cash, 50}, {"adjust", payword.Cash, 100}} {
		a.sendStep(step)
	}
	terms := a.escrowAmount(100, 1)
	for _, step := range []billingStep{{"adjust", payword.Cash, -100}, {"chargeback", payword.Cash, 0}, {"adjust", payword.Cash, 50}} {
		a.sendStep(step)
	}
	source := newOracleAccount(a.fixture, 70)
	a.redeemChain(source.openChain(a.account, 1), 1, true)
	a.redeemChain(terms, 1, true)
	expectEqual(t, "balance", a.getBalance(a.account), protocol.Balance{Cash: 70, Earned: 70})
}

func TestAwaitedUseIsBookedUnderTheChargebackOfItsDeposit(t *testing.T) {
	for _, isJanuaryFirst := range []bool{false, true} {
		a := newOracleAccount(newOracleFixture(t), 0)
		january := a.depositDisputable(payword.Cash, 50)
		a.sendStep(billingStep{"use", payword.Cash, 50})
		february := a.depositDisputable(payword.Cash, 300)
		terms := a.escrowAmount(300, 1)
		if a.adjustDeposits(payword.Cash, -300); isJanuaryFirst {
			a.applyOperation(january)
		}
		a.expectReclaim(february, 0, op.Reclaim{Pending: 300})
		a.expectReclaim(january, 50, op.Reclaim{})
		a.expectReclaim(february, 0, op.Reclaim{Pending: 300})
		a.redeemChain(terms, 1, true)
		a.expectReclaim(january, 50, op.Reclaim{})
		a.expectReclaim(february, 300, op.Reclaim{})
	}
}

func TestChargebackOfCashInEscrowTakesAllowanceOnlyForRedeemedTokens(t *testing.T) {
	for tokenCount := range uint16(3) {
		a := newOracleAccount(newOracleFixture(t), 0)
		chargeback, terms := a.depositDisputable(payword.Cash, 100), a.escrowAmount(50, 2)
		a.fundAccount(a.account, payword.Allowance, 100)
		a.expectReclaim(chargeback, 0, op.Reclaim{Pending: 100})
		a.redeemChain(terms, tokenCount, true)
		a.expectReclaim(chargeback, 100, op.Reclaim{})
		expectEqual(t, "balance", a.getBalance(a.account), protocol.Balance{Allowance: 100 - 50*int64(tokenCount)})
	}
}

func TestChargebackOfAnEarlierDepositReportsWhatALaterCorrectionMayHide(t *testing.T) {
	f := newFixture(t, 1)
	f.applyBatch(0, func(b *Batch) { b.Append(&op.Upgrade{Version: op.Version3}) })
	d := f.startDevice(payer)
	chargeback := d.depositDisputable(payword.Cash, 5000)
	expectEqual(t, "code of the spend", d.spendCash(protocol.PurposeQuality, 5000).Code, protocol.CodeOK)
	d.fundAccount(payer, payword.Cash, 5000)
	d.upgradeShards()
	d.adjustDeposits(payword.Cash, -5000)
	d.expectReclaim(chargeback, 0, op.Reclaim{Shortfall: 5000})
}

func TestInvoiceLeavesEarningsThatMayHavePaidWhileACorrectionWaits(t *testing.T) {
	a := newOracleAccount(newOracleFixture(t), 5000)
	a.fundAccount(a.account, payword.Cash, 10000)
	refunded, used := a.escrowAmount(2500, 2), a.escrowAmount(2500, 2)
	correction := &op.Adjust{Account: a.account, Reference: a.makeReference(), Class: payword.Cash, Amount: -5000}
	a.expectReclaim(correction, 0, op.Reclaim{Pending: 5000})
	expectEqual(t, "code of the spend", a.spendCash(protocol.PurposeQuality, 5000).Code, protocol.CodeOK)
	a.closeChain(refunded, 0)
	expectEqual(t, "paid amount", a.applyOperation(&op.PayInvoice{Account: a.account, Reference: a.makeReference(), Amount: 5000}).Amount, 0)
	a.closeChain(used, 2)
	a.expectReclaim(correction, -5000, op.Reclaim{})
}

func TestChargebackAwaitsEarningsInEscrow(t *testing.T) {
	for tokenCount := range uint16(3) {
		a := newOracleAccount(newOracleFixture(t), 100)
		chargeback := a.depositDisputable(payword.Cash, 100)
		a.sendStep(billingStep{"use", payword.Cash, 100})
		terms := a.escrowAmount(50, 2)
		a.expectReclaim(chargeback, 0, op.Reclaim{Pending: 100})
		a.fundAccount(a.account, payword.Cash, 100)
		a.redeemChain(terms, tokenCount, true)
		correction, used := &op.Adjust{Account: a.account, Reference: a.makeReference(), Class: payword.Cash, Amount: -100}, 50*int64(tokenCount)
		a.expectReclaim(correction, used-100, op.Reclaim{Shortfall: used})
		expectEqual(t, "balance", a.getBalance(a.account), protocol.Balance{Earned: 100})
	}
}

func TestWaitingCorrectionTakesNoEarningsThatAChargebackNeeds(t *testing.T) {
	a := newOracleAccount(newOracleFixture(t), 100)
	chargeback := a.depositDisputable(payword.Cash, 100)
	a.sendStep(billingStep{"use", payword.Cash, 100})
	a.fundAccount(a.account, payword.Cash, 100)
	used := a.escrowAmount(100, 1)
	a.adjustDeposits(payword.Cash, -100)
	refunded := a.escrowAmount(100, 1)
	a.applyOperation(chargeback)
	a.redeemChain(refunded, 0, true)
	a.redeemChain(used, 1, true)
	expectEqual(t, "balance", a.getBalance(a.account), protocol.Balance{Earned: 100})
}

func TestCorrectionAfterADebtorsTopUpIsNotChargedBackAgain(t *testing.T) {
	a := newOracleAccount(newOracleFixture(t), 0)
	cash := a.depositDisputable(payword.Cash, 100)
	a.sendStep(billingStep{"use", payword.Cash, 100})
	first, terms := a.depositDisputable(payword.Allowance, 50), a.escrowAmount(50, 1)
	a.applyOperation(cash)
	second := a.depositDisputable(payword.Allowance, 30)
	a.adjustDeposits(payword.Allowance, -10)
	a.redeemChain(terms, 0, true)
	a.applyOperation(first)
	a.applyOperation(second)
	expectEqual(t, "balance", a.getBalance(a.account), protocol.Balance{Debt: 100})
}
