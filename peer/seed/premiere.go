package seed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// premiereInterval is the time between two reads of the list.
	premiereInterval = 10 * time.Minute
	// Fetches begin at random within maxPlacementSpread, and within three quarters of the
	// time to the release, so that they make no peak of their own.
	maxPlacementSpread = 2 * time.Hour
	// premiereRetention is how long after its release a premiere is not replaced.
	premiereRetention = 15 * time.Minute
	// MaxPremiereLead is the longest time before its release at which a premiere is fetched.
	MaxPremiereLead = 24 * time.Hour
	// MaxPremiereChunks limits what a device fetches of one premiere.
	MaxPremiereChunks = 1024
	// MaxPremiereCount limits the entries of the list.
	MaxPremiereCount = 64
)

// Premiere asks seeders to fetch the opening of a title before its release. The title
// must be encrypted, with a key that is withheld until then.
type Premiere struct {
	Title     string    `json:"title"`
	ReleaseAt time.Time `json:"release_at"`
	// Track and ChunkCount select the chunks, from index 0.
	Track      uint16 `json:"track"`
	ChunkCount uint32 `json:"chunk_count"`
	// Share is the fraction of seeders that fetch them.
	Share float64 `json:"share"`
}

// premiereState belongs to the goroutine of runSeeding.
type premiereState struct {
	nextReadAt time.Time
	// readRetryDelay is the delay before nextReadAt during an outage, or 0.
	readRetryDelay time.Duration
	// pending holds the premieres that this device was sampled for and has not fetched.
	pending []pendingPremiere
	// listed holds the entries of the last read that were within MaxPremiereLead. Only a changed one is fetched again.
	listed map[string]Premiere
	// draws holds one random number for each title, so that a changed Share selects that fraction of seeders in total.
	draws map[string]float64
}

type pendingPremiere struct {
	Premiere
	fetchAt time.Time
	// retryDelay is the delay before fetchAt if an attempt has failed, or 0.
	retryDelay time.Duration
}

// errNoTicket ends the attempts at a premiere whose title the login may not have.
var errNoTicket = errors.New("the gateway has refused the title")

// placePremieres fetches the next premiere, once the device has a slot for it.
func (s *Seeder) placePremieres(ctx context.Context, state *premiereState) {
	s.mutex.Lock()
	canSeed := s.settings.canSeed()
	s.mutex.Unlock()
	if s.config.ListPremieres == nil || !canSeed {
		return
	}
	if !time.Now().Before(state.nextReadAt) {
		s.selectPremieres(ctx, state)
	}
	state.pending = slices.DeleteFunc(state.pending, func(premiere pendingPremiere) bool { return time.Now().After(premiere.ReleaseAt) })
	dueIndex := slices.IndexFunc(state.pending, func(premiere pendingPremiere) bool { return !time.Now().Before(premiere.fetchAt) })
	if dueIndex < 0 {
		return
	}
	premiere := state.pending[dueIndex]
	s.mutex.Lock()
	slot, replaced := s.findSlotLocked(math.Inf(1), time.Now())
	// An earlier process may have fetched some of it.
	h := s.findHoldingLocked(premiere.Title)
	if h != nil {
		slot, replaced = h.slot, h
	}
	count := min(premiere.ChunkCount, MaxPremiereChunks, uint32(max(s.countFreeBytesLocked(replaced), 0)/manifest.ChunkSize))
	// The list is not signed, so it gets no more than the tracker does. A budget that is too small for a useful range grows first.
	if affordableCount := uint32(max(s.budget.getAvailable(time.Now()), 0) / manifest.ChunkSize); affordableCount >= minAnnouncedLength {
		count = min(count, affordableCount)
	} else if affordableCount < count {
		count = 0
	}
	if h != nil {
		h.maxSize = max(h.maxSize, int64(count)*manifest.ChunkSize)
		s.applySettingsLocked()
	}
	s.mutex.Unlock()
	if slot == noSlot || count == 0 {
		return
	}
	state.pending = slices.Delete(state.pending, dueIndex, dueIndex+1)
	var err error
	if h == nil {
		h, err = s.replaceHolding(ctx, slot, replaced, premiere.Title, int64(count)*manifest.ChunkSize)
	}
	if err == nil {
		err = s.fetchPremiere(ctx, h, premiere.Premiere, count)
	}
	if err != nil && ctx.Err() == nil {
		s.logger.Warn("a premiere was not fetched", "title", premiere.Title, "error", err)
	}
	if err != nil && !errors.Is(err, errNoTicket) {
		premiere.retryDelay = min(max(2*premiere.retryDelay, tickInterval), premiereInterval)
		premiere.fetchAt = time.Now().Add(premiere.retryDelay)
		state.pending = append(state.pending, premiere)
	}
}

