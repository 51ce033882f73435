// Package history checks chunkpay's money promises from the outside. Run starts
// a cluster of real processes, records every request and reply of concurrent
// clients while it injects faults, and Check compares that record with the
// promises of docs/promises.md.
//
// The package uses only the gateway and admin APIs. Its model of the ledger
// follows the documentation and shares no code with the ledger.
package history

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// Kind is the type of an Operation.
type Kind string

// The kinds of Operation.
const (
	KindRead       Kind = "read"
	KindSession    Kind = "session"
	KindDeposit    Kind = "deposit"
	KindChargeback Kind = "chargeback"
	KindOpen       Kind = "open"
	KindSpend      Kind = "spend"
	KindRedeem     Kind = "redeem"
	KindAdjust     Kind = "adjust"
	KindLowering   Kind = "lowering"
	KindInvoice    Kind = "invoice"
	KindGrant      Kind = "grant"
	KindErase      Kind = "erase"
	KindRetire     Kind = "retire"
	KindQuote      Kind = "quote"
	KindStatement  Kind = "statement"
	// KindExpiry is no request: it is the end of an expiring deposit.
	KindExpiry Kind = "expiry"
)

// History is everything that the clients of one run sent and received. All
// times are monotonic offsets from StartTime.
type History struct {
	StartTime  time.Time
	Accounts   []payword.AccountID
	Parameters protocol.Parameters
	// ExpiryWindow is the sum of the spend window and the redemption window.
	ExpiryWindow time.Duration
	Operations   []*Operation
	// LateCopies concern accounts that are not in Accounts. OtherGrantedSeconds is the quality that those were granted.
	LateCopies          []LateCopy
	OtherGrantedSeconds int64
	// Faults lists the injected faults, for diagnosis.
	Faults []Interval
	// Outages lists, in order, the intervals in which no broker was running.
	Outages []Interval
	// RollingRestarts lists the intervals in which the only fault was a rolling restart.
	RollingRestarts []Interval
	// LongWindows lists the intervals in which the redemption window was longer by windowExtension.
	LongWindows []Interval
	// IsRestored is true if the cluster was restored from a backup before the run.
	IsRestored bool
	// IsUpgraded is true if the cluster started on the previous release, whose leaders may lack history files.
	IsUpgraded bool
	// UpgradeEnd is the time from which every process and shard had the current release.
	UpgradeEnd time.Duration
	// FinalBalances, by account, and Audit are read after all escrow has settled.
	FinalBalances []protocol.Balance
	Audit         *admin.Audit
}

// Interval is a named range of time.
type Interval struct {
	Name       string
	Start, End time.Duration
}

// Operation is one request with all its attempts, which do not overlap.
type Operation struct {
	// ID is the index in History.Operations.
	ID   int
	Kind Kind
	// Account indexes the account whose balance the operation reads or changes.
	// For a redemption, that is the payee.
	Account int
	// Sender indexes the account whose login sends the request.
	Sender int
	// Invalid, if not empty, says why the request must be refused.
	Invalid string `json:",omitempty"`

	// Deposit has the parameters of an operation of billing.
	Deposit *admin.Deposit          `json:",omitempty"`
	Open    *protocol.Open          `json:",omitempty"`
	Spend   *protocol.Spend         `json:",omitempty"`
	Redeem  *protocol.Redeem        `json:",omitempty"`
	Retire  *protocol.RetireHandles `json:",omitempty"`
	// Quote makes a spend a purchase from that state.
	Quote *protocol.EntitlementState `json:",omitempty"`
	// JoinPayee, if not nil, sends an open of one chain to that account as a protocol.Join.
	JoinPayee *int `json:",omitempty"`
	// IsReleased sends an open as a protocol.ReleaseOpen, if the endpoint is a WebSocket.
	IsReleased bool `json:",omitempty"`
	// IsPacked sends a redemption as a protocol.PackedRedeem, if the endpoint is a WebSocket.
	IsPacked bool `json:",omitempty"`
	// IsShort sends it as a protocol.ShortRedeem first. Its sender is then its payee.
	IsShort bool `json:",omitempty"`
	// Permission, if set, is the retirement that lets the payer send this final redemption.
	Permission *protocol.RetireHandles `json:",omitempty"`

	Attempts []Attempt
}

