package ledger

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const testBatch op.BatchID = 7

func (f *fixture) depositInBatch(account payword.AccountID, class payword.Class, amount int64, edit func(*op.DepositInBatch)) *op.DepositInBatch {
	deposit := &op.DepositInBatch{Deposit: op.Deposit{Account: account, Reference: f.makeReference(), Amount: amount, Class: class}, Batch: testBatch}
	edit(deposit)
	expectEqual(f.t, "DepositInBatch code", f.applyOperation(deposit).Code, protocol.CodeOK)
	return deposit
}

func markDisputable(deposit *op.DepositInBatch) { deposit.Disputable = true }

func (f *fixture) reverseRow(deposit *op.DepositInBatch) Result {
	result := f.applyBatch(f.findShard(deposit.Account), func(b *Batch) {
		b.Append(&op.CloseBatch{Batch: deposit.Batch})
		b.Append(&op.ReverseDeposit{Batch: deposit.Batch, Reference: deposit.Reference})
	})
	expectEqual(f.t, "ReverseDeposit code", result.Code, protocol.CodeOK)
	return result
}

func TestReversalTakesNeitherEarningsNorFundedTokens(t *testing.T) {
	f := newLimitedFixture(t, 2, op.IssuanceLimits{})
	alice, bob := makeAccountID(0), makeAccountID(1)
	f.fundAccount(bob, payword.Cash, 100_000)
	f.redeemChain(f.startDevice(bob).openChain(alice, 10), 10, true)
	deposit := f.depositInBatch(alice, payword.Cash, 10_000, func(*op.DepositInBatch) {})
	chain := f.startDevice(alice).openChain(bob, 8)
	result := f.reverseRow(deposit)
	expectEqual(t, "amount", result.Amount, 9200)
	expectEqual(t, "rest", decodeReclaim(result), op.Reclaim{Pending: 800})

	expectEqual(t, "credited token count", f.redeemChain(chain, 3, true).TokenCount, 3)
	f.drainOutboxes()
	result = f.reverseRow(deposit)
	expectEqual(t, "final amount", result.Amount, 9700)
	expectEqual(t, "final rest", decodeReclaim(result), op.Reclaim{Shortfall: 300})
	expectEqual(t, "balance", f.getBalance(alice), protocol.Balance{Cash: 900, Earned: 900})
	f.expectBalanced()
}

func TestReversalAndChargebackTakeADepositOnce(t *testing.T) {
	for _, isReversalFirst := range []bool{true, false} {
		f := newLimitedFixture(t, 1, op.IssuanceLimits{})
		alice := makeAccountID(0)
		f.fundAccount(alice, payword.Cash, 500)
		deposit := f.depositInBatch(alice, payword.Cash, 300, markDisputable)
		if isReversalFirst {
			expectEqual(t, "reversed amount", f.reverseRow(deposit).Amount, 300)
		}
		expectEqual(t, "ChargeBack code", f.applyOperation(&op.ChargeBack{Account: alice, Reference: deposit.Reference}).Code, protocol.CodeOK)
		expectEqual(t, "row is skipped", f.reverseRow(deposit).Number == 300, !isReversalFirst)
		expectEqual(t, "balance", f.getBalance(alice), protocol.Balance{Cash: 500})
		f.expectBalanced()
	}
}

