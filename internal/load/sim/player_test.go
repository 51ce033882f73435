package sim

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/load/network/internet"
	"github.com/novellastream/chunkpay/internal/load/workload"
	"github.com/novellastream/chunkpay/internal/media/origin/synthetic"
)

func TestMediaBufferCountsStallsAndLowBuffer(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	at := func(seconds time.Duration) time.Time { return start.Add(seconds * time.Second) }
	buffer := newMediaBuffer(100*time.Second, 140*time.Second, at(7))
	// Playback starts at second 2, has under 6 s of buffer from second 4, and stalls from second 10 to 13.
	testutil.RequireEqual(t, "isFirst", buffer.appendSegment(segment{8 * time.Second, 800, 200}, at(2)), true)
	figures, bufferedSize := buffer.takeFigures(at(6))
	testutil.RequireEqual(t, "the figures at second 6", figures, playbackFigures{playedSize: 400, peerSize: 100, watchTime: 4 * time.Second})
	testutil.RequireEqual(t, "the buffered bytes at second 6", bufferedSize, 400)

	// The buffer is low again from second 19 to 20. The rest of the title then plays until second 45.
	testutil.RequireEqual(t, "isFirst", buffer.appendSegment(segment{12 * time.Second, 1200, 1200}, at(13)), false)
	buffer.appendSegment(segment{20 * time.Second, 2000, 0}, at(20))
	figures, bufferedSize = buffer.takeFigures(at(100))
	testutil.RequireEqual(t, "the later figures", figures, playbackFigures{
		playedSize: 3600, peerSize: 1300, watchTime: 39 * time.Second, stallTime: 3 * time.Second,
		settledTime: 38 * time.Second, lowBufferTime: (13 - 7 + 1) * time.Second,
	})
	testutil.RequireEqual(t, "the buffered bytes at the end", bufferedSize, 0)
}

func listTracks(plan *renditionPlan, segmentCount int) (tracks []uint16) {
	for range segmentCount {
		tracks = append(tracks, plan.getTrack())
		plan.recordSegment(synthetic.SegmentDuration)
	}
	return tracks
}

func TestViewerStartsTwoRenditionsLower(t *testing.T) {
	source := &workload.Workload{Renditions: []workload.Rendition{{Mbps: 5}, {Mbps: 1}, {Mbps: 8}, {Mbps: 2.5}}}
	for _, testCase := range []struct {
		rendition int
		isPlaying bool
		expected  []uint16
	}{
		{2, false, []uint16{3, 0, 2, 2}},
		{3, false, []uint16{1, 1, 3, 3}},
		{1, false, []uint16{1, 1, 1, 1}},
		{2, true, []uint16{2, 2, 2, 2}},
	} {
		plan := newRenditionPlan(source, internet.Profile{Rendition: testCase.rendition}, testCase.isPlaying)
		if tracks := listTracks(plan, len(testCase.expected)); !slices.Equal(tracks, testCase.expected) {
			t.Errorf("%+v: the tracks are %v", testCase, tracks)
		}
	}
}

func TestSwitchesHaveTheWorkloadsRate(t *testing.T) {
	const hourCount, segmentsPerHour = 2000, int(time.Hour / synthetic.SegmentDuration)
	source := testutil.Must(workload.Load("internet"))
	tracks := listTracks(newRenditionPlan(source, internet.Profile{Rendition: 1}, true), hourCount*segmentsPerHour)
	var switchCount, droppedCount float64
	for index, track := range tracks {
		if track != 1 {
			testutil.RequireEqual(t, "the track after a drop", track, 2)
			droppedCount++
		}
		if index > 0 && track != tracks[index-1] {
			switchCount++
		}
	}
	dropSeconds := droppedCount * synthetic.SegmentDuration.Seconds() / (switchCount / 2)
	if rate := switchCount / hourCount; math.Abs(rate-5) > 0.25 || math.Abs(dropSeconds-60) > 3 {
		t.Errorf("there are %.2f switches an hour, and a drop lasts %.1f s; expected 5 and 60", rate, dropSeconds)
	}
}
