package ledger

import (
	"testing"

	"github.com/novellastream/chunkpay/internal/ledger/op"
)

// newShardAtVersion returns a fixture of one shard with one entry, which has no writer.
func newShardAtVersion(t *testing.T, version uint16) *fixture {
	f := newFixture(t, 1)
	f.applyBatch(0, func(b *Batch) { b.Append(&op.Upgrade{Version: version}) })
	return f
}

// writeEntries applies one entry for each of writers, and returns the lineage after them. 0 names no writer.
func (f *fixture) writeEntries(writers ...op.WriterID) Lineage {
	for _, writer := range writers {
		f.applyBatch(0, func(b *Batch) {
			if writer != 0 {
				b.Append(&op.Upgrade{Version: op.Version5})
				b.Append(&op.SetWriter{Writer: writer})
			}
			b.Append(&op.Tick{})
		})
	}
	return f.shards[0].Lineage()
}

func TestCheckDescent(t *testing.T) {
	for _, testCase := range []struct {
		name           string
		earlier, later []op.WriterID
		expected       Descent
	}{
		{"equal states", []op.WriterID{1, 0}, []op.WriterID{1, 0}, DescentProven},
		{"more entries of the last writer", []op.WriterID{1, 0}, []op.WriterID{1, 0, 0}, DescentProven},
		{"next writer follows the last entry", []op.WriterID{1, 0}, []op.WriterID{1, 0, 2, 3}, DescentProven},
		{"next writer replaces the last entry", []op.WriterID{1, 0}, []op.WriterID{1, 2, 0}, DescentRefuted},
		{"last writer is missing", []op.WriterID{1, 2}, []op.WriterID{1, 0, 0}, DescentRefuted},
		{"same entry count", []op.WriterID{1, 2}, []op.WriterID{1, 3}, DescentRefuted},
		{"fewer entries", []op.WriterID{1, 0}, []op.WriterID{1}, DescentRefuted},
		{"upgrade follows the last entry", []op.WriterID{0, 0}, []op.WriterID{0, 0, 1}, DescentUnknown},
		{"upgrade replaces the last entry", []op.WriterID{0, 0}, []op.WriterID{0, 1, 0}, DescentRefuted},
		{"upgrade is missing", []op.WriterID{0, 1}, []op.WriterID{0, 0, 0}, DescentRefuted},
		{"upgrade is repeated later", []op.WriterID{0, 1}, []op.WriterID{0, 0, 2}, DescentRefuted},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			earlier := newShardAtVersion(t, op.Version4).writeEntries(testCase.earlier...)
			f := newShardAtVersion(t, op.Version4)
			f.writeEntries(testCase.later...)
			restoreShard(t, f.shards[0], encodeSnapshot(t, f.shards[0].Snapshot()))
			expectEqual(t, "descent", f.shards[0].Lineage().CheckDescent(earlier), testCase.expected)
		})
	}
}

func TestDescentIsUnknownOnceTheWriterIsDisplaced(t *testing.T) {
	f := newShardAtVersion(t, op.Version5)
	first := f.writeEntries(1, 1)
	second := f.writeEntries(2)
	for writer := range op.WriterID(MaxWriterCount - 2) {
		f.writeEntries(3 + writer)
	}
	full := f.shards[0].Lineage()
	expectEqual(t, "descent with a full list", full.CheckDescent(first), DescentProven)
	f.writeEntries(1 << 40)
	restoreShard(t, f.shards[0], encodeSnapshot(t, f.shards[0].Snapshot()))
	last := f.shards[0].Lineage()
	expectEqual(t, "descent from the displaced writer", last.CheckDescent(first), DescentUnknown)
	expectEqual(t, "descent from the oldest writer", last.CheckDescent(second), DescentProven)
	expectEqual(t, "descent of the earlier copy", full.CheckDescent(first), DescentProven)
}
