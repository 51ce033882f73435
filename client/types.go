package client

import "github.com/novellastream/chunkpay/internal/wire"

// Types of the viewer protocol.
type (
	// Announce tells the tracker what a viewer plays and what it can upload.
	Announce = wire.Announce
	// Balance is the state of an account, in micro-credits.
	Balance = wire.Balance
	// Candidate is an uploader that the tracker introduces.
	Candidate = wire.Candidate
	// Code is the stable outcome of a request.
	Code = wire.Code
	// Directory maps titles to gateways.
	Directory = wire.Directory
	// Error is a refusal or, with CodeUnknown, an unknown outcome.
	Error = wire.Error
	// Message is the body of a request or a reply.
	Message = wire.Message
	// Parameters are the cluster's price, fee, spend window and public keys.
	Parameters = wire.Parameters
	// PeerID addresses one viewer of one gateway.
	PeerID = wire.PeerID
	// Purpose is what a spend buys.
	Purpose = wire.Purpose
	// Report holds a player's statistics for a period.
	Report = wire.Report
	// Signal is a message that a gateway relays between two viewers.
	Signal = wire.Signal
	// SignalKind tells the receiver of a Signal how to read its payload.
	SignalKind = wire.SignalKind
	// Spent is the result of a spend.
	Spent = wire.Spent
	// Welcome is the gateway's reply to a login.
	Welcome = wire.Welcome
)

// The kinds of Signal that an application sends or receives.
const (
	SignalOffer   = wire.SignalOffer
	SignalAnswer  = wire.SignalAnswer
	SignalDecline = wire.SignalDecline
	SignalGone    = wire.SignalGone
)

// The purposes of a spend.
const (
	PurposeQuality = wire.PurposeQuality
	PurposeBill    = wire.PurposeBill
)

// The codes on which an application is likely to act. Code.String returns the
// stable name of every code.
const (
	CodeOK                = wire.CodeOK
	CodeUnknown           = wire.CodeUnknown
	CodeUnauthenticated   = wire.CodeUnauthenticated
	CodeInsufficientFunds = wire.CodeInsufficientFunds
	CodeEscrowLimit       = wire.CodeEscrowLimit
	CodeAlreadyFinal      = wire.CodeAlreadyFinal
	CodeExpired           = wire.CodeExpired
	CodeBillLimit         = wire.CodeBillLimit
	CodeFrozen            = wire.CodeFrozen
	CodeInDebt            = wire.CodeInDebt
	CodeNotEntitled       = wire.CodeNotEntitled
	CodeDisabled          = wire.CodeDisabled
)
