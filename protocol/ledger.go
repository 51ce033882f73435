package protocol

import (
	"fmt"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/payword"
)

// Ledger message types. A request has an even type and its reply the next one.
const (
	TypeStartSession Type = iota + 32
	TypeSessionStarted
	TypeOpen
	TypeOpened
	TypeRedeem
	TypeRedeemed
	TypeGetBalance
	TypeBalance
	TypeSpend
	TypeSpent
	TypeGetEntitlement
	TypeEntitlementState
	TypePurchase
	TypePurchased
)

// Limits on the lists of ledger messages.
const (
	MaxChainsPerOpen        = 8
	MaxRedemptionsPerRedeem = 64
)

// StartSession asks the ledger for a session, which opens and spends need.
type StartSession struct{}

// Type implements Message.
func (*StartSession) Type() Type { return TypeStartSession }

// Transcode implements Message.
func (*StartSession) Transcode(*codec.Codec) {}

// SessionStarted answers StartSession. The first sequence of a session is 1.
type SessionStarted struct {
	Session payword.SessionID `json:"session"`
	Balance Balance           `json:"balance"`
}

// Type implements Message.
func (*SessionStarted) Type() Type { return TypeSessionStarted }

// Transcode implements Message.
func (m *SessionStarted) Transcode(c *codec.Codec) {
	m.Session.Transcode(c)
	m.Balance.Transcode(c)
}

// Open asks for commitments on chains. A session has one Open or Spend in
// flight, and each uses a higher sequence than the last. A retry repeats the
// request unchanged and receives the same terms.
type Open struct {
	Session  payword.SessionID `json:"session"`
	Sequence uint32            `json:"sequence"`
	// UseCash lets cash fund a chain when allowance and promo cannot.
	UseCash bool `json:"use_cash"`
	// Urgent marks a viewer's first commitments, which overload refuses last.
	Urgent bool           `json:"urgent"`
	Chains []ChainRequest `json:"chains"`
}

// ChainRequest describes one chain of an Open. Its salt is
// payword.DeriveSalt(Session, Sequence, position in Chains).
type ChainRequest struct {
	Payee  payword.Handle `json:"payee"`
	Root   payword.Token  `json:"root"`
	Length uint16         `json:"length"`
}

// Type implements Message.
func (*Open) Type() Type { return TypeOpen }

func (m *Open) transcodeHeader(c *codec.Codec) {
	m.Session.Transcode(c)
	c.Uint32(&m.Sequence)
	c.Bool(&m.UseCash)
	c.Bool(&m.Urgent)
}

// Transcode implements Message.
func (m *Open) Transcode(c *codec.Codec) {
	m.transcodeHeader(c)
	for index := range codec.List(c, "chains", &m.Chains, MaxChainsPerOpen) {
		chain := &m.Chains[index]
		chain.Payee.Transcode(c)
		c.Fields(34).Array32((*[32]byte)(&chain.Root)).Uint16(&chain.Length).End()
	}
}

// Opened answers Open with one result for each requested chain.
type Opened struct {
	Results []OpenResult `json:"results"`
	Balance Balance      `json:"balance"`
}

// OpenResult holds a Commitment if Code is CodeOK.
type OpenResult struct {
	Code       Code               `json:"code"`
	Commitment payword.Commitment `json:"commitment,omitzero"`
}

// Type implements Message.
func (*Opened) Type() Type { return TypeOpened }

// Transcode implements Message.
func (m *Opened) Transcode(c *codec.Codec) {
	for index := range codec.List(c, "results", &m.Results, MaxChainsPerOpen) {
		result := &m.Results[index]
		c.Uint8((*uint8)(&result.Code))
		if result.Code == CodeOK {
			result.Commitment.Transcode(c)
		}
	}
	m.Balance.Transcode(c)
}

// Redeem submits redemptions that all have the same payee account. The sender
// is that payee, or the payer of each chain, who cannot set Final.
type Redeem struct {
	// Shard is the payee's shard. It is the first field so that a gateway can
	// route the message without decoding the rest.
	Shard       uint16               `json:"-"`
	Redemptions []payword.Redemption `json:"redemptions"`
}

// Type implements Message.
func (*Redeem) Type() Type { return TypeRedeem }

// Transcode implements Message.
func (m *Redeem) Transcode(c *codec.Codec) {
	c.Uint16(&m.Shard)
	for index := range codec.List(c, "redemptions", &m.Redemptions, MaxRedemptionsPerRedeem) {
		m.Redemptions[index].Transcode(c)
	}
}

// ClosedIndexRetention is the serving time for which a shard keeps the credited index of a closed
// chain, at least. It covers a repeat that waits for two periodic frames.
const ClosedIndexRetention = 5 * time.Minute

// Redeemed answers Redeem with one result for each redemption.
type Redeemed struct {
	Results []RedeemResult `json:"results"`
	// HasBalance is false if the sender is not the payee.
	HasBalance bool    `json:"-"`
	Balance    Balance `json:"balance,omitzero"`
}

