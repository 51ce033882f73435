package client

import (
	"slices"
	"time"

	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// adoptionTimeout is how long a chain of FindAndFundPeers waits for its Offer.
const adoptionTimeout = 10 * time.Second

// firstOpen is the state of FindAndFundPeers.
type firstOpen struct {
	// chainCount is the number of chains for the next frame, or 0.
	chainCount int
	// assign is set from that frame until the reply to its search.
	assign func([]Candidate)
	// unadopted holds the payers for which no Offer has come, until abandonAt.
	unadopted []*Payer
	abandonAt time.Time
}

// FindAndFundPeers is FindPeers, and also opens a chain for each of the first chainCount
// (at most 8) candidates with HoldsNext, one round trip sooner than Offer could. An Offer
// to such a candidate takes its chain over; after 10 s, the other chains are released. If
// the client has requested a chain before, the call is only FindPeers.
func (c *Client) FindAndFundPeers(count, chainCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	if !c.swarm.findingPeers && count > 0 {
		c.opener.first.chainCount = min(chainCount, protocol.MaxChainsPerOpen)
	}
	c.swarm.findPeers(count, now)
	c.schedule(now)
}

// startFirstOpen adds an OpenForPeers to a frame that is being sent, if one is requested.
func (o *opener) startFirstOpen(now time.Time) {
	chainCount := o.first.chainCount
	o.first.chainCount = 0
	if chainCount <= 0 || !o.session.IsClientSession() || o.sequence > 0 || len(o.payers) > 0 || o.env.closing {
		return
	}
	o.sequence, o.openInFlight = 1, true
	open := &protocol.OpenForPeers{Open: protocol.Open{Session: o.session, Sequence: 1, UseCash: o.env.config.UseCash, Urgent: true}}
	orders := make([]chainOrder, chainCount)
	for index := range orders {
		orders[index].dueAt = now
	}
	open.Chains = o.buildChainRequests(orders, now)
	reply := new(protocol.Opened)
	pending := o.env.requests.startRequest(now, open, reply, func(timing Timing, refusal *Error) {
		if o.first.assign = nil; len(orders) > 0 && orders[0].payer != nil {
			o.completeOpen(orders, reply, timing, refusal)
			return
		}
		// The ledger has no session yet or, if the connection was lost, may have used it.
		o.session, o.sequence, o.openInFlight, o.unanswered = payword.NewClientSession(), 0, false, nil
	})
	pending.once, o.unanswered = true, &protocol.ReleaseOpen{Open: open.Open}
	o.first.assign = func(candidates []Candidate) {
		payees := open.AssignPayees(candidates)
		if orders = orders[:len(payees)]; len(payees) == 0 {
			return
		}
		for index, payee := range payees {
			payer := o.newPayer(payee, nil)
			payer.opening, orders[index].payer, orders[index].payee = true, payer, payee.Handle
			o.first.unadopted = append(o.first.unadopted, payer)
		}
		o.unanswered = &protocol.ReleaseOpen{Open: open.Open}
		for _, payee := range payees {
			o.unanswered.Peers = append(o.unanswered.Peers, payee.Peer)
		}
		o.first.abandonAt = time.Now().Add(adoptionTimeout)
		pending.encoded, pending.once = protocol.AppendMessage(nil, 0, &open.Open), false
	}
}

// assignFirstPayees follows each reply to a search, as the gateway does.
func (o *opener) assignFirstPayees(candidates []Candidate) {
	if assign := o.first.assign; assign != nil {
		o.first.assign = nil
		assign(candidates)
	}
}

// adoptPayer returns the payer that FindAndFundPeers has started for candidate, or nil.
func (o *opener) adoptPayer(candidate Candidate, notify func()) *Payer {
	index := slices.IndexFunc(o.first.unadopted, func(payer *Payer) bool { return payer.payee == candidate.Handle && !payer.closed })
	if index < 0 {
		return nil
	}
	payer := o.first.unadopted[index]
	o.first.unadopted, payer.notify = slices.Delete(o.first.unadopted, index, index+1), notify
	if !payer.opening {
		payer.setRefusal(payer.refusal) // The outcome has preceded notify.
	}
	return payer
}

// findAbandonDeadline returns when the unadopted chains are released, or zero.
func (o *opener) findAbandonDeadline() time.Time {
	if len(o.first.unadopted) == 0 {
		return time.Time{}
	}
	return o.first.abandonAt
}

func (o *opener) releaseUnadopted(now time.Time) {
	if isDue(o.findAbandonDeadline(), now) {
		for _, payer := range o.first.unadopted {
			payer.close(now, false)
		}
		o.first.unadopted = nil
	}
}
