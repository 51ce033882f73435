package client

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/viewer/timing"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// minChainLength keeps a small balance from costing one open for each chunk.
	minChainLength = 8
	// reservesPerChain is the length of a later chain, in units of OutageReserve.
	reservesPerChain = 4
	// abandonedPayeeDivisor shortens the chains of a payee that left one open.
	abandonedPayeeDivisor = 4
	maxAbandonedPayees    = 16
)

// refusalBackoff applies after a permanent refusal, whose cause, such as a low
// balance, changes slowly.
var refusalBackoff = timing.Backoff{Initial: 10 * time.Second, Limit: time.Minute}

// opener is what the payers of a Client share: the session in which it opens their chains.
type opener struct {
	env      *environment
	redeemer *redeemer
	swarm    *swarm
	payers   []*Payer
	// namesNextSession lets the next open name and start its own session. Otherwise a zero session waits for one
	// that the ledger issues. Each process starts its own, so an old copy of a wallet cannot repeat a sequence.
	namesNextSession bool
	session          payword.SessionID
	sequence         uint32
	// sessionNotBefore delays StartSession after sessionRefusalCount refusals.
	sessionNotBefore    time.Time
	sessionRefusalCount int
	startingSession     bool
	// Invariant: a session has at most one Open or Join in flight.
	openInFlight bool
	// release gives up the chains of that request. It is nil once the reply has arrived, or
	// releaseUnansweredOpen has sent it.
	release Message
	// refusedOpenCount is the number of consecutive Opens with a refused chain.
	refusedOpenCount int
	// abandonedPayees lists the most recent payees that left a chain open.
	abandonedPayees []payword.AccountID
	exposure        exposure
	join            joinState
}

// chainOrder is one chain of an Open in flight.
type chainOrder struct {
	payer  *Payer
	dueAt  time.Time
	payee  payword.Handle
	tokens payword.Chain
	root   payword.Token
	// idealLength is the length before any limit.
	idealLength int
}

// findDeadline returns when an Open or its session forces a frame, or zero.
func (o *opener) findDeadline() (deadline time.Time) {
	if o.openInFlight || o.startingSession {
		return deadline
	}
	deadline = o.join.dueAt
	for _, payer := range o.payers {
		if payer.refusal != nil && !payer.openDueAt.IsZero() {
			deadline = findEarliest(deadline, o.env.findRetryTime(payer.openDueAt))
		} else {
			deadline = findEarliest(deadline, payer.openDueAt)
		}
	}
	if !deadline.IsZero() && !o.hasSession() && deadline.Before(o.sessionNotBefore) {
		return o.sessionNotBefore
	}
	return deadline
}

// hasDeferredChain reports whether a chain waits for any frame, and could be opened in one.
func (o *opener) hasDeferredChain() bool {
	return !o.openInFlight && o.hasSession() && slices.ContainsFunc(o.payers, func(payer *Payer) bool { return payer.isDeferred })
}

// startOpen queues a Join or an Open if a chain is due or deferred, and reports whether it did. Without
// a session it requests one.
func (o *opener) startOpen(now time.Time) bool {
	if !o.hasSession() {
		o.startSession(now)
		return false
	}
	if !isDue(o.findDeadline(), now) && !o.hasDeferredChain() {
		return false
	}
	if isDue(o.join.dueAt, now) {
		o.startJoin(now)
		return true
	}
	payers := o.selectPayers(now)
	orders := make([]chainOrder, len(payers))
	for index, payer := range payers {
		orders[index] = chainOrder{payer: payer, dueAt: findEarliest(payer.openDueAt, now), payee: payer.payee}
		payer.opening, payer.isDeferred, payer.openDueAt = true, false, time.Time{}
	}
	release := &protocol.ReleaseOpen{Open: o.beginOpen(orders, now)}
	for _, order := range orders {
		release.Peers = append(release.Peers, order.payer.peer)
	}
	o.release = release
	reply := new(protocol.Opened)
	o.env.requests.startRequest(now, &release.Open, reply, func(timing Timing, refusal *Error) {
		o.completeOpen(orders, reply, timing, refusal)
	})
	return true
}

