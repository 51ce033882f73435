package payments

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/protocol"
	"github.com/novellastream/chunkpay/test/virtualcluster"
)

var (
	firstSeed = flag.Uint64("seed", 0, "first seed of TestRandomFaults")
	seedCount = flag.Uint64("seeds", 3, "number of seeds of TestRandomFaults")
)

const (
	stepDuration       = 250 * time.Millisecond
	stepCount          = 800
	maxPairsPerProcess = 3
	maxFrameDelay      = 25 * time.Second
	maxActionStepCount = 160
)

// TestRandomFaults draws its faults from the seed. Keys, the clients' jitter and
// the scheduler are not seeded, so a failure may need several runs of its seed.
func TestRandomFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runWorld(t, 2+int(seed%3), func(w *world) { newRandomRun(w, seed).runSteps() })
		})
	}
}

// randomRun is the scenario of one seed.
type randomRun struct {
	*world
	random *rand.Rand
	// These are probabilities for each step.
	restoreRate, exitRate, disconnectRate, skipRate float64
	stepIndex                                       int
	// dueActions has the actions of later steps, by their index.
	dueActions map[int][]func()
	current    map[*viewer]*process
	pairs      []*pair
	// backups has earlier states of the current history of each shard, in order.
	backups [virtualcluster.ShardCount][]virtualcluster.ShardBackup
	// earlierWallets has a copy of each wallet, as a device's backup would.
	earlierWallets map[*viewer]*client.MemoryStore
}

// drawRate returns 0 or a share of maxRate, so that seeds differ in their kinds of fault.
func drawRate(random *rand.Rand, maxRate float64) float64 {
	return maxRate * float64(random.IntN(4)) / 3
}

func newRandomRun(w *world, seed uint64) *randomRun {
	random := rand.New(rand.NewPCG(seed, 0))
	r := &randomRun{
		world: w, random: random, restoreRate: drawRate(random, 0.006), exitRate: drawRate(random, 0.008),
		disconnectRate: drawRate(random, 0.01), skipRate: drawRate(random, 0.004),
		dueActions: map[int][]func(){}, current: map[*viewer]*process{}, earlierWallets: map[*viewer]*client.MemoryStore{},
	}
	if random.IntN(2) == 0 {
		w.policy.MaxTokenAge = 10 * time.Second
	}
	w.setFilter(newRandomFilter(rand.New(rand.NewPCG(seed, 1))))
	w.forgetsSessions = true
	r.recordBackup()
	return r
}

func newRandomFilter(random *rand.Rand) virtualcluster.Filter {
	lossRate, delayRate, repeatRate := drawRate(random, 0.06), drawRate(random, 0.06), drawRate(random, 0.15)
	halfOpenRate := drawRate(random, 0.3)
	drawDelay := func() time.Duration {
		return time.Duration(random.Int64N(int64(maxFrameDelay))) >> (3 * random.IntN(4))
	}
	return func(frame virtualcluster.Frame) []time.Duration {
		isOpen := hasMessage(frame, protocol.TypeJoin, protocol.TypeOpen, protocol.TypeJoined, protocol.TypeOpened,
			protocol.TypePackedJoined, protocol.TypePackedOpened)
		switch {
		case isOpen && random.Float64() < halfOpenRate:
			frame.Connection.LeaveHalfOpen()
			return []time.Duration{drawDelay()}
		case random.Float64() < lossRate:
			return nil
		case random.Float64() < delayRate:
			return []time.Duration{drawDelay()}
		case random.Float64() < repeatRate:
			return []time.Duration{virtualcluster.DefaultDelay, drawDelay()}
		}
		return deliverOnce
	}
}

func (r *randomRun) occurs(rate float64) bool { return r.random.Float64() < rate }

// scheduleAction runs action in a later step, which is mostly a near one.
func (r *randomRun) scheduleAction(action func()) {
	dueIndex := r.stepIndex + 1 + r.random.IntN(maxActionStepCount)>>(2*r.random.IntN(4))
	r.dueActions[dueIndex] = append(r.dueActions[dueIndex], action)
}

