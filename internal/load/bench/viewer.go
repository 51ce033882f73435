package bench

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/load/harness"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/schedule"
	"github.com/novellastream/chunkpay/internal/load/workload"
	"github.com/novellastream/chunkpay/payword"
)

const (
	// A viewer that lacks uploaders repeats its tracker request after a delay that
	// doubles from minSearchDelay to maxSearchDelay.
	minSearchDelay, maxSearchDelay = time.Second, 16 * time.Second
	// firstCandidateCount is the size of a new connection's tracker request.
	firstCandidateCount = 12
	// transportBits is the same for all viewers, so that any two can pair.
	transportBits = 1
)

// viewer is one session. The loop owns its mutable fields.
type viewer struct {
	driver  *driver
	loop    *eventLoop
	swarm   *swarm
	session *harness.Session
	client  *client.Client
	random  *rand.Rand

	// offerLimiter keeps a nonpayer at the gateway's limit, beyond which an offer
	// would only lock its funds. It is nil for others.
	offerLimiter *rate.Limiter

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
	searchDelay     time.Duration

	// position is the chunk that was playing at positionAt.
	position   uint32
	positionAt time.Time
	// initialHeldCount is the number of chunks played before positionAt and since the last seek.
	initialHeldCount uint32

	slots []slot
	// uploads holds the pairs in which this viewer is the uploader.
	uploads map[*pair]struct{}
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
	// answerDeadline is set until pair is connected. It is here so that a
	// tick need not load each pair.
	answerDeadline time.Time
	// emptiedAt is when the slot's last formed pair ended, until the next one forms.
	emptiedAt time.Time
	// unreachable is the last uploader to which the slot could not connect.
	unreachable *viewer
	// isDue is set from when the slot counts in measure.PairsDue until a pair forms.
	isDue bool
	// isInitial is set until an initial viewer's slot has formed a pair.
	isInitial bool
}

// startViewer may be called from any goroutine.
func startViewer(d *driver, loop *eventLoop, session *harness.Session) (*viewer, error) {
	now := time.Now()
	v := &viewer{
		driver: d, loop: loop, session: session, rank: unlisted, uploads: map[*pair]struct{}{},
		random:   rand.New(rand.NewPCG(uint64(d.Workload.Seed), uint64(session.Index)<<32|uint64(session.Position))),
		position: session.Position, positionAt: now,
	}
	if session.Kind == schedule.Resume {
		v.initialHeldCount = session.Position
	}
	if offers := d.Cluster.Gateway.Offers; session.Behavior == workload.Nonpayer {
		v.offerLimiter = rate.NewLimiter(rate.Limit(offers.PerMinute)/60, offers.Burst)
	}
	// The first event precedes those of the handlers, and holds them back until v is complete.
	created := make(chan error, 1)
	loop.post(func(now time.Time) {
		if <-created == nil {
			loop.addViewer(v, now)
		}
	})
	configuration := session.Client
	configuration.Handlers = client.Handlers{
		Connected: func(welcome client.Welcome) {
			gateway := session.GetGateway()
			v.post(func(now time.Time) { v.handleConnected(welcome, gateway, now) })
		},
		Disconnected:  func(error) { v.post(v.handleDisconnected) },
		Peers:         func(candidates []client.Candidate) { v.post(func(now time.Time) { v.handlePeers(candidates, now) }) },
		Signal:        v.receiveSignal,
		HandleChanged: func(handle payword.Handle) { v.post(func(time.Time) { v.handleNewHandle(handle) }) },
	}
	var err error
	if v.client, err = client.New(configuration); err == nil {
		v.announce(now)
		v.search(now)
	}
	created <- err
	return v, err
}

func (v *viewer) Client() *client.Client { return v.client }

func (v *viewer) canUpload() bool { return v.session.Upload.UploadMbps > 0 }

// countsAsLoad reports whether the workload asks for the viewer's payments and pairs.
func (v *viewer) countsAsLoad() bool {
	return v.session.IsFunded && v.session.Behavior != workload.Nonpayer && v.gateway != ""
}

func (v *viewer) hasPairWith(uploader *viewer) bool {
	return slices.ContainsFunc(v.slots, func(s slot) bool { return s.unreachable == uploader || s.pair != nil && s.pair.uploader == uploader })
}

