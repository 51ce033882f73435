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

func applyRequest(t *testing.T, keeper *Keeper, day int, request op.Request) {
	batch := ledger.NewBatch(1)
	batch.AppendRequest(&request)
	testutil.RequireNoError(t, keeper.Apply(batch.Finish(firstDay.AddDate(0, 0, day), ledger.DefaultTariff()), nil))
}

// writeFileWithText applies, to an empty keeper, the entries that leave erasedText in a file.
func writeFileWithText(t *testing.T, keeper *Keeper) (path string) {
	applyRequest(t, keeper, 0, op.Request{Operation: &op.Upgrade{Version: op.Version2}})
	applyDays(t, keeper, 0, 0, 0)
	applyRequest(t, keeper, 0, op.Request{
		Operation: &op.Deposit{Account: deriveAccount(1), Reference: op.HashReference(erasedText), Amount: 5, Class: payword.Cash},
		Note:      codec.Append(nil, &op.Note{Reference: erasedText}),
	})
	applyDays(t, keeper, 1)
	testutil.RequireNoError(t, keeper.Flush())
	paths := findErasedText(keeper)
	testutil.RequireEqual(t, "count of files with the text", len(paths), 1)
	return paths[0]
}

func eraseAccount(t *testing.T, keeper *Keeper) {
	applyRequest(t, keeper, 1, op.Request{Operation: &op.Erase{Account: deriveAccount(1)}})
	testutil.RequireNoError(t, keeper.ApplyErasures())
}

func findErasedText(keeper *Keeper) (paths []string) {
	for _, path := range testutil.Must(filepath.Glob(filepath.Join(keeper.Store.Directory, "*"))) {
		if bytes.Contains(testutil.Must(os.ReadFile(path)), []byte(erasedText)) {
			paths = append(paths, path)
		}
	}
	return paths
}

func TestErasureLeavesNoTextAfterAFault(t *testing.T) {
	for name, injectFault := range map[string]func(t *testing.T, keeper *Keeper, path string){
		"replay after a crash": func(t *testing.T, keeper *Keeper, _ string) {
			eraseAccount(t, keeper)
			keeper.Reset()
			writeFileWithText(t, keeper)
		},
		"wrong marker of release 0.3.0": func(t *testing.T, keeper *Keeper, _ string) {
			marker := fmt.Appendln(nil, keeper.Ledger.Position().EntryCount+1, deriveAccount(1))
			testutil.RequireNoError(t, os.WriteFile(filepath.Join(keeper.Store.Directory, "erased"), marker, 0o600))
		},
		"temporary file of a crash": func(t *testing.T, keeper *Keeper, path string) {
			testutil.RequireNoError(t, os.Rename(path, filepath.Join(keeper.Store.Directory, "."+filepath.Base(path)+".partial")))
		},
		"file of entries that an override discarded": func(t *testing.T, keeper *Keeper, _ string) {
			keeper.Reset()
			applyRequest(t, keeper, 0, op.Request{Operation: &op.Upgrade{Version: op.Version2}})
			applyRequest(t, keeper, 1, op.Request{Operation: &op.StartGeneration{Generation: 1}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			keeper := newTestKeeper(t)
			injectFault(t, keeper, writeFileWithText(t, keeper))
			if eraseAccount(t, keeper); len(findErasedText(keeper)) > 0 {
				t.Errorf("the erased text is still in %q", findErasedText(keeper))
			}
		})
	}
}
