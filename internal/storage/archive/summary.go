package archive

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sort"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/payword"
)

// Archives of format version 1 kept the totals of each UTC day in a summary file: a
// header, then rows of fixed size, sorted by account. They are read, never written.
const (
	summaryDirectoryName = "summaries"
	summarySuffix        = ".summary"
	// summarizedName is a summary file without rows.
	summarizedName = "cursor"

	summaryMagic      = "chunkpay sums 1\n"
	summaryHeaderSize = len(summaryMagic) + 16
	summaryRowSize    = 16 + 9*8 + 4
)

type summaryRecord struct {
	Date string `json:"date"`
	Size int64  `json:"size"`
}

// summaryHeader holds the cursor of the last entry that the file includes.
type summaryHeader struct{ cursor Cursor }

func (h *summaryHeader) Transcode(c *codec.Codec) {
	magic := []byte(summaryMagic)
	if c.Array(magic); string(magic) != summaryMagic {
		c.Fail(fmt.Errorf("%w: magic is %q, expected %q", codec.ErrInvalid, magic, summaryMagic))
	}
	c.Uint64(&h.cursor.Timeline)
	c.Uint64(&h.cursor.EntryCount)
}

type summaryRow struct {
	account  payword.AccountID
	totals   history.Totals
	checksum uint32
}

func (r *summaryRow) Transcode(c *codec.Codec) {
	c.Array(r.account[:])
	t := &r.totals
	for _, amount := range []*int64{&t.Deposited, &t.Paid, &t.Refunded, &t.Earned, &t.Fees, &t.SpentQuality, &t.SpentBill, &t.ChargedBack, &t.Unitemized} {
		c.Int64(amount)
	}
	c.Uint32(&r.checksum)
}

func readSummaryRow(input io.Reader) (row summaryRow, err error) {
	var data [summaryRowSize]byte
	if _, err := io.ReadFull(input, data[:]); err != nil {
		return row, err
	}
	checksum := uint32(xxh3.Hash(data[:summaryRowSize-4]))
	if err = codec.Decode(data[:], &row); err == nil && checksum != row.checksum {
		err = fmt.Errorf("a row has checksum %d, expected %d", checksum, row.checksum)
	}
	return row, err
}

// summaryStore reads the summaries of one shard.
type summaryStore struct{ *shardDirectory }

// readSummary passes the cursor and the rows of the file name to read.
func (s *summaryStore) readSummary(name string, read func(cursor Cursor, rows *io.SectionReader) error) (err error) {
	path := filepath.Join(s.directory, summaryDirectoryName, name)
	defer func() {
		if err != nil {
			err = fmt.Errorf("%s is damaged or missing, so the statements of its day are incomplete: %w", path, err)
		}
	}()
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	var header summaryHeader
	data := make([]byte, summaryHeaderSize)
	if _, err := io.ReadFull(file, data); err != nil {
		return err
	}
	if err := codec.Decode(data, &header); err != nil {
		return err
	}
	return read(header.cursor, io.NewSectionReader(file, int64(summaryHeaderSize), info.Size()-int64(summaryHeaderSize)))
}

// findSummaries lists the directory, and returns the last cursor in any file.
func (s *summaryStore) findSummaries() (records []summaryRecord, summarized Cursor, err error) {
	names, err := listNames(filepath.Join(s.directory, summaryDirectoryName))
	for _, name := range names {
		date, isDay := strings.CutSuffix(name, summarySuffix)
		if !isDay && name != summarizedName {
			continue
		}
		record := summaryRecord{Date: date}
		err = errors.Join(err, s.readSummary(name, func(cursor Cursor, rows *io.SectionReader) error {
			if record.Size = rows.Size(); cursor.isAfter(summarized) {
				summarized = cursor
			}
			return nil
		}))
		if isDay {
			records = append(records, record)
		}
	}
	return records, summarized, err
}

func (s *summaryStore) readSummaryRows(record summaryRecord, read func(rows *io.SectionReader) error) error {
	return s.readSummary(record.Date+summarySuffix, func(_ Cursor, rows *io.SectionReader) error {
		if rows.Size() != record.Size || rows.Size()%summaryRowSize != 0 {
			return fmt.Errorf("its rows have %d bytes, expected %d and a multiple of %d", rows.Size(), record.Size, summaryRowSize)
		}
		return read(rows)
	})
}

func (s *summaryStore) verifySummary(record summaryRecord) error {
	return s.readSummaryRows(record, func(rows *io.SectionReader) (err error) {
		input := bufio.NewReaderSize(rows, 256<<10)
		for count := rows.Size() / summaryRowSize; count > 0 && err == nil; count-- {
			_, err = readSummaryRow(input)
		}
		return err
	})
}

func (s *summaryStore) findSummaryTotals(record summaryRecord, account payword.AccountID) (totals history.Totals, err error) {
	err = s.readSummaryRows(record, func(rows *io.SectionReader) (err error) {
		sort.Find(int(rows.Size()/summaryRowSize), func(index int) int {
			row, readErr := readSummaryRow(io.NewSectionReader(rows, int64(index)*summaryRowSize, summaryRowSize))
			if err = cmp.Or(err, readErr); row.account == account {
				totals = row.totals
			}
			return bytes.Compare(account[:], row.account[:])
		})
		return err
	})
	return totals, err
}

// listSummarySegments returns one segment for each summary, or one for a summarized
// time without movements. Their boundaries are unknown, so the last one has all entries.
func (c *catalog) listSummarySegments() (segments []history.Segment) {
	for _, record := range c.Summaries {
		day, _ := time.Parse(time.DateOnly, record.Date) // a foreign name sorts first
		segments = append(segments, history.Segment{StartMillis: day.UnixMilli(), EndMillis: day.UnixMilli()})
	}
	if c.Summarized.EntryCount > 0 {
		if len(segments) == 0 {
			segments = append(segments, history.Segment{})
		}
		segments[len(segments)-1].End.EntryCount = c.Summarized.EntryCount
	}
	return segments
}
