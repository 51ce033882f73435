// Package fakeservice is an in-memory service for the tests of clients and peers.
package fakeservice

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/broker/tracker"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// The amounts are in micro-credits.
const (
	Price, Fee       = 10, 1
	InitialAllowance = 1_000_000 * Price
)

// Service is an in-memory model of the gateways and the ledger, for tests on
// the simulated clock of package synctest. Its signatures and tags are real. The
// tests in test/process run the client against the real services.
type Service struct {
	mutex         sync.Mutex
	signingKey    ed25519.PrivateKey
	authenticator *payword.Authenticator
	Conns         []*Conn
	Balances      map[payword.AccountID]*protocol.Balance
	Sessions      map[payword.SessionID]*Session
	Chains        []*Chain
	closingTimes  map[*Chain]time.Time
	sessionCount  uint64
	startedAt     time.Time
	BillSpent     int64
	Frames        []Frame
	Dials         []Dial

	// Entitlement is that of every account. It never expires by the service's clock.
	Entitlement payword.Entitlement
	// ChainPrice, unless it is 0, replaces Price in the terms of new chains. Balances still move by Price.
	ChainPrice uint32
	// Candidates, if set, is the reply to FindPeers.
	Candidates []protocol.Candidate
	// PairingDelayMillis is that of each Joined.
	PairingDelayMillis uint16
	// Tracker, if set, receives the announcements and replaces Candidates at each search.
	Tracker *tracker.Tracker
	// Localities holds those of the accounts that have one, for the tracker and for tickets.
	Localities map[payword.AccountID]protocol.Locality
	// DialDelays holds the duration of a dial to each address, and ReplyDelay that of a request.
	DialDelays map[string]time.Duration
	ReplyDelay time.Duration
	// PollInterval, unless it is 0, makes its multiples the best times for a frame.
	PollInterval time.Duration
	// RefuseDial, if set, reports whether a gateway is down.
	RefuseDial func(address string) bool
	// RefuseRedemption, if set, may return the result of one redemption, which then has no effect.
	RefuseRedemption func() protocol.Code
	// Intercept, if set, may replace the reply to a request by a refusal, in which
	// case the request has no effect, or drop the reply after its effect.
	Intercept func(message protocol.RawMessage) (refusal *protocol.Error, dropReply bool)
}

// Session holds the last request of a session, and its reply.
type Session struct {
	sequence uint32
	request  []byte
	reply    protocol.Message
}

// Chain is the ledger's state of one chain.
type Chain struct {
	Terms         payword.Terms
	RedeemedIndex uint16
	Closed        bool
	// Sealed is set by a test, to end the redemption window.
	Sealed bool
	// Lost is set by a test, for a chain that has not survived a restore.
	Lost bool
	// ClosedByRestore is set by a test, together with Closed.
	ClosedByRestore bool
}

// Frame is a frame that a client has sent.
type Frame struct {
	Account  payword.AccountID
	At       time.Time
	Messages []protocol.RawMessage
}

// Dial is one connection attempt.
type Dial struct {
	Address string
	At      time.Time
}

// Conn implements client.Conn.
type Conn struct {
	service   *Service
	ID        protocol.PeerID
	Account   payword.AccountID
	Announce  protocol.Announce
	Output    chan []byte
	Closed    chan struct{}
	closeOnce sync.Once
	Heartbeat *time.Timer
	pinged    atomic.Bool
	member    tracker.Member
}

// New returns a Service in which every account has InitialAllowance.
func New() *Service {
	return &Service{
		startedAt:     time.Now(),
		signingKey:    ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)),
		authenticator: payword.NewAuthenticator([]byte("test key")),
		Balances:      map[payword.AccountID]*protocol.Balance{},
		closingTimes:  map[*Chain]time.Time{},
		Sessions:      map[payword.SessionID]*Session{},
	}
}

// DeriveAccount returns the account of the login token name.
func DeriveAccount(name string) payword.AccountID { return payword.DeriveAccountID(nil, name) }

// Update runs change with the service locked.
func (s *Service) Update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
}

// FindBalance returns the balance of account. Call it within Update.
func (s *Service) FindBalance(account payword.AccountID) *protocol.Balance {
	if s.Balances[account] == nil {
		s.Balances[account] = &protocol.Balance{Allowance: InitialAllowance}
	}
	return s.Balances[account]
}

