package bench

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/viewer/pairing"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
)

// This file makes a viewer a pairing.Host. What the shipped peer sends through a gateway
// is sent; what it sends to neighbours passes in memory, after the same number of hops.

// sessionDescriptionSize is the size of what peer/webrtc sends for Chromium's SDP with two ICE candidates.
const sessionDescriptionSize = 102

// ScoreCandidate makes the best of any list a draw by Zipf rank: the largest of weights
// divided by exponential variates is each one in proportion to its weight.
func (v *viewer) ScoreCandidate(candidate *pairing.Candidate, _ bool) float64 {
	if v.swarm == nil {
		return 0
	}
	uploader := v.swarm.uploaders[candidate.Handle.Account]
	if uploader == nil || uploader == v || v.ticket == nil || v.unreachable != nil && slices.Contains(v.unreachable, uploader.session.Index) {
		return 0
	}
	return v.driver.rankWeights[uploader.rank] / v.random.ExpFloat64()
}

func (v *viewer) RequestIntroductions(plan *pairing.Pair) {
	relay := plan.Link.(*pair)
	v.loop.runAfter(v.driver.options.ViewerRoundTrip, func(now time.Time) {
		if !relay.isClosed {
			v.loop.introductions = relay.uploader.appendIntroductions(v.loop.introductions[:0], v)
			v.planner.AddIntroductions(plan, v.loop.introductions, now)
			v.updatePairs(now)
		}
	})
}

// appendIntroductions appends a sample of the neighbours that can upload to asker, and
// with which v has exchanged a paid chunk.
func (v *viewer) appendIntroductions(candidates []pairing.Candidate, asker *viewer) []pairing.Candidate {
	pairCount := len(v.slots) + len(v.uploads)
	for offset, start := 0, v.random.IntN(pairCount); offset < pairCount && len(candidates) < pairing.MaxIntroductions; offset++ {
		var neighbour *viewer
		if index := (start + offset) % pairCount; index >= len(v.slots) {
			if upload := v.uploads[index-len(v.slots)]; upload.paidCount > 0 && upload.isConnected {
				neighbour = upload.downloader
			}
		} else if download := v.slots[index].pair; download != nil && download.paidCount > 0 {
			neighbour = download.uploader
		}
		if neighbour != nil && neighbour != asker && neighbour.swarm == asker.swarm && neighbour.rank != unranked && neighbour.ticket != nil {
			candidate := pairing.Candidate{Ticket: &neighbour.ticket.Ticket}
			candidate.Handle.Account, candidate.SpareKbps = neighbour.account, neighbour.spareKbps
			candidates = append(candidates, candidate)
		}
	}
	return candidates
}

// isNeighbourOf reports whether the two viewers have a connected pair, in either direction.
func (v *viewer) isNeighbourOf(other *viewer) bool {
	connectsTo := func(uploader *viewer) func(*pairing.Pair) bool {
		return func(plan *pairing.Pair) bool {
			return plan.Handle.Account == uploader.account && plan.Link.(*pair).isConnected
		}
	}
	return slices.ContainsFunc(v.planner.Pairs(), connectsTo(other)) || slices.ContainsFunc(other.planner.Pairs(), connectsTo(v))
}

func (v *viewer) Connect(plan *pairing.Pair) {
	if plan.IsKept() {
		plan.Link.(*pair).startResuming(time.Now())
		return
	}
	p := &pair{downloader: v, plan: plan}
	plan.Link = p
	if plan.Relay != nil {
		p.relayOffer(plan.Relay.Link.(*pair), v.swarm.uploaders[plan.Handle.Account])
		return
	}
	v.loop.lastOfferID++
	p.offerID = v.loop.lastOfferID
	offer := peerwire.Offer{Ticket: v.ticket.Ticket, Payload: encodeDescription(p.offerID)}
	if err := v.planner.SendOffer(plan, codec.Append(nil, &offer)); err != nil {
		v.loop.runAfter(tickInterval, p.closeUnconnected) // The connection has ended or is congested.
		return
	}
	v.loop.offers[p.offerID] = p
	v.driver.Recorder.AddCount(measure.SignallingMessages, 1)
	v.loop.runAfter(pairing.ConnectTimeout, p.closeUnconnected)
}

