//go:build linux

package overload

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/load/measure"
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

// countFrames returns the number of frames with causes from second from until second to.
func (l *timeline) countFrames(from, to int, causes ...client.FrameCause) (frameCount int) {
	interval := l.sumSeconds(from, to)
	countsByCause := interval.CountFramesByCause()
	l.t.Logf("the frames from second %d to %d are %v", from, to, countsByCause)
	for _, cause := range causes {
		frameCount += int(countsByCause[string(cause)])
	}
	return frameCount
}

// TestShortScenarioBurst lets every viewer leave within 30 s. Half of them linger for up to 55 s, so about 300
// close after lateSecond. By then, the retries of viewers that close at once have ended.
func TestShortScenarioBurst(t *testing.T) {
	t.Parallel()
	const eventSeconds, lateSecond, minFrameCount = 30, 60, shortViewerCount / 20
	line := runShortScenario(t, workload.Event{At: shortEventStart, Type: workload.Leave, Count: shortViewerCount, Over: eventSeconds})
	if frameCount := line.countFrames(lateSecond, shortRunTime, client.FrameCauseExit); frameCount < minFrameCount {
		t.Errorf("%d frames of exits have followed second %d, expected at least %d", frameCount, lateSecond, minFrameCount)
	}
}

// TestShortScenarioAutoplay moves a quarter of the viewers to the next episode within 10 s. They keep their pairs.
func TestShortScenarioAutoplay(t *testing.T) {
	t.Parallel()
	const eventSeconds, switchCount, maxFrameCount = 10, shortViewerCount / 4, shortViewerCount / 2
	line := runShortScenario(t, workload.Event{At: shortEventStart, Type: workload.Switch, Count: switchCount, Over: eventSeconds})
	if count := line.sumSeconds(0, shortRunTime).Counters[measure.TitleSwitches]; count < switchCount/2 {
		t.Errorf("%d viewers have switched, expected about %d", count, switchCount)
	}
	// bench counts the pairing of a viewer that has not just started a title as a replacement.
	causes := []client.FrameCause{client.FrameCauseJoin, client.FrameCauseAnswer, client.FrameCauseExit, "replacement"}
	if frameCount := line.countFrames(shortEventStart, shortEventStart+eventSeconds, causes...); frameCount > maxFrameCount {
		t.Errorf("%v have caused %d frames, expected at most %d", causes, frameCount, maxFrameCount)
	}
}
