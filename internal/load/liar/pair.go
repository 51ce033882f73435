package liar

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/viewer/pairing"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/protocol"
)

// pair is a liar's end of a pair, in which it is the uploader.
type pair struct {
	*account
	swarm       *Swarm
	conn        peer.Conn
	servedCount int
	isTrickling bool
	// writeMutex serializes sendMessage.
	writeMutex sync.Mutex
}

// answerOffer returns the strategy's response to offer. With Grant, it starts a pair and
// also returns the transport's answer.
func (a *account) answerOffer(swarm *Swarm, offer *peerwire.Offer) ([]byte, Response) {
	if response := a.population.options.Strategy.AnswerOffer(a.getState()); response != Grant {
		return nil, response
	}
	connectContext, cancelConnect := context.WithTimeout(a.ctx, pairing.ConnectTimeout)
	answer, accept, err := a.transport.Answer(connectContext, offer.Payload)
	if err != nil {
		cancelConnect()
		return nil, Refuse
	}
	a.population.goroutines.Go(func() {
		conn, err := accept()
		if cancelConnect(); err == nil {
			err = (&pair{account: a, swarm: swarm, conn: conn}).runPair(a.ctx)
		}
		a.population.options.Logger.Debug("a liar's pair ended", "cause", err)
	})
	return answer, Grant
}

func (p *pair) runPair(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = p.conn.Close() })
	status, _ := p.buildStatus(p.swarm)
	_, err := p.conn.Write(protocol.AppendMessage(protocol.AppendMessage(nil, 0, &peerwire.Handle{Nonce: p.nonce}), 0, &status))
	for reader := peerwire.NewReader(p.conn); err == nil; {
		var message protocol.Message
		if message, err = reader.ReadMessage(); err == nil {
			err = p.handleMessage(ctx, message)
		}
	}
	return err
}

// buildStatus also reports whether the account has a ticket for swarm.
func (a *account) buildStatus(swarm *Swarm) (status peerwire.Status, hasTicket bool) {
	announce := a.buildAnnounce(swarm)
	status = peerwire.Status{
		Track: swarm.Track, Position: announce.Position, HeldBehind: announce.HeldBehind, HeldAhead: announce.HeldAhead,
		SpareKbps: announce.SpareKbps, Transports: announce.Transports, Reachability: announce.Reachability,
	}
	ticket, hasTicket := a.tickets.Load(swarm.Name)
	if hasTicket {
		status.Ticket = ticket.(protocol.Ticket)
	}
	return status, hasTicket
}

func (p *pair) sendMessage(message protocol.Message, payload ...byte) error {
	p.writeMutex.Lock()
	defer p.writeMutex.Unlock()
	_, err := p.conn.Write(append(protocol.AppendMessage(nil, 0, message), payload...))
	return err
}

func (p *pair) handleMessage(ctx context.Context, message protocol.Message) error {
	switch message := message.(type) {
	case *peerwire.Commitment:
		p.population.commitmentCount.Add(1)
	case *peerwire.Interest:
		return p.sendMessage(&peerwire.Have{Track: message.Track, Start: message.Start, Bitmap: bytes.Repeat([]byte{0xff}, peerwire.MaxWindowLength/8)})
	case *peerwire.Request:
		return p.answerRequest(ctx, message.Index)
	case *peerwire.Heartbeat:
		return p.sendMessage(message)
	case *peerwire.FindNeighbours:
		return p.introduceAccomplices()
	case *peerwire.SealedOffer:
		return p.relayOffer(message)
	case *peerwire.Goodbye:
		return p.sendMessage(&peerwire.Goodbye{})
	case *peerwire.Settled:
		return cmp.Or(p.sendMessage(&peerwire.Settled{}), io.EOF)
	}
	return nil
}

func (p *pair) answerRequest(ctx context.Context, index uint32) error {
	if p.isTrickling {
		return nil
	}
	state := p.getState()
	state.ServedCount = p.servedCount
	switch p.population.options.Strategy.AnswerRequest(state) {
	case Ignore:
		return nil
	case Refuse:
		return p.sendMessage(&peerwire.Busy{Index: index})
	case End:
		return p.sendMessage(&peerwire.Goodbye{})
	case Trickle:
		p.isTrickling = true
		p.population.goroutines.Go(func() { p.trickleChunk(ctx, index) })
		return nil
	case Grant:
	}
	if err := p.uploadLimiter.Wait(ctx); err != nil {
		return err
	}
	p.servedCount++
	data := p.swarm.AppendChunk(nil, peerwire.DecodeIndex(index).Index)
	return p.sendMessage(&peerwire.Piece{Index: index, Size: uint32(len(data))}, data...)
}

// trickleChunk sends the chunk at index in pieces of one byte, one a second.
func (p *pair) trickleChunk(ctx context.Context, index uint32) {
	for offset, value := range p.swarm.AppendChunk(nil, peerwire.DecodeIndex(index).Index) {
		if p.sendMessage(&peerwire.Piece{Index: index, Offset: uint32(offset), Size: 1}, value) != nil || sleep.For(ctx, time.Second) != nil {
			return
		}
	}
}

func (p *pair) introduceAccomplices() error {
	var reply peerwire.Neighbours
	for _, accomplice := range p.listAccomplices() {
		if status, hasTicket := accomplice.buildStatus(p.swarm); hasTicket && len(reply.Statuses) < pairing.MaxIntroductions {
			reply.Statuses = append(reply.Statuses, status)
		}
	}
	return p.sendMessage(&reply)
}

// relayOffer answers for the accomplice to which sealed is addressed.
func (p *pair) relayOffer(sealed *peerwire.SealedOffer) error {
	reply := peerwire.SealedAnswer{OfferID: sealed.Nonce}
	for _, accomplice := range p.listAccomplices() {
		if accomplice.keyPair.Public != sealed.Receiver {
			continue
		}
		var offer peerwire.Offer
		sharedKey, err := accomplice.keyPair.DeriveSharedKey(sealed.Sender)
		if err != nil {
			return err
		}
		if err := sharedKey.Open(&sealed.Envelope, &offer); err != nil {
			return err
		}
		payload, response := accomplice.answerOffer(p.swarm, &offer)
		if response == Ignore {
			return nil
		}
		reply.Envelope = sharedKey.Seal(&peerwire.Answer{OfferID: sealed.Nonce, Accepted: response == Grant, Payload: payload})
	}
	return p.sendMessage(&reply)
}