func (v *viewer) announce(now time.Time) {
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

func (v *viewer) search(now time.Time) {
	v.searchDelay = min(max(2*v.searchDelay, minSearchDelay), maxSearchDelay)
	v.searchAt = now.Add(v.searchDelay)
	v.client.FindPeers(firstCandidateCount)
}

func (v *viewer) Seek(position uint32) {
	v.post(func(now time.Time) {
		v.position, v.positionAt, v.initialHeldCount = position, now, 0
		v.announce(now)
		v.search(now)
	})
}

// post has the loop run event, unless the viewer has exited by then.
func (v *viewer) post(event func(now time.Time)) {
	v.loop.post(func(now time.Time) {
		if !v.isStopped {
			event(now)
		}
	})
}

func (v *viewer) handleConnected(welcome client.Welcome, gateway string, now time.Time) {
	if v.gateway != "" {
		return // The gateway repeated its Welcome.
	}
	v.gateway, v.swarm.viewers[welcome.Account] = gateway, v
	if v.searchAt.IsZero() {
		v.search(now)
	}
	v.countDueSlots(now)
}

func (v *viewer) handleDisconnected(time.Time) {
	v.swarm.unlistUploader(v)
	v.gateway, v.hasTrackerReply, v.searchAt, v.searchDelay = "", false, time.Time{}, 0
}

func (v *viewer) handlePeers(candidates []client.Candidate, now time.Time) {
	for _, candidate := range candidates {
		v.swarm.listUploader(v, candidate.Handle.Account, candidate.Peer)
	}
	if !v.hasTrackerReply {
		v.hasTrackerReply = true
		v.fillSlots(now)
	}
}

func (v *viewer) handleNewHandle(handle payword.Handle) {
	for upload := range v.uploads {
		upload.payer.SetPayee(handle)
	}
}

// beginPairing gives the viewer its slots and starts its ticks, at a random phase.
func (v *viewer) beginPairing(now time.Time) {
	v.slots = make([]slot, v.driver.Workload.Peering.UploadersPerViewer)
	isInitial := v.session.Kind == schedule.Resume && v.countsAsLoad()
	for index := range v.slots {
		v.slots[index] = slot{replaceAt: v.drawReplacementTime(now), isInitial: isInitial}
	}
	if isInitial {
		v.driver.unpairedCount.Add(int64(len(v.slots)))
	}
	v.countDueSlots(now)
	v.fillSlots(now)
	v.dueChunks = v.random.Float64()
	step := &v.loop.wheel[v.random.IntN(stepsPerTick)]
	*step = append(*step, v)
}

func (v *viewer) drawReplacementTime(after time.Time) time.Time {
	return after.Add((workload.Seconds(v.random.ExpFloat64()) * v.driver.Workload.Peering.MeanPairLifetime).Duration())
}

func (v *viewer) tick(now time.Time) {
	if v.loop.isEnded {
		return
	}
	v.payDueChunks(now)
	for index := range v.slots {
		current := &v.slots[index]
		isExpired := now.After(current.replaceAt)
		if current.pair != nil && (isExpired || !current.answerDeadline.IsZero() && now.After(current.answerDeadline)) {
			current.pair.close()
		}
		if isExpired {
			// A pair that was due and never formed remains a shortfall.
			current.replaceAt, current.isDue = v.drawReplacementTime(current.replaceAt), false
		}
	}
	v.countDueSlots(now)
	v.fillSlots(now)
}

// countDueSlots counts a due pair for each slot that has newly become empty.
func (v *viewer) countDueSlots(now time.Time) {
	for index := range v.slots {
		if current := &v.slots[index]; current.pair == nil && !current.isDue && v.countsAsLoad() {
			current.isDue = true
			v.driver.Recorder.AddCountAt(now, measure.PairsDue, 1)
		}
	}
}

func (v *viewer) fillSlots(now time.Time) {
	if v.gateway == "" {
		return
	}
	for index := range v.slots {
		if v.slots[index].pair != nil {
			continue
		}
		var uploader *viewer
		if v.hasTrackerReply {
			uploader = v.swarm.drawUploader(v)
		}
		if uploader == nil {
			if now.After(v.searchAt) {
				v.search(now)
			}
			return
		}
		if v.offerLimiter != nil && !v.offerLimiter.AllowN(now, 1) {
			return
		}
		v.announce(now)
		offerPair(v, &v.slots[index], uploader, now)
	}
}

// payDueChunks takes this tick's peer chunks from the slots in turn. A
// chunk that no pair can serve comes from the origin.
func (v *viewer) payDueChunks(now time.Time) {
	peerShare, slotStep := v.driver.Workload.Peering.PeerShare, 1
	if v.session.Behavior == workload.Nonpayer {
		// It takes all it can from one uploader, and then from the next.
		peerShare, slotStep = 1, 0
	}
	v.dueChunks += tickInterval.Seconds() * workload.ChunksPerSecond * peerShare
	var dueCount, madeCount int64
	for ; v.dueChunks >= 1; v.dueChunks-- {
		dueCount++
		for offset := range v.slots {
			index := (v.nextSlot + offset) % len(v.slots)
			if current := v.slots[index].pair; current != nil && current.transferChunk(now) {
				v.nextSlot = index + slotStep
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

// stop removes the viewer from its swarm and ends its pairs.
func (v *viewer) stop(isAbrupt bool) {
	v.isStopped = true
	v.swarm.unlistUploader(v)
	if account := v.client.Account(); v.swarm.viewers[account] == v {
		delete(v.swarm.viewers, account)
	}
	for _, current := range v.slots {
		if current.pair != nil {
			current.pair.close()
		}
	}
	for upload := range v.uploads {
		upload.isUploaderGone = isAbrupt
		upload.close()
	}
}

func (v *viewer) Leave(ctx context.Context) error {
	v.loop.call(func(time.Time) { v.stop(false) })
	return v.client.Close(ctx)
}

func (v *viewer) Abort() {
	v.client.Abort()
	v.post(func(time.Time) { v.stop(true) })
}
