package pipeline

import (
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/protocol"
)

func decodeServiceRequest(p *proposal, r *request, c *codec.Codec) (demand, *protocol.Error) {
	var request op.Request
	request.Transcode(c)
	if request.Operation == nil {
		return demand{}, protocol.Errorf(protocol.CodeUnsupportedVersion, "broker %d does not know the operation", p.pipeline.BrokerID)
	}
	definition := request.Operation.Definition()
	if failure := p.finishDecoding(r, c, request.Operation.RoutingKey()); failure != nil {
		return demand{}, failure
	}
	if failure := p.authorizeRequest(&request); failure != nil {
		return demand{}, failure
	}
	// A leader of the previous release gives the same code, so the sender needs only one fallback.
	if version := p.selectVersion(); definition.MinVersion > version {
		return demand{}, protocol.Errorf(protocol.CodeUnsupportedVersion, "operation %s needs ledger version %d, and the shard has %d", definition.Name, definition.MinVersion, version)
	}
	if definition.IsRead {
		p.addRead(r, request.Operation)
	} else {
		p.addOperation(r, request)
	}
	if definition.IsBulk {
		return demand{priority: priorityNormal}, nil
	}
	return demand{priority: priorityUrgent}, nil
}

func proposeServiceRequest(p *proposal, r *request) {
	request := &p.operations[r.first]
	// A repeat does not use its note or its name, which may have been erased.
	named, hasName := request.Operation.(*op.SetBillAmount)
	if (hasName || len(request.Note) > 0) && p.shard.Ledger.IsKnownRepeat(request) {
		if request.Note = nil; hasName {
			named.Name = make([]byte, len(named.Name))
		}
	}
	p.batch.AppendRequest(request)
}

func encodeOutcome(_ *worker, p *proposal, r *request, result *ledger.Result, c *codec.Codec) *protocol.Error {
	if r.definition == nil {
		if result = p.reads[r.first].result; result.Code != protocol.CodeOK {
			return protocol.NewError(result.Code)
		}
	}
	outcome := result.BuildOutcome()
	outcome.Transcode(c)
	return nil
}
