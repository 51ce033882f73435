package hub

import (
	"math/rand/v2"
	"time"

	"github.com/novellastream/chunkpay/protocol"
)

const (
	// pairingShare is the part of the established audience that may start to pair in each second. A joiner's
	// pairs cost about 26 packets, so joiners then add half of that audience's own 0.25 packets a second.
	pairingShare = 0.005
	// pairingBurst is the time's worth of joiners that start at once, which absorbs the variance of a normal rate.
	pairingBurst = 2 * time.Second
	// minEstablishedCount is the audience below which a process has capacity to spare for any joiner.
	minEstablishedCount = 500
	// A connection is part of the established audience after one to two times arrivalInterval.
	arrivalInterval = 30 * time.Second
	// maxJoinerAge is the age of a connection up to which its Join is that of a new viewer, rather than a seek.
	maxJoinerAge = 5 * time.Second
)

// surgePacer spreads the pairing of a surge of joiners. More than half of a joiner's packets follow
// its first commitment, and the origin serves it meanwhile. So a gateway answers every Join at once,
// and gives each joiner the next free time at a rate that its hosts were sized to carry.
type surgePacer struct {
	// arrivalCounts holds the new connections of the interval with intervalIndex, and of the one before.
	arrivalCounts [2]int
	intervalIndex int64
	// nextStartAt is the first time that no joiner has.
	nextStartAt time.Duration
}

func (p *surgePacer) advanceInterval(now time.Duration) {
	switch index := int64(now / arrivalInterval); index - p.intervalIndex {
	case 0:
	case 1:
		p.arrivalCounts, p.intervalIndex = [2]int{0, p.arrivalCounts[0]}, index
	default:
		p.arrivalCounts, p.intervalIndex = [2]int{}, index
	}
}

func (p *surgePacer) recordArrival(now time.Duration) {
	p.advanceInterval(now)
	p.arrivalCounts[0]++
}

// recordDeparture keeps short connections from hiding the established audience.
func (p *surgePacer) recordDeparture(connectedAt, now time.Duration) {
	p.advanceInterval(now)
	if age := p.intervalIndex - int64(connectedAt/arrivalInterval); age < int64(len(p.arrivalCounts)) {
		p.arrivalCounts[age]--
	}
}

// takePairingDelay returns how long a joiner waits before it offers pairs. The process accepts
// the joiners of an audience of viewerCount, most of which other processes of its host may serve.
func (p *surgePacer) takePairingDelay(viewerCount int, now time.Duration) time.Duration {
	p.advanceInterval(now)
	establishedCount := viewerCount - p.arrivalCounts[0] - p.arrivalCounts[1]
	if establishedCount < minEstablishedCount {
		return 0
	}
	p.nextStartAt = max(p.nextStartAt, now-pairingBurst)
	delay := max(p.nextStartAt-now, 0)
	if delay > protocol.MaxPairingDelay {
		// Every time is taken, and the limit itself would gather the remaining joiners in one burst.
		return rand.N(protocol.MaxPairingDelay)
	}
	p.nextStartAt += time.Duration(float64(time.Second) / (pairingShare * float64(establishedCount)))
	return delay
}
