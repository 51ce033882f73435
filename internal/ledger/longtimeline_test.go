package ledger

import (
	"runtime"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
)

// addSteps adds count deposits of allowance to the account's timeline.
func (a *oracleAccount) addSteps(count int) {
	for range count {
		a.applyOperation(&op.Adjust{Account: a.account, Reference: a.makeReference(), Class: payword.Allowance, Amount: 1})
	}
}

func TestLongTimelineUsesEarningsAndCorrectedDepositsOnce(t *testing.T) {
	for tokenCount := range uint16(3) {
		a := newOracleAccount(newOracleFixture(t), 900)
		terms := a.escrowAmount(450, 2)
		chargeback := a.depositDisputable(payword.Cash, 900)
		a.addSteps(maxTimelineLength - 2)
		a.adjustDeposits(payword.Cash, -900)
		a.fundAccount(a.account, payword.Cash, 1000)
		a.fundAccount(a.account, payword.Cash, 1000)
		invoice := &op.PayInvoice{Account: a.account, Reference: a.makeReference(), Amount: 5000}
		expectEqual(t, "invoiced amount with the open chain", a.applyOperation(invoice).Amount, 0)
		a.redeemChain(terms, tokenCount, true)
		a.expectReclaim(chargeback, 0, op.Reclaim{})
		invoice.Reference = a.makeReference()
		expectEqual(t, "invoiced amount", a.applyOperation(invoice).Amount, 900-450*int64(tokenCount))
		expectEqual(t, "cash", a.getBalance(a.account).Cash, 2000)
		a.expectBalanced()
	}
}

func TestLongTimelineUsesNoGiftThatHasExpired(t *testing.T) {
	a := newOracleAccount(newOracleFixture(t), 0)
	a.fundAccount(a.account, payword.Promo, 900)
	terms := a.escrowAmount(900, 1)
	a.depositGifts(1, 900)
	a.addSteps(maxTimelineLength - 2)
	a.now = a.now.Add(time.Second)
	a.expirePromo()
	a.addSteps(2)
	source := newOracleAccount(a.fixture, 0)
	a.fundAccount(source.account, payword.Promo, 500)
	a.tariff.Price = 500
	a.redeemChain(source.openChain(a.account, 1), 1, true)
	a.redeemChain(terms, 1, true)
	a.adjustDeposits(payword.Promo, -500)
	expectEqual(t, "expired promo", a.expectBalanced().Totals.PromoExpired, 900)
	expectEqual(t, "earned promo after a correction", a.getBalance(a.account).Promo, 500)
}

// depositGifts deposits count gifts of amount, which expire in a second.
func (a *oracleAccount) depositGifts(count int, amount int64) {
	for range count {
		a.applyOperation(&op.DepositExpiring{Account: a.account, Reference: a.makeReference(), Amount: amount, ExpiresAt: a.now.Unix() + 1})
	}
}

