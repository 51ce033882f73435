package client

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	testPrice, testFee = 10, 1
	testFunds          = 1_000_000 * testPrice
)

// fakeService is an in-memory model of the gateways and the ledger, for tests on
// the simulated clock of package synctest. Its signatures and tags are real. The
// tests in test/process run the client against the real services.
type fakeService struct {
	mutex         sync.Mutex
	signingKey    ed25519.PrivateKey
	authenticator *payword.Authenticator
	conns         []*fakeConn
	balances      map[payword.AccountID]*Balance
	sessions      map[payword.SessionID]*fakeSession
	chains        []*fakeChain
	sessionCount  uint64
	billSpent     int64
	frames        []sentFrame
	dials         []dialRecord

	// candidates, if set, is the reply to FindPeers.
	candidates []Candidate
	// dialDelays holds the duration of a dial to each address, and replyDelay that of a request.
	dialDelays map[string]time.Duration
	replyDelay time.Duration
	// refuseDial, if set, reports whether a gateway is down.
	refuseDial func(address string) bool
	// intercept, if set, may replace the reply to a request by a refusal, in which
	// case the request has no effect, or drop the reply after its effect.
	intercept func(message protocol.RawMessage) (refusal *Error, dropReply bool)
}

type fakeSession struct {
	sequence uint32
	request  []byte
	reply    Message
}

type fakeChain struct {
	terms         payword.Terms
	redeemedIndex uint16
	closed        bool
}

type sentFrame struct {
	account  payword.AccountID
	at       time.Time
	messages []protocol.RawMessage
}

type dialRecord struct {
	address string
	at      time.Time
}

type fakeConn struct {
	service   *fakeService
	id        PeerID
	account   payword.AccountID
	announce  Announce
	output    chan []byte
	closed    chan struct{}
	closeOnce sync.Once
	heartbeat *time.Timer
	pinged    atomic.Bool
}

func newFakeService() *fakeService {
	return &fakeService{
		signingKey:    ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)),
		authenticator: payword.NewAuthenticator([]byte("test key")),
		balances:      map[payword.AccountID]*Balance{},
		sessions:      map[payword.SessionID]*fakeSession{},
	}
}

func deriveAccount(name string) payword.AccountID { return payword.DeriveAccountID(nil, name) }

// update runs change with the service locked.
func (s *fakeService) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
}

func (s *fakeService) findBalance(account payword.AccountID) *Balance {
	if s.balances[account] == nil {
		s.balances[account] = &Balance{Allowance: testFunds}
	}
	return s.balances[account]
}

func (s *fakeService) Dial(ctx context.Context, address string) (Conn, error) {
	var delay time.Duration
	s.update(func() {
		s.dials = append(s.dials, dialRecord{address, time.Now()})
		delay = s.dialDelays[address]
	})
	if err := sleep.For(ctx, delay); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.refuseDial != nil && s.refuseDial(address) {
		return nil, errors.New("connection refused")
	}
	conn := &fakeConn{service: s, id: PeerID(len(s.conns)), output: make(chan []byte, 1024), closed: make(chan struct{})}
	conn.heartbeat = time.AfterFunc(protocol.HeartbeatInterval, func() {
		conn.pinged.Store(true)
		conn.push(&protocol.Ping{})
	})
	s.conns = append(s.conns, conn)
	return conn, nil
}

func (c *fakeConn) push(message Message) { c.output <- protocol.AppendMessage(nil, 0, message) }

func (c *fakeConn) ReadFrame() ([]byte, error) {
	select {
	case frame := <-c.output:
		return frame, nil
	case <-c.closed:
		return nil, io.EOF
	}
}

func (c *fakeConn) Close() error {
	c.closeOnce.Do(func() { close(c.closed) })
	return nil
}

func (c *fakeConn) WriteFrame(frame []byte) error {
	s := c.service
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(frame) > protocol.MaxFrameSize {
		panic("the frame exceeds MaxFrameSize")
	}
	record := sentFrame{at: time.Now()}
	var output []byte
	for len(frame) > 0 {
		message, rest, err := protocol.SplitMessage(frame)
		if err != nil {
			panic(err)
		}
		frame, record.messages = rest, append(record.messages, message)
		if reply := c.handleMessage(message); reply != nil {
			output = protocol.AppendMessage(output, message.RequestID(), reply)
		}
	}
	record.account = c.account
	s.frames = append(s.frames, record)
	if output != nil && s.replyDelay > 0 {
		time.AfterFunc(s.replyDelay, func() { c.output <- output })
	} else if output != nil {
		c.output <- output
	}
	// The heartbeat follows the silence of the quieter direction.
	if output != nil || c.pinged.Swap(false) {
		c.heartbeat.Reset(protocol.HeartbeatInterval)
	}
	return nil
}

