package bucket

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/storage/archive"
	"github.com/novellastream/chunkpay/internal/storage/feed"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const testShardCount, testClusterID = 2, "test"

// testLimits makes files of a few kilobytes use every path of an upload.
var testLimits = sizeLimits{maxExtent: 2000, minExtent: 300, maxInline: 1500}

// testShard is a real shard with its feed.
type testShard struct {
	*history.DurableRecorder
	records []feed.Record
}

// fixture is a ledger, its archive and the mirror of that. It implements archive.Source.
type fixture struct {
	t      *testing.T
	now    time.Time
	shards []*testShard
	// depositCount is also the sum of the deposits.
	depositCount int64

	directory string
	writer    *archive.Writer
	key       RecoveryKey
	store     *memoryStore
	mirror    *Mirror
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, now: time.Date(2027, 3, 1, 12, 0, 0, 0, time.UTC), key: testutil.Must(GenerateRecoveryKey()), store: newMemoryStore()}
	for id := range uint16(testShardCount) {
		f.shards = append(f.shards, &testShard{DurableRecorder: history.NewDurableRecorder(id, testShardCount)})
		f.shards[id].Store.Directory = t.TempDir()
		f.applyBatch(id, func(batch *ledger.Batch) {
			batch.Append(&op.Upgrade{Version: op.LatestVersion})
			batch.Append(&op.SetWriter{Writer: op.DrawWriterID()})
		})
	}
	f.openArchive(t.TempDir())
	t.Cleanup(func() { testutil.RequireNoError(t, f.writer.Close()) })
	f.fetchEntries()
	return f
}

// openArchive restarts the backup, with the working copy in directory.
func (f *fixture) openArchive(directory string) {
	if f.writer != nil {
		testutil.RequireNoError(f.t, f.writer.Close())
	}
	f.directory, f.writer = directory, openWriter(directory)
	f.mirror = testutil.Must(NewMirror(f.writer, f.store, f.key.DeriveIndexKey()))
	f.mirror.limits = testLimits
}

func openWriter(directory string) *archive.Writer {
	writer := testutil.Must(archive.OpenWriter(directory, testClusterID, testShardCount))
	writer.Logger = slog.New(slog.DiscardHandler)
	return writer
}

func (f *fixture) applyBatch(id uint16, build func(*ledger.Batch)) {
	batch, shard := ledger.NewBatch(testShardCount), f.shards[id]
	build(batch)
	f.now = f.now.Add(time.Millisecond)
	entry, previous := batch.Finish(f.now, ledger.DefaultTariff()), shard.Ledger.Position()
	testutil.RequireNoError(f.t, shard.Apply(entry, nil))
	shard.records = append(shard.records, feed.Record{Position: shard.Ledger.Position(), PreviousHash: previous.Hash, Entry: ledger.StripTexts(entry)})
}

func deriveAccount(number int64) payword.AccountID {
	return payword.DeriveAccountID(nil, fmt.Sprint(number))
}

// formatReference returns the text of the deposit with number.
func formatReference(number int64) string { return fmt.Sprintf("private-%d-text", number) }

// addDeposits credits 1 to each of count new accounts.
func (f *fixture) addDeposits(count int) {
	for range count {
		account, text := deriveAccount(f.depositCount), formatReference(f.depositCount)
		f.depositCount++
		f.applyBatch(account.Shard(testShardCount), func(batch *ledger.Batch) {
			deposit := &op.Deposit{Account: account, Reference: op.HashReference(text), Amount: 1, Class: payword.Cash}
			batch.AppendRequest(&op.Request{Operation: deposit, Note: codec.Append(nil, &op.Note{Reference: text})})
		})
	}
}

func (f *fixture) eraseAccount(number int64) {
	account := deriveAccount(number)
	f.applyBatch(account.Shard(testShardCount), func(batch *ledger.Batch) { batch.Append(&op.Erase{Account: account}) })
}

// causeGap makes the next fetch continue from snapshots.
func (f *fixture) causeGap() {
	f.addDeposits(10)
	for _, shard := range f.shards {
		shard.records = nil
	}
}

func (f *fixture) fetchEntries() { testutil.RequireNoError(f.t, f.writer.Fetch(f.t.Context(), f)) }

func (f *fixture) summarize() { testutil.RequireNoError(f.t, f.writer.Summarize(f.t.Context(), f)) }

// backUp is one run of `backup` without --follow.
func (f *fixture) backUp() {
	f.t.Helper()
	f.fetchEntries()
	f.summarize()
	testutil.RequireNoError(f.t, f.mirror.Sync(f.t.Context()))
}

