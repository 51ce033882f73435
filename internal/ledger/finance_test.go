package ledger

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func (f *fixture) applyOperation(operation op.Operation) Result {
	f.t.Helper()
	return f.applyBatch(f.findShard(*operation.RoutingKey()), func(b *Batch) { b.Append(operation) })
}

func (f *fixture) expirePromo() {
	for shard := range f.shardCount() {
		f.applyBatch(shard, func(b *Batch) { b.Append(&op.ExpirePromo{}) })
	}
}

// expectReclaim applies or repeats operation, and checks its outcome so far.
func (f *fixture) expectReclaim(operation op.Operation, amount int64, expected op.Reclaim) {
	f.t.Helper()
	result := f.applyOperation(operation)
	var reclaim op.Reclaim
	if err := codec.Decode(result.Record, &reclaim); err != nil || result.Amount != amount || reclaim != expected {
		f.t.Fatalf("%+v has code %v, amount %d and %+v, expected %d and %+v", operation, result.Code, result.Amount, reclaim, amount, expected)
	}
}

// newEarningDevice returns a device of payer, in upgraded shards, that has earned 900 of class.
func newEarningDevice(t *testing.T, class payword.Class) *device {
	f := newFixture(t, 2)
	f.upgradeShards()
	f.fundAccount(payee, class, 1e6)
	f.redeemChain(f.startDevice(payee).openChain(payer, 10), 10, true)
	f.drainOutboxes()
	return f.startDevice(payer)
}

func (d *device) closeChain(terms payword.Terms, index uint16) {
	d.redeemChain(terms, index, true)
	d.drainOutboxes()
}

func TestAdjustmentTakesDepositsAndTheirRefundsButNoEarnings(t *testing.T) {
	d := newEarningDevice(t, payword.Cash)
	d.fundAccount(payer, payword.Cash, 100_000)
	terms := d.openChain(payee, 100)
	adjust := &op.Adjust{Account: payer, Reference: d.makeReference(), Amount: -100_500, Class: payword.Cash}
	d.expectReclaim(adjust, -90_000, op.Reclaim{Pending: 10_000, Shortfall: 500})
	expectEqual(t, "balance", d.getBalance(payer), protocol.Balance{Cash: 900, Escrow: 10_000, Earned: 900})

	// Spending the earnings must not release the deposits in escrow.
	expectEqual(t, "code of a spend", d.spendCash(protocol.PurposeQuality, 400).Code, protocol.CodeOK)
	d.closeChain(terms, 30)
	d.expectReclaim(adjust, -97_000, op.Reclaim{Shortfall: 3500})
	expectEqual(t, "balance after the refund", d.getBalance(payer), protocol.Balance{Cash: 500, Earned: 900})
	expectEqual(t, "earnings of the payee", d.getBalance(payee).Earned, 2700)
	expectEqual(t, "shortfall", d.expectBalanced().Totals.Shortfall, 3500)
}

func TestAdjustmentWithinTheDepositsIsTakenAtOnce(t *testing.T) {
	d := newEarningDevice(t, payword.Cash)
	d.applyOperation(&op.Adjust{Account: payer, Reference: d.makeReference(), Amount: 100_000, Class: payword.Cash})
	d.openChain(payee, 100)
	d.expectReclaim(&op.Adjust{Account: payer, Reference: d.makeReference(), Amount: -5000, Class: payword.Cash}, -5000, op.Reclaim{})
}

func TestDepositBeforeTheFirstEarningIsSpentFirst(t *testing.T) {
	f := newFixture(t, 2)
	f.upgradeShards()
	f.fundAccount(payer, payword.Cash, 5000)
	f.fundAccount(payee, payword.Cash, 1e6)
	f.redeemChain(f.startDevice(payee).openChain(payer, 10), 10, true)
	f.applyOperation(&op.PayInvoice{Account: payer, Reference: f.makeReference(), Amount: 900})
	f.startDevice(payer).spendCash(protocol.PurposeQuality, 1000)
	f.expectReclaim(&op.Adjust{Account: payer, Reference: f.makeReference(), Amount: -5000, Class: payword.Cash}, -4000, op.Reclaim{Shortfall: 1000})
}

