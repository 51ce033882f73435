package schedule

import (
	"cmp"
	"maps"
	"slices"

	"github.com/novellastream/chunkpay/internal/load/workload"
)

// enqueueSwitches chooses the viewers of a switch event, from title 0 on, and gives each of their titles
// a new episode. Every title uses the event's whole span, so that the time in which a swarm moves does
// not depend on the scale, which sets the number of titles.
func (s *simulation) enqueueSwitches(event *workload.Event) {
	audiences := map[int32][]int32{}
	for viewer, state := range s.states {
		if state.isWatching && state.nextTitle == noTitle {
			audiences[state.title] = append(audiences[state.title], int32(viewer))
		}
	}
	remainingCount := event.Count
	for _, title := range slices.Sorted(maps.Keys(audiences)) {
		if remainingCount == 0 {
			return
		}
		viewers := audiences[title]
		slices.SortStableFunc(viewers, func(a, b int32) int { return cmp.Compare(s.states[b].position, s.states[a].position) })
		viewers = viewers[:min(len(viewers), remainingCount)]
		for ordinal, viewer := range viewers {
			s.states[viewer].nextTitle = int32(s.TitleCount)
			delay := event.Over * workload.Seconds(ordinal) / workload.Seconds(len(viewers))
			s.enqueue(step{at: event.At + delay, kind: stepSwitch, subject: viewer})
		}
		remainingCount -= len(viewers)
		s.TitleCount++
	}
}

// switchTitle starts the next episode of viewer, unless its session has ended since the event began.
func (s *simulation) switchTitle(viewer int32) {
	state := &s.states[viewer]
	if state.isWatching {
		state.title = state.nextTitle
		s.play(Switch, viewer, 0)
	}
	state.nextTitle = noTitle
}
