package tracker

import (
	"math"
	"sort"
	"time"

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
	rate      float64
	decayedAt time.Duration
}

func (d *decayingRate) getRate(now time.Duration) float64 {
	if d.rate == 0 {
		return 0
	}
	return d.rate * computeDecayFactor(now-d.decayedAt)
}

// addUpTo adds and returns as much of rate as keeps the total within limit.
func (d *decayingRate) addUpTo(rate, limit float64, now time.Duration) float64 {
	previous := d.getRate(now)
	rate = max(min(rate, limit-previous), 0)
	d.rate, d.decayedAt = previous+rate, now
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

// demand is the rate at which a swarm's members fetch from the origin, by bucket.
type demand struct {
	rates     []float64
	decayedAt time.Duration
}

func (d *demand) decay(now time.Duration) {
	factor := computeDecayFactor(now - d.decayedAt)
	for index := range d.rates {
		d.rates[index] *= factor
	}
	d.decayedAt = now
}

// shortage is a bucket whose demand exceeds minShortage.
type shortage struct {
	swarm  *swarm
	bucket int
	// cumulativeRate is the demand of this and all earlier shortages.
	cumulativeRate float64
}

// shortageList is the result of the last scan.
type shortageList struct {
	shortages []shortage
	expiresAt time.Duration
}

// RecordOriginBytes records that member has fetched originKiB from the origin since
// the last call. A member that is not playing has no demand.
func (t *Tracker) RecordOriginBytes(member *Member, originKiB uint32, now time.Duration) {
	s := member.swarm
	if s == nil || s.audienceCount < minSeededMembers || s.key.premium || member.chunksPerMinute == 0 || originKiB == 0 {
		return
	}
	_, position, _ := member.estimateRange(now)
	bucket := int(position / bucketLength)
	if position < startupLength || bucket >= maxBucketCount {
		return
	}
	if now-s.demand.decayedAt > shortageInterval {
		s.demand.decay(now)
	}
	s.demand.rates = append(s.demand.rates, make([]float64, max(bucket+1-len(s.demand.rates), 0))...)
	s.demand.rates[bucket] += member.account.demand.addUpTo(float64(originKiB)*1024/payword.ChunkSize/demandTimeConstant.Seconds(), maxAccountDemand, now)
}

func (t *Tracker) listShortages(now time.Duration) []shortage {
	list := &t.shortageList
	if now < list.expiresAt {
		return list.shortages
	}
	clear(list.shortages)
	list.shortages, list.expiresAt = list.shortages[:0], now+shortageInterval
	var cumulativeRate float64
	for _, s := range t.swarms {
		if s.audienceCount < minSeededMembers {
			continue
		}
		s.demand.decay(now)
		for bucket, rate := range s.demand.rates {
			if rate >= minShortage {
				cumulativeRate += rate
				list.shortages = append(list.shortages, shortage{s, bucket, cumulativeRate})
			}
		}
	}
	return list.shortages
}

// estimateSpareRate returns the spare capacity that the swarm's uploaders have for a bucket. While
// there is spare capacity, viewers use the origin only at start-up, which a seeder cannot prevent.
// Suspect accounts do not count, and the members of another share its supply limit.
func (s *swarm) estimateSpareRate(bucket int, now time.Duration) (rate float64) {
	first, end := uint32(bucket*bucketLength), uint32((bucket+1)*bucketLength)
	for _, list := range s.uploaders[:lastTier] {
		var sampledKbps float64
		sample := list.ranges[:min(len(list.ranges), maxSpareSampleSize)]
		for index, held := range sample {
			if member := list.members[index]; max(held.first, first) < min(held.end, end) {
				overlap := float64(min(held.end, end)-max(held.first, first)) / float64(held.end-held.first)
				accountRate := max(member.account.computeSupplyLimit()-member.account.seeded.getRate(now), 0)
				sampledKbps += overlap * member.computeCreditedKbps(accountRate*kbpsPerChunkRate)
			}
		}
		rate += sampledKbps / kbpsPerChunkRate * float64(len(list.ranges)) / float64(max(len(sample), 1))
	}
	return rate
}

// AssignSeedRange returns a range that an uploader with the offered capacity should
// serve minReturn times, or the zero value. It never names a premium rendition.
func (t *Tracker) AssignSeedRange(seederID payword.AccountID, offer *protocol.FindSeedRange, now time.Duration) protocol.SeedRange {
	shortages := t.listShortages(now)
	if len(shortages) == 0 {
		return protocol.SeedRange{}
	}
	var best shortage
	var unmetRate float64
	for range drawCount {
		threshold := t.random.Float64() * shortages[len(shortages)-1].cumulativeRate
		drawn := shortages[sort.Search(len(shortages)-1, func(index int) bool { return shortages[index].cumulativeRate > threshold })]
		if rate := drawn.swarm.demand.rates[drawn.bucket] - drawn.swarm.estimateSpareRate(drawn.bucket, now); rate > unmetRate {
			best, unmetRate = drawn, rate
		}
	}
	if unmetRate < minShortage {
		return protocol.SeedRange{}
	}
	capacity, onlineSeconds := float64(min(offer.SpareKbps, maxSpareKbps))/kbpsPerChunkRate, float64(offer.OnlineSeconds)
	length := min(max(bucketLength*demandMargin*capacity/unmetRate, usualSeedLength), maxSeedLength,
		float64(offer.MaxChunkCount), capacity*onlineSeconds/minReturn)
	if length < minSeedLength || unmetRate*onlineSeconds/bucketLength < minReturn {
		return protocol.SeedRange{}
	}
	seeder := t.accountTable.acquireAccount(seederID)
	defer t.accountTable.releaseAccount(seeder)
	t.evaluateAccount(seeder, now)
	servedRate := seeder.seeded.addUpTo(min(capacity, unmetRate*length/bucketLength), seeder.computeSupplyLimit(), now)
	first := max(best.bucket*bucketLength+t.random.IntN(bucketLength)-int(length)/2, 0)
	best.swarm.demand.subtract(first, int(length), servedRate)
	return protocol.SeedRange{Title: best.swarm.key.title, Rendition: best.swarm.key.rendition, FirstChunk: uint32(first), ChunkCount: uint16(length)}
}

// subtract lowers the demand in a new seeder's range by its rate. Later reports replace that estimate
// in the moving average, whether or not the seeder serves.
func (d *demand) subtract(first, length int, rate float64) {
	for bucket := first / bucketLength; bucket < len(d.rates) && bucket*bucketLength < first+length; bucket++ {
		overlap := min(first+length, (bucket+1)*bucketLength) - max(first, bucket*bucketLength)
		d.rates[bucket] = max(d.rates[bucket]-rate*float64(overlap)/float64(length), 0)
	}
}
