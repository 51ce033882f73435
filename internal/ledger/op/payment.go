package op

import (
	"math"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// StartSession issues a session to Account. Its result has Session and Balance.
type StartSession struct {
	Account payword.AccountID
}

var startSessionDefinition = define[StartSession](Definition{Kind: 1, Name: "start_session", Sender: SenderViewer})

// Definition implements Operation.
func (*StartSession) Definition() *Definition { return startSessionDefinition }

// RoutingKey implements Operation.
func (o *StartSession) RoutingKey() *payword.AccountID { return &o.Account }

// Transcode implements Operation.
func (o *StartSession) Transcode(c *codec.Codec) { c.Array(o.Account[:]) }

// RequestIdentity deduplicates the opens, spends and purchases of a session.
type RequestIdentity struct {
	Account  payword.AccountID
	Session  payword.SessionID
	Sequence uint32
	// Digest tells a retry from a conflicting request. It must resist collisions,
	// because a retry is signed again with the roots and payees that it carries.
	Digest [16]byte
}

// DigestOffset is the offset of RequestIdentity.Digest in an encoded operation.
const DigestOffset = 33

func (i *RequestIdentity) transcode(c *codec.Codec) {
	c.Fields(48).Array16((*[16]byte)(&i.Account)).Uint16(&i.Session.Shard).Uint16(&i.Session.Generation).Uint64(&i.Session.Number).
		Uint32(&i.Sequence).Array16(&i.Digest).End()
}

// Chain is one chain of an Open.
type Chain struct {
	PayeeShard  uint16
	Length      uint16
	PayeeBucket uint8
}

// Open moves the value of Chains into escrow. Its result has Grants, Tariff and Balance.
type Open struct {
	RequestIdentity
	UseCash bool
	Chains  []Chain
}

var openDefinition = define[Open](Definition{Kind: 2, Name: "open", Sender: SenderViewer})

// Definition implements Operation.
func (*Open) Definition() *Definition { return openDefinition }

// RoutingKey implements Operation.
func (o *Open) RoutingKey() *payword.AccountID { return &o.Account }

// Transcode implements Operation.
func (o *Open) Transcode(c *codec.Codec) {
	o.transcode(c)
	c.Bool(&o.UseCash)
	for index := range codec.List(c, "chains", &o.Chains, math.MaxInt32) {
		chain := &o.Chains[index]
		c.Fields(5).Uint16(&chain.PayeeShard).Uint16(&chain.Length).Uint8(&chain.PayeeBucket).End()
	}
}

// Claim is one redemption whose tag and token the leader has verified.
type Claim struct {
	Sequence               uint64
	Price, Fee             uint32
	PayerShard, Generation uint16
	Index                  uint16
	Class                  payword.Class
	Final                  bool
}

// Redeem credits Claims to Account. Its result has Credits and Balance.
type Redeem struct {
	Account payword.AccountID
	Claims  []Claim
}

var redeemDefinition = define[Redeem](Definition{Kind: 3, Name: "redeem", Sender: SenderViewer})

// Definition implements Operation.
func (*Redeem) Definition() *Definition { return redeemDefinition }

// RoutingKey implements Operation.
func (o *Redeem) RoutingKey() *payword.AccountID { return &o.Account }

// Transcode implements Operation.
func (o *Redeem) Transcode(c *codec.Codec) {
	c.Fields(16).Array16((*[16]byte)(&o.Account)).End()
	for index := range codec.List(c, "claims", &o.Claims, math.MaxInt32) {
		claim := &o.Claims[index]
		c.Fields(23).Uint16(&claim.PayerShard).Uint16(&claim.Generation).Uint64(&claim.Sequence).
			Uint16(&claim.Index).Uint32(&claim.Price).Uint32(&claim.Fee).Uint8((*uint8)(&claim.Class)).End()
		c.Bool(&claim.Final)
	}
}

// Spend pays cash for quality or towards the bill. Its result has Balance and,
// for quality, ExpiresAt and Tariff.KeyID.
type Spend struct {
	RequestIdentity
	Purpose protocol.Purpose
	Amount  int64
}

var spendDefinition = define[Spend](Definition{Kind: 4, Name: "spend", Sender: SenderViewer, NeedsClock: true})

// Definition implements Operation.
func (*Spend) Definition() *Definition { return spendDefinition }

// RoutingKey implements Operation.
func (o *Spend) RoutingKey() *payword.AccountID { return &o.Account }

// Transcode implements Operation.
func (o *Spend) Transcode(c *codec.Codec) {
	o.transcode(c)
	c.Uint8((*uint8)(&o.Purpose))
	c.Int64(&o.Amount)
}

// Purchase is a Spend with the conditions of a protocol.Purchase.
type Purchase struct {
	Spend
	QualityPrice         uint32
	ExpiresAt, BillSpent int64
}

var purchaseDefinition = define[Purchase](Definition{Kind: 19, Name: "purchase", Sender: SenderViewer, MinVersion: Version2, NeedsClock: true})

// Definition implements Operation.
func (*Purchase) Definition() *Definition { return purchaseDefinition }

// RoutingKey implements Operation.
func (o *Purchase) RoutingKey() *payword.AccountID { return &o.Account }

// Transcode implements Operation.
func (o *Purchase) Transcode(c *codec.Codec) {
	o.Spend.Transcode(c)
	c.Fields(20).Uint32(&o.QualityPrice).Int64(&o.ExpiresAt).Int64(&o.BillSpent).End()
}

// PurchaseInPeriod is a Purchase whose quote named the billing period.
type PurchaseInPeriod struct {
	Purchase
	BillPeriod uint32
}

var purchaseInPeriodDefinition = define[PurchaseInPeriod](Definition{
	Kind: 29, Name: "purchase_in_period", Sender: SenderViewer, MinVersion: Version3, NeedsClock: true,
})

// Definition implements Operation.
func (*PurchaseInPeriod) Definition() *Definition { return purchaseInPeriodDefinition }

// Transcode implements Operation.
func (o *PurchaseInPeriod) Transcode(c *codec.Codec) {
	o.Purchase.Transcode(c)
	c.Uint32(&o.BillPeriod)
}
