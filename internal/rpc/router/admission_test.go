package router

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/rpc/pacing"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const healthyLatency = 20 * time.Millisecond

var (
	finalRedeem = &protocol.Redeem{Redemptions: append(make([]payword.Redemption, 11), payword.Redemption{Final: true})}
	urgentOpen  = &protocol.Open{Urgent: true, Chains: make([]protocol.ChainRequest, 4)}
)

// buildLatencyStep returns a loadModel.drawLatency that changes from healthyLatency to latency at stepTime.
func buildLatencyStep(stepTime, latency time.Duration) func(time.Duration, uint16) time.Duration {
	return func(elapsed time.Duration, _ uint16) time.Duration {
		if elapsed < stepTime {
			return healthyLatency
		}
		return latency
	}
}

func TestJoinersPassABacklogThatKeepsTheBrokerBusy(t *testing.T) {
	for name, message := range map[string]protocol.Message{"redemptions": finalRedeem, "opens that one account marks as urgent": urgentOpen} {
		t.Run(name, func(t *testing.T) {
			model := loadModel{
				capacity: 1000, message: message, steadyRate: 100, burstRate: 5000,
				flushInterval: 10 * time.Millisecond, drawLatency: buildLatencyStep(0, healthyLatency),
			}
			const spareCount, maxLatency = 8 * (1000 - 100) * 3 / 4, 300 * time.Millisecond
			load, joins := model.runLoad(t, true)
			if joins.refusedCount+joins.failedCount > 0 || load.failedCount > load.servedCount/100 || joins.maxLatency > maxLatency || load.servedCount < spareCount*9/10 {
				t.Errorf("the joins have %+v and the other requests %+v, expected every join within %v and 90%% of %d others with at most 1%% of failures", joins, load, maxLatency, spareCount)
			}
		})
	}
}

// The burst is that of one link at full size: 1.2 MB/s, after a sixth of that.
func TestLoadThatTheBrokerCanCarryIsNotRefused(t *testing.T) {
	drawJitter := func(elapsed, limit time.Duration) time.Duration {
		return time.Duration(rand.New(rand.NewPCG(1, uint64(elapsed))).Int64N(int64(limit)))
	}
	for name, testCase := range map[string]struct {
		loadModel
		maxAddedMillis int64
	}{
		"a healthy broker":                     {loadModel{drawLatency: buildLatencyStep(0, healthyLatency)}, 50},
		"a hundred times the steady load":      {loadModel{drawLatency: buildLatencyStep(0, healthyLatency), burstRate: 10_000}, 100},
		"a distant broker":                     {loadModel{drawLatency: buildLatencyStep(0, 200*time.Millisecond)}, 300},
		"a latency of 70 ms with the burst":    {loadModel{drawLatency: buildLatencyStep(burstStart, 70*time.Millisecond)}, 400},
		"a latency of 90 ms with the burst":    {loadModel{drawLatency: buildLatencyStep(burstStart, 90*time.Millisecond)}, 700},
		"a latency of 100 ms with the burst":   {loadModel{drawLatency: buildLatencyStep(burstStart, 100*time.Millisecond)}, 800},
		"a latency of 120 ms with the burst":   {loadModel{drawLatency: buildLatencyStep(burstStart, 120*time.Millisecond)}, 800},
		"a latency of 200 ms with the burst":   {loadModel{drawLatency: buildLatencyStep(burstStart, 200*time.Millisecond)}, 900},
		"a latency of 200 ms within the burst": {loadModel{drawLatency: buildLatencyStep(2*burstStart, 200*time.Millisecond)}, 600},
		"a disk that takes 100 to 300 ms": {loadModel{drawLatency: func(elapsed time.Duration, _ uint16) time.Duration {
			return 100*time.Millisecond + drawJitter(elapsed, 200*time.Millisecond)
		}}, 200},
		"a jitter of 200 ms": {loadModel{drawLatency: func(elapsed time.Duration, _ uint16) time.Duration {
			return healthyLatency + drawJitter(elapsed, 200*time.Millisecond)
		}}, 200},
		"a host that stops for 200 ms in every 700": {loadModel{drawLatency: func(elapsed time.Duration, _ uint16) time.Duration {
			return healthyLatency + max(200*time.Millisecond-elapsed%(700*time.Millisecond), 0)
		}}, 100},
		"another shard that takes a second": {loadModel{drawLatency: func(_ time.Duration, shard uint16) time.Duration {
			return healthyLatency + time.Duration(shard/(modelShardCount-1))*time.Second
		}}, 50},
		"a gateway that is too busy to read replies": {loadModel{flushInterval: 130 * time.Millisecond, drawLatency: func(elapsed time.Duration, _ uint16) time.Duration {
			// A reply is found by the next poll, and is handled just before the flush after that.
			return pacing.FindAlignedDelay(time.Time{}.Add(elapsed+healthyLatency), 130*time.Millisecond) + healthyLatency + 120*time.Millisecond
		}}, 450},
	} {
		t.Run(name, func(t *testing.T) {
			model := testCase.loadModel
			model.steadyRate, model.burstRate = 100, cmp.Or(model.burstRate, 600)
			model.capacity, model.message, model.flushInterval = 3*model.burstRate, finalRedeem, cmp.Or(model.flushInterval, 10*time.Millisecond)
			unlimitedLoad, _ := model.runLoad(t, false)
			load, joins := model.runLoad(t, true)
			if load.refusedCount+load.failedCount+joins.refusedCount+joins.failedCount > 0 {
				t.Errorf("the joins have %+v and the other requests %+v, expected no error", joins, load)
			}
			if added := load.maxLatency - unlimitedLoad.maxLatency; added.Milliseconds() > testCase.maxAddedMillis || load.servedCount < unlimitedLoad.servedCount*99/100 {
				t.Errorf("the requests have %+v, and %+v without ShedLoad, expected the same throughput and at most %d ms more", load, unlimitedLoad, testCase.maxAddedMillis)
			}
		})
	}
}

