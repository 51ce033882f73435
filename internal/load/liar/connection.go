package liar

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// liarTransport is a transport bit that no current peer announces. With it and the network
	// label of its ring, a liar makes the tracker introduce its accomplices.
	liarTransport = 1
	// In each rejoinInterval, an account searches on searchingConnections of its connections,
	// and a funded one pays an accomplice on payingConnections, both on average.
	searchingConnections, payingConnections = 2.0, 0.3
	paidTokenCount                          = 16
	// requestID is that of every request: the type of a reply identifies its request.
	requestID = 1
)

// connection is a liar's connection to a gateway, and its member of one swarm.
type connection struct {
	*account
	swarm *Swarm
	// welcome is set before the connection is published in account.lastConnection.
	welcome    protocol.Welcome
	writeMutex sync.Mutex
	conn       client.Conn
	// payment is the last one without a reply, or nil.
	payment atomic.Pointer[ringPayment]
}

// runConnection returns when ctx ends or the connection fails.
func (a *account) runConnection(ctx context.Context) error {
	options := &a.population.options
	conn, err := options.DialGateway(ctx, a.liarIndex)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	c := &connection{account: a, swarm: options.DrawSwarm(), conn: conn}
	c.sendFrame(&protocol.Hello{Version: protocol.Version, LoginToken: a.loginToken}, &protocol.AcceptExtensions{})
	for {
		frame, err := conn.ReadFrame()
		if err != nil {
			return err
		}
		for len(frame) > 0 {
			message, rest, refusal := protocol.SplitMessage(frame)
			if refusal != nil {
				return refusal
			}
			c.handleMessage(ctx, message)
			frame = rest
		}
	}
}

