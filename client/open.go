package client

import (
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/codec"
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
	// releaseDelay is the longest that a release waits for a frame.
	releaseDelay = 5 * time.Second
)

// refusalBackoff applies after a permanent refusal, whose cause, such as a low
// balance, changes slowly.
var refusalBackoff = backoff{initial: 10 * time.Second, limit: time.Minute}

type payingState struct {
	payers []*Payer
	// session is chosen by the client. If the ledger refuses that, it is zero until the
	// ledger issues one. Each process starts its own, so an old copy of a wallet cannot
	// repeat a sequence.
	session  payword.SessionID
	sequence uint32
	// sessionNotBefore delays StartSession after sessionRefusalCount refusals.
	sessionNotBefore    time.Time
	sessionRefusalCount int
	startingSession     bool
	// Invariant: a session has at most one Open in flight.
	openInFlight  bool
	hasCommitment bool
	// refusedOpenCount is the number of consecutive Opens with a refused chain.
	refusedOpenCount int
	// abandonedPayees lists the most recent payees that left a chain open.
	abandonedPayees []payword.AccountID
}

// chainOrder is one chain of an Open in flight.
type chainOrder struct {
	payer  *Payer
	dueAt  time.Time
	payee  payword.Handle
	tokens *payword.Chain
	// idealLength is the length before any limit.
	idealLength int
}

func (c *Client) hasSession() bool { return c.session != payword.SessionID{} }

// findOpenDeadline returns when an Open or its session forces a frame, or zero.
func (c *Client) findOpenDeadline() (deadline time.Time) {
	if c.openInFlight || c.startingSession {
		return deadline
	}
	for _, payer := range c.payers {
		deadline = findEarliest(deadline, payer.openDueAt)
	}
	if !deadline.IsZero() && !c.hasSession() && deadline.Before(c.sessionNotBefore) {
		return c.sessionNotBefore
	}
	return deadline
}

// hasDeferredChain reports whether a chain waits for any frame, and could be opened in one.
func (c *Client) hasDeferredChain() bool {
	return !c.openInFlight && c.hasSession() && slices.ContainsFunc(c.payers, func(payer *Payer) bool { return payer.isDeferred })
}

// startOpen queues an Open if a chain is due or deferred, and reports whether it did. Without
// a session it requests one.
func (c *Client) startOpen(now time.Time) bool {
	if !c.hasSession() {
		c.startSession(now)
		return false
	}
	if !isDue(c.findOpenDeadline(), now) && !c.hasDeferredChain() {
		return false
	}
	c.sequence++
	open := &protocol.Open{Session: c.session, Sequence: c.sequence, UseCash: c.config.UseCash, Urgent: !c.hasCommitment}
	var orders []chainOrder
	for _, payer := range c.selectPayers(now) {
		length, idealLength := c.chooseChainLength(payer, now)
		tokens := payword.NewChain(payword.DeriveSalt(c.session, c.sequence, uint8(len(orders))), uint16(length))
		open.Chains = append(open.Chains, protocol.ChainRequest{Payee: payer.payee, Root: tokens.Root(), Length: tokens.Length()})
		orders = append(orders, chainOrder{payer, findEarliest(payer.openDueAt, now), payer.payee, tokens, idealLength})
		payer.opening, payer.isDeferred, payer.openDueAt = true, false, time.Time{}
	}
	c.openInFlight = true
	reply := new(protocol.Opened)
	c.startRequest(now, open, reply, func(timing Timing, refusal *Error) { c.completeOpen(orders, reply, timing, refusal) })
	return true
}

// selectPayers returns the payers of an Open. Those whose chain is deferred or was refused
// follow the due ones, up to protocol.MaxChainsPerOpen, so that they rarely need a frame of their own.
func (c *Client) selectPayers(now time.Time) []*Payer {
	var due, others []*Payer
	for _, payer := range c.payers {
		if isDue(payer.openDueAt, now) {
			due = append(due, payer)
		} else if payer.isDeferred || payer.refusal != nil {
			others = append(others, payer)
		}
	}
	due = append(due, others...)
	return due[:min(len(due), protocol.MaxChainsPerOpen)]
}

