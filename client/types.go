package client

import "github.com/novellastream/chunkpay/protocol"

// Types of the viewer protocol. Package [protocol] documents their fields, and has the others.
type (
	// Announce tells the tracker what a viewer plays and what it can upload.
	Announce = protocol.Announce
	// Balance is the state of an account, in micro-credits: Cash, Allowance, Promo,
	// Escrow, Debt and Earned. See [protocol.Balance].
	Balance = protocol.Balance
	// Candidate is an uploader that the tracker introduces.
	Candidate = protocol.Candidate
	// Code is the stable outcome of a request.
	Code = protocol.Code
	// Directory maps titles to gateways.
	Directory = protocol.Directory
	// Error is a refusal or, with CodeUnknown, an unknown outcome.
	Error = protocol.Error
	// Message is the body of a request or a reply.
	Message = protocol.Message
	// Parameters are the cluster's price, fee, spend window and public keys.
	Parameters = protocol.Parameters
	// PeerID addresses the connection of one viewer.
	PeerID = protocol.PeerID
	// Purpose is what a spend buys.
	Purpose = protocol.Purpose
	// Report holds a player's statistics for a period.
	Report = protocol.Report
	// Signal is a message that a gateway relays between two viewers.
	Signal = protocol.Signal
	// SignalKind tells the receiver of a Signal how to read its payload.
	SignalKind = protocol.SignalKind
	// Spent is the result of a spend.
	Spent = protocol.Spent
	// Welcome is the gateway's reply to a login.
	Welcome = protocol.Welcome
)

// The kinds of Signal that an application sends or receives.
const (
	SignalOffer   = protocol.SignalOffer
	SignalAnswer  = protocol.SignalAnswer
	SignalDecline = protocol.SignalDecline
	SignalGone    = protocol.SignalGone
)

// The purposes of a spend.
const (
	PurposeQuality = protocol.PurposeQuality
	PurposeBill    = protocol.PurposeBill
)

// The codes on which an application is most likely to act. Package [protocol] has every code.
const (
	CodeOK                = protocol.CodeOK
	CodeUnknown           = protocol.CodeUnknown
	CodeUnavailable       = protocol.CodeUnavailable
	CodeOverloaded        = protocol.CodeOverloaded
	CodePriceChanged      = protocol.CodePriceChanged
	CodeAlreadyPurchased  = protocol.CodeAlreadyPurchased
	CodeUnauthenticated   = protocol.CodeUnauthenticated
	CodeInsufficientFunds = protocol.CodeInsufficientFunds
	CodeEscrowLimit       = protocol.CodeEscrowLimit
	CodeAlreadyFinal      = protocol.CodeAlreadyFinal
	CodeExpired           = protocol.CodeExpired
	CodeBillLimit         = protocol.CodeBillLimit
	CodeFrozen            = protocol.CodeFrozen
	CodeInDebt            = protocol.CodeInDebt
	CodeNotEntitled       = protocol.CodeNotEntitled
	CodeDisabled          = protocol.CodeDisabled
)
