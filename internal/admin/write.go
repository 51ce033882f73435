package admin

import (
	"cmp"
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// HeaderCallID names the request header whose random value is the same in all attempts of one
// call. They then have one outcome, and Result.Duplicate is false if an earlier one had the effect.
const HeaderCallID = "Chunkpay-Call-Id"

// Write is an item of a bulk write, which becomes one ledger operation. A field
// without omitempty or omitzero is required in a request.
type Write interface {
	// Route is the same for all items of a type.
	Route() *WriteRoute
	// Subject returns the login subject of the account.
	Subject() string
	// Validate returns an error that names each field out of range.
	Validate() error
	// BuildOperation returns the operation on the ID of the account, and its free text.
	BuildOperation(account payword.AccountID) (op.Operation, op.Note)
}

// WriteRoute is the POST route of one type of Write.
type WriteRoute struct {
	Path string
	// Roles lists the roles of which a token needs one.
	Roles []auth.Role
	// IsCallIDOptional is for an operation that takes effect once for each reference, and that only a limit can
	// refuse for a time. Equal requests without HeaderCallID share such a refusal.
	IsCallIDOptional bool
	// DecodeItems passes the address of an ItemList to decode, and returns the items.
	DecodeItems func(decode func(list any) *protocol.Error) ([]Write, *protocol.Error)
	// refusalMessages has the codes whose cause on this route differs from defaultRefusalMessages.
	refusalMessages map[protocol.Code]string
}

func (r *WriteRoute) withRefusalMessages(messages map[protocol.Code]string) *WriteRoute {
	r.refusalMessages = messages
	return r
}

func (r *WriteRoute) withOptionalCallID() *WriteRoute {
	r.IsCallIDOptional = true
	return r
}

// CheckResult is Result.Err, with the message for an item of this route.
func (r *WriteRoute) CheckResult(result Result) error {
	if message, found := r.refusalMessages[result.Code]; found {
		return &protocol.Error{Reason: result.Code, Message: message}
	}
	return result.Err()
}

// WriteRoutes lists the routes that defineWriteRoute has returned.
var WriteRoutes []*WriteRoute

func defineWriteRoute[Item Write](path string, roles ...auth.Role) *WriteRoute {
	route := &WriteRoute{Path: path, Roles: roles, DecodeItems: func(decode func(any) *protocol.Error) ([]Write, *protocol.Error) {
		var list ItemList[Item]
		failure := decode(&list)
		items := make([]Write, len(list.Items))
		for index, item := range list.Items {
			items[index] = item
		}
		return items, failure
	}}
	WriteRoutes = append(WriteRoutes, route)
	return route
}

// ItemList is the body of a bulk request.
type ItemList[Item any] struct {
	Items []Item `json:"items"`
}

// ResultList answers a bulk request, with one result for each item, in order.
type ResultList[Item any] struct {
	Results []Item `json:"results"`
}

// Result is the outcome of one write.
type Result struct {
	Code protocol.Code `json:"code"`
	// Amount is what the write credited or took. For an Adjustment, it has the sign of the change.
	Amount int64 `json:"amount,omitempty"`
	op.Reclaim
	// Duplicate reports that an earlier call, or another item of this one, already had the effect.
	Duplicate bool `json:"duplicate,omitempty"`
}

// NewResult returns the result of an acknowledged write.
func NewResult(outcome *op.Outcome) Result {
	result := Result{Amount: outcome.Amount, Duplicate: outcome.Duplicate}
	_ = codec.Decode(outcome.Record, &result.Reclaim) // Without a record, it stays zero.
	return result
}

// Err returns nil if the write was acknowledged, and otherwise a *protocol.Error.
func (r Result) Err() error {
	if r.Code == protocol.CodeOK {
		return nil
	}
	return &protocol.Error{Reason: r.Code, Message: cmp.Or(defaultRefusalMessages[r.Code], r.Code.Description())}
}

// defaultRefusalMessages replaces the descriptions that speak of logins, chains and sessions.
var defaultRefusalMessages = map[protocol.Code]string{
	protocol.CodeNotFound:      "the ledger has no such account",
	protocol.CodeExpired:       "the expiry of the deposit has already passed",
	protocol.CodeConflict:      "the reference is a used number in another spelling, or was used with another account or other values",
	protocol.CodeReversed:      "the reference belongs to a batch that was reversed, so a new deposit needs a new reference",
	protocol.CodeIssuanceLimit: "the amount exceeds the deposit limit or the rest of the daily limit, which an operator can raise with `chunkpay settings`",
}

// ValidateAccount returns an error unless subject can name an account.
func ValidateAccount(subject string) error {
	return validateText("account", subject, auth.MaxSubjectLength)
}

func validateReference(reference string) error {
	return validateText("reference", reference, MaxReferenceLength)
}

func validateOptionalReason(reason string) error {
	if reason == "" {
		return nil
	}
	return validateText("reason", reason, op.MaxReasonLength)
}

func validateText(name, text string, maxLength int) error {
	switch {
	case text == "" || len(text) > maxLength:
		return fmt.Errorf("%s has %d bytes, expected 1 to %d", name, len(text), maxLength)
	case !utf8.ValidString(text):
		return fmt.Errorf("%s %q is not valid UTF-8", name, text)
	}
	return nil
}

func validateAmount(name string, amount, minimum int64) error {
	if amount < minimum || amount > ledger.MaxAmount {
		return fmt.Errorf("%s %d is not between %d and %d", name, amount, minimum, int64(ledger.MaxAmount))
	}
	return nil
}

func validateClass(class payword.Class) error {
	if !class.Valid() {
		return errors.New("class is missing")
	}
	return nil
}
