package broker

import (
	"bytes"
	"errors"
	"time"

	"github.com/novellastream/chunkpay/internal/codec"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/replica"
	"github.com/novellastream/chunkpay/internal/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// noOperation is the operation index of a request that adds nothing to the entry.
const noOperation = -1

// proposal is the work for one log entry of one shard. One goroutine at a time
// owns it. Proposals are reused, so the steady state allocates only the entry.
type proposal struct {
	pipeline *pipeline
	shard    *shard
	batches  []*inboundBatch
	// size is the total size of the requests of batches.
	size        int
	maintenance maintenance

	// requests has one element for each request of batches, in order. Each
	// refers to a range of one of the slices below.
	requests    []request
	chains      []protocol.ChainRequest
	redemptions []payword.Redemption
	// redeemResults[i] belongs to redemptions[i].
	redeemResults []protocol.RedeemResult
	spends        []protocol.Spend
	commands      []wire.Command
	reads         []read
	// verified is scratch space for the valid redemptions of one request.
	verified []payword.Redemption

	batch *ledger.Batch
	// entry is nil if the proposal has no operation.
	entry   []byte
	results ledger.Results
	// code is the outcome of the proposal as a whole.
	code protocol.Code
	// done is the method value of handleOutcome.
	done func(error)
}

// request is one decoded request.
type request struct {
	account payword.AccountID
	// failure refuses the request. It is set before the entry is built.
	failure *protocol.Error
	id      uint32
	kind    protocol.Type
	// fromPayee is true for a protocol.Redeem whose sender is its payee.
	fromPayee bool
	// useCash, session and sequence are those of a protocol.Open.
	useCash  bool
	session  payword.SessionID
	sequence uint32
	// first and count select the request's items in the proposal.
	first, count int32
	// operation is an index into results.Operations, or noOperation.
	operation int32
	// cost is what the request counts towards its account's rate limit, or 0 if it is exempt or refused.
	cost int32
	// limitKey is the hash of account, if cost is not 0.
	limitKey uint64
}

// read is a linearizable read, and its result.
type read struct {
	// kind is 0 for a protocol.GetBalance.
	kind    wire.CommandKind
	account payword.AccountID
	balance protocol.Balance
	// outcome.Number starts as the metadata stamp that the sender knows.
	outcome wire.Outcome
}

func newProposal(owner *pipeline) *proposal {
	p := &proposal{pipeline: owner, batch: ledger.NewBatch(owner.broker.cluster.ShardCount)}
	p.done = p.handleOutcome
	return p
}

func (p *proposal) reset() {
	for _, batch := range p.batches {
		batch.release()
	}
	clear(p.batches)
	p.batches, p.size, p.maintenance = p.batches[:0], 0, maintenance{}
	p.requests, p.chains, p.redemptions, p.redeemResults = p.requests[:0], p.chains[:0], p.redemptions[:0], p.redeemResults[:0]
	p.spends, p.commands, p.reads = p.spends[:0], p.commands[:0], p.reads[:0]
	p.batch.Reset()
	p.entry = nil
}

// buildEntry appends an operation for each accepted write, and encodes the entry.
func (p *proposal) buildEntry(now time.Time) {
	b := p.pipeline.broker
	if p.shard.ledger.Policy() != b.policy {
		p.batch.SetPolicy(b.policy)
	}
	p.maintenance.appendOperations(p.batch)
	tariff, tariffFailure := b.getTariff()
	for index := range p.requests {
		r := &p.requests[index]
		if r.failure == nil && (r.kind == protocol.TypeOpen || r.kind == protocol.TypeSpend) {
			r.failure = tariffFailure
		}
		r.operation = noOperation
		if operationCount := p.batch.Len(); r.failure == nil && p.appendOperation(r) {
			r.operation = int32(operationCount)
		}
	}
	if p.batch.Len() > 0 {
		p.entry = bytes.Clone(p.batch.Finish(now, tariff))
	}
}

// appendOperation reports whether r needs an operation.
func (p *proposal) appendOperation(r *request) bool {
	switch r.kind {
	case protocol.TypeStartSession:
		p.batch.StartSession(r.account)
	case protocol.TypeOpen:
		p.batch.Open(r.account, &protocol.Open{
			Session: r.session, Sequence: r.sequence, UseCash: r.useCash, Chains: p.chains[r.first : r.first+r.count],
		})
	case protocol.TypeRedeem:
		verified := p.selectVerified(r)
		if len(verified) == 0 {
			return false
		}
		p.batch.Redeem(verified[0].Terms.Payee.Account, verified)
	case protocol.TypeSpend:
		p.batch.Spend(r.account, &p.spends[r.first])
	case wire.TypeCommand:
		p.appendCommand(r.account, &p.commands[r.first])
	default:
		return false
	}
	return true
}

// selectVerified returns the redemptions of r that passed every check.
func (p *proposal) selectVerified(r *request) []payword.Redemption {
	redemptions, redeemResults := p.redemptions[r.first:r.first+r.count], p.redeemResults[r.first:r.first+r.count]
	allVerified := true
	for index := range redeemResults {
		allVerified = allVerified && redeemResults[index].Code == protocol.CodeOK
	}
	if allVerified {
		return redemptions
	}
	p.verified = p.verified[:0]
	for index := range redeemResults {
		if redeemResults[index].Code == protocol.CodeOK {
			p.verified = append(p.verified, redemptions[index])
		}
	}
	return p.verified
}

func (p *proposal) appendCommand(account payword.AccountID, command *wire.Command) {
	switch command.Kind {
	case wire.CommandClaimReference:
		p.batch.ClaimReference(command.Reference, account)
	case wire.CommandDeposit:
		p.batch.Deposit(&ledger.Deposit{
			Account: account, Reference: command.Reference, Amount: command.Amount,
			Class: payword.Class(command.Class), Disputable: command.Flag,
		})
	case wire.CommandChargeBack:
		p.batch.ChargeBack(account, command.Reference)
	case wire.CommandSetBillAmount:
		p.batch.SetBillAmount(account, command.Payload, uint32(command.Number), command.Amount)
	case wire.CommandSetFrozen:
		p.batch.SetFrozen(account, command.Flag)
	case wire.CommandClosePeriod:
		p.batch.ClosePeriod(uint32(command.Number))
	case wire.CommandDeliver:
		p.batch.Deliver(command.Payload)
	case wire.CommandSetMetadata:
		p.batch.SetMetadata(command.Number, command.Payload)
	}
}

// submit passes the proposal to the replica, which calls handleOutcome. Reads
// need no ReadIndex round if the proposal has an entry: the entry was proposed
// after they arrived, so its commit proves that the state is current.
func (p *proposal) submit() {
	b := p.pipeline.broker
	group := replica.GroupID(p.shard.id)
	switch {
	case p.entry != nil:
		b.metrics.entries.Inc()
		b.node.Propose(group, replica.Proposal{Data: p.entry, Context: p, Done: p.done})
	case len(p.reads) > 0:
		b.node.Read(group, p.done)
	default:
		p.handleOutcome(nil)
	}
}

func (p *proposal) handleOutcome(err error) {
	if p.code = classifyReplicaError(err); p.code == protocol.CodeOK {
		for index := range p.reads {
			p.reads[index].execute(p.shard.ledger)
		}
	}
	p.pipeline.complete(p)
}

// classifyReplicaError returns a refusal only for errors that rule out an effect.
func classifyReplicaError(err error) protocol.Code {
	if err == nil {
		return protocol.CodeOK
	}
	if _, isNotLeader := errors.AsType[replica.NotLeaderError](err); isNotLeader || errors.Is(err, replica.ErrStopped) {
		return protocol.CodeNotLeader
	}
	if errors.Is(err, replica.ErrOverloaded) {
		return protocol.CodeOverloaded
	}
	return protocol.CodeUnknown
}

func (r *read) execute(state *ledger.Shard) {
	switch r.kind {
	case wire.CommandGetMetadata:
		if stamp, record := readMetadata(state); stamp != r.outcome.Number {
			r.outcome = wire.Outcome{Number: stamp, Payload: record}
		}
	case wire.CommandGetAccount:
		account := state.Account(r.account)
		r.outcome.Payload = codec.Append(nil, &wire.AccountState{
			Exists: account.Exists, Balance: account.Balance, Frozen: account.Frozen,
			BillAmount: account.BillAmount, BillSpent: account.BillSpent, QualityExpiresAt: account.QualityExpiresAt,
		})
	default:
		r.balance = state.Balance(r.account)
	}
}
