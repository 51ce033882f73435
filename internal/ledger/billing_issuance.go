package ledger

import (
	"cmp"
	"math"
	"slices"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/protocol"
)

// The daily limit concerns all shards, but no operation waits for two of them. Each shard therefore starts the day with
// an equal part of the limit, its quota, and never issues more than that. A shard that needs more borrows from the
// others, which lower their quota before it raises its own. So the cluster never exceeds the limit.
//
// A shard also keeps a lower bound on what the others have issued, and refuses an operation only if that bound proves
// it to exceed the limit. Between the two, it answers op.CodeNeedsQuota. See journal/decisions/issued-credit.md.

// DefaultIssuanceLimits returns those of a new cluster.
func DefaultIssuanceLimits() op.IssuanceLimits { return op.IssuanceLimits{Deposit: maxOrdinaryAmount} }

// Issuance is what one shard has issued on one UTC day. It is zero before op.Version5.
type Issuance struct {
	Limits op.IssuanceLimits `json:"limits"`
	// Day counts from the Unix epoch.
	Day    uint16 `json:"day"`
	Issued int64  `json:"issued"`
	// LargestAmount is the largest requested amount that was accepted.
	LargestAmount int64 `json:"largest_amount"`
	// RefusedCount is the number of operations that a limit has refused.
	RefusedCount int64 `json:"refused_count"`
	// IssuedElsewhere is a lower bound on the Issued of all other shards.
	IssuedElsewhere int64 `json:"issued_elsewhere"`
	// Lent and Borrowed have the cumulative quota, by the other shard. Each may be empty, and is replaced, never modified.
	Lent     []int64 `json:"lent,omitempty"`
	Borrowed []int64 `json:"borrowed,omitempty"`
	// AwaitsQuota is set by a new daily limit and by a restore. Other shards may then have issued more than their quota,
	// so this one issues nothing until an op.ReceiveQuota shows that their excess is covered.
	AwaitsQuota bool `json:"awaits_quota,omitempty"`
	// Generation is that in which IssuedElsewhere, Lent and Borrowed were recorded.
	Generation uint16 `json:"generation"`
}

func (i *Issuance) transcode(c *codec.Codec) {
	i.Limits.Transcode(c)
	c.Fields(36).Uint16(&i.Day).Uint16(&i.Generation).
		Int64(&i.Issued).Int64(&i.LargestAmount).Int64(&i.RefusedCount).Int64(&i.IssuedElsewhere).End()
	c.Bool(&i.AwaitsQuota)
	for _, totals := range []*[]int64{&i.Lent, &i.Borrowed} {
		for index := range codec.List(c, "quota totals", totals, MaxShardCount) {
			c.Int64(&(*totals)[index])
		}
	}
}

// advance makes i describe day and generation.
func (i *Issuance) advance(day, generation uint16) {
	// The clocks of two leaders differ by seconds, so an entry can return to the previous day. That must not renew the quota.
	if day != i.Day && day+1 != i.Day {
		*i = Issuance{Limits: i.Limits, Day: day, Generation: generation}
	}
	// A restore returns each shard to another time, so what they know of each other no longer holds.
	if generation != i.Generation {
		i.Generation, i.AwaitsQuota = generation, true
		i.IssuedElsewhere, i.Lent, i.Borrowed = 0, nil, nil
	}
}

// computeQuota returns what shard may still issue. It is negative if a lower limit or a restore has left an excess.
func (i *Issuance) computeQuota(shard, shardCount int) int64 {
	quota := i.Limits.Daily/int64(shardCount) - i.Issued
	if int64(shard) < i.Limits.Daily%int64(shardCount) {
		quota++
	}
	for other := range shardCount {
		quota += readTotal(i.Borrowed, other) - readTotal(i.Lent, other)
	}
	return quota
}

func readTotal(totals []int64, shard int) int64 {
	if shard < len(totals) {
		return totals[shard]
	}
	return 0
}

// copyTotals returns a copy of totals that has an element for each shard.
func copyTotals(totals []int64, shardCount int) []int64 {
	copied := make([]int64, shardCount)
	copy(copied, totals)
	return copied
}

