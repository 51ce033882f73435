package op

import (
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/payword"
)

// Erase removes the name of Account from the state, and has every replica remove
// it and the notes from its files. Balances, debt and references stay.
type Erase struct {
	Account payword.AccountID
}

var eraseDefinition = define[Erase](Definition{
	Kind: 28, Name: "erase", Sender: SenderBroker, MinVersion: Version2, IsBulk: true, NeedsClock: true, Outcomes: StoreAllOutcomes,
})

// Definition implements Operation.
func (*Erase) Definition() *Definition { return eraseDefinition }

// RoutingKey implements Operation.
func (o *Erase) RoutingKey() *payword.AccountID { return &o.Account }

// Transcode implements Operation.
func (o *Erase) Transcode(c *codec.Codec) { c.Array(o.Account[:]) }