// sendBacklog submits several times the initial limit.
func (f *fixture) sendBacklog() (requestCount int) {
	for ; requestCount < 1000; requestCount++ {
		if refusal := f.submit(0); refusal != nil {
			f.Fatal(refusal)
		}
	}
	f.router.Flush()
	synctest.Wait()
	return requestCount
}

func TestOnlyARouterWithShedLoadHoldsRequests(t *testing.T) {
	for _, shedsLoad := range []bool{false, true} {
		runWithRouter(t, Options{ShedLoad: shedsLoad}, func(f *fixture) {
			for range f.sendBacklog() {
				f.expectReply(0, protocol.CodeOK, 0)
			}
			if count := f.first.countBatches(); count > 1 != shedsLoad {
				f.Errorf("with ShedLoad %t, the requests have left in %d batches", shedsLoad, count)
			}
		})
	}
}

func TestANewLeaderReceivesTheWholeBacklogAtOnce(t *testing.T) {
	runWithRouter(t, Options{ShedLoad: true}, func(f *fixture) {
		f.first.update(func() { f.first.claiming = false })
		requestCount := f.sendBacklog()
		time.Sleep(DefaultTimeout - 2*sweepInterval)
		if f.second.update(func() { f.second.claiming = true }); f.second.countBatches() != 1 {
			f.Errorf("the new leader has received %d batches, expected 1", f.second.countBatches())
		}
		for range requestCount {
			f.expectReply(0, protocol.CodeOK, 0)
		}
	})
}

