package bench

import (
	"context"
	cryptorand "crypto/rand"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/load/harness"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/schedule"
	"github.com/novellastream/chunkpay/internal/load/workload"
	"github.com/novellastream/chunkpay/internal/viewer/pairing"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// announceInterval is that of the shipped peer, so every frame has a new announcement.
	announceInterval = 15 * time.Second
	// transportBits is the same for all viewers, so that any two can pair.
	transportBits = 1
	// localShare is the part of the peers' bytes that sim finds within one network.
	localShare = 0.5
	// maxUnreachable is the number of unreachable uploaders that a viewer remembers.
	maxUnreachable = 16
	// minEndsPerSecond keeps a pair's lifetime within the range of time.Duration.
	minEndsPerSecond = 1e-6
	// A nonpayer robs theftsPerMinute uploaders, after a burst of unpaidDownloadBurst.
	theftsPerMinute, unpaidDownloadBurst = 30, 48
)

// viewer is one session. The loop owns its mutable fields.
type viewer struct {
	driver  *driver
	loop    *eventLoop
	swarm   *swarm
	session *harness.Session
	client  *client.Client
	// isHonest and isFunded repeat what session says, which saves a cache miss in each payment.
	isHonest, isFunded bool
	planner            *pairing.Planner
	random             *rand.Rand
	// unpaidDownloadLimiter is nil unless the viewer is a nonpayer.
	unpaidDownloadLimiter *rate.Limiter

	// title and swarmName are those of swarm. swarmName is empty, and swarm nil, once the viewer has left.
	title     int32
	swarmName string
	// earlierSwarm is that of the viewer's previous title, or nil.
	earlierSwarm *swarm
	// servesEarlierTitle is set from a change of title until the viewer stops uploading to earlierSwarm.
	servesEarlierTitle bool
	// earlierTicket is the last ticket for earlierSwarm, or nil.
	earlierTicket *client.Ticket
	// account is zero, and ticket nil, until the gateway has named them.
	account   payword.AccountID
	ticket    *client.Ticket
	rank      int
	spareKbps uint32
	// isComplete is the last result of planner.Update.
	isComplete bool
	// isOnline is set by a login, and cleared only by a disconnect event. A client that delays its
	// reconnection after the loss of a gateway thus still owes the workload its pairs and payments.
	isOnline bool
	// isLingering is set once the viewer only uploads.
	isLingering, isStopped bool

	// position is the chunk that was playing at positionAt.
	position   uint32
	positionAt time.Time
	// initialHeldCount is the number of chunks played before positionAt and since the last seek.
	initialHeldCount uint32
	announcedAt      time.Time

	// slots is nil until the viewer begins to pair.
	slots []slot
	// nextReplaceAt is the earliest replaceAt of slots.
	nextReplaceAt time.Time
	// uploads holds the pairs in which this viewer is the uploader.
	uploads []*pair
	// report holds the results of offers since the last announcement.
	report client.Report
	// unreachable holds the indexes of uploaders to which a pair failed to connect.
	unreachable []int32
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
	// emptiedAt is when the slot's last pair ended, until the next one forms.
	emptiedAt time.Time
	// isDue is set from when the slot counts in measure.PairsDue until a pair forms.
	isDue bool
	// isInitial is set until an initial viewer's slot has formed a pair.
	isInitial bool
}

// precedes reports whether an empty slot is refilled before other: replacements first,
// in order of age.
func (s *slot) precedes(other *slot) bool {
	return !s.emptiedAt.IsZero() && (other.emptiedAt.IsZero() || s.emptiedAt.Before(other.emptiedAt))
}

// startViewer may be called from any goroutine.
func startViewer(d *driver, loop *eventLoop, session *harness.Session) (*viewer, error) {
	now := time.Now()
	v := &viewer{
		driver: d, loop: loop, session: session, title: session.Title, swarmName: session.Swarm, rank: unranked, spareKbps: uint32(session.Upload.UploadMbps * 1000),
		random:   rand.New(rand.NewPCG(uint64(d.Workload.Seed), uint64(session.Index)<<32|uint64(session.Position))),
		position: session.Position, positionAt: now, isHonest: session.Behavior == workload.Honest, isFunded: session.IsFunded,
	}
	if session.Kind == schedule.Resume {
		v.initialHeldCount = session.Position
	}
	if session.Behavior == workload.Nonpayer {
		v.unpaidDownloadLimiter = rate.NewLimiter(rate.Limit(theftsPerMinute)/60, unpaidDownloadBurst)
	}
	// The first event precedes those of the handlers, and holds them back until v is complete.
	created := make(chan error, 1)
	loop.post(func(now time.Time) {
		if <-created == nil {
			loop.addViewer(v, now)
		}
	})
	configuration := session.Client
	cryptorand.Read(configuration.PeerKey[:]) // Nothing is sealed, so the key needs no private half.
	configuration.Handlers = client.Handlers{
		Connected:     func(welcome client.Welcome) { v.post(func(now time.Time) { v.handleConnected(welcome, now) }) },
		Disconnected:  func(error) { v.post(func(time.Time) { v.isOnline = !session.IsCutOff() }) },
		Ticket:        func(ticket *client.Ticket) { v.post(func(now time.Time) { v.handleTicket(ticket, now) }) },
		Peers:         func(candidates []client.Candidate) { v.post(func(now time.Time) { v.handlePeers(candidates, now) }) },
		Signal:        v.receiveSignal,
		HandleChanged: func(handle payword.Handle) { v.post(func(time.Time) { v.handleNewHandle(handle) }) },
	}
	var err error
	if v.client, err = client.New(configuration); err == nil {
		v.planner = pairing.NewPlanner(v, v.client)
		v.announce(now)
		if session.Kind != schedule.Resume {
			// The search must be in the first frame, which may leave before the loop's next step.
			v.planner.Update(v.getDemand(), now)
		}
	}
	created <- err
	return v, err
}

