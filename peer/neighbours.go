package peer

import (
	"cmp"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/viewer/pairing"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/protocol"
)

// An uploader introduces its other neighbours to a downloader that has funded their pair,
// and relays that downloader's sealed offers to them.

const (
	// One neighbour may cause neighbourRequestRate public-key operations or introductions a
	// second, after a burst of neighbourRequestBurst. Further requests are ignored.
	neighbourRequestRate, neighbourRequestBurst = 2, 16
	// maxRelayedOffers limits the unanswered offers that were passed to one neighbour.
	maxRelayedOffers = neighbourRequestBurst
)

// neighbour is what a Peer knows of the remote end of a pair, in either direction.
type neighbour struct {
	// status arrived at statusAt, which is zero before the first.
	status   peerwire.Status
	statusAt time.Time
	// ticket is the last that was verified, or nil.
	ticket *protocol.Ticket
	// reachability is the last that was claimed, and proximity is by the last ticket.
	reachability protocol.Reachability
	proximity    protocol.Proximity
	// preference and tradedCountAtSlot are from the time at which a downloader took its slot.
	preference        preference
	tradedCountAtSlot int
	// recordedBytes is the upload that recordUploadLocked has counted.
	recordedBytes int64
	// tradedCount is the number of paid chunks. A neighbour with none is not introduced, so an
	// account cannot attract offers through pairs that cost it nothing.
	tradedCount int
	limiter     *rate.Limiter
	// relayedOffers were passed to this neighbour, oldest first.
	relayedOffers []relayedOffer
}

type relayedOffer struct {
	id        peerwire.Nonce
	origin    *pair
	relayedAt time.Time
}

// listNeighboursLocked returns the pairs that are connected and not ending.
func (p *Peer) listNeighboursLocked() iter.Seq[*pair] {
	return func(yield func(*pair) bool) {
		for _, s := range p.downloader.sources {
			if s.isConnected() && !yield(&s.pair) {
				return
			}
		}
		for _, s := range slices.Concat(p.uploader.sinks, p.uploader.standbySinks) {
			if s.isConnected() && !yield(&s.pair) {
				return
			}
		}
	}
}

// sendStatusLocked sends the Peer's last announcement, as of now.
func (r *pair) sendStatusLocked(now time.Time) {
	p, announced := r.peer, &r.peer.announcer.announced
	status := peerwire.Status{
		Ticket: p.credentials.ticket.Ticket, Peer: p.credentials.ticket.Peer, Track: announced.Rendition,
		Position: announced.Position, ChunksPerMinute: announced.ChunksPerMinute,
		HeldBehind: announced.HeldBehind, HeldAhead: announced.HeldAhead, SpareKbps: announced.SpareKbps, Transports: announced.Transports,
		Reachability: announced.Reachability, ReclaimableKbps: announced.ReclaimableKbps,
	}
	if p.handedOver {
		status.Transports = 0 // It accepts no offer, so its neighbours must not introduce it.
	}
	if announcedAt := p.announcer.announcedAt; !announcedAt.IsZero() {
		status = status.Extrapolate(now.Sub(announcedAt))
	}
	r.sendLocked(&status)
}

func (p *Peer) broadcastStatusLocked(now time.Time) {
	for r := range p.listNeighboursLocked() {
		r.sendStatusLocked(now)
	}
}

func (r *pair) recordStatusLocked(status *peerwire.Status, now time.Time) {
	r.status, r.statusAt, r.reachability = *status, now, status.Reachability
	ticket := status.Ticket
	if (r.ticket == nil || ticket != *r.ticket) && r.limiter.AllowN(now, 1) && r.peer.credentials.verifyTicketLocked(&ticket, r.account, now) == nil {
		r.setTicketLocked(&ticket)
	}
}

// convertStatusLocked returns the uploader that status describes, as the tracker would.
func (p *Peer) convertStatusLocked(status *peerwire.Status, proximity protocol.Proximity, now time.Time) client.Candidate {
	candidate := client.Candidate{
		Position: status.Position, SpareKbps: status.ComputeSpareKbps(p.getReachabilityLocked(now), proximity), Transports: status.Transports,
		HoldsNext: status.HoldsNext(p.cache.describeNeedLocked()), Reachability: status.Reachability, Proximity: proximity,
	}
	candidate.Handle.Account = status.Ticket.Account
	return candidate
}

// introduction is a neighbour that can serve a downloader.
type introduction struct {
	status peerwire.Status
	// spareKbps is what the neighbour has for the downloader, and weight that of their route.
	spareKbps uint32
	weight    float64
}

