package ledger

import (
	"fmt"
	"testing"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func TestWriteIDSurvivesOneRotationAndASnapshot(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.upgradeShards()
	buildRequest := func() *op.Request {
		reference := f.makeReference()
		return &op.Request{Operation: &op.Deposit{Account: payer, Reference: reference, Amount: 1, Class: payword.Cash}, WriteID: op.WriteID{Group: reference, Index: 255}}
	}
	first := buildRequest()
	for _, expected := range []bool{false, false, true} {
		expectEqual(t, "Duplicate", f.applyBatch(0, func(b *Batch) { b.AppendRequest(first) }).Duplicate, expected)
		f.shards[0].servingTime += writeRetention
		f.applyBatch(0, func(b *Batch) {
			for range minWriteGroupCount + 1 {
				b.AppendRequest(buildRequest())
			}
		})
		// No spill evicts the first reference, so that it needs no lookup.
		f.shards[0].deposits.setRow(&f.shards[0].versions, first.WriteID.Group, depositRecord{requested: 1, class: payword.Cash})
		restoreShard(t, f.shards[0], encodeSnapshot(t, f.shards[0].Snapshot()))
	}
}

func TestWriteIDDoesNotApplyToTheNextRequest(t *testing.T) {
	f := newFixture(t, 1)
	f.upgradeShards()
	deposit := &op.Deposit{Account: payer, Reference: f.makeReference(), Amount: 1, Class: payword.Cash}
	result := f.applyBatch(0, func(b *Batch) {
		b.AppendRequest(&op.Request{Operation: deposit, WriteID: op.WriteID{Group: [16]byte{1}}})
		b.AppendRequest(&op.Request{Operation: deposit})
	})
	expectEqual(t, "Duplicate", result.Duplicate, true)
}

func TestRecentWritesAreKeptForTheRetention(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.upgradeShards()
	buildFreeze := func(isFrozen bool) *op.Request {
		return &op.Request{Operation: &op.SetFrozen{Account: payer, Frozen: isFrozen}, WriteID: op.WriteID{Group: f.makeReference()}}
	}
	first := buildFreeze(false)
	f.applyBatch(0, func(b *Batch) {
		b.AppendRequest(first)
		for range 3 * minWriteGroupCount {
			b.AppendRequest(buildFreeze(true))
		}
		b.AppendRequest(first)
	})
	expectEqual(t, "Frozen after a late copy", f.shards[0].Account(payer).Frozen, true)
}

func buildAttempt(callID Reference, operation op.Operation) *op.Request {
	return &op.Request{Operation: operation, WriteID: op.WriteID{Group: callID, Index: 7}}
}

func TestLateCopyOfAWriteChangesNothing(t *testing.T) {
	t.Parallel()
	card, other := op.HashReference("card"), op.HashReference("other")
	deposit := &op.Deposit{Account: payee, Reference: card, Amount: 500, Class: payword.Allowance, Disputable: true}
	billAmount := &op.SetBillAmount{Account: payer, Amount: 500, Name: []byte("payer")}
	// The write has the code, and would have another effect after the later operation.
	for name, testCase := range map[string]struct {
		write, later op.Operation
		code         protocol.Code
	}{
		"unfreeze":                   {&op.SetFrozen{Account: payer}, &op.SetFrozen{Account: payer, Frozen: true}, protocol.CodeOK},
		"bill amount before a close": {billAmount, &op.ClosePeriod{Period: 1}, protocol.CodeOK},
		"bill amount before erasure": {billAmount, &op.Erase{Account: payer}, protocol.CodeOK},
		"erasure":                    {&op.Erase{Account: payer}, billAmount, protocol.CodeOK},
		"early bill amount":          {&op.SetBillAmount{Account: payer, Period: 2, Amount: 5}, &op.ClosePeriod{Period: 1}, protocol.CodeConflict},
		"refused erasure":            {&op.Erase{Account: payee}, deposit, protocol.CodeNotFound},
		"refused chargeback":         {&op.ChargeBack{Account: payee, Reference: card}, deposit, protocol.CodeNotFound},
		"refused lowering":           {&op.LowerAllowance{Account: payee, Reference: other}, deposit, protocol.CodeNotFound},
		"refused adjustment":         {&op.Adjust{Account: payee, Reference: other, Amount: 5, Class: payword.Cash}, deposit, protocol.CodeNotFound},
		"refused invoice":            {&op.PayInvoice{Account: payee, Reference: other, Amount: 5}, deposit, protocol.CodeNotFound},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			f.upgradeShards()
			f.fundAccount(payer, payword.Cash, 1000)
			shard, callID := f.shards[0], f.makeReference()
			send := func(request *op.Request) protocol.Code {
				return f.applyBatch(0, func(b *Batch) { b.AppendRequest(request) }).Code
			}
			readState := func() string {
				status := shard.Status()
				return fmt.Sprint(shard.Account(payer), shard.Account(payee), status.NameRevision, status.ErasureCount, shard.deposits.current.rowCount)
			}
			late := buildAttempt(callID, testCase.write)
			expectEqual(t, "code of the repeat", send(buildAttempt(callID, testCase.write)), testCase.code)
			expectEqual(t, "code of the later operation", send(&op.Request{Operation: testCase.later}), protocol.CodeOK)
			restoreShard(t, shard, encodeSnapshot(t, shard.Snapshot()))
			expected := readState()
			expectEqual(t, "code of the late copy", send(late), testCase.code)
			expectEqual(t, "state after the late copy", readState(), expected)

			expectEqual(t, "code of a new call", send(buildAttempt(f.makeReference(), testCase.write)), protocol.CodeOK)
			expectEqual(t, "a new call has an effect", readState() != expected, true)
		})
	}
}

