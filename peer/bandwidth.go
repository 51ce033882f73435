package peer

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/manifest"
)

// A player chooses its rendition by the time that its downloads take, and the origin must be able to take over at that
// rendition. But a cached chunk takes no time, peers share the downlink with the origin, and the origin gives no sample
// while peers deliver everything. So the Peer estimates what the origin alone would deliver, and keeps that current
// with probes: loads of chunks that it already holds. journal/decisions/bandwidth-estimate.md has the measurements.

const (
	// A response of up to maxLatencySampleSize measures the latency, and one of at least minSampleSize the rate.
	maxLatencySampleSize, minSampleSize = 16 << 10, 64 << 10
	// A sample's weight halves with each sampleHalfLife bytes of later samples.
	sampleHalfLife = 2 << 20
	// A load that is both smaller and shorter than this may end before the sender's window has opened.
	reliableSampleSize, reliableSampleTime = 1 << 20, 500 * time.Millisecond
	// A reliable probe below fallFactor times the estimate replaces it.
	fallFactor = 0.5
	// A load that exceeds the estimate by riseFactor shows that the link may have changed, and one that
	// exceeds it by jumpFactor replaces it.
	riseFactor, jumpFactor = 1.1, 1.25
	// sufficientRateFactor times the bit rate of the highest rendition makes every player choose that one.
	sufficientRateFactor = 2
	// The interval between probes doubles while they confirm the estimate.
	minProbeInterval, maxProbeInterval = 10 * time.Second, time.Minute
	// largeProbeSize is the size of a probe while the link seems faster than the estimate. Others are one chunk.
	largeProbeSize = 2 << 20
	// The bytes from peers are recorded at historyResolution, for historyLength.
	historyResolution, historyLength = 50 * time.Millisecond, 30 * time.Second
	// peakInterval is the time over which the peak rate of the peers is measured.
	peakInterval = time.Second
)

// Bandwidth is the expected performance of the origin, while nothing else uses the downlink.
type Bandwidth struct {
	Latency time.Duration
	// BytesPerSecond is 0 before the first sample.
	BytesPerSecond float64
}

// byteHistory records when bytes arrived.
type byteHistory struct {
	total int64
	// marks hold the earlier values of total, oldest first.
	marks []byteMark
}

type byteMark struct {
	at    time.Time
	total int64
}

// add records byteCount, and reports whether it has begun a new mark.
func (h *byteHistory) add(byteCount int, now time.Time) (isNewMark bool) {
	isNewMark = len(h.marks) == 0 || now.Sub(h.marks[len(h.marks)-1].at) >= historyResolution
	if isNewMark {
		h.marks = append(h.marks[h.findMark(now.Add(-historyLength)):], byteMark{now, h.total})
	}
	h.total += int64(byteCount)
	return isNewMark
}

// findMark returns the index of the first mark that is not before at.
func (h *byteHistory) findMark(at time.Time) int {
	index, _ := slices.BinarySearchFunc(h.marks, at, func(mark byteMark, at time.Time) int { return mark.at.Compare(at) })
	return index
}

func (h *byteHistory) countSince(at time.Time) int64 {
	if index := h.findMark(at); index < len(h.marks) {
		return h.total - h.marks[index].total
	}
	return 0
}

// bandwidthEstimator holds the estimate, and decides when to probe. It is not safe for concurrent use.
type bandwidthEstimator struct {
	// meanBytes and meanSeconds are decaying sums, whose ratio is the estimate.
	meanBytes, meanSeconds float64
	// latency is the shortest duration of a small response, or 0. Later ones may have waited in the downlink's queue.
	latency time.Duration
	// Loads were in progress without a pause from busySince until busyUntil.
	busySince, busyUntil time.Time

	peerBytes byteHistory
	// peakPeerRate is the highest rate of the peers since the last large probe or fall of the estimate, in bytes per second.
	peakPeerRate float64
	// knownPeerRatio is the ratio of peakPeerRate to the estimate that the last large probe has left.
	// It exceeds 1 if the origin is slower than the downlink.
	knownPeerRatio float64

	// sampledAt is the time of the last sample or probe.
	sampledAt     time.Time
	probeInterval time.Duration
	// pendingProbeSize is the size of the probe that the next sample belongs to, or 0.
	pendingProbeSize int
	isRising         bool
	// isLowerBound is set if the estimate has jumped to the rate of a probe that was too short to measure the link.
	isLowerBound bool
}

func (b *bandwidthEstimator) getEstimate() (estimate Bandwidth) {
	estimate.Latency = b.latency
	if b.meanSeconds > 0 {
		estimate.BytesPerSecond = b.meanBytes / b.meanSeconds
	}
	return estimate
}

func (b *bandwidthEstimator) recordPeerBytes(byteCount int, now time.Time) {
	if b.peerBytes.add(byteCount, now) {
		rate := float64(b.peerBytes.countSince(now.Add(-peakInterval))-int64(byteCount)) / peakInterval.Seconds()
		b.peakPeerRate = max(b.peakPeerRate, rate)
	}
}

