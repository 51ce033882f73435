package op

import (
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/payword"
)

// Each Referenced operation here takes effect once. A repeat sets Duplicate, and a
// reference that was used with other values yields protocol.CodeConflict.

// Adjust corrects the deposits of Account. A negative Amount takes only what
// remains of deposits, never earnings. Its result has the signed change so far as
// Amount and, if Amount is negative, a Reclaim as Record.
type Adjust struct {
	Account   payword.AccountID
	Reference Reference
	Amount    int64
	Class     payword.Class
}

var adjustDefinition = define[Adjust](Definition{
	Kind: 22, Name: "adjust", Sender: SenderBroker, MinVersion: Version2, IsBulk: true, NeedsAccount: true, NeedsClock: true, Outcomes: StoreRefusals,
})

// Definition implements Operation.
func (*Adjust) Definition() *Definition { return adjustDefinition }

// RoutingKey implements Operation.
func (o *Adjust) RoutingKey() *payword.AccountID { return &o.Account }

// GetReference implements Referenced.
func (o *Adjust) GetReference() Reference { return o.Reference }

// Transcode implements Operation.
func (o *Adjust) Transcode(c *codec.Codec) {
	c.Array(o.Account[:])
	c.Array(o.Reference[:])
	c.Int64(&o.Amount)
	c.Uint8((*uint8)(&o.Class))
}

// Reclaim is the part of an Adjust or a LowerAllowance that has not been taken.
type Reclaim struct {
	// Pending is in escrow, and is taken as far as it is refunded.
	Pending int64 `json:"pending,omitempty"`
	// Shortfall had been spent, and is not taken.
	Shortfall int64 `json:"shortfall,omitempty"`
}

// Transcode implements the binary encoding.
func (r *Reclaim) Transcode(c *codec.Codec) { c.Fields(16).Int64(&r.Pending).Int64(&r.Shortfall).End() }

// DepositExpiring deposits promo, of which the unused rest is taken back at ExpiresAt.
// Its result has the credited Amount.
type DepositExpiring struct {
	Account   payword.AccountID
	Reference Reference
	Amount    int64
	// ExpiresAt is in Unix seconds.
	ExpiresAt int64
}

var depositExpiringDefinition = define[DepositExpiring](Definition{
	Kind: 23, Name: "deposit_expiring", Sender: SenderBroker, MinVersion: Version2, IsBulk: true, NeedsClock: true, Outcomes: StoreRefusals,
})

// Definition implements Operation.
func (*DepositExpiring) Definition() *Definition { return depositExpiringDefinition }

// RoutingKey implements Operation.
func (o *DepositExpiring) RoutingKey() *payword.AccountID { return &o.Account }

// GetReference implements Referenced.
func (o *DepositExpiring) GetReference() Reference { return o.Reference }

// Transcode implements Operation.
func (o *DepositExpiring) Transcode(c *codec.Codec) {
	c.Array(o.Account[:])
	c.Array(o.Reference[:])
	c.Int64(&o.Amount)
	c.Int64(&o.ExpiresAt)
}

// ExpirePromo ends a bounded number of the DepositExpiring that are due at the entry's time.
type ExpirePromo struct {
	unrouted
}

var expirePromoDefinition = define[ExpirePromo](Definition{
	Kind: 24, Name: "expire_promo", Sender: SenderLeader, MinVersion: Version2, NeedsClock: true,
})

// Definition implements Operation.
func (*ExpirePromo) Definition() *Definition { return expirePromoDefinition }

// Transcode implements Operation.
func (*ExpirePromo) Transcode(*codec.Codec) {}

// LowerAllowance lowers the allowance of Account, including its part in escrow, to
// Level. Its result has what it took so far as Amount, and a Reclaim as Record.
type LowerAllowance struct {
	Account   payword.AccountID
	Reference Reference
	Level     int64
}

var lowerAllowanceDefinition = define[LowerAllowance](Definition{
	Kind: 25, Name: "lower_allowance", Sender: SenderBroker, MinVersion: Version2, IsBulk: true, NeedsAccount: true, NeedsClock: true, Outcomes: StoreRefusals,
})

// Definition implements Operation.
func (*LowerAllowance) Definition() *Definition { return lowerAllowanceDefinition }

// RoutingKey implements Operation.
func (o *LowerAllowance) RoutingKey() *payword.AccountID { return &o.Account }

// GetReference implements Referenced.
func (o *LowerAllowance) GetReference() Reference { return o.Reference }

// Transcode implements Operation.
func (o *LowerAllowance) Transcode(c *codec.Codec) {
	c.Array(o.Account[:])
	c.Array(o.Reference[:])
	c.Int64(&o.Level)
}

// PayInvoice takes up to Amount from the cash that Account has earned. Its result
// has what it took as Amount.
type PayInvoice struct {
	Account   payword.AccountID
	Reference Reference
	Amount    int64
}

var payInvoiceDefinition = define[PayInvoice](Definition{
	Kind: 26, Name: "pay_invoice", Sender: SenderBroker, MinVersion: Version2, IsBulk: true, NeedsAccount: true, NeedsClock: true, Outcomes: StoreRefusals,
})

// Definition implements Operation.
func (*PayInvoice) Definition() *Definition { return payInvoiceDefinition }

// RoutingKey implements Operation.
func (o *PayInvoice) RoutingKey() *payword.AccountID { return &o.Account }

// GetReference implements Referenced.
func (o *PayInvoice) GetReference() Reference { return o.Reference }

// Transcode implements Operation.
func (o *PayInvoice) Transcode(c *codec.Codec) {
	c.Array(o.Account[:])
	c.Array(o.Reference[:])
	c.Int64(&o.Amount)
}
