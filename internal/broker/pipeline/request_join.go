package pipeline

import (
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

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
	if version := max(p.shard.Ledger.Version(), p.pipeline.GetSupportedVersion()); version < openAssignedDefinition.MinVersion {
		// The refusal is final, so that the viewer opens its chains one by one and does not wait for the upgrade.
		return demand{}, protocol.Errorf(protocol.CodeUnsupportedVersion, "a join needs ledger version %d, and the shard has %d", openAssignedDefinition.MinVersion, version)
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