// sendFrame ignores a failure, which also ends the reads of the connection.
func (c *connection) sendFrame(messages ...protocol.Message) {
	var frame []byte
	for _, message := range messages {
		frame = protocol.AppendMessage(frame, requestID, message)
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	_ = c.conn.WriteFrame(frame)
}

// handleMessage ignores refusals.
func (c *connection) handleMessage(ctx context.Context, message protocol.RawMessage) {
	var (
		issued protocol.TicketIssued
		peers  protocol.Peers
		signal protocol.Signal
		opened protocol.Opened
	)
	decodeAs := func(body protocol.Message) bool { return message.Type() == body.Type() && message.Decode(body) == nil }
	switch {
	case c.welcome.Account == payword.AccountID{} && decodeAs(&c.welcome):
		c.population.accounts.Store(c.welcome.Account, c.account)
		c.lastConnection.Store(c)
		c.population.goroutines.Go(func() { c.runRejoins(ctx) })
	case decodeAs(&issued):
		c.tickets.Store(c.swarm.Name, issued.Ticket)
	case decodeAs(&peers):
		c.reportOutcomes(peers.Candidates)
	case decodeAs(&signal) && signal.Kind == protocol.SignalOffer:
		c.handleOffer(signal)
	case decodeAs(&opened):
		c.redeemForAccomplice(&opened)
	}
}

// buildAnnounce returns what the account claims of swarm.
func (a *account) buildAnnounce(swarm *Swarm) *protocol.Announce {
	announce := &protocol.Announce{
		Title: swarm.Name, Rendition: swarm.Track, HeldAhead: swarm.ChunkCount, SpareKbps: claimedKbps, Network: uint32(a.getRingIndex() + 1),
		Transports: uint8(a.transport.Kind()) | liarTransport, Nonce: a.nonce,
	}
	a.population.options.Strategy.EditAnnounce(a.getState(), announce)
	return announce
}

// runRejoins leaves and joins the swarm every rejoinInterval, until ctx ends.
func (c *connection) runRejoins(ctx context.Context) {
	c.sendFrame(c.buildAnnounce(c.swarm))
	c.population.announcedCount.Add(1)
	for delay := rand.N(rejoinInterval); sleep.For(ctx, delay) == nil; delay = rejoinInterval {
		announce, draw := c.buildAnnounce(c.swarm), rand.Float64()*float64(c.population.options.ConnectionCount)
		messages := []protocol.Message{&protocol.Announce{}}
		if draw < searchingConnections && c.population.options.Strategy.ShouldSearch(c.getState()) {
			// The first search finds accomplices, and the second the uploaders that joiners need.
			for _, transports := range []uint8{liarTransport, uint8(c.transport.Kind())} {
				messages = append(messages,
					&protocol.Announce{Title: announce.Title, Rendition: announce.Rendition, Network: announce.Network, Transports: transports},
					&protocol.FindPeers{Count: protocol.MaxPeersPerReply})
			}
		}
		messages = append(messages, announce)
		if ticket, exists := c.tickets.Load(c.swarm.Name); !exists || ticket.(protocol.Ticket).ExpiresAt < time.Now().Add(time.Minute).Unix() {
			messages = append(messages, &protocol.IssueTicket{Key: c.keyPair.Public})
		}
		if draw < payingConnections && c.isFunded() {
			messages = c.appendPayment(messages)
		}
		c.sendFrame(messages...)
	}
}

func (c *connection) reportOutcomes(candidates []protocol.Candidate) {
	var report protocol.Outcomes
	for _, candidate := range candidates {
		uploader := candidate.Handle.Account
		if result := c.population.options.Strategy.SelectPairResult(c.getState(), candidate, c.findRelation(uploader)); result != 0 {
			report.Outcomes = append(report.Outcomes, protocol.Outcome{Uploader: uploader, Result: result})
		}
	}
	if len(report.Outcomes) > 0 {
		c.sendFrame(&report)
	}
}

func (c *connection) handleOffer(signal protocol.Signal) {
	var offer peerwire.Offer
	if codec.Decode(signal.Payload, &offer) != nil {
		return
	}
	if payload, response := c.answerOffer(c.swarm, &offer); response == Grant {
		c.sendFrame(&protocol.Signal{Peer: signal.Peer, Kind: protocol.SignalAnswer, Payload: payload})
	} else if response != Ignore {
		c.sendFrame(&protocol.Signal{Peer: signal.Peer, Kind: protocol.SignalDecline})
	}
}

// ringPayment is a chain from one member of a ring to another, from its Open to the reply.
type ringPayment struct {
	tokens *payword.Chain
	payee  *connection
}

// appendPayment appends the Open of a chain to an accomplice, if one is connected.
func (c *connection) appendPayment(messages []protocol.Message) []protocol.Message {
	accomplices := c.listAccomplices()
	if len(accomplices) == 0 {
		return messages
	}
	payee := accomplices[rand.N(len(accomplices))].lastConnection.Load()
	if payee == nil {
		return messages
	}
	session := payword.NewClientSession()
	tokens := payword.NewChain(payword.DeriveSalt(session, 1, 0), paidTokenCount)
	c.payment.Store(&ringPayment{tokens, payee})
	return append(messages, &protocol.Open{Session: session, Sequence: 1, Chains: []protocol.ChainRequest{
		{Payee: payword.Handle{Account: payee.welcome.Account, Nonce: payee.nonce}, Root: tokens.Root(), Length: paidTokenCount},
	}})
}

// redeemForAccomplice has the payee of the last payment redeem its whole chain.
func (c *connection) redeemForAccomplice(opened *protocol.Opened) {
	payment := c.payment.Swap(nil)
	if payment == nil || len(opened.Results) != 1 || opened.Results[0].Code != protocol.CodeOK {
		return
	}
	commitment, payee := &opened.Results[0].Commitment, payment.payee
	payee.sendFrame(&protocol.Redeem{Shard: payee.welcome.Account.Shard(payee.welcome.Parameters.ShardCount), Redemptions: []payword.Redemption{{
		Terms: commitment.Terms, Anchor: commitment.Anchor, Index: commitment.Terms.Length, Token: payment.tokens.Token(commitment.Terms.Length), Final: true,
	}}})
}
