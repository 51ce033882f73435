package simulation

import (
	"time"

	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/replica/core"
)

const carrierInterval = 250 * time.Millisecond

// carrier does a broker's part in settlement for one shard, during one period
// as leader. The messages and both of their ends are the real ledger's.
type carrier struct {
	// cursors holds the last answer of each destination. It is nil until the
	// first interval, of which the leader has served only a part.
	cursors []ledger.Cursor
}

func (p *process) carrySettlement() {
	for index, shard := range p.shards {
		if shard.leader != p.id {
			continue
		}
		if shard.carrier.cursors == nil {
			shard.carrier.cursors = make([]ledger.Cursor, len(p.shards))
			continue
		}
		r := p.newRequest(core.GroupID(index))
		r.batch.Append(&op.Tick{Elapsed: carrierInterval})
		r.operations = append(r.operations, operation{})
		for destination, cursor := range shard.carrier.cursors {
			if destination != index {
				r.batch.Append(cursor.BuildAcknowledge(uint16(destination)))
				r.operations = append(r.operations, operation{})
				p.sendSettlement(shard, core.GroupID(destination))
			}
		}
		p.propose(r)
	}
}

func (p *process) sendSettlement(source *shardHost, destination core.GroupID) {
	cursors, leader := source.carrier.cursors, p.shards[destination].leader
	message, itemCount := source.machine.shard.AppendSettlement(nil, uint16(destination), cursors[destination])
	if itemCount == 0 || leader == 0 {
		return
	}
	p.network.transmit(p.id, leader, func(receiver *process) {
		r := p.newRequest(destination)
		r.batch.Append(&op.Deliver{Message: message})
		r.operations = append(r.operations, operation{acknowledge: func(result *ledger.Result) {
			cursor := result.Cursor
			p.network.transmit(leader, p.id, func(*process) { cursors[destination] = cursor })
		}})
		receiver.propose(r)
	})
}