// relayOffer passes the offer and its answer through the uploader of relay.
func (p *pair) relayOffer(relay *pair, uploader *viewer) {
	loop, roundTrip := p.downloader.loop, p.downloader.driver.options.ViewerRoundTrip
	loop.runAfter(2*roundTrip, func(now time.Time) {
		if p.isClosed || relay.isClosed || uploader.swarm != p.downloader.swarm || !relay.uploader.isNeighbourOf(uploader) {
			p.closeUnconnected(now)
			return
		}
		p.acceptOffer(uploader)
		p.handleAnswer()
	})
}

// encodeDescription returns a transport's payload, which ends with offerID.
func encodeDescription(offerID uint64) []byte {
	return binary.LittleEndian.AppendUint64(make([]byte, sessionDescriptionSize-8, sessionDescriptionSize), offerID)
}

// receiveSignal runs on a goroutine of the client.
func (v *viewer) receiveSignal(signal client.Signal) {
	var offerID uint64
	if size := len(signal.Payload); size >= sessionDescriptionSize {
		offerID = binary.LittleEndian.Uint64(signal.Payload[size-8:])
	}
	v.post(func(now time.Time) { v.handleSignal(signal, offerID, now) })
}

func (v *viewer) handleSignal(signal client.Signal, offerID uint64, now time.Time) {
	p := v.loop.offers[offerID]
	switch signal.Kind { //nolint:exhaustive // The other kinds all refuse an offer.
	case client.SignalOffer:
		if p != nil && v.swarm != p.downloader.swarm {
			_ = v.client.SendSignal(signal.Peer, client.SignalDecline, nil) // Without it, the offer times out.
			return
		}
		if p != nil {
			p.acceptOffer(v)
		}
		if v.client.SendSignal(signal.Peer, client.SignalAnswer, encodeDescription(offerID)) == nil {
			v.driver.Recorder.AddCountAt(now, measure.SignallingMessages, 1)
		}
	case client.SignalAnswer:
		if p != nil {
			delete(v.loop.offers, offerID)
			p.handleAnswer()
		}
	default:
		if index := slices.IndexFunc(v.planner.Pairs(), func(plan *pairing.Pair) bool { return plan.Peer == signal.Peer }); index >= 0 {
			v.planner.Pairs()[index].Link.(*pair).closeUnconnected(now)
		}
	}
}

// handleAnswer connects the pair after the connect delay and one round trip. An
// unreachable pair is left to time out.
func (p *pair) handleAnswer() {
	v, options := p.downloader, &p.downloader.driver.options
	if !options.CanConnect(v.session.Index, p.uploader.session.Index) {
		v.unreachable = append(v.unreachable[max(len(v.unreachable)-maxUnreachable+1, 0):], p.uploader.session.Index)
		v.report.FailedPairCount++
		v.loop.runAfter(pairing.ConnectTimeout, p.closeUnconnected)
		return
	}
	v.loop.runAfter(options.ConnectDelay+options.ViewerRoundTrip, func(now time.Time) {
		if !p.isClosed {
			v.report.DirectPairCount++
			p.markConnected(now)
		}
	})
}

func (p *pair) markConnected(now time.Time) {
	peer := p.plan.Peer
	if ticket := p.uploader.ticket; ticket != nil {
		peer = ticket.Peer
	}
	p.isConnected = true
	p.downloader.planner.MarkConnected(p.plan, p.uploader.client.Handle(), peer)
	p.passCommitments(now)
}

// Activate is granted after one round trip: the workload sets no limit on upload slots.
func (v *viewer) Activate(plan *pairing.Pair) {
	p := plan.Link.(*pair)
	v.loop.runAfter(v.driver.options.ViewerRoundTrip, func(now time.Time) {
		p.isGranted = p.isGranted || p.plan == plan // The pair may have left its title meanwhile.
		p.takeSlot(now)
	})
}

func (v *viewer) Disconnect(plan *pairing.Pair) { plan.Link.(*pair).release(time.Now(), false) }

func (v *viewer) Notify(plan *pairing.Pair) func() {
	p := plan.Link.(*pair)
	return func() { v.post(p.passCommitments) }
}
