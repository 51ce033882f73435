package history

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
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
	applyRequest(t, durableRecorder, 0, op.Request{
		Operation: &op.Deposit{Account: deriveAccount(1), Reference: op.HashReference(erasedText), Amount: 5, Class: payword.Cash},
		Note:      codec.Append(nil, &op.Note{Reference: erasedText}),
	})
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