// beginOpen takes the session's next sequence for orders. The caller sends the result.
func (o *opener) beginOpen(orders []chainOrder, now time.Time) protocol.Open {
	session, sequence := o.takeSequence()
	o.openInFlight = true
	return protocol.Open{
		Session: session, Sequence: sequence, UseCash: o.env.config.UseCash, Urgent: !o.env.hasCommitment,
		Chains: o.buildChainRequests(orders, now),
	}
}

// buildChainRequests generates the chains of orders, for the current session and sequence.
func (o *opener) buildChainRequests(orders []chainOrder, now time.Time) []protocol.ChainRequest {
	orderedTokens := 0
	specs := make([]payword.ChainSpec, 0, protocol.MaxChainsPerJoin)
	for index := range orders {
		payer := cmp.Or(orders[index].payer, new(Payer))
		length, idealLength := o.chooseChainLength(payer, now)
		if !payer.hasProvenPayee() {
			length = max(o.limitUnprovenChain(payer, length, orderedTokens), min(length, minChainLength))
		}
		// The payee sees the length, and each limit is a share of the balance.
		if length < idealLength {
			length = 1 << (bits.Len(uint(length)) - 1)
		}
		if !payer.hasProvenPayee() {
			orderedTokens += length
		}
		specs = append(specs, payword.ChainSpec{Salt: payword.DeriveSalt(o.session, o.sequence, uint8(index)), Length: uint16(length)})
		orders[index].idealLength = idealLength
	}
	requests := make([]protocol.ChainRequest, len(orders))
	for index, chain := range payword.AppendChains(make([]payword.Chain, 0, protocol.MaxChainsPerJoin), specs...) {
		orders[index].tokens, orders[index].root = chain, chain.Root()
		requests[index] = protocol.ChainRequest{Payee: orders[index].payee, Root: orders[index].root, Length: orders[index].tokens.Length()}
	}
	return requests
}

// releaseUnansweredOpen asks the gateway to release the chains of the Open in flight,
// whose reply may come too late for this process. All payers must be closed.
func (o *opener) releaseUnansweredOpen(now time.Time) {
	if o.release != nil {
		// The reply is ignored, whatever its type.
		o.env.requests.startRequest(now, o.release, new(protocol.Opened), func(Timing, *Error) {}).once = true
		o.release = nil
	}
}

// selectPayers returns the payers of an Open. Those whose chain is deferred or was refused
// follow the due ones, up to protocol.MaxChainsPerOpen, so that they rarely need a frame of their own.
func (o *opener) selectPayers(now time.Time) []*Payer {
	var due, others []*Payer
	for _, payer := range o.payers {
		if isDue(payer.openDueAt, now) {
			due = append(due, payer)
		} else if payer.isDeferred || payer.refusal != nil {
			others = append(others, payer)
		}
	}
	due = append(due, others...)
	return due[:min(len(due), protocol.MaxChainsPerOpen)]
}

// chooseChainLength returns the length to request, and the length that the pair
// would get if it risked no escrow.
func (o *opener) chooseChainLength(payer *Payer, now time.Time) (length, idealLength int) {
	policy := &o.env.config.Policy
	idealLength = max(policy.ChainLength, payer.estimateTokens(reservesPerChain*policy.OutageReserve, now))
	idealLength = min(idealLength, payword.MaxChainLength)
	length = idealLength
	// Before the first reply, only the ledger's own limit on a chain's share applies.
	if funds := o.env.computeFunds(); funds.IsKnown {
		length = int(min(int64(length), funds.AvailableTokens/int64(policy.BalanceShareDivisor)))
	}
	if slices.Contains(o.abandonedPayees, payer.payee.Account) {
		length /= abandonedPayeeDivisor
	}
	return max(length, min(minChainLength, idealLength)), idealLength
}

