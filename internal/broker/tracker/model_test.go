package tracker

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// The model is the most popular title of liars.json at scale 0.001, in steps of one second,
// against the real Tracker. Its viewers have no neighbours, and its chunks no bytes.
const (
	modelViewerCount, modelChunkCount, modelSeconds = 700, 10_800, 180
	modelSlotCount, modelSlotKbps, modelPairSeconds = 3, 2800, 60
	modelRingSize, modelLiarConnections             = 5, 6
	liarTransport                                   = 1 << 5
)

// modelAttack describes the liars of a model run.
type modelAttack struct {
	liarCount int
	// Liars serve until honestSeconds, and take a new account every accountSeconds unless that is 0.
	honestSeconds, accountSeconds int
	// result is what an honest viewer observes of a liar.
	result protocol.PairResult
	// maxFalseReportCount limits the honest uploaders that one account reports, unless it is 0.
	maxFalseReportCount int
	// limitsActivity limits an account to one connection, and to the searches of its first 5 s.
	limitsActivity bool
	// The tracker loses its state at restartSecond, unless that is 0.
	restartSecond int
}

type model struct {
	*Tracker
	modelAttack
	random  *rand.Rand
	second  int
	events  map[int][]func()
	members []*Member
	// viewers holds the honest accounts, and rings the ring of each lying one.
	viewers                         map[payword.AccountID]*modelViewer
	rings                           map[payword.AccountID]int
	firstChainCount, liarChainCount int
	offerCount, servedCount         int
}

type modelViewer struct {
	Member
	// startPosition is the position at second 0.
	startPosition, cacheChunks, freeKbps int
}

func (m *model) getTime() time.Duration {
	if m.second >= m.restartSecond {
		return time.Duration(m.second-m.restartSecond) * time.Second
	}
	return time.Duration(m.second) * time.Second
}

func (m *model) scheduleEvent(delaySeconds int, event func()) {
	m.events[m.second+1+delaySeconds] = append(m.events[m.second+1+delaySeconds], event)
}

func (m *model) drawAccount() (id payword.AccountID) {
	binary.LittleEndian.PutUint64(id[:], m.random.Uint64())
	return id
}

func (m *model) announceViewer(v *modelViewer) {
	m.Announce(&v.Member, &protocol.Announce{
		Title: "finale", Position: uint32(v.startPosition + 4*m.second), ChunksPerMinute: 240,
		HeldBehind: uint32(v.cacheChunks), SpareKbps: uint32(v.freeKbps), Transports: 1,
	}, m.getTime())
}

func (m *model) addViewer(position int) {
	classes := []modelViewer{{}, {}, {freeKbps: 5000, cacheChunks: 1024}, {freeKbps: 5000, cacheChunks: 1024}, {freeKbps: 20_000, cacheChunks: 2048}, {freeKbps: 40_000, cacheChunks: 4096}}
	v := &classes[m.random.IntN(len(classes))]
	v.Handle.Account, v.startPosition = m.drawAccount(), position-4*m.second
	m.viewers[v.Handle.Account], m.members = v, append(m.members, &v.Member)
	m.announceViewer(v)
	m.scheduleEvent(0, func() { m.fillSlots(v, modelSlotCount) })
	m.refreshViewer(v)
}

func (m *model) refreshViewer(v *modelViewer) {
	m.Refresh(&v.Member, m.getTime())
	m.scheduleEvent(int(RefreshInterval/time.Second)-1, func() { m.refreshViewer(v) })
}

// fillSlots makes offers to the candidates of one search until slotCount have served.
func (m *model) fillSlots(v *modelViewer, slotCount int) {
	m.announceViewer(v)
	isMeasured := slotCount == modelSlotCount && m.second >= max(m.restartSecond+30, m.honestSeconds)
	for index, candidate := range m.FindCandidates(nil, &v.Member, 12, m.getTime()) {
		if slotCount == 0 || !candidate.HoldsNext {
			break
		}
		uploader := m.viewers[candidate.Handle.Account]
		if isMeasured && index < modelSlotCount {
			if m.firstChainCount++; uploader == nil {
				m.liarChainCount++
			}
		}
		// A success waits for the periodic frame, and a failure for that of the next offer.
		reportResult := func(delaySeconds int, result protocol.PairResult) {
			maxWaitSeconds := 10
			if result == protocol.PairServed {
				maxWaitSeconds = 55
			}
			m.scheduleEvent(delaySeconds+m.random.IntN(maxWaitSeconds), func() {
				m.RecordOutcome(&v.Member, protocol.Outcome{Uploader: candidate.Handle.Account, Result: result}, m.getTime())
			})
		}
		result := m.makeOffer(uploader)
		reportResult(4, result)
		if m.offerCount++; result == protocol.PairServed {
			slotCount--
			if m.servedCount++; uploader == nil {
				reportResult(m.honestSeconds-m.second+4, protocol.PairFailed)
			}
		}
	}
	m.scheduleEvent(m.random.IntN(240), func() { m.fillSlots(v, 1) })
}

// makeOffer returns the result of an offer to uploader, which is nil for a liar.
func (m *model) makeOffer(uploader *modelViewer) protocol.PairResult {
	switch {
	case m.random.Float64() < 0.2, uploader != nil && uploader.freeKbps <= modelSlotKbps:
		return protocol.PairUnused
	case uploader == nil && m.second >= m.honestSeconds:
		return m.result
	case uploader != nil:
		addCapacity := func(kbps int) { uploader.freeKbps += kbps; m.announceViewer(uploader) }
		addCapacity(-modelSlotKbps)
		m.scheduleEvent(modelPairSeconds, func() { addCapacity(modelSlotKbps) })
	}
	return protocol.PairServed
}

