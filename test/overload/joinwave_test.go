//go:build linux

package overload

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/load/workload"
)

// TestJoinWaveRecoversFromAFullQueue fills the queue by a short cut, as a burst does by chance.
func TestJoinWaveRecoversFromAFullQueue(t *testing.T) {
	t.Parallel()
	const waveStart, cutStart, cutEnd, waveEnd, maxSeconds, queueTime = 40, 60, 63, 100, 150, 10 * time.Second
	f := startService(t, noProxy)
	f.startBench(buildWorkload(waveEnd+maxSeconds+2*windowSeconds,
		workload.Event{At: waveStart, Type: workload.Join, Count: 1200, Over: waveEnd - waveStart, Title: new(0)}))
	budget := f.applyBudget(queueTime, waveStart)
	f.waitForSecond(cutStart)
	f.setPacketBudget(budget/2, queueTime)
	f.waitForSecond(cutEnd)
	f.setPacketBudget(budget, queueTime)
	f.finishBench().checkRecovery(waveEnd, 0.95, maxSeconds)
}
