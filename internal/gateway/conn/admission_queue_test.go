package conn

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/gateway/admission"
	"github.com/novellastream/chunkpay/protocol"
)

// negligibleRate admits no connection during a test.
const negligibleRate = 1e-9

func setRate(control *admissionControl, rate float64) {
	control.controller.Rate = rate
	control.publishLimits(admission.Sample{}, 1)
}

func blockAdmission(control *admissionControl, queue *admissionQueue) {
	setRate(control, negligibleRate)
	for queue.takeToken() {
		continue
	}
}

func TestAdmissionQueueAdmitsItsWaitersAtTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const waiterCount = 1000
		var control admissionControl
		admitted, refused := make(chan *acceptedConn, waiterCount), make(chan *acceptedConn, waiterCount)
		queue := admissionQueue{getRate: control.getRate, admit: func(c *acceptedConn) { admitted <- c }, refuse: func(c *acceptedConn) { refused <- c }}
		runAtRate := func(rate float64, duration time.Duration) {
			setRate(&control, rate)
			time.Sleep(duration)
			synctest.Wait()
		}
		blockAdmission(&control, &queue)
		waiters := make([]acceptedConn, waiterCount)
		for index := range waiters {
			queue.enqueue(&waiters[index])
		}
		runAtRate(negligibleRate, protocol.AdmissionTimeout-2*time.Second)
		testutil.RequireEqual(t, "waiter count", queue.countWaiters(), waiterCount)

		// The first of 20 batches only takes the new rate.
		runAtRate(100, time.Second)
		testutil.RequireEqual(t, "admitted count", len(admitted), 95)
		testutil.RequireEqual(t, "the newest is first", <-admitted == &waiters[waiterCount-1], true)

		runAtRate(0.1, 2*time.Second)
		// The bucket had 2 tokens left when its rate fell.
		testutil.RequireEqual(t, "refused count", len(refused), waiterCount-95-2)
	})
}
