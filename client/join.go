package client

import (
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/viewer/timing"
	"github.com/novellastream/chunkpay/protocol"
)

// adoptionTimeout is how long a chain of FindAndFundPeers waits for its Offer.
const adoptionTimeout = 10 * time.Second

// joinState is the state of FindAndFundPeers.
type joinState struct {
	// dueAt is the time of the call until its Join is queued, and isPending is set until the outcome.
	dueAt                      time.Time
	isPending                  bool
	candidateCount, chainCount int
	// unadopted holds the payers for which no Offer has come. The first frame after abandonAt releases them.
	unadopted []*Payer
	abandonAt time.Time
}

// FindAndFundPeers is FindPeers, and also opens a chain for each of the best chainCount (at
// most 4) candidates, one round trip sooner than Offer could. An Offer to such a candidate
// within 10 s takes its chain over, and the other chains are released. During a surge of joiners,
// the chains open at once, but Handlers.Peers and those 10 s follow up to 55 s later.
func (c *Client) FindAndFundPeers(count, chainCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	if join := &c.opener.join; count <= 0 || chainCount <= 0 {
		c.swarm.findPeers(count, now)
	} else if !join.isPending {
		c.swarm.heldReply = nil
		join.dueAt, join.isPending = c.times.FindPairTime(now), true
		join.candidateCount, join.chainCount = min(count, protocol.MaxPeersPerReply), min(chainCount, protocol.MaxChainsPerJoin)
	}
	c.schedule(now)
}

// IsFunded reports whether FindAndFundPeers has opened a chain that an Offer to candidate would take over.
func (c *Client) IsFunded(candidate Candidate) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.opener.join.findUnadopted(candidate) >= 0
}

// startJoin queues the Join that is due. The session must have no request in flight.
func (o *opener) startJoin(now time.Time) {
	orders := make([]chainOrder, o.join.chainCount)
	for index := range orders {
		orders[index].dueAt = o.join.dueAt
	}
	if o.join.dueAt = (time.Time{}); o.env.closing {
		o.join.isPending = false
		return
	}
	request, reply := &protocol.Join{CandidateCount: uint8(o.join.candidateCount), Open: o.beginOpen(orders, now)}, new(protocol.Joined)
	o.release = &protocol.Join{Release: true, Open: request.Open}
	o.env.requests.startRequest(now, request, reply, func(timing Timing, refusal *Error) {
		o.completeJoin(orders, reply, timing, refusal)
	})
}

func (o *opener) completeJoin(orders []chainOrder, reply *protocol.Joined, requestTiming Timing, refusal *Error) {
	now, release := requestTiming.DoneAt, o.release
	isUsable := release != nil && !reply.Recovered
	o.join.isPending = false
	if refusal == nil && (len(reply.Payees) > len(orders) || len(reply.Payees) != len(reply.Opened.Results)) {
		refusal = protocol.Errorf(CodeUnknown, "the reply has %d payees and %d results", len(reply.Payees), len(reply.Opened.Results))
	}
	if refusal != nil {
		// Each Offer then opens its own chain.
		o.openInFlight, o.release = false, nil
		o.dropSession(refusal.Reason)
		o.swarm.findPeers(o.join.candidateCount, now)
		return
	}
	o.env.applyEvent(timing.Joined{PairingDelay: reply.PairingDelay()}, now)
	orders = orders[:len(reply.Payees)]
	for index, result := range reply.Opened.Results {
		order := &orders[index]
		order.payee = result.Commitment.Terms.Payee
		order.payer = o.newPayer(Candidate{Peer: reply.Payees[index], Handle: order.payee}, nil)
		if isUsable && result.Code == CodeOK {
			// An Offer takes one chain, so an earlier one for the same payee is released with the next frame.
			if earlierIndex := o.join.findUnadopted(Candidate{Handle: order.payee}); earlierIndex >= 0 {
				o.join.unadopted[earlierIndex].close(now, false)
			}
			o.join.unadopted, o.join.abandonAt = append(o.join.unadopted, order.payer), o.env.times.PairingAt().Add(adoptionTimeout)
		} else {
			order.payer.close(now, false)
		}
	}
	o.completeOpen(orders, &reply.Opened, requestTiming, nil)
	if reply.Recovered && release != nil && len(orders) > 0 {
		o.releaseRecovered(release, now)
	}
	o.swarm.heldReply = &reply.Peers
	o.swarm.deliverHeldReply(now)
}

// findHeldReplyDeadline returns when deliverHeldReply has work, or zero.
func (s *swarm) findHeldReplyDeadline() time.Time {
	if s.heldReply == nil {
		return time.Time{}
	}
	return s.env.times.PairingAt()
}

// deliverHeldReply passes the candidates of a Join to the application, once the delay in its reply has ended.
func (s *swarm) deliverHeldReply(now time.Time) {
	if isDue(s.findHeldReplyDeadline(), now) {
		queueCallback(s.env, s.env.config.Handlers.Peers, s.heldReply.Candidates)
		s.heldReply = nil
	}
}

// releaseRecovered sends release, the repeat of a Join whose chains were opened for an earlier connection. Their
// payees may have reconnected too, and only a gateway can reach them by account. The session's next request
// would make the ledger forget those chains, so it waits.
func (o *opener) releaseRecovered(release Message, now time.Time) {
	o.openInFlight = true
	o.env.requests.startRequest(now, release, new(protocol.Joined), func(Timing, *Error) { o.openInFlight = false })
}

func (j *joinState) findUnadopted(candidate Candidate) int {
	return slices.IndexFunc(j.unadopted, func(payer *Payer) bool { return payer.payee == candidate.Handle && !payer.closed })
}

// adoptPayer returns the payer that FindAndFundPeers has started for candidate, or nil.
func (o *opener) adoptPayer(candidate Candidate, notify func()) *Payer {
	index := o.join.findUnadopted(candidate)
	if index < 0 {
		return nil
	}
	payer := o.join.unadopted[index]
	o.join.unadopted, payer.notify = slices.Delete(o.join.unadopted, index, index+1), notify
	payer.setRefusal(payer.refusal) // The outcome has preceded notify.
	return payer
}

func (o *opener) releaseUnadopted(now time.Time) {
	if isDue(o.join.abandonAt, now) {
		for _, payer := range o.join.unadopted {
			payer.close(now, false)
		}
		o.join.unadopted = nil
	}
}
