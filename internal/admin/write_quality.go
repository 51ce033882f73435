package admin

import (
	"errors"
	"fmt"

	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
)

// QualityGrant extends an account's entitlement at no cost, once for each Reference.
type QualityGrant struct {
	Account string `json:"account"`
	Seconds int64  `json:"seconds"`
	// Reference is unique in the cluster.
	Reference string `json:"reference"`
	// Reason is free text for statements.
	Reason string `json:"reason,omitempty"`
}

var qualityGrantRoute = defineWriteRoute[QualityGrant]("/v1/quality-grants", auth.RoleBilling).withOptionalCallID()

// Route implements Write.
func (QualityGrant) Route() *WriteRoute { return qualityGrantRoute }

// Subject implements Write.
func (q QualityGrant) Subject() string { return q.Account }

// Validate implements Write.
func (q QualityGrant) Validate() error {
	var secondsErr error
	if q.Seconds < 1 || q.Seconds > ledger.MaxQualitySeconds {
		secondsErr = fmt.Errorf("seconds %d is not between 1 and %d", q.Seconds, ledger.MaxQualitySeconds)
	}
	return errors.Join(ValidateAccount(q.Account), validateReference(q.Reference), secondsErr, validateOptionalReason(q.Reason))
}

// BuildOperation implements Write.
func (q QualityGrant) BuildOperation(account payword.AccountID) (op.Operation, op.Note) {
	return &op.GrantQuality{Account: account, Reference: op.HashReference(q.Reference), Seconds: q.Seconds}, op.Note{Reference: q.Reference, Reason: q.Reason}
}
