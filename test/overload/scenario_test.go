//go:build linux

package overload

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/load/workload"
)

// A busy machine stalls processes for seconds, which delays frames and adds retries and reconnections.
// So the short scenarios limit no latency. They count the frames that their event causes.
const (
	shortViewerCount = 2000
	// shortBudget is in packets a second for each viewer.
	shortBudget                   = 0.75
	shortEventStart, shortRunTime = 10, 100
)

// runShortScenario runs event under the packet budget, and requires that nothing is lost or pending.
func runShortScenario(t *testing.T, event workload.Event) *timeline {
	f := startService(t, noProxy)
	audience := buildWorkload(shortRunTime, event)
	audience.Viewers.InitialCount = shortViewerCount
	audience.Catalog.TitleCount = titleCount * shortViewerCount / viewerCount
	f.startBench(audience)
	f.setPacketBudget(shortBudget*shortViewerCount, time.Second)
	return f.finishBench()
}

// checkFrameCount limits the frames with causes during event, for each viewer that takes part in it.
func (l *timeline) checkFrameCount(event workload.Event, maxFramesPerViewer float64, causes ...client.FrameCause) {
	l.t.Helper()
	interval := l.sumSeconds(int(event.At), int(event.At+event.Over))
	countsByCause := interval.CountFramesByCause()
	var frameCount int64
	for _, cause := range causes {
		frameCount += countsByCause[string(cause)]
	}
	framesPerViewer := float64(frameCount) / float64(event.Count)
	l.t.Logf("%v caused %.2f frames for each viewer; all frames are %v", causes, framesPerViewer, countsByCause)
	if frameCount == 0 || framesPerViewer > maxFramesPerViewer {
		l.t.Errorf("expected more than 0 and at most %.2f frames for each viewer", maxFramesPerViewer)
	}
}

// TestShortScenarioBurst lets every viewer leave within 30 s. Those that linger leave after that time.
func TestShortScenarioBurst(t *testing.T) {
	t.Parallel()
	event := workload.Event{At: shortEventStart, Type: workload.Leave, Count: shortViewerCount, Over: 30}
	runShortScenario(t, event).checkFrameCount(event, 1.4, client.FrameCauseExit, "replacement")
}

// TestShortScenarioAutoplay moves a quarter of the viewers to the next episode within 10 s. They keep their pairs.
func TestShortScenarioAutoplay(t *testing.T) {
	t.Parallel()
	event := workload.Event{At: shortEventStart, Type: workload.Switch, Count: shortViewerCount / 4, Over: 10}
	runShortScenario(t, event).checkFrameCount(event, 2, client.FrameCauseJoin, client.FrameCauseAnswer, client.FrameCauseExit, "replacement")
}