func (c *fakeConn) handleMessage(message protocol.RawMessage) Message {
	if c.service.intercept == nil {
		return c.applyMessage(message)
	}
	refusal, dropReply := c.service.intercept(message)
	if refusal != nil {
		return refusal
	}
	if reply := c.applyMessage(message); !dropReply {
		return reply
	}
	return nil
}

func decodeMessage[Body any, Pointer interface {
	*Body
	Message
}](message protocol.RawMessage) Pointer {
	body := Pointer(new(Body))
	if err := message.Decode(body); err != nil {
		panic(err)
	}
	return body
}

func (c *fakeConn) applyMessage(message protocol.RawMessage) Message {
	s := c.service
	if message.Type() == protocol.TypeHello {
		return c.applyLogin(decodeMessage[protocol.Hello](message).LoginToken)
	}
	if c.account == (payword.AccountID{}) {
		return protocol.NewError(CodeUnauthenticated)
	}
	balance := s.findBalance(c.account)
	switch message.Type() {
	case protocol.TypeAnnounce:
		c.announce = *decodeMessage[Announce](message)
	case protocol.TypeFindPeers:
		if s.candidates != nil {
			return &protocol.Peers{Candidates: s.candidates}
		}
		return &protocol.Peers{Candidates: []Candidate{{Peer: 1}}}
	case protocol.TypeJoin:
		return c.applyJoin(decodeMessage[protocol.Join](message))
	case protocol.TypeIssueTicket:
		now := time.Now()
		return &protocol.TicketIssued{IssuedAt: now.Unix(), Peer: c.id, Ticket: protocol.Ticket{
			Account: c.account, Key: decodeMessage[protocol.IssueTicket](message).Key, Title: protocol.DigestTitle(c.announce.Title),
			Premium: c.announce.Premium, ExpiresAt: now.Add(protocol.MaxTicketLifetime).Unix(),
		}}
	case protocol.TypeSignal:
		signal := decodeMessage[Signal](message)
		s.conns[signal.Peer].push(&Signal{Peer: c.id, Account: c.account, Kind: signal.Kind, Payload: signal.Payload})
	case protocol.TypeGetBalance:
		return balance
	case protocol.TypeStartSession:
		s.sessionCount++
		id := payword.SessionID{Number: s.sessionCount}
		s.sessions[id] = new(fakeSession)
		return &protocol.SessionStarted{Session: id, Balance: *balance}
	case protocol.TypeOpen:
		open := decodeMessage[protocol.Open](message)
		return s.applyOnce(open.Session, open.Sequence, message, func() Message { return s.applyOpen(c.account, open) })
	case protocol.TypeSpend:
		spend := decodeMessage[protocol.Spend](message)
		return s.applyOnce(spend.Session, spend.Sequence, message, func() Message {
			if spend.Amount > balance.Cash {
				return protocol.NewError(CodeInsufficientFunds)
			}
			balance.Cash -= spend.Amount
			return &Spent{Balance: *balance}
		})
	case protocol.TypeGetEntitlement:
		return &protocol.EntitlementState{BillSpent: s.billSpent, Balance: *balance}
	case protocol.TypePurchase:
		purchase := decodeMessage[protocol.Purchase](message)
		return s.applyOnce(purchase.Session, purchase.Sequence, message, func() Message {
			if purchase.BillSpent != s.billSpent {
				return protocol.NewError(protocol.CodeAlreadyPurchased)
			}
			balance.Cash, s.billSpent = balance.Cash-purchase.Amount, s.billSpent+purchase.Amount
			return &protocol.Purchased{Balance: *balance}
		})
	case protocol.TypeRetireHandles:
		return new(protocol.HandlesRetired)
	case protocol.TypePackedRedeem:
		reply := new(protocol.Redeemed)
		for _, redemption := range decodeMessage[protocol.PackedRedeem](message).Redemptions {
			reply.HasBalance = redemption.Terms.Payee.Account == c.account
			reply.Results = append(reply.Results, s.applyRedemption(&redemption, reply.HasBalance))
		}
		reply.Balance = *balance
		return reply
	default:
	}
	return nil
}

