package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"testing"
	"time"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func expectRowSize[Row any](t *testing.T, expected int) {
	t.Helper()
	var row Row
	if fieldSize, size := binary.Size(row), int(unsafe.Sizeof(row)); fieldSize != expected || size != expected {
		t.Errorf("%T has %d bytes of fields in %d bytes, expected %d with no padding and no pointer", row, fieldSize, size, expected)
	}
}

// A change of these sizes requires a new version.
func TestRowsHaveNoPadding(t *testing.T) {
	expectRowSize[accountRow](t, 80)
	expectRowSize[accountExtension](t, 64)
	expectRowSize[billCreditRow](t, 16)
	expectRowSize[keyedRow[depositRecord]](t, 40)
	expectRowSize[keyedRow[referenceClaim]](t, 20)
	expectRowSize[keyedRow[appliedGroup]](t, 56)
	expectRowSize[keyedRow[refusal]](t, 32)
	expectRowSize[keyedRow[billingHistory]](t, 72)
	expectRowSize[billingRecord](t, 32)
	expectRowSize[keyedRow[uint8]](t, 17)
	expectRowSize[session](t, 112)
	expectRowSize[keyedRow[funds]](t, 48)
	expectRowSize[keyedRow[lot]](t, 64)
	expectRowSize[escrowRecord](t, 12)
	expectRowSize[keyedRow[correctionList]](t, 24)
	expectRowSize[correction](t, 24)
	expectRowSize[keyedRow[writeGroup]](t, 48)
}

func TestSnapshotIsIsolatedFromApply(t *testing.T) {
	s := newSimulation(t, 1)
	s.upgradeShards()
	for range 4 {
		s.runSteps(500)
		expected := encodeSnapshot(t, s.shards[0].Snapshot())
		concurrent, delayed := s.shards[0].Snapshot(), s.shards[0].Snapshot()
		hashes := make(chan uint64, 1)
		go func() {
			defer concurrent.Release()
			hashes <- concurrent.Hash()
		}()
		s.runSteps(500)
		expectEqual(t, "hash computed during Apply", <-hashes, delayed.Hash())
		if !bytes.Equal(encodeSnapshot(t, delayed), expected) {
			t.Fatal("entries applied after Snapshot changed its content")
		}
	}
}

func TestRestoreRebuildsLargeIndexes(t *testing.T) {
	const accountCount = 5000
	f := newFixture(t, 1)
	for number := range accountCount {
		f.fundAccount(makeAccountID(number), payword.Cash, int64(number+1))
	}
	restoreShard(t, f.shards[0], encodeSnapshot(t, f.shards[0].Snapshot()))
	f.referenceCount = 0
	for number := range accountCount {
		f.fundAccount(makeAccountID(number), payword.Cash, int64(number+1))
		expectEqual(t, "cash after a repeated deposit", f.getBalance(makeAccountID(number)).Cash, int64(number+1))
	}
}

// buildBusyShard returns shard 0 of 2 with a row in each table, and the entries that built it.
func buildBusyShard(t testing.TB) (shard *Shard, entries [][]byte) {
	f := newFixture(t, 2)
	f.onEntry = func(shard uint16, entry []byte) {
		if shard == 0 {
			entries = append(entries, entry)
		}
	}
	f.setPolicy(useShortWindows)
	deposit := op.Deposit{Account: payer, Reference: Reference{}, Amount: 1_000_000, Class: payword.Cash, Disputable: true}
	f.applyBatch(0, func(b *Batch) {
		b.Append(&op.ClaimReference{Account: payer, Reference: deposit.Reference})
		b.Append(&deposit)
		b.Append(&op.SetBillAmount{Account: payer, Name: []byte("payer"), Period: 0, Amount: 5})
		b.Append(&op.SetMetadata{ExpectedVersion: 0, Record: []byte("metadata")})
		b.Append(&op.StartGeneration{Generation: 1})
	})
	d := f.startDevice(payer)
	d.spendCash(protocol.PurposeBill, 5)
	f.redeemChain(d.openChain(payee, 10), 3, true)
	f.redeemChain(d.openChain(makeAccountID(2), 10), 3, false)
	f.serveFor(6 * time.Second)
	f.applyBatch(0, func(b *Batch) {
		b.Append(&op.ClosePeriod{Period: 1})
		b.Append(&op.SetFrozen{Account: payer, Frozen: false})
		b.Append(&op.ChargeBack{Account: payer, Reference: deposit.Reference})
	})
	f.upgradeShards()
	f.applyOperation(&op.DepositExpiring{Account: payer, Reference: f.makeReference(), Amount: 500, ExpiresAt: f.now.Unix() + 1})
	f.applyBatch(0, func(b *Batch) {
		b.AppendRequest(&op.Request{Operation: &op.Adjust{Account: payer, Reference: f.makeReference(), Amount: -5, Class: payword.Promo}, Operator: "operator", Note: []byte("note")})
	})
	return f.shards[0], entries
}

