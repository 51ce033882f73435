package schedule

import (
	"cmp"
	"container/heap"
	"math/rand/v2"
	"slices"

	"github.com/novellastream/chunkpay/internal/load/workload"
)

// stepKind is the type of a pending step of the audience simulation.
type stepKind uint8

const (
	stepSeek stepKind = iota
	stepExit
	stepReturn
	stepEvent
	stepSwitch
)

type step struct {
	at workload.Seconds
	// subject is a viewer index, or an event index for stepEvent.
	subject int32
	// ordinal counts the earlier steps of the same event.
	ordinal int32
	// title is the one that a stepSeek or stepExit belongs to. A switch makes such a step obsolete.
	title int32
	kind  stepKind
}

type stepQueue []step

func (q stepQueue) Len() int           { return len(q) }
func (q stepQueue) Less(i, j int) bool { return q[i].at < q[j].at }
func (q stepQueue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *stepQueue) Push(value any)    { *q = append(*q, value.(step)) }
func (q *stepQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// viewerState is what the simulation remembers of a viewer. A watching viewer
// has at most one pending stepSeek or stepExit for its title.
type viewerState struct {
	exitAt, offlineUntil workload.Seconds
	// position is where a returning viewer resumes, and while the viewer is
	// watching, its position minus the current time.
	position workload.Seconds
	title    int32
	// nextTitle is the episode that a pending stepSwitch starts, or noTitle.
	nextTitle  int32
	isWatching bool
	// isReplaced is set once a replacement has arrived, so that an exit after a
	// return does not grow the audience again.
	isReplaced bool
}

// simulation is a discrete-event simulation of the audience.
type simulation struct {
	*Schedule
	random *rand.Rand
	titles *Zipf
	queue  stepQueue
	states []viewerState
	now    workload.Seconds
	// candidates holds every watching viewer under anyTitle, and under its title
	// if a leave event names that. Entries of ended sessions are removed lazily.
	candidates    map[int32][]int32
	watchingCount int
}

const anyTitle, noTitle = -1, -2

// Build returns the schedule of a valid workload.
func Build(source *workload.Workload) *Schedule {
	s := &simulation{
		Schedule:   &Schedule{workload: source, TitleCount: source.CountTitles()},
		random:     newRandom(source.Seed, audienceStream),
		titles:     NewZipf(source.Catalog.TitleCount, source.Catalog.ZipfExponent),
		candidates: map[int32][]int32{anyTitle: nil},
	}
	viewerCount, exitCount := source.Viewers.InitialCount, 0
	for index, event := range source.Events {
		if event.Type == workload.Join {
			viewerCount += event.Count
		} else {
			exitCount += event.Count
		}
		if event.Type != workload.Fault {
			s.enqueue(step{at: event.At, kind: stepEvent, subject: int32(index)})
		}
		if event.Type == workload.Leave && event.Title != nil {
			s.candidates[int32(*event.Title)] = nil
		}
	}
	// Growing these slices by steps would allocate five times their final size.
	s.Viewers = make([]Viewer, 0, viewerCount*5/4)
	s.states = make([]viewerState, 0, cap(s.Viewers))
	s.Actions = make([]Action, 0, viewerCount*3/2+min(exitCount, viewerCount))
	for range source.Viewers.InitialCount {
		s.addViewer(Resume, anyTitle, s.drawPosition())
	}
	for len(s.queue) > 0 {
		s.runStep(heap.Pop(&s.queue).(step))
	}
	if slices.ContainsFunc(source.Events, func(event workload.Event) bool { return event.OnlineBefore > 0 }) {
		slices.SortStableFunc(s.Actions, func(a, b Action) int { return cmp.Compare(a.At, b.At) })
	}
	return s.Schedule
}

func (s *simulation) enqueue(next step) {
	if next.at < s.workload.Duration {
		heap.Push(&s.queue, next)
	}
}

func (s *simulation) emit(kind Kind, viewer int32, position workload.Seconds) {
	action := Action{At: s.now.Duration(), Viewer: viewer, Kind: kind, Position: uint32(position * workload.ChunksPerSecond)}
	if kind == Switch {
		action.Title = s.states[viewer].title
	}
	s.Actions = append(s.Actions, action)
}

func (s *simulation) drawPosition() workload.Seconds {
	return workload.Seconds(s.random.Float64()) * s.workload.Catalog.TitleDuration
}

func (s *simulation) drawTime(meanDelay workload.Seconds) workload.Seconds {
	return s.now + drawExponential(s.random, meanDelay)
}

func (s *simulation) runStep(current step) {
	s.now = current.at
	switch viewer := current.subject; current.kind {
	case stepEvent:
		s.runEvent(current)
	case stepReturn:
		s.beginSession(Return, viewer, s.states[viewer].position)
	case stepSwitch:
		s.switchTitle(viewer)
	case stepSeek:
		if s.isWatching(viewer, current.title) {
			s.play(Seek, viewer, s.drawPosition())
		}
	case stepExit:
		if s.isWatching(viewer, current.title) {
			s.exitSession(viewer)
		}
	}
}

// isWatching reports whether viewer has a session that plays title, which may be anyTitle.
func (s *simulation) isWatching(viewer, title int32) bool {
	state := &s.states[viewer]
	return state.isWatching && (title == anyTitle || title == state.title)
}

func (s *simulation) addViewer(kind Kind, title int32, position workload.Seconds) {
	if title == anyTitle {
		title = int32(s.titles.DrawRank(s.random))
	}
	viewer := int32(len(s.Viewers))
	s.Viewers = append(s.Viewers, Viewer{Index: viewer, Title: title, Initial: kind == Resume})
	s.states = append(s.states, viewerState{title: title, nextTitle: noTitle})
	s.beginSession(kind, viewer, position)
}

func (s *simulation) beginSession(kind Kind, viewer int32, position workload.Seconds) {
	s.states[viewer].isWatching = true
	s.states[viewer].exitAt = s.drawTime(s.workload.Viewers.MeanSession)
	for _, key := range []int32{anyTitle, s.states[viewer].title} {
		if list, isTracked := s.candidates[key]; isTracked {
			s.candidates[key] = append(list, viewer)
		}
	}
	s.watchingCount++
	s.PeakCount = max(s.PeakCount, s.watchingCount)
	s.play(kind, viewer, position)
}

// play moves viewer to position and enqueues its next seek or its exit.
func (s *simulation) play(kind Kind, viewer int32, position workload.Seconds) {
	s.emit(kind, viewer, position)
	state := &s.states[viewer]
	state.position = position - s.now
	exitAt := min(state.exitAt, s.workload.Catalog.TitleDuration-state.position)
	next := step{at: exitAt, kind: stepExit, subject: viewer, title: state.title}
	if rate := s.workload.Viewers.SeeksPerHour; rate > 0 {
		if seekAt := s.drawTime(workload.Seconds(3600 / rate)); seekAt < next.at {
			next.at, next.kind = seekAt, stepSeek
		}
	}
	s.enqueue(next)
}

func (s *simulation) endSession(kind Kind, viewer int32) {
	s.emit(kind, viewer, 0)
	s.states[viewer].isWatching = false
	s.watchingCount--
}

// exitSession ends the session of a viewer that leaves on its own.
func (s *simulation) exitSession(viewer int32) {
	state, viewers := &s.states[viewer], s.workload.Viewers
	kind := Leave
	if s.random.Float64() < viewers.AbruptExitFraction {
		kind = Abort
	}
	s.endSession(kind, viewer)
	state.position += s.now
	if state.position > s.workload.Catalog.TitleDuration-1 {
		state.position = 0
	}
	if kind == Abort && s.random.Float64() < viewers.ReturnFraction {
		s.enqueue(step{at: s.drawTime(viewers.MeanReturn), kind: stepReturn, subject: viewer})
	}
	if !state.isReplaced {
		state.isReplaced = true
		s.addViewer(Arrive, anyTitle, 0)
	}
}

// runEvent performs one arrival or exit of a join or leave event, which are
// evenly spaced, or all of another event.
func (s *simulation) runEvent(current step) {
	event := &s.workload.Events[current.subject]
	title := int32(anyTitle)
	if event.Title != nil {
		title = int32(*event.Title)
	}
	switch event.Type {
	case workload.Join:
		if event.OnlineBefore > 0 {
			s.Actions = append(s.Actions, Action{At: (s.now - event.OnlineBefore).Duration(), Viewer: int32(len(s.Viewers)), Kind: Prepare})
		}
		s.addViewer(Arrive, title, 0)
	case workload.Leave:
		if viewer, isFound := s.drawWatchingViewer(title); isFound {
			s.endSession(Leave, viewer)
		}
	case workload.Switch:
		s.enqueueSwitches(event)
		return
	default:
		s.disconnectViewers(event)
		return
	}
	if current.ordinal++; int(current.ordinal) < event.Count {
		current.at = event.At + event.Over*workload.Seconds(current.ordinal)/workload.Seconds(event.Count)
		s.enqueue(current)
	}
}

func (s *simulation) disconnectViewers(event *workload.Event) {
	remainingCount := event.Count
	for _, viewer := range s.random.Perm(len(s.states)) {
		if state := &s.states[viewer]; remainingCount > 0 && state.isWatching && state.offlineUntil <= s.now {
			remainingCount--
			state.offlineUntil = s.now + event.For
			s.Actions = append(s.Actions, Action{At: s.now.Duration(), For: event.For.Duration(), Viewer: int32(viewer), Kind: Disconnect})
		}
	}
}

// drawWatchingViewer removes random candidates of title until one is watching.
func (s *simulation) drawWatchingViewer(title int32) (viewer int32, isFound bool) {
	list := s.candidates[title]
	for len(list) > 0 && !isFound {
		index, last := s.random.IntN(len(list)), len(list)-1
		viewer, list[index], list = list[index], list[last], list[:last]
		isFound = s.isWatching(viewer, title)
	}
	s.candidates[title] = list
	return viewer, isFound
}