func (r *randomRun) runSteps() {
	for r.stepIndex = range stepCount {
		for _, action := range r.dueActions[r.stepIndex] {
			action()
		}
		for _, v := range r.viewers {
			r.stepViewer(v)
		}
		r.pairs = slices.DeleteFunc(r.pairs, func(p *pair) bool { return !r.stepPair(p) })
		r.stepCluster()
		r.runFor(stepDuration)
	}
	var chainCount, tokenCount, lostCount, unknownCount int64
	for _, p := range r.processes {
		stats := p.Stats()
		chainCount, tokenCount = chainCount+int64(len(p.record.paid)), tokenCount+stats.TokensPaid
		lostCount, unknownCount = lostCount+stats.TokensLost, unknownCount+stats.TokensUnknown
	}
	r.t.Logf("%d processes paid %d tokens on %d chains across %d restores; %d were lost and %d unknown",
		len(r.processes), tokenCount, chainCount, r.restoreCount, lostCount, unknownCount)
}

func (r *randomRun) stepViewer(v *viewer) {
	p := r.current[v]
	switch {
	case p == nil || p.isStopped() && r.occurs(0.1):
		if earlier := r.earlierWallets[v]; earlier != nil && r.occurs(0.3) {
			v.wallet = earlier.Clone()
		}
		r.current[v] = r.startProcess(v)
	case p.hasExited:
	case r.occurs(r.exitRate):
		[]func(){p.closeProcess, p.crashProcess, p.closePage}[r.random.IntN(3)]()
	case r.occurs(r.disconnectRate) && v.dialer.GetLastConnection() != nil:
		if connection := v.dialer.GetLastConnection(); r.occurs(0.5) {
			connection.LeaveHalfOpen()
		} else {
			connection.Close()
		}
	case r.occurs(r.exitRate / 2):
		// A browser freezes the page, and later shows it again.
		p.Suspend()
		r.scheduleAction(p.Resume)
	case r.occurs(0.02):
		r.earlierWallets[v] = v.wallet.Clone()
	case r.occurs(0.05) && r.countPairs(p) < maxPairsPerProcess:
		p.FindAndFundPeers(2, r.random.IntN(3))
	default:
		for _, candidate := range r.takeCandidates(p) {
			if r.countPairs(p) == maxPairsPerProcess || r.occurs(0.2) {
				continue
			}
			if offered := r.offerPair(p, candidate); offered != nil {
				r.pairs = append(r.pairs, offered)
			}
		}
	}
}

func (r *randomRun) countPairs(downloader *process) (count int) {
	for _, p := range r.pairs {
		if p.downloader == downloader {
			count++
		}
	}
	return count
}

// stepPair reports whether p is still connected.
func (r *randomRun) stepPair(p *pair) bool {
	if p.downloader.hasExited || p.uploader.hasExited || r.occurs(0.008) || r.occurs(0.7) && !p.deliverMessages() {
		// The messages in transit are lost, and each side notices the failure in its own time.
		r.scheduleAction(p.payer.Abandon)
		r.scheduleAction(p.payee.Close)
		return false
	}
	if len(p.inTransit) == 0 && r.occurs(0.012) {
		p.payer.Close()
		p.payee.Close()
		return false
	}
	p.sendCommitments()
	if r.occurs(0.5) {
		p.transferChunk()
	}
	return true
}

func (r *randomRun) stepCluster() {
	switch {
	case r.occurs(4 * r.restoreRate):
		r.recordBackup()
	case r.occurs(r.restoreRate):
		var backup virtualcluster.Backup
		for shard, earlier := range r.backups {
			index := max(len(earlier)-1-r.random.IntN(3), 0)
			backup[shard], r.backups[shard] = earlier[index], earlier[:index+1]
		}
		r.restore(backup)
	case r.occurs(r.disconnectRate / 2):
		r.cluster.RestartGateway(r.random.IntN(virtualcluster.GatewayCount))
	case r.occurs(r.disconnectRate / 2):
		r.cluster.StallServices(time.Duration(r.random.Int64N(int64(maxFrameDelay))))
	case r.occurs(r.skipRate):
		r.skipServingTime(2 * indexRetention)
	case r.occurs(r.skipRate / 2):
		r.passDay()
	}
}

func (r *randomRun) recordBackup() {
	for shard, backup := range r.cluster.BackUp() {
		r.backups[shard] = append(r.backups[shard], backup)
	}
}