// measureAllocatedBytes counts the whole process, so its test must not be parallel.
func measureAllocatedBytes(run func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// Each replay of a timeline copies the gifts, so the allocated bytes count the replays.
func TestManyExpiriesOfAnAccountReplayItsTimelineOnce(t *testing.T) {
	const giftCount, maxBytesPerGift = 2000, 8192
	a := newOracleAccount(newOracleFixture(t), 0)
	a.depositGifts(giftCount, 10)
	a.escrowAmount(25, 1)
	a.now = a.now.Add(time.Second)
	if size := measureAllocatedBytes(a.expirePromo) / giftCount; size > maxBytesPerGift {
		t.Errorf("the expiry allocated %d bytes for each gift, expected at most %d", size, maxBytesPerGift)
	}
	expectEqual(t, "available promo", a.getBalance(a.account).Promo, 0)
}

// A deposit copies each page of lots that it visits while a snapshot shares them, so the allocated bytes count the visits.
func TestCostOfAnExpiringDepositIsIndependentOfTheAccountsGifts(t *testing.T) {
	a := newOracleAccount(newOracleFixture(t), 0)
	a.depositGifts(8000, 10)
	measureDeposit := func(account *oracleAccount) uint64 {
		snapshot := a.shards[0].Snapshot()
		defer encodeSnapshot(t, snapshot)
		return measureAllocatedBytes(func() { account.depositGifts(1, 10) })
	}
	if size, baseline := measureDeposit(a), measureDeposit(newOracleAccount(a.fixture, 0)); size > baseline+200_000 {
		t.Errorf("a deposit allocated %d bytes after 8000 gifts, and %d for a new account", size, baseline)
	}
}

// Of the 48 in the chain, the first lowering leaves 18 uncounted, and the second top-up counts 30, of which the last lowering counts 10.
func TestChainThatSpansSeveralLevelsMatchesTheOracleWithItsTokensSplit(t *testing.T) {
	const class = payword.Allowance
	a, expected := newOracleAccount(newOracleFixture(t), 50), oracle{isOmitted: map[int]bool{}, earnings: 50}
	for _, step := range []billingStep{{"deposit", class, 120}, {"use", class, 70}, {"deposit", class, 10}} {
		a.sendStep(step)
		expected.applyStep(step)
	}
	terms := a.escrowAmount(12, 4)
	for _, step := range []billingStep{{"use", class, 18}, {"lower", class, 30}, {"deposit", class, 30}, {"use", class, 20}, {"lower", class, 10}, {"use", class, 10}} {
		if expected.applyStep(step); step.name != "use" {
			a.sendStep(step)
		}
	}
	a.redeemChain(terms, 4, true)
	a.sendStep(billingStep{"chargeback", class, 0})
	expected.applyStep(billingStep{"chargeback", class, 0})
	testutil.RequireNoError(t, compareTotal(a, computeTotal(expected.computeBalance())))
}

func TestLongTimelineRaisesNoChargebackThatHasEnded(t *testing.T) {
	a := newOracleAccount(newOracleFixture(t), 0)
	a.fundAccount(a.account, payword.Cash, 400)
	terms := a.escrowAmount(400, 1)
	chargeback := a.depositDisputable(payword.Cash, 400)
	a.adjustDeposits(payword.Cash, -800)
	expectEqual(t, "amount of the chargeback", a.applyOperation(chargeback).Amount, 0)
	for range maxTimelineLength {
		a.fundAccount(a.account, payword.Promo, 1)
	}
	a.redeemChain(terms, 1, true)
	a.drainOutboxes()
	expectEqual(t, "debt", a.getBalance(a.account).Debt, 0)
	a.expectReclaim(chargeback, 0, op.Reclaim{})
}

// The correction keeps its part of the allowance, so the replay of the second chargeback finds more than it has announced.
func TestLongTimelineHoldsAChargebackToItsPendingAmount(t *testing.T) {
	const allowance = payword.Allowance
	for keptCount := range 6 {
		a := newHistoryAccount(newOracleFixture(t))
		for _, command := range []billingStep{
			{"deposit", payword.Cash, 160}, {"deposit", allowance, 100}, {"open", 0, 15}, {"open", 0, 15}, {"adjust", allowance, -50}, {"deposit", allowance, 90},
			{"chargeback", allowance, 1}, {"open", 0, 20}, {"lower", allowance, 10}, {"chargeback", allowance, 5},
		} {
			a.sendCommand(command)
		}
		for range maxTimelineLength - keptCount {
			a.fundAccount(a.account, payword.Promo, 1)
		}
		for index, tokenCount := range []uint16{1, 0, 1} {
			a.redeemChain(a.chains[index].terms, tokenCount, true)
		}
		if amount := a.applyOperation(a.reclaims[9]).Amount; amount > a.ranges[9][1] {
			t.Errorf("the chargeback took %d, expected at most %d", amount, a.ranges[9][1])
		}
	}
}

// The paid deposit has funded the chain. The ledger no longer knows that, so it reports the tokens as shortfall.
func TestChargebackAfterALongTimelineChargesNoTokensOfAnotherDeposit(t *testing.T) {
	a := newOracleAccount(newOracleFixture(t), 0)
	a.fundAccount(a.account, payword.Cash, 400)
	terms := a.escrowAmount(400, 1)
	chargeback := a.depositDisputable(payword.Cash, 400)
	a.adjustDeposits(payword.Cash, -800)
	a.addSteps(maxTimelineLength)
	a.redeemChain(terms, 1, true)
	a.expectReclaim(chargeback, 0, op.Reclaim{Shortfall: 400})
	testutil.RequireNoError(t, compareTotal(a, maxTimelineLength))
}

// The chain holds earnings. Once it has moved behind the deposits, the replay gives the correction what the first chargeback has taken.
func TestLongTimelineTakesNoDepositTwiceInTwoChargebacks(t *testing.T) {
	a := newOracleAccount(newOracleFixture(t), 100)
	terms := a.escrowAmount(80, 1)
	first, second := a.depositDisputable(payword.Cash, 100), a.depositDisputable(payword.Cash, 10)
	a.adjustDeposits(payword.Cash, -90)
	a.expectReclaim(second, 10, op.Reclaim{})
	a.addSteps(maxTimelineLength)
	a.redeemChain(terms, 1, true)
	a.applyOperation(first)
	testutil.RequireNoError(t, compareTotal(a, maxTimelineLength+100-80))
}

// Each replay of a timeline loads the billing history, so the allocated bytes count the replays.
func TestManyChargebacksWithAnOpenChainBoundTheWorkOfARedemption(t *testing.T) {
	const depositCount, amount, claimCount = 1000, 10, 64
	a := newOracleAccount(newOracleFixture(t), 0)
	var chargebacks []*op.ChargeBack
	for range depositCount {
		chargebacks = append(chargebacks, a.depositDisputable(payword.Cash, amount))
	}
	terms := a.escrowAmount(25, 4)
	for _, chargeback := range chargebacks {
		a.applyOperation(chargeback)
	}
	if count := len(a.shards[0].timelines[a.account].steps) - 1; count*depositCount > maxReplayedRecordCount {
		t.Errorf("the timeline has %d chargebacks of %d records each, expected at most %d records in all", count, depositCount, maxReplayedRecordCount)
	}
	source := newOracleAccount(a.fixture, 0)
	a.fundAccount(source.account, payword.Cash, 1e6)
	a.tariff.Price = 1
	earning := source.openChain(a.account, 2*claimCount)
	redemptions := make([]payword.Redemption, claimCount)
	for index := range redemptions {
		redemptions[index] = payword.Redemption{Terms: earning, Index: uint16(index) + 2}
	}
	baseline := measureAllocatedBytes(func() { a.redeemChain(earning, 1, false) })
	if size := measureAllocatedBytes(func() { a.applyBatch(0, func(b *Batch) { b.Redeem(a.account, redemptions) }) }); size > 4*baseline {
		t.Errorf("%d claims allocated %d bytes, expected at most 4 times the %d of one claim", claimCount, size, baseline)
	}
	a.redeemChain(terms, 3, true)
	for _, chargeback := range chargebacks {
		a.expectReclaim(chargeback, amount, op.Reclaim{})
	}
	testutil.RequireNoError(t, compareTotal(a, claimCount+1-75))
	a.expectBalanced()
}

// A snapshot shares the pages of lots, so the allocated bytes count the lots that a chargeback edits.
func TestChargebackDoesNotVisitEarlierOnesThatWaitForEscrow(t *testing.T) {
	const depositCount, amount = 4000, 10
	a := newOracleAccount(newOracleFixture(t), 0)
	var chargebacks []*op.ChargeBack
	for range depositCount {
		chargebacks = append(chargebacks, a.depositDisputable(payword.Cash, amount))
	}
	terms := a.escrowAmount(depositCount*amount/4, 4)
	var sizes []uint64
	for index, chargeback := range chargebacks {
		if index != 100 && index != depositCount-1 {
			a.applyOperation(chargeback)
			continue
		}
		snapshot := a.shards[0].Snapshot()
		sizes = append(sizes, measureAllocatedBytes(func() { a.applyOperation(chargeback) }))
		snapshot.Release()
	}
	if sizes[1] > sizes[0]+250_000 {
		t.Errorf("the last chargeback allocated %d bytes, and the 101st %d", sizes[1], sizes[0])
	}
	a.expectReclaim(chargebacks[depositCount/2], 0, op.Reclaim{Pending: amount})
	a.redeemChain(terms, 1, true)
	for _, chargeback := range chargebacks {
		a.expectReclaim(chargeback, amount, op.Reclaim{})
	}
	testutil.RequireNoError(t, compareTotal(a, -depositCount*amount/4))
}
