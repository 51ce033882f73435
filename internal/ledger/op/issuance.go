package op

import (
	"math"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/protocol"
)

// CodeNeedsQuota answers a deposit or an adjustment for which the shard lacks quota, although the cluster's daily limit
// may permit it. It is not stored as an outcome. Only brokers see it, and they repeat the operation after a ReceiveQuota.
const CodeNeedsQuota protocol.Code = 255

// IssuanceLimits bound the credit that deposits and positive adjustments issue, in micro-credits. 0 is no limit.
type IssuanceLimits struct {
	// Deposit applies to the requested amount of one operation.
	Deposit int64 `json:"deposit_limit"`
	// Daily applies to the credited amounts of all shards in one UTC day.
	Daily int64 `json:"daily_limit"`
}

// Transcode implements the binary encoding.
func (l *IssuanceLimits) Transcode(c *codec.Codec) {
	c.Fields(16).Int64(&l.Deposit).Int64(&l.Daily).End()
}

// FindRequestedCredit returns the most credit that operation can issue.
func FindRequestedCredit(operation Operation) int64 {
	switch operation := operation.(type) {
	case *Deposit:
		return operation.Amount
	case *DepositInBatch:
		return operation.Amount
	case *DepositExpiring:
		return operation.Amount
	case *Adjust:
		return max(0, operation.Amount)
	}
	return 0
}

// SetIssuanceLimits replaces the limits of a shard.
type SetIssuanceLimits struct {
	unrouted
	IssuanceLimits
}

var setIssuanceLimitsDefinition = define[SetIssuanceLimits](Definition{
	Kind: 74, Name: "set_issuance_limits", Sender: SenderLeader, MinVersion: Version5,
})

// Definition implements Operation.
func (*SetIssuanceLimits) Definition() *Definition { return setIssuanceLimitsDefinition }

// LendQuota raises the quota that the shard has lent to Borrower on Day towards Total, as far as it has quota left.
// Its result has the new total as Amount. On another day it yields protocol.CodeConflict.
type LendQuota struct {
	unrouted
	// Day counts from the Unix epoch.
	Day      uint16
	Borrower uint16
	Total    int64
}

var lendQuotaDefinition = define[LendQuota](Definition{
	Kind: 75, Name: "lend_quota", Sender: SenderBroker, MinVersion: Version5, NeedsClock: true,
})

// Definition implements Operation.
func (*LendQuota) Definition() *Definition { return lendQuotaDefinition }

// Transcode implements Operation.
func (o *LendQuota) Transcode(c *codec.Codec) {
	c.Fields(12).Uint16(&o.Day).Uint16(&o.Borrower).Int64(&o.Total).End()
}

// ReceiveQuota tells a shard what the others have committed on Day. All its amounts only rise within a day, so a late
// or repeated copy has no effect. It yields protocol.CodeConflict on another day, or under another daily limit.
type ReceiveQuota struct {
	unrouted
	Day        uint16
	DailyLimit int64
	// IsExcessCovered is set if loans have covered what any shard has issued beyond its quota, as far as quota was left.
	IsExcessCovered bool
	// IssuedElsewhere is the credit that all other shards have issued.
	IssuedElsewhere int64
	// Totals has what each shard has lent to this one, by shard.
	Totals []int64
}

var receiveQuotaDefinition = define[ReceiveQuota](Definition{
	Kind: 76, Name: "receive_quota", Sender: SenderBroker, MinVersion: Version5, NeedsClock: true,
})

// Definition implements Operation.
func (*ReceiveQuota) Definition() *Definition { return receiveQuotaDefinition }

// Transcode implements Operation.
func (o *ReceiveQuota) Transcode(c *codec.Codec) {
	c.Fields(18).Uint16(&o.Day).Int64(&o.DailyLimit).Int64(&o.IssuedElsewhere).End()
	c.Bool(&o.IsExcessCovered)
	for index := range codec.List(c, "totals", &o.Totals, math.MaxUint16) {
		c.Int64(&o.Totals[index])
	}
}
