package protocol

import (
	"fmt"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/payword"
)

// GetEntitlement asks for a linearizable read of what the sender has bought, and of the current price.
type GetEntitlement struct{}

// Type implements Message.
func (*GetEntitlement) Type() Type { return TypeGetEntitlement }

// Transcode implements Message.
func (*GetEntitlement) Transcode(c *codec.Codec) { transcodeFormatByte(c) }

// transcodeBillPeriod encodes the last field of a Purchase, which is absent if it is 0. The ledger
// recognizes a repeat by this encoding, and a stored wallet may hold a purchase without a period.
func transcodeBillPeriod(c *codec.Codec, period *uint32) {
	switch {
	case c.HasSuffix(*period != 0):
		if c.Uint32(period); *period == 0 {
			c.Fail(fmt.Errorf("%w: bill_period is 0", codec.ErrInvalid))
		}
	case c.Decoding():
		*period = 0
	}
}

// EntitlementState answers GetEntitlement. Amounts are in micro-credits.
type EntitlementState struct {
	// Entitlement is zero unless ExpiresAt is in the future by the service's clock.
	Entitlement payword.Entitlement `json:"entitlement,omitzero"`
	// ExpiresAt is the end of the account's last entitlement in Unix seconds, or 0.
	ExpiresAt int64 `json:"expires_at"`
	// QualityPrice is the price of one hour of premium quality.
	QualityPrice uint32 `json:"quality_price"`
	// BillAmount is the most that the account may spend on its bill in the open
	// period, and BillSpent is what it has spent.
	BillAmount int64   `json:"bill_amount"`
	BillSpent  int64   `json:"bill_spent"`
	Balance    Balance `json:"balance"`
	// BillPeriod is the number of the open period.
	BillPeriod uint32 `json:"bill_period"`
	// Frozen means that the account can neither open chains nor spend.
	Frozen bool `json:"frozen,omitempty"`
}

// Type implements Message.
func (*EntitlementState) Type() Type { return TypeEntitlementState }

// Transcode implements Message.
func (m *EntitlementState) Transcode(c *codec.Codec) {
	m.Entitlement.Transcode(c)
	c.Fields(28).Int64(&m.ExpiresAt).Uint32(&m.QualityPrice).Int64(&m.BillAmount).Int64(&m.BillSpent).End()
	m.Balance.Transcode(c)
	c.Uint32(&m.BillPeriod)
	c.Bool(&m.Frozen)
}

// BuildPurchase returns a Purchase that succeeds only while m still describes
// the account. The caller sets its Session and Sequence.
func (m *EntitlementState) BuildPurchase(purpose Purpose, amount int64) Purchase {
	return Purchase{Purpose: purpose, Amount: amount, QualityPrice: m.QualityPrice, ExpiresAt: m.ExpiresAt, BillSpent: m.BillSpent, BillPeriod: m.BillPeriod}
}

// Purchase is a Spend that repeats the EntitlementState that the viewer saw, so
// that it pays the price shown, and two devices that saw one state pay once.
type Purchase struct {
	Session  payword.SessionID `json:"session"`
	Sequence uint32            `json:"sequence"`
	Purpose  Purpose           `json:"purpose"`
	Amount   int64             `json:"amount"`
	// For PurposeQuality, another QualityPrice yields CodePriceChanged, and
	// another ExpiresAt yields CodeAlreadyPurchased.
	QualityPrice uint32 `json:"quality_price"`
	ExpiresAt    int64  `json:"expires_at"`
	// For PurposeBill, another BillSpent or BillPeriod yields CodeAlreadyPurchased. A BillPeriod of 0 yields CodeInvalidArgument.
	BillSpent  int64  `json:"bill_spent"`
	BillPeriod uint32 `json:"bill_period,omitempty"`
}

// Type implements Message.
func (*Purchase) Type() Type { return TypePurchase }

// Transcode implements Message.
func (m *Purchase) Transcode(c *codec.Codec) {
	m.Session.Transcode(c)
	c.Fields(33).Uint32(&m.Sequence).Uint8((*uint8)(&m.Purpose)).Int64(&m.Amount).
		Uint32(&m.QualityPrice).Int64(&m.ExpiresAt).Int64(&m.BillSpent).End()
	transcodeBillPeriod(c, &m.BillPeriod)
}

// Purchased answers Purchase. Entitlement is zero unless the purpose was quality.
type Purchased Spent

// Type implements Message.
func (*Purchased) Type() Type { return TypePurchased }

// Transcode implements Message.
func (m *Purchased) Transcode(c *codec.Codec) { (*Spent)(m).Transcode(c) }
