package pipeline

import (
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// noIndex marks a request that has no operation in the entry.
const noIndex = -1

// request is one decoded request.
type request struct {
	account payword.AccountID
	// failure refuses the request.
	failure *protocol.Error
	// handler is nil if messageType is unknown.
	handler *requestHandler
	// definition is that of the operation that the request adds to the entry, or nil for a read.
	definition  *op.Definition
	id          uint32
	messageType protocol.Type
	// fromPayee is true for a protocol.Redeem whose sender is its payee.
	fromPayee bool
	// isOverBudget is true for a protocol.Redeem whose sender has used up its unpaid writes.
	isOverBudget bool
	// tagDigest is that of a protocol.ShortRedeem.
	tagDigest payword.Tag
	// useCash, session and sequence are those of a protocol.Open.
	useCash  bool
	session  payword.SessionID
	sequence uint32
	// decoded is the message, if its handler needs more of it than the proposal's slices hold.
	decoded protocol.Message
	// first and count select the request's items in one slice of the proposal.
	first, count int32
	// operation is an index into results.Operations, or noIndex.
	operation int32
	// cost is what the request counts towards its account's rate limit, or 0 if it is exempt or refused.
	cost int32
	// limitKey is the hash of account, if cost is not 0.
	limitKey uint64
}

// requestHandler has the steps that differ between types of message. All types
// share the rest: limits, checks of the definition, replication and failures.
type requestHandler struct {
	// name is the label in metrics.
	name      string
	replyType protocol.Type
	// isBrokerOnly is false for a viewer's request.
	isBrokerOnly bool
	// needsTariff refuses the message while the broker lacks the prices or the key.
	needsTariff bool
	// decode reads the body into p. For a write, it sets r.definition.
	decode func(p *proposal, r *request, c *codec.Codec) (demand, *protocol.Error)
	// propose appends the operation of a write to p.batch, unless no item of it is accepted.
	propose func(p *proposal, r *request)
	// encodeReply encodes the body of the reply. result is nil if r added no operation.
	encodeReply func(w *worker, p *proposal, r *request, result *ledger.Result, c *codec.Codec) *protocol.Error
	// encodeExtension, unless it is nil, encodes the extension of the reply, after encodeReply.
	encodeExtension func(p *proposal, r *request, c *codec.Codec)
	// countUnpaid returns how many of the account's unpaid writes r has used, after encodeReply. If nil, it is 1.
	countUnpaid func(p *proposal, r *request, result *ledger.Result) int
}

var openAssignedHandler = &requestHandler{
	name: "open", replyType: wire.TypeAssignedOpened, needsTariff: true,
	decode: decodeOpenAssigned, propose: proposeOpenAssigned, encodeReply: encodeAssignedOpened, countUnpaid: countNoUnpaidWrites,
}

var requestHandlers = [256]*requestHandler{
	protocol.TypeStartSession: {
		name: "start_session", replyType: protocol.TypeSessionStarted,
		decode: decodeStartSession, propose: proposeStartSession, encodeReply: encodeSessionStarted,
	},
	protocol.TypeOpen: {
		name: "open", replyType: protocol.TypeOpened, needsTariff: true,
		decode: decodeOpen, propose: proposeOpen, encodeReply: encodeOpened, countUnpaid: countNoUnpaidWrites,
	},
	wire.TypeOpenAssigned:     openAssignedHandler,
	wire.TypeOpenUnproven:     openAssignedHandler,
	protocol.TypeRedeem:       redeemHandler,
	protocol.TypePackedRedeem: redeemHandler,
	protocol.TypeShortRedeem:  redeemHandler,
	protocol.TypeGetBalance: {
		name: "balance", replyType: protocol.TypeBalance, decode: decodeAccountRead, encodeReply: encodeBalance,
	},
	protocol.TypeGetEntitlement: {
		name: "entitlement", replyType: protocol.TypeEntitlementState, needsTariff: true,
		decode: decodeGetEntitlement, encodeReply: encodeEntitlementState,
	},
	protocol.TypeSpend: {
		name: "spend", replyType: protocol.TypeSpent, needsTariff: true,
		decode: decodeSpend, propose: proposeOperation, encodeReply: encodeSpent,
	},
	protocol.TypePurchase: {
		name: "purchase", replyType: protocol.TypePurchased, needsTariff: true,
		decode: decodePurchase, propose: proposeOperation, encodeReply: encodeSpent,
	},
	protocol.TypeRetireHandles: {
		name: "retire_handles", replyType: protocol.TypeHandlesRetired, decode: decodeRetireHandles, encodeReply: encodeHandlesRetired,
	},
	wire.TypeListFrozen: {
		name: "list_frozen", replyType: wire.TypeFrozenListed, decode: decodeListFrozen, encodeReply: encodeFrozenListed,
	},
	op.TypeRequest: {
		name: "service", replyType: op.TypeOutcome, isBrokerOnly: true,
		decode: decodeServiceRequest, propose: proposeServiceRequest, encodeReply: encodeOutcome,
	},
}

// demand is what overload control needs to know about a request.
type demand struct {
	priority priority
	// cost is in requests.
	cost int
}

// decode fills p.requests. It refuses requests that are malformed, not
// permitted, over their account's limit, or too old for their priority.
func (p *proposal) decode(limits *accountLimits, now time.Time) {
	hasViewerRequest := false
	for _, batch := range p.batches {
		queueDelay, trusted := now.Sub(batch.arrival), batch.connection.trusted
		p.decodedBatch = batch
		for rest := batch.requests; len(rest) > 0; {
			account, message, following, _ := wire.SplitRequest(rest) // parse has checked the framing.
			rest = following
			p.requests = append(p.requests, request{
				account: *account, id: message.RequestID(), messageType: message.Type(), handler: requestHandlers[message.Type()],
			})
			r := &p.requests[len(p.requests)-1]
			// The admin API reads balances with the request of a viewer.
			hasViewerRequest = hasViewerRequest || r.handler != nil && !r.handler.isBrokerOnly && !wire.IsPeriodic(r.messageType) && batch.connection.kind != kindPrivileged
			var demand demand
			if demand, r.failure = p.decodeRequest(r, message.Body()); r.failure != nil {
				continue
			}
			if queueDelay > demand.priority.maxQueueDelay() {
				r.failure = demand.priority.selectRefusal()
			} else if !trusted {
				limits.prepareCharge(r, demand.cost)
			}
		}
	}
	limits.admitRequests(p.requests, now)
	if hasViewerRequest {
		p.pipeline.viewerRequestAt.Store(int64(now.Sub(processStart)))
	}
}

func (p *proposal) decodeRequest(r *request, body []byte) (demand, *protocol.Error) {
	switch {
	case r.handler == nil:
		return demand{}, protocol.Errorf(protocol.CodeMalformed, "message type %d is not a ledger request", r.messageType)
	case !p.decodedBatch.connection.kind.permitsMessage(r):
		return demand{}, protocol.Errorf(protocol.CodeForbidden, "message type %d is not permitted on this connection", r.messageType)
	}
	p.decoder = codec.NewDecoder(body)
	return r.handler.decode(p, r, &p.decoder)
}

// finishDecoding checks the end of the message, and that key, unless it is nil, belongs to the shard.
func (p *proposal) finishDecoding(r *request, c *codec.Codec, key *payword.AccountID) *protocol.Error {
	if err := c.Finish(); err != nil {
		return protocol.ClassifyDecodeError(r.messageType, err)
	}
	if key != nil && key.Shard(p.shard.ShardCount) != p.shard.ID {
		return protocol.Errorf(protocol.CodeInvalidArgument, "account %v belongs to shard %d, not %d", *key, key.Shard(p.shard.ShardCount), p.shard.ID)
	}
	return nil
}

// addOperation makes request the write of r, for proposeOperation or proposeServiceRequest.
func (p *proposal) addOperation(r *request, request op.Request) {
	r.definition, r.first, p.operations = request.Operation.Definition(), int32(len(p.operations)), append(p.operations, request)
}

func proposeOperation(p *proposal, r *request) { p.batch.Append(p.operations[r.first].Operation) }

// read is a linearizable read, and its result.
type read struct {
	// operation is nil for a viewer's read, which sets state to that of account.
	operation op.Operation
	account   payword.AccountID
	state     op.AccountState
	result    *ledger.Result
	// frozen replaces the other fields for a wire.ListFrozen.
	frozen *frozenRead
}

func (p *proposal) addRead(r *request, operation op.Operation) {
	r.first, p.reads = int32(len(p.reads)), append(p.reads, read{operation: operation, account: r.account})
}

func (p *proposal) executeReads() {
	for index := range p.reads {
		switch r := &p.reads[index]; {
		case r.frozen != nil:
			r.frozen.accounts, r.frozen.digest = p.shard.Ledger.ListFrozen()
		case r.operation == nil:
			r.state = p.shard.Ledger.Account(r.account)
		default:
			r.result = new(p.shard.Ledger.Read(r.operation))
		}
	}
}