func TestEqualDepositsWithoutACallIDShareARefusalUntilTheReferenceIsUsed(t *testing.T) {
	f := newFixture(t, 1)
	f.upgradeShards()
	policy := f.shards[0].policy
	deposit := &op.Deposit{Account: payer, Reference: f.makeReference(), Amount: policy.DisputeLimit + 1, Class: payword.Cash, Disputable: true}
	send := func(scope op.WriteScope) Result {
		return f.applyBatch(0, func(b *Batch) {
			b.AppendRequest(&op.Request{Operation: deposit, WriteID: op.WriteID{Group: f.makeReference()}, WriteScope: scope})
		})
	}
	scope := op.WriteScope{Group: [16]byte{1}}
	expectEqual(t, "code of the repeat", send(scope).Code, protocol.CodeDisputeLimit)
	policy.DisputeLimit *= 2
	f.applyBatch(0, func(b *Batch) { b.SetPolicy(policy) })
	expectEqual(t, "code of the late copy", send(scope).Code, protocol.CodeDisputeLimit)
	expectEqual(t, "cash after the late copy", f.getBalance(payer).Cash, 0)
	expectEqual(t, "amount of a call with an ID", send(op.WriteScope{}).Amount, deposit.Amount)
	expectEqual(t, "Duplicate afterwards", send(scope).Duplicate, true)
	expectEqual(t, "cash", f.getBalance(payer).Cash, deposit.Amount)
}

// No broker sends entry counts, but stored logs have them.
func TestScopeWithEntryCountsIsReplayed(t *testing.T) {
	f := newOracleFixture(t)
	sendUnfreeze := func(earlierCount, count uint64) protocol.Code {
		request := buildAttempt(f.makeReference(), &op.SetFrozen{Account: payer})
		request.WriteScope = op.WriteScope{Group: [16]byte{1}, EntryCount: count, EarlierEntryCount: earlierCount}
		return f.applyBatch(0, func(b *Batch) { b.AppendRequest(request) }).Code
	}
	before := f.shards[0].entryCount
	sendUnfreeze(before, before)
	f.applyOperation(&op.SetFrozen{Account: payer, Frozen: true})
	after := f.shards[0].entryCount
	expectEqual(t, "code of an earlier attempt", sendUnfreeze(before, before), protocol.CodeOK)
	expectEqual(t, "code after a slow read", sendUnfreeze(before, after), protocol.CodeUnavailable)
	expectEqual(t, "Frozen after both", f.shards[0].Account(payer).Frozen, true)
	expectEqual(t, "code of a later call", sendUnfreeze(after, after), protocol.CodeOK)
	expectEqual(t, "Frozen after it", f.shards[0].Account(payer).Frozen, false)
}
