package admin

import (
	"time"

	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// TraceSuffix follows the path of an account in the route that answers with a Trace.
const TraceSuffix = "/trace"

// Trace is what the brokers remember of the payments to one account.
type Trace struct {
	Account payword.AccountID `json:"account_id"`
	// Chains and Refusals have the newest element first.
	Chains   []IncomingChain     `json:"chains"`
	Refusals []RefusedRedemption `json:"refusals"`
	// ChainsSince and RefusalsSince are the times from which each list is complete, apart from MissingBrokers.
	ChainsSince   time.Time `json:"chains_complete_since"`
	RefusalsSince time.Time `json:"refusals_complete_since"`
	// MissingBrokers did not answer.
	MissingBrokers []uint16 `json:"missing_brokers"`
}

// ChainState says how far an IncomingChain has been redeemed.
type ChainState string

// The values of ChainState.
const (
	// ChainUnredeemed has had no accepted redemption.
	ChainUnredeemed ChainState = "unredeemed"
	ChainRedeemed   ChainState = "redeemed"
	// ChainClosed has had its final redemption.
	ChainClosed ChainState = "closed"
	// ChainUnknown has no known redemption, but the record of one may be missing.
	ChainUnknown ChainState = "unknown"
)

// IncomingChain is a chain whose payee is the traced account.
type IncomingChain struct {
	Chain payword.ChainID   `json:"chain"`
	Payer payword.AccountID `json:"payer_id"`
	State ChainState        `json:"state"`
	// OpenedAt is zero if the open is forgotten. RedeemedAt is the time of the last accepted redemption, if any.
	OpenedAt   time.Time `json:"opened_at,omitzero"`
	RedeemedAt time.Time `json:"redeemed_at,omitzero"`
	// Length is the number of funded tokens, of which CreditedCount have earned Earned micro-credits.
	Length        uint16 `json:"length"`
	CreditedCount uint16 `json:"credited_count"`
	Earned        int64  `json:"earned"`
}

// RefusedRedemption is one that the traced account has submitted. Chain and Payer are what it has stated.
type RefusedRedemption struct {
	Time  time.Time         `json:"time"`
	Chain payword.ChainID   `json:"chain"`
	Payer payword.AccountID `json:"payer_id"`
	Index uint16            `json:"index"`
	Code  protocol.Code     `json:"code"`
}
