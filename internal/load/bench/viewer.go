package bench

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/load/harness"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/schedule"
	"github.com/novellastream/chunkpay/internal/load/workload"
	"github.com/novellastream/chunkpay/payword"
)

const (
	// tickInterval is the period at which a viewer pays and replaces pairs.
	tickInterval = 500 * time.Millisecond
	// tickAlignment rounds the viewers' ticks, so that one wake-up serves many.
	tickAlignment = 5 * time.Millisecond
	// searchInterval spaces the tracker requests of a viewer that lacks uploaders.
	searchInterval = 10 * time.Second
	// firstCandidateCount is the size of a new connection's tracker request.
	firstCandidateCount = 12
	// transportBits is the same for all viewers, so that any two can pair.
	transportBits = 1
)

// viewer is one session. swarm.mutex guards its mutable fields.
type viewer struct {
	driver  *driver
	swarm   *swarm
	session *harness.Session
	client  *client.Client
	random  *rand.Rand
	timer   *time.Timer

	// gateway is the address of the current connection, or empty without one.
	gateway string
	// peer is valid while rank is not unlisted.
	peer client.PeerID
	rank int
	// hasTrackerReply is set once the tracker has answered on this connection. The
	// viewer makes no offer before.
	hasTrackerReply bool
	isStopped       bool
	searchAt        time.Time

	// position is the chunk that was playing at positionAt.
	position   uint32
	positionAt time.Time
	// initialHeldCount is the number of chunks played before positionAt and since the last seek.
	initialHeldCount uint32

	slots []slot
	// uploads holds the pairs in which this viewer is the uploader.
	uploads  map[*pair]struct{}
	nextTick time.Time
	// dueChunks is the fraction of a peer chunk that earlier ticks left over.
	dueChunks float64
	// nextSlot is the index of the slot that is paid next.
	nextSlot int
}

// slot is one of the uploaders that a viewer keeps. Its pair is replaced at the
// times of a Poisson process that does not wait for the service.
type slot struct {
	pair      *pair
	replaceAt time.Time
	// isDue is set from when the slot counts in measure.PairsDue until a pair forms.
	isDue bool
	// isInitial is set until an initial viewer's slot has formed a pair.
	isInitial bool
}