func (v *viewer) Client() *client.Client { return v.client }

func (v *viewer) isNonpayer() bool { return v.unpaidDownloadLimiter != nil }

// countsAsLoad reports whether the workload asks for the viewer's payments and pairs.
func (v *viewer) countsAsLoad() bool {
	return v.isFunded && !v.isNonpayer() && v.isOnline && !v.isLingering && !v.isStopped
}

// announce also reports the playback since the last call, as the shipped peer does.
func (v *viewer) announce(now time.Time) {
	if v.swarmName == "" {
		return
	}
	if !v.announcedAt.IsZero() && !v.isLingering {
		elapsed := now.Sub(v.announcedAt)
		playedKiB := elapsed.Seconds() * workload.ChunksPerSecond * payword.ChunkSize / 1024
		peerKiB := playedKiB * v.driver.Workload.Peering.PeerShare
		v.report.Add(&client.Report{
			Platform: protocol.Platform(1 + v.session.Index%(protocol.PlatformCount-1)),
			PeerKiB:  uint32(peerKiB), LocalKiB: uint32(peerKiB * localShare), OriginKiB: uint32(playedKiB - peerKiB),
			PlayMillis: uint32(elapsed.Milliseconds()), PlayedKiB: uint32(playedKiB),
		})
		v.client.Report(v.report)
		v.report = client.Report{}
	}
	v.announcedAt = now
	_ = v.client.Announce(v.buildAnnouncement(now)) // It fails only for a title that client.New has already refused.
}

func (v *viewer) buildAnnouncement(now time.Time) client.Announce {
	playedCount, readAhead := v.countPlayedChunks(now), peer.DefaultReadAhead
	if v.spareKbps == 0 {
		readAhead = peer.DefaultReadAheadWithoutUpload
	}
	announcement := client.Announce{
		Title:        v.swarmName,
		Position:     v.position + playedCount,
		HeldBehind:   min(v.initialHeldCount+playedCount, uint32(v.session.Upload.CacheMiB*(1<<20)/payword.ChunkSize)),
		HeldAhead:    uint32(readAhead.Seconds() * workload.ChunksPerSecond),
		SpareKbps:    v.spareKbps,
		Transports:   transportBits,
		Reachability: usualReachability,
	}
	if !v.isLingering {
		announcement.ChunksPerMinute = 60 * workload.ChunksPerSecond
	}
	return announcement
}

// countPlayedChunks returns the number of chunks played since positionAt.
func (v *viewer) countPlayedChunks(now time.Time) uint32 {
	if v.isLingering {
		return 0
	}
	return uint32(now.Sub(v.positionAt).Seconds() * workload.ChunksPerSecond)
}

// stopPlayback makes the viewer a lingering one, whose position no longer advances.
func (v *viewer) stopPlayback(now time.Time) {
	playedCount := v.countPlayedChunks(now)
	v.position += playedCount
	v.initialHeldCount += playedCount
	v.positionAt, v.isLingering = now, true
}

// usualReachability gives announcements and candidates the size that those of browsers have. The
// workload, and no NAT, decides which pairs connect.
var usualReachability = protocol.Reachability{NAT: protocol.NATEndpointIndependent, HasIPv4: true}