// fetchPremiere fetches count chunks into h, if the login may have the title.
func (s *Seeder) fetchPremiere(ctx context.Context, h *holding, premiere Premiere, count uint32) error {
	first := manifest.ChunkID{Track: premiere.Track}
	ticketCtx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if err := h.peer.WaitForTicket(ticketCtx, first); err != nil {
		// A gateway that has refused the announcement refuses the ticket for the lack of one. Any other cause may end.
		if refusal := h.peer.Client().TicketRefusal(); refusal != nil && (refusal.Reason == protocol.CodeInvalidArgument || refusal.Reason == protocol.CodeForbidden) {
			err = fmt.Errorf("%w: %w", errNoTicket, err)
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if ctx.Err() == nil && h.peer.Statistics().CacheBytes == 0 {
			s.closeHoldingLocked(h)
		}
		return err
	}
	return s.fetchRange(ctx, h, peer.Range{First: first, Count: count}, premiere.ReleaseAt.Add(premiereRetention))
}

func (s *Seeder) selectPremieres(ctx context.Context, state *premiereState) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	premieres, err := s.config.ListPremieres(ctx)
	if err != nil {
		state.readRetryDelay = min(max(2*state.readRetryDelay, minRequestInterval), premiereInterval)
	} else {
		state.readRetryDelay = 0
	}
	state.nextReadAt = time.Now().Add(cmp.Or(state.readRetryDelay, premiereInterval))
	if err != nil {
		s.logger.Debug("the premieres were not read", "error", err)
		return
	}
	listed := map[string]Premiere{}
	for _, premiere := range premieres[:min(len(premieres), MaxPremiereCount)] {
		if _, isRepeated := listed[premiere.Title]; !isRepeated && time.Until(premiere.ReleaseAt) <= MaxPremiereLead {
			premiere.ReleaseAt = premiere.ReleaseAt.UTC() // It makes equal times comparable with ==.
			listed[premiere.Title] = premiere
		}
	}
	state.pending = slices.DeleteFunc(state.pending, func(pending pendingPremiere) bool { return listed[pending.Title] != pending.Premiere })
	for title, premiere := range listed {
		s.retainPremiere(premiere)
		if _, isDrawn := state.draws[title]; !isDrawn {
			state.draws[title] = rand.Float64()
		}
		if premiere != state.listed[title] && state.draws[title] < premiere.Share {
			delay := rand.Float64() * float64(min(time.Until(premiere.ReleaseAt)/4*3, maxPlacementSpread))
			state.pending = append(state.pending, pendingPremiere{Premiere: premiere, fetchAt: time.Now().Add(time.Duration(delay))})
		}
	}
	state.listed = listed
}

// retainPremiere keeps what the device already holds of premiere, for an earlier entry or from an earlier process.
func (s *Seeder) retainPremiere(premiere Premiere) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if h, until := s.findHoldingLocked(premiere.Title), premiere.ReleaseAt.Add(premiereRetention); h != nil && until.After(h.keptUntil) {
		h.keptUntil = until
	}
}

// findHoldingLocked returns the seeded range of title, or nil.
func (s *Seeder) findHoldingLocked(title string) *holding {
	for _, h := range s.holdings {
		if h.slot != noSlot && !h.isClosing() && h.peer.Title().Name() == title {
			return h
		}
	}
	return nil
}
