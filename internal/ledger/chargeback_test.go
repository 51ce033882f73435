package ledger

import (
	"fmt"
	"slices"
	"testing"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// depositDisputable returns the chargeback of a new deposit to the account of d.
func (d *device) depositDisputable(class payword.Class, amount int64) *op.ChargeBack {
	d.t.Helper()
	deposit := op.Deposit{Account: d.account, Reference: d.makeReference(), Amount: amount, Class: class, Disputable: true}
	expectEqual(d.t, "code of a deposit", d.applyDeposit(deposit).Code, protocol.CodeOK)
	return &op.ChargeBack{Account: d.account, Reference: deposit.Reference}
}

func (d *device) lowerAllowance(level int64) {
	d.applyOperation(&op.LowerAllowance{Account: d.account, Reference: d.makeReference(), Level: level})
}

func (d *device) adjustDeposits(class payword.Class, amount int64) {
	d.applyOperation(&op.Adjust{Account: d.account, Reference: d.makeReference(), Amount: amount, Class: class})
}

// expectBalance checks the account of a newEarningDevice, and the audit.
func (d *device) expectBalance(expected protocol.Balance) {
	d.t.Helper()
	expected.Earned = 900
	expectEqual(d.t, "balance", d.getBalance(d.account), expected)
	d.expectBalanced()
}

func listPermutations(elements []string) (permutations [][]string) {
	if len(elements) == 0 {
		return [][]string{nil}
	}
	for index, last := range elements {
		for _, permutation := range listPermutations(slices.Delete(slices.Clone(elements), index, index+1)) {
			permutations = append(permutations, append(permutation, last))
		}
	}
	return permutations
}

func TestCorrectionAndChargebackTakeADepositOnceInAnyOrder(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		class   payword.Class
		correct func(*device)
	}{
		"no correction":      {payword.Allowance, func(*device) {}},
		"cancellation":       {payword.Allowance, func(d *device) { d.lowerAllowance(0) }},
		"downgrade":          {payword.Allowance, func(d *device) { d.lowerAllowance(5000) }},
		"allowance adjusted": {payword.Allowance, func(d *device) { d.adjustDeposits(payword.Allowance, -100_000) }},
		"cash refunded":      {payword.Cash, func(d *device) { d.adjustDeposits(payword.Cash, -100_000) }},
		"cash refunded in parts": {payword.Cash, func(d *device) {
			d.adjustDeposits(payword.Cash, -30_000)
			d.adjustDeposits(payword.Cash, -65_000)
		}},
	} {
		for _, order := range listPermutations([]string{"correction", "chargeback", "settlement"}) {
			// The account pays only for the tokens that it used.
			for tokenCount, expected := range map[uint16]protocol.Balance{0: {Cash: 900}, 5: {Cash: 400}, 30: {Debt: 2100}} {
				t.Run(fmt.Sprint(name, order, tokenCount), func(t *testing.T) {
					d := newEarningDevice(t, payword.Cash)
					chargeback := d.depositDisputable(testCase.class, 100_000)
					terms := d.openChain(payee, 100)
					steps := map[string]func(){
						"correction": func() { testCase.correct(d) },
						"chargeback": func() { d.applyOperation(chargeback) },
						"settlement": func() { d.closeChain(terms, tokenCount) },
					}
					for _, step := range order {
						steps[step]()
						restoreShard(t, d.shards[0], encodeSnapshot(t, d.shards[0].Snapshot()))
					}
					d.expectBalance(expected)
				})
			}
		}
	}
}

func TestSubscriptionAfterAChargebackIsCreditedInFull(t *testing.T) {
	d := newEarningDevice(t, payword.Cash)
	chargeback := d.depositDisputable(payword.Allowance, 100_000)
	terms := d.openChain(payee, 100)
	d.applyOperation(chargeback)
	d.depositDisputable(payword.Allowance, 100_000)
	d.closeChain(terms, 0)
	d.expectBalance(protocol.Balance{Allowance: 100_000, Cash: 900})
}

func TestChargebackReportsTheAllowanceInEscrow(t *testing.T) {
	d := newEarningDevice(t, payword.Cash)
	chargeback := d.depositDisputable(payword.Allowance, 100_000)
	terms := d.openChain(payee, 100)
	d.lowerAllowance(60_000)
	d.expectReclaim(chargeback, 50_000, op.Reclaim{Pending: 10_000})
	d.closeChain(terms, 30)
	d.expectReclaim(chargeback, 60_000, op.Reclaim{})
}

func TestChargebackOfACancelledSubscriptionSparesTheNext(t *testing.T) {
	d := newEarningDevice(t, payword.Cash)
	first := d.depositDisputable(payword.Allowance, 100_000)
	d.lowerAllowance(0)
	second := d.depositDisputable(payword.Allowance, 100_000)
	d.applyOperation(first)
	d.expectBalance(protocol.Balance{Allowance: 100_000, Cash: 900})
	d.applyOperation(second)
	d.expectBalance(protocol.Balance{Cash: 900})
}

func TestChargebackIgnoresUnrelatedCorrections(t *testing.T) {
	// The stored count of corrections wraps at 256.
	for _, earlierCount := range []int{1, 255, 256} {
		d := newEarningDevice(t, payword.Cash)
		for range earlierCount {
			d.depositDisputable(payword.Cash, 50_000)
			d.adjustDeposits(payword.Cash, -50_000)
		}
		chargeback := d.depositDisputable(payword.Cash, 100_000)
		for _, class := range Classes {
			d.fundAccount(payer, class, 7000)
			d.adjustDeposits(class, -7000)
		}
		d.closeChain(d.openChain(payee, 100), 100)
		d.applyOperation(chargeback)
		d.expectBalance(protocol.Balance{Debt: 9100})
	}
}

func TestCorrectionIsDeductedFromOnlyOneChargeback(t *testing.T) {
	d := newEarningDevice(t, payword.Cash)
	first, second := d.depositDisputable(payword.Cash, 100_000), d.depositDisputable(payword.Cash, 100_000)
	d.spendCash(protocol.PurposeQuality, 100_000)
	d.adjustDeposits(payword.Cash, -100_000)
	d.applyOperation(first)
	d.applyOperation(second)
	d.expectBalance(protocol.Balance{Debt: 99_100})
}

// newVersion2Device returns a device of payer, in shards that are not yet at the latest version.
func newVersion2Device(t *testing.T) *device {
	f := newFixture(t, 2)
	for shard := range f.shardCount() {
		f.applyBatch(shard, func(b *Batch) { b.Append(&op.Upgrade{Version: op.Version2}) })
	}
	return f.startDevice(payer)
}

func TestChargebackDeductsACancellationFromBeforeTheUpgrade(t *testing.T) {
	d := newVersion2Device(t)
	chargeback := d.depositDisputable(payword.Allowance, 100_000)
	d.lowerAllowance(0)
	d.upgradeShards()
	d.applyOperation(chargeback)
	expectEqual(t, "balance", d.getBalance(payer), protocol.Balance{})
}

func TestSubscriptionAfterAChargebackFromBeforeTheUpgradeIsCreditedInFull(t *testing.T) {
	d := newVersion2Device(t)
	chargeback := d.depositDisputable(payword.Allowance, 100_000)
	terms := d.openChain(payee, 100)
	d.applyOperation(chargeback)
	d.upgradeShards()
	d.depositDisputable(payword.Allowance, 100_000)
	d.closeChain(terms, 0)
	expectEqual(t, "balance", d.getBalance(payer), protocol.Balance{Allowance: 100_000})
}