func (o *opener) completeOpen(orders []chainOrder, reply *protocol.Opened, timing Timing, refusal *Error) {
	o.openInFlight, o.release = false, nil
	if refusal == nil && len(reply.Results) != len(orders) {
		refusal = protocol.Errorf(CodeUnknown, "the reply has %d results for %d chains", len(reply.Results), len(orders))
	}
	if refusal != nil && isSessionRefusal(refusal.Reason) {
		// The session expired, or other devices displaced it. The chains remain due.
		o.dropSession(refusal.Reason)
		for index := range orders {
			order := &orders[index]
			order.payer.opening, order.payer.openDueAt = false, order.dueAt
		}
		return
	}
	defer o.planRefusedOrders(orders, timing)
	if refusal != nil {
		for index := range orders {
			o.completeOrder(&orders[index], nil, timing, refusal)
		}
		return
	}
	o.env.balance = reply.Balance
	for index := range orders {
		order, result := &orders[index], &reply.Results[index]
		o.completeOrder(order, &result.Commitment, timing, order.checkResult(result))
	}
	o.env.recordBalance(BalanceEvent{Timing: timing, Balance: reply.Balance})
}

// planRefusedOrders makes the refused chains of an Open due again, all at one time.
func (o *opener) planRefusedOrders(orders []chainOrder, timing Timing) {
	var refused []*Payer
	for index := range orders {
		if payer := orders[index].payer; payer.refusal != nil {
			refused = append(refused, payer)
		}
	}
	if len(refused) == 0 {
		o.refusedOpenCount = 0
		return
	}
	o.refusedOpenCount++
	retryAt := o.env.planReplacement(refused[0].refusal.Reason, o.refusedOpenCount, timing)
	for _, payer := range refused {
		payer.openDueAt = retryAt
	}
}

// checkResult returns nil if result holds a commitment on the ordered chain.
func (order *chainOrder) checkResult(result *protocol.OpenResult) *Error {
	if result.Code != CodeOK {
		return protocol.NewError(result.Code)
	}
	terms := &result.Commitment.Terms
	if result.Commitment.Anchor.Token != order.root || terms.Payee != order.payee || terms.Length == 0 || terms.Length > order.tokens.Length() {
		return protocol.Errorf(CodeUnknown, "the commitment on chain %v does not match the request", terms.Chain)
	}
	return nil
}

// completeOrder passes commitment, or refusal if that is not nil, to the payer.
func (o *opener) completeOrder(order *chainOrder, commitment *payword.Commitment, timing Timing, refusal *Error) {
	payer, now := order.payer, timing.DoneAt
	payer.opening, timing.DueAt = false, order.dueAt
	event := OpenEvent{Timing: timing, Payee: order.payee, Balance: o.env.balance}
	if refusal != nil {
		event.Code = refusal.Reason
		queueCallback(o.env, o.env.config.Observer.Open, event)
		payer.setRefusal(refusal)
		return
	}
	event.Terms, event.First, o.env.hasCommitment = commitment.Terms, !o.env.hasCommitment, true
	queueCallback(o.env, o.env.config.Observer.Open, event)
	payer.setRefusal(nil)
	if payer.closed {
		o.exposure.closedTokens += int64(commitment.Terms.Length)
		o.releaseCommitment(payer.peer, commitment, now)
		return
	}
	payer.addChain(&order.tokens, commitment)
	payer.shortLength = 0
	if length := commitment.Terms.Length; int(length) < order.idealLength {
		payer.shortLength = length
	}
}

// setRefusal records the outcome of an open, and notifies the application.
func (p *Payer) setRefusal(refusal *Error) {
	p.refusal = refusal
	if p.notify != nil && !p.closed {
		p.opener.env.callbacks = append(p.opener.env.callbacks, p.notify)
	}
}

// releaseCommitment asks the payee to finalize an unused chain, and the ledger too in case
// the payee has left. If both fail, the escrow returns when the chain's epoch is sealed.
func (o *opener) releaseCommitment(peer PeerID, commitment *payword.Commitment, now time.Time) {
	o.redeemer.cancelCommitment(commitment, now)
	o.swarm.queueRelease(peer, commitment, now)
}

func (o *opener) recordAbandonedPayee(account payword.AccountID) {
	if len(o.abandonedPayees) == maxAbandonedPayees {
		o.abandonedPayees = slices.Delete(o.abandonedPayees, 0, 1)
	}
	o.abandonedPayees = append(o.abandonedPayees, account)
}
