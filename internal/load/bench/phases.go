package bench

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/viewer/loadhooks"
)

// phaseSpreader spreads the periodic frames of the initial viewers, who pair together,
// evenly over one period. journal/decisions/generator-cost.md has the designs that did not.
type phaseSpreader struct {
	viewers   []*viewer
	start     time.Time
	isStopped atomic.Bool
}

// startPhaseSpreading makes each viewer send its deferred work at its own phase of each
// period, until stop. That also spreads the deadlines of the redemptions.
func startPhaseSpreading(viewers []*viewer) *phaseSpreader {
	s := &phaseSpreader{viewers: slices.Clone(viewers), start: time.Now()}
	// The first viewers have the highest Zipf ranks, and so the most redemptions.
	rand.Shuffle(len(viewers), func(a, b int) { s.viewers[a], s.viewers[b] = s.viewers[b], s.viewers[a] })
	for index, v := range s.viewers {
		v.post(func(now time.Time) { s.forceFrames(v, s.findNextPhase(index, now).Sub(now)) })
	}
	return s
}

// findNextPhase returns the first time from now at which the viewer at index should send.
func (s *phaseSpreader) findNextPhase(index int, now time.Time) time.Time {
	at := s.start.Add(client.ExchangeInterval * time.Duration(index+1) / time.Duration(len(s.viewers)))
	for at.Before(now) {
		at = at.Add(client.ExchangeInterval)
	}
	return at
}

func (s *phaseSpreader) forceFrames(v *viewer, delay time.Duration) {
	v.loop.runAfter(delay, func(now time.Time) {
		if !s.isStopped.Load() {
			loadhooks.AdvanceExchange(v.client, now)
			s.forceFrames(v, client.ExchangeInterval)
		}
	})
}

// alignNextFrames restores the phases once pairing is over, since each of its frames has
// started a new period. A frame that a viewer sends earlier does so too, as in the steady state.
func (s *phaseSpreader) alignNextFrames() {
	for index, v := range s.viewers {
		loadhooks.AdvanceExchange(v.client, s.findNextPhase(index, time.Now()))
	}
}

func (s *phaseSpreader) stop() { s.isStopped.Store(true) }
