package bench

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/schedule"
	"github.com/novellastream/chunkpay/internal/viewer/pairing"
)

const (
	// stepInterval is the period at which the loop wakes. Posting wakes nothing, so
	// an event waits for half of this on average.
	stepInterval = 5 * time.Millisecond
	// tickInterval is the period at which each viewer pays and replaces pairs.
	tickInterval = 500 * time.Millisecond
	stepsPerTick = int(tickInterval / stepInterval)
)

// eventLoop runs posted events, and the ticks of the viewers, on one goroutine.
// journal/decisions/load-generator.md compares it with a timer for each viewer.
type eventLoop struct {
	recorder *measure.Recorder
	stopping chan struct{}
	stopped  chan struct{}
	// lag is how late the last step ended, as a time.Duration.
	lag atomic.Int64

	mutex  sync.Mutex
	events []func(now time.Time)

	// The loop's goroutine owns the remaining fields.
	swarms map[string]*swarm
	// wheel holds the viewers whose tick is due at each step.
	wheel [stepsPerTick][]*viewer
	// initialViewers wait for WaitReady, so that their first pairs are drawn from a full swarm.
	initialViewers []*viewer
	// offers holds the pairs that wait for an answer, by the ID in their payload.
	offers      map[uint64]*pair
	lastOfferID uint64
	isEnded     bool
	// delayed holds the events of runAfter, by the step in which they are due.
	delayed     map[int64][]func(now time.Time)
	currentStep int64
	// introductions is reused by each reply of a neighbour.
	introductions []pairing.Candidate
	counts        stepCounts
}

func startEventLoop(recorder *measure.Recorder) *eventLoop {
	l := &eventLoop{
		recorder: recorder, stopping: make(chan struct{}), stopped: make(chan struct{}),
		swarms: map[string]*swarm{}, offers: map[uint64]*pair{}, delayed: map[int64][]func(time.Time){},
	}
	go l.run()
	return l
}

// getSwarm returns the swarm with name, which it creates if there is none.
func (l *eventLoop) getSwarm(name string) *swarm {
	if l.swarms[name] == nil {
		l.swarms[name] = newSwarm(name)
	}
	return l.swarms[name]
}

// addViewer puts a new viewer in its swarm.
func (l *eventLoop) addViewer(added *viewer, now time.Time) {
	added.swarm = l.getSwarm(added.swarmName)
	if added.session.Kind == schedule.Resume {
		l.initialViewers = append(l.initialViewers, added)
	} else {
		added.beginPairing(now)
	}
}

// post has the loop run event, after all events that were posted before.
func (l *eventLoop) post(event func(now time.Time)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.events = append(l.events, event)
}

// runAfter has the loop run event after delay, rounded up to a step. With a delay of 0,
// event runs at the end of the current step. Only the loop's goroutine calls it.
func (l *eventLoop) runAfter(delay time.Duration, event func(now time.Time)) {
	step := l.currentStep + int64((delay+stepInterval-1)/stepInterval)
	l.delayed[step] = append(l.delayed[step], event)
}

// runDelayed runs the current step's events, and those that they add to it.
func (l *eventLoop) runDelayed() {
	for events := l.delayed[l.currentStep]; events != nil; events = l.delayed[l.currentStep] {
		delete(l.delayed, l.currentStep)
		for _, event := range events {
			event(time.Now())
		}
	}
	l.currentStep++
}

// call is post, and waits until event has run or the loop has stopped.
func (l *eventLoop) call(event func(now time.Time)) {
	done := make(chan struct{})
	l.post(func(now time.Time) { event(now); close(done) })
	select {
	case <-done:
	case <-l.stopped:
	}
}

func (l *eventLoop) stop() {
	close(l.stopping)
	<-l.stopped
}

// run never skips a step: after a delay, it catches up.
func (l *eventLoop) run() {
	defer close(l.stopped)
	var events []func(time.Time)
	for step, dueAt := 0, time.Now(); ; step, dueAt = (step+1)%stepsPerTick, dueAt.Add(stepInterval) {
		time.Sleep(time.Until(dueAt))
		select {
		case <-l.stopping:
			return
		default:
		}
		l.mutex.Lock()
		events, l.events = l.events, events[:0]
		l.mutex.Unlock()
		for _, event := range events {
			event(time.Now())
		}
		clear(events)

		l.wheel[step] = l.tickViewers(l.wheel[step], time.Now())
		l.runDelayed()
		lag := time.Since(dueAt)
		l.lag.Store(int64(lag))
		l.recorder.AddSample(dueAt, measure.GeneratorLag, lag)
	}
}
