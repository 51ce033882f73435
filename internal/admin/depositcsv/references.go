package depositcsv

import (
	"bufio"
	"encoding/binary"
	"io"
	"os"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/novellastream/chunkpay/internal/admin"
)

const (
	// textSizePerPartition keeps a partition at about 200,000 references.
	textSizePerPartition = 8 << 20
	// maxPartitionCount stays below the usual limit on open files.
	maxPartitionCount = 200
	// A record is the digest of a reference, and its line.
	digestSize = 16
	recordSize = digestSize + 8
)

// referenceIndex finds repeated references. It partitions their digests into
// files, and holds one partition in memory at a time.
type referenceIndex struct {
	files   []*os.File
	writers []*bufio.Writer
}

type repeatedReference struct{ line, previousLine int }

func newReferenceIndex(textSize int64, createFile func(name string) (*os.File, error)) (*referenceIndex, error) {
	index := new(referenceIndex)
	for partition := range int(min(1+textSize/textSizePerPartition, maxPartitionCount)) {
		file, err := createFile(strconv.Itoa(partition))
		if err != nil {
			return index, err
		}
		index.files, index.writers = append(index.files, file), append(index.writers, bufio.NewWriterSize(file, 32<<10))
	}
	return index, nil
}

// add records row. Rows must come in the order of their lines.
func (r *referenceIndex) add(row Row) {
	for _, form := range admin.ListCanonicalForms(row.Reference) {
		digest := xxh3.HashString128(form)
		writer, encoded := r.writers[digest.Lo%uint64(len(r.writers))], digest.Bytes()
		// Flush reports a write error.
		_, _ = writer.Write(binary.LittleEndian.AppendUint64(append(writer.AvailableBuffer(), encoded[:]...), uint64(row.Line)))
	}
}

// findFirstRepeat returns the repeat with the lowest line, or nil.
func (r *referenceIndex) findFirstRepeat() (first *repeatedReference, err error) {
	linesByDigest := map[[digestSize]byte]int{}
	for partition, file := range r.files {
		if err := r.writers[partition].Flush(); err != nil {
			return nil, err
		}
		if _, err := file.Seek(0, io.SeekStart); err != nil {
			return nil, err
		}
		records, err := io.ReadAll(file)
		if err != nil {
			return nil, err
		}
		clear(linesByDigest)
		for ; len(records) > 0; records = records[recordSize:] {
			digest, line := [digestSize]byte(records), int(binary.LittleEndian.Uint64(records[digestSize:]))
			if previousLine, exists := linesByDigest[digest]; exists && (first == nil || line < first.line) {
				first = &repeatedReference{line, previousLine}
			}
			linesByDigest[digest] = line
		}
	}
	return first, nil
}

func (r *referenceIndex) close() {
	for _, file := range r.files {
		file.Close()
	}
}
