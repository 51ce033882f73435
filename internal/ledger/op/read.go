package op

import (
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// GetAccount reads Account. Its outcome has an AccountState as Record.
type GetAccount struct {
	Account payword.AccountID
}

var getAccountDefinition = define[GetAccount](Definition{Kind: 20, Name: "get_account", Sender: SenderBroker, IsRead: true})

// Definition implements Operation.
func (*GetAccount) Definition() *Definition { return getAccountDefinition }

// RoutingKey implements Operation.
func (o *GetAccount) RoutingKey() *payword.AccountID { return &o.Account }

// Transcode implements Operation.
func (o *GetAccount) Transcode(c *codec.Codec) { c.Array(o.Account[:]) }

// AccountState is all that the ledger shows of an account.
type AccountState struct {
	// Exists is false if the ledger holds nothing for the account.
	Exists bool `json:"exists"`
	protocol.Balance
	Frozen bool `json:"frozen"`
	// BillAmount is the most that the account may spend on its bill in the open
	// period, and BillSpent is what it has spent.
	BillAmount int64 `json:"bill_amount"`
	BillSpent  int64 `json:"bill_spent"`
	// BillPeriod is the open period, or 0 before Version3. It is only for the quotes of the shard's own broker, and is not encoded.
	BillPeriod uint32 `json:"-"`
	// QualityExpiresAt is in Unix seconds, or 0.
	QualityExpiresAt int64 `json:"quality_expires_at"`
}

// Transcode implements the binary encoding.
func (s *AccountState) Transcode(c *codec.Codec) {
	c.Bool(&s.Exists)
	s.Balance.Transcode(c)
	c.Bool(&s.Frozen)
	c.Fields(24).Int64(&s.BillAmount).Int64(&s.BillSpent).Int64(&s.QualityExpiresAt).End()
}

// GetMetadata reads the metadata record. Its outcome has the record's stamp as
// Number, and the Record unless that stamp is KnownStamp.
type GetMetadata struct {
	unrouted
	KnownStamp uint64
}

var getMetadataDefinition = define[GetMetadata](Definition{Kind: 21, Name: "get_metadata", Sender: SenderBroker, IsRead: true})

// Definition implements Operation.
func (*GetMetadata) Definition() *Definition { return getMetadataDefinition }

// Transcode implements Operation.
func (o *GetMetadata) Transcode(c *codec.Codec) { c.Uint64(&o.KnownStamp) }