func (c *Client) startSession(now time.Time) {
	if c.startingSession || c.closing || now.Before(c.sessionNotBefore) {
		return
	}
	c.startingSession = true
	reply := new(protocol.SessionStarted)
	c.startRequest(now, &protocol.StartSession{}, reply, func(timing Timing, refusal *Error) {
		c.startingSession = false
		if refusal == nil {
			c.session, c.sequence, c.sessionRefusalCount = reply.Session, 0, 0
			c.recordBalance(BalanceEvent{Timing: timing, Balance: reply.Balance})
			return
		}
		c.sessionRefusalCount++
		c.sessionNotBefore = timing.DoneAt.Add(refusalBackoff.drawDelay(c.sessionRefusalCount, 0))
		for _, payer := range c.payers {
			payer.setRefusal(refusal)
		}
	})
}

// chooseChainLength returns the length to request, and the length that the pair
// would get if it risked no escrow.
func (c *Client) chooseChainLength(payer *Payer, now time.Time) (length, idealLength int) {
	policy := &c.config.Policy
	idealLength = max(policy.ChainLength, payer.estimateTokens(reservesPerChain*policy.OutageReserve, now))
	idealLength = min(idealLength, payword.MaxChainLength)
	length = idealLength
	// Before the first reply, only the ledger's own limit on a chain's share applies.
	if funds := c.computeFunds(); funds.IsKnown {
		length = int(min(int64(length), funds.AvailableTokens/int64(policy.BalanceShareDivisor)))
	}
	if slices.Contains(c.abandonedPayees, payer.payee.Account) {
		length /= abandonedPayeeDivisor
	}
	return max(length, min(minChainLength, idealLength)), idealLength
}

// Funds is the most recent balance, in tokens at the current price.
type Funds struct {
	// IsKnown is false before the first reply of the ledger.
	IsKnown bool
	// AvailableTokens can fund new chains.
	AvailableTokens, EscrowTokens int64
}

// LastFunds returns what LastBalance allows the client to open.
func (c *Client) LastFunds() Funds {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.computeFunds()
}

func (c *Client) computeFunds() Funds {
	available, price := c.balance.Allowance+c.balance.Promo, int64(max(c.welcome.Parameters.Price, 1))
	if c.config.UseCash {
		available += c.balance.Cash
	}
	return Funds{IsKnown: c.hasBalance, AvailableTokens: available / price, EscrowTokens: c.balance.Escrow / price}
}

func (c *Client) completeOpen(orders []chainOrder, reply *protocol.Opened, timing Timing, refusal *Error) {
	c.openInFlight = false
	if refusal == nil && len(reply.Results) != len(orders) {
		refusal = protocol.Errorf(CodeUnknown, "the reply has %d results for %d chains", len(reply.Results), len(orders))
	}
	if refusal != nil && isSessionRefusal(refusal.Reason) {
		// The session expired, or other devices displaced it. The chains remain due.
		if c.session = payword.NewClientSession(); c.sequence == 1 {
			c.session = payword.SessionID{} // Brokers that are being upgraded start no such session.
		}
		c.sequence = 0
		for _, order := range orders {
			order.payer.opening, order.payer.openDueAt = false, order.dueAt
		}
		return
	}
	defer c.planRefusedOrders(orders, timing.DoneAt)
	if refusal != nil {
		for _, order := range orders {
			c.completeOrder(order, nil, timing, refusal)
		}
		return
	}
	c.balance = reply.Balance
	for index, order := range orders {
		// The copy keeps one commitment from retaining the whole reply.
		result := reply.Results[index]
		c.completeOrder(order, &result.Commitment, timing, order.checkResult(&result))
	}
	c.recordBalance(BalanceEvent{Timing: timing, Balance: reply.Balance})
}

