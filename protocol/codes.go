package protocol

import (
	"fmt"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
)

// Code is the outcome of a request. Numbers and names are stable.
//
// Every code but CodeOK and CodeUnknown is a refusal: that attempt had no effect.
type Code uint8

// CodeOK acknowledges a request.
const CodeOK Code = 0

// Codes 1 to 31 are retryable: the same request may succeed later.
const (
	// CodeUnknown means that the request may or may not have taken effect.
	CodeUnknown Code = iota + 1
	CodeUnavailable
	CodeOverloaded
	CodeRateLimited
	CodeUnknownKey
	CodeNotLeader
	CodeGatewayFull
	CodeLoginExpired
)

// Codes from 32 are final for the request as it was sent.
const (
	CodeMalformed Code = iota + 32
	CodeTooLarge
	CodeUnsupportedVersion
	CodeUnauthenticated
	CodeForbidden
	CodeNotFound
	CodeInvalidArgument
	CodeConflict
	CodeUnknownSession
	CodeStaleSequence
	CodeInsufficientFunds
	CodeEscrowLimit
	CodeOverflow
	CodeBadTag
	CodeBadToken
	CodeAlreadyFinal
	CodeExpired
	CodeChainLost
	CodeBillLimit
	CodeFrozen
	CodeInDebt
	CodeDisputeLimit
	CodePeerGone
	CodeNotEntitled
	CodeDisabled
	CodePriceChanged
	CodeAlreadyPurchased
	CodeIssuanceLimit
	CodeReversed
)

var codeTexts = [256]struct{ name, description string }{
	CodeOK:                 {"ok", "the request is acknowledged"},
	CodeUnknown:            {"unknown", "the outcome is unknown; a retry is safe"},
	CodeUnavailable:        {"unavailable", "the shard has no serving leader"},
	CodeOverloaded:         {"overloaded", "a queue of the service is full"},
	CodeRateLimited:        {"rate_limited", "the account exceeded its request rate"},
	CodeUnknownKey:         {"unknown_key", "the key ID is not installed on the broker"},
	CodeNotLeader:          {"not_leader", "the broker does not lead the shard"},
	CodeGatewayFull:        {"gateway_full", "the gateway is at its connection limit"},
	CodeLoginExpired:       {"login_expired", "the login token has expired"},
	CodeMalformed:          {"malformed", "the message cannot be decoded"},
	CodeTooLarge:           {"too_large", "the message exceeds a size limit"},
	CodeUnsupportedVersion: {"unsupported_version", "the protocol version is not supported"},
	CodeUnauthenticated:    {"unauthenticated", "the login token is missing or invalid"},
	CodeForbidden:          {"forbidden", "the login does not permit the operation"},
	CodeNotFound:           {"not_found", "the resource does not exist"},
	CodeInvalidArgument:    {"invalid_argument", "a parameter is out of range"},
	CodeConflict:           {"conflict", "the sequence or reference was used for a different request"},
	CodeUnknownSession:     {"unknown_session", "the session has expired or belongs to another account"},
	CodeStaleSequence:      {"stale_sequence", "the session has accepted a later sequence"},
	CodeInsufficientFunds:  {"insufficient_funds", "the available balance is too low"},
	CodeEscrowLimit:        {"escrow_limit", "the account's funds are held in open chains"},
	CodeOverflow:           {"overflow", "the amount would overflow a balance"},
	CodeBadTag:             {"bad_tag", "the anchor's tag does not match the terms"},
	CodeBadToken:           {"bad_token", "the token does not hash to the anchor"},
	CodeAlreadyFinal:       {"already_final", "the payee has closed the chain"},
	CodeExpired:            {"expired", "the chain's redemption window has ended"},
	CodeChainLost:          {"chain_lost", "the chain did not survive a restore of the payer's shard"},
	CodeBillLimit:          {"bill_limit", "the amount exceeds what billing set for the period"},
	CodeFrozen:             {"frozen", "the account is frozen"},
	CodeInDebt:             {"in_debt", "the account has unpaid debt"},
	CodeDisputeLimit:       {"dispute_limit", "the account's deposits open to dispute are at their cap"},
	CodePeerGone:           {"peer_gone", "the peer is not connected to this gateway"},
	CodeNotEntitled:        {"not_entitled", "the rendition requires a valid entitlement"},
	CodeDisabled:           {"disabled", "peer delivery is switched off for the account"},
	CodePriceChanged:       {"price_changed", "the price differs from the one in the purchase"},
	CodeAlreadyPurchased:   {"already_purchased", "the account has made another purchase since the state was read"},
	CodeIssuanceLimit:      {"issuance_limit", "the amount exceeds the deposit limit or the daily limit"},
	CodeReversed:           {"reversed", "the deposit's batch was reversed"},
}

// Retryable reports whether the same request may succeed later.
func (c Code) Retryable() bool { return c != CodeOK && c < CodeMalformed }

// Description returns the general cause of the code.
func (c Code) Description() string { return codeTexts[c].description }

func (c Code) String() string {
	if codeTexts[c].name == "" {
		return fmt.Sprintf("code(%d)", uint8(c))
	}
	return codeTexts[c].name
}

// MarshalText returns the stable name of the code.
func (c Code) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText parses the stable name of a code.
func (c *Code) UnmarshalText(text []byte) error {
	for code := range codeTexts {
		if len(text) > 0 && codeTexts[code].name == string(text) {
			*c = Code(code)
			return nil
		}
	}
	return fmt.Errorf("code %q is not defined", text)
}

// MaxErrorLength is the limit on Error.Message, in bytes.
const MaxErrorLength = 512

// Error is the reply to a request that was refused as a whole, or whose outcome
// is unknown. With request ID 0, it concerns the connection.
type Error struct {
	Reason Code `json:"code"`
	// RetryAfterMillis is the minimum delay before a retry, or 0.
	RetryAfterMillis uint32 `json:"retry_after_ms,omitempty"`
	Message          string `json:"message"`
}

// NewError returns an Error whose message is the description of code.
func NewError(code Code) *Error { return &Error{Reason: code, Message: code.Description()} }

// Errorf returns an Error with a formatted message, cut to MaxErrorLength.
func Errorf(code Code, format string, arguments ...any) *Error {
	message := fmt.Sprintf(format, arguments...)
	return &Error{Reason: code, Message: message[:min(len(message), MaxErrorLength)]}
}

func (e *Error) Error() string { return e.Reason.String() + ": " + e.Message }

// RetryAfter returns RetryAfterMillis as a duration.
func (e *Error) RetryAfter() time.Duration {
	return time.Duration(e.RetryAfterMillis) * time.Millisecond
}

// Type implements Message.
func (*Error) Type() Type { return TypeError }

// Transcode implements Message.
func (e *Error) Transcode(c *codec.Codec) {
	c.Uint8((*uint8)(&e.Reason))
	c.Uint32(&e.RetryAfterMillis)
	c.String("message", &e.Message, MaxErrorLength)
}