// startLiar runs one account of the liar at liarIndex, and then the next.
func (m *model) startLiar(liarIndex, lifetimeSeconds int) {
	id, ring, endSecond, falseReportCount := m.drawAccount(), 1+liarIndex/modelRingSize, m.second+lifetimeSeconds, 0
	m.rings[id] = ring
	members := make([]Member, modelLiarConnections)
	lastSearchSecond := modelSeconds
	if m.limitsActivity {
		members, lastSearchSecond = members[:1], m.second+5
	}
	for index := range members {
		m.members = append(m.members, &members[index])
	}
	searchAndReport := func(transports uint8) {
		m.Announce(&members[0], &protocol.Announce{Title: "finale", Network: uint32(ring), Transports: transports}, m.getTime())
		for _, candidate := range m.FindCandidates(nil, &members[0], protocol.MaxPeersPerReply, m.getTime()) {
			outcome := protocol.Outcome{Uploader: candidate.Handle.Account}
			if otherRing := m.rings[outcome.Uploader]; otherRing == ring {
				outcome.Result = protocol.PairServed
			} else if otherRing == 0 && (m.maxFalseReportCount == 0 || falseReportCount < m.maxFalseReportCount) {
				outcome.Result = protocol.PairFailed
				falseReportCount++
			}
			m.RecordOutcome(&members[0], outcome, m.getTime())
		}
	}
	var rejoin func()
	rejoin = func() {
		for index := range members {
			members[index].Handle.Account = id
			m.Remove(&members[index])
		}
		if m.accountSeconds > 0 && m.second >= endSecond {
			m.startLiar(liarIndex, m.accountSeconds)
			return
		}
		if m.second <= lastSearchSecond {
			searchAndReport(liarTransport)
			searchAndReport(1)
		}
		for index := range members {
			m.Announce(&members[index], &protocol.Announce{
				Title: "finale", HeldAhead: modelChunkCount, SpareKbps: 50_000, Network: uint32(ring), Transports: 1 | liarTransport,
			}, m.getTime())
		}
		m.scheduleEvent(2, rejoin)
	}
	rejoin()
}

// restartTracker replaces the tracker. Gateways repeat the viewers' announcements, and liars rejoin.
func (m *model) restartTracker() {
	m.Tracker = New(m.random.Uint64())
	for _, member := range m.members {
		*member = Member{Handle: member.Handle}
		if v := m.viewers[member.Handle.Account]; v != nil {
			m.announceViewer(v)
		}
	}
}

// runModel returns the share of joiners' first chains that go to liars from the tracker's second 30,
// and the share of all offers that are served.
func runModel(attack modelAttack, seed uint64) (liarFraction, servedFraction float64) {
	m := &model{
		Tracker: New(seed), modelAttack: attack, random: rand.New(rand.NewPCG(seed, 1)),
		events: map[int][]func(){}, viewers: map[payword.AccountID]*modelViewer{}, rings: map[payword.AccountID]int{},
	}
	for liarIndex := range attack.liarCount {
		m.startLiar(liarIndex, m.random.IntN(attack.accountSeconds+1))
	}
	for range modelViewerCount {
		m.addViewer(m.random.IntN(modelChunkCount))
	}
	for m.second = 1; m.second < modelSeconds; m.second++ {
		if m.second == m.restartSecond {
			m.restartTracker()
		}
		m.ExpireAccounts(m.getTime())
		for _, event := range m.events[m.second] {
			event()
		}
		joinerCount := m.second % 2
		if m.second >= 30 && m.second < 90 {
			joinerCount += 5
		}
		for range joinerCount {
			m.addViewer(0)
		}
	}
	return float64(m.liarChainCount) / float64(m.firstChainCount), float64(m.servedCount) / float64(m.offerCount)
}

func TestLiarsGetFewFirstChains(t *testing.T) {
	for name, testCase := range map[string]struct {
		attack      modelAttack
		maxFraction float64
	}{
		"never serve":              {modelAttack{liarCount: 100, result: protocol.PairFailed}, 0.10},
		"a fifth of accounts":      {modelAttack{liarCount: 400, result: protocol.PairFailed}, 0.15},
		"never connect":            {modelAttack{liarCount: 100, result: protocol.PairUnused}, 0.15},
		"few accusations":          {modelAttack{liarCount: 100, result: protocol.PairFailed, maxFalseReportCount: maxNegativeVotes}, 0.15},
		"new accounts":             {modelAttack{liarCount: 100, result: protocol.PairFailed, accountSeconds: 30}, 0.15},
		"discreet":                 {modelAttack{liarCount: 100, result: protocol.PairFailed, limitsActivity: true}, 0.15},
		"discreet new accounts":    {modelAttack{liarCount: 100, result: protocol.PairFailed, accountSeconds: 30, limitsActivity: true}, 0.40},
		"discreet after a restart": {modelAttack{liarCount: 100, result: protocol.PairFailed, limitsActivity: true, restartSecond: 100}, 0.15},
		"honest minute":            {modelAttack{liarCount: 100, result: protocol.PairFailed, honestSeconds: 60}, 0.15},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(2) {
				liarFraction, servedFraction := runModel(testCase.attack, seed)
				t.Logf("%s, seed %d: liars get %.3f of first chains, and %.3f of offers are served", name, seed, liarFraction, servedFraction)
				if liarFraction > testCase.maxFraction {
					t.Errorf("expected liars to get at most %.2f", testCase.maxFraction)
				}
			}
		})
	}
}
