package broker

import (
	"context"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/broker/settings"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/protocol"
)

// WaitForLedgerVersion implements adminserver.Backend. A broker that has just started
// would otherwise omit the write ID.
func (b *broker) WaitForLedgerVersion(ctx context.Context, timeout time.Duration) {
	for deadline := time.Now().Add(timeout); !b.supportsLatestVersion.Load() && b.settings.GetActive() == nil; {
		if time.Now().After(deadline) || sleep.For(ctx, settings.RetryInterval) != nil {
			return
		}
	}
	if !b.supportsLatestVersion.Load() {
		b.recordMemberVersions(nil, nil) // The local shards may have loaded since the last greeting.
	}
}

// BuildRequest implements adminserver.Backend. Until every member is known to support
// op.Version3, it omits the write ID.
func (b *broker) BuildRequest(shard uint16, request *op.Request) router.Request {
	if b.getSupportedVersion() < op.Version3 {
		request.WriteID = op.WriteID{}
	}
	return router.Request{Shard: shard, Message: request}
}

func decodeServiceRequest(p *proposal, r *request, c *codec.Codec) (demand, *protocol.Error) {
	var request op.Request
	request.Transcode(c)
	if request.Operation == nil {
		return demand{}, protocol.Errorf(protocol.CodeUnsupportedVersion, "broker %d does not know the operation", p.pipeline.broker.id)
	}
	definition := request.Operation.Definition()
	if failure := p.finishDecoding(r, c, request.Operation.RoutingKey()); failure != nil {
		return demand{}, failure
	}
	if failure := p.authorizeRequest(&request); failure != nil {
		return demand{}, failure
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
	if p.version < op.Version3 {
		p.operations[r.first].WriteID = op.WriteID{}
	}
	p.batch.AppendRequest(&p.operations[r.first])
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
