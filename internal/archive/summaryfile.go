package archive

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/novellastream/chunkpay/internal/codec"
	"github.com/novellastream/chunkpay/internal/durable"
	"github.com/novellastream/chunkpay/payword"
)

// A summary file holds one shard's movements on one UTC day: a header, then rows
// of fixed size, sorted by account. Summaries are derived data. After their
// directory is deleted, they are rebuilt from the entries.
const (
	summaryDirectoryName = "summaries"
	summarySuffix        = ".summary"
	// summarizedName is a summary file without rows. Its cursor is the one up to
	// which the summaries of all days are complete.
	summarizedName = "cursor"

	summaryMagic      = "chunkpay sums 1\n"
	summaryHeaderSize = len(summaryMagic) + 16
	summaryRowSize    = 16 + 9*8 + 4
	millisPerDay      = 24 * 60 * 60 * 1000
)

func (s *shardArchive) getSummaryPath(day int64) string {
	return filepath.Join(s.directory, summaryDirectoryName, formatDate(time.UnixMilli(day*millisPerDay))+summarySuffix)
}

func formatDate(at time.Time) string { return at.UTC().Format(time.DateOnly) }

func readSummarizedCursor(s *shardArchive) (Cursor, error) {
	return readSummaryCursor(filepath.Join(s.directory, summaryDirectoryName, summarizedName))
}

func writeSummarizedCursor(s *shardArchive, cursor Cursor) error {
	return mergeSummary(filepath.Join(s.directory, summaryDirectoryName, summarizedName), cursor, nil)
}

type summaryHeader struct{ cursor Cursor }

func (h *summaryHeader) Code(c *codec.Codec) {
	magic := []byte(summaryMagic)
	if c.Array(magic); string(magic) != summaryMagic {
		c.Fail(fmt.Errorf("%w: magic is %q, expected %q", codec.ErrInvalid, magic, summaryMagic))
	}
	c.Uint64(&h.cursor.Timeline)
	c.Uint64(&h.cursor.EntryCount)
}

type summaryRow struct {
	account   payword.AccountID
	movements Movements
}

func (r *summaryRow) Code(c *codec.Codec) {
	c.Array(r.account[:])
	for _, amount := range r.movements.listAmounts() {
		c.Int64(amount)
	}
}

func (r *summaryRow) appendTo(output []byte) []byte {
	c := codec.NewEncoder(output)
	r.Code(&c)
	checksum := uint32(xxh3.Hash(c.Buffer()[len(output):]))
	c.Uint32(&checksum)
	return c.Buffer()
}

func (r *summaryRow) decode(data *[summaryRowSize]byte) error {
	return cmp.Or(verifyRow(data), codec.Decode(data[:summaryRowSize-4], r))
}

func verifyRow(data *[summaryRowSize]byte) error {
	var checksum uint32
	c := codec.NewDecoder(data[summaryRowSize-4:])
	if c.Uint32(&checksum); checksum != uint32(xxh3.Hash(data[:summaryRowSize-4])) {
		return errors.New("a row has a wrong checksum")
	}
	return nil
}

// readSummary passes the cursor and the rows of path to read. A missing file has
// the zero cursor and no rows.
func readSummary(path string, read func(cursor Cursor, rows *io.SectionReader) error) error {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return read(Cursor{}, io.NewSectionReader(nil, 0, 0))
	}
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	var header summaryHeader
	data, size := make([]byte, summaryHeaderSize), info.Size()-int64(summaryHeaderSize)
	if _, err = io.ReadFull(file, data); err == nil {
		err = codec.Decode(data, &header)
	}
	if err == nil && size%summaryRowSize != 0 {
		err = codec.ErrTruncated
	}
	if err == nil {
		err = read(header.cursor, io.NewSectionReader(file, int64(summaryHeaderSize), size))
	}
	if err != nil {
		return fmt.Errorf("%s (delete its directory to rebuild it): %w", path, err)
	}
	return nil
}

func readSummaryCursor(path string) (cursor Cursor, err error) {
	err = readSummary(path, func(stored Cursor, _ *io.SectionReader) error {
		cursor = stored
		return nil
	})
	return cursor, err
}

// findMovements returns the movements of account in the summary at path, with the summary's cursor.
func findMovements(path string, account payword.AccountID) (day summarizedDay, err error) {
	err = readSummary(path, func(cursor Cursor, rows *io.SectionReader) (err error) {
		day.cursor = cursor
		sort.Find(int(rows.Size()/summaryRowSize), func(index int) int {
			var data [summaryRowSize]byte
			var row summaryRow
			_, readErr := rows.ReadAt(data[:], int64(index)*summaryRowSize)
			if err = cmp.Or(err, readErr, row.decode(&data)); row.account == account {
				day.movements = row.movements
			}
			return bytes.Compare(account[:], row.account[:])
		})
		return err
	})
	return day, err
}

// mergeSummary adds additions to the summary at path, and sets its cursor.
func mergeSummary(path string, cursor Cursor, additions map[payword.AccountID]*Movements) error {
	if err := durable.MakeDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	return durable.ReplaceFile(path, func(output io.Writer) error {
		if _, err := output.Write(codec.Append(nil, &summaryHeader{cursor})); err != nil {
			return err
		}
		return readSummary(path, func(_ Cursor, rows *io.SectionReader) error { return mergeRows(output, rows, additions) })
	})
}

// mergeRows decodes only the rows that it changes.
func mergeRows(output io.Writer, rows *io.SectionReader, additions map[payword.AccountID]*Movements) (err error) {
	accounts := slices.SortedFunc(maps.Keys(additions), func(a, b payword.AccountID) int { return bytes.Compare(a[:], b[:]) })
	var stored, merged [summaryRowSize]byte
	var row summaryRow
	writeBytes := func(data []byte) {
		if err == nil {
			_, err = output.Write(data)
		}
	}
	writeAddition := func(previous Movements) {
		row = summaryRow{accounts[0], previous}
		row.movements.add(*additions[row.account])
		accounts = accounts[1:]
		writeBytes(row.appendTo(merged[:0]))
	}
	input, storedAccount := bufio.NewReaderSize(rows, 256<<10), stored[:len(row.account)]
	for remaining := rows.Size(); remaining > 0 && err == nil; remaining -= summaryRowSize {
		if _, err = io.ReadFull(input, stored[:]); err == nil {
			err = verifyRow(&stored)
		}
		for len(accounts) > 0 && bytes.Compare(accounts[0][:], storedAccount) < 0 {
			writeAddition(Movements{})
		}
		if len(accounts) > 0 && bytes.Equal(accounts[0][:], storedAccount) {
			err = cmp.Or(err, row.decode(&stored))
			writeAddition(row.movements)
		} else {
			writeBytes(stored[:])
		}
	}
	for len(accounts) > 0 {
		writeAddition(Movements{})
	}
	return err
}
