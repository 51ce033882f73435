package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func TestDepositIsIdempotent(t *testing.T) {
	f := newFixture(t, 1)
	deposit := op.Deposit{Account: payer, Reference: f.makeReference(), Amount: 500, Class: payword.Cash}
	f.applyDeposit(deposit)
	if retry := f.applyDeposit(deposit); !retry.Duplicate || retry.Amount != 500 {
		t.Fatalf("retry returned %+v, expected a duplicate of amount 500", retry)
	}
	for name, testCase := range map[string]struct {
		edit     func(*op.Deposit)
		expected protocol.Code
	}{
		"another amount":   {func(d *op.Deposit) { d.Amount++ }, protocol.CodeConflict},
		"another class":    {func(d *op.Deposit) { d.Class = payword.Promo }, protocol.CodeConflict},
		"another account":  {func(d *op.Deposit) { d.Account = payee }, protocol.CodeConflict},
		"negative amount":  {func(d *op.Deposit) { d.Amount = -1 }, protocol.CodeInvalidArgument},
		"no class":         {func(d *op.Deposit) { d.Class = 0 }, protocol.CodeInvalidArgument},
		"disputable promo": {func(d *op.Deposit) { d.Class, d.Disputable = payword.Promo, true }, protocol.CodeInvalidArgument},
		"oversized amount": {func(d *op.Deposit) { d.Reference, d.Amount = Reference{}, MaxAmount+1 }, protocol.CodeOverflow},
	} {
		changed := deposit
		testCase.edit(&changed)
		expectEqual(t, "code for "+name, f.applyDeposit(changed).Code, testCase.expected)
	}
	expectEqual(t, "balance", f.getBalance(payer), protocol.Balance{Cash: 500})
}

func TestDepositsCannotOverflow(t *testing.T) {
	f := newFixture(t, 16)
	code := protocol.CodeOK
	for attempt := 0; code == protocol.CodeOK && attempt < 10_000; attempt++ {
		code = f.applyDeposit(op.Deposit{Account: payer, Reference: f.makeReference(), Amount: MaxAmount, Class: payword.Cash}).Code
	}
	expectEqual(t, "last code", code, protocol.CodeOverflow)
	f.expectBalanced()
}

func TestReferenceIsClaimedByOneAccount(t *testing.T) {
	f := newFixture(t, 2)
	reference := f.makeReference()
	claim := func(account payword.AccountID) protocol.Code {
		return f.applyBatch(reference.Shard(2), func(b *Batch) { b.Append(&op.ClaimReference{Account: account, Reference: reference}) }).Code
	}
	expectEqual(t, "code of the first claim", claim(payer), protocol.CodeOK)
	expectEqual(t, "code of a retry", claim(payer), protocol.CodeOK)
	expectEqual(t, "code for another account", claim(payee), protocol.CodeConflict)
}

func TestAllowanceDoesNotAccumulate(t *testing.T) {
	d := newFundedDevice(t, payword.Allowance, 1_000_000)
	d.redeemChain(d.openChain(payee, 100), 30, true)
	d.drainOutboxes()
	unused := d.openChain(payee, 100)
	result := d.applyDeposit(op.Deposit{Account: payer, Reference: d.makeReference(), Amount: 1_000_000, Class: payword.Allowance})
	expectEqual(t, "amount of the top-up", result.Amount, 3000)
	d.redeemChain(unused, 0, true)
	d.drainOutboxes()
	expectEqual(t, "balance", d.getBalance(payer), protocol.Balance{Allowance: 1_000_000})
}

func TestQualityExtendsTheEntitlement(t *testing.T) {
	d := newFundedDevice(t, payword.Cash, 1_000_000)
	d.fundAccount(payer, payword.Allowance, 1e9)
	start := d.now.Unix()
	expectEqual(t, "first expiry", d.spendCash(protocol.PurposeQuality, 500_000).ExpiresAt, start+3600)
	d.sequence--
	d.now = d.now.Add(time.Minute)
	expectEqual(t, "expiry of a retry", d.spendCash(protocol.PurposeQuality, 500_000).ExpiresAt, start+3600)
	expectEqual(t, "second expiry", d.spendCash(protocol.PurposeQuality, 250_000).ExpiresAt, start+5400)
	expectEqual(t, "code for less than a second", d.spendCash(protocol.PurposeQuality, 1).Code, protocol.CodeInvalidArgument)
	expectEqual(t, "code above the cash balance", d.spendCash(protocol.PurposeQuality, 250_001).Code, protocol.CodeInsufficientFunds)
	expectEqual(t, "cash", d.getBalance(payer).Cash, 250_000)
}