func startViewer(d *driver, s *swarm, session *harness.Session) (*viewer, error) {
	v := &viewer{
		driver: d, swarm: s, session: session, rank: unlisted, uploads: map[*pair]struct{}{},
		random:   rand.New(rand.NewPCG(uint64(d.Workload.Seed), uint64(session.Index)<<32|uint64(session.Position))),
		position: session.Position, positionAt: time.Now(),
	}
	if session.Kind == schedule.Resume {
		v.initialHeldCount = session.Position
	}
	configuration := session.Client
	configuration.Handlers = client.Handlers{
		Connected: v.handleConnected, Disconnected: v.handleDisconnected,
		Peers: v.handlePeers, Signal: v.handleSignal, HandleChanged: v.handleNewHandle,
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var err error
	if v.client, err = client.New(configuration); err != nil {
		return nil, err
	}
	v.announceLocked(v.positionAt)
	v.searchLocked(v.positionAt)
	return v, nil
}

func (v *viewer) Client() *client.Client { return v.client }

func (v *viewer) canUpload() bool { return v.session.Upload.UploadMbps > 0 }

// countsAsLoad reports whether the workload asks for the viewer's payments and pairs.
func (v *viewer) countsAsLoad() bool {
	return v.session.IsFunded && v.session.Behavior != workload.Nonpayer && v.gateway != ""
}

func (v *viewer) hasPairWith(uploader *viewer) bool {
	return slices.ContainsFunc(v.slots, func(s slot) bool { return s.pair != nil && s.pair.uploader == uploader })
}

func (v *viewer) announceLocked(now time.Time) {
	playedCount := uint32(now.Sub(v.positionAt).Seconds() * workload.ChunksPerSecond)
	// Announce fails only for a title that client.New has already refused.
	_ = v.client.Announce(client.Announce{
		Title:           v.session.Swarm,
		Position:        v.position + playedCount,
		ChunksPerMinute: 60 * workload.ChunksPerSecond,
		HeldBehind:      min(v.initialHeldCount+playedCount, uint32(v.session.Upload.CacheMiB*(1<<20)/payword.ChunkSize)),
		HeldAhead:       3 * workload.ChunksPerSecond,
		SpareKbps:       uint32(v.session.Upload.UploadMbps * 1000),
		Transports:      transportBits,
	})
}

func (v *viewer) searchLocked(now time.Time) {
	v.searchAt = now.Add(searchInterval)
	v.client.FindPeers(firstCandidateCount)
}

func (v *viewer) Seek(position uint32) {
	v.swarm.mutex.Lock()
	defer v.swarm.mutex.Unlock()
	v.position, v.positionAt, v.initialHeldCount = position, time.Now(), 0
	v.announceLocked(v.positionAt)
	v.searchLocked(v.positionAt)
}

// runLocked calls action under the swarm's lock, unless the viewer has exited.
func (v *viewer) runLocked(action func(now time.Time)) {
	v.swarm.mutex.Lock()
	defer v.swarm.mutex.Unlock()
	if !v.isStopped {
		action(time.Now())
	}
}

func (v *viewer) handleConnected(welcome client.Welcome) {
	v.runLocked(func(now time.Time) {
		if v.gateway != "" {
			return // The gateway repeated its Welcome.
		}
		v.gateway = v.session.GetGateway()
		v.swarm.viewers[welcome.Account] = v
		if v.searchAt.IsZero() {
			v.searchLocked(now)
		}
		v.countDueSlotsLocked(now)
	})
}

func (v *viewer) handleDisconnected(error) {
	v.runLocked(func(time.Time) {
		if v.gateway == "" {
			return
		}
		v.swarm.unlistUploaderLocked(v)
		v.gateway, v.hasTrackerReply, v.searchAt = "", false, time.Time{}
	})
}

func (v *viewer) handlePeers(candidates []client.Candidate) {
	v.runLocked(func(now time.Time) {
		for _, candidate := range candidates {
			v.swarm.listUploaderLocked(v, candidate.Handle.Account, candidate.Peer)
		}
		if !v.hasTrackerReply {
			v.hasTrackerReply = true
			v.fillSlotsLocked(now)
		}
	})
}

func (v *viewer) handleNewHandle(handle payword.Handle) {
	v.runLocked(func(time.Time) {
		for upload := range v.uploads {
			upload.payer.SetPayee(handle)
		}
	})
}

// beginPairing gives the viewer its slots and starts its ticks, at a random phase.
func (v *viewer) beginPairing() {
	v.runLocked(func(now time.Time) {
		v.slots = make([]slot, v.driver.Workload.Peering.UploadersPerViewer)
		isInitial := v.session.Kind == schedule.Resume && v.countsAsLoad()
		for index := range v.slots {
			v.slots[index] = slot{replaceAt: v.drawReplacementTime(now), isInitial: isInitial}
		}
		if isInitial {
			v.driver.unpairedCount.Add(int64(len(v.slots)))
		}
		v.countDueSlotsLocked(now)
		v.fillSlotsLocked(now)
		v.dueChunks = v.random.Float64()
		v.nextTick = now.Add(time.Duration(v.random.Int64N(int64(tickInterval))) + tickAlignment)
		v.nextTick = v.nextTick.Add(-time.Duration(v.nextTick.UnixNano()) % tickAlignment)
		v.timer = time.AfterFunc(v.nextTick.Sub(now), func() { v.runLocked(v.tickLocked) })
	})
}

func (v *viewer) drawReplacementTime(after time.Time) time.Time {
	return after.Add((workload.Seconds(v.random.ExpFloat64()) * v.driver.Workload.Peering.MeanPairLifetime).Duration())
}

func (v *viewer) tickLocked(now time.Time) {
	if v.driver.isEnded.Load() {
		return
	}
	v.driver.Recorder.AddSample(v.nextTick, measure.GeneratorLag, now.Sub(v.nextTick))
	v.payDueChunksLocked(now)
	for index := range v.slots {
		current := &v.slots[index]
		isExpired := now.After(current.replaceAt)
		if current.pair != nil && (isExpired || current.pair.hasTimedOut(now)) {
			current.pair.closeLocked()
		}
		if isExpired {
			// A pair that was due and never formed remains a shortfall.
			current.replaceAt, current.isDue = v.drawReplacementTime(current.replaceAt), false
		}
	}
	v.countDueSlotsLocked(now)
	v.fillSlotsLocked(now)
	v.nextTick = v.nextTick.Add(tickInterval)
	v.timer.Reset(time.Until(v.nextTick))
}

// countDueSlotsLocked counts a due pair for each slot that has newly become empty.
func (v *viewer) countDueSlotsLocked(now time.Time) {
	for index := range v.slots {
		if current := &v.slots[index]; current.pair == nil && !current.isDue && v.countsAsLoad() {
			current.isDue = true
			v.driver.Recorder.AddCountAt(now, measure.PairsDue, 1)
		}
	}
}

func (v *viewer) fillSlotsLocked(now time.Time) {
	if v.gateway == "" {
		return
	}
	for index := range v.slots {
		if v.slots[index].pair != nil {
			continue
		}
		var uploader *viewer
		if v.hasTrackerReply {
			uploader = v.swarm.drawUploaderLocked(v)
		}
		if uploader == nil {
			if now.After(v.searchAt) {
				v.searchLocked(now)
			}
			return
		}
		v.announceLocked(now)
		offerPairLocked(v, &v.slots[index], uploader, now)
	}
}

// payDueChunksLocked takes this tick's peer chunks from the slots in turn. A
// chunk that no pair can serve comes from the origin.
func (v *viewer) payDueChunksLocked(now time.Time) {
	v.dueChunks += tickInterval.Seconds() * workload.ChunksPerSecond * v.driver.Workload.Peering.PeerShare
	var dueCount, madeCount int64
	for ; v.dueChunks >= 1; v.dueChunks-- {
		dueCount++
		for range v.slots {
			v.nextSlot = (v.nextSlot + 1) % len(v.slots)
			if current := v.slots[v.nextSlot].pair; current != nil && current.transferChunkLocked(now) {
				madeCount++
				break
			}
		}
	}
	if dueCount > 0 && v.countsAsLoad() {
		v.driver.Recorder.AddCountAt(now, measure.PaymentsDue, dueCount)
		v.driver.Recorder.AddCountAt(now, measure.PaymentsMade, madeCount)
	}
}

// stopLocked removes the viewer from its swarm and ends its pairs.
func (v *viewer) stopLocked(isAbrupt bool) {
	v.isStopped = true
	if v.timer != nil {
		v.timer.Stop()
	}
	v.swarm.unlistUploaderLocked(v)
	if account := v.client.Account(); v.swarm.viewers[account] == v {
		delete(v.swarm.viewers, account)
	}
	for _, current := range v.slots {
		if current.pair != nil {
			current.pair.closeLocked()
		}
	}
	for upload := range v.uploads {
		upload.isUploaderGone = isAbrupt
		upload.closeLocked()
	}
}

func (v *viewer) Leave(ctx context.Context) error {
	v.runLocked(func(time.Time) { v.stopLocked(false) })
	return v.client.Close(ctx)
}

func (v *viewer) Abort() {
	v.runLocked(func(time.Time) {
		v.client.Abort()
		v.stopLocked(true)
	})
}
