package control

import (
	"context"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/broker/trace"
	"github.com/novellastream/chunkpay/payword"
)

var findTraceMethod = defineControlMethod("FindTrace", func(_ context.Context, c *Service, payee payword.AccountID) trace.Findings {
	c.poller.updateTracedBrokers()
	return c.Shards[0].Trace.FindRecords(payee)
})

// updateTracedBrokers lets the recorder, which all shards share, notice the removal of a broker.
func (p *memberPoller) updateTracedBrokers() {
	var ids []uint16
	for _, member := range p.node.Status().Members {
		ids = append(ids, uint16(member.ID))
	}
	if len(ids) > 0 {
		p.shards[0].Trace.SetBrokers(ids)
	}
}

// TraceAccount implements adminserver.SupportBackend. It asks every broker, since any may have led a shard.
func (h *historyReader) TraceAccount(ctx context.Context, account payword.AccountID) *admin.Trace {
	var findings []trace.Findings
	var missingBrokers []uint16
	for _, answer := range findTraceMethod.callEach(ctx, h.members, h.members.listMembers(), account) {
		if answer.err != nil {
			missingBrokers = append(missingBrokers, answer.node.ID)
		} else {
			findings = append(findings, answer.result)
		}
	}
	return trace.MergeFindings(account, findings, missingBrokers)
}
