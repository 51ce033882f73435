package bench

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/workload"
	"github.com/novellastream/chunkpay/payword"
)

const (
	// signalSize is the size of a data-channel SDP with a few ICE candidates.
	signalSize = 1024
	// nextCandidateCount is the size of the tracker request that accompanies each offer.
	nextCandidateCount = 4
	answerTimeout      = 5 * time.Second
	// nonpayerTrustCount is the number of chunks that every second nonpayer pays
	// for, so that its window grows before it stops.
	nonpayerTrustCount = 24
)

// pair is the link from a downloader to one uploader, from its offer on.
type pair struct {
	downloader, uploader *viewer
	slot                 *slot
	offerID              uint64
	// peer is the address to which the offer was sent.
	peer  client.PeerID
	payer *client.Payer
	// payee is nil until the offer reaches the uploader.
	payee     *client.Payee
	paidCount int

	isAnswered bool
	// isFormed is set once the uploader has accepted a commitment.
	isFormed       bool
	isUploaderGone bool
}

func encodeSignal(offerID uint64) []byte {
	payload := make([]byte, signalSize)
	binary.LittleEndian.PutUint64(payload, offerID)
	return payload
}

func offerPair(downloader *viewer, target *slot, uploader *viewer, now time.Time) {
	d, loop := downloader.driver, downloader.loop
	loop.lastOfferID++
	p := &pair{downloader: downloader, uploader: uploader, slot: target, offerID: loop.lastOfferID, peer: uploader.peer}
	candidate := client.Candidate{Peer: uploader.peer, Handle: uploader.client.Handle()}
	var err error
	p.payer, err = downloader.client.Offer(candidate, encodeSignal(p.offerID), nextCandidateCount, func() {
		downloader.post(p.passCommitments)
	})
	if err != nil {
		return // The connection has ended or is congested; a later tick fills the slot.
	}
	d.Recorder.AddCountAt(now, measure.SignallingMessages, 1)
	target.answerDeadline = now.Add(answerTimeout)
	target.pair, loop.offers[p.offerID], uploader.uploads[p] = p, p, struct{}{}
}

// receiveSignal runs on a goroutine of the client.
func (v *viewer) receiveSignal(signal client.Signal) {
	var offerID uint64
	if len(signal.Payload) == signalSize {
		offerID = binary.LittleEndian.Uint64(signal.Payload)
	}
	v.post(func(now time.Time) { v.handleSignal(signal, v.loop.offers[offerID], now) })
}

// handleSignal handles a signal whose payload names p, or no current offer if p is nil.
func (v *viewer) handleSignal(signal client.Signal, p *pair, now time.Time) {
	switch signal.Kind {
	case client.SignalOffer:
		v.swarm.listUploader(v, signal.Account, signal.Peer)
		if p != nil && p.uploader == v {
			v.answerOffer(signal, p, now)
		}
	case client.SignalAnswer:
		if p != nil {
			delete(v.loop.offers, p.offerID)
			p.connect(now)
		}
	default:
		for _, current := range v.slots {
			if current.pair != nil && !current.pair.isAnswered && current.pair.peer == signal.Peer {
				current.pair.close()
			}
		}
	}
}

func (v *viewer) answerOffer(offer client.Signal, p *pair, now time.Time) {
	p.payee = v.client.NewPayee(offer.Account)
	if err := v.client.SendSignal(offer.Peer, client.SignalAnswer, encodeSignal(p.offerID)); err == nil {
		v.driver.Recorder.AddCountAt(now, measure.SignallingMessages, 1)
	}
}

// connect completes an answered pair after the connect delay, and the round trip in
// which the commitment is shown. An unreachable pair is left to time out.
func (p *pair) connect(now time.Time) {
	options := &p.downloader.driver.options
	if !options.CanConnect(p.downloader.session.Index, p.uploader.session.Index) {
		p.slot.unreachable = p.uploader
		return
	}
	p.slot.answerDeadline = time.Time{}
	complete := func(now time.Time) {
		p.isAnswered = true
		p.passCommitments(now)
	}
	if delay := options.ConnectDelay + options.ViewerRoundTrip; delay > 0 {
		time.AfterFunc(delay, func() { p.downloader.post(complete) })
	} else {
		complete(now)
	}
}