// planRefusedOrders makes the refused chains of an Open due again, all at one time.
func (c *Client) planRefusedOrders(orders []chainOrder, now time.Time) {
	refused := slices.DeleteFunc(orders, func(order chainOrder) bool { return order.payer.refusal == nil })
	if len(refused) == 0 {
		c.refusedOpenCount = 0
		return
	}
	c.refusedOpenCount++
	retryAt := now.Add(drawRefusalDelay(refused[0].payer.refusal.Reason, c.refusedOpenCount))
	for _, order := range refused {
		order.payer.openDueAt = retryAt
	}
}

func isSessionRefusal(code Code) bool {
	return code == protocol.CodeUnknownSession || code == protocol.CodeStaleSequence || code == protocol.CodeConflict
}

// checkResult returns nil if result holds a commitment on the ordered chain.
func (o *chainOrder) checkResult(result *protocol.OpenResult) *Error {
	if result.Code != CodeOK {
		return protocol.NewError(result.Code)
	}
	terms := &result.Commitment.Terms
	if result.Commitment.Anchor.Token != o.tokens.Root() || terms.Payee != o.payee || terms.Length == 0 || terms.Length > o.tokens.Length() {
		return protocol.Errorf(CodeUnknown, "the commitment on chain %v does not match the request", terms.Chain)
	}
	return nil
}

// completeOrder passes commitment, or refusal if that is not nil, to the payer.
func (c *Client) completeOrder(order chainOrder, commitment *payword.Commitment, timing Timing, refusal *Error) {
	payer, now := order.payer, timing.DoneAt
	payer.opening, timing.DueAt = false, order.dueAt
	event := OpenEvent{Timing: timing, Payee: order.payee, Balance: c.balance}
	if refusal != nil {
		event.Code = refusal.Reason
		queueCallback(c, c.config.Observer.Open, event)
		payer.setRefusal(refusal)
		return
	}
	event.Terms, event.First, c.hasCommitment = commitment.Terms, !c.hasCommitment, true
	queueCallback(c, c.config.Observer.Open, event)
	payer.setRefusal(nil)
	if payer.closed {
		c.releaseCommitment(payer.peer, commitment, now)
		return
	}
	payer.chains = append(payer.chains, &payerChain{tokens: order.tokens, commitment: commitment})
	payer.shortLength = 0
	if length := int(commitment.Terms.Length); length < order.idealLength {
		payer.shortLength = length
	}
}

// drawRefusalDelay returns the delay before a new request replaces a refused one.
func drawRefusalDelay(code Code, refusalCount int) time.Duration {
	if code.Retryable() {
		return requestBackoff.drawDelay(refusalCount, 0)
	}
	return refusalBackoff.drawDelay(refusalCount, 0)
}

// setRefusal records the outcome of an open, and notifies the application.
func (p *Payer) setRefusal(refusal *Error) {
	p.refusal = refusal
	if p.notify != nil && !p.closed {
		p.client.callbacks = append(p.client.callbacks, p.notify)
	}
}

// releaseCommitment asks the payee to finalize an unused chain, and the ledger too in case
// the payee has left. If both fail, the escrow returns when the chain's epoch is sealed.
func (c *Client) releaseCommitment(peer PeerID, commitment *payword.Commitment, now time.Time) {
	c.redeemer.cancelCommitment(commitment, now)
	if len(c.releases) == 0 {
		c.releaseDeadline = now.Add(releaseDelay)
	}
	if len(c.releases) < maxQueuedSignals {
		signal := Signal{Peer: peer, Kind: protocol.SignalRelease, Payload: codec.Append(nil, commitment)}
		c.releases = append(c.releases, protocol.AppendMessage(nil, 0, &signal))
	}
}

func (c *Client) recordAbandonedPayee(account payword.AccountID) {
	if len(c.abandonedPayees) == maxAbandonedPayees {
		c.abandonedPayees = slices.Delete(c.abandonedPayees, 0, 1)
	}
	c.abandonedPayees = append(c.abandonedPayees, account)
}
