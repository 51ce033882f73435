package peer

import (
	"math"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/manifest"
)

const (
	bytesPerMegabit = 125_000
	testLatency     = 40 * time.Millisecond
	// The player reads segments of 4 s at 2.5 Mbit/s, and the highest rendition has 8 Mbit/s.
	segmentDuration, segmentSize, testTopRate = 4 * time.Second, 10 * bytesPerMegabit, 8 * bytesPerMegabit
)

// testDownlink drives a bandwidthEstimator. Its rates are in Mbit/s.
type testDownlink struct {
	bandwidthEstimator
	now                  time.Time
	originRate, peerRate float64
	probedSize           int
	renditions           renditionRange
}

func newTestDownlink(originRate, peerRate float64) *testDownlink {
	d := &testDownlink{now: time.Unix(1, 0), originRate: originRate, peerRate: peerRate}
	d.renditions.topRate = testTopRate
	for _, size := range []int{100, segmentSize, segmentSize} {
		d.loadFromOrigin(size)
	}
	return d
}

func computeTransferTime(size int, megabitRate float64) time.Duration {
	return time.Duration(float64(size) / (megabitRate * bytesPerMegabit) * float64(time.Second))
}

func (d *testDownlink) loadFromOrigin(size int) {
	duration := testLatency + computeTransferTime(size, d.originRate)
	d.now = d.now.Add(duration)
	d.recordLoad(originLoad{byteCount: size, duration: duration}, d.now)
}

func (d *testDownlink) receiveFromPeers(size int) {
	const pieceSize = 10_000
	for range size / pieceSize {
		d.now = d.now.Add(computeTransferTime(pieceSize, d.peerRate))
		d.recordPeerBytes(pieceSize, d.now)
	}
}

// playFromPeers plays segments that peers deliver, and makes the probes that are due.
func (d *testDownlink) playFromPeers(playTime time.Duration) {
	for range playTime / segmentDuration {
		end := d.now.Add(segmentDuration)
		if size := min(d.planProbe(d.renditions, d.now), segmentSize); size > 0 {
			d.loadFromOrigin(size)
			d.probedSize += size
		}
		if d.receiveFromPeers(segmentSize); d.now.Before(end) {
			d.now = end
		}
	}
}

func (d *testDownlink) requireEstimate(t *testing.T, expectedRate float64) {
	t.Helper()
	if rate := d.getEstimate().BytesPerSecond / bytesPerMegabit; math.Abs(rate/expectedRate-1) > 0.1 {
		t.Errorf("the estimate is %.2f Mbit/s, expected %.2f", rate, expectedRate)
	}
}

func TestEstimateFollowsARiseWhilePeersDeliver(t *testing.T) {
	for name, testCase := range map[string]struct {
		peerRate float64
		timeout  time.Duration
	}{
		"the peers show it":       {30, 2 * segmentDuration},
		"the peers are no faster": {4, maxProbeInterval + segmentDuration},
	} {
		t.Run(name, func(t *testing.T) {
			link := newTestDownlink(4.5, 4)
			link.playFromPeers(5 * time.Minute)
			link.requireEstimate(t, 4.5)
			link.originRate, link.peerRate = 100, testCase.peerRate
			link.playFromPeers(testCase.timeout)
			if rate := link.getEstimate().BytesPerSecond / bytesPerMegabit; rate < 50 || rate > 101 {
				t.Errorf("the estimate is %.2f Mbit/s, expected 50 to 100", rate)
			}
		})
	}
}

func TestProbesOfASteadyLinkAreRare(t *testing.T) {
	const playTime = 20 * time.Minute
	for name, testCase := range map[string]struct {
		originRate, peerRate float64
		maxSize              int
	}{
		"narrow downlink":                     {4.5, 4, 23 * manifest.ChunkSize},
		"the origin is slower than the peers": {4.5, 50, 23*manifest.ChunkSize + segmentSize},
		"the estimate allows every rendition": {20, 50, 0},
	} {
		t.Run(name, func(t *testing.T) {
			link := newTestDownlink(testCase.originRate, testCase.peerRate)
			link.playFromPeers(playTime)
			link.requireEstimate(t, testCase.originRate)
			if link.probedSize > testCase.maxSize {
				t.Errorf("the probes of %v took %d bytes, expected at most %d", playTime, link.probedSize, testCase.maxSize)
			}
		})
	}
}