func TestReferenceServesOneOperation(t *testing.T) {
	d := newEarningDevice(t, payword.Cash)
	reference := d.makeReference()
	d.applyOperation(&op.Adjust{Account: payer, Reference: reference, Amount: 60, Class: payword.Cash})
	for _, other := range []op.Operation{
		&op.Adjust{Account: payer, Reference: reference, Amount: -60, Class: payword.Cash},
		&op.Deposit{Account: payer, Reference: reference, Amount: 60, Class: payword.Cash},
		&op.PayInvoice{Account: payer, Reference: reference, Amount: 60},
		&op.GrantQuality{Account: payer, Reference: reference, Seconds: 60},
	} {
		expectEqual(t, "code of "+other.Definition().Name, d.applyOperation(other).Code, protocol.CodeConflict)
	}
	unknown := &op.Adjust{Account: makeAccountID(99), Reference: d.makeReference(), Amount: 5, Class: payword.Cash}
	expectEqual(t, "code for an unknown account", d.applyOperation(unknown).Code, protocol.CodeNotFound)
}

func TestExpiryTakesOnlyTheUnusedRestOfItsDeposit(t *testing.T) {
	d := newEarningDevice(t, payword.Promo)
	d.fundAccount(payer, payword.Promo, 7000)
	for index, amount := range []int64{50_000, 100_000} {
		expiresAt := d.now.Add(time.Duration(2-index) * time.Hour).Unix()
		d.applyOperation(&op.DepositExpiring{Account: payer, Reference: d.makeReference(), Amount: amount, ExpiresAt: expiresAt})
	}
	d.closeChain(d.openChain(payee, 100), 40)
	terms := d.openChain(payee, 100)
	d.expirePromo()
	expectEqual(t, "promo before the expiry", d.getBalance(payer).Promo, 143_900)

	d.now = d.now.Add(time.Hour)
	restoreShard(t, d.shards[0], encodeSnapshot(t, d.shards[0].Snapshot()))
	d.expirePromo()
	expectEqual(t, "promo after the first expiry", d.getBalance(payer).Promo, 57_900)
	d.closeChain(terms, 25)
	expectEqual(t, "promo after the refund", d.getBalance(payer).Promo, 57_900)
	d.now = d.now.Add(time.Hour)
	d.expirePromo()
	expectEqual(t, "promo after both expiries", d.getBalance(payer).Promo, 7900)
	expectEqual(t, "expired promo", d.expectBalanced().Totals.PromoExpired, 150_000-6500)
}

func TestLoweredAllowanceIncludesEscrowAndCanBeToppedUpAgain(t *testing.T) {
	d := newEarningDevice(t, payword.Cash)
	d.fundAccount(payer, payword.Allowance, 100_000)
	terms := d.openChain(payee, 100)
	lowering := &op.LowerAllowance{Account: payer, Reference: d.makeReference(), Level: 1000}
	d.expectReclaim(lowering, 90_000, op.Reclaim{Pending: 9000})
	d.fundAccount(payer, payword.Allowance, 50_000)
	d.closeChain(terms, 0)
	d.expectReclaim(lowering, 99_000, op.Reclaim{})
	expectEqual(t, "balance", d.getBalance(payer), protocol.Balance{Allowance: 50_000, Cash: 900, Earned: 900})
}

func TestInvoiceTakesOnlyEarnings(t *testing.T) {
	d := newEarningDevice(t, payword.Cash)
	d.fundAccount(payer, payword.Cash, 5000)
	for _, expected := range []int64{600, 300, 0} {
		invoice := &op.PayInvoice{Account: payer, Reference: d.makeReference(), Amount: 600}
		expectEqual(t, "amount", d.applyOperation(invoice).Amount, expected)
		expectEqual(t, "amount of a repeat", d.applyOperation(invoice).Amount, expected)
	}
	expectEqual(t, "cash", d.getBalance(payer).Cash, 5000)
}

