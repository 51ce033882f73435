package conn

import (
	"errors"
	"net"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/novellastream/chunkpay/internal/base/sys/prefetch"
	"github.com/novellastream/chunkpay/internal/base/sys/timerslack"
	"github.com/novellastream/chunkpay/internal/gateway/hub"
	"github.com/novellastream/chunkpay/internal/gateway/locality"
	"github.com/novellastream/chunkpay/internal/gateway/tlsrecord"
	"github.com/novellastream/chunkpay/internal/rpc/pacing"
	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// maxEventsPerPoll bounds the time for which one pass holds the hub's mutex.
	maxEventsPerPoll = 2048
	// maxDeferredEvents bounds the work that moves to the end of a window, where it
	// delays the requests.
	maxDeferredEvents = 64
	// maxReadSize is the most that one connection is read in a tick. It fits a
	// full frame with its headers.
	maxReadSize = protocol.MaxFrameSize + 1024
	// tickLead is how long before a multiple of the tick, in wall time, the loop runs.
	// Its requests then join the batch window that ends there.
	tickLead = 3 * time.Millisecond
	// overdueTickDivisor shortens the tick while a broker's reply is late. Waiting for a
	// whole tick would cost the viewer's next request a batch window.
	overdueTickDivisor = 5
	// maxIdleViewerCount is the number of viewers above which the loop ticks even without
	// traffic. To begin a wait for events, the kernel visits every socket of the poller.
	maxIdleViewerCount = 256
)

// loopDriver is the I/O layer for Linux: one goroutine serves all established
// connections, and reports the readiness of handshakes and of those to brokers, from an
// epoll instance that the Go runtime does not watch.
//
// While there is traffic, it polls once per tick instead of waiting for events.
// Waking an idle core costs several times more than handling a frame, so this way
// one wake-up, and one batch per shard, serve all the frames of a tick. Under load,
// a pacing.PollSchedule replaces the tick. With no traffic
// it waits for an event and reacts at once. See journal/decisions/gateway-io.md and
// journal/decisions/gateway-cache-misses.md.
type loopDriver struct {
	hub     *hub.Hub
	tick    time.Duration
	router  *router.Router
	poller  *poller
	sleeper *timerslack.Sleeper
	// polledSockets maps a file descriptor to its *polledSocket.
	polledSockets sync.Map
	// Only the loop uses schedule and deferredEvents, which wait for the next pacing.PollAll.
	schedule       pacing.PollSchedule
	deferredEvents []unix.EpollEvent
	// stopped is closed when the loop has ended.
	stopped chan struct{}

	// The hub's mutex guards the remaining fields.

	// streams is indexed by file descriptor.
	streams []*loopStream
	// blocked is true while the loop needs an event to run again.
	blocked bool
	scratch hub.WebSocketScratch
	// input fits a partial record and a read.
	input [tlsrecord.MaxRecordSize + maxReadSize]byte
	// records is reused between writes.
	records []byte
}

func newLoopDriver(h *hub.Hub, tick time.Duration) (driver, error) {
	d := &loopDriver{hub: h, tick: tick, stopped: make(chan struct{})}
	var err error
	if d.poller, err = newPoller(); err != nil {
		return nil, err
	}
	if d.sleeper, err = timerslack.NewSleeper(); err != nil {
		return nil, errors.Join(err, d.poller.close())
	}
	return d, nil
}

func (d *loopDriver) start(brokers *router.Router, expectsJoiners func() bool) {
	d.router, d.schedule = brokers, brokers.NewPollSchedule()
	go d.runLoop(expectsJoiners)
}

func (d *loopDriver) stop() {
	<-d.stopped
	_, _ = d.poller.close(), d.sleeper.Close()
}

func (d *loopDriver) scheduleFlush() {
	if d.blocked {
		d.blocked = false
		d.poller.wake()
	}
}

func (d *loopDriver) attach(connection *tlsrecord.Conn, accepted upgrade) {
	socket := findSocket(connection)
	s := &loopStream{driver: d, listener: socket.listener, anonymousSocket: socket}
	var err error
	operation := unix.EPOLL_CTL_ADD
	if polled, isPolled := socket.Conn.(*polledSocket); !isPolled {
		s.fd, err = duplicateSocket(socket.Conn.(*net.TCPConn))
	} else if s.fd, err = polled.detach(); polled.isWatched {
		// This repeats an event that the handshake has not used.
		operation = unix.EPOLL_CTL_MOD
	}
	if err != nil {
		socket.Close()
		return
	}
	// s.fd keeps the socket open, and takes over its slot.
	if _ = socket.Conn.Close(); socket.slotReleased.Swap(true) {
		// An eviction has released the slot.
		_ = unix.Close(s.fd)
		return
	}
	// After a crash, the kernel would repeat the FINs of all sockets together for minutes, and each burst would form a queue.
	setResetOnClose(s.fd, true)
	data, records := connection.Detach(&s.session)
	d.hub.Update(func() {
		if s.fd >= len(d.streams) {
			d.streams = append(d.streams, make([]*loopStream, s.fd+1-len(d.streams))...)
		}
		d.streams[s.fd] = s
		s.webSocket.Attach(d.hub, &d.scratch, s, socket.isFromProxy)
		s.webSocket.SetLocality(locality.NewLookup(socket.viewerAddress))
		removeViewer := func() { s.webSocket.Disconnect(hub.CauseDisconnected) }
		if !socket.setCloseHandler(func() { d.hub.Update(removeViewer) }) ||
			!s.webSocket.IsClosed() && d.poller.watchSocket(operation, s.fd, streamEvents) != nil {
			removeViewer()
		}
		accepted.startWebSocket(&s.webSocket)
		s.webSocket.ReceiveBytes(data)
		s.receiveRecords(records)
	})
}