// Connect dials the gateway at address.
func (s *Service) Connect(ctx context.Context, address string) (*Conn, error) {
	var delay time.Duration
	s.Update(func() {
		s.Dials = append(s.Dials, Dial{address, time.Now()})
		delay = s.DialDelays[address]
	})
	if err := sleep.For(ctx, delay); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.RefuseDial != nil && s.RefuseDial(address) {
		return nil, errors.New("connection refused")
	}
	conn := &Conn{service: s, ID: protocol.PeerID(len(s.Conns)), Output: make(chan []byte, 1024), Closed: make(chan struct{})}
	conn.Heartbeat = time.AfterFunc(protocol.HeartbeatInterval, func() {
		conn.pinged.Store(true)
		conn.Push(&protocol.Ping{})
	})
	s.Conns = append(s.Conns, conn)
	return conn, nil
}

// Push sends message to the client.
func (c *Conn) Push(message protocol.Message) { c.Output <- protocol.AppendMessage(nil, 0, message) }

// ReadFrame implements client.Conn.
func (c *Conn) ReadFrame() ([]byte, error) {
	select {
	case frame := <-c.Output:
		return frame, nil
	case <-c.Closed:
		return nil, io.EOF
	}
}

// Close implements client.Conn.
func (c *Conn) Close() error {
	c.closeOnce.Do(func() { close(c.Closed) })
	return nil
}

// WriteFrame implements client.Conn.
func (c *Conn) WriteFrame(frame []byte) error {
	s := c.service
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(frame) > protocol.MaxFrameSize {
		panic("the frame exceeds MaxFrameSize")
	}
	record := Frame{At: time.Now()}
	var output []byte
	for len(frame) > 0 {
		message, rest, err := protocol.SplitMessage(frame)
		if err != nil {
			panic(err)
		}
		frame, record.Messages = rest, append(record.Messages, message)
		if reply := c.handleMessage(message); reply != nil {
			output = protocol.AppendMessage(output, message.RequestID(), reply)
		}
	}
	record.Account = c.Account
	s.Frames = append(s.Frames, record)
	if output != nil && s.ReplyDelay > 0 {
		time.AfterFunc(s.ReplyDelay, func() { c.Output <- output })
	} else if output != nil {
		c.Output <- output
	}
	// The heartbeat follows the silence of the quieter direction.
	if output != nil || c.pinged.Swap(false) {
		c.Heartbeat.Reset(protocol.HeartbeatInterval)
	}
	return nil
}

func (c *Conn) handleMessage(message protocol.RawMessage) protocol.Message {
	if c.service.Intercept == nil {
		return c.applyMessage(message)
	}
	refusal, dropReply := c.service.Intercept(message)
	if refusal != nil {
		return refusal
	}
	if reply := c.applyMessage(message); !dropReply {
		return reply
	}
	return nil
}

func DecodeMessage[Body any, Pointer interface {
	*Body
	protocol.Message
}](message protocol.RawMessage) Pointer {
	body := Pointer(new(Body))
	if err := message.Decode(body); err != nil {
		panic(err)
	}
	return body
}