// Seek ends all pairs, as in the shipped peer, so their first replacements go through the gateway.
func (v *viewer) Seek(position uint32) {
	v.post(func(now time.Time) {
		v.position, v.positionAt, v.initialHeldCount = position, now, 0
		v.announce(now)
		v.planner.Restart()
		v.updatePairs(now)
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

func (v *viewer) handleConnected(welcome client.Welcome, now time.Time) {
	v.account, v.isOnline = welcome.Account, true
	v.addToUploaders()
	v.planner.ResetSearch()
	v.countDueSlots(now)
}

// addToUploaders lists the viewer in its swarm, if it uploads and has logged in.
func (v *viewer) addToUploaders() {
	if v.spareKbps > 0 && v.rank == unranked && v.swarm != nil && v.account != (payword.AccountID{}) {
		v.swarm.addUploader(v)
	}
}

// handleTicket ignores the ticket of an earlier title, as the shipped peer does.
func (v *viewer) handleTicket(ticket *client.Ticket, now time.Time) {
	if ticket.Ticket.Title == protocol.DigestTitle(v.swarmName) {
		v.ticket = ticket
		v.prepareNextTitle()
		v.updatePairs(now)
	}
}

func (v *viewer) handlePeers(candidates []client.Candidate, now time.Time) {
	v.planner.AddTrackerCandidates(candidates, false, now)
	v.updatePairs(now)
}

func (v *viewer) handleNewHandle(handle payword.Handle) {
	for _, upload := range v.uploads {
		if payer := upload.plan.Payer; payer != nil {
			payer.SetPayee(handle)
		}
	}
}

// getDemand requires every slot, as the shipped peer does while its buffer is low, because
// the workload fixes the number of pairs.
func (v *viewer) getDemand() pairing.Demand {
	if v.isLingering {
		return pairing.Demand{}
	}
	slotCount := v.driver.Workload.Peering.UploadersPerViewer
	return pairing.Demand{SlotCount: slotCount, RequiredSlotCount: slotCount}
}

func (v *viewer) updatePairs(now time.Time) {
	if v.slots != nil && v.swarm != nil && !v.isStopped && !v.loop.isEnded {
		v.isComplete = v.planner.Update(v.getDemand(), now)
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
	v.updatePairs(now)
	v.dueChunks = v.random.Float64()
	step := &v.loop.wheel[v.random.IntN(stepsPerTick)]
	*step = append(*step, v)
}

// drawReplacementTime leaves out the ends that seeks cause, which the workload's pair lifetime includes.
func (v *viewer) drawReplacementTime(after time.Time) time.Time {
	source := v.driver.Workload
	endsPerSecond := 1/float64(source.Peering.MeanPairLifetime) - source.Viewers.SeeksPerHour/time.Hour.Seconds()
	return after.Add(workload.Seconds(v.random.ExpFloat64() / max(endsPerSecond, minEndsPerSecond)).Duration())
}

func (v *viewer) tick(now time.Time) {
	if v.loop.isEnded {
		return
	}
	v.payDueChunks(now)
	v.limitEarlierTitle(now)
	if now.After(v.nextReplaceAt) {
		v.endExpiredPairs(now)
	}
	if now.Sub(v.announcedAt) >= announceInterval {
		v.announce(now)
		v.isComplete = false
	}
	if !v.isComplete {
		v.updatePairs(now)
	}
}

func (v *viewer) endExpiredPairs(now time.Time) {
	for index := range v.slots {
		current := &v.slots[index]
		if now.After(current.replaceAt) {
			// A pair that was due and never formed remains a shortfall.
			current.replaceAt, current.isDue = v.drawReplacementTime(current.replaceAt), false
			if current.pair != nil {
				current.pair.close(now, false)
			}
		}
		if index == 0 || current.replaceAt.Before(v.nextReplaceAt) {
			v.nextReplaceAt = current.replaceAt
		}
	}
	v.countDueSlots(now)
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

// payDueChunks takes this tick's peer chunks from the slots in turn. A
// chunk that no pair can serve comes from the origin.
func (v *viewer) payDueChunks(now time.Time) {
	peerShare, slotStep := v.driver.Workload.Peering.PeerShare, 1
	if v.isNonpayer() {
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
	if v.countsAsLoad() {
		v.loop.counts.paymentsDue += dueCount
		v.loop.counts.paymentsMade += madeCount
	}
}

func (v *viewer) stop(isAbrupt bool, now time.Time) {
	v.isStopped = true
	v.leaveSwarm(isAbrupt, now)
}

// leaveSwarm removes the viewer from its swarm and ends its pairs.
func (v *viewer) leaveSwarm(isAbrupt bool, now time.Time) {
	if v.swarm == nil {
		return
	}
	v.swarm.removeUploader(v)
	v.swarm, v.swarmName = nil, ""
	v.planner.Restart()
	for _, upload := range slices.Clone(v.uploads) {
		upload.close(now, isAbrupt)
	}
}

// Linger is peer.Peer.Linger, which returns at once for a viewer that does not upload.
func (v *viewer) Linger(ctx context.Context) {
	if v.spareKbps == 0 {
		return
	}
	v.loop.call(func(now time.Time) {
		v.announce(now) // This reports the last playback, and the next announcement replaces it.
		v.stopPlayback(now)
		v.announce(now)
		v.planner.Restart()
	})
	_ = sleep.Until(ctx, v.client.FindDepartureTime()) // The viewer leaves in either case.
}

func (v *viewer) Leave(ctx context.Context) error {
	v.loop.call(func(now time.Time) { v.stop(false, now) })
	return v.client.Close(ctx)
}

func (v *viewer) Abort() {
	v.client.Abort()
	v.post(func(now time.Time) { v.stop(true, now) })
}
