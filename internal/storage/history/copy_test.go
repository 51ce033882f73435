package history

import (
	"fmt"
	"os"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/payword"
)

func makeSegment(number uint64) Segment {
	return Segment{Start: ledger.Position{EntryCount: number}, End: ledger.Position{EntryCount: number + 1}}
}

func TestCopyHasNoErasedNoteAndNoDamagedFile(t *testing.T) {
	source, destination := Store{t.TempDir()}, Store{t.TempDir()}
	erased, kept := payword.AccountID{1}, payword.AccountID{2}
	catalog := Catalog{Closed: []Segment{makeSegment(0), makeSegment(1)}, Erasures: []Erasure{{erased, 5}}}
	for _, segment := range catalog.Closed {
		var records []Record
		for _, account := range []payword.AccountID{erased, kept} {
			item := Item{EntryCount: segment.End.EntryCount, Kind: ledger.EventDeposited, Class: payword.Cash, Note: []byte("note")}
			records = append(records, Record{Account: account, Items: []Item{item}})
		}
		testutil.RequireNoError(t, source.Write(segment, records, nil))
	}
	damagedPath := source.GetPath(catalog.Closed[1])
	data := testutil.Must(os.ReadFile(damagedPath))
	data[len(data)-checksumSize-1]++
	testutil.RequireNoError(t, os.WriteFile(damagedPath, data, 0o600))

	testutil.RequireNoError(t, source.CopyTo(destination, catalog))
	for account, expected := range map[payword.AccountID]string{erased: "", kept: "note"} {
		record := testutil.Must(destination.FindRecord(catalog.Closed[0], account))
		testutil.RequireEqual(t, fmt.Sprint("note of ", account), string(record.Items[0].Note), expected)
	}
	testutil.RequireEqual(t, "existence of the damaged file's copy", destination.HasFile(catalog.Closed[1]), false)
}

// BenchmarkCopyTo copies one day of one of 16 shards, with 5 million active accounts in all.
func BenchmarkCopyTo(b *testing.B) {
	source, destination, catalog := Store{b.TempDir()}, Store{b.TempDir()}, Catalog{Closed: []Segment{makeSegment(0)}}
	records := make([]Record, 5_000_000/16)
	for index := range records {
		records[index] = Record{Account: payword.DeriveAccountID(nil, fmt.Sprint(index)), ClosingTotal: 4_000_000}
		records[index].Chains = ChainTotals{Paid: 300_000, Refunded: 100_000, Earned: 270_000, Fees: 30_000}
	}
	testutil.RequireNoError(b, source.Write(catalog.Closed[0], records, nil))
	b.SetBytes(testutil.Must(os.Stat(source.GetPath(catalog.Closed[0]))).Size())
	for b.Loop() {
		testutil.RequireNoError(b, source.CopyTo(destination, catalog))
	}
}
