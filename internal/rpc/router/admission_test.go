package router

import (
	"cmp"
	"math/rand/v2"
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
	runWithRouter(t, Options{ShedLoad: true}, func(f *fixture) {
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
		expectAdmission(interimRedeem, true)
		time.Sleep(maxBacklogAge + 5*sweepInterval/2)
		expectAdmission(interimRedeem, false)
		expectAdmission(finalRedeem, true)
		counts := map[protocol.Code]int{}
		for range requestCount {
			counts[(<-f.replies).Message.Decode(new(protocol.Balance)).Reason]++
		}
		if counts[protocol.CodeOverloaded] < requestCount/2 {
			f.Errorf("the replies have the codes %v, expected overloaded for the requests that were held", counts)
		}
	})
}
