package ledger

import (
	"slices"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// With two shards, payer is on shard 0 and payee on shard 1.
var payer, payee = makeAccountID(0), makeAccountID(1)

func newFundedDevice(t testing.TB, class payword.Class, amount int64) *device {
	f := newFixture(t, 2)
	f.setPolicy(useShortWindows)
	f.fundAccount(payer, class, amount)
	return f.startDevice(payer)
}

func TestRedemptionCreditsEachTokenOnce(t *testing.T) {
	d := newFundedDevice(t, payword.Allowance, 1_000_000)
	terms := d.openChain(payee, 100)
	for _, step := range []struct {
		index    uint16
		final    bool
		expected Credit
	}{
		{10, false, Credit{TokenCount: 10}},
		{10, false, Credit{}},
		{25, false, Credit{TokenCount: 15}},
		{5, true, Credit{}},
		{25, true, Credit{Code: protocol.CodeAlreadyFinal}},
		{90, false, Credit{Code: protocol.CodeAlreadyFinal}},
	} {
		expectEqual(t, "credit", d.redeemChain(terms, step.index, step.final), step.expected)
	}
	expectEqual(t, "payee balance", d.getBalance(payee), protocol.Balance{Cash: 2250, Earned: 2250})
	expectEqual(t, "payer balance before settlement", d.getBalance(payer), protocol.Balance{Allowance: 990_000, Escrow: 10_000})
	d.drainOutboxes()
	expectEqual(t, "payer balance after settlement", d.getBalance(payer), protocol.Balance{Allowance: 997_500})
	expectEqual(t, "fees", d.expectBalanced().Totals.Fees, 250)
}

func TestOpenIsDeduplicated(t *testing.T) {
	d := newFundedDevice(t, payword.Cash, 1_000_000)
	stale := d.buildOpen(payee, 1)
	request := d.buildOpen(payee, 100, 0, 7)
	first := d.applyOpen(request)
	expectEqual(t, "code of a chain of length 0", first.Grants[1].Code, protocol.CodeInvalidArgument)

	d.tariff = Tariff{Price: 7, Fee: 1, QualityPrice: d.tariff.QualityPrice, KeyID: 9}
	request.Urgent = true
	retry := d.applyOpen(request)
	if !retry.Duplicate || !slices.Equal(retry.Grants, first.Grants) || retry.Tariff != first.Tariff || retry.Balance != first.Balance {
		t.Fatalf("retry returned %+v, expected a duplicate of %+v", retry, first)
	}
	expectEqual(t, "code of an earlier sequence", d.applyOpen(stale).Code, protocol.CodeStaleSequence)
	request.Chains[0].Root[0]++
	expectEqual(t, "code of another root", d.applyOpen(request).Code, protocol.CodeConflict)
	d.sequence--
	expectEqual(t, "code of a spend with the same sequence", d.spendCash(protocol.PurposeQuality, 1000).Code, protocol.CodeConflict)
	expectEqual(t, "escrow", d.getBalance(payer).Escrow, 10_700)
}

func TestRefusedOpenStaysRefused(t *testing.T) {
	d := newFundedDevice(t, payword.Cash, 99)
	request := d.buildOpen(payee, 10)
	expectEqual(t, "code", d.applyOpen(request).Grants[0].Code, protocol.CodeInsufficientFunds)
	d.fundAccount(payer, payword.Cash, 1_000_000)
	expectEqual(t, "code of a delayed copy", d.applyOpen(request).Grants[0].Code, protocol.CodeInsufficientFunds)
}

func TestSessionBelongsToOneAccountAndExpires(t *testing.T) {
	d := newFundedDevice(t, payword.Cash, 1_000_000)
	d.setPolicy(func(policy *Policy) { policy.SessionTimeout = 3 * time.Second })
	other := &device{fixture: d.fixture, account: makeAccountID(2), session: d.session}
	expectEqual(t, "code for another account", other.applyOpen(other.buildOpen(payee, 1)).Code, protocol.CodeUnknownSession)
	for range 3 {
		d.serveFor(3 * time.Second)
		d.openChain(payee, 1)
	}
	d.serveFor(4 * time.Second)
	expectEqual(t, "code after the timeout", d.applyOpen(d.buildOpen(payee, 1)).Code, protocol.CodeUnknownSession)

	d.startDevice(payer).openChain(payee, 1)
	expectEqual(t, "session row count", d.shards[0].sessions.rowCount, 1)
	expectEqual(t, "code after the row is reused", d.applyOpen(d.buildOpen(payee, 1)).Code, protocol.CodeUnknownSession)
}

func TestChainClassAndLength(t *testing.T) {
	for _, testCase := range []struct {
		name     string
		funds    ClassAmounts
		useCash  bool
		expected Grant
	}{
		{"ample funds grant the request", ClassAmounts{Promo: 1e9}, false, Grant{Length: 1000, Class: payword.Promo}},
		{"a chain is an eighth of the funds", ClassAmounts{Allowance: 80_000}, false, Grant{Length: 100, Class: payword.Allowance}},
		{"low funds grant the minimum length", ClassAmounts{Allowance: 1000}, false, Grant{Length: 4, Class: payword.Allowance}},
		{"allowance is spent first", ClassAmounts{Allowance: 250, Promo: 1e9, Cash: 1e9}, true, Grant{Length: 2, Class: payword.Allowance}},
		{"promo precedes cash", ClassAmounts{Allowance: 99, Promo: 500, Cash: 1e9}, true, Grant{Length: 5, Class: payword.Promo}},
		{"cash pays on request", ClassAmounts{Cash: 1e9}, true, Grant{Length: 1000, Class: payword.Cash}},
		{"cash does not pay by default", ClassAmounts{Cash: 1e9}, false, Grant{Code: protocol.CodeInsufficientFunds}},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			d := newFixture(t, 1).startDevice(payer)
			for _, class := range Classes {
				if amount := *testCase.funds.Of(class); amount > 0 {
					d.fundAccount(payer, class, amount)
				}
			}
			request := d.buildOpen(payee, 1000)
			request.UseCash = testCase.useCash
			expectEqual(t, "grant", d.applyOpen(request).Grants[0], testCase.expected)
		})
	}
}