func TestABacklogRefusesInterimRedemptionsFirst(t *testing.T) {
	handler := new(fakeTrackerHandler)
	runWithRouter(t, Options{ShedLoad: true, Trackers: handler}, func(f *fixture) {
		f.first.update(func() { f.first.dropsBatches = true })
		requestCount, interimRedeem := f.sendBacklog(), &protocol.Redeem{Redemptions: make([]payword.Redemption, 2)}
		expectAdmission := func(message protocol.Message, expected bool) {
			f.Helper()
			refusal := f.router.Submit(0, payword.AccountID{}, protocol.AppendMessage(nil, 1, message), 0)
			if refusal == nil {
				requestCount++
			}
			if refusal == nil != expected {
				f.Errorf("the refusal is %v, expected admission to be %t", refusal, expected)
			}
		}
		expectCongestion := func(delay time.Duration, expected bool) {
			f.Helper()
			if trackers, _ := handler.readAfter(delay); slices.ContainsFunc(trackers, Tracker.IsCongested) != expected {
				f.Errorf("after %v, IsCongested() = %t, expected %t", delay, !expected, expected)
			}
		}
		expectAdmission(interimRedeem, true)
		expectCongestion(0, false)
		expectCongestion(maxBacklogAge+5*sweepInterval/2, true)
		expectAdmission(interimRedeem, false)
		expectAdmission((*protocol.PackedRedeem)(interimRedeem), false)
		expectAdmission(protocol.NewShortRedeem(interimRedeem.Redemptions), false)
		expectAdmission(finalRedeem, true)
		expectAdmission((*protocol.PackedRedeem)(finalRedeem), true)
		counts := map[protocol.Code]int{}
		for range requestCount {
			counts[(<-f.replies).Message.Decode(new(protocol.Balance)).Reason]++
		}
		if counts[protocol.CodeOverloaded] < requestCount/2 {
			f.Errorf("the replies have the codes %v, expected overloaded for the requests that were held", counts)
		}
		expectCongestion(sweepInterval, false)
	})
}

func TestLimitFallsWithTimeoutsAndRecovers(t *testing.T) {
	const offeredCount = 4000
	runWithRouter(t, Options{ShedLoad: true}, func(f *fixture) {
		// sendRounds returns how many requests of the last round reached the broker without delay.
		sendRounds := func(roundCount int, dropsBatches bool) (sentCount int) {
			f.first.update(func() { f.first.dropsBatches = dropsBatches })
			for range roundCount {
				f.first.takeExecutedIDs()
				for range offeredCount - 1 {
					if refusal := f.submit(0); refusal != nil {
						f.Fatal(refusal)
					}
				}
				f.send(0)
				sentCount = len(f.first.takeExecutedIDs())
				for range offeredCount {
					<-f.replies
				}
			}
			return sentCount
		}
		sendRounds(2, false)
		if count := sendRounds(1, true); count != offeredCount {
			f.Errorf("a healthy broker received %d requests before any reply, expected %d", count, offeredCount)
		}
		// The limit is twice the load, and each timeout halves it.
		if count := sendRounds(5, true); count == 0 || count > offeredCount/16 {
			f.Errorf("an overloaded broker received %d requests, expected 1 to %d", count, offeredCount/16)
		}
		sendRounds(39, false)
		if count := sendRounds(1, true); count != offeredCount {
			f.Errorf("a recovered broker received %d requests before any reply, expected %d", count, offeredCount)
		}
	})
}

func TestJoinersHaveALimitAndAReserveOfTheirOwn(t *testing.T) {
	runWithRouter(t, Options{ShedLoad: true}, func(f *fixture) {
		f.first.update(func() { f.first.dropsBatches = true })
		const joinerCount, expectedBytes = 1000, idleLimitBytes + 32<<10
		backlogCount, message := f.sendBacklog(), protocol.AppendMessage(nil, 1, urgentOpen)
		f.first.takeExecutedIDs()
		for joiner := range joinerCount {
			if refusal := f.router.Submit(0, payword.AccountID{byte(joiner), byte(joiner >> 8)}, message, 0); refusal != nil {
				f.Fatal(refusal)
			}
			f.router.Flush()
		}
		synctest.Wait()
		requestBytes := len(payword.AccountID{}) + len(message)
		if sentBytes := len(f.first.takeExecutedIDs()) * requestBytes; sentBytes < expectedBytes || sentBytes >= expectedBytes+requestBytes {
			f.Errorf("%d bytes of first opens passed the backlog, expected %d and less than one further request", sentBytes, expectedBytes)
		}
		for range backlogCount + joinerCount {
			<-f.replies
		}
	})
}

