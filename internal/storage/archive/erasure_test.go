package archive

import (
	"bytes"
	"io/fs"
	"os"
	"slices"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
)

func (c *testCluster) upgradeShards() {
	for shard := range uint16(testShardCount) {
		c.applyBatch(shard, func(b *ledger.Batch) { b.Append(&op.Upgrade{Version: op.Version2}) })
	}
}

// writeTexts gives account the name text, and a deposit whose reference contains it.
func (c *testCluster) writeTexts(account payword.AccountID, text string) {
	reference := text + c.now.String()
	c.applyBatch(account.Shard(testShardCount), func(b *ledger.Batch) {
		b.AppendRequest(&op.Request{Operation: &op.SetBillAmount{Account: account, Amount: 5, Name: []byte(text)}})
		b.AppendRequest(&op.Request{
			Operation: &op.Deposit{Account: account, Reference: op.HashReference(reference), Amount: 5, Class: payword.Cash},
			Note:      codec.Append(nil, &op.Note{Reference: reference}),
		})
	})
}

func findText(directory, text string) (paths []string) {
	files := os.DirFS(directory)
	_ = fs.WalkDir(files, ".", func(path string, _ fs.DirEntry, _ error) error {
		if data, _ := fs.ReadFile(files, path); bytes.Contains(data, []byte(text)) {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

func TestErasureReachesEveryFile(t *testing.T) {
	const erasedName, keptName = "eve@example.com", "kim@example.com"
	c, directory := newTestCluster(t, 1), t.TempDir()
	erased, kept := payword.AccountID{0, 3}, payword.AccountID{0, 6}
	for account, name := range map[payword.AccountID]string{erased: erasedName, kept: keptName} {
		c.applyBatch(0, func(b *ledger.Batch) { b.Append(&op.SetBillAmount{Account: account, Amount: 5, Name: []byte(name)}) })
	}
	c.backUp(directory)
	c.forceSnapshots(directory)
	c.upgradeShards()
	for day := range 3 {
		c.runDays(1, 50)
		c.writeTexts(erased, erasedName)
		if c.writeTexts(kept, keptName); day == 1 {
			c.dropRecords()
		}
		c.backUp(directory)
	}
	if paths := findText(directory, erasedName); len(paths) != 6 {
		t.Fatalf("the name is in %q, expected one file of entries, a snapshot, two days, the open notes and the names", paths)
	}

	c.applyBatch(0, func(b *ledger.Batch) { b.Append(&op.Erase{Account: erased}) })
	testutil.RequireNoError(t, c.keepers[0].ApplyErasures())
	c.backUp(directory)
	if paths := slices.Concat(findText(directory, erasedName), findText(c.keepers[0].Store.Directory, erasedName)); len(paths) > 0 {
		t.Errorf("the erased name is still in %q", paths)
	}
	testutil.RequireNoError(t, tryAudit(t, directory))
	c.expectExactStatements(directory)

	c.restore(directory, RestoreOptions{})
	names := testutil.Must(c.ReadNames(t.Context(), 0))
	if !bytes.Contains(names, []byte(keptName)) || bytes.Contains(names, []byte(erasedName)) {
		t.Errorf("the restored names are %q, expected only %s", names, keptName)
	}
	for account, expectedCount := range map[payword.AccountID]int{erased: 0, kept: 3} {
		referenceCount := 0
		for _, movement := range c.buildStatement("", account).Movements {
			referenceCount += min(len(movement.Reference), 1)
		}
		testutil.RequireEqual(t, "restored references", referenceCount, expectedCount)
	}
}