func TestGrantExtendsTheEntitlementOnce(t *testing.T) {
	d := newEarningDevice(t, payword.Cash)
	grant := &op.GrantQuality{Account: payer, Reference: d.makeReference(), Seconds: 90}
	d.applyOperation(grant)
	d.applyOperation(grant)
	expectEqual(t, "expiry", d.shards[0].Account(payer).QualityExpiresAt, d.now.Unix()+90)
}

func TestDepositFromBeforeTheUpgradeCanBeCorrected(t *testing.T) {
	f := newFixture(t, 2)
	f.fundAccount(payee, payword.Promo, 1e6)
	f.redeemChain(f.startDevice(payee).openChain(payer, 10), 10, true)
	f.fundAccount(payer, payword.Promo, 100_000)
	d := f.startDevice(payer)
	terms := d.openChain(payee, 100)
	f.upgradeShards()
	adjust := &op.Adjust{Account: payer, Reference: f.makeReference(), Amount: -200_000, Class: payword.Promo}
	f.applyOperation(adjust)
	d.closeChain(terms, 0)
	f.expectReclaim(adjust, -100_000, op.Reclaim{Shortfall: 100_000})
	f.expectBalanced()
}

func TestNameStaysOutOfStrippedEntriesAndIsErased(t *testing.T) {
	const name = "a.name.of.three.fragments@example.com"
	d := newFundedDevice(t, payword.Cash, 1000)
	d.upgradeShards()
	archived := NewShard(0, 2)
	restoreShard(t, archived, encodeSnapshot(t, d.shards[0].Snapshot()))
	d.onEntry = func(_ uint16, entry []byte) {
		expectEqual(t, "stripped entry has the name", bytes.Contains(StripTexts(entry), []byte(name)), false)
		testutil.RequireNoError(t, archived.Apply(StripTexts(entry), nil))
		expectEqual(t, "hash without names", hashShard(archived), hashShard(d.shards[0]))
	}
	expectExport := func(shard *Shard, expected string) {
		t.Helper()
		snapshot := shard.Snapshot()
		defer snapshot.Release()
		credits, _, err := snapshot.ListBillCredits(1, 0, 10)
		testutil.RequireNoError(t, err)
		expectEqual(t, "bill credit", credits[0], BillCredit{expected, 5})
	}
	d.applyBatch(0, func(b *Batch) {
		b.AppendRequest(&op.Request{Operation: &op.SetBillAmount{Account: payer, Amount: 5, Name: []byte(name)}})
	})
	d.spendCash(protocol.PurposeBill, 5)
	d.applyBatch(0, func(b *Batch) { b.Append(&op.ClosePeriod{Period: 1}) })
	snapshot := d.shards[0].Snapshot()
	names := snapshot.EncodeNames()
	snapshot.OmitNames()
	expectEqual(t, "snapshot without names has the name", bytes.Contains(encodeSnapshot(t, snapshot), []byte(name)), false)
	expectExport(archived, "id:"+payer.String())
	testutil.RequireNoError(t, archived.RestoreNames(names))
	expectExport(archived, name)

	d.applyOperation(&op.Erase{Account: payer})
	testutil.RequireNoError(t, archived.RestoreNames(names))
	for _, shard := range []*Shard{d.shards[0], archived} {
		expectExport(shard, "id:"+payer.String())
		expectEqual(t, "snapshot has the erased name", bytes.Contains(encodeSnapshot(t, shard.Snapshot()), []byte(name[:16])), false)
	}
}

func TestOperationThatNeedsAnAccountCreatesNone(t *testing.T) {
	f := newFixture(t, 1)
	f.upgradeShards()
	for _, operation := range []op.Operation{
		&op.Adjust{Account: payer, Amount: -5, Class: payword.Cash}, &op.LowerAllowance{Account: payer}, &op.PayInvoice{Account: payer, Amount: 5},
	} {
		expectEqual(t, "code of "+operation.Definition().Name, f.applyOperation(operation).Code, protocol.CodeNotFound)
	}
	expectEqual(t, "account count", f.shards[0].CountAccounts(), 0)
}

