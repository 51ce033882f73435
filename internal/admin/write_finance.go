package admin

import (
	"errors"

	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
)

// Adjustment corrects the deposits of an existing account, once for each Reference.
type Adjustment struct {
	Account string `json:"account"`
	// Amount is added to Class. If negative, it takes only what remains of deposits.
	Amount int64         `json:"amount"`
	Class  payword.Class `json:"class"`
	// Reference is unique in the cluster.
	Reference string `json:"reference"`
	// Reason is free text for statements.
	Reason string `json:"reason"`
}

var adjustmentRoute = defineWriteRoute[Adjustment]("/v1/adjustments", auth.RoleBilling)

// Route implements Write.
func (Adjustment) Route() *WriteRoute { return adjustmentRoute }

// Subject implements Write.
func (a Adjustment) Subject() string { return a.Account }

// Validate implements Write.
func (a Adjustment) Validate() error {
	amountErr := validateAmount("amount", a.Amount, -ledger.MaxAmount)
	if a.Amount == 0 {
		amountErr = errors.New("amount is 0")
	}
	return errors.Join(ValidateAccount(a.Account), validateReference(a.Reference), amountErr, validateClass(a.Class), validateText("reason", a.Reason, op.MaxReasonLength))
}

// BuildOperation implements Write.
func (a Adjustment) BuildOperation(account payword.AccountID) (op.Operation, op.Note) {
	return &op.Adjust{Account: account, Reference: op.HashReference(a.Reference), Amount: a.Amount, Class: a.Class}, op.Note{Reference: a.Reference, Reason: a.Reason}
}

// AllowanceLowering lowers the allowance of an existing account, once for each Reference.
type AllowanceLowering struct {
	Account string `json:"account"`
	// Level is the most that the account keeps, its part in escrow included.
	Level int64 `json:"level"`
	// Reference is unique in the cluster.
	Reference string `json:"reference"`
	// Reason is free text for statements.
	Reason string `json:"reason,omitempty"`
}

var allowanceLoweringRoute = defineWriteRoute[AllowanceLowering]("/v1/allowance-lowerings", auth.RoleBilling)

// Route implements Write.
func (AllowanceLowering) Route() *WriteRoute { return allowanceLoweringRoute }

// Subject implements Write.
func (a AllowanceLowering) Subject() string { return a.Account }

// Validate implements Write.
func (a AllowanceLowering) Validate() error {
	return errors.Join(ValidateAccount(a.Account), validateReference(a.Reference), validateAmount("level", a.Level, 0), validateOptionalReason(a.Reason))
}

// BuildOperation implements Write.
func (a AllowanceLowering) BuildOperation(account payword.AccountID) (op.Operation, op.Note) {
	return &op.LowerAllowance{Account: account, Reference: op.HashReference(a.Reference), Level: a.Level}, op.Note{Reference: a.Reference, Reason: a.Reason}
}

// InvoicePayment applies an account's earned cash to an invoice, once for each Reference.
type InvoicePayment struct {
	Account string `json:"account"`
	// Amount is that of the invoice. The result has the part that the earnings covered.
	Amount int64 `json:"amount"`
	// Reference is unique in the cluster.
	Reference string `json:"reference"`
}

var invoicePaymentRoute = defineWriteRoute[InvoicePayment]("/v1/invoice-payments", auth.RoleBilling)

// Route implements Write.
func (InvoicePayment) Route() *WriteRoute { return invoicePaymentRoute }

// Subject implements Write.
func (i InvoicePayment) Subject() string { return i.Account }

// Validate implements Write.
func (i InvoicePayment) Validate() error {
	return errors.Join(ValidateAccount(i.Account), validateReference(i.Reference), validateAmount("amount", i.Amount, 1))
}

// BuildOperation implements Write.
func (i InvoicePayment) BuildOperation(account payword.AccountID) (op.Operation, op.Note) {
	return &op.PayInvoice{Account: account, Reference: op.HashReference(i.Reference), Amount: i.Amount}, op.Note{Reference: i.Reference}
}