// applyLogin accepts "name" and "name/suffix" as tokens of the account name.
func (c *fakeConn) applyLogin(token string) Message {
	if token == "invalid" {
		return protocol.NewError(CodeUnauthenticated)
	}
	name, _, _ := strings.Cut(token, "/")
	c.account = deriveAccount(name)
	return &Welcome{Account: c.account, PeersEnabled: true, Parameters: Parameters{
		ShardCount: 1, Price: testPrice, Fee: testFee, SpendWindowSeconds: 3600,
		PublicKeys: []protocol.PublicKey{{ID: 1, Key: c.service.signingKey.Public().(ed25519.PublicKey)}},
	}}
}

func (s *fakeService) applyOnce(id payword.SessionID, sequence uint32, message protocol.RawMessage, apply func() Message) Message {
	if s.sessions[id] == nil && id.IsClientSession() && sequence == 1 {
		s.sessions[id] = new(fakeSession)
	}
	session := s.sessions[id]
	switch {
	case session == nil:
		return protocol.NewError(protocol.CodeUnknownSession)
	case sequence > session.sequence:
		*session = fakeSession{sequence, message.Body(), apply()}
	case sequence < session.sequence || !bytes.Equal(message.Body(), session.request):
		panic("the client reused a sequence")
	}
	return session.reply
}

func (s *fakeService) applyOpen(payer payword.AccountID, open *protocol.Open) Message {
	balance, reply := s.findBalance(payer), new(protocol.Opened)
	for position, request := range open.Chains {
		length := min(int64(request.Length), balance.Allowance/testPrice)
		if length == 0 {
			reply.Results = append(reply.Results, protocol.OpenResult{Code: CodeInsufficientFunds})
			continue
		}
		balance.Allowance -= length * testPrice
		balance.Escrow += length * testPrice
		terms := payword.Terms{
			Chain: payword.ChainID{Sequence: uint64(len(s.chains))}, Salt: payword.DeriveSalt(open.Session, open.Sequence, uint8(position)),
			Length: uint16(length), Price: testPrice, Fee: testFee, Class: payword.Allowance, Payer: payer, Payee: request.Payee, KeyID: 1,
		}
		s.chains = append(s.chains, &fakeChain{terms: terms})
		commitments := []payword.Commitment{{Terms: terms, Anchor: s.authenticator.IssueAnchor(&terms, 0, request.Root)}}
		payword.SignCommitments(s.signingKey, commitments)
		reply.Results = append(reply.Results, protocol.OpenResult{Commitment: commitments[0]})
	}
	reply.Balance = *balance
	return reply
}

func (s *fakeService) applyRedemption(redemption *payword.Redemption, fromPayee bool) protocol.RedeemResult {
	terms := &redemption.Terms
	if !s.authenticator.VerifyAnchor(terms, &redemption.Anchor) || redemption.VerifyToken() != nil {
		panic("the client submitted an invalid redemption")
	}
	if redemption.Final && !fromPayee {
		return protocol.RedeemResult{Code: protocol.CodeForbidden}
	}
	chain := s.chains[terms.Chain.Sequence]
	if chain.closed {
		return protocol.RedeemResult{Code: CodeAlreadyFinal}
	}
	result := protocol.RedeemResult{CreditedCount: max(redemption.Index, chain.redeemedIndex) - chain.redeemedIndex}
	chain.redeemedIndex += result.CreditedCount
	payee := s.findBalance(terms.Payee.Account)
	payee.Cash += int64(result.CreditedCount) * (testPrice - testFee)
	payee.Earned += int64(result.CreditedCount) * (testPrice - testFee)
	if chain.closed = redemption.Final; chain.closed {
		payer := s.findBalance(terms.Payer)
		payer.Escrow -= int64(terms.Length) * testPrice
		payer.Allowance += int64(terms.Length-chain.redeemedIndex) * testPrice
	} else {
		result.ReceiptTag = s.authenticator.IssueAnchor(terms, redemption.Index, redemption.Token).Tag
	}
	return result
}
