package trace

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/payword"
)

// MergeFindings returns the trace of account from the findings of every broker but missingBrokers.
// A chain's open is on the leader of its payer's shard, and its redemptions on that of its payee's.
func MergeFindings(account payword.AccountID, findings []Findings, missingBrokers []uint16) *admin.Trace {
	trace := &admin.Trace{Account: account, Refusals: []admin.RefusedRedemption{}, MissingBrokers: append([]uint16{}, missingBrokers...)}
	chains := map[payword.ChainID]*admin.IncomingChain{}
	for _, part := range findings {
		trace.ChainsSince = selectLater(trace.ChainsSince, part.ChainsSince).UTC()
		trace.RefusalsSince = selectLater(trace.RefusalsSince, part.RefusalsSince).UTC()
		for _, record := range part.Chains {
			if chains[record.Chain] == nil {
				chains[record.Chain] = &admin.IncomingChain{Chain: record.Chain, Payer: record.Payer, Length: record.Length}
			}
			applyRecord(chains[record.Chain], &record)
		}
		for _, record := range part.Refusals {
			trace.Refusals = append(trace.Refusals, admin.RefusedRedemption{
				Time: record.getTime(), Chain: record.Chain, Payer: record.Payer, Index: record.Index, Code: record.Code,
			})
		}
	}
	slices.SortStableFunc(trace.Refusals, func(a, b admin.RefusedRedemption) int { return b.Time.Compare(a.Time) })
	trace.Chains = make([]admin.IncomingChain, 0, len(chains))
	for chain := range maps.Values(chains) {
		// Times are rounded down, so a chain of the first second may have lost a redemption.
		if chain.State == "" && len(missingBrokers) == 0 && !chain.OpenedAt.Before(trace.ChainsSince) {
			chain.State = admin.ChainUnredeemed
		}
		chain.State = cmp.Or(chain.State, admin.ChainUnknown)
		trace.Chains = append(trace.Chains, *chain)
	}
	slices.SortFunc(trace.Chains, func(a, b admin.IncomingChain) int {
		byTime := selectLater(b.OpenedAt, b.RedeemedAt).Compare(selectLater(a.OpenedAt, a.RedeemedAt))
		return cmp.Or(byTime, cmp.Compare(b.Chain.PayerShard, a.Chain.PayerShard), cmp.Compare(b.Chain.Sequence, a.Chain.Sequence))
	})
	return trace
}

func (r *Record) getTime() time.Time { return time.Unix(int64(r.UnixSeconds), 0).UTC() }

// applyRecord has the same result for the records of a chain in any order.
func applyRecord(chain *admin.IncomingChain, record *Record) {
	if record.Kind == KindOpened {
		// A payer that repeats its open gets the same chain again.
		if chain.OpenedAt.IsZero() || record.getTime().Before(chain.OpenedAt) {
			chain.OpenedAt = record.getTime()
		}
		return
	}
	chain.RedeemedAt = selectLater(chain.RedeemedAt, record.getTime())
	chain.CreditedCount = max(chain.CreditedCount, record.Index)
	chain.Earned = int64(chain.CreditedCount) * int64(record.NetPrice)
	if record.Kind == KindClosed {
		chain.State = admin.ChainClosed
	} else {
		chain.State = cmp.Or(chain.State, admin.ChainRedeemed)
	}
}