// originLoad is a response of the origin.
type originLoad struct {
	byteCount int
	duration  time.Duration
	// isOneOfMany marks a load of one chunk beside others, which only together show the rate.
	isOneOfMany bool
}

// recordLoad adds a load that has ended at now, and returns the share of its duration that it would have
// taken without the peers.
func (b *bandwidthEstimator) recordLoad(load originLoad, now time.Time) (share float64) {
	byteCount, duration := load.byteCount, load.duration
	if byteCount <= maxLatencySampleSize {
		b.latency = min(cmp.Or(b.latency, duration), duration)
	}
	if byteCount < minSampleSize {
		return 1
	}
	previous, probeSize := b.getEstimate(), b.pendingProbeSize
	// The latency is an upper bound, so it may explain only a part of the duration.
	start := now.Add(-max(duration-min(previous.Latency, duration/4), time.Microsecond))
	// The peers' bytes may explain why a load was slow. They never raise the estimate, since the origin may be slower
	// than the downlink.
	shortfall := max(previous.BytesPerSecond*now.Sub(start).Seconds()-float64(byteCount), 0)
	linkBytes := float64(byteCount) + min(float64(b.peerBytes.countSince(start)), shortfall)
	// A load may share the downlink with other loads, so its rate is a lower bound.
	ratio := linkBytes / now.Sub(start).Seconds() / previous.BytesPerSecond
	newPeerBytes, newTime := b.extendBusyTime(start, now)
	newBytes := float64(byteCount) + min(float64(newPeerBytes), shortfall)
	isReliable := byteCount >= reliableSampleSize || now.Sub(start) >= reliableSampleTime
	switch {
	case ratio > jumpFactor, ratio < fallFactor && probeSize > 0 && isReliable:
		b.meanBytes, b.meanSeconds = linkBytes, now.Sub(start).Seconds()
	case ratio > 1 || isReliable || load.isOneOfMany:
		weight := math.Exp2(-newBytes / sampleHalfLife)
		b.meanBytes, b.meanSeconds = weight*b.meanBytes+newBytes, weight*b.meanSeconds+newTime.Seconds()
	}
	b.isRising = ratio > riseFactor && previous.BytesPerSecond > 0
	b.isLowerBound = ratio > jumpFactor && probeSize == manifest.ChunkSize && !isReliable
	if probeSize == largeProbeSize {
		b.knownPeerRatio, b.peakPeerRate = max(b.knownPeerRatio, b.peakPeerRate/b.getEstimate().BytesPerSecond), 0
	}
	if isFalling := ratio < 1/jumpFactor && isReliable; isFalling && !load.isOneOfMany {
		b.probeInterval, b.peakPeerRate = 0, 0
	} else if b.isRising {
		b.probeInterval = 0
	}
	b.sampledAt, b.pendingProbeSize = now, 0
	return float64(byteCount) / linkBytes
}

// extendBusyTime returns the peers' bytes and the time that a load adds to those of the loads that it overlaps.
func (b *bandwidthEstimator) extendBusyTime(start, now time.Time) (newPeerBytes int64, newTime time.Duration) {
	if start.After(b.busyUntil) {
		b.busySince, b.busyUntil = start, start
	}
	newPeerBytes, newTime = b.peerBytes.countSince(b.busyUntil), now.Sub(b.busyUntil)
	if start.Before(b.busySince) {
		newTime += b.busySince.Sub(start)
		b.busySince = start
	}
	b.busyUntil = now
	return newPeerBytes, newTime
}

// renditionRange says in which directions a new estimate could change the rendition.
type renditionRange struct {
	// topRate is the byte rate of the highest rendition, or 0 if that one is being played.
	topRate float64
	// mayFall is set if there is a lower rendition, and the sources are not keeping the buffer filled.
	mayFall bool
}

// planProbe returns the size of the probe that is due, or 0.
func (b *bandwidthEstimator) planProbe(renditions renditionRange, now time.Time) int {
	if b.sampledAt.IsZero() {
		b.sampledAt = now // A title that starts from the cache is spared the origin at first.
	}
	rate, sufficientRate := b.getEstimate().BytesPerSecond, sufficientRateFactor*renditions.topRate
	mayRise := rate < sufficientRate
	arePeersFaster := b.peakPeerRate > jumpFactor*max(b.knownPeerRatio, 1)*rate
	switch interval := max(b.probeInterval, minProbeInterval); {
	case b.pendingProbeSize > 0 && now.Sub(b.sampledAt) < maxProbeInterval:
		return 0 // The last probe has failed, or is still in progress.
	// A player averages its samples, so it rises sooner if they are well above what it needs.
	case b.isRising && (rate < 2*sufficientRate || b.isLowerBound && sufficientRate > 0),
		mayRise && rate > 0 && arePeersFaster:
		b.pendingProbeSize = largeProbeSize
	case (mayRise || renditions.mayFall) && now.Sub(b.sampledAt) >= interval:
		b.pendingProbeSize, b.probeInterval = manifest.ChunkSize, min(2*interval, maxProbeInterval)
	default:
		return 0
	}
	b.sampledAt = now
	return b.pendingProbeSize
}
