package pipeline

import (
	"slices"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

var openDefinition = new(op.Open).Definition()

func decodeOpen(p *proposal, r *request, c *codec.Codec) (demand, *protocol.Error) {
	// The list is decoded directly into the spare capacity of p.chains.
	p.chains = slices.Grow(p.chains, protocol.MaxChainsPerOpen)
	open := protocol.Open{Chains: p.chains[len(p.chains):]}
	open.Transcode(c)
	if failure := p.finishDecoding(r, c, &r.account); failure != nil {
		return demand{}, failure
	}
	r.definition = openDefinition
	return p.addChains(r, &open)
}

func (r *request) opensChains() bool {
	return r.definition == openDefinition || r.definition == openAssignedDefinition
}

// countNoUnpaidWrites is the countUnpaid of opens, which the limit on chains covers.
func countNoUnpaidWrites(*proposal, *request, *ledger.Result) int { return 0 }

// addChains makes the chains of open the items of r.
func (p *proposal) addChains(r *request, open *protocol.Open) (demand, *protocol.Error) {
	if len(open.Chains) == 0 {
		return demand{}, protocol.Errorf(protocol.CodeInvalidArgument, "open has no chains")
	}
	r.session, r.sequence, r.useCash = open.Session, open.Sequence, open.UseCash
	r.first, r.count = int32(len(p.chains)), int32(len(open.Chains))
	p.chains = append(p.chains, open.Chains...)
	if open.Urgent {
		return urgentDemand, nil
	}
	return normalDemand, nil
}

func proposeOpen(p *proposal, r *request) {
	p.batch.Open(r.account, &protocol.Open{
		Session: r.session, Sequence: r.sequence, UseCash: r.useCash, Chains: p.chains[r.first : r.first+r.count],
	})
}

func encodeOpened(w *worker, p *proposal, _ *request, result *ledger.Result, c *codec.Codec) *protocol.Error {
	w.buildOpened(p, result).Transcode(c)
	return nil
}

// buildOpened takes commitments in the order in which collectGrants listed them.
func (w *worker) buildOpened(p *proposal, result *ledger.Result) *protocol.Opened {
	work := w.findKeyWork(p.shard, result.Tariff.KeyID, result.Generation)
	w.opened.Results, w.opened.Balance = slices.Grow(w.opened.Results[:0], len(result.Grants))[:len(result.Grants)], result.Balance
	for position := range result.Grants {
		opened := &w.opened.Results[position]
		if opened.Code = result.Grants[position].Code; opened.Code == protocol.CodeOK {
			opened.Commitment = *work.takeCommitment()
		}
		w.counts.chains[opened.Code]++
	}
	return &w.opened
}

var openAssignedDefinition = new(op.OpenAssigned).Definition()

func decodeOpenAssigned(p *proposal, r *request, c *codec.Codec) (demand, *protocol.Error) {
	assigned := new(wire.OpenAssigned)
	assigned.Transcode(c)
	if failure := p.finishDecoding(r, c, &r.account); failure != nil {
		return demand{}, failure
	}
	if len(assigned.Payees) > len(assigned.Open.Chains) {
		return demand{}, protocol.Errorf(protocol.CodeInvalidArgument, "%d payees are assigned to %d chains", len(assigned.Payees), len(assigned.Open.Chains))
	}
	r.definition, r.decoded = openAssignedDefinition, assigned
	return p.addChains(r, &assigned.Open)
}

func proposeOpenAssigned(p *proposal, r *request) {
	assigned := r.decoded.(*wire.OpenAssigned)
	p.batch.OpenAssigned(r.account, &assigned.Open, assigned.Payer, assigned.Payees)
}

func encodeAssignedOpened(w *worker, p *proposal, _ *request, result *ledger.Result, c *codec.Codec) *protocol.Error {
	reply := wire.AssignedOpened{
		Opened:     *w.buildOpened(p, result),
		Assignment: wire.Assignment{Payer: result.Assignment.PayerPeer, Payees: result.Assignment.PayeePeers[:len(result.Grants)]},
	}
	reply.Transcode(c)
	return nil
}