func TestChargebackOfAReversedDepositNeedsATotal(t *testing.T) {
	f := newLimitedFixture(t, 1, op.IssuanceLimits{})
	alice, bob := makeAccountID(0), makeAccountID(1)
	deposit := f.depositInBatch(alice, payword.Cash, 10_000, markDisputable)
	device := f.startDevice(alice)
	f.redeemChain(device.openChain(bob, 4), 4, true)
	chain := device.openChain(bob, 8)
	expectEqual(t, "rest of the reversal", decodeReclaim(f.reverseRow(deposit)), op.Reclaim{Pending: 800, Shortfall: 400})
	chargeback := &op.ChargeBack{Account: alice, Reference: deposit.Reference}
	result := f.applyOperation(chargeback)
	expectEqual(t, "amount", result.Amount, 0)
	expectEqual(t, "rest of the chargeback", decodeReclaim(result), op.Reclaim{Shortfall: 1200})

	f.redeemChain(chain, 3, true)
	expectEqual(t, "code of a total with reversed credit", f.applyOperation(buildRaise(chargeback, 701)).Code, protocol.CodeInvalidArgument)
	expectEqual(t, "amount with the total", f.applyOperation(buildRaise(chargeback, 700)).Amount, 700)
	expectEqual(t, "balance", f.getBalance(alice), protocol.Balance{Debt: 700})
	f.expectBalanced()
}

func TestReversalAndExpiryTakeADepositOnce(t *testing.T) {
	for _, isReversalFirst := range []bool{true, false} {
		f := newLimitedFixture(t, 1, op.IssuanceLimits{})
		alice := makeAccountID(0)
		f.fundAccount(alice, payword.Promo, 500)
		deposit := f.depositInBatch(alice, payword.Promo, 300, func(deposit *op.DepositInBatch) {
			deposit.Expires, deposit.ExpiresAt = true, f.now.Unix()+10
		})
		if isReversalFirst {
			expectEqual(t, "reversed amount", f.reverseRow(deposit).Amount, 300)
		}
		f.now = f.now.Add(time.Minute)
		f.expirePromo()
		expectEqual(t, "row is skipped", f.reverseRow(deposit).Number == 300, !isReversalFirst)
		expectEqual(t, "balance", f.getBalance(alice), protocol.Balance{Promo: 500})
		f.expectBalanced()
	}
}

// K400: a reversal took the promo that expired first, so the batch's own promo stayed.
func TestReversalLeavesTheExpiriesOfOtherPromo(t *testing.T) {
	// A lifetime is in seconds, and 0 is no expiry.
	lifetimes := []int64{10, 100, 1000, 0}
	for _, reversedLifetime := range lifetimes {
		f := newLimitedFixture(t, 1, op.IssuanceLimits{})
		alice, startTime := makeAccountID(0), f.now
		depositPromo := func(batch op.BatchID, amount, lifetime int64) *op.DepositInBatch {
			return f.depositInBatch(alice, payword.Promo, amount, func(deposit *op.DepositInBatch) {
				deposit.Batch = batch
				if lifetime > 0 {
					deposit.Expires, deposit.ExpiresAt = true, startTime.Unix()+lifetime
				}
			})
		}
		for _, lifetime := range lifetimes {
			depositPromo(testBatch+1, 100, lifetime)
		}
		expectEqual(t, "reversed amount", f.reverseRow(depositPromo(testBatch, 250, reversedLifetime)).Amount, 250)
		for index, lifetime := range lifetimes[:3] {
			f.now = startTime.Add(time.Duration(lifetime+1) * time.Second)
			f.expirePromo()
			name := fmt.Sprintf("promo after %d s, with a reversed lifetime of %d s", lifetime, reversedLifetime)
			expectEqual(t, name, f.getBalance(alice).Promo, int64(300-100*index))
		}
		f.expectBalanced()
	}
}

func TestReversalOfUsedPromoTakesPromoThatExpiresEarlier(t *testing.T) {
	f := newLimitedFixture(t, 1, op.IssuanceLimits{})
	alice := makeAccountID(0)
	deposit := f.depositInBatch(alice, payword.Promo, 500, func(*op.DepositInBatch) {})
	f.redeemChain(f.startDevice(alice).openChain(makeAccountID(1), 2), 2, true)
	f.depositInBatch(alice, payword.Promo, 300, func(other *op.DepositInBatch) {
		other.Batch, other.Expires, other.ExpiresAt = testBatch+1, true, f.now.Unix()+10
	})
	expectEqual(t, "reversed amount", f.reverseRow(deposit).Amount, 500)
	expectEqual(t, "promo", f.getBalance(alice).Promo, 100)
	f.now = f.now.Add(time.Minute)
	f.expirePromo()
	expectEqual(t, "promo after the expiry", f.getBalance(alice).Promo, 0)
	f.expectBalanced()
}

