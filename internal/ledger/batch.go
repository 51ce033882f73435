package ledger

import (
	"crypto/sha256"
	"math"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/multisha"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// Reference is the digest of a billing reference.
type Reference = op.Reference

// Batch builds one log entry for one shard. Each operation yields one [Result],
// in order. A Batch copies what it needs from its arguments and is not safe for
// concurrent use.
type Batch struct {
	shardCount     uint16
	operationCount int
	// encoder's buffer starts with headerSize bytes that Finish fills in.
	encoder codec.Codec
	texts   []byte
	// operator is that of the last op.SetOperator, and write is the last op.SetWriteID.
	operator string
	write    op.SetWriteID

	scratch []byte
	open    op.Open
	redeem  op.Redeem
	// pendingDigests lists the opens of one chain, which Finish hashes together.
	pendingDigests []pendingDigest
	digestInputs   multisha.Batch
}

// pendingDigest is the request whose digest belongs at offset in the entry.
type pendingDigest struct {
	offset  int
	request [singleOpenRequestSize]byte
}

// singleOpenRequestSize is the size of the hashed fields of an open of one chain.
const singleOpenRequestSize = 60

// NewBatch returns an empty batch for a cluster of shardCount shards.
func NewBatch(shardCount uint16) *Batch {
	return &Batch{shardCount: shardCount, encoder: codec.NewEncoder(make([]byte, headerSize, 1024))}
}

// Reset empties the batch and keeps its memory.
func (b *Batch) Reset() {
	b.encoder = codec.NewEncoder(b.encoder.Buffer()[:headerSize])
	b.operationCount, b.texts, b.operator, b.pendingDigests = 0, b.texts[:0], "", b.pendingDigests[:0]
	b.write = op.SetWriteID{}
}

// Len returns the number of operations.
func (b *Batch) Len() int { return b.operationCount }

// Size returns the size of the entry in bytes, without its texts.
func (b *Batch) Size() int { return len(b.encoder.Buffer()) }

// Finish returns the entry, which is valid until the next call of a method.
// The wall time now dates entitlements, disputes and events; it never shortens
// a redemption window.
func (b *Batch) Finish(now time.Time, tariff Tariff) []byte {
	entry := b.encoder.Buffer()
	header := entryHeader{version: entryVersion, wallMillis: now.UnixMilli(), tariff: tariff}
	c := codec.NewEncoder(entry[:0])
	header.transcode(&c)
	b.digestInputs.Reset(len(b.pendingDigests), singleOpenRequestSize)
	for index := range b.pendingDigests {
		copy(b.digestInputs.Message(index), b.pendingDigests[index].request[:])
	}
	for index, digest := range b.digestInputs.Sum() {
		*(*[16]byte)(entry[b.pendingDigests[index].offset:]) = [16]byte(digest[:])
	}
	if len(b.texts) == 0 {
		return entry
	}
	c = codec.NewEncoder(append(b.scratch[:0], textMarker))
	c.Bytes("texts", &b.texts, math.MaxInt32)
	b.scratch = append(c.Buffer(), entry...)
	return b.scratch
}

// Append appends operation.
func (b *Batch) Append(operation op.Operation) {
	op.Encode(&b.encoder, operation)
	b.operationCount++
}

// AppendRequest appends the operation of request, last, with its operator, its write ID and
// its text. The shard must have op.Version2, or op.Version3 for a write ID.
func (b *Batch) AppendRequest(request *op.Request) {
	if request.Operator != b.operator {
		b.operator = request.Operator
		b.Append(&op.SetOperator{Operator: request.Operator})
	}
	if request.WriteID != b.write.WriteID {
		b.write.WriteID = request.WriteID
		b.Append(&b.write)
		if request.WriteScope != (op.WriteScope{}) {
			b.Append(&op.SetWriteScope{WriteScope: request.WriteScope})
		}
	}
	if request.SpillLookup != nil && request.SpillLookup.SpillCount > 0 {
		b.Append(request.SpillLookup)
	}
	operation, text := request.Operation, entryText{operationIndex: uint32(b.operationCount), text: request.Note}
	if named, hasName := operation.(*op.SetBillAmount); hasName {
		// The operation keeps the length of the name, which decides the layout of the state.
		anonymous := *named
		anonymous.Name, text.text, operation = make([]byte, len(named.Name)), named.Name, &anonymous
	}
	if len(text.text) > 0 {
		c := codec.NewEncoder(b.texts)
		text.transcode(&c)
		b.texts = c.Buffer()
	}
	b.Append(operation)
}

// beginDigest returns an encoder for the fields that identify a request of operation's kind.
func (b *Batch) beginDigest(operation op.Operation) codec.Codec {
	return codec.NewEncoder(append(b.scratch[:0], byte(operation.Definition().Kind)))
}

func (b *Batch) finishDigest(c *codec.Codec) [16]byte {
	b.scratch = c.Buffer()
	digest := sha256.Sum256(b.scratch)
	return [16]byte(digest[:])
}

// Open appends the op.Open for request. The caller must have checked that it has
// at most protocol.MaxChainsPerOpen chains.
func (b *Batch) Open(payer payword.AccountID, request *protocol.Open) {
	open := &b.open
	open.Account = payer
	open.Session = request.Session
	open.Sequence = request.Sequence
	open.UseCash = request.UseCash
	open.Chains = open.Chains[:0]
	c := b.beginDigest(open)
	c.Bool(&request.UseCash)
	for index := range request.Chains {
		chain := &request.Chains[index]
		chain.Payee.Transcode(&c)
		c.Array(chain.Root[:])
		c.Uint16(&chain.Length)
		open.Chains = append(open.Chains, buildChain(payer, chain.Payee.Account, chain.Length, b.shardCount))
	}
	if len(request.Chains) == 1 {
		b.scratch = c.Buffer()
		b.pendingDigests = append(b.pendingDigests, pendingDigest{b.Size() + op.DigestOffset, [singleOpenRequestSize]byte(b.scratch)})
	} else {
		open.Digest = b.finishDigest(&c)
	}
	b.Append(open)
}

func buildChain(payer, payee payword.AccountID, length, shardCount uint16) op.Chain {
	bucket := selectPayeeBucket(payee)
	if payee == payer {
		bucket = selfPayeeBucket
	}
	return op.Chain{PayeeShard: payee.Shard(shardCount), PayeeBucket: bucket, Length: length}
}

// Redeem appends the op.Redeem for redemptions. The caller must have verified each
// tag and token, that Terms.Payee is payee, that only the payee sets Final, and
// that there are at most protocol.MaxRedemptionsPerRedeem redemptions.
func (b *Batch) Redeem(payee payword.AccountID, redemptions []payword.Redemption) {
	b.redeem.Account, b.redeem.Claims = payee, slices.Grow(b.redeem.Claims[:0], len(redemptions))[:len(redemptions)]
	for index := range redemptions {
		redemption := &redemptions[index]
		terms := &redemption.Terms
		b.redeem.Claims[index] = op.Claim{
			Sequence: terms.Chain.Sequence, PayerShard: terms.Chain.PayerShard, Generation: terms.Chain.Generation,
			Price: terms.Price, Fee: terms.Fee, Class: terms.Class, Index: redemption.Index, Final: redemption.Final,
		}
	}
	b.Append(&b.redeem)
}

// NewSpend returns the operation for request.
func NewSpend(account payword.AccountID, request *protocol.Spend) *op.Spend {
	spend := &op.Spend{Purpose: request.Purpose, Amount: request.Amount}
	c := codec.NewEncoder([]byte{byte(spend.Definition().Kind), byte(request.Purpose)})
	c.Int64(&request.Amount)
	digest := sha256.Sum256(c.Buffer())
	spend.RequestIdentity = op.RequestIdentity{Account: account, Session: request.Session, Sequence: request.Sequence, Digest: [16]byte(digest[:])}
	return spend
}

// NewPurchase returns the operation for request.
func NewPurchase(account payword.AccountID, request *protocol.Purchase) op.Operation {
	purchase := &op.Purchase{QualityPrice: request.QualityPrice, ExpiresAt: request.ExpiresAt, BillSpent: request.BillSpent}
	purchase.Purpose = request.Purpose
	purchase.Amount = request.Amount
	digest := sha256.Sum256(codec.Append([]byte{byte(purchase.Definition().Kind)}, request))
	purchase.RequestIdentity = op.RequestIdentity{Account: account, Session: request.Session, Sequence: request.Sequence, Digest: [16]byte(digest[:])}
	if request.BillPeriod != 0 {
		return &op.PurchaseInPeriod{Purchase: *purchase, BillPeriod: request.BillPeriod}
	}
	return purchase
}

// SetPolicy appends the op.SetPolicy for policy.
func (b *Batch) SetPolicy(policy Policy) { b.Append(&op.SetPolicy{Policy: codec.Append(nil, &policy)}) }
