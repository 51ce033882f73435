package history

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
)

const erasedText = "invoice of eve"

func applyRequest(t *testing.T, durableRecorder *DurableRecorder, day int, request op.Request) {
	batch := ledger.NewBatch(1)
	batch.AppendRequest(&request)
	testutil.RequireNoError(t, durableRecorder.Apply(batch.Finish(firstDay.AddDate(0, 0, day), ledger.DefaultTariff()), nil))
}

// writeFileWithText applies, to an empty durableRecorder, the entries that leave erasedText in a file.
func writeFileWithText(t *testing.T, durableRecorder *DurableRecorder) (path string) {
	applyRequest(t, durableRecorder, 0, op.Request{Operation: &op.Upgrade{Version: op.Version2}})
	applyDays(t, durableRecorder, 0, 0, 0)
	applyRequest(t, durableRecorder, 0, *buildDepositWithNote(1, erasedText))
	applyDays(t, durableRecorder, 1)
	testutil.RequireNoError(t, durableRecorder.Flush())
	paths := findErasedText(durableRecorder)
	testutil.RequireEqual(t, "count of files with the text", len(paths), 1)
	return paths[0]
}

func eraseAccount(t *testing.T, durableRecorder *DurableRecorder) {
	applyRequest(t, durableRecorder, 1, op.Request{Operation: &op.Erase{Account: deriveAccount(1)}})
	testutil.RequireNoError(t, durableRecorder.ApplyErasures())
}

func findErasedText(durableRecorder *DurableRecorder) (paths []string) {
	for _, path := range testutil.Must(filepath.Glob(filepath.Join(durableRecorder.Store.Directory, "*"))) {
		if bytes.Contains(testutil.Must(os.ReadFile(path)), []byte(erasedText)) {
			paths = append(paths, path)
		}
	}
	return paths
}

func TestErasureLeavesNoTextAfterAFault(t *testing.T) {
	for name, injectFault := range map[string]func(t *testing.T, durableRecorder *DurableRecorder, path string){
		"replay after a crash": func(t *testing.T, durableRecorder *DurableRecorder, _ string) {
			eraseAccount(t, durableRecorder)
			durableRecorder.Reset()
			writeFileWithText(t, durableRecorder)
		},
		"wrong marker of release 0.3.0": func(t *testing.T, durableRecorder *DurableRecorder, _ string) {
			marker := fmt.Appendln(nil, durableRecorder.Ledger.Position().EntryCount+1, deriveAccount(1))
			testutil.RequireNoError(t, os.WriteFile(filepath.Join(durableRecorder.Store.Directory, "erased"), marker, 0o600))
		},
		"temporary file of a crash": func(t *testing.T, durableRecorder *DurableRecorder, path string) {
			testutil.RequireNoError(t, os.Rename(path, filepath.Join(durableRecorder.Store.Directory, "."+filepath.Base(path)+".partial")))
		},
		"file of entries that an override discarded": func(t *testing.T, durableRecorder *DurableRecorder, _ string) {
			durableRecorder.Reset()
			applyRequest(t, durableRecorder, 0, op.Request{Operation: &op.Upgrade{Version: op.Version2}})
			applyRequest(t, durableRecorder, 1, op.Request{Operation: &op.StartGeneration{Generation: 1}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			durableRecorder := newTestRecorder(t)
			injectFault(t, durableRecorder, writeFileWithText(t, durableRecorder))
			if eraseAccount(t, durableRecorder); len(findErasedText(durableRecorder)) > 0 {
				t.Errorf("the erased text is still in %q", findErasedText(durableRecorder))
			}
		})
	}
}

func buildDepositWithNote(number int, reference string) *op.Request {
	return &op.Request{
		Operation: &op.Deposit{Account: deriveAccount(number), Reference: op.HashReference(reference), Amount: 5, Class: payword.Cash},
		Note:      codec.Append(nil, &op.Note{Reference: reference}),
	}
}

func TestBulkErasureRewritesTheOpenSegmentOnce(t *testing.T) {
	const accountCount = 2000
	measureErasure := func(erasedCount int) (allocatedSize uint64) {
		durableRecorder := newTestRecorder(t)
		applyRequest(t, durableRecorder, 0, op.Request{Operation: &op.Upgrade{Version: op.Version2}})
		deposits, erasures := ledger.NewBatch(1), ledger.NewBatch(1)
		for number := range accountCount {
			deposits.AppendRequest(buildDepositWithNote(number, fmt.Sprint("invoice ", number)))
		}
		for number := range erasedCount {
			erasures.Append(&op.Erase{Account: deriveAccount(number)})
		}
		erasures.AppendRequest(buildDepositWithNote(0, "invoice after the erasure"))
		testutil.RequireNoError(t, durableRecorder.Apply(deposits.Finish(firstDay, ledger.DefaultTariff()), nil))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		testutil.RequireNoError(t, durableRecorder.Apply(erasures.Finish(firstDay, ledger.DefaultTariff()), nil))
		runtime.ReadMemStats(&after)

		_, records := durableRecorder.ListOpenItems()
		records = slices.DeleteFunc(records, func(record Record) bool { return len(record.Items[0].Note) == 0 })
		testutil.RequireEqual(t, "count of notes", len(records), accountCount-erasedCount+1)
		testutil.RequireEqual(t, "account of the last note", records[len(records)-1].Account, deriveAccount(0))
		return after.TotalAlloc - before.TotalAlloc
	}
	if singleSize, bulkSize := measureErasure(1), measureErasure(500); bulkSize > 10*singleSize {
		t.Errorf("500 erasures allocated %d bytes, expected at most 10 times the %d of one erasure", bulkSize, singleSize)
	}
}
