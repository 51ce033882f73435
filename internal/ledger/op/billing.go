package op

import (
	"math"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/payword"
)

// ClaimReference binds Reference to Account on the shard of the reference, which
// makes references unique across shards. Another account yields protocol.CodeConflict.
type ClaimReference struct {
	Account   payword.AccountID
	Reference Reference
}

var claimReferenceDefinition = define[ClaimReference](Definition{Kind: 5, Name: "claim_reference", Sender: SenderBroker, IsBulk: true})

// Definition implements Operation.
func (*ClaimReference) Definition() *Definition { return claimReferenceDefinition }

// RoutingKey implements Operation.
func (o *ClaimReference) RoutingKey() *payword.AccountID { return (*payword.AccountID)(&o.Reference) }

// Transcode implements Operation.
func (o *ClaimReference) Transcode(c *codec.Codec) {
	c.Array(o.Account[:])
	c.Array(o.Reference[:])
}

// CheckUnusedReference yields protocol.CodeConflict if an operation of Account has used Reference. It changes nothing.
type CheckUnusedReference struct {
	Account   payword.AccountID
	Reference Reference
}

var checkUnusedReferenceDefinition = define[CheckUnusedReference](Definition{
	Kind: 47, Name: "check_unused_reference", Sender: SenderBroker, MinVersion: Version4, IsBulk: true,
})

// Definition implements Operation.
func (*CheckUnusedReference) Definition() *Definition { return checkUnusedReferenceDefinition }

// RoutingKey implements Operation.
func (o *CheckUnusedReference) RoutingKey() *payword.AccountID { return &o.Account }

// Transcode implements Operation.
func (o *CheckUnusedReference) Transcode(c *codec.Codec) { (*ClaimReference)(o).Transcode(c) }

// Deposit credits Account once for each Reference. Its result has the credited
// Amount and Duplicate. A reference that was used with other values yields protocol.CodeConflict.
type Deposit struct {
	Account   payword.AccountID
	Reference Reference
	// Amount is added to cash or promo. For allowance it is the level to which
	// the allowance, including its part in escrow, is topped up.
	Amount int64
	Class  payword.Class
	// Disputable marks a payment that may be charged back. Promo cannot be disputable.
	Disputable bool
}

var depositDefinition = define[Deposit](Definition{
	Kind: 6, Name: "deposit", Sender: SenderBroker, IsBulk: true, NeedsClock: true, Outcomes: StoreRefusals,
})

// Definition implements Operation.
func (*Deposit) Definition() *Definition { return depositDefinition }

// RoutingKey implements Operation.
func (o *Deposit) RoutingKey() *payword.AccountID { return &o.Account }

// GetReference implements Referenced.
func (o *Deposit) GetReference() Reference { return o.Reference }

// Transcode implements Operation.
func (o *Deposit) Transcode(c *codec.Codec) {
	c.Array(o.Account[:])
	c.Array(o.Reference[:])
	c.Int64(&o.Amount)
	c.Uint8((*uint8)(&o.Class))
	c.Bool(&o.Disputable)
}

// ChargeBack reverses the disputable deposit with Reference, once. It takes cash
// and allowance, and records the rest as debt. Its result has what it took so far as Amount,
// Duplicate, and a Reclaim as Record if it could not take the whole deposit at once.
type ChargeBack struct {
	Account   payword.AccountID
	Reference Reference
}

var chargeBackDefinition = define[ChargeBack](Definition{
	Kind: 7, Name: "charge_back", Sender: SenderBroker, NeedsClock: true, Outcomes: StoreRefusals,
})

// Definition implements Operation.
func (*ChargeBack) Definition() *Definition { return chargeBackDefinition }

// RoutingKey implements Operation.
func (o *ChargeBack) RoutingKey() *payword.AccountID { return &o.Account }

// Transcode implements Operation.
func (o *ChargeBack) Transcode(c *codec.Codec) {
	c.Array(o.Account[:])
	c.Array(o.Reference[:])
}

// SetBillAmount sets the most that Account may spend on its bill in Period. Its
// result has the open period as Number.
type SetBillAmount struct {
	Account payword.AccountID
	// Period must be the open period, or 0 to select it.
	Period uint32
	Amount int64
	// Name identifies the account in the export of bill credits.
	Name []byte `json:"-"`
}

var setBillAmountDefinition = define[SetBillAmount](Definition{
	Kind: 8, Name: "set_bill_amount", Sender: SenderBroker, Outcomes: StoreAllOutcomes,
})

// Definition implements Operation.
func (*SetBillAmount) Definition() *Definition { return setBillAmountDefinition }

// RoutingKey implements Operation.
func (o *SetBillAmount) RoutingKey() *payword.AccountID { return &o.Account }

// Transcode implements Operation.
func (o *SetBillAmount) Transcode(c *codec.Codec) {
	c.Array(o.Account[:])
	c.Uint32(&o.Period)
	c.Int64(&o.Amount)
	c.Bytes("name", &o.Name, math.MaxInt32)
}

// SetFrozen stops or resumes the opens and spends of Account. A frozen account
// still redeems, and its chains stay redeemable.
type SetFrozen struct {
	Account payword.AccountID
	Frozen  bool
}

var setFrozenDefinition = define[SetFrozen](Definition{
	Kind: 9, Name: "set_frozen", Sender: SenderBroker, Outcomes: StoreAllOutcomes,
})

// Definition implements Operation.
func (*SetFrozen) Definition() *Definition { return setFrozenDefinition }

// RoutingKey implements Operation.
func (o *SetFrozen) RoutingKey() *payword.AccountID { return &o.Account }

// Transcode implements Operation.
func (o *SetFrozen) Transcode(c *codec.Codec) {
	c.Array(o.Account[:])
	c.Bool(&o.Frozen)
}

// ClosePeriod ends Period and opens the next. The first period is 1. Its result
// has Duplicate, and the open period as Number.
type ClosePeriod struct {
	unrouted
	Period uint32
}

var closePeriodDefinition = define[ClosePeriod](Definition{Kind: 10, Name: "close_period", Sender: SenderBroker, NeedsClock: true})

// Definition implements Operation.
func (*ClosePeriod) Definition() *Definition { return closePeriodDefinition }

// Transcode implements Operation.
func (o *ClosePeriod) Transcode(c *codec.Codec) { c.Uint32(&o.Period) }
