package broker

import (
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/codec"
	"github.com/novellastream/chunkpay/internal/wire"
	"github.com/novellastream/chunkpay/protocol"
)

// hashesPerRequest is the number of hashes that count as one request towards an
// account's rate limit.
const hashesPerRequest = 256

// decode fills p.requests. It refuses requests that are malformed, not
// permitted, over their account's limit, or too old for their priority.
func (p *proposal) decode(limits *accountLimits, now time.Time) {
	for _, batch := range p.batches {
		queueDelay, trusted := now.Sub(batch.arrival), batch.connection.trusted
		for rest := batch.requests; len(rest) > 0; {
			p.requests = append(p.requests, request{})
			r := &p.requests[len(p.requests)-1]
			account, message, following, _ := wire.SplitRequest(rest) // parse has checked the framing.
			rest = following
			r.account, r.id, r.kind = *account, message.RequestID(), message.Type()
			var demand demand
			if demand, r.failure = p.decodeRequest(r, message.Body(), trusted); r.failure != nil {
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
}

// demand is what overload control needs to know about a request.
type demand struct {
	priority priority
	// cost is in requests.
	cost int
}

func (p *proposal) decodeRequest(r *request, body []byte, trusted bool) (demand, *protocol.Error) {
	c := codec.NewDecoder(body)
	result := demand{priority: priorityNormal, cost: 1}
	switch r.kind {
	case protocol.TypeStartSession:
		result.priority = priorityUrgent
	case protocol.TypeOpen:
		return p.decodeOpen(r, &c)
	case protocol.TypeRedeem:
		return p.decodeRedeem(r, &c)
	case protocol.TypeGetBalance:
		r.first, p.reads = int32(len(p.reads)), append(p.reads, read{account: r.account})
	case protocol.TypeSpend:
		r.first, p.spends = int32(len(p.spends)), append(p.spends, protocol.Spend{})
		p.spends[r.first].Code(&c)
	case wire.TypeCommand:
		if !trusted {
			return result, protocol.Errorf(protocol.CodeForbidden, "only brokers may send messages of type %d", r.kind)
		}
		return p.decodeCommand(r, &c)
	default:
		return result, protocol.Errorf(protocol.CodeMalformed, "message type %d is not a ledger request", r.kind)
	}
	return result, p.finishDecoding(r, &c)
}

// finishDecoding checks the end of a message that concerns its sender's account.
func (p *proposal) finishDecoding(r *request, c *codec.Codec) *protocol.Error {
	if err := c.Finish(); err != nil {
		return protocol.ClassifyDecodeError(r.kind, err)
	}
	if home := r.account.Shard(p.shard.shardCount); home != p.shard.id {
		return protocol.Errorf(protocol.CodeInvalidArgument, "account %v belongs to shard %d, not %d", r.account, home, p.shard.id)
	}
	return nil
}

func (p *proposal) decodeOpen(r *request, c *codec.Codec) (demand, *protocol.Error) {
	// The list is decoded directly into the spare capacity of p.chains.
	p.chains = slices.Grow(p.chains, protocol.MaxChainsPerOpen)
	open := protocol.Open{Chains: p.chains[len(p.chains):]}
	open.Code(c)
	if failure := p.finishDecoding(r, c); failure != nil {
		return demand{}, failure
	}
	if len(open.Chains) == 0 {
		return demand{}, protocol.Errorf(protocol.CodeInvalidArgument, "open has no chains")
	}
	r.session, r.sequence, r.useCash = open.Session, open.Sequence, open.UseCash
	r.first, r.count = int32(len(p.chains)), int32(len(open.Chains))
	p.chains = p.chains[:r.first+r.count]
	if open.Urgent {
		return demand{priority: priorityUrgent, cost: 1}, nil
	}
	return demand{priority: priorityNormal, cost: 1}, nil
}

func (p *proposal) decodeRedeem(r *request, c *codec.Codec) (demand, *protocol.Error) {
	p.redemptions = slices.Grow(p.redemptions, protocol.MaxRedemptionsPerRedeem)
	redeem := protocol.Redeem{Redemptions: p.redemptions[len(p.redemptions):]}
	redeem.Code(c)
	if err := c.Finish(); err != nil {
		return demand{}, protocol.ClassifyDecodeError(r.kind, err)
	}
	if len(redeem.Redemptions) == 0 {
		return demand{}, protocol.Errorf(protocol.CodeInvalidArgument, "redeem has no redemptions")
	}
	payee := redeem.Redemptions[0].Terms.Payee.Account
	if home := payee.Shard(p.shard.shardCount); home != p.shard.id {
		return demand{}, protocol.Errorf(protocol.CodeInvalidArgument, "payee %v belongs to shard %d, not %d", payee, home, p.shard.id)
	}
	result, hashCount := demand{priority: priorityDeferrable}, 0
	for index := range redeem.Redemptions {
		redemption := &redeem.Redemptions[index]
		if redemption.Terms.Payee.Account != payee {
			return demand{}, protocol.Errorf(protocol.CodeInvalidArgument, "redemption %d has payee %v, but redemption 0 has payee %v",
				index, redemption.Terms.Payee.Account, payee)
		}
		if redemption.Final {
			result.priority = priorityNormal
		}
		hashCount += redemption.CountHashes()
	}
	result.cost = 1 + hashCount/hashesPerRequest
	r.fromPayee = r.account == payee
	r.first, r.count = int32(len(p.redemptions)), int32(len(redeem.Redemptions))
	p.redemptions = p.redemptions[:r.first+r.count]
	p.redeemResults = append(p.redeemResults, make([]protocol.RedeemResult, r.count)...)
	return result, nil
}

func (p *proposal) decodeCommand(r *request, c *codec.Codec) (demand, *protocol.Error) {
	var command wire.Command
	command.Code(c)
	if err := c.Finish(); err != nil {
		return demand{}, protocol.ClassifyDecodeError(r.kind, err)
	}
	switch {
	case command.Kind < wire.CommandClaimReference || command.Kind > wire.CommandGetAccount:
		return demand{}, protocol.Errorf(protocol.CodeUnsupportedVersion, "command kind %d is not supported", command.Kind)
	case command.Kind >= wire.CommandGetMetadata:
		// From here on, the request is known by the type of its reply.
		r.kind, r.first = wire.TypeOutcome, int32(len(p.reads))
		p.reads = append(p.reads, read{kind: command.Kind, account: r.account, outcome: wire.Outcome{Number: command.Number}})
	default:
		r.first, p.commands = int32(len(p.commands)), append(p.commands, command)
	}
	if command.Kind == wire.CommandClaimReference || command.Kind == wire.CommandDeposit {
		// A bulk import must not displace viewers.
		return demand{priority: priorityNormal}, nil
	}
	return demand{priority: priorityUrgent}, nil
}