// Attempt is one transmission of a request, and its reply.
type Attempt struct {
	Endpoint     string
	Call, Return time.Duration
	// Code is protocol.CodeUnknown if no reply arrived.
	Code    protocol.Code
	Message string `json:",omitempty"`
	// Unanswered marks an attempt that received neither a reply nor a connection
	// error within replyTimeout.
	Unanswered bool `json:",omitempty"`
	// Delivered marks an HTTP attempt that a rolling restart must not fail: it was
	// sent on a new or recently used connection, and its sender did not time out.
	Delivered bool `json:",omitempty"`
	// IsRepeated marks a reply with protocol.RepeatedHeader. It follows a first copy with an unknown outcome.
	IsRepeated bool `json:",omitempty"`

	// IsDuplicate, Amount and Pending are those of an admin.Result, but the Amount of a chargeback includes Pending, so that a repeat has the same.
	IsDuplicate bool                    `json:",omitempty"`
	Amount      int64                   `json:",omitempty"`
	Pending     int64                   `json:",omitempty"`
	Balance     *protocol.Balance       `json:",omitempty"`
	Session     payword.SessionID       `json:",omitzero"`
	Opened      []protocol.OpenResult   `json:",omitempty"`
	Redeemed    []protocol.RedeemResult `json:",omitempty"`
	// Quote is the reply to a KindQuote. Of a spend, it has only the entitlement and its expiry.
	Quote     *protocol.EntitlementState `json:",omitempty"`
	Statement *Statement                 `json:",omitempty"`
}

func (a *Attempt) isWithin(interval Interval) bool {
	return interval.Start <= a.Call && a.Return <= interval.End
}

// isUnknown reports whether the attempt may have had an unreported effect.
func (a *Attempt) isUnknown() bool {
	return a.Code == protocol.CodeUnknown ||
		slices.ContainsFunc(a.Redeemed, func(r protocol.RedeemResult) bool { return r.Code == protocol.CodeUnknown })
}

// isDefinite reports whether the attempt was acknowledged or refused for good.
func (a *Attempt) isDefinite() bool {
	return !a.Code.Retryable() &&
		!slices.ContainsFunc(a.Redeemed, func(r protocol.RedeemResult) bool { return r.Code.Retryable() })
}

// findDefiniteAttempt returns the attempt that decided the outcome, or nil.
func (o *Operation) findDefiniteAttempt() *Attempt {
	for index := range o.Attempts {
		if o.Attempts[index].isDefinite() {
			return &o.Attempts[index]
		}
	}
	return nil
}

// findUnknownAttempt returns the first attempt with an unknown outcome that
// precedes the definite one, or nil.
func (o *Operation) findUnknownAttempt() *Attempt {
	for index := range o.Attempts {
		if attempt := &o.Attempts[index]; attempt.isUnknown() {
			return attempt
		} else if attempt.isDefinite() {
			break
		}
	}
	return nil
}

func (o *Operation) isAcknowledged() bool {
	attempt := o.findDefiniteAttempt()
	return attempt != nil && attempt.Code == protocol.CodeOK
}

func (o *Operation) startsNamedSession() bool {
	return o.Open != nil && o.Open.Session.IsClientSession() && o.Open.Sequence == 1
}

// changesBalance reports whether the kind of o can move credit.
func (o *Operation) changesBalance() bool {
	return !slices.Contains([]Kind{KindRead, KindSession, KindRetire, KindQuote, KindStatement}, o.Kind)
}

// listCommitments returns the commitments that an open was granted.
func (o *Operation) listCommitments() (commitments []payword.Commitment) {
	if attempt := o.findDefiniteAttempt(); attempt != nil {
		for _, result := range attempt.Opened {
			if result.Code == protocol.CodeOK {
				commitments = append(commitments, result.Commitment)
			}
		}
	}
	return commitments
}

func (o *Operation) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "operation %d (%s, account %d)", o.ID, o.Kind, o.Account)
	for _, attempt := range o.Attempts[max(0, len(o.Attempts)-4):] {
		fmt.Fprintf(&text, " [%s, %.3f to %.3f s: %v]", attempt.Endpoint, attempt.Call.Seconds(), attempt.Return.Seconds(), attempt.Code)
	}
	return text.String()
}
