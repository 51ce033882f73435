package references

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/novellastream/chunkpay/internal/base/parallel"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
)

const (
	// An addition is written as up to maxPartCount tables at once, of at least minPartSize bytes each.
	maxPartCount = 4
	minPartSize  = 4 << 20
	ingestSuffix = ".ingest"

	referenceSize = len(ledger.Reference{})
)

// rowBucket holds the rows of one table whose references have the same first byte. Sorting the rows of many
// spills at once would miss the cache for every row, but a bucket fits in it.
type rowBucket struct {
	table op.ReferenceTable
	// data has rows of rowSize bytes, latest first. A row is a reference and its value.
	data    []byte
	rowSize int
}

// listLatestFirst yields the rows of files, in which a lost spill is nil, from the last file to the first.
func listLatestFirst(files [][]byte) iter.Seq2[op.ReferenceKey, []byte] {
	return func(yield func(op.ReferenceKey, []byte) bool) {
		for _, file := range slices.Backward(files) {
			if file == nil {
				continue
			}
			for key, value := range ledger.ListSpilledRows(file) {
				if !yield(key, value) {
					return
				}
			}
		}
	}
}

// distributeRows returns the buckets that have rows of files, in the order of their keys, and their total size in bytes.
func distributeRows(files [][]byte) (buckets []rowBucket, totalSize int) {
	findBucket := func(key op.ReferenceKey) int { return int(key.Table)<<8 | int(key.Reference[0]) }
	sizes := make([]int, int(op.TableClaims+1)<<8)
	for key, value := range listLatestFirst(files) {
		sizes[findBucket(key)] += referenceSize + len(value)
	}
	buckets = make([]rowBucket, len(sizes))
	for index, size := range sizes {
		buckets[index] = rowBucket{table: op.ReferenceTable(index >> 8), data: make([]byte, 0, size)}
		totalSize += size
	}
	for key, value := range listLatestFirst(files) {
		bucket := &buckets[findBucket(key)]
		bucket.data = append(append(bucket.data, key.Reference[:]...), value...)
		bucket.rowSize = referenceSize + len(value)
	}
	return slices.DeleteFunc(buckets, func(bucket rowBucket) bool { return len(bucket.data) == 0 }), totalSize
}

func (b *rowBucket) getRow(index uint32) []byte { return b.data[int(index)*b.rowSize:][:b.rowSize] }

// sortRows returns numbers whose lower halves are the indexes of the latest row of each reference, in order.
func (b *rowBucket) sortRows() []uint64 {
	// The upper half has the next four bytes of the reference, which decide nearly all comparisons.
	order := make([]uint64, len(b.data)/b.rowSize)
	for index := range order {
		order[index] = uint64(binary.BigEndian.Uint32(b.getRow(uint32(index))[1:]))<<32 | uint64(index)
	}
	slices.Sort(order)
	compareReferences := func(left, right uint64) int {
		return bytes.Compare(b.getRow(uint32(left))[:referenceSize], b.getRow(uint32(right))[:referenceSize])
	}
	for start, end := 0, 1; start < len(order); start, end = end, end+1 {
		for end < len(order) && order[end]>>32 == order[start]>>32 {
			end++
		}
		slices.SortStableFunc(order[start:end], compareReferences)
	}
	return slices.CompactFunc(order, func(left, right uint64) bool { return left>>32 == right>>32 && compareReferences(left, right) == 0 })
}

// ingestPart is one table of an addition. The key ranges of the parts do not overlap.
type ingestPart struct {
	path    string
	buckets []rowBucket
	// progress is nil except in the first part.
	progress []byte
}

// ingestRows atomically adds the rows of files and the progress next as tables, which bypasses the memory table.
func (x *Index) ingestRows(database *pebble.DB, shard uint16, next progress, files [][]byte) error {
	buckets, totalSize := distributeRows(files)
	parts := make([]ingestPart, max(1, min(totalSize/minPartSize, len(buckets), maxPartCount)))
	paths := make([]string, len(parts))
	for index := range parts {
		paths[index] = filepath.Join(x.directory, fmt.Sprintf("shard-%04d-%d%s", shard, index, ingestSuffix))
		parts[index] = ingestPart{path: paths[index], buckets: buckets[len(buckets)*index/len(parts) : len(buckets)*(index+1)/len(parts)]}
	}
	parts[0].progress = next.encode()
	if err := parallel.ForEach(parts, len(parts), func(part ingestPart) error { return part.writeTable(shard, database.TableFormat()) }); err != nil {
		return err
	}
	return database.Ingest(context.Background(), paths)
}

func (p *ingestPart) writeTable(shard uint16, format sstable.TableFormat) error {
	file, err := vfs.Default.Create(p.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	options := sstable.WriterOptions{TableFormat: format, Compression: sstable.NoCompression, FilterPolicy: filterPolicy}
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	return errors.Join(p.writeRows(writer, shard), writer.Close())
}

func (p *ingestPart) writeRows(writer *sstable.Writer, shard uint16) error {
	key := buildShardKey(shard)
	if p.progress != nil {
		if err := writer.Set(key, p.progress); err != nil {
			return err
		}
	}
	for _, bucket := range p.buckets {
		for _, number := range bucket.sortRows() {
			row := bucket.getRow(uint32(number))
			key = appendRowKey(key[:0], shard, op.ReferenceKey{Table: bucket.table, Reference: ledger.Reference(row)})
			if err := writer.Set(key, row[referenceSize:]); err != nil {
				return err
			}
		}
	}
	return nil
}

// removeUningestedTables deletes the tables of additions that a crash has interrupted.
func (x *Index) removeUningestedTables() {
	names, _ := fs.Glob(os.DirFS(x.directory), "*"+ingestSuffix) // fails only for an invalid pattern
	for _, name := range names {
		_ = os.Remove(filepath.Join(x.directory, name)) // The next addition replaces a file that remains.
	}
}
