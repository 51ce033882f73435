package history

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/payword"
)

// A file is a hash table of records, so that one account takes three reads:
//
//	header   magic string, segment, bucket count, checksum
//	offsets  where each bucket starts, and where the last one ends
//	buckets  each with its records, and a checksum that is seeded with its index
const (
	fileMagic        = "chunkpay history 1\n"
	checksumSize     = 8
	offsetSize       = 8
	recordsPerBucket = 64
	// typicalRecordSize is that of a record with one deposit.
	typicalRecordSize = 128
)

var headerSize = len(codec.Append(nil, new(fileHeader))) + checksumSize

// appendChecksum appends the checksum of data[start:].
func appendChecksum(data []byte, start int, seed uint64) []byte {
	return binary.LittleEndian.AppendUint64(data, xxh3.HashSeed(data[start:], seed))
}

// verifyChecksum returns block without its checksum.
func verifyChecksum(block []byte, seed uint64) ([]byte, error) {
	size := len(block) - checksumSize
	if size < 0 {
		return nil, fmt.Errorf("block has %d bytes, but its checksum needs %d", len(block), checksumSize)
	}
	if actual, expected := xxh3.HashSeed(block[:size], seed), binary.LittleEndian.Uint64(block[size:]); actual != expected {
		return nil, fmt.Errorf("checksum is %d, expected %d", actual, expected)
	}
	return block[:size], nil
}

type fileHeader struct {
	segment     Segment
	bucketCount uint64
}

func (h *fileHeader) Transcode(c *codec.Codec) {
	magic := []byte(fileMagic)
	if c.Array(magic); string(magic) != fileMagic {
		c.Fail(fmt.Errorf("%w: magic is %q, expected %q", codec.ErrInvalid, magic, fileMagic))
	}
	h.segment.Transcode(c)
	if c.Uint64(&h.bucketCount); c.Decoding() && h.bucketCount == 0 {
		c.Fail(fmt.Errorf("%w: bucket count is 0", codec.ErrInvalid))
	}
}

func (h *fileHeader) findBucket(account payword.AccountID) uint64 {
	return xxh3.Hash(account[:]) % h.bucketCount
}

// EncodeFile returns the file of segment with records.
func EncodeFile(segment Segment, records []Record) []byte {
	header := fileHeader{segment, uint64(len(records)/recordsPerBucket + 1)}
	buckets := make([][]*Record, header.bucketCount)
	for index := range records {
		bucket := &buckets[header.findBucket(records[index].Account)]
		*bucket = append(*bucket, &records[index])
	}
	data := append(appendChecksum(codec.Append(make([]byte, 0, len(records)*typicalRecordSize), &header), 0, 0), make([]byte, offsetSize*(len(buckets)+1))...)
	setOffset := func(index int) { binary.LittleEndian.PutUint64(data[headerSize+offsetSize*index:], uint64(len(data))) }
	for index, bucket := range buckets {
		setOffset(index)
		start, c := len(data), codec.NewEncoder(data)
		for _, record := range bucket {
			record.Transcode(&c)
		}
		data = appendChecksum(c.Buffer(), start, uint64(index))
	}
	setOffset(len(buckets))
	return data
}

// DecodeFile verifies all of data, and returns its content. Notes alias data.
func DecodeFile(data []byte) (segment Segment, records []Record, err error) {
	file, err := newFileReader(bytes.NewReader(data), int64(len(data)))
	for bucket := uint64(0); err == nil && bucket < file.bucketCount; bucket++ {
		records, err = file.appendBucket(records, bucket)
	}
	return file.segment, records, err
}

// verifyFile checks every checksum of data, which must hold the segment expected. It decodes no record.
func verifyFile(expected Segment, data []byte) error {
	file, err := newFileReader(bytes.NewReader(data), int64(len(data)))
	for bucket := uint64(0); err == nil && bucket < file.bucketCount; bucket++ {
		_, err = file.readBucket(bucket)
	}
	return cmp.Or(err, checkSegment(file.segment, expected))
}

func checkSegment(actual, expected Segment) error {
	if actual != expected {
		return fmt.Errorf("it holds the segment %s", actual.FormatName())
	}
	return nil
}

type fileReader struct {
	fileHeader
	input io.ReaderAt
	size  uint64
}

func newFileReader(input io.ReaderAt, size int64) (fileReader, error) {
	file := fileReader{input: input, size: uint64(size)}
	header, err := file.readRange(0, uint64(headerSize))
	if err == nil {
		header, err = verifyChecksum(header, 0)
	}
	if err == nil {
		err = codec.Decode(header, &file.fileHeader)
	}
	if err != nil {
		return file, fmt.Errorf("header: %w", err)
	}
	return file, nil
}

func (f *fileReader) readRange(start, end uint64) ([]byte, error) {
	if start > end || end > f.size {
		return nil, fmt.Errorf("bytes %d to %d are not within the size of %d", start, end, f.size)
	}
	data := make([]byte, end-start)
	_, err := f.input.ReadAt(data, int64(start))
	return data, err
}

// readBucket returns the encoded records of bucket, whose checksum it verifies.
func (f *fileReader) readBucket(bucket uint64) ([]byte, error) {
	start := uint64(headerSize) + offsetSize*bucket
	data, err := f.readRange(start, start+2*offsetSize)
	if err == nil {
		data, err = f.readRange(binary.LittleEndian.Uint64(data), binary.LittleEndian.Uint64(data[offsetSize:]))
	}
	if err == nil {
		data, err = verifyChecksum(data, bucket)
	}
	if err != nil {
		return nil, fmt.Errorf("bucket %d: %w", bucket, err)
	}
	return data, nil
}

func (f *fileReader) appendBucket(records []Record, bucket uint64) ([]Record, error) {
	data, err := f.readBucket(bucket)
	if err != nil {
		return nil, err
	}
	c := codec.NewDecoder(data)
	for c.Err() == nil && len(c.Buffer()) > 0 {
		records = append(records, Record{})
		records[len(records)-1].Transcode(&c)
	}
	if c.Err() != nil {
		return nil, fmt.Errorf("bucket %d: %w", bucket, c.Err())
	}
	return records, nil
}

// findRecord returns nil if account has no record.
func (f *fileReader) findRecord(account payword.AccountID) (*Record, error) {
	records, err := f.appendBucket(nil, f.findBucket(account))
	for index := range records {
		if records[index].Account == account {
			return &records[index], nil
		}
	}
	return nil, err
}

// hasErasedNotes reports whether the file has a note that erasures remove. It decodes each bucket at most once.
func (f *fileReader) hasErasedNotes(erasures []Erasure) (bool, error) {
	erasuresByBucket := map[uint64][]Erasure{}
	for _, erasure := range erasures {
		bucket := f.findBucket(erasure.Account)
		erasuresByBucket[bucket] = append(erasuresByBucket[bucket], erasure)
	}
	for bucket, selected := range erasuresByBucket {
		if records, err := f.appendBucket(nil, bucket); err != nil || EraseNotes(records, selected) {
			return err == nil, err
		}
	}
	return false, nil
}