func (f *fixture) download(store Store) (directory string) {
	f.t.Helper()
	directory = f.t.TempDir()
	_, err := Download(f.t.Context(), store, f.key, directory, false)
	testutil.RequireNoError(f.t, err)
	return directory
}

// restoreDeposits returns the sum of the deposits in the archive in directory. It fails if one has lost its reference.
func (f *fixture) restoreDeposits(directory string, acceptsLoss bool) int64 {
	f.t.Helper()
	writer := openWriter(directory)
	defer writer.Close()
	restored, err := writer.Restore(f.t.Context(), archive.RestoreOptions{AcceptDataLoss: acceptsLoss})
	testutil.RequireNoError(f.t, err)
	if !acceptsLoss {
		testutil.RequireEqual(f.t, "time up to which the references are restored", restored.LostAfter, restored.Time)
	}
	return restored.Audit.Totals.Deposited.Sum()
}

// readTree returns the content of each file of an archive, by path.
func readTree(directory string) map[string]string {
	files := map[string]string{}
	_ = fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, _ error) error { // It returns no error.
		if !entry.IsDir() && path != "lock" {
			files[path] = string(testutil.Must(os.ReadFile(filepath.Join(directory, path))))
		}
		return nil
	})
	return files
}

// requireExactCopy also checks that the store has no object that the last checkpoint does not list.
func (f *fixture) requireExactCopy() {
	f.t.Helper()
	actual, expected := readTree(f.download(f.store)), readTree(f.directory)
	// A copy must not list any erasure as applied.
	maps.DeleteFunc(expected, func(path, _ string) bool { return filepath.Base(path) == history.LastErasureName })
	if !maps.Equal(actual, expected) {
		f.t.Fatalf("the download has %q, expected the same content as %q", slices.Sorted(maps.Keys(actual)), slices.Sorted(maps.Keys(expected)))
	}
	index := recordLog{f.store, indexPrefix, f.mirror.key}
	head := testutil.Must(index.readRecord(f.t.Context(), slices.Max(testutil.Must(index.listSequences(f.t.Context())))))
	testutil.RequireEqual(f.t, "object count", len(f.store.objects), 1+len(listDataKeys(head.Files)))
}

// listObjectsWithText decrypts every object. History files are not compressed, so their texts can be found.
func (f *fixture) listObjectsWithText(text string) (keys []string) {
	for key, object := range f.store.objects {
		if strings.HasPrefix(key, indexPrefix) {
			object = testutil.Must(decodeRecord(f.mirror.key.getPublicKey(), object)).payload
		}
		if bytes.Contains(testutil.Must(f.key.decryptContent(object)), []byte(text)) {
			keys = append(keys, key)
		}
	}
	return keys
}

func (f *fixture) ReadEntries(_ context.Context, id uint16, after ledger.Position) (data []byte, _ *ledger.Position, _ error) {
	shard := f.shards[id]
	first := slices.IndexFunc(shard.records, func(record feed.Record) bool { return record.Follows(after) })
	if first < 0 && after != shard.Ledger.Position() {
		return nil, nil, protocol.NewError(protocol.CodeNotFound)
	}
	for index := first; index >= 0 && index < len(shard.records); index++ {
		data = codec.Append(data, &shard.records[index])
	}
	return data, new(shard.Ledger.Position()), nil
}

func (f *fixture) ReadSnapshot(_ context.Context, id uint16, consume func(ledger.Position, io.Reader) error) error {
	snapshot, content := f.shards[id].Snapshot(), new(bytes.Buffer)
	defer snapshot.Release()
	snapshot.RemoveTexts()
	testutil.Must(snapshot.WriteTo(content))
	return consume(snapshot.Position(), content)
}

func (f *fixture) ReadHistoryFile(_ context.Context, id uint16, segment history.Segment) ([]byte, error) {
	return f.shards[id].ReadFile(segment)
}

func (f *fixture) ReadSpill(context.Context, uint16, string) ([]byte, error) {
	return nil, protocol.NewError(protocol.CodeNotFound)
}

func (f *fixture) ReadNames(_ context.Context, id uint16) ([]byte, error) {
	snapshot := f.shards[id].Snapshot()
	defer snapshot.Release()
	return snapshot.EncodeNames(), nil
}

func (f *fixture) ReadOpenItems(_ context.Context, id uint16) ([]byte, error) {
	return history.EncodeFile(f.shards[id].ListOpenItems()), nil
}

func (f *fixture) ReadRecentItems(_ context.Context, id uint16, after ledger.Position) ([]byte, error) {
	return f.shards[id].ReadItemsAfter(after)
}
