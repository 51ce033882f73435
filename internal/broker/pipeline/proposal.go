package pipeline

import (
	"bytes"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/broker/settlement"
	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/replica"
	"github.com/novellastream/chunkpay/internal/rpc/clusterclock"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// proposal is the work for one log entry of one shard. One goroutine at a time
// owns it. Proposals are reused, so the steady state allocates only the entry.
type proposal struct {
	pipeline *Pipeline
	shard    *leaderState
	batches  []*inboundBatch
	// size is the total size of the requests of batches.
	size        int
	maintenance settlement.Maintenance

	// requests has one element for each request of batches, in order. Each
	// refers to a range of one of the slices below.
	requests    []request
	chains      []protocol.ChainRequest
	redemptions []payword.Redemption
	// redeemResults[i] belongs to redemptions[i].
	redeemResults []protocol.RedeemResult
	// operations holds the writes that need no work in bulk.
	operations []op.Request
	reads      []read
	// hasUnconfirmedRefusal is set if a request was refused because of the local state, which may be stale.
	hasUnconfirmedRefusal bool
	// accepted is scratch space for the redemptions of one request that enter the log.
	accepted []payword.Redemption
	decoder  codec.Codec
	// decodedBatch is the batch that decoder reads from.
	decodedBatch *inboundBatch

	// version and tariff are those under which the entry is applied.
	version uint16
	tariff  ledger.Tariff
	batch   *ledger.Batch
	// entry is nil if the proposal has no operation.
	entry   []byte
	results ledger.Results
	// commitTime is the time from submittedAt until the entry was applied.
	submittedAt time.Time
	commitTime  time.Duration
	// code is the outcome of the proposal as a whole.
	code protocol.Code
	// done is the method value of handleOutcome.
	done func(error)
}

func newProposal(owner *Pipeline) *proposal {
	p := &proposal{pipeline: owner, batch: ledger.NewBatch(owner.Cluster.ShardCount)}
	p.done = p.handleOutcome
	return p
}

func (p *proposal) reset() {
	for _, batch := range p.batches {
		batch.release()
	}
	clear(p.batches)
	p.batches, p.size, p.maintenance = p.batches[:0], 0, settlement.Maintenance{}
	p.requests, p.chains, p.redemptions, p.redeemResults = p.requests[:0], p.chains[:0], p.redemptions[:0], p.redeemResults[:0]
	clear(p.operations)
	p.operations, p.reads, p.hasUnconfirmedRefusal = p.operations[:0], p.reads[:0], false
	p.batch.Reset()
	p.entry = nil
}

// selectVersion returns the ledger version for the next entry. A shard without entries belongs
// to a new cluster, since every leader adds a tick each second, so it waits for no absent member.
func (p *proposal) selectVersion() uint16 {
	stored := p.shard.Ledger.Version()
	if stored == op.Version1 && p.shard.Ledger.Status().EntryCount == 0 {
		return op.LatestVersion
	}
	return max(stored, p.pipeline.GetSupportedVersion())
}

// buildEntry appends an operation for each accepted write, and encodes the entry.
func (p *proposal) buildEntry() {
	owner, state := p.pipeline, p.shard.Ledger
	if p.version = p.selectVersion(); p.version > state.Version() {
		p.batch.Append(&op.Upgrade{Version: p.version})
	}
	if policy := owner.Settings.SelectPolicy(p.shard.Shard); policy != state.Policy() {
		p.batch.SetPolicy(policy)
	}
	if p.version >= op.Version5 {
		if limits := owner.Settings.SelectIssuanceLimits(p.shard.Shard); limits != state.IssuanceLimits() {
			p.batch.Append(&op.SetIssuanceLimits{IssuanceLimits: limits})
		}
	}
	p.maintenance.AppendOperations(p.batch)
	now, isTimeAgreed := owner.Clock.Read()
	entryTime := now
	if !isTimeAgreed {
		// An agreed time is never clamped, or one entry with a wrong date would decide all later ones.
		now, entryTime = state.ClampTime(now), shardstate.SelectUnconfirmedTime(now, p.shard.Shard)
	}
	if last, exists := shardstate.FindLastEntryTime(p.shard.Shard); exists && entryTime.Sub(last) > history.MaxTimeStep {
		// The pause may be that of a virtual machine, which was restored with this process in its memory.
		p.shard.RenewWriterID()
		p.batch.Append(&op.SkipChainNumbers{})
	}
	if isTimeAgreed && state.AwaitsConfirmedTime() {
		p.batch.Append(&op.ConfirmTime{})
	}
	if !p.maintenance.IsEmpty() && owner.Clock.HasMemberMajority() && state.HasDuePromo(now) {
		p.batch.Append(&op.ExpirePromo{})
	}
	var tariffFailure *protocol.Error
	p.tariff, tariffFailure = owner.Settings.GetTariff(p.shard.Shard)
	for index := range p.requests {
		r := &p.requests[index]
		r.operation = noIndex
		switch {
		case r.failure != nil:
		case r.handler.needsTariff && tariffFailure != nil:
			r.failure = tariffFailure
		case r.definition == nil:
		case !isTimeAgreed && (r.definition.NeedsClock || r.opensChains() && state.HasOverduePromo(r.account, now)):
			r.failure = protocol.Errorf(protocol.CodeUnavailable, "no other broker confirms the clock of broker %d within %v", owner.BrokerID, clusterclock.Tolerance)
		default:
			operationCount := p.batch.Len()
			if r.handler.propose(p, r); p.batch.Len() > operationCount {
				r.operation = int32(p.batch.Len() - 1)
			}
		}
	}
	if p.batch.Len() > 0 {
		p.shard.AppendWriter(p.batch, p.version)
		p.entry = bytes.Clone(p.batch.Finish(entryTime, p.tariff))
	}
}

// submit passes the proposal to the replica, which calls handleOutcome. Reads
// need no ReadIndex round if the proposal has an entry: the entry was proposed
// after they arrived, so its commit proves that the state is current.
func (p *proposal) submit() {
	owner := p.pipeline
	group := replica.GroupID(p.shard.ID)
	switch {
	case p.entry != nil:
		owner.metrics.entries.Inc()
		p.submittedAt = time.Now()
		owner.Node.Propose(group, replica.Proposal{Data: p.entry, Context: &p.results, Done: p.done})
	case p.needsReadIndex():
		owner.Node.Read(group, p.done)
	default:
		p.handleOutcome(nil)
	}
}

func (p *proposal) needsReadIndex() bool { return len(p.reads) > 0 || p.hasUnconfirmedRefusal }

func (p *proposal) handleOutcome(err error) {
	p.commitTime = time.Since(p.submittedAt)
	if p.code = shardstate.ClassifyReplicaError(err); p.code == protocol.CodeOK {
		p.executeReads()
	}
	p.pipeline.complete(p)
}
