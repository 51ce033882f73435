package conn

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

func TestAdmissionQueueAdmitsTheShareOfItsWaiters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const waiterCount = 1000
		control := admissionControl{applyShare: func(float64) error { return nil }}
		admitted, refused := make(chan *acceptedConn, waiterCount), make(chan *acceptedConn, waiterCount)
		queue := admissionQueue{getShare: control.getShare, admit: func(c *acceptedConn) { admitted <- c }, refuse: func(c *acceptedConn) { refused <- c }}
		runWithShare := func(share float64, duration time.Duration) {
			testutil.RequireNoError(t, control.setShare(share))
			time.Sleep(duration)
			synctest.Wait()
		}
		runWithShare(0, 0)
		waiters := make([]acceptedConn, waiterCount)
		for index := range waiters {
			queue.enqueue(&waiters[index])
		}
		runWithShare(0, protocol.AdmissionTimeout-2*time.Second)
		testutil.RequireEqual(t, "waiter count", queue.countWaiters(), waiterCount)

		// Each of ten batches admits 1% of the rest.
		runWithShare(0.1, time.Second)
		testutil.RequireEqual(t, "admitted count", len(admitted), 95)
		testutil.RequireEqual(t, "the newest is first", <-admitted == &waiters[waiterCount-1], true)

		runWithShare(0, 2*time.Second)
		testutil.RequireEqual(t, "refused count", len(refused), waiterCount-95)
	})
}