func init() {
	registerBillingHandler(billing.setIssuanceLimits)
	registerBillingHandler(billing.lendQuota)
	registerBillingHandler(billing.receiveQuota)
}

// editIssuance returns the issuance of the current entry's day.
func (b billing) editIssuance() *Issuance {
	b.issuance.advance(b.computeDay(), b.generation)
	return &b.issuance
}

// readIssuance returns the issuance of the last entry's day.
func (s *state) readIssuance() Issuance {
	issuance := s.issuance
	issuance.advance(uint16(s.wallMillis/dayDuration.Milliseconds()), s.generation)
	return issuance
}

// IssuanceLimits returns the current limits.
func (s *Shard) IssuanceLimits() op.IssuanceLimits {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.issuance.Limits
}

func (b billing) setIssuanceLimits(change *op.SetIssuanceLimits, _ *Result) protocol.Code {
	if min(change.Deposit, change.Daily) < 0 || max(change.Deposit, change.Daily) > MaxAmount {
		return protocol.CodeInvalidArgument
	}
	issuance := b.editIssuance()
	issuance.AwaitsQuota = issuance.AwaitsQuota || change.Daily != issuance.Limits.Daily
	issuance.Limits = change.IssuanceLimits
	return protocol.CodeOK
}

// checkIssuance decides whether the limits permit an operation that requests one amount, and would credit another.
func (b billing) checkIssuance(requested, credited int64) protocol.Code {
	if b.version < op.Version5 {
		return protocol.CodeOK
	}
	issuance := b.editIssuance()
	limits := issuance.Limits
	isDailyLimited := limits.Daily > 0 && credited > 0
	switch {
	case requested > cmp.Or(limits.Deposit, math.MaxInt64),
		isDailyLimited && credited > limits.Daily-issuance.Issued-issuance.IssuedElsewhere:
		issuance.RefusedCount++
		return protocol.CodeIssuanceLimit
	case isDailyLimited && (issuance.AwaitsQuota || credited > issuance.computeQuota(int(b.id), int(b.shardCount))):
		return op.CodeNeedsQuota
	}
	return protocol.CodeOK
}

// recordIssuance counts an operation that checkIssuance has permitted.
func (b billing) recordIssuance(requested, credited int64) {
	if b.version >= op.Version5 {
		b.issuance.Issued += credited
		b.issuance.LargestAmount = max(b.issuance.LargestAmount, requested)
	}
}

func (b billing) lendQuota(loan *op.LendQuota, result *Result) protocol.Code {
	if loan.Borrower >= b.shardCount || loan.Borrower == b.id || loan.Total < 0 {
		return protocol.CodeInvalidArgument
	}
	issuance := b.editIssuance()
	if loan.Day != issuance.Day {
		return protocol.CodeConflict
	}
	lent := copyTotals(issuance.Lent, int(b.shardCount))
	quota := issuance.computeQuota(int(b.id), int(b.shardCount))
	lent[loan.Borrower] += max(0, min(loan.Total-lent[loan.Borrower], quota))
	issuance.Lent = lent
	result.Amount = lent[loan.Borrower]
	return protocol.CodeOK
}

func (b billing) receiveQuota(receipt *op.ReceiveQuota, _ *Result) protocol.Code {
	if len(receipt.Totals) != int(b.shardCount) || receipt.Totals[b.id] != 0 {
		return protocol.CodeInvalidArgument
	}
	issuance := b.editIssuance()
	if receipt.Day != issuance.Day || receipt.DailyLimit != issuance.Limits.Daily {
		return protocol.CodeConflict
	}
	borrowed := slices.Clone(receipt.Totals)
	for lender := range borrowed {
		borrowed[lender] = max(borrowed[lender], readTotal(issuance.Borrowed, lender))
	}
	issuance.Borrowed = borrowed
	issuance.IssuedElsewhere = max(issuance.IssuedElsewhere, receipt.IssuedElsewhere)
	issuance.AwaitsQuota = issuance.AwaitsQuota && !receipt.IsExcessCovered
	return protocol.CodeOK
}