func TestPromoNeverBecomesCash(t *testing.T) {
	d := newFundedDevice(t, payword.Promo, 1_000_000)
	d.redeemChain(d.openChain(payee, 10), 10, true)
	expectEqual(t, "payee balance", d.getBalance(payee), protocol.Balance{Promo: 900, Earned: 900})
}

func TestOnePayeeCannotLockMostFunds(t *testing.T) {
	const funds = 3_000_000
	d := newFundedDevice(t, payword.Allowance, funds)
	for range 100 {
		d.openChain(payee, payword.MaxChainLength)
	}
	if escrow := d.getBalance(payer).Escrow; escrow > funds*11/20 {
		t.Fatalf("100 chains to one payee lock %d of %d, expected at most 55%%", escrow, funds)
	}
	d.serveFor(time.Minute)
	expectEqual(t, "chain length after the seal", d.openChain(payee, payword.MaxChainLength).Length, funds/8/100)
}

func TestOpenChainCountIsLimited(t *testing.T) {
	d := newFundedDevice(t, payword.Cash, 1e9)
	d.setPolicy(func(policy *Policy) { policy.MaxOpenChains = 2 })
	terms := d.openChain(payee, 1)
	d.openChain(payee, 1)
	expectEqual(t, "code of the third chain", d.applyOpen(d.buildOpen(payee, 1)).Grants[0].Code, protocol.CodeEscrowLimit)
	d.redeemChain(terms, 0, true)
	d.drainOutboxes()
	d.openChain(payee, 1)
}