func TestBillCreditIsLimitedForEachPeriod(t *testing.T) {
	d := newFundedDevice(t, payword.Cash, 1_000_000)
	const name = "a name of more than one fragment"
	setBillAmount := func(period uint32) protocol.Code {
		return d.applyBatch(0, func(b *Batch) {
			b.Append(&op.SetBillAmount{Account: payer, Name: []byte(name), Period: period, Amount: 1000})
		}).Code
	}
	expectEqual(t, "code with no bill amount", d.spendCash(protocol.PurposeBill, 1).Code, protocol.CodeBillLimit)
	setBillAmount(1)
	expectEqual(t, "code within the amount", d.spendCash(protocol.PurposeBill, 600).Code, protocol.CodeOK)
	setBillAmount(1)
	expectEqual(t, "code beyond the amount", d.spendCash(protocol.PurposeBill, 401).Code, protocol.CodeBillLimit)

	expectEqual(t, "open period after a repeated close", d.applyBatch(0, func(b *Batch) { b.Append(&op.ClosePeriod{Period: 1}); b.Append(&op.ClosePeriod{Period: 1}) }).Number, 2)
	expectEqual(t, "code for a future period", d.applyBatch(0, func(b *Batch) { b.Append(&op.ClosePeriod{Period: 3}) }).Code, protocol.CodeConflict)
	expectEqual(t, "code in the next period", d.spendCash(protocol.PurposeBill, 1).Code, protocol.CodeBillLimit)
	expectEqual(t, "code of an amount for a closed period", setBillAmount(1), protocol.CodeConflict)
	setBillAmount(0)
	expectEqual(t, "code within the new amount", d.spendCash(protocol.PurposeBill, 1000).Code, protocol.CodeOK)

	snapshot := d.shards[0].Snapshot()
	defer snapshot.Release()
	if credits, nextOffset, err := snapshot.ListBillCredits(1, 0, 1); err != nil || nextOffset != 0 || !slices.Equal(credits, []BillCredit{{name, 600}}) {
		t.Fatalf("ListBillCredits(1) = (%v, %d, %v), expected only 600 for the payer", credits, nextOffset, err)
	}
	if _, _, err := snapshot.ListBillCredits(2, 0, 1); err == nil {
		t.Fatal("ListBillCredits(2) succeeded for the open period")
	}
	expectEqual(t, "closing liability", snapshot.ClosedPeriods()[0].Totals.Liability(), ClassAmounts{Cash: 999_400})
}

func TestEveryClosedPeriodStaysExportable(t *testing.T) {
	const periodCount, accountCount, pageSize = 4, 5, 2
	f := newFixture(t, 1)
	expected := map[uint32][]BillCredit{}
	for period := uint32(1); period <= periodCount; period++ {
		for number := int(period); number <= accountCount; number++ {
			d, name, amount := f.startDevice(makeAccountID(number)), fmt.Sprint("viewer-", number), int64(period)*100+int64(number)
			d.fundAccount(d.account, payword.Cash, 1000)
			d.applyBatch(0, func(b *Batch) {
				b.Append(&op.SetBillAmount{Account: d.account, Name: []byte(name), Period: period, Amount: 1000})
			})
			d.spendCash(protocol.PurposeBill, amount-1)
			d.spendCash(protocol.PurposeBill, 1)
			expected[period] = append(expected[period], BillCredit{name, amount})
		}
		f.applyBatch(0, func(b *Batch) { b.Append(&op.ClosePeriod{Period: period}) })
	}
	restoreShard(t, f.shards[0], encodeSnapshot(t, f.shards[0].Snapshot()))
	snapshot := f.shards[0].Snapshot()
	defer snapshot.Release()
	for period := range expected {
		var credits []BillCredit
		for offset, more := uint32(0), true; more; more = offset != 0 {
			page, nextOffset, err := snapshot.ListBillCredits(period, offset, pageSize)
			expectEqual(t, "error", err, nil)
			credits, offset = append(credits, page...), nextOffset
		}
		if !slices.Equal(credits, expected[period]) {
			t.Errorf("bill credits of period %d are %v, expected %v", period, credits, expected[period])
		}
	}
}

