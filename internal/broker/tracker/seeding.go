package tracker

import (
	"cmp"
	"math"
	"sort"
	"time"

	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// Demand exceeds supply where viewers fetch from the origin. The tracker averages
// their reports by position, and sends idle uploaders to those ranges. Rates are in
// chunks of payword.ChunkSize per second. journal/decisions/directed-seeding.md has the gains.

const (
	// A swarm's demand is kept for each bucketLength chunks, up to maxBucketCount buckets.
	bucketLength   = 256
	maxBucketCount = 1024
	// demandTimeConstant is the averaging time of demand.
	demandTimeConstant = time.Minute
	// minSeededMembers is the size below which a swarm has too few viewers in any
	// range to repay it. An account counts with at most maxAudienceMembers.
	minSeededMembers, maxAudienceMembers = 32, 4
	// maxAccountDemand bounds one account's part of all demand. It is below minShortage.
	maxAccountDemand = 5.5
	// minShortage is the demand below which a bucket is not seeded.
	minShortage = 6
	// minKeptDemand is the demand below which a scope is forgotten.
	minKeptDemand = 0.01
	// Demand in the seeder's own network counts 1+localDemandBonus times in the choice of its range.
	localDemandBonus = 3
	// A range is expected to be served minReturn times, and to have demandMargin
	// times the demand that its seeder can serve.
	minReturn, demandMargin = 4, 3
	// A viewer that lacks supply searches about once a minute, so few find a range shorter
	// than usualSeedLength. A device that cannot repay that gets at least minSeedLength.
	minSeedLength, usualSeedLength, maxSeedLength = 128, 256, 512
	// The origin bytes of a viewer within startupLength chunks of the title's start are
	// those of its start-up, which no seeder saves.
	startupLength = 64
	// shortageInterval is the time between two scans of all swarms.
	shortageInterval = 2 * time.Second
	// drawCount is the number of shortages of which a seeder gets the largest.
	drawCount = 4
	// maxSpareSampleSize bounds the uploaders of one tier from which spare capacity is estimated.
	maxSpareSampleSize = 1024

	kbpsPerChunkRate = payword.ChunkSize * 8 / 1000.0
)

// decayingRate is one account's part of a sum that decays like demand.
type decayingRate struct {
	rate float32
	// decayedAtMillis wraps around. A rate that is 25 days old then decays once more.
	decayedAtMillis int32
}

func (d *decayingRate) getRate(now time.Duration) float64 {
	if d.rate == 0 {
		return 0
	}
	elapsedMillis := max(int32(now.Milliseconds())-d.decayedAtMillis, 0)
	return float64(d.rate) * computeDecayFactor(time.Duration(elapsedMillis)*time.Millisecond)
}

// addUpTo adds and returns as much of rate as keeps the total within limit.
func (d *decayingRate) addUpTo(rate, limit float64, now time.Duration) float64 {
	previous := d.getRate(now)
	rate = max(min(rate, limit-previous), 0)
	d.rate, d.decayedAtMillis = float32(previous+rate), int32(now.Milliseconds())
	return rate
}

// computeSupplyLimit returns the most demand that the ranges and the announced capacity of a
// together offset. It is twice what matching believes, since a low estimate costs origin bytes.
func (a *account) computeSupplyLimit() float64 {
	return min(2*a.computeCreditLimit(), maxSpareKbps) / kbpsPerChunkRate
}

func computeDecayFactor(elapsed time.Duration) float64 {
	return math.Exp(-float64(elapsed) / float64(demandTimeConstant))
}

// shortage is a bucket whose demand exceeds minShortage.
type shortage struct {
	swarm  *swarm
	demand *demand
	bucket int
	// cumulativeRate is the demand of this and all earlier shortages.
	cumulativeRate float64
}

// shortageList is the result of the last scan.
type shortageList struct {
	byScope   map[demandScope][]shortage
	expiresAt time.Duration
}

// RecordOriginBytes records that member has fetched originKiB from the origin since
// the last call. A member that is not playing has no demand.
func (t *Tracker) RecordOriginBytes(member *Member, originKiB uint32, now time.Duration) {
	s := member.swarm
	if s == nil || s.audienceCount < minSeededMembers || s.key.Premium || member.chunksPerMinute == 0 || originKiB == 0 {
		return
	}
	_, position, _ := member.estimateRange(now)
	bucket := int(position / bucketLength)
	if position < startupLength || bucket >= maxBucketCount {
		return
	}
	d := s.ensureDemand(findDemandScope(member.locality))
	if now-d.decayedAt > shortageInterval {
		d.decay(now)
	}
	// A seeder that cannot reach the member saves none of its bytes.
	rate := float64(originKiB) * 1024 / payword.ChunkSize / demandTimeConstant.Seconds() * estimateReachableShare(member.reachability)
	d.addRate(bucket, member.locality.Labels.Network, member.account.demand.addUpTo(rate, maxAccountDemand, now))
}

func (s *swarm) ensureDemand(scope demandScope) *demand {
	if s.demands == nil {
		s.demands = make(map[demandScope]*demand)
	}
	if s.demands[scope] == nil {
		s.demands[scope] = new(demand)
	}
	return s.demands[scope]
}

func (t *Tracker) listShortages(scope demandScope, now time.Duration) []shortage {
	list := &t.shortageList
	if now < list.expiresAt {
		return list.byScope[scope]
	}
	*list = shortageList{make(map[demandScope][]shortage), now + shortageInterval}
	for _, s := range t.swarms {
		for scope, d := range s.demands {
			if d.decay(now) < minKeptDemand {
				delete(s.demands, scope)
			} else if s.audienceCount >= minSeededMembers {
				list.byScope[scope] = appendShortages(list.byScope[scope], s, d)
			}
		}
	}
	return list.byScope[scope]
}

func appendShortages(shortages []shortage, s *swarm, d *demand) []shortage {
	for bucket, rate := range d.rates {
		if rate < minShortage {
			continue
		}
		if len(shortages) > 0 {
			rate += shortages[len(shortages)-1].cumulativeRate
		}
		shortages = append(shortages, shortage{s, d, bucket, rate})
	}
	return shortages
}

// sumShortages returns the demand of all shortages of scope.
func (t *Tracker) sumShortages(scope demandScope, now time.Duration) float64 {
	shortages := t.listShortages(scope, now)
	if len(shortages) == 0 {
		return 0
	}
	return shortages[len(shortages)-1].cumulativeRate
}

// estimateSpareRate returns the spare capacity that the uploaders of scope have for a bucket. While
// there is spare capacity, viewers use the origin only at start-up, which a seeder cannot prevent.
// Suspect accounts do not count, and the members of another share its supply limit.
func (s *swarm) estimateSpareRate(scope demandScope, bucket int, now time.Duration) (rate float64) {
	first, end := uint32(bucket*bucketLength), uint32((bucket+1)*bucketLength)
	for selected := range lastTier {
		list := &s.uploaders[selected]
		if scope != 0 {
			list = cmp.Or(s.networks[networkKey{network: uint32(scope), tier: uint16(selected)}], new(uploaderList))
		}
		var sampledKbps float64
		sample := list.entries[:min(len(list.entries), maxSpareSampleSize)]
		for index, held := range sample {
			if member := list.members[index]; max(held.first, first) < min(held.end, end) && held.class < reclaimableClass {
				overlap := float64(min(held.end, end)-max(held.first, first)) / float64(held.end-held.first)
				accountRate := max(member.account.computeSupplyLimit()-member.account.seeded.getRate(now), 0)
				creditedKbps := member.computeCreditedKbps(member.spareKbps, accountRate*kbpsPerChunkRate)
				sampledKbps += overlap * creditedKbps * estimateReachableShare(member.reachability)
			}
		}
		rate += sampledKbps / kbpsPerChunkRate * float64(len(list.entries)) / float64(max(len(sample), 1))
	}
	return rate
}

// drawShortage returns a shortage with much unmet demand that the seeder can reach, by preference in
// its network, and that demand. The rate is 0 if there is none.
func (t *Tracker) drawShortage(offer *wire.SeedOffer, now time.Duration) (best shortage, unmetRate float64) {
	scope := findDemandScope(offer.Locality)
	shortages := t.listShortages(scope, now)
	if len(shortages) == 0 || !offer.Locality.Policy.AllowsUpload() {
		return best, 0
	}
	var bestScore float64
	for range drawCount {
		threshold := t.random.Float64() * shortages[len(shortages)-1].cumulativeRate
		drawn := shortages[sort.Search(len(shortages)-1, func(index int) bool { return shortages[index].cumulativeRate > threshold })]
		rate := drawn.demand.rates[drawn.bucket] - drawn.swarm.estimateSpareRate(scope, drawn.bucket, now)
		rate *= estimateReachableShare(offer.Reachability)
		score := rate * (1 + localDemandBonus*drawn.demand.estimateNetworkShare(drawn.bucket, offer.Locality.Labels.Network))
		if rate >= minShortage && score > bestScore {
			best, unmetRate, bestScore = drawn, rate, score
		}
	}
	return best, unmetRate
}

// AssignSeedRange returns a range that an uploader with the offered capacity should
// serve minReturn times, or the zero value. It never names a premium rendition.
func (t *Tracker) AssignSeedRange(offer *wire.SeedOffer, now time.Duration) protocol.SeedRange {
	best, unmetRate := t.drawShortage(offer, now)
	if unmetRate == 0 {
		return protocol.SeedRange{}
	}
	capacity, onlineSeconds := float64(min(offer.SpareKbps, maxSpareKbps))/kbpsPerChunkRate, float64(offer.OnlineSeconds)
	length := min(max(bucketLength*demandMargin*capacity/unmetRate, usualSeedLength), maxSeedLength,
		float64(offer.MaxChunkCount), capacity*onlineSeconds/minReturn)
	if length < minSeedLength || unmetRate*onlineSeconds/bucketLength < minReturn {
		return protocol.SeedRange{}
	}
	seeder := t.accountTable.acquireAccount(offer.Account)
	defer t.accountTable.releaseAccount(seeder)
	t.evaluateAccount(seeder, now)
	servedRate := seeder.seeded.addUpTo(min(capacity, unmetRate*length/bucketLength), seeder.computeSupplyLimit(), now)
	first := max(best.bucket*bucketLength+t.random.IntN(bucketLength)-int(length)/2, 0)
	best.demand.subtract(first, int(length), servedRate)
	return protocol.SeedRange{Title: best.swarm.key.Title, Rendition: best.swarm.key.Rendition, FirstChunk: uint32(first), ChunkCount: uint16(length)}
}
