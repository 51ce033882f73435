package admission

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

// hostModel is one queue for the CPU that connected viewers leave, which suffices for capacity handshakes a second.
type hostModel struct {
	capacity, offeredRate float64
	// normalDelay is the round trip of a probe, and foreignDelay is added to it during the surge.
	normalDelay, foreignDelay time.Duration
}

// runSurge returns the mean rate of handshakes in a surge of 60 s, and the longest queue after its first 15 s.
func (m hostModel) runSurge() (meanRate float64, maxQueueTime time.Duration) {
	const step, surgeStart, surgeTime, viewerCount = time.Millisecond, 5 * time.Minute, time.Minute, 60_000
	var pacer Pacer
	var queueTime, blockedUntil time.Duration
	var waitingCount float64
	for now := step; now < surgeStart+surgeTime; now += step {
		delay := m.normalDelay + queueTime
		if now >= surgeStart {
			waitingCount, delay = waitingCount+m.offeredRate*step.Seconds(), delay+m.foreignDelay
		}
		for ; waitingCount >= 1 && blockedUntil <= now; waitingCount-- {
			blockedUntil = now + pacer.ReserveHandshake(now)
			queueTime += time.Duration(float64(time.Second) / m.capacity)
			meanRate += 1 / surgeTime.Seconds()
		}
		if queueTime = max(queueTime-step, 0); now > surgeStart+15*time.Second {
			maxQueueTime = max(maxQueueTime, queueTime)
		}
		if now%PacingPeriod == 0 {
			pacer.AddSample(CPUSample{ProbeCount: 12, DelaySum: 12 * min(delay, MaxProbeDelay), RunTime: 20 * step, WaitTime: queueTime}, viewerCount, now)
		}
	}
	return meanRate, maxQueueTime
}

func TestPacerKeepsTheQueueShortAndTheCPUBusy(t *testing.T) {
	for _, normalDelay := range []time.Duration{30 * time.Millisecond, 250 * time.Millisecond} {
		for _, offeredRate := range []float64{450, 580, 1200} {
			model := hostModel{capacity: 400, offeredRate: offeredRate, normalDelay: normalDelay}
			if rate, queueTime := model.runSurge(); rate < 0.9*model.capacity || queueTime > 200*time.Millisecond {
				t.Errorf("%+v starts %.0f handshakes a second, with a queue of up to %v", model, rate, queueTime)
			}
		}
	}
}

func TestPacerPassesASurgeThatTheHostCanCarry(t *testing.T) {
	// With foreignDelay, every viewer answers late although the host has CPU to spare.
	for _, foreignDelay := range []time.Duration{0, time.Second} {
		model := hostModel{capacity: 1000, offeredRate: 950, normalDelay: 80 * time.Millisecond, foreignDelay: foreignDelay}
		if rate, _ := model.runSurge(); rate < model.offeredRate-1 {
			t.Errorf("%+v starts %.0f handshakes a second", model, rate)
		}
	}
}

func TestOnlyManyAccountsMakeBusySourcesACrowd(t *testing.T) {
	const quietCount, busyCount = 400, 100
	for busyAccountCount, expected := range map[int]bool{0: false, 10: false, 90: true} {
		var detector CrowdDetector
		for range 20 {
			testutil.RequireEqual(t, "is a crowd", detector.Update(quietCount+busyCount, busyCount, quietCount+busyAccountCount), expected)
		}
	}
}
