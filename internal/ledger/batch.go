package ledger

import (
	"crypto/sha256"
	"time"

	"github.com/novellastream/chunkpay/internal/codec"
	"github.com/novellastream/chunkpay/internal/multisha"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// Reference is the digest of a billing reference.
type Reference [16]byte

// HashReference returns the digest of the billing reference text.
func HashReference(text string) Reference {
	digest := sha256.Sum256([]byte(text))
	return Reference(digest[:])
}

// Shard returns the shard on which the reference is claimed.
func (r Reference) Shard(shardCount uint16) uint16 { return payword.AccountID(r).Shard(shardCount) }

// Deposit is credit that billing adds to an account.
type Deposit struct {
	Account   payword.AccountID
	Reference Reference
	// Amount is added to cash or promo. For allowance it is the level to which
	// the allowance, including its part in escrow, is topped up.
	Amount int64
	Class  payword.Class
	// Disputable marks a payment that may be charged back. It counts towards
	// Policy.DisputeLimit. A promo deposit cannot be disputable.
	Disputable bool
}

// Batch builds one log entry for one shard. Each method but Reset, Len, Size
// and Finish appends one operation, which yields one [Result], in order. A Batch
// copies what it needs from its arguments and is not safe for concurrent use.
type Batch struct {
	shardCount     uint16
	operationCount int
	// buffer starts with headerSize bytes that Finish fills in.
	buffer  []byte
	scratch []byte
	items   itemArena
	// pendingDigests lists the opens of one chain, which Finish hashes together.
	pendingDigests []pendingDigest
	digestInputs   multisha.Batch
}

// pendingDigest is the request whose digest belongs at offset in the entry.
type pendingDigest struct {
	offset  int
	request [singleOpenRequestSize]byte
}

const (
	// singleOpenRequestSize is the size of the hashed fields of an open of one chain.
	singleOpenRequestSize = 60
	// digestOffset follows the kind, account, session and sequence of an open.
	digestOffset = 33
)

// NewBatch returns an empty batch for a cluster of shardCount shards.
func NewBatch(shardCount uint16) *Batch {
	return &Batch{shardCount: shardCount, buffer: make([]byte, headerSize, 1024)}
}

// Reset empties the batch and keeps its memory.
func (b *Batch) Reset() {
	b.operationCount, b.buffer, b.pendingDigests = 0, b.buffer[:headerSize], b.pendingDigests[:0]
}

// Len returns the number of operations.
func (b *Batch) Len() int { return b.operationCount }

// Size returns the size of the entry in bytes.
func (b *Batch) Size() int { return len(b.buffer) }

// Finish returns the entry, which is valid until the next call of a method.
// The wall time now dates entitlements, disputes and events; it never shortens
// a redemption window.
func (b *Batch) Finish(now time.Time, tariff Tariff) []byte {
	header := entryHeader{version: entryVersion, wallMillis: now.UnixMilli(), tariff: tariff}
	c := codec.NewEncoder(b.buffer[:0])
	header.code(&c)
	b.digestInputs.Reset(len(b.pendingDigests), singleOpenRequestSize)
	for index := range b.pendingDigests {
		copy(b.digestInputs.Message(index), b.pendingDigests[index].request[:])
	}
	for index, digest := range b.digestInputs.Sum() {
		*(*[16]byte)(b.buffer[b.pendingDigests[index].offset:]) = [16]byte(digest[:])
	}
	return b.buffer
}

func (b *Batch) appendOperation(op *operation) {
	c := codec.NewEncoder(b.buffer)
	op.code(&c, &b.items)
	b.buffer = c.Buffer()
	b.operationCount++
	b.items.reset()
}

// hashRequest returns the digest that tells a retry from a conflicting request.
// It must resist collisions, because a retry is signed again with the roots
// and payees that it carries.
func (b *Batch) hashRequest(c *codec.Codec) [16]byte {
	b.scratch = c.Buffer()
	digest := sha256.Sum256(b.scratch)
	return [16]byte(digest[:])
}

// StartSession issues a session to account. It sets Result.Session and Balance.
func (b *Batch) StartSession(account payword.AccountID) {
	b.appendOperation(&operation{kind: kindStartSession, account: account})
}

// Open escrows the chains of request. It sets Result.Grants, Tariff and Balance.
// The caller must have checked that request has at most protocol.MaxChainsPerOpen chains.
func (b *Batch) Open(payer payword.AccountID, request *protocol.Open) {
	c := codec.NewEncoder(append(b.scratch[:0], byte(kindOpen)))
	c.Bool(&request.UseCash)
	for index := range request.Chains {
		chain := &request.Chains[index]
		chain.Payee.Code(&c)
		c.Array(chain.Root[:])
		c.Uint16(&chain.Length)
		b.items.chains = append(b.items.chains, chainRequest{
			payeeShard:  chain.Payee.Account.Shard(b.shardCount),
			payeeBucket: chain.Payee.Account[len(payer)-1] % payeeBucketCount,
			length:      chain.Length,
		})
	}
	op := operation{
		kind: kindOpen, account: payer, session: request.Session, sequence: request.Sequence,
		flag: request.UseCash, itemCount: len(request.Chains),
	}
	if len(request.Chains) == 1 {
		b.scratch = c.Buffer()
		b.pendingDigests = append(b.pendingDigests, pendingDigest{len(b.buffer) + digestOffset, [singleOpenRequestSize]byte(b.scratch)})
	} else {
		op.digest = b.hashRequest(&c)
	}
	b.appendOperation(&op)
}

// Redeem credits payee. It sets Result.Credits, one for each redemption, and
// Balance. The caller must have verified each tag and token, that Terms.Payee is
// payee, that only the payee sets Final, and that there are at most
// protocol.MaxRedemptionsPerRedeem redemptions.
func (b *Batch) Redeem(payee payword.AccountID, redemptions []payword.Redemption) {
	for index := range redemptions {
		redemption := &redemptions[index]
		terms := &redemption.Terms
		b.items.claims = append(b.items.claims, tokenClaim{
			sequence: terms.Chain.Sequence, payerShard: terms.Chain.PayerShard, generation: terms.Chain.Generation,
			price: terms.Price, fee: terms.Fee, class: terms.Class, index: redemption.Index, final: redemption.Final,
		})
	}
	b.appendOperation(&operation{kind: kindRedeem, account: payee, itemCount: len(redemptions)})
}

// Spend pays cash for quality or towards the bill. It sets Result.Balance and,
// for quality, ExpiresAt and Tariff.KeyID.
func (b *Batch) Spend(account payword.AccountID, request *protocol.Spend) {
	c := codec.NewEncoder(append(b.scratch[:0], byte(kindSpend), byte(request.Purpose)))
	c.Int64(&request.Amount)
	b.appendOperation(&operation{
		kind: kindSpend, account: account, session: request.Session, sequence: request.Sequence,
		purpose: request.Purpose, amount: request.Amount, digest: b.hashRequest(&c),
	})
}

// ClaimReference binds reference to account, or yields protocol.CodeConflict if it
// is bound to another account. It belongs in a batch for reference.Shard. A
// claim that is acknowledged before each deposit makes references unique across
// shards.
func (b *Batch) ClaimReference(reference Reference, account payword.AccountID) {
	b.appendOperation(&operation{kind: kindClaimReference, account: account, digest: reference})
}

// Deposit credits an account once for each reference. It sets Result.Amount to
// the amount that the reference credited, Duplicate and Balance. A reference
// that was used with other values yields protocol.CodeConflict.
func (b *Batch) Deposit(deposit *Deposit) {
	b.appendOperation(&operation{
		kind: kindDeposit, account: deposit.Account, digest: deposit.Reference,
		amount: deposit.Amount, class: deposit.Class, flag: deposit.Disputable,
	})
}

// ChargeBack reverses the disputable deposit with reference, once. It takes the
// account's cash and allowance and records the rest as debt. It sets
// Result.Amount, Duplicate and Balance.
func (b *Batch) ChargeBack(account payword.AccountID, reference Reference) {
	b.appendOperation(&operation{kind: kindChargeBack, account: account, digest: reference})
}

// SetBillAmount sets the most that account may spend on its bill in period,
// which must be the open period, or 0 to select it. It sets Result.Number to
// the open period. The export of bill credits identifies the account by name,
// which has at most MaxNameLength bytes and never changes.
func (b *Batch) SetBillAmount(account payword.AccountID, name []byte, period uint32, amount int64) {
	b.appendOperation(&operation{kind: kindSetBillAmount, account: account, payload: name, sequence: period, amount: amount})
}

// SetFrozen stops or resumes the opens and spends of account. A frozen account
// still redeems, and its chains stay redeemable. It sets Result.Balance.
func (b *Batch) SetFrozen(account payword.AccountID, frozen bool) {
	b.appendOperation(&operation{kind: kindSetFrozen, account: account, flag: frozen})
}

// ClosePeriod ends period and opens the next. The first period is 1. A repeat
// sets Result.Duplicate. Result.Number is the open period.
func (b *Batch) ClosePeriod(period uint32) {
	b.appendOperation(&operation{kind: kindClosePeriod, sequence: period})
}

// Tick adds elapsed, at most MaxTick, to the serving time, which ends epochs,
// seals them and expires sessions. The leader must count only monotonic time
// during which it was serving, and no interval twice.
func (b *Batch) Tick(elapsed time.Duration) {
	b.appendOperation(&operation{kind: kindTick, amount: int64(elapsed)})
}

// Deliver applies a message from another shard's [Shard.AppendSettlement]. It
// sets Result.Cursor, which the caller returns to that shard. Messages may be
// lost, repeated and reordered. A malformed one yields protocol.CodeMalformed.
func (b *Batch) Deliver(message []byte) {
	b.appendOperation(&operation{kind: kindDeliver, payload: message})
}

// Acknowledge drops the outbox items that the shard destination has applied.
// The cursor is the Result.Cursor of a committed Deliver on that shard.
func (b *Batch) Acknowledge(destination uint16, cursor Cursor) {
	b.appendOperation(&operation{kind: kindAcknowledge, peer: destination, generation: cursor.Generation, number: cursor.Offset})
}

// SetPolicy replaces the policy. Open chains keep their redemption window.
func (b *Batch) SetPolicy(policy Policy) {
	b.appendOperation(&operation{kind: kindSetPolicy, payload: codec.Append(nil, &policy)})
}

// SetMetadata replaces the opaque metadata record, of at most MaxMetadataSize
// bytes, if its version is expectedVersion; otherwise it yields
// protocol.CodeConflict. Version 0 is the empty record. Result.Number is the version
// after the operation.
func (b *Batch) SetMetadata(expectedVersion uint64, record []byte) {
	b.appendOperation(&operation{kind: kindSetMetadata, number: expectedVersion, payload: record})
}

// StartGeneration must be the first operation on a shard that may have lost
// committed entries. It ends all sessions and tells every shard which chains
// survived. The generation must exceed every generation that the shard ever
// had; a repeat of the current one sets Result.Duplicate.
func (b *Batch) StartGeneration(generation uint16) {
	b.appendOperation(&operation{kind: kindStartGeneration, generation: generation})
}

// StartConsistentGeneration is StartGeneration for the shards of a cluster that
// is restored as a whole, to a consistent cut or by a [Reconciler]. Unlike
// StartGeneration, it does not relax the checks of [Audit] between shards.
func (b *Batch) StartConsistentGeneration(generation uint16) {
	b.appendOperation(&operation{kind: kindStartGeneration, generation: generation, flag: true})
}