func TestRestoreRefusesDamage(t *testing.T) {
	shard, _ := buildBusyShard(t)
	data, expectedHash := encodeSnapshot(t, shard.Snapshot()), hashShard(shard)
	for offset := 0; offset < len(data); offset += 97 {
		flipped := bytes.Clone(data)
		flipped[offset] ^= 0x10
		for _, damaged := range [][]byte{flipped, data[:offset]} {
			if err := shard.Restore(bytes.NewReader(damaged)); !errors.Is(err, ErrCorruptSnapshot) {
				t.Fatalf("Restore with damage at offset %d returned %v, expected ErrCorruptSnapshot", offset, err)
			}
		}
	}
	expectEqual(t, "hash after failed restores", hashShard(shard), expectedHash)
	expectEqual(t, "refusal by another shard", errors.Is(NewShard(1, 2).Restore(bytes.NewReader(data)), ErrCorruptSnapshot), true)
}

func TestUnknownVersionsAreRefused(t *testing.T) {
	shard, entries := buildBusyShard(t)
	data := encodeSnapshot(t, shard.Snapshot())
	data[len(snapshotMagic)] = byte(op.LatestVersion + 1)
	expectEqual(t, "refusal of a snapshot", errors.Is(shard.Restore(bytes.NewReader(data)), ErrUnsupportedVersion), true)
	entries[0][0]++
	expectEqual(t, "refusal of an entry", errors.Is(shard.Apply(entries[0], nil), ErrUnsupportedVersion), true)
}

// FuzzApply checks that no entry panics, that an undecodable one has no effect,
// and that the shard's own books stay balanced.
func FuzzApply(f *testing.F) {
	shard, entries := buildBusyShard(f)
	initial, initialHash := encodeSnapshot(f, shard.Snapshot()), hashShard(shard)
	for _, entry := range entries {
		f.Add(entry)
	}
	f.Fuzz(func(t *testing.T, entry []byte) {
		restoreShard(t, shard, initial)
		if shard.Apply(entry, nil) != nil {
			expectEqual(t, "hash after an undecodable entry", hashShard(shard), initialHash)
		}
		restoreShard(t, shard, encodeSnapshot(t, shard.Snapshot()))
		snapshot := shard.Snapshot()
		defer snapshot.Release()
		var result AuditResult
		report := snapshot.Report()
		if result.checkShard(&report); len(result.Violations) > 0 {
			t.Fatalf("entry caused violations %q", result.Violations)
		}
	})
}

// FuzzRestore appends a valid checksum, so that the input reaches the checks behind it.
func FuzzRestore(f *testing.F) {
	shard, _ := buildBusyShard(f)
	for _, seed := range []*Shard{shard, NewShard(0, 2)} {
		data := encodeSnapshot(f, seed.Snapshot())
		f.Add(data[:len(data)-8])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		data = binary.LittleEndian.AppendUint64(bytes.Clone(data), xxh3.Hash(data))
		if shard.Restore(bytes.NewReader(data)) != nil {
			return
		}
		snapshot := shard.Snapshot()
		snapshot.Report()
		expectedHash := snapshot.Hash()
		restoreShard(t, shard, encodeSnapshot(t, snapshot))
		expectEqual(t, "hash after a second restore", hashShard(shard), expectedHash)
	})
}
