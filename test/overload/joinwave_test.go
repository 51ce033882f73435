//go:build linux

package overload

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/load/workload"
)

const waveStart, waveEnd, maxWaveRecoverySeconds = 40, 100, 150

// runJoinWave fills the queue by a cut of 3 s from cutStart, as a burst does by chance.
func runJoinWave(t *testing.T, cutStart, observedSeconds int) *timeline {
	const queueTime = 10 * time.Second
	f := startService(t, noProxy)
	f.startBench(buildWorkload(waveEnd+observedSeconds,
		workload.Event{At: waveStart, Type: workload.Join, Count: 1200, Over: waveEnd - waveStart, Title: new(0)}))
	budget := f.applyBudget(queueTime, waveStart)
	f.waitForSecond(cutStart)
	f.setPacketBudget(budget/2, queueTime)
	f.waitForSecond(cutStart + 3)
	f.setPacketBudget(budget, queueTime)
	return f.finishBench()
}

func TestJoinWaveRecoversFromAFullQueue(t *testing.T) {
	t.Parallel()
	runJoinWave(t, 60, maxWaveRecoverySeconds+2*windowSeconds).checkRecovery(waveEnd, 0.95, maxWaveRecoverySeconds)
}

func TestJoinWaveRecoversFromAQueueThatFillsAtItsEnd(t *testing.T) {
	t.Parallel()
	const observedSeconds = 210
	line := runJoinWave(t, waveEnd-3, observedSeconds+2*windowSeconds)
	// This goal is missed (K17).
	line.checkRecovery(waveEnd, 0.95, maxWaveRecoverySeconds)
}