// buildIntroductionLocked reports whether the neighbour r can serve need, which is that of s.
func (s *sink) buildIntroductionLocked(r *pair, need peerwire.FindNeighbours, now time.Time) (built introduction, canServe bool) {
	status := r.status.Extrapolate(now.Sub(r.statusAt))
	if r.tradedCount == 0 || r.account == s.account || !r.hasValidTicketLocked(now) || status.Track != need.Track ||
		status.Transports == 0 || !status.HoldsNext(need) || checkPolicies(&r.ticket.Locality, &s.ticket.Locality) != nil {
		return built, false
	}
	status.Ticket, status.Peer, status.SpareKbps = *r.ticket, 0, r.limitClaim(status.SpareKbps)
	status.ReclaimableKbps = uint16(r.limitClaim(uint32(status.ReclaimableKbps)))
	proximity := r.ticket.Locality.MeasureProximity(&s.ticket.Locality)
	built = introduction{status, status.ComputeSpareKbps(s.reachability, proximity), protocol.WeighRoute(status.Reachability, s.reachability, proximity)}
	return built, built.spareKbps > 0 && built.weight > 0
}

// introduceNeighboursLocked answers with a sample of the neighbours that can serve need, by preference near ones.
func (s *sink) introduceNeighboursLocked(need peerwire.FindNeighbours, now time.Time) {
	if !s.limiter.AllowN(now, 1) {
		return
	}
	var found []introduction
	if s.relayBudget > 0 && s.canServeTrackLocked(need.Track, now) {
		for r := range s.peer.listNeighboursLocked() {
			if built, canServe := s.buildIntroductionLocked(r, need, now); canServe {
				found = append(found, built)
			}
		}
	}
	rand.Shuffle(len(found), func(a, b int) { found[a], found[b] = found[b], found[a] })
	// Saturated neighbours only fill the reply.
	slices.SortStableFunc(found, func(a, b introduction) int {
		return cmp.Or(cmp.Compare(min(b.spareKbps, usefulSpareKbps), min(a.spareKbps, usefulSpareKbps)), cmp.Compare(b.weight, a.weight))
	})
	var reply peerwire.Neighbours
	for _, built := range found[:min(len(found), pairing.MaxIntroductions)] {
		reply.Statuses = append(reply.Statuses, built.status)
	}
	s.sendLocked(&reply)
}

// addIntroductionsLocked passes a reply to the planner. A ticket is verified only if its
// holder is chosen.
func (s *source) addIntroductionsLocked(reply *peerwire.Neighbours, now time.Time) {
	p, own := s.peer, s.peer.credentials.getLocality()
	var candidates []pairing.Candidate
	for _, status := range reply.Statuses {
		if status.Track == s.track && checkPolicies(&status.Ticket.Locality, own) == nil {
			candidate := p.convertStatusLocked(&status, own.MeasureProximity(&status.Ticket.Locality), now)
			candidate.SpareKbps = s.limitClaim(candidate.SpareKbps)
			candidates = append(candidates, pairing.Candidate{Candidate: candidate, Ticket: &status.Ticket})
		}
	}
	p.downloader.planner.AddIntroductions(s.plan, candidates, now)
}

// relayOfferLocked passes the downloader's offer to the neighbour that it names.
func (s *sink) relayOfferLocked(offer *peerwire.SealedOffer, now time.Time) error {
	if s.relayBudget == 0 {
		return fmt.Errorf("%w: more than %d offers to relay for each commitment", peerwire.ErrViolation, pairing.OffersPerCommitment)
	}
	s.relayBudget--
	for r := range s.peer.listNeighboursLocked() {
		r.relayedOffers = slices.DeleteFunc(r.relayedOffers, func(old relayedOffer) bool { return now.Sub(old.relayedAt) > pairing.ConnectTimeout })
		// Half the outbox stays free, so that others' offers cannot end the pair.
		if r.tradedCount > 0 && r.ticket != nil && r.ticket.Key == offer.Receiver && offer.Sender == s.ticket.Key &&
			len(r.relayedOffers) < maxRelayedOffers && len(r.outbox) < maxOutboxSize/2 {
			r.relayedOffers = append(r.relayedOffers, relayedOffer{offer.Nonce, &s.pair, now})
			r.sendLocked(offer)
			return nil
		}
	}
	s.sendLocked(&peerwire.SealedAnswer{OfferID: offer.Nonce})
	return nil
}

// routeAnswerLocked passes an answer on to the origin of its offer, which may be this Peer.
func (r *pair) routeAnswerLocked(answer *peerwire.SealedAnswer) {
	if index := slices.IndexFunc(r.relayedOffers, func(offer relayedOffer) bool { return offer.id == answer.OfferID }); index >= 0 {
		if origin := r.relayedOffers[index].origin; origin.isConnected() && len(origin.outbox) < maxOutboxSize/2 {
			origin.sendLocked(answer)
		}
		r.relayedOffers = slices.Delete(r.relayedOffers, index, index+1)
		return
	}
	for _, s := range r.peer.downloader.sources {
		if s.relay == r && s.offerID == answer.OfferID {
			s.openAnswerLocked(answer)
		}
	}
}