func (c *Conn) applyMessage(message protocol.RawMessage) protocol.Message {
	s := c.service
	if message.Type() == protocol.TypeHello {
		return c.applyLogin(DecodeMessage[protocol.Hello](message).LoginToken)
	}
	if c.Account == (payword.AccountID{}) {
		return protocol.NewError(protocol.CodeUnauthenticated)
	}
	balance := s.FindBalance(c.Account)
	if s.Tracker != nil {
		c.updateTracker(message)
	}
	switch message.Type() {
	case protocol.TypeAnnounce:
		c.Announce = *DecodeMessage[protocol.Announce](message)
	case protocol.TypeFindPeers:
		if s.Candidates != nil {
			return &protocol.Peers{Candidates: s.Candidates}
		}
		return &protocol.Peers{Candidates: []protocol.Candidate{{Peer: 1}}}
	case protocol.TypeJoin:
		return c.applyJoin(DecodeMessage[protocol.Join](message))
	case protocol.TypeIssueTicket:
		key := DecodeMessage[protocol.IssueTicket](message).Key
		return &c.issueTicket(&protocol.IssueTitleTicket{Key: key, Title: c.Announce.Title, Premium: c.Announce.Premium}).TicketIssued
	case protocol.TypeIssueTitleTicket:
		return c.issueTicket(DecodeMessage[protocol.IssueTitleTicket](message))
	case protocol.TypeSignal:
		if signal := DecodeMessage[protocol.Signal](message); signal.Peer < protocol.PeerID(len(s.Conns)) {
			s.Conns[signal.Peer].Push(&protocol.Signal{Peer: c.ID, Account: c.Account, Kind: signal.Kind, Payload: signal.Payload})
		}
	case protocol.TypeGetBalance:
		return balance
	case protocol.TypeStartSession:
		s.sessionCount++
		id := payword.SessionID{Number: s.sessionCount}
		s.Sessions[id] = new(Session)
		return &protocol.SessionStarted{Session: id, Balance: *balance}
	case protocol.TypeOpen:
		open := DecodeMessage[protocol.Open](message)
		return s.applyOnce(open.Session, open.Sequence, message, func() protocol.Message { return s.applyOpen(c.Account, open) })
	case protocol.TypeSpend:
		spend := DecodeMessage[protocol.Spend](message)
		return s.applyOnce(spend.Session, spend.Sequence, message, func() protocol.Message {
			if spend.Amount > balance.Cash {
				return protocol.NewError(protocol.CodeInsufficientFunds)
			}
			balance.Cash -= spend.Amount
			return &protocol.Spent{Balance: *balance}
		})
	case protocol.TypeGetEntitlement:
		return &protocol.EntitlementState{Entitlement: s.Entitlement, ExpiresAt: s.Entitlement.ExpiresAt, BillSpent: s.BillSpent, Balance: *balance}
	case protocol.TypePurchase:
		purchase := DecodeMessage[protocol.Purchase](message)
		return s.applyOnce(purchase.Session, purchase.Sequence, message, func() protocol.Message {
			if purchase.BillSpent != s.BillSpent {
				return protocol.NewError(protocol.CodeAlreadyPurchased)
			}
			balance.Cash, s.BillSpent = balance.Cash-purchase.Amount, s.BillSpent+purchase.Amount
			return &protocol.Purchased{Balance: *balance}
		})
	case protocol.TypeGetPollTime:
		delay := time.Until(time.Now().Truncate(s.PollInterval).Add(s.PollInterval)) % s.PollInterval
		return &protocol.PollTime{DelayMicros: uint32(delay.Microseconds()), IntervalMicros: uint32(s.PollInterval.Microseconds())}
	case protocol.TypeRetireHandles:
		return new(protocol.HandlesRetired)
	case protocol.TypePackedRedeem:
		return c.applyRedemptions(DecodeMessage[protocol.PackedRedeem](message).Redemptions)
	case protocol.TypeShortRedeem:
		return c.applyRedemptions(c.completeShortRedeem(message))
	default:
	}
	return nil
}

func (c *Conn) applyRedemptions(redemptions []payword.Redemption) *protocol.Redeemed {
	reply := new(protocol.Redeemed)
	for _, redemption := range redemptions {
		reply.HasBalance = redemption.Terms.Payee.Account == c.Account
		reply.Results = append(reply.Results, c.service.applyRedemption(&redemption, reply.HasBalance))
	}
	reply.Balance = *c.service.FindBalance(c.Account)
	return reply
}

// completeShortRedeem returns the redemptions of a protocol.ShortRedeem with their whole anchors.
func (c *Conn) completeShortRedeem(message protocol.RawMessage) []payword.Redemption {
	request := protocol.ShortRedeem{Payee: c.Account}
	if err := message.Decode(&request); err != nil {
		panic(err)
	}
	for index := range request.Redemptions {
		r := &request.Redemptions[index]
		if r.ImpliesAnchorToken() {
			r.Anchor.Token = payword.HashToken(r.Terms.Salt, r.Token, r.Index, r.Anchor.Index)
		}
		r.Anchor = c.service.authenticator.IssueAnchor(&r.Terms, r.Anchor.Index, r.Anchor.Token)
	}
	if !payword.VerifyTagDigest(request.Redemptions, request.TagDigest) {
		panic("the client submitted an invalid digest of tags")
	}
	return request.Redemptions
}