func TestShortfallCannotOverflow(t *testing.T) {
	d := newEarningDevice(t, payword.Cash)
	for range 10_000 {
		d.adjustDeposits(payword.Cash, -MaxAmount)
	}
	if shortfall := d.expectBalanced().Totals.Shortfall; shortfall <= 0 {
		t.Errorf("total shortfall is %d, expected a positive amount", shortfall)
	}
}

func TestCorrectedImportInTheWrongUnitLeavesRoomForOrdinaryAmounts(t *testing.T) {
	f := newFixture(t, 16)
	f.upgradeShards()
	d := f.startDevice(payer)
	deposit := func(amount int64) protocol.Code {
		return f.applyDeposit(op.Deposit{Account: payer, Reference: f.makeReference(), Amount: amount, Class: payword.Cash}).Code
	}
	adjust := func(amount int64) protocol.Code {
		return f.applyOperation(&op.Adjust{Account: payer, Reference: f.makeReference(), Amount: amount, Class: payword.Cash}).Code
	}
	// Amounts of falling size fill the counter of the deposits exactly, and then that of the shortfall.
	for amount := int64(MaxAmount); amount > 0; amount /= 10 {
		for deposit(amount) == protocol.CodeOK {
		}
	}
	for f.getBalance(payer).Cash > 0 {
		d.adjustDeposits(payword.Cash, -min(MaxAmount, f.getBalance(payer).Cash, math.MaxInt64/2/16-f.shards[0].totals.Shortfall))
	}
	for amount := int64(MaxAmount); amount > maxOrdinaryAmount; amount /= 10 {
		for adjust(-amount) == protocol.CodeOK {
		}
	}
	for range 100 {
		expectEqual(t, "code of an ordinary deposit", deposit(maxOrdinaryAmount), protocol.CodeOK)
		expectEqual(t, "code of an ordinary correction", adjust(-maxOrdinaryAmount), protocol.CodeOK)
		expectEqual(t, "code of a correction that falls short", adjust(-maxOrdinaryAmount), protocol.CodeOK)
	}
	expectEqual(t, "code of another deposit in the wrong unit", deposit(MaxAmount), protocol.CodeOverflow)
	f.expectBalanced()
}

func TestBillingOperationsThatMoveNothingHaveAnEvent(t *testing.T) {
	d := newOracleFixture(t).startDevice(payer)
	d.depositDisputable(payword.Allowance, 100)
	var events []Event
	d.shards[0].SetObservers(func(event *Event) { events = append(events, *event) }, nil)
	d.applyOperation(d.depositDisputable(payword.Allowance, 70))
	d.applyOperation(&op.PayInvoice{Account: payer, Reference: d.makeReference(), Amount: 5})
	expectEqual(t, "event count", len(events), 3)
	for index, kind := range []EventKind{EventDeposited, EventChargedBack, EventInvoicePaid} {
		expectEqual(t, "kind", events[index].Kind, kind)
		expectEqual(t, "amount", events[index].Amount, 0)
	}
	expectEqual(t, "level", events[0].Level, 70)
}

func TestPromoFundsNoChainAfterItsDateEvenBeforeItIsTaken(t *testing.T) {
	a := newOracleAccount(newOracleFixture(t), 0)
	a.fundAccount(a.account, payword.Promo, 200)
	a.applyOperation(&op.DepositExpiring{Account: a.account, Reference: a.makeReference(), Amount: 1000, ExpiresAt: a.now.Unix() + 1})
	a.now = a.now.Add(time.Second)
	expectEqual(t, "tokens of the permanent promo", a.openChain(payee, 10).Length, 2)
	expectEqual(t, "code of a further chain", a.applyOpen(a.buildOpen(payee, 10)).Grants[0].Code, protocol.CodeEscrowLimit)
	a.expirePromo()
	expectEqual(t, "expired promo", a.expectBalanced().Totals.PromoExpired, 1000)
}
