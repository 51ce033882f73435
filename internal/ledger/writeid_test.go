package ledger

import (
	"testing"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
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