func (c *Conn) issueTicket(request *protocol.IssueTitleTicket) *protocol.TitleTicketIssued {
	signingKey, now := c.service.signingKey, time.Now()
	issued := protocol.TicketIssued{IssuedAt: now.Unix(), Peer: c.ID, Ticket: protocol.Ticket{
		Account: c.Account, Key: request.Key, Title: protocol.DigestTitle(request.Title),
		Premium: request.Premium, ExpiresAt: now.Add(protocol.MaxTicketLifetime).Unix(),
	}}
	issued.Keys = []protocol.TicketKey{protocol.TicketKey(signingKey.Public().(ed25519.PublicKey))}
	issued.Ticket.Locality.Locality = c.service.Localities[c.Account]
	issued.Ticket.Sign(signingKey)
	// Any 32 bytes are a point of the curve or of its twist.
	return &protocol.TitleTicketIssued{TicketIssued: issued, Generator: sha256.Sum256([]byte(request.Title))}
}

// applyLogin accepts "name" and "name/suffix" as tokens of the account name.
func (c *Conn) applyLogin(token string) protocol.Message {
	if token == "invalid" {
		return protocol.NewError(protocol.CodeUnauthenticated)
	}
	name, _, _ := strings.Cut(token, "/")
	c.Account = DeriveAccount(name)
	return &protocol.Welcome{Account: c.Account, PeersEnabled: true, HasPollTime: c.service.PollInterval > 0, Parameters: protocol.Parameters{
		ShardCount: 1, Price: Price, Fee: Fee, SpendWindowSeconds: 3600,
		PublicKeys: []protocol.PublicKey{{ID: 1, Key: c.service.signingKey.Public().(ed25519.PublicKey)}},
	}}
}

func (s *Service) applyOnce(id payword.SessionID, sequence uint32, message protocol.RawMessage, apply func() protocol.Message) protocol.Message {
	if s.Sessions[id] == nil && id.IsClientSession() && sequence == 1 {
		s.Sessions[id] = new(Session)
	}
	session := s.Sessions[id]
	switch {
	case session == nil:
		return protocol.NewError(protocol.CodeUnknownSession)
	case sequence > session.sequence:
		*session = Session{sequence, message.Body(), apply()}
	case sequence < session.sequence || !bytes.Equal(message.Body(), session.request):
		panic("the client reused a sequence")
	}
	return session.reply
}

func (s *Service) applyOpen(payer payword.AccountID, open *protocol.Open) protocol.Message {
	balance, reply := s.FindBalance(payer), new(protocol.Opened)
	for position, request := range open.Chains {
		length := min(int64(request.Length), balance.Allowance/Price)
		if length == 0 {
			reply.Results = append(reply.Results, protocol.OpenResult{Code: protocol.CodeInsufficientFunds})
			continue
		}
		balance.Allowance -= length * Price
		balance.Escrow += length * Price
		terms := payword.Terms{
			Chain: payword.ChainID{Sequence: uint64(len(s.Chains))}, Salt: payword.DeriveSalt(open.Session, open.Sequence, uint8(position)),
			Length: uint16(length), Price: cmp.Or(s.ChainPrice, Price), Fee: Fee, Class: payword.Allowance, Payer: payer, Payee: request.Payee, KeyID: 1,
		}
		s.Chains = append(s.Chains, &Chain{Terms: terms})
		commitments := []payword.Commitment{{Terms: terms, Anchor: s.authenticator.IssueAnchor(&terms, 0, request.Root)}}
		payword.SignCommitments(s.signingKey, commitments)
		reply.Results = append(reply.Results, protocol.OpenResult{Commitment: commitments[0]})
	}
	reply.Balance = *balance
	return reply
}

