package admin

import (
	"errors"
	"fmt"
	"time"

	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// Deposit credits an account once for each Reference.
type Deposit struct {
	Account string `json:"account"`
	// Amount is added to cash or promo. For the class allowance, it is the level
	// to which the allowance is topped up.
	Amount int64         `json:"amount"`
	Class  payword.Class `json:"class"`
	// Reference is unique in the cluster.
	Reference string `json:"reference"`
	// Disputable marks a payment that may be charged back.
	Disputable bool `json:"disputable,omitempty"`
	// ExpiresAt is the time at which the unused rest of a promo deposit is taken back.
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	// Batch, if set, gets the deposit as a row, unless the reference was used before.
	Batch op.BatchID `json:"batch,omitzero"`
}

var depositRoute = defineWriteRoute[Deposit]("/v1/deposits", auth.RoleBilling).withOptionalCallID()

// Route implements Write.
func (Deposit) Route() *WriteRoute { return depositRoute }

// Subject implements Write.
func (d Deposit) Subject() string { return d.Account }

// Validate implements Write.
func (d Deposit) Validate() error {
	classErr := validateClass(d.Class)
	if d.Disputable && d.Class == payword.Promo {
		classErr = errors.New("a promo deposit cannot be disputable")
	} else if !d.ExpiresAt.IsZero() && d.Class != payword.Promo {
		classErr = fmt.Errorf("a deposit of %v cannot expire; only promo can", d.Class)
	}
	return errors.Join(ValidateAccount(d.Account), validateAmount("amount", d.Amount, 1), classErr, validateReference(d.Reference))
}

// BuildOperation implements Write.
func (d Deposit) BuildOperation(account payword.AccountID) (op.Operation, op.Note) {
	reference, note := op.HashReference(d.Reference), op.Note{Reference: d.Reference}
	deposit := op.Deposit{Account: account, Reference: reference, Amount: d.Amount, Class: d.Class, Disputable: d.Disputable}
	switch expires := !d.ExpiresAt.IsZero(); {
	case d.Batch != 0 && expires:
		return &op.DepositInBatch{Deposit: deposit, Batch: d.Batch, Expires: true, ExpiresAt: d.ExpiresAt.Unix()}, note
	case d.Batch != 0:
		return &op.DepositInBatch{Deposit: deposit, Batch: d.Batch}, note
	case expires:
		return &op.DepositExpiring{Account: account, Reference: reference, Amount: d.Amount, ExpiresAt: d.ExpiresAt.Unix()}, note
	}
	return new(deposit), note
}

// BillAmount sets the most that an account may spend on its bill in a period.
type BillAmount struct {
	Account string `json:"account"`
	Amount  int64  `json:"amount"`
	// Period must be the open period, or 0 to select it.
	Period uint32 `json:"period,omitempty"`
}

var billAmountRoute = defineWriteRoute[BillAmount]("/v1/bill-amounts", auth.RoleBilling).withRefusalMessages(map[protocol.Code]string{
	protocol.CodeConflict: "the period is not the open one",
})

// Route implements Write.
func (BillAmount) Route() *WriteRoute { return billAmountRoute }

// Subject implements Write.
func (b BillAmount) Subject() string { return b.Account }

// Validate implements Write.
func (b BillAmount) Validate() error {
	return errors.Join(ValidateAccount(b.Account), validateAmount("amount", b.Amount, 0))
}

// BuildOperation implements Write.
func (b BillAmount) BuildOperation(account payword.AccountID) (op.Operation, op.Note) {
	return &op.SetBillAmount{Account: account, Period: b.Period, Amount: b.Amount, Name: []byte(b.Account)}, op.Note{}
}

// Chargeback reverses the disputable deposit with Reference.
type Chargeback struct {
	Account   string `json:"account"`
	Reference string `json:"reference"`
	// Amount, if set, raises the total that the chargeback takes. It is at most the deposit's amount.
	Amount *int64 `json:"amount,omitempty"`
}

var chargebackRoute = defineWriteRoute[Chargeback]("/v1/chargebacks", auth.RoleBilling).withRefusalMessages(map[protocol.Code]string{
	protocol.CodeNotFound:        "the account has no deposit with this reference",
	protocol.CodeForbidden:       "the deposit is not disputable; correct it with an adjustment",
	protocol.CodeInvalidArgument: "the amount exceeds that of the deposit, less what the reversal of its batch takes",
})

// Route implements Write.
func (Chargeback) Route() *WriteRoute { return chargebackRoute }

// Subject implements Write.
func (c Chargeback) Subject() string { return c.Account }

// Validate implements Write.
func (c Chargeback) Validate() error {
	var amountErr error
	if c.Amount != nil {
		amountErr = validateAmount("amount", *c.Amount, 0)
	}
	return errors.Join(ValidateAccount(c.Account), validateReference(c.Reference), amountErr)
}

// BuildOperation implements Write.
func (c Chargeback) BuildOperation(account payword.AccountID) (op.Operation, op.Note) {
	reference, note := op.HashReference(c.Reference), op.Note{Reference: c.Reference}
	if c.Amount != nil {
		return &op.RaiseChargeback{Account: account, Reference: reference, Total: *c.Amount}, note
	}
	return &op.ChargeBack{Account: account, Reference: reference}, note
}

// Freeze stops or resumes the opens and spends of an account, and its part in swarms.
type Freeze struct {
	Account string `json:"account"`
	Frozen  bool   `json:"frozen"`
	// ByID makes Account an account ID in hexadecimal, as in a Suspect.
	ByID bool `json:"by_id,omitempty"`
	// Reason is free text for the staff.
	Reason string `json:"reason,omitempty"`
}

var freezeRoute = defineWriteRoute[Freeze](PathFreezes, auth.RoleFreeze, auth.RoleBilling)

// Route implements Write.
func (Freeze) Route() *WriteRoute { return freezeRoute }

// Subject implements Write.
func (f Freeze) Subject() string { return f.Account }

// Validate implements Write.
func (f Freeze) Validate() error {
	accountErr := ValidateAccount(f.Account)
	if f.ByID {
		accountErr = new(payword.AccountID).UnmarshalText([]byte(f.Account))
	}
	return errors.Join(accountErr, validateOptionalReason(f.Reason))
}

// BuildOperation implements Write.
func (f Freeze) BuildOperation(account payword.AccountID) (op.Operation, op.Note) {
	if f.ByID {
		_ = account.UnmarshalText([]byte(f.Account)) // Validate has checked it.
	}
	return &op.SetFrozen{Account: account, Frozen: f.Frozen}, op.Note{Reason: f.Reason}
}
