// Package feed stores the committed entries of a shard in files, in order.
//
// The feed holds entries, not events: an entry is several times smaller than its
// events, costs a broker one copy, and is enough to restore the shard. Package
// archive derives events by replaying entries. A broker keeps the recent part of
// the feed in a [Spool], and an archive keeps all of it in a [Log].
package feed

import (
	"errors"
	"fmt"
	"math"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger"
)

// ErrChecksum reports a record whose entry does not have the recorded hash.
var ErrChecksum = errors.New("feed record has a wrong checksum")

// Record is one entry with its position in the history of its shard.
type Record struct {
	// Position is the position after Entry. Its hash is also the checksum.
	Position     ledger.Position
	PreviousHash uint64
	Entry        []byte
}

// Transcode implements the binary encoding.
func (r *Record) Transcode(c *codec.Codec) {
	c.Uint16(&r.Position.Generation)
	c.Uint64(&r.Position.EntryCount)
	c.Uint64(&r.Position.Hash)
	c.Uint64(&r.PreviousHash)
	c.Bytes("entry", &r.Entry, math.MaxInt32)
}

// Follows reports whether r is the next record after position.
func (r *Record) Follows(position ledger.Position) bool {
	return r.Position.EntryCount == position.EntryCount+1 && r.PreviousHash == position.Hash
}

// ParseRecord verifies the first record of data, and returns it and the data
// after it. The record's entry aliases data.
func ParseRecord(data []byte) (record Record, rest []byte, err error) {
	c := codec.NewDecoder(data)
	if record.Transcode(&c); c.Err() != nil {
		return Record{}, nil, fmt.Errorf("feed record: %w", c.Err())
	}
	if ledger.HashEntry(record.PreviousHash, record.Entry) != record.Position.Hash {
		return Record{}, nil, fmt.Errorf("%w: entry %d", ErrChecksum, record.Position.EntryCount)
	}
	return record, c.Buffer(), nil
}

// MeasureRun returns the size of the valid, consecutive records at the start of
// data that follow position, and the position after them.
func MeasureRun(data []byte, position ledger.Position) (size int, end ledger.Position) {
	for {
		record, rest, err := ParseRecord(data[size:])
		if err != nil || !record.Follows(position) {
			return size, position
		}
		size, position = len(data)-len(rest), record.Position
	}
}

// findStart returns the position before the first record of data, apart from
// its generation.
func findStart(data []byte) (ledger.Position, error) {
	record, _, err := ParseRecord(data)
	return ledger.Position{EntryCount: record.Position.EntryCount - 1, Hash: record.PreviousHash}, err
}