func (d *loopDriver) runLoop(expectsJoiners func() bool) {
	defer close(d.stopped)
	buffer := make([]unix.EpollEvent, maxEventsPerPoll)
	for events, poll, endsWindow := buffer[:0], pacing.PollAll, false; ; {
		hasHandshakes := d.handleEvents(d.selectEvents(events, poll))
		// The router's goroutines first read the replies, since a tracker's can lead to an
		// Open that must not miss this window. They then write the requests.
		yieldToGoroutines()
		d.router.FlushWith(router.FlushOptions{EndsWindow: endsWindow, AwaitsSearch: hasHandshakes || d.hub.AwaitsFirstSearch()})
		yieldToGoroutines()
		backlog := d.router.InspectBacklog()

		d.hub.Lock()
		idle := len(events)+len(d.deferredEvents) == 0 && !backlog.Unanswered && !d.hub.HasOutput() && d.hub.CountViewers() <= maxIdleViewerCount
		closed := d.hub.IsClosed()
		state := pacing.PollState{HoldsRequests: backlog.Held, LongestWait: backlog.LongestWait}
		d.blocked = idle && !closed
		d.hub.FlushOutput()
		d.hub.Unlock()

		previous := poll
		switch poll, endsWindow = pacing.PollAll, false; {
		case closed:
			return
		case idle:
			events = d.waitForEvents(buffer)
		case len(events) == len(buffer):
			events = d.poller.pollEvents(buffer)
		case backlog.Paced:
			var delay time.Duration
			state.Windows = d.router.GetWindows()
			state.IsInSlowLane = !backlog.NeedsNextWindow && !expectsJoiners()
			poll, delay = d.schedule.PlanPoll(time.Now(), previous, state)
			events, endsWindow = d.pollAfter(buffer, delay), poll == pacing.PollAll
		case backlog.LongestWait > d.tick/2:
			events = d.pollOnTick(buffer, d.tick/overdueTickDivisor, d.tick)
		case backlog.Urgent:
			// A round usually ends three fifths of a tick after the requests have left.
			events = d.pollOnTick(buffer, d.tick, d.tick*3/5-backlog.LongestWait)
		default:
			events = d.pollOnTick(buffer, d.tick, d.tick)
		}
	}
}

// yieldToGoroutines lets the runnable goroutines of one thread run first. It yields twice,
// because one scheduling decision in 61 prefers a goroutine that has yielded.
func yieldToGoroutines() {
	runtime.Gosched()
	runtime.Gosched()
}

// selectEvents returns the events to handle now, which are valid until its next call.
func (d *loopDriver) selectEvents(events []unix.EpollEvent, poll pacing.Poll) []unix.EpollEvent {
	if poll != pacing.PollBrokers || len(d.deferredEvents)+len(events) > maxDeferredEvents {
		events = append(d.deferredEvents, events...)
		d.deferredEvents = events[:0]
		return events
	}
	selected := events[:0]
	for _, event := range events {
		if socket := d.findPolledSocket(event); socket != nil && socket.isToBroker {
			selected = append(selected, event)
		} else {
			d.deferredEvents = append(d.deferredEvents, event)
		}
	}
	return selected
}

// pollOnTick polls at the next multiple of tick, or after maxDelay if that is sooner.
func (d *loopDriver) pollOnTick(buffer []unix.EpollEvent, tick, maxDelay time.Duration) []unix.EpollEvent {
	return d.pollAfter(buffer, min(pacing.FindAlignedDelay(time.Now().Add(tickLead), tick), maxDelay))
}

func (d *loopDriver) pollAfter(buffer []unix.EpollEvent, delay time.Duration) []unix.EpollEvent {
	d.sleeper.SetAlarm(delay)
	d.sleeper.Wait()
	return d.poller.pollEvents(buffer)
}

func (d *loopDriver) waitForEvents(buffer []unix.EpollEvent) []unix.EpollEvent {
	events, err := d.poller.waitForEvents(buffer)
	if err != nil {
		// The wait needs a free file descriptor; a tick does not.
		return d.pollOnTick(buffer, d.tick, d.tick)
	}
	return events
}

// handleEvents reports whether a handshake has received input. It takes the hub's mutex.
func (d *loopDriver) handleEvents(events []unix.EpollEvent) (hasHandshakes bool) {
	d.hub.Lock()
	defer d.hub.Unlock()
	d.blocked = false
	for index, event := range events {
		// A connection is used every few seconds, so none of its memory is cached. These
		// misses overlap with the system call for the current event.
		prefetch.Value(d.findStream(events, index+2))
		if next := d.findStream(events, index+1); next != nil {
			next.prefetchRead()
		}
		// A stale event for a reused descriptor causes only a read that finds nothing.
		if stream := d.findStream(events, index); stream != nil {
			stream.handleEvents(event.Events)
		} else if socket := d.findPolledSocket(event); socket != nil {
			socket.wakeWaiters(event.Events)
			hasHandshakes = hasHandshakes || !socket.isToBroker && event.Events&unix.EPOLLIN != 0
		}
	}
	return hasHandshakes
}

// findPolledSocket returns nil if event is not for a polledSocket.
func (d *loopDriver) findPolledSocket(event unix.EpollEvent) *polledSocket {
	value, _ := d.polledSockets.Load(int(event.Fd))
	socket, _ := value.(*polledSocket)
	return socket
}

// findStream returns the stream of events[index], or nil if either does not exist.
func (d *loopDriver) findStream(events []unix.EpollEvent, index int) *loopStream {
	if index >= len(events) || int(events[index].Fd) >= len(d.streams) {
		return nil
	}
	return d.streams[events[index].Fd]
}
