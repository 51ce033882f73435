package trackerload_test

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/gateway/trackerclient"
	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// signalSize is that of a WebRTC offer or answer.
	signalSize       = 1000
	announceInterval = 45 * time.Second
	// tickInterval is the time between two polls of a gateway's sockets.
	tickInterval = 5 * time.Millisecond
	// readsPerSecond is the rate of each gateway's balance reads.
	readsPerSecond = 20
	// searchRetryDelay is the wait before a search that an overloaded tracker has refused is repeated.
	searchRetryDelay = 100 * time.Millisecond
)

var signalPayload = make([]byte, signalSize)

// load is the size of a run.
type load struct {
	gatewayCount, viewerCount, joinsPerSecond int
	// The audience arrives in the first two thirds of warmUp, and the rate of joins rises from 0 in the last third.
	// It then holds for duration.
	warmUp, duration time.Duration
	// repeatsSearches makes viewers repeat a search that an overloaded tracker refuses. Otherwise it is a short reply.
	repeatsSearches bool
}

// search is the context of a request. It has the policy, since the viewer may be replaced before the reply.
type search struct {
	dueAt  time.Duration
	policy protocol.NetworkPolicy
}

// timing is one answered request.
type timing struct {
	// dueAt is the time since the end of the warm-up.
	dueAt, latency time.Duration
	// shard is that of a read.
	shard uint16
}

// tally is what one gateway has observed.
type tally struct {
	searches, reads []timing
	// sentSearchCount and sentReadCount include the unanswered ones.
	sentSearchCount, sentReadCount int
	// shortReplyCount counts the replies with fewer than offersPerJoin holders, refusals included.
	shortReplyCount int
	// joinCount counts the searches after the warm-up that were not refused.
	joinCount                                      int
	offerCount, localCount, answerCount, goneCount int
}

// driver sends what a gateway would send for its share of the viewers. Each joiner
// replaces a viewer, so the audience stays constant. The gateway's mutex guards it.
type driver struct {
	*gateway
	load
	tally
	router     *router.Router
	shardCount uint16
	random     *rand.Rand
	warmUpEnd  time.Time
	// pendingReads is indexed by the tag of a read.
	pendingReads []timing
	peers        protocol.Peers
}

func newDriver(route wire.Route, size load) *driver {
	d := &driver{gateway: newGateway(route), load: size, random: rand.New(rand.NewPCG(uint64(route), 0))}
	d.viewers = make([]viewer, 0, size.viewerCount/size.gatewayCount)
	d.handleReply, d.handleSignal = d.finishJoin, d.answerSignal
	return d
}

// run returns after the last join. Requests are due at random times, however late the replies are.
func (d *driver) run() {
	type process struct {
		dueAt, endAt time.Duration
		perSecond    float64
		act          func(dueAt time.Duration)
	}
	viewerCount, arrivalTime := float64(cap(d.viewers)), d.warmUp*2/3
	processes := []*process{
		{-d.warmUp, 0, viewerCount / arrivalTime.Seconds(), d.addViewer},
		{arrivalTime - d.warmUp, d.duration, float64(d.joinsPerSecond) / float64(d.gatewayCount), d.startJoin},
		{0, d.duration, viewerCount / announceInterval.Seconds(), d.repeatAnnouncement},
		{0, d.duration, readsPerSecond, d.startRead},
	}
	for now := -d.warmUp; now < d.duration; {
		time.Sleep(tickInterval)
		now = time.Since(d.warmUpEnd)
		d.update(func() {
			for _, p := range processes {
				for ; p.dueAt < min(now, p.endAt); p.dueAt += time.Duration(d.random.ExpFloat64() * float64(time.Second) / p.perSecond) {
					p.act(p.dueAt)
				}
			}
		})
	}
}

func (d *driver) addViewer(time.Duration) {
	if slot := len(d.viewers); slot < cap(d.viewers) {
		d.SyncMembership(d.setViewer(slot, drawViewer(d.random, d.random.Uint32N(titleChunkCount), d.viewerCount), d.random).peer)
	}
}

func (d *driver) repeatAnnouncement(time.Duration) {
	v := &d.viewers[d.random.IntN(len(d.viewers))]
	v.Changed = true
	d.SyncMembership(v.peer)
}

// startJoin follows a sealed login, whose viewer is a member only for its search until it has sent its next frame.
func (d *driver) startJoin(dueAt time.Duration) {
	if -dueAt > time.Duration(d.random.Int64N(int64(d.warmUp/3))) {
		return
	}
	v := d.setViewer(d.random.IntN(len(d.viewers)), drawViewer(d.random, 0, d.viewerCount), d.random)
	d.sentSearchCount++
	v.Unlisted = true
	d.searchAndLeave(trackerclient.Request{Peer: v.peer, IsUrgent: true, Context: search{dueAt, v.Locality.Policy}})
}

