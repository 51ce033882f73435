package admin

import (
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
)

// Erasure removes an account's name, and the text of its references and reasons.
// BrokerStatus.ErasurePending says whether they are still in a broker's files.
type Erasure struct {
	Account string `json:"account"`
}

var erasureRoute = defineWriteRoute[Erasure]("/v1/erasures", auth.RoleBilling)

// Route implements Write.
func (Erasure) Route() *WriteRoute { return erasureRoute }

// Subject implements Write.
func (e Erasure) Subject() string { return e.Account }

// Validate implements Write.
func (e Erasure) Validate() error { return ValidateAccount(e.Account) }

// BuildOperation implements Write.
func (e Erasure) BuildOperation(account payword.AccountID) (op.Operation, op.Note) {
	return &op.Erase{Account: account}, op.Note{}
}
