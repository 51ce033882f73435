package pipeline

import (
	"time"

	"github.com/novellastream/chunkpay/internal/broker/trace"
	"github.com/novellastream/chunkpay/protocol"
)

// traceBuffer collects the records of one proposal, so that they take the locks of the recorder once.
type traceBuffer struct{ chains, refusals []trace.Record }

// recordTrace passes the chains and redemptions of p to the recorder, once their replies are encoded.
func (w *worker) recordTrace(p *proposal, now time.Time) {
	buffer, seconds := &w.trace, uint32(now.Unix())
	buffer.chains, buffer.refusals = buffer.chains[:0], buffer.refusals[:0]
	for index := range p.requests {
		switch r := &p.requests[index]; {
		case r.failure != nil:
		case r.opensChains():
			buffer.addOpens(p, r, seconds)
		case r.definition == redeemDefinition:
			buffer.addRedemptions(p, r, seconds)
		}
	}
	p.shard.Trace.AddRecords(buffer.chains, buffer.refusals)
}

func (b *traceBuffer) addOpens(p *proposal, r *request, seconds uint32) {
	grants := p.results.Operations[r.operation].Grants
	for position := range grants {
		if grant := &grants[position]; grant.Code == protocol.CodeOK {
			b.chains = append(b.chains, trace.Record{
				Kind: trace.KindOpened, Payee: p.chains[int(r.first)+position].Payee.Account, Payer: r.account,
				Chain: grant.Chain, Length: grant.Length, UnixSeconds: seconds,
			})
		}
	}
}

func (b *traceBuffer) addRedemptions(p *proposal, r *request, seconds uint32) {
	for index := r.first; index < r.first+r.count; index++ {
		redemption, result := &p.redemptions[index], &p.redeemResults[index]
		terms := &redemption.Terms
		record := trace.Record{
			Kind: trace.KindRedeemed, Payee: terms.Payee.Account, Payer: terms.Payer, Chain: terms.Chain, Length: terms.Length,
			NetPrice: terms.Price - terms.Fee, Index: result.CreditedIndex.Value, Code: result.Code, UnixSeconds: seconds,
		}
		switch {
		case result.Code == protocol.CodeOK:
			if redemption.Final {
				record.Kind = trace.KindClosed
			}
			b.chains = append(b.chains, record)
		case r.fromPayee: // Anybody else could fill another account's trace with invented chains.
			record.Kind, record.Index = trace.KindRefused, redemption.Index
			b.refusals = append(b.refusals, record)
		}
	}
}
