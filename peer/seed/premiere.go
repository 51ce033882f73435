package seed

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/peer"
)

// PremieresPath is the list of premieres, as a JSON array, in the origin's directory of titles.
const PremieresPath = "premieres.json"

const (
	maxPremieresSize = 64 << 10
	// premiereInterval is the time between two reads of the list.
	premiereInterval = 10 * time.Minute
	// premiereRetention is how long after its release a premiere is not replaced.
	premiereRetention = 15 * time.Minute
	// MaxPremiereLead is the longest time before its release at which a premiere is fetched.
	MaxPremiereLead = 24 * time.Hour
	// MaxPremiereChunks limits what a device fetches of one premiere.
	MaxPremiereChunks = 1024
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

// ReadPremieres reads the list from origin, whose root is the directory of titles.
// An absent list is empty.
func ReadPremieres(ctx context.Context, origin manifest.Source) (premieres []Premiere, err error) {
	buffer := make([]byte, maxPremieresSize)
	size, err := origin.ReadRange(ctx, PremieresPath, 0, buffer)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err == nil {
		err = json.Unmarshal(buffer[:size], &premieres)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s, of at most %d bytes: %w", PremieresPath, maxPremieresSize, err)
	}
	return premieres, nil
}

// premiereState belongs to the goroutine of runSeeding.
type premiereState struct {
	readAt time.Time
	// pending holds the premieres that this device was drawn for and has not fetched.
	pending []Premiere
	// drawn holds the titles for which the draw was made, which bounds each to one fetch.
	drawn []string
}

// placePremieres fetches the next premiere, once the device has a slot for it.
func (s *Seeder) placePremieres(ctx context.Context, state *premiereState) {
	s.mutex.Lock()
	canSeed := s.settings.canSeed()
	s.mutex.Unlock()
	if s.config.ListPremieres == nil || !canSeed {
		return
	}
	if time.Since(state.readAt) >= premiereInterval {
		s.drawPremieres(ctx, state)
	}
	state.pending = slices.DeleteFunc(state.pending, func(premiere Premiere) bool { return time.Now().After(premiere.ReleaseAt) })
	if len(state.pending) == 0 {
		return
	}
	premiere := state.pending[0]
	s.mutex.Lock()
	slot, replaced := s.findSlotLocked(math.Inf(1), time.Now())
	if index := slices.IndexFunc(s.holdings, func(h *holding) bool { return h.slot != noSlot && h.peer.Title().Name() == premiere.Title }); index >= 0 {
		slot, replaced = s.holdings[index].slot, s.holdings[index] // An earlier process has fetched it into that Store.
	}
	count := min(premiere.ChunkCount, MaxPremiereChunks, uint32(max(s.countFreeBytesLocked(replaced), 0)/manifest.ChunkSize))
	s.mutex.Unlock()
	if slot == noSlot || count == 0 {
		return
	}
	state.pending = state.pending[1:]
	h, err := s.replaceHolding(ctx, slot, replaced, premiere.Title, int64(count)*manifest.ChunkSize)
	if err == nil {
		_, err = s.fetchRange(ctx, h, peer.Range{First: manifest.ChunkID{Track: premiere.Track}, Count: count}, premiere.ReleaseAt.Add(premiereRetention))
	}
	if err != nil && ctx.Err() == nil {
		s.logger.Warn("a premiere was not fetched", "title", premiere.Title, "error", err)
	}
}

func (s *Seeder) drawPremieres(ctx context.Context, state *premiereState) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	state.readAt = time.Now()
	premieres, err := s.config.ListPremieres(ctx)
	if err != nil {
		s.logger.Debug("the premieres were not read", "error", err)
	}
	for _, premiere := range premieres {
		if time.Until(premiere.ReleaseAt) <= MaxPremiereLead && !slices.Contains(state.drawn, premiere.Title) {
			state.drawn = append(state.drawn, premiere.Title)
			if rand.Float64() < premiere.Share {
				state.pending = append(state.pending, premiere)
			}
		}
	}
}
