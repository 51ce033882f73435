package router

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestAnswerToAHeartbeatDoesNotMakeABrokerSaturatedForGood(t *testing.T) {
	const roundTrip = 4 * slowPingDelay
	var history pingHistory
	now := time.Now()
	sendPings := func(duration, roundTrip time.Duration) {
		for end := now.Add(duration); now.Before(end); now = now.Add(2 * minPingInterval) {
			history.recordPing(now)
			history.recordPong(0, now.Add(roundTrip))
		}
	}
	sendPings(minPingInterval, 0)
	sendPings(2*minRoundTripPeriod+time.Second, roundTrip)
	testutil.RequireEqual(t, "saturated at the usual round trip", history.isSaturated(), false)
	sendPings(minRoundTripPeriod-time.Second, 2*roundTrip)
	testutil.RequireEqual(t, "saturated at twice that", history.isSaturated(), true)
}