func TestAttemptOfAnAppliedCallKeepsItsOutcomeAfterTheReversal(t *testing.T) {
	f := newLimitedFixture(t, 1, op.IssuanceLimits{})
	deposit := &op.DepositInBatch{Deposit: op.Deposit{Account: makeAccountID(0), Amount: 5, Class: payword.Cash}, Batch: testBatch}
	send := func(group byte) protocol.Code {
		request := op.Request{Operation: deposit, WriteID: op.WriteID{Group: [16]byte{group}}}
		return f.applyBatch(0, func(b *Batch) { b.AppendRequest(&request) }).Code
	}
	expectEqual(t, "code", send(1), protocol.CodeOK)
	f.reverseRow(deposit)
	expectEqual(t, "code of a late copy", send(1), protocol.CodeOK)
	expectEqual(t, "code of a new call", send(2), protocol.CodeReversed)
	expectEqual(t, "balance", f.getBalance(deposit.Account), protocol.Balance{})
}

func TestRowsOfInterleavedBatchesLeaveMemory(t *testing.T) {
	f := newLimitedFixture(t, 1, op.IssuanceLimits{})
	var files [][]byte
	f.shards[0].SetObservers(func(event *Event) {
		if event.Kind == EventSpilled {
			files = append(files, bytes.Clone(event.Note))
		}
	}, nil)
	expected := map[op.BatchID][]Reference{}
	const rowsPerEntry = SpillRowCount / 2
	for range 3 {
		f.applyBatch(0, func(b *Batch) {
			for index := range rowsPerEntry {
				deposit := op.Deposit{Account: makeAccountID(0), Reference: f.makeReference(), Amount: 1, Class: payword.Cash}
				id := op.BatchID(1 + index%2)
				b.Append(&op.DepositInBatch{Deposit: deposit, Batch: id})
				expected[id] = append(expected[id], deposit.Reference)
			}
		})
	}
	restored := NewShard(0, 1)
	restoreShard(t, restored, encodeSnapshot(t, f.shards[0].Snapshot()))
	expectEqual(t, "rows in memory", restored.batchRows.rowCount, rowsPerEntry)
	for id, rows := range expected {
		expectEqual(t, fmt.Sprint("batch ", id, " has its rows"), slices.Equal(readBatchRows(f, restored, id, files), rows), true)
	}
}

func TestAuditFindsTheReversalOfAnotherBatchsRow(t *testing.T) {
	f := newLimitedFixture(t, 1, op.IssuanceLimits{})
	f.depositInBatch(makeAccountID(0), payword.Cash, 300, func(*op.DepositInBatch) {})
	other := f.depositInBatch(makeAccountID(0), payword.Cash, 200, func(deposit *op.DepositInBatch) { deposit.Batch++ })
	other.Batch = testBatch
	f.reverseRow(other)
	reports := f.collectReports()
	expectEqual(t, "violations", fmt.Sprint(Audit(reports, reports).Violations), "[shard 0: the reversals of 1 batches differ from what they credited]")
}

func FuzzBatchID(f *testing.F) {
	f.Add("00000000000000aB")
	f.Add("0000000000000000")
	f.Add("+000000000000001")
	f.Fuzz(func(t *testing.T, text string) {
		var id op.BatchID
		if id.UnmarshalText([]byte(text)) == nil && (id == 0 || !bytes.EqualFold([]byte(id.String()), []byte(text))) {
			t.Errorf("%q is read as %v", text, id)
		}
	})
}
