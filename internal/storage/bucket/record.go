package bucket

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/novellastream/chunkpay/internal/storage/archive"
)

// A record is recordMagic, an Ed25519 signature of the SHA-256 hash of all that follows, the size of the header in 4 bytes,
// the header as JSON in zstd, and the encrypted payload. The header is not encrypted, so that a backup, which
// cannot decrypt, can continue a bucket. It has only the names, sizes and times of files, and log positions.
const (
	recordMagic                         = "chunkpay bucket 1\n"
	indexPrefix, dataPrefix, keysPrefix = "index/", "data/", "keys/"
	sequenceLength                      = 20
)

// ErrDamaged reports an object that is missing, altered or truncated.
var ErrDamaged = errors.New("the bucket is damaged")

// recordHeader is the signed description of a record.
type recordHeader struct {
	// Sequence is the number in the record's key, from 1 on.
	Sequence uint64    `json:"sequence"`
	Time     time.Time `json:"time"`

	// The remaining fields belong to index records.

	// PreviousHash is the hash of the record before this one.
	PreviousHash string `json:"previous_hash,omitempty"`
	// Checkpoint is the sequence of the last checkpoint up to this record.
	Checkpoint uint64 `json:"checkpoint,omitempty"`
	// FirstTail is the sequence from which tails extend that checkpoint. Those before
	// the checkpoint were written while its objects were uploaded.
	FirstTail uint64 `json:"first_tail,omitempty"`
	// Progress is how far the bucket reaches with this record.
	Progress archive.Progress `json:"progress,omitzero"`
	Files    []fileRecord     `json:"files,omitempty"`
}

// fileRecord is the content of a file from Offset on. It is either in Extents, or InlineSize bytes of the payload.
type fileRecord struct {
	Path       string   `json:"path"`
	ModTime    int64    `json:"modified_ns"`
	Offset     int64    `json:"offset,omitempty"`
	InlineSize int64    `json:"inline_size,omitempty"`
	Extents    []extent `json:"extents,omitempty"`
}

// extent is a data object, which holds Size consecutive bytes of a file.
type extent struct {
	Hash       string `json:"hash"`
	Size       int64  `json:"size"`
	ObjectSize int64  `json:"object_size"`
}

func (e extent) getKey() string { return dataPrefix + e.Hash }

func sumSizes(extents []extent) (size int64) {
	for _, part := range extents {
		size += part.Size
	}
	return size
}

// record is a verified record.
type record struct {
	recordHeader
	// hash is that of the whole object.
	hash    string
	payload []byte
}

func hashContent(content []byte) string {
	hash := sha256.Sum256(content)
	return hex.EncodeToString(hash[:])
}

// isDataKey tells data objects from those of other programs, which are never deleted.
func isDataKey(key string) bool {
	hash, err := hex.DecodeString(strings.TrimPrefix(key, dataPrefix))
	return err == nil && len(hash) == sha256.Size
}

func encodeRecord(key WriterKey, header *recordHeader, content []byte) ([]byte, error) {
	payload, payloadErr := key.encryptContent(content)
	headerText, headerErr := json.Marshal(header)
	if err := errors.Join(payloadErr, headerErr); err != nil {
		return nil, err
	}
	compressed := compressor.EncodeAll(headerText, nil)
	size := binary.LittleEndian.AppendUint32(nil, uint32(len(compressed)))
	object := slices.Concat([]byte(recordMagic), make([]byte, ed25519.SignatureSize), size, compressed, payload)
	hash := sha256.Sum256(object[len(recordMagic)+ed25519.SignatureSize:])
	copy(object[len(recordMagic):], ed25519.Sign(key.SigningKey, hash[:]))
	return object, nil
}

func decodeRecord(publicKey ed25519.PublicKey, object []byte) (*record, error) {
	rest, hasMagic := bytes.CutPrefix(object, []byte(recordMagic))
	if !hasMagic || len(rest) < ed25519.SignatureSize+4 {
		return nil, fmt.Errorf("is altered, truncated or from a later release: its %d bytes do not start with a record of version 1", len(object))
	}
	signature, signed := rest[:ed25519.SignatureSize], rest[ed25519.SignatureSize:]
	hash := sha256.Sum256(signed)
	headerSize, rest := uint64(binary.LittleEndian.Uint32(signed)), signed[4:]
	if !ed25519.Verify(publicKey, hash[:], signature) || headerSize > uint64(len(rest)) {
		return nil, errors.New("is altered or truncated, or belongs to another recovery key: its signature is wrong")
	}
	r := &record{hash: hashContent(object), payload: rest[headerSize:]}
	headerText, err := decompressor.DecodeAll(rest[:headerSize], nil)
	if err == nil {
		err = json.Unmarshal(headerText, &r.recordHeader)
	}
	if err != nil {
		return nil, fmt.Errorf("has an invalid header: %w", err)
	}
	return r, nil
}

// recordLog is the records below one prefix, which one key signs.
type recordLog struct {
	store  Store
	prefix string
	key    WriterKey
}

func (l recordLog) formatKey(sequence uint64) string {
	return fmt.Sprintf("%s%0*d", l.prefix, sequenceLength, sequence)
}

// listSequences returns the sequences of all records, in order.
func (l recordLog) listSequences(ctx context.Context) (sequences []uint64, _ error) {
	sizes, err := l.store.List(ctx, l.prefix)
	for key := range sizes {
		if sequence, err := strconv.ParseUint(strings.TrimPrefix(key, l.prefix), 10, 64); err == nil && key == l.formatKey(sequence) {
			sequences = append(sequences, sequence)
		}
	}
	slices.Sort(sequences)
	return sequences, err
}

// readRecord returns ErrDamaged unless the record exists and is authentic.
func (l recordLog) readRecord(ctx context.Context, sequence uint64) (*record, error) {
	key := l.formatKey(sequence)
	object, err := readObject(ctx, l.store, key)
	if err != nil {
		return nil, err
	}
	r, err := decodeRecord(l.key.getPublicKey(), object)
	if err != nil {
		return nil, describeDamage(l.store, key, err.Error())
	} else if r.Sequence != sequence {
		return nil, describeDamage(l.store, key, fmt.Sprint("is altered: it is a copy of record ", r.Sequence))
	}
	return r, nil
}

// createRecord writes a record, and returns its hash.
func (l recordLog) createRecord(ctx context.Context, header *recordHeader, content []byte) (hash string, _ error) {
	object, err := encodeRecord(l.key, header, content)
	if err != nil {
		return "", err
	}
	return hashContent(object), l.store.Create(ctx, l.formatKey(header.Sequence), object)
}

// readObject is store.Get for an object that must exist.
func readObject(ctx context.Context, store Store, key string) ([]byte, error) {
	object, err := store.Get(ctx, key)
	if errors.Is(err, ErrMissing) {
		return nil, describeDamage(store, key, "is missing")
	}
	return object, err
}

func describeDamage(store Store, key, predicate string) error {
	return fmt.Errorf("%w: %s %s", ErrDamaged, store.FormatURL(key), predicate)
}
