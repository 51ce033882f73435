package ledger

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/novellastream/chunkpay/internal/codec"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// An entry is a header followed by operations, up to its end. It carries no
// tokens, roots or tags, because the proposing broker has verified them.
const (
	entryVersion = 1
	headerSize   = 23
)

// ErrUnsupportedVersion reports an entry or a snapshot from a newer release.
var ErrUnsupportedVersion = errors.New("unsupported version")

type entryHeader struct {
	version    uint8
	wallMillis int64
	tariff     Tariff
}

func (h *entryHeader) code(c *codec.Codec) {
	c.Uint8(&h.version)
	if h.version != entryVersion {
		c.Fail(fmt.Errorf("%w: entry version %d, expected %d", ErrUnsupportedVersion, h.version, entryVersion))
	}
	c.Int64(&h.wallMillis)
	h.tariff.Code(c)
}

type operationKind uint8

// The numbers are part of the log format.
const (
	kindStartSession operationKind = iota + 1
	kindOpen
	kindRedeem
	kindSpend
	kindClaimReference
	kindDeposit
	kindChargeBack
	kindSetBillAmount
	kindSetFrozen
	kindClosePeriod
	kindTick
	kindDeliver
	kindAcknowledge
	kindSetPolicy
	kindSetMetadata
	kindStartGeneration
)

// operation is the union of the parameters of all kinds; code lists those of each.
type operation struct {
	kind operationKind
	// flag is UseCash of an open, Disputable of a deposit, the frozen state, or
	// whether a generation starts from a consistent cut.
	flag       bool
	class      payword.Class
	purpose    protocol.Purpose
	peer       uint16
	generation uint16
	// sequence is the sequence of an open or a spend, or a billing period.
	sequence uint32
	account  payword.AccountID
	// digest is the digest of a request, or a Reference.
	digest  [16]byte
	session payword.SessionID
	amount  int64
	number  uint64
	payload []byte
	// The chains of an open or the claims of a redemption are a range of an itemArena.
	itemOffset, itemCount int
}

// chainRequest is one chain of an open.
type chainRequest struct {
	payeeShard  uint16
	length      uint16
	payeeBucket uint8
}

// tokenClaim is one verified redemption.
type tokenClaim struct {
	sequence               uint64
	price, fee             uint32
	payerShard, generation uint16
	index                  uint16
	class                  payword.Class
	final                  bool
}

// itemArena holds the lists of operations, so that decoding does not allocate.
type itemArena struct {
	chains []chainRequest
	claims []tokenClaim
}

func (a *itemArena) reset() { a.chains, a.claims = a.chains[:0], a.claims[:0] }

// code checks no limit but the size of the entry. An operation that exceeds a
// limit is refused when it is applied, because a decoding error stops a replica.
func (op *operation) code(c *codec.Codec, items *itemArena) {
	c.Uint8((*uint8)(&op.kind))
	if op.kind <= kindSetFrozen {
		c.Fields(16).Array16((*[16]byte)(&op.account)).End()
	}
	switch op.kind {
	case kindStartSession:
	case kindOpen:
		op.codeRequestIdentity(c)
		c.Bool(&op.flag)
		for index := range codeItems(c, op, &items.chains) {
			chain := &items.chains[op.itemOffset+index]
			c.Fields(5).Uint16(&chain.payeeShard).Uint16(&chain.length).Uint8(&chain.payeeBucket).End()
		}
	case kindRedeem:
		for index := range codeItems(c, op, &items.claims) {
			items.claims[op.itemOffset+index].code(c)
		}
	case kindSpend:
		op.codeRequestIdentity(c)
		c.Uint8((*uint8)(&op.purpose))
		c.Int64(&op.amount)
	case kindClaimReference, kindChargeBack:
		c.Array(op.digest[:])
	case kindDeposit:
		c.Array(op.digest[:])
		c.Int64(&op.amount)
		c.Uint8((*uint8)(&op.class))
		c.Bool(&op.flag)
	case kindSetBillAmount:
		c.Uint32(&op.sequence)
		c.Int64(&op.amount)
		c.Bytes("name", &op.payload, math.MaxInt32)
	case kindSetFrozen:
		c.Bool(&op.flag)
	case kindClosePeriod:
		c.Uint32(&op.sequence)
	case kindTick:
		c.Int64(&op.amount)
	case kindDeliver, kindSetPolicy:
		c.Bytes("payload", &op.payload, math.MaxInt32)
	case kindAcknowledge:
		c.Uint16(&op.peer)
		c.Uint16(&op.generation)
		c.Uint64(&op.number)
	case kindSetMetadata:
		c.Uint64(&op.number)
		c.Bytes("metadata", &op.payload, math.MaxInt32)
	case kindStartGeneration:
		c.Uint16(&op.generation)
		c.Bool(&op.flag)
	default:
		c.Fail(fmt.Errorf("%w: operation kind %d", ErrUnsupportedVersion, op.kind))
	}
}

func (op *operation) codeRequestIdentity(c *codec.Codec) {
	op.session.Code(c)
	c.Fields(20).Uint32(&op.sequence).Array16(&op.digest).End()
}

func (t *tokenClaim) code(c *codec.Codec) {
	c.Fields(23).Uint16(&t.payerShard).Uint16(&t.generation).Uint64(&t.sequence).
		Uint16(&t.index).Uint32(&t.price).Uint32(&t.fee).Uint8((*uint8)(&t.class)).End()
	c.Bool(&t.final)
}

// codeItems codes the item count of op and returns it. A decoder reserves the
// items at the end of arena.
func codeItems[Item any](c *codec.Codec, op *operation, arena *[]Item) int {
	op.itemCount = c.Length("items", op.itemCount, math.MaxInt32)
	if c.Decoding() {
		op.itemOffset = len(*arena)
		extendArena(arena, op.itemCount)
	}
	return op.itemCount
}

// extendArena appends count zero items to arena and returns them.
func extendArena[Item any](arena *[]Item, count int) []Item {
	offset := len(*arena)
	*arena = slices.Grow(*arena, count)[:offset+count]
	items := (*arena)[offset : offset+count : offset+count]
	clear(items)
	return items
}

// decodedEntry is an entry whose memory is reused for the next one.
type decodedEntry struct {
	entryHeader
	operations []operation
	items      itemArena
}

func (e *decodedEntry) decode(data []byte) error {
	e.operations = e.operations[:0]
	e.items.reset()
	c := codec.NewDecoder(data)
	e.code(&c)
	for len(c.Buffer()) > 0 {
		e.operations = append(e.operations, operation{})
		e.operations[len(e.operations)-1].code(&c, &e.items)
	}
	if err := c.Finish(); err != nil {
		return fmt.Errorf("decode ledger entry of %d bytes: %w", len(data), err)
	}
	return nil
}