func (s *Service) applyRedemption(redemption *payword.Redemption, fromPayee bool) protocol.RedeemResult {
	terms := &redemption.Terms
	if !s.authenticator.VerifyAnchor(terms, &redemption.Anchor) || redemption.VerifyToken() != nil {
		panic("the client submitted an invalid redemption")
	}
	if redemption.Final && !fromPayee {
		return protocol.RedeemResult{Code: protocol.CodeForbidden}
	}
	chain := s.Chains[terms.Chain.Sequence]
	if chain.Sealed {
		return protocol.RedeemResult{Code: protocol.CodeExpired}
	}
	if chain.Lost && chain.RedeemedIndex == 0 {
		return protocol.RedeemResult{Code: protocol.CodeChainLost, CreditedIndex: protocol.NewKnownIndex(0)}
	} else if chain.Lost {
		return protocol.RedeemResult{Code: protocol.CodeChainLost}
	}
	if s.RefuseRedemption != nil {
		if code := s.RefuseRedemption(); code != protocol.CodeOK {
			return protocol.RedeemResult{Code: code}
		}
	}
	if chain.Closed {
		result := protocol.RedeemResult{Code: protocol.CodeAlreadyFinal, WasFinalized: !chain.ClosedByRestore}
		if result.WasFinalized && time.Since(s.closingTimes[chain]) <= protocol.ClosedIndexRetention {
			result.CreditedIndex = protocol.NewKnownIndex(chain.RedeemedIndex)
		}
		return result
	}
	result := protocol.RedeemResult{CreditedCount: max(redemption.Index, chain.RedeemedIndex) - chain.RedeemedIndex}
	chain.RedeemedIndex += result.CreditedCount
	result.CreditedIndex = protocol.NewKnownIndex(chain.RedeemedIndex)
	payee := s.FindBalance(terms.Payee.Account)
	payee.Cash += int64(result.CreditedCount) * (Price - Fee)
	payee.Earned += int64(result.CreditedCount) * (Price - Fee)
	if chain.Closed = redemption.Final; chain.Closed {
		s.closingTimes[chain] = time.Now()
		payer := s.FindBalance(terms.Payer)
		payer.Escrow -= int64(terms.Length) * Price
		payer.Allowance += int64(terms.Length-chain.RedeemedIndex) * Price
	} else {
		result.ReceiptTag = s.authenticator.IssueAnchor(terms, redemption.Index, redemption.Token).Tag
	}
	return result
}

// applyJoin funds the Candidates that hold the next chunk. It treats every repeat as one from another connection.
func (c *Conn) applyJoin(join *protocol.Join) protocol.Message {
	s, open, isFirst := c.service, &join.Open, false
	reply := s.applyOnce(open.Session, open.Sequence, protocol.AppendMessage(nil, 0, open), func() protocol.Message {
		isFirst = true
		joined := &protocol.Joined{Peers: protocol.Peers{Candidates: s.Candidates}, PairingDelayMillis: s.PairingDelayMillis}
		for _, candidate := range s.Candidates {
			if candidate.HoldsNext && len(joined.Payees) < len(open.Chains) {
				open.Chains[len(joined.Payees)].Payee, joined.Payees = candidate.Handle, append(joined.Payees, candidate.Peer)
			}
		}
		open.Chains = open.Chains[:len(joined.Payees)]
		joined.Opened = *s.applyOpen(c.Account, open).(*protocol.Opened)
		return joined
	})
	if joined, isJoined := reply.(*protocol.Joined); isJoined {
		joined.Recovered = !isFirst
	}
	return reply
}

func (c *Conn) updateTracker(message protocol.RawMessage) {
	s, now := c.service, time.Since(c.service.startedAt)
	switch message.Type() {
	case protocol.TypeAnnounce:
		c.member.Peer, c.member.Handle.Account = c.ID, c.Account
		s.Tracker.SetLocality(&c.member, s.Localities[c.Account])
		s.Tracker.Announce(&c.member, DecodeMessage[protocol.Announce](message), now)
	case protocol.TypeFindPeers, protocol.TypeJoin:
		for _, other := range s.Conns {
			select {
			case <-other.Closed:
				s.Tracker.Remove(&other.member)
			default:
				s.Tracker.Refresh(&other.member, now)
			}
		}
		s.Candidates = s.Tracker.FindCandidates(nil, &c.member, protocol.MaxPeersPerReply, now)
	default:
	}
}

// ListTypes returns the types of the messages, in order.
func (s Frame) ListTypes() (types []protocol.Type) {
	for _, message := range s.Messages {
		types = append(types, message.Type())
	}
	return types
}
