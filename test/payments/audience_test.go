package payments

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/viewer/pairing"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
	"github.com/novellastream/chunkpay/test/virtualcluster"
)

const (
	tickInterval     = 500 * time.Millisecond
	slotCount        = 4
	meanPairLifetime = 2 * time.Minute
)

// audience is a set of players that run the shipped pairing planner, and reach each other in memory.
type audience struct {
	t       *testing.T
	cluster *virtualcluster.Cluster
	random  *rand.Rand
	players []*player

	// mutex guards events, to which the clients' goroutines append.
	mutex  sync.Mutex
	events []func()
}

// player is the pairing.Host of one viewer. Each of its offers connects at the next tick.
type player struct {
	*client.Client
	audience *audience
	planner  *pairing.Planner
	hasLeft  bool
}

func (a *audience) startPlayer(subject string) *player {
	p := &player{audience: a}
	config := a.cluster.BuildClientConfig(subject, a.cluster.NewDialer(len(a.players)))
	config.Handlers.Peers = func(candidates []client.Candidate) {
		a.postEvent(func() { p.planner.AddTrackerCandidates(candidates, false, time.Now()) })
	}
	p.Client = testutil.Must(client.New(config))
	a.t.Cleanup(p.Abort)
	p.planner = pairing.NewPlanner(p, p.Client)
	announce := client.Announce{Title: title, Position: 100, HeldBehind: 100, HeldAhead: 100, SpareKbps: 50_000, Transports: 1}
	testutil.RequireNoError(a.t, p.Announce(announce))
	a.players = append(a.players, p)
	return p
}

// postEvent makes the test's goroutine call event at the next tick.
func (a *audience) postEvent(event func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.events = append(a.events, event)
}

// runFor plays for duration, and returns the share of the due chunks that were paid.
func (a *audience) runFor(duration time.Duration) (paidShare float64) {
	dueCount, paidCount := 0, 0
	for range duration / tickInterval {
		time.Sleep(tickInterval)
		a.mutex.Lock()
		events := a.events
		a.events = nil
		a.mutex.Unlock()
		for _, event := range events {
			event()
		}
		for _, p := range a.players {
			if p.hasLeft {
				continue
			}
			p.replacePairs()
			if dueCount++; p.transferChunk() {
				paidCount++
			}
		}
	}
	return float64(paidCount) / float64(dueCount)
}

func (a *audience) findPlayer(account payword.AccountID) *player {
	return a.players[slices.IndexFunc(a.players, func(p *player) bool { return p.Account() == account })]
}

// startExit ends the pairs of p in both directions, and calls Close without a deadline.
func (p *player) startExit() {
	p.hasLeft = true
	p.planner.Restart()
	for _, downloader := range p.audience.players {
		for _, plan := range slices.Clone(downloader.planner.Pairs()) {
			if plan.Handle.Account == p.Account() {
				downloader.Disconnect(plan)
			}
		}
	}
	go func() { _ = p.Close(p.audience.t.Context()) }() // The test reads the outcome from Stats.
}

func (p *player) replacePairs() {
	for _, plan := range slices.Clone(p.planner.Pairs()) {
		if plan.HasSlot() && plan.Link != nil && p.audience.random.IntN(int(meanPairLifetime/tickInterval)) == 0 {
			p.Disconnect(plan)
		}
	}
	p.planner.Update(pairing.Demand{SlotCount: slotCount, RequiredSlotCount: slotCount}, time.Now())
}

// transferChunk pays a random funded uploader for one chunk, and reports whether there is one.
func (p *player) transferChunk() bool {
	plans := p.planner.Pairs()
	for _, index := range p.audience.random.Perm(len(plans)) {
		plan := plans[index]
		payee, isConnected := plan.Link.(*client.Payee)
		if !isConnected || !plan.HasSlot() || plan.Payer.FundedBytes() < payword.ChunkSize || payee.Reserve(payword.ChunkSize) != nil {
			continue
		}
		for _, payment := range testutil.Must(plan.Payer.Pay(payword.ChunkSize)) {
			testutil.Must(payee.AcceptPayment(payment))
		}
		p.planner.MarkDelivered(plan)
		return true
	}
	return false
}

func (p *player) passCommitments(plan *pairing.Pair) {
	if !slices.Contains(p.planner.Pairs(), plan) {
		return
	}
	for _, commitment := range p.planner.HandleFunding(plan, time.Now()) {
		testutil.RequireNoError(p.audience.t, plan.Link.(*client.Payee).AcceptCommitment(commitment))
	}
}

func (p *player) ScoreCandidate(candidate *pairing.Candidate, _ bool) float64 {
	if p.audience.findPlayer(candidate.Handle.Account).hasLeft {
		return 0
	}
	return 1 + p.audience.random.Float64()
}

func (p *player) Connect(plan *pairing.Pair) {
	if plan.Relay == nil && p.planner.SendOffer(plan, nil) != nil {
		p.audience.postEvent(func() { p.Disconnect(plan) })
		return
	}
	p.audience.postEvent(func() {
		if uploader := p.audience.findPlayer(plan.Handle.Account); slices.Contains(p.planner.Pairs(), plan) {
			plan.Link = uploader.NewPayee(p.Account())
			p.planner.MarkConnected(plan, uploader.Handle(), plan.Peer)
			p.passCommitments(plan)
		}
	})
}

func (*player) Activate(*pairing.Pair) {}

func (p *player) Disconnect(plan *pairing.Pair) {
	p.planner.Remove(plan, time.Now())
	if plan.Payer != nil {
		plan.Payer.Close()
	}
	if payee, isConnected := plan.Link.(*client.Payee); isConnected {
		payee.Close()
	}
}

func (p *player) RequestIntroductions(relay *pairing.Pair) {
	a := p.audience
	a.postEvent(func() {
		var candidates []pairing.Candidate
		for _, index := range a.random.Perm(len(a.players))[:min(len(a.players), pairing.MaxIntroductions)] {
			if neighbour := a.players[index]; neighbour != p && neighbour.Connected() {
				candidate := pairing.Candidate{Ticket: new(protocol.Ticket)}
				candidate.Handle.Account, candidate.SpareKbps = neighbour.Account(), 50_000
				candidates = append(candidates, candidate)
			}
		}
		p.planner.AddIntroductions(relay, candidates, time.Now())
	})
}

func (p *player) Notify(plan *pairing.Pair) func() {
	return func() { p.audience.postEvent(func() { p.passCommitments(plan) }) }
}