func (d *driver) searchAndLeave(request trackerclient.Request) {
	d.sendSearch(request)
	if v := d.findViewer(request.Peer); v != nil {
		d.client.LeaveTracker(&v.Membership, v.peer)
	}
}

func (d *driver) finishJoin(request trackerclient.Request, reply protocol.RawMessage) {
	d.peers.Candidates = d.peers.Candidates[:0]
	refusal := reply.Decode(&d.peers)
	if d.repeatsSearches && refusal != nil && refusal.Reason == protocol.CodeOverloaded {
		d.Schedule(searchRetryDelay, func() { d.searchAndLeave(request) })
		return
	}
	sent := request.Context.(search)
	d.searches = append(d.searches, timing{dueAt: sent.dueAt, latency: time.Since(d.warmUpEnd) - sent.dueAt})
	if refusal == nil && sent.dueAt >= 0 {
		d.joinCount++
	}
	v, offered := d.findViewer(request.Peer), selectOffered(&d.peers)
	// sendSearch itself refuses to repeat the search of a viewer that has left.
	isRefusedLocally := v == nil && refusal != nil && refusal.Reason == protocol.CodeUnavailable
	// In a small audience, the confined network may have too few uploaders.
	if len(offered) < offersPerJoin && !isRefusedLocally && sent.policy != protocol.PolicyRequire {
		d.shortReplyCount++
	}
	for _, candidate := range offered {
		d.offerCount++
		if candidate.Proximity.IsSameNetwork() {
			d.localCount++
		}
		d.sendSignal(request.Peer, candidate.Peer, protocol.SignalOffer)
	}
	if v != nil {
		v.Unlisted, v.Changed = !v.Locality.Policy.AllowsUpload(), true
		d.SyncMembership(v.peer)
		d.sendOutcomes(v, listOutcomes(v, offered))
	}
}

func (d *driver) sendSignal(sender, receiver protocol.PeerID, kind protocol.SignalKind) {
	signal := protocol.Signal{Peer: sender, Account: deriveAccount(sender), Kind: kind, Payload: signalPayload}
	if tracker := d.client.SelectTracker(signal.Account[:]); tracker != nil {
		d.client.SendRelay(tracker, receiver, &wire.Relay{Signal: signal, Title: []byte(title)})
	}
}

func (d *driver) answerSignal(receiver protocol.PeerID, signal protocol.Signal) {
	switch signal.Kind {
	case protocol.SignalOffer:
		d.sendSignal(receiver, signal.Peer, protocol.SignalAnswer)
	case protocol.SignalAnswer:
		d.answerCount++
	default:
		d.goneCount++
	}
}

func (d *driver) startRead(dueAt time.Duration) {
	d.sentReadCount++
	d.pendingReads = append(d.pendingReads, timing{dueAt: dueAt})
	d.submitRead(uint64(len(d.pendingReads) - 1))
}

func (d *driver) submitRead(tag uint64) {
	account := deriveAccount(wire.BuildPeerID(d.route, 0, tag))
	d.pendingReads[tag].shard = account.Shard(d.shardCount)
	// The router refuses a read only once it is closed, and the read then stays unanswered.
	_ = d.router.Submit(d.pendingReads[tag].shard, account, protocol.AppendMessage(nil, 0, &protocol.GetBalance{}), tag)
}

// finishReads repeats a read that has failed, so its latency includes all attempts.
func (d *driver) finishReads(replies []router.Reply) {
	d.update(func() {
		for _, reply := range replies {
			if reply.Message.Decode(new(protocol.Balance)) != nil {
				d.submitRead(reply.Tag)
				continue
			}
			read := d.pendingReads[reply.Tag]
			read.latency = time.Since(d.warmUpEnd) - read.dueAt
			d.reads = append(d.reads, read)
		}
	})
}

func sumTallies(drivers []*driver) (sum tally) {
	for _, d := range drivers {
		d.update(func() {
			sum.searches, sum.reads = append(sum.searches, d.searches...), append(sum.reads, d.reads...)
			sum.shortReplyCount += d.shortReplyCount
			sum.joinCount += d.joinCount
			sum.offerCount += d.offerCount
			sum.localCount += d.localCount
			sum.answerCount += d.answerCount
			sum.goneCount += d.goneCount
		})
	}
	return sum
}

// findQuantile returns a quantile of the latencies of the selected timings, in milliseconds.
func findQuantile(timings []timing, quantile float64, isSelected func(timing) bool) float64 {
	var latencies []time.Duration
	for _, t := range timings {
		if isSelected(t) {
			latencies = append(latencies, t.latency)
		}
	}
	slices.Sort(latencies)
	return latencies[int(quantile*float64(len(latencies)-1))].Seconds() * 1000
}