// RedeemResult is the outcome of one redemption.
type RedeemResult struct {
	Code Code `json:"code"`
	// CreditedCount is the number of tokens that this attempt credited, so it is 0 in a repeat.
	CreditedCount uint16 `json:"credited_count"`
	// CreditedIndex is the number of the chain's tokens that are credited, whoever has submitted them. It is
	// known with CodeOK, and with CodeAlreadyFinal for ClosedIndexRetention after the chain was closed.
	// With CodeChainLost, it is known if it is 0.
	CreditedIndex OptionalIndex `json:"credited_index,omitzero"`
	// WasFinalized states, with CodeAlreadyFinal, that a final redemption has closed the chain, and not a
	// restore. It lasts until the seal, so a payee that sent one long ago learns that it was applied.
	WasFinalized bool `json:"-"`
	// ReceiptTag, with the redemption's index and token, is the next anchor.
	// It is zero for a final or refused redemption.
	ReceiptTag payword.Tag `json:"receipt_tag,omitzero"`
}

// Type implements Message.
func (*Redeemed) Type() Type { return TypeRedeemed }

// Transcode implements Message.
func (m *Redeemed) Transcode(c *codec.Codec) {
	for index := range codec.List(c, "results", &m.Results, MaxRedemptionsPerRedeem) {
		result := &m.Results[index]
		c.Fields(19).Uint8((*uint8)(&result.Code)).Uint16(&result.CreditedCount).Array16((*[16]byte)(&result.ReceiptTag)).End()
	}
	c.Bool(&m.HasBalance)
	if m.HasBalance {
		m.Balance.Transcode(c)
	}
}

// TranscodeExtension implements ExtendedMessage.
func (m *Redeemed) TranscodeExtension(c *codec.Codec) {
	isPresent := c.HasSuffix(true)
	for index := range m.Results {
		result := &m.Results[index]
		if isPresent {
			result.CreditedIndex.Transcode(c)
			c.Bool(&result.WasFinalized)
		} else {
			result.CreditedIndex, result.WasFinalized = OptionalIndex{}, false
		}
	}
}

// GetBalance asks for a linearizable read of the sender's balance.
type GetBalance struct{}

// Type implements Message.
func (*GetBalance) Type() Type { return TypeGetBalance }

// Transcode implements Message.
func (*GetBalance) Transcode(*codec.Codec) {}

// Balance is the state of an account, in micro-credits. It answers GetBalance
// and is part of the other replies.
type Balance struct {
	Cash      int64 `json:"cash"`
	Allowance int64 `json:"allowance"`
	Promo     int64 `json:"promo"`
	// Escrow is the full value of the account's chains that are not yet settled.
	Escrow int64 `json:"escrow"`
	Debt   int64 `json:"debt"`
	// Earned is the sum of all redemptions, net of fees. It never decreases.
	Earned int64 `json:"earned"`
}

// Type implements Message.
func (*Balance) Type() Type { return TypeBalance }

// Transcode implements Message.
func (m *Balance) Transcode(c *codec.Codec) {
	c.Fields(48).Int64(&m.Cash).Int64(&m.Allowance).Int64(&m.Promo).Int64(&m.Escrow).Int64(&m.Debt).Int64(&m.Earned).End()
}

// Purpose is what a Spend buys.
type Purpose uint8

// The purposes of a Spend.
const (
	PurposeQuality Purpose = iota + 1
	PurposeBill
)

func (p Purpose) String() string {
	switch p {
	case PurposeQuality:
		return "quality"
	case PurposeBill:
		return "bill"
	}
	return fmt.Sprintf("purpose(%d)", uint8(p))
}

// MarshalText returns the name of the purpose.
func (p Purpose) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText parses the name of a purpose.
func (p *Purpose) UnmarshalText(text []byte) error {
	for _, purpose := range []Purpose{PurposeQuality, PurposeBill} {
		if purpose.String() == string(text) {
			*p = purpose
			return nil
		}
	}
	return fmt.Errorf("purpose %q is not quality or bill", text)
}

// Spend pays Amount micro-credits of cash. It is deduplicated like Open.
type Spend struct {
	Session  payword.SessionID `json:"session"`
	Sequence uint32            `json:"sequence"`
	Purpose  Purpose           `json:"purpose"`
	Amount   int64             `json:"amount"`
}

// Type implements Message.
func (*Spend) Type() Type { return TypeSpend }

// Transcode implements Message.
func (m *Spend) Transcode(c *codec.Codec) {
	m.Session.Transcode(c)
	c.Uint32(&m.Sequence)
	c.Uint8((*uint8)(&m.Purpose))
	c.Int64(&m.Amount)
}

// Spent answers Spend. Entitlement is zero unless the purpose was quality.
type Spent struct {
	Entitlement payword.Entitlement `json:"entitlement,omitzero"`
	Balance     Balance             `json:"balance"`
}

// Type implements Message.
func (*Spent) Type() Type { return TypeSpent }

// Transcode implements Message.
func (m *Spent) Transcode(c *codec.Codec) {
	m.Entitlement.Transcode(c)
	m.Balance.Transcode(c)
}
