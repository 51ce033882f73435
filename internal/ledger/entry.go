package ledger

import (
	"fmt"
	"math"
	"slices"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger/op"
)

// An entry is a header followed by operations, up to its end. It carries no
// tokens, roots or tags, because the proposing broker has verified them.
//
// If operations have names or notes, then textMarker and those texts precede the
// header. They are outside the hash chain, so that an archive can omit them.
const (
	entryVersion = 1
	headerSize   = 23
	textMarker   = 0xff
)

// ErrUnsupportedVersion reports an entry or a snapshot from a newer release.
var ErrUnsupportedVersion = op.ErrUnsupportedVersion

type entryHeader struct {
	version    uint8
	wallMillis int64
	tariff     Tariff
}

func (h *entryHeader) transcode(c *codec.Codec) {
	c.Uint8(&h.version)
	if h.version != entryVersion {
		c.Fail(fmt.Errorf("%w: entry version %d, expected %d", ErrUnsupportedVersion, h.version, entryVersion))
	}
	c.Int64(&h.wallMillis)
	h.tariff.Transcode(c)
}

// entryText is the name or the note of one operation of an entry.
type entryText struct {
	operationIndex uint32
	text           []byte
}

func (t *entryText) transcode(c *codec.Codec) {
	c.Uint32(&t.operationIndex)
	c.Bytes("text", &t.text, math.MaxInt32)
}

// splitTexts returns the encoded texts of entry and the rest. If the texts are
// truncated, the rest is all of entry, which then fails to decode.
func splitTexts(entry []byte) (texts, rest []byte) {
	if len(entry) == 0 || entry[0] != textMarker {
		return nil, entry
	}
	c := codec.NewDecoder(entry[1:])
	c.Bytes("texts", &texts, math.MaxInt32)
	if c.Err() != nil {
		return nil, entry
	}
	return texts, c.Buffer()
}

// StripTexts returns entry without the names and notes of its operations.
// Applying the result leads to the same [Position] and [Snapshot.Hash].
func StripTexts(entry []byte) []byte {
	_, rest := splitTexts(entry)
	return rest
}

// extendArena appends count zero items to arena and returns them.
func extendArena[Item any](arena *[]Item, count int) []Item {
	offset := len(*arena)
	*arena = slices.Grow(*arena, count)[:offset+count]
	items := (*arena)[offset : offset+count : offset+count]
	clear(items)
	return items
}

// operationPool holds the operations of one kind, so that decoding does not allocate.
type operationPool struct {
	operations []op.Operation
	usedCount  int
}

func (p *operationPool) takeOperation(definition *op.Definition) op.Operation {
	if p.usedCount == len(p.operations) {
		p.operations = append(p.operations, definition.New())
	}
	p.usedCount++
	return p.operations[p.usedCount-1]
}

// decodedEntry is an entry whose memory is reused for the next one.
type decodedEntry struct {
	entryHeader
	operations []op.Operation
	// texts is in the order of the operations.
	texts []entryText
	// pools is indexed by op.Kind.
	pools   []operationPool
	decoder codec.Codec
}

func (e *decodedEntry) decode(data []byte) error {
	e.operations = e.operations[:0]
	e.texts = e.texts[:0]
	for kind := range e.pools {
		e.pools[kind].usedCount = 0
	}
	texts, rest := splitTexts(data)
	c := &e.decoder
	for *c = codec.NewDecoder(texts); len(c.Buffer()) > 0; {
		extendArena(&e.texts, 1)[0].transcode(c)
	}
	if c.Err() == nil {
		*c = codec.NewDecoder(rest)
		e.transcode(c)
	}
	for len(c.Buffer()) > 0 {
		if definition := op.DecodeKind(c); definition != nil {
			if missingCount := int(definition.Kind) + 1 - len(e.pools); missingCount > 0 {
				extendArena(&e.pools, missingCount)
			}
			operation := e.pools[definition.Kind].takeOperation(definition)
			operation.Transcode(c)
			e.operations = append(e.operations, operation)
		}
	}
	if err := c.Finish(); err != nil {
		return fmt.Errorf("decode ledger entry of %d bytes: %w", len(data), err)
	}
	return nil
}
