package tracker

import (
	"time"

	"github.com/novellastream/chunkpay/protocol"
)

// networkSlotCount is the number of parts into which the networks of a bucket's demand are hashed.
const networkSlotCount = 16

// demandScope separates the viewers that no seeder can serve together. It is the label of a network
// with protocol.PolicyRequire, and 0 for all other networks.
type demandScope uint32

func findDemandScope(locality protocol.Locality) demandScope {
	if locality.Policy == protocol.PolicyRequire {
		// The label of an unknown address is 0, and such a viewer pairs with nobody.
		return demandScope(max(locality.Labels.Network, 1))
	}
	return 0
}

// estimateReachableShare returns the share of a usual audience to which a viewer can connect. A quarter
// of viewers are open, half have IPv6, and a sixth are behind a symmetric NAT.
func estimateReachableShare(r protocol.Reachability) float64 {
	switch {
	case r.NAT == protocol.NATBlocked:
		return 0
	case r.NAT == protocol.NATSymmetric && r.HasIPv6:
		return 0.6
	case r.NAT == protocol.NATSymmetric:
		return 0.25
	}
	return 1
}

// demand is the rate at which the members of a swarm and scope fetch from the origin, by bucket.
type demand struct {
	rates []float64
	// networkRates divides what was added to each rate by the slot of the members' network.
	networkRates [][networkSlotCount]float32
	decayedAt    time.Duration
}

func (d *demand) addRate(bucket int, network uint32, rate float64) {
	addedCount := max(bucket+1-len(d.rates), 0)
	d.rates = append(d.rates, make([]float64, addedCount)...)
	d.networkRates = append(d.networkRates, make([][networkSlotCount]float32, addedCount)...)
	d.rates[bucket] += rate
	d.networkRates[bucket][network%networkSlotCount] += float32(rate)
}

// decay returns the largest rate.
func (d *demand) decay(now time.Duration) (maxRate float64) {
	factor := computeDecayFactor(now - d.decayedAt)
	for bucket := range d.rates {
		d.rates[bucket] *= factor
		maxRate = max(maxRate, d.rates[bucket])
		for slot := range networkSlotCount {
			d.networkRates[bucket][slot] *= float32(factor)
		}
	}
	d.decayedAt = now
	return maxRate
}

// estimateNetworkShare returns the share of a bucket's demand that is in network. Other networks of
// the same slot raise the estimate.
func (d *demand) estimateNetworkShare(bucket int, network uint32) float64 {
	var total float32
	for _, rate := range d.networkRates[bucket] {
		total += rate
	}
	if network == 0 || total == 0 {
		return 0
	}
	return float64(d.networkRates[bucket][network%networkSlotCount] / total)
}

// subtract lowers the demand in a new seeder's range by its rate. Later reports replace that estimate
// in the moving average, whether or not the seeder serves.
func (d *demand) subtract(first, length int, rate float64) {
	for bucket := first / bucketLength; bucket < len(d.rates) && bucket*bucketLength < first+length; bucket++ {
		overlap := min(first+length, (bucket+1)*bucketLength) - max(first, bucket*bucketLength)
		d.rates[bucket] = max(d.rates[bucket]-rate*float64(overlap)/float64(length), 0)
	}
}