func (p *pair) isOpen() bool { return p.slot.pair == p }

// passCommitments hands the payer's new commitments to the payee.
func (p *pair) passCommitments(now time.Time) {
	if !p.isOpen() || !p.isAnswered {
		return
	}
	d := p.downloader.driver
	for _, commitment := range p.payer.TakeCommitments() {
		d.Book.RecordOpened(&commitment.Terms)
		if err := p.payee.AcceptCommitment(commitment); err != nil {
			d.Logger.Debug("uploader refused a commitment", "chain", commitment.Terms.Chain, "error", err)
			p.close()
			return
		}
		p.isFormed = true
	}
	if p.isFormed && p.slot.isDue {
		p.slot.isDue = false
		d.Recorder.AddCountAt(now, measure.PairsFormed, 1)
	}
	if emptiedAt := p.slot.emptiedAt; p.isFormed && !emptiedAt.IsZero() {
		p.slot.emptiedAt = time.Time{}
		d.Recorder.AddSample(emptiedAt, measure.ReplacementLatency, now.Sub(emptiedAt))
	}
	if p.isFormed && p.slot.isInitial {
		p.slot.isInitial = false
		d.unpairedCount.Add(-1)
	}
}

// transferChunk delivers one chunk and pays for it, if both sides' policies allow.
func (p *pair) transferChunk(now time.Time) bool {
	if !p.isFormed || p.payer.FundedBytes() < payword.ChunkSize {
		return false
	}
	session := p.downloader.session
	if session.Behavior == workload.Nonpayer && p.paidCount >= int(session.Index%2)*nonpayerTrustCount {
		return p.stealChunks(now)
	}
	if !p.serveChunk(now) {
		return false
	}
	d := p.downloader.driver
	payments, err := p.payer.Pay(payword.ChunkSize)
	for _, payment := range payments {
		d.Book.RecordPaymentSent(payment.Chain, payment.Index)
		if _, err = p.payee.AcceptPayment(payment); err != nil {
			break
		}
		d.Book.RecordPaymentAccepted(payment.Chain, payment.Index)
	}
	if err != nil {
		if !errors.Is(err, client.ErrClosed) { // Either end may have just crashed.
			d.Logger.Warn("payment between honest viewers failed", "error", err)
		}
		p.close()
		return false
	}
	p.paidCount++
	return true
}

func (p *pair) serveChunk(now time.Time) bool {
	if p.payee.Reserve(payword.ChunkSize) != nil {
		return false
	}
	if p.uploader.session.Behavior == workload.Honest {
		p.uploader.driver.Recorder.AddCountAt(now, measure.HonestBytesServed, payword.ChunkSize)
	}
	return true
}

// stealChunks takes the uploader's whole window without paying, and ends the pair.
func (p *pair) stealChunks(now time.Time) bool {
	result := measure.CheaterResult{AttemptCount: 1}
	for p.serveChunk(now) {
		result.Gain += int64(p.downloader.client.Parameters().Price)
	}
	p.downloader.driver.Recorder.AddCheaterResult(workload.Nonpayer, result)
	p.close()
	return result.Gain > 0
}

// close ends the pair on both sides and empties its slot.
func (p *pair) close() {
	p.slot.pair = nil
	if p.isFormed && p.downloader.countsAsLoad() {
		p.slot.emptiedAt = time.Now()
	}
	delete(p.downloader.loop.offers, p.offerID)
	delete(p.uploader.uploads, p)
	if p.isUploaderGone {
		p.payer.Abandon()
	} else {
		p.payer.Close()
	}
	if p.payee != nil {
		p.payee.Close()
	}
}
