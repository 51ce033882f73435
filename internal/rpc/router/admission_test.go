package router

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// sendUntilRefused submits requests, at most maxCount, until one is refused as
// overloaded. It waits for their replies, and returns their number.
func (f *fixture) sendUntilRefused(maxCount int) (count int) {
	f.Helper()
	for ; count < maxCount; count++ {
		if failure := f.submit(0); failure != nil {
			if failure.Reason != protocol.CodeOverloaded || failure.RetryAfter() == 0 {
				f.Fatalf("refusal is %+v, expected overloaded with a retry time", failure)
			}
			break
		}
	}
	time.Sleep(time.Millisecond)
	f.router.Flush()
	for range count {
		<-f.replies
	}
	synctest.Wait()
	return count
}

func TestShedLoadFollowsWhatTheShardAnswers(t *testing.T) {
	const offeredCount = 4000
	for name, setOverloaded := range map[string]func(*fakeBroker, bool){
		"timeouts": func(broker *fakeBroker, overloaded bool) { broker.dropsBatches = overloaded },
		"refusals": func(broker *fakeBroker, overloaded bool) {
			broker.code = map[bool]protocol.Code{true: protocol.CodeOverloaded}[overloaded]
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithRouter(t, Options{ShedLoad: true}, func(f *fixture) {
				sendRounds := func(roundCount int) (admittedCount int) {
					for range roundCount {
						admittedCount = f.sendUntilRefused(offeredCount)
					}
					return admittedCount
				}
				if count := sendRounds(3); count != offeredCount {
					t.Errorf("a healthy shard admitted %d requests, expected %d", count, offeredCount)
				}
				f.first.update(func() { setOverloaded(f.first, true) })
				if count := sendRounds(6); count == 0 || count > offeredCount/16 {
					t.Errorf("an overloaded shard admitted %d requests, expected 1 to %d", count, offeredCount/16)
				}
				f.first.update(func() { setOverloaded(f.first, false) })
				if count := sendRounds(40); count != offeredCount {
					t.Errorf("a recovered shard admitted %d requests, expected %d", count, offeredCount)
				}
			})
		})
	}
}

func TestRouterWithoutShedLoadAdmitsEverything(t *testing.T) {
	runWithRouter(t, Options{}, func(f *fixture) {
		f.first.update(func() { f.first.code = protocol.CodeOverloaded })
		for range 6 {
			if count := f.sendUntilRefused(1000); count != 1000 {
				t.Errorf("%d requests were admitted, expected 1000", count)
			}
		}
	})
}

func TestAdmissionRefusesByPriority(t *testing.T) {
	const maxBytes = 100_000
	for _, testCase := range []struct {
		message       protocol.Message
		expectedLimit int
	}{
		{&protocol.Redeem{Redemptions: make([]payword.Redemption, 2)}, maxBytes * 3 / 4},
		{&protocol.Redeem{Redemptions: []payword.Redemption{{Final: true}, {}}}, maxBytes},
		{&protocol.Open{Sequence: math.MaxUint32, UseCash: true, Chains: make([]protocol.ChainRequest, 1)}, maxBytes},
		{&protocol.Open{Urgent: true}, maxBytes + urgentReserveBytes},
		{&protocol.StartSession{}, maxBytes + urgentReserveBytes},
	} {
		message := protocol.AppendMessage(nil, 1, testCase.message)
		below, at := admissionLimit{maxBytes: maxBytes, queuedBytes: testCase.expectedLimit - 1}, admissionLimit{maxBytes: maxBytes, queuedBytes: testCase.expectedLimit}
		if !below.admits(message) || at.admits(message) {
			t.Errorf("%T %x: admitted = %t below and %t at %d bytes, expected true and false", testCase.message, message[:7], below.admits(message), at.admits(message), testCase.expectedLimit)
		}
	}
}