// injectRandomFault replaces the state of one broker, which may then be healthy.
func (f *fixture) injectRandomFault(random *rand.Rand) {
	broker := []*fakeBroker{f.first, f.second}[random.IntN(2)]
	broker.update(func() {
		fault := random.IntN(8)
		broker.claiming, broker.isHandover = random.IntN(3) > 0, random.IntN(2) > 0
		broker.paused, broker.dropsBatches = fault == 0, fault == 1 || fault == 2
		broker.code = map[int]protocol.Code{3: protocol.CodeNotLeader, 4: protocol.CodeNotLeader}[fault]
		if fault == 5 {
			_ = broker.connection.Close()
		}
	})
}

func TestSplitBatchesGiveEachRequestOneTrueReplyUnderFaults(t *testing.T) {
	const requestCount = 9000
	messages := []protocol.Message{&protocol.GetBalance{}, &protocol.StartSession{}, urgentOpen, finalRedeem}
	codeCounts := map[protocol.Code]int{}
	for seed := range uint64(20) {
		runWithRouter(t, Options{ShedLoad: true, Window: time.Duration(seed%2) * 50 * time.Millisecond}, func(f *fixture) {
			random := rand.New(rand.NewPCG(seed, 0))
			for tag := range uint64(requestCount) {
				message := protocol.AppendMessage(nil, uint32(tag), messages[random.IntN(len(messages))])
				if refusal := f.router.Submit(0, payword.AccountID{byte(tag), byte(tag >> 12)}, message, tag); refusal != nil {
					f.Fatal(refusal)
				}
				if random.IntN(100) == 0 {
					f.router.Flush()
					time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
				}
				if random.IntN(300) == 0 {
					f.injectRandomFault(random)
				}
			}
			time.Sleep(maxHoldTime)
			if synctest.Wait(); len(f.replies) != requestCount || f.router.InspectBacklog().Unanswered {
				f.Fatalf("seed %d: %d replies and the backlog %+v, expected %d replies and no backlog", seed, len(f.replies), f.router.InspectBacklog(), requestCount)
			}
			var executionCounts, replyCounts [requestCount]int
			for _, requestID := range append(f.first.takeExecutedIDs(), f.second.takeExecutedIDs()...) {
				executionCounts[requestID]++
			}
			for range requestCount {
				reply, code := <-f.replies, protocol.CodeOK
				var balance protocol.Balance
				if failure := reply.Message.Decode(&balance); failure != nil {
					code = failure.Reason
				}
				codeCounts[code]++
				replyCounts[reply.Tag]++
				executionCount := executionCounts[reply.Tag]
				isTrue := executionCount == 0 || code == protocol.CodeUnknown && executionCount == 1
				if code == protocol.CodeOK {
					isTrue = executionCount == 1 && balance.Cash == int64(byte(reply.Tag))
				}
				if !isTrue || replyCounts[reply.Tag] > 1 || reply.Message.RequestID() != uint32(reply.Tag) {
					f.Fatalf("seed %d: reply %d for tag %d has request ID %d, code %v and account %d after %d executions",
						seed, replyCounts[reply.Tag], reply.Tag, reply.Message.RequestID(), code, balance.Cash, executionCount)
				}
			}
		})
	}
	for _, code := range []protocol.Code{protocol.CodeOK, protocol.CodeUnknown, protocol.CodeUnavailable, protocol.CodeOverloaded} {
		if codeCounts[code] == 0 {
			t.Errorf("the replies have the codes %v, expected some with %v", codeCounts, code)
		}
	}
}

func TestSplitBatchKeepsItsDeadline(t *testing.T) {
	runWithRouter(t, Options{ShedLoad: true}, func(f *fixture) {
		f.first.update(func() { f.first.dropsBatches = true })
		if refusal := f.submit(0); refusal != nil {
			f.Fatal(refusal)
		}
		time.Sleep(maxHoldTime / 2)
		requestCount := 1 + f.sendBacklog()
		time.Sleep(maxHoldTime / 2)
		if synctest.Wait(); len(f.replies) != requestCount {
			f.Errorf("%d replies arrived within %v, expected %d", len(f.replies), maxHoldTime, requestCount)
		}
		for range requestCount {
			<-f.replies
		}
	})
}