func TestChargebackLeavesDebtAndKeepsEscrow(t *testing.T) {
	d := newFixture(t, 2).startDevice(payer)
	deposit := op.Deposit{Account: payer, Reference: d.makeReference(), Amount: 80_000, Class: payword.Cash, Disputable: true}
	d.applyDeposit(deposit)
	terms := d.openChain(payee, 100)
	d.fundAccount(payer, payword.Allowance, 1000)
	result := d.applyBatch(0, func(b *Batch) {
		b.Append(&op.ChargeBack{Account: payer, Reference: deposit.Reference})
		b.Append(&op.ChargeBack{Account: payer, Reference: deposit.Reference})
	})
	expectEqual(t, "balance after the chargeback", result.Balance, protocol.Balance{Escrow: 10_000, Debt: 9000})

	d.fundAccount(payer, payword.Promo, 5000)
	expectEqual(t, "code of a debtor's open", d.applyOpen(d.buildOpen(payee, 1)).Grants[0].Code, protocol.CodeInDebt)
	expectEqual(t, "credit of the payee", d.redeemChain(terms, 40, true), Credit{TokenCount: 40})
	d.drainOutboxes()
	expectEqual(t, "balance after the refund", d.getBalance(payer), protocol.Balance{Promo: 5000, Debt: 3000})
	d.fundAccount(payer, payword.Cash, 3500)
	expectEqual(t, "balance after repayment", d.getBalance(payer), protocol.Balance{Promo: 5000, Cash: 500})
	d.openChain(payee, 1)
	d.expectBalanced()
}

func TestChargebackRequiresADisputableDeposit(t *testing.T) {
	f := newFixture(t, 1)
	deposit := op.Deposit{Account: payer, Reference: f.makeReference(), Amount: 1, Class: payword.Cash}
	f.applyDeposit(deposit)
	expectEqual(t, "code", f.applyBatch(0, func(b *Batch) { b.Append(&op.ChargeBack{Account: payer, Reference: deposit.Reference}) }).Code, protocol.CodeForbidden)
	expectEqual(t, "code for another account", f.applyBatch(0, func(b *Batch) { b.Append(&op.ChargeBack{Account: payee, Reference: deposit.Reference}) }).Code, protocol.CodeNotFound)
}

func TestDisputableDepositsAreCapped(t *testing.T) {
	f := newFixture(t, 1)
	policy := DefaultPolicy()
	deposit := func(amount int64) protocol.Code {
		return f.applyDeposit(op.Deposit{Account: payer, Reference: f.makeReference(), Amount: amount, Class: payword.Cash, Disputable: true}).Code
	}
	expectEqual(t, "code of the first deposit", deposit(1), protocol.CodeOK)
	f.now = f.now.Add(policy.DisputeWindow - time.Second)
	expectEqual(t, "code at the limit", deposit(policy.DisputeLimit-1), protocol.CodeOK)
	f.now = f.now.Add(policy.DisputeWindow)
	expectEqual(t, "code one window later", deposit(1), protocol.CodeDisputeLimit)
	f.now = f.now.Add(time.Second)
	expectEqual(t, "code after the window", deposit(policy.DisputeLimit), protocol.CodeOK)
}

func TestFrozenAccountStillPaysAndEarns(t *testing.T) {
	d := newFundedDevice(t, payword.Cash, 1_000_000)
	terms := d.openChain(payee, 10)
	d.applyBatch(0, func(b *Batch) { b.Append(&op.SetFrozen{Account: payer, Frozen: true}) })
	d.applyBatch(1, func(b *Batch) { b.Append(&op.SetFrozen{Account: payee, Frozen: true}) })
	expectEqual(t, "code of an open", d.applyOpen(d.buildOpen(payee, 1)).Grants[0].Code, protocol.CodeFrozen)
	expectEqual(t, "code of a spend", d.spendCash(protocol.PurposeQuality, 1000).Code, protocol.CodeFrozen)
	expectEqual(t, "credit", d.redeemChain(terms, 10, true), Credit{TokenCount: 10})
	d.applyBatch(0, func(b *Batch) { b.Append(&op.SetFrozen{Account: payer, Frozen: false}) })
	d.openChain(payee, 1)
}