func TestSlowSmallLoadDoesNotLowerTheEstimate(t *testing.T) {
	link := newTestDownlink(12, 10)
	link.originRate = 6 // The sender's window opens too late for one chunk.
	link.playFromPeers(10 * time.Minute)
	for range 10 {
		link.loadFromOrigin(manifest.ChunkSize) // It completes a segment.
	}
	link.requireEstimate(t, 12)
}

func TestEstimateFallsWithinTwoSegments(t *testing.T) {
	link := newTestDownlink(100, 4)
	link.originRate = 3
	link.loadFromOrigin(segmentSize)
	link.loadFromOrigin(segmentSize)
	if rate := link.getEstimate().BytesPerSecond / bytesPerMegabit; rate > 4.5 {
		t.Errorf("the estimate is %.2f Mbit/s on a link of 3, expected at most 4.5", rate)
	}
}

func TestEstimateIncludesThePeersShareOfTheDownlink(t *testing.T) {
	link := newTestDownlink(8, 4)
	for range 10 {
		startedAt := link.now
		link.now = link.now.Add(testLatency)
		link.receiveFromPeers(segmentSize)
		load := originLoad{byteCount: segmentSize, duration: link.now.Sub(startedAt)}
		if share := link.recordLoad(load, link.now); math.Abs(share-0.5) > 0.02 {
			t.Fatalf("the origin's share is %.2f, expected 0.5", share)
		}
	}
	link.requireEstimate(t, 8)
}

func TestConcurrentLoadsAddUp(t *testing.T) {
	link := &testDownlink{now: time.Unix(1, 0)}
	duration := computeTransferTime(maxOriginPrefetches*manifest.ChunkSize, 8)
	for range 10 {
		link.now = link.now.Add(segmentDuration)
		for range maxOriginPrefetches {
			link.recordLoad(originLoad{manifest.ChunkSize, duration, true}, link.now)
		}
	}
	if rate := link.getEstimate().BytesPerSecond / bytesPerMegabit; rate < 8 || rate > 9.5 {
		t.Errorf("the estimate is %.2f Mbit/s, expected 8 to 9.5", rate)
	}
}

func TestFailedProbeIsNotRepeatedAtOnce(t *testing.T) {
	link := newTestDownlink(4.5, 4)
	failedAt := link.now.Add(minProbeInterval)
	testutil.RequireEqual(t, "first probe", link.planProbe(link.renditions, failedAt), manifest.ChunkSize)
	testutil.RequireEqual(t, "early probe", link.planProbe(link.renditions, failedAt.Add(maxProbeInterval-1)), 0)
	testutil.RequireEqual(t, "late probe", link.planProbe(link.renditions, failedAt.Add(maxProbeInterval)), manifest.ChunkSize)
}

func TestProbeOfALowBufferFindsAFall(t *testing.T) {
	link := newTestDownlink(100, 3)
	link.renditions, link.originRate = renditionRange{}, 3
	link.playFromPeers(time.Minute)
	testutil.RequireEqual(t, "bytes probed with a full buffer", link.probedSize, 0)
	link.renditions.mayFall = true
	link.playFromPeers(segmentDuration)
	link.requireEstimate(t, 3)
}

func TestFastPeersDoNotRaiseTheEstimateOfASlowOrigin(t *testing.T) {
	link := newTestDownlink(4, 40)
	startedAt := link.now
	link.now = link.now.Add(testLatency)
	link.receiveFromPeers(10 * segmentSize)
	share := link.recordLoad(originLoad{byteCount: segmentSize, duration: link.now.Sub(startedAt)}, link.now)
	if link.requireEstimate(t, 4); share < 0.95 {
		t.Errorf("the origin's share is %.2f, expected 1", share)
	}
}

func TestQueuedSmallResponsesDoNotRaiseTheEstimate(t *testing.T) {
	link := newTestDownlink(4, 4)
	for range 10 {
		link.recordLoad(originLoad{byteCount: 8000, duration: time.Second}, link.now)
		link.loadFromOrigin(manifest.ChunkSize / 2)
	}
	link.requireEstimate(t, 4)
}