func TestSealRefundsAbandonedChains(t *testing.T) {
	d := newFundedDevice(t, payword.Cash, 1_000_000)
	redeemed, untouched := d.openChain(payee, 100), d.openChain(payee, 100)
	snapshot := d.shards[0].Snapshot()
	expected := OpenChain{Chain: untouched.Chain, Class: payword.Cash, Amount: 10_000, ReleaseIn: 35 * time.Second}
	_, chains := snapshot.ReadEscrow(payer)
	expectEqual(t, "second open chain", chains[1], expected)
	snapshot.Release()

	d.serveFor(35 * time.Second)
	expectEqual(t, "credit at the end of the window", d.redeemChain(redeemed, 30, false), Credit{TokenCount: 30})
	d.serveFor(time.Second)
	expectEqual(t, "credit after the seal", d.redeemChain(untouched, 1, false), Credit{Code: protocol.CodeExpired})
	expectEqual(t, "payer balance", d.getBalance(payer), protocol.Balance{Cash: 997_000})
	expectEqual(t, "open chain count", d.expectBalanced().OpenChainCount, 0)
}

func TestRedemptionWindowIsNeverShortened(t *testing.T) {
	for name, disturb := range map[string]func(*device){
		"outage of the payee's shard": func(d *device) {
			for range 100 {
				d.applyBatch(0, func(b *Batch) { b.Append(&op.Tick{Elapsed: MaxTick}) })
			}
			d.drainOutboxes()
		},
		"jump of the wall clock": func(d *device) {
			d.now = d.now.Add(1000 * time.Hour)
		},
		"oversized tick": func(d *device) {
			d.applyBatch(0, func(b *Batch) { b.Append(&op.Tick{Elapsed: MaxTick}) })
			d.drainOutboxes()
			d.applyBatch(1, func(b *Batch) { b.Append(&op.Tick{Elapsed: time.Hour}); b.Append(&op.Tick{Elapsed: time.Hour}) })
		},
		"shorter policy": func(d *device) {
			d.setPolicy(func(policy *Policy) {
				policy.SpendWindow, policy.RedemptionWindow, policy.EpochDuration = time.Second, time.Second, time.Second
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := newFundedDevice(t, payword.Cash, 1_000_000)
			terms := d.openChain(payee, 100)
			disturb(d)
			d.serveFor(19 * time.Second)
			expectEqual(t, "credit", d.redeemChain(terms, 1, false), Credit{TokenCount: 1})
		})
	}
}

func TestRestoredPayerShardReportsLostChains(t *testing.T) {
	d := newFundedDevice(t, payword.Cash, 1_000_000)
	survivor := d.openChain(payee, 100)
	backup := encodeSnapshot(t, d.shards[0].Snapshot())
	lost := d.openChain(payee, 100)
	d.redeemChain(lost, 7, false)
	d.applyBatch(0, func(b *Batch) { b.Append(&op.StartGeneration{Generation: 1}) })
	lostGeneration := d.startDevice(payer).openChain(payee, 100)
	d.drainOutboxes()

	restoreShard(t, d.shards[0], backup)
	d.applyBatch(0, func(b *Batch) { b.Append(&op.StartGeneration{Generation: 2}) })
	d.drainOutboxes()
	expectEqual(t, "generation known to the payee's shard", d.shards[1].Status().CounterpartGenerations[0], 2)
	expectEqual(t, "code of an old session", d.applyOpen(d.buildOpen(payee, 1)).Code, protocol.CodeUnknownSession)
	expectEqual(t, "credit of a lost chain", d.redeemChain(lost, 8, false), Credit{Code: protocol.CodeChainLost})
	expectEqual(t, "credit of a lost generation", d.redeemChain(lostGeneration, 8, false), Credit{Code: protocol.CodeChainLost})
	expectEqual(t, "credit of a surviving chain", d.redeemChain(survivor, 8, false), Credit{TokenCount: 8})
	expectEqual(t, "credit of a new chain", d.redeemChain(d.startDevice(payer).openChain(payee, 100), 1, true), Credit{TokenCount: 1})

	d.serveFor(time.Minute)
	expectEqual(t, "payer balance", d.getBalance(payer), protocol.Balance{Cash: 999_100})
	expectEqual(t, "unbooked difference", d.expectBalanced().UnbookedDifference, 700)
}

func TestServingBeforeTheGenerationNoticeCreatesNoFurtherCredit(t *testing.T) {
	const funds = 1_000_000
	d := newFundedDevice(t, payword.Cash, funds)
	backup := encodeSnapshot(t, d.shards[0].Snapshot())
	lost := d.openChain(payee, 100)
	restoreShard(t, d.shards[0], backup)
	d.applyBatch(0, func(b *Batch) { b.Append(&op.StartGeneration{Generation: 1}) })

	// The notice is not delivered, and the new chain has the sequence of the lost one.
	opened := d.startDevice(payer).openChain(payee, 100)
	expectEqual(t, "sequence of the new chain", opened.Chain.Sequence, lost.Chain.Sequence)
	expectEqual(t, "credit of the lost chain", d.redeemChain(lost, 100, true), Credit{TokenCount: 100})
	expectEqual(t, "credit of the new chain", d.redeemChain(opened, 30, true), Credit{TokenCount: 30})
	d.serveFor(time.Minute)
	expectEqual(t, "payer balance", d.getBalance(payer), protocol.Balance{Cash: funds - 3000})
	expectEqual(t, "unbooked difference", d.expectBalanced().UnbookedDifference, 10_000)
}

func TestRestoredPayeeShardStillSeals(t *testing.T) {
	d := newFundedDevice(t, payword.Cash, 1_000_000)
	closed := d.openChain(payee, 100)
	d.openChain(payee, 100)
	backup := encodeSnapshot(t, d.shards[1].Snapshot())
	d.redeemChain(closed, 7, true)
	d.serveFor(10 * time.Second)

	restoreShard(t, d.shards[1], backup)
	d.applyBatch(1, func(b *Batch) { b.Append(&op.StartGeneration{Generation: 1}) })
	d.serveFor(time.Minute)
	expectEqual(t, "payer balance", d.getBalance(payer), protocol.Balance{Cash: 999_300})
	expectEqual(t, "unbooked difference", d.expectBalanced().UnbookedDifference, -700)
}

func TestMetadataIsComparedAndSwapped(t *testing.T) {
	f := newFixture(t, 1)
	expectEqual(t, "first version", f.applyBatch(0, func(b *Batch) { b.Append(&op.SetMetadata{ExpectedVersion: 0, Record: []byte("first")}) }).Number, 1)
	expectEqual(t, "code of a stale write", f.applyBatch(0, func(b *Batch) { b.Append(&op.SetMetadata{ExpectedVersion: 0, Record: []byte("second")}) }).Code, protocol.CodeConflict)
	oversized := make([]byte, MaxMetadataSize+1)
	expectEqual(t, "code of an oversized write", f.applyBatch(0, func(b *Batch) { b.Append(&op.SetMetadata{ExpectedVersion: 1, Record: oversized}) }).Code, protocol.CodeTooLarge)
	if read := f.shards[0].Read(&op.GetMetadata{}); read.Number != 1 || string(read.Record) != "first" {
		t.Fatalf("GetMetadata = (%d, %q), expected (1, \"first\")", read.Number, read.Record)
	}
}

func TestAccountCannotPayItself(t *testing.T) {
	d := newFundedDevice(t, payword.Allowance, 1_000_000)
	for _, expected := range []protocol.Code{protocol.CodeInvalidArgument, protocol.CodeForbidden} {
		request := d.buildOpen(payee, 10, 10)
		request.Chains[0].Payee.Account = payer
		grants := d.applyOpen(request).Grants
		expectEqual(t, "codes", [2]protocol.Code{grants[0].Code, grants[1].Code}, [2]protocol.Code{expected, protocol.CodeOK})
		d.upgradeShards()
	}
	expectEqual(t, "escrow", d.getBalance(payer).Escrow, 2000)
}
