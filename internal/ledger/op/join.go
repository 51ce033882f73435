package op

import (
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// AssignedChain is one chain of an OpenAssigned.
type AssignedChain struct {
	Payee  payword.Handle
	Peer   protocol.PeerID
	Length uint16
}

// OpenAssigned is an Open whose payees the payer does not know. Digest does not cover
// PayerPeer and Chains, and a retry gets those of the first attempt. Its result has
// Assignment, Grants, Tariff and Balance.
type OpenAssigned struct {
	RequestIdentity
	UseCash   bool
	PayerPeer protocol.PeerID
	// Chains may be empty, which keeps a delayed attempt from opening any.
	Chains []AssignedChain
}

var openAssignedDefinition = define[OpenAssigned](Definition{Kind: 50, Name: "open_assigned", Sender: SenderViewer, MinVersion: Version3})

// Definition implements Operation.
func (*OpenAssigned) Definition() *Definition { return openAssignedDefinition }

// RoutingKey implements Operation.
func (o *OpenAssigned) RoutingKey() *payword.AccountID { return &o.Account }

// Transcode implements Operation.
func (o *OpenAssigned) Transcode(c *codec.Codec) {
	o.transcode(c)
	c.Bool(&o.UseCash)
	c.Uint64((*uint64)(&o.PayerPeer))
	for index := range codec.List(c, "chains", &o.Chains, protocol.MaxChainsPerJoin) {
		chain := &o.Chains[index]
		chain.Payee.Transcode(c)
		c.Uint64((*uint64)(&chain.Peer))
		c.Uint16(&chain.Length)
	}
}
