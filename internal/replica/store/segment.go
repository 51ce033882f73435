package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/replica/core"
)

// A segment is a sequence of records: a segmentHeader, a batch with the state
// of every group, and then one batch per sync. A record is:
//
//	marker    8 bytes, random, the same throughout one segment
//	checksum  8 bytes, XXH3 of length and payload, seeded with marker
//	length    8 bytes
//	payload
//
// Segment files are reused, and the marker tells new records from old bytes.
const (
	// formatVersion covers segments, snapshot files and the runtime record.
	formatVersion    = 1
	markerSize       = 8
	lengthOffset     = 16
	recordHeaderSize = 24
)

type segmentHeader struct {
	version    uint16
	clusterID  uint64
	node       core.NodeID
	groupCount uint16
	number     uint64
	// firstNumber is the oldest segment that held a live entry when this one began.
	firstNumber uint64
}

func (h *segmentHeader) Transcode(c *codec.Codec) {
	if c.Uint16(&h.version); c.Err() == nil && h.version != formatVersion {
		c.Fail(fmt.Errorf("%w: log format version %d, this build reads version %d", ErrMismatch, h.version, formatVersion))
	}
	c.Uint64(&h.clusterID)
	c.Uint16((*uint16)(&h.node))
	c.Uint16(&h.groupCount)
	c.Uint64(&h.number)
	c.Uint64(&h.firstNumber)
}

// batch is the writes of one sync.
type batch struct {
	stamp  core.Stamp
	writes []core.Write
}

func (b *batch) Transcode(c *codec.Codec) {
	b.stamp.Transcode(c)
	for index := range codec.List(c, "writes", &b.writes, math.MaxInt32) {
		b.writes[index].Transcode(c)
	}
}

func appendRecord(output []byte, marker uint64, payload codec.Value) []byte {
	start := len(output)
	output = codec.Append(append(output, make([]byte, recordHeaderSize)...), payload)
	record := output[start:]
	binary.LittleEndian.PutUint64(record, marker)
	binary.LittleEndian.PutUint64(record[lengthOffset:], uint64(len(record)-recordHeaderSize))
	binary.LittleEndian.PutUint64(record[markerSize:], xxh3.HashSeed(record[lengthOffset:], marker))
	return output
}

// splitRecord returns the payload of the record at the start of input, and the
// input after it. It reports false if there is no intact record with marker.
func splitRecord(input, marker []byte) (payload, rest []byte, found bool) {
	if len(input) < recordHeaderSize || !bytes.HasPrefix(input, marker) {
		return nil, input, false
	}
	length := binary.LittleEndian.Uint64(input[lengthOffset:])
	if length > uint64(len(input)-recordHeaderSize) {
		return nil, input, false
	}
	record := input[:recordHeaderSize+length]
	if binary.LittleEndian.Uint64(record[markerSize:]) != xxh3.HashSeed(record[lengthOffset:], binary.LittleEndian.Uint64(marker)) {
		return nil, input, false
	}
	return record[recordHeaderSize:], input[len(record):], true
}

// parsedSegment is the content of one segment file. It does not alias the file's bytes.
type parsedSegment struct {
	header segmentHeader
	// batches has at least one element.
	batches []batch
	size    int
}

// parseSegment tolerates a torn last record, which a crash leaves behind. Each
// record is synced before the next is written, so a bad record that has a
// successor is damage.
func parseSegment(content []byte) (*parsedSegment, error) {
	marker := content[:min(markerSize, len(content))]
	payload, rest, found := splitRecord(content, marker)
	if !found {
		return nil, errors.New("the header fails its checksum")
	}
	segment := &parsedSegment{}
	if err := codec.Decode(payload, &segment.header); err != nil {
		return nil, err
	}
	for payload, rest, found = splitRecord(rest, marker); found; payload, rest, found = splitRecord(rest, marker) {
		var next batch
		if err := codec.Decode(payload, &next); err != nil {
			return nil, err
		}
		segment.batches = append(segment.batches, next)
	}
	segment.size = len(content) - len(rest)
	if len(segment.batches) == 0 || len(rest) > 0 && bytes.Contains(rest[1:], marker) {
		return nil, fmt.Errorf("the record at offset %d fails its checksum", segment.size)
	}
	return segment, nil
}
