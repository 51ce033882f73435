package router

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/rpc/pacing"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const modelShardCount = 4

// loadModel is one gateway process, and a broker that serves requests in order of arrival.
type loadModel struct {
	// capacity is the broker's, in requests a second. drawLatency, if set, delays a reply without using any.
	capacity    int
	drawLatency func() time.Duration
	// message is submitted offeredRate times a second, by one account, for duration.
	message     protocol.Message
	offeredRate int
	duration    time.Duration
	// flushInterval is the time between the gateway's polls. A joiner arrives at each.
	flushInterval time.Duration
	// warmUp is the time after which requests count in the result.
	warmUp time.Duration
}

type loadResult struct {
	servedCount, refusedCount, refusedJoinCount int
	maxJoinLatency                              time.Duration
}

func (m *loadModel) serveConnection(connection net.Conn) {
	var idleAt time.Time
	for {
		kind, payload, err := wire.ReadPacket(connection, nil, wire.MaxRequestsSize)
		if err != nil {
			return
		}
		output, delay := wire.AppendPacket(nil, wire.PacketLeadership, []byte{1, 1, 1, 1}), time.Duration(0)
		if kind == wire.PacketRequests {
			batchID, _, requests, _ := wire.SplitRequests(payload)
			output, delay = wire.BeginReplies(nil, batchID, protocol.CodeOK), max(time.Until(idleAt), 0)
			for ; len(requests) > 0; delay += time.Second / time.Duration(m.capacity) {
				_, message, rest, _ := wire.SplitRequest(requests)
				output, requests = protocol.AppendMessage(output, message.RequestID(), &protocol.Balance{}), rest
			}
			if output, idleAt = wire.FinishPacket(output, 0), time.Now().Add(delay); m.drawLatency != nil {
				delay += m.drawLatency()
			}
		}
		time.AfterFunc(delay, func() { _, _ = connection.Write(output) })
	}
}

// runLoad also requires one reply for each request, and no unknown outcome.
func (m *loadModel) runLoad(t *testing.T) (result loadResult) {
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		start, pendingCount, shards := time.Now(), 0, rand.New(rand.NewPCG(1, 2))
		const loadID, joinID = 1, 2
		// A tag is the time of the submission.
		recordOutcome := func(tag uint64, requestID uint32, refusal *protocol.Error) {
			mutex.Lock()
			defer mutex.Unlock()
			switch pendingCount--; {
			case refusal != nil && refusal.Reason != protocol.CodeOverloaded:
				t.Errorf("a request has ended with %v, expected a reply or overloaded", refusal)
			case time.Duration(tag) < m.warmUp:
			case requestID == joinID && refusal != nil:
				result.refusedJoinCount++
			case requestID == joinID:
				result.maxJoinLatency = max(result.maxJoinLatency, time.Since(start)-time.Duration(tag))
			case refusal != nil:
				result.refusedCount++
			case time.Since(start) <= m.duration:
				result.servedCount++
			}
		}
		router := New(Options{
			ShardCount: modelShardCount, Addresses: []string{"broker"}, ShedLoad: true, UsesSlowLane: true, Logger: slog.New(slog.DiscardHandler),
			Dial: func(context.Context, string) (net.Conn, error) {
				client, server := net.Pipe()
				go m.serveConnection(server)
				return client, nil
			},
			Deliver: func(replies []Reply) {
				for _, reply := range replies {
					recordOutcome(reply.Tag, reply.Message.RequestID(), reply.Message.Decode(new(protocol.Balance)))
				}
			},
		})
		defer router.Close()
		submitRequest := func(account int, message protocol.RawMessage) {
			mutex.Lock()
			pendingCount++
			mutex.Unlock()
			tag := uint64(time.Since(start))
			if refusal := router.Submit(uint16(shards.IntN(modelShardCount)), payword.AccountID{byte(account), byte(account >> 8)}, message, tag); refusal != nil {
				recordOutcome(tag, message.RequestID(), refusal)
			}
		}
		load := protocol.AppendMessage(nil, loadID, m.message)
		for joiner := 1; time.Since(start) < m.duration+2*DefaultTimeout; joiner++ {
			if time.Since(start) < m.duration {
				for range int(float64(m.offeredRate) * m.flushInterval.Seconds()) {
					submitRequest(0, load)
				}
				submitRequest(joiner, protocol.AppendMessage(nil, joinID, urgentOpen))
			}
			router.Flush()
			time.Sleep(m.flushInterval)
		}
		if synctest.Wait(); pendingCount != 0 || router.InspectBacklog().Unanswered {
			t.Errorf("%d requests have no reply, and the backlog is %+v, expected none", pendingCount, router.InspectBacklog())
		}
	})
	return result
}

var (
	finalRedeem = &protocol.Redeem{Redemptions: []payword.Redemption{{Final: true}, {}, {}}}
	urgentOpen  = &protocol.Open{Urgent: true, Chains: make([]protocol.ChainRequest, 4)}
)

func TestJoinersPassABacklogThatKeepsTheBrokerBusy(t *testing.T) {
	for name, message := range map[string]protocol.Message{"redemptions": finalRedeem, "opens that one account marks as urgent": urgentOpen} {
		t.Run(name, func(t *testing.T) {
			model := loadModel{capacity: 1000, message: message, offeredRate: 5000, duration: 20 * time.Second, flushInterval: 10 * time.Millisecond}
			const spareCount, maxLatency = 20 * (1000 - 100), 200 * time.Millisecond
			if result := model.runLoad(t); result.refusedJoinCount > 0 || result.maxJoinLatency > maxLatency || result.servedCount < spareCount*9/10 {
				t.Errorf("the result is %+v, expected every join within %v and 90%% of %d other requests", result, maxLatency, spareCount)
			}
		})
	}
}

func TestLoadThatTheBrokerCanCarryIsNotRefused(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for name, model := range map[string]loadModel{
		"a burst of 20 MB/s after silence": {
			offeredRate: 40_000, duration: 3 * time.Second, flushInterval: 10 * time.Millisecond,
			drawLatency: func() time.Duration { return 40 * time.Millisecond },
		},
		"a disk that takes 100 to 300 ms": {
			offeredRate: 1000, duration: 25 * time.Second, flushInterval: 10 * time.Millisecond, warmUp: 10 * time.Second,
			drawLatency: func() time.Duration { return time.Duration(100+random.IntN(200)) * time.Millisecond },
		},
		"a gateway that is too busy to read replies": {
			capacity: math.MaxInt32, offeredRate: 4000, duration: 10 * time.Second, flushInterval: 150 * time.Millisecond, warmUp: 3 * time.Second,
			// A reply arrives after 25 ms in all, is found by the next poll, and is handled just before the flush after that.
			drawLatency: func() time.Duration {
				return pacing.FindAlignedDelay(time.Now().Add(25*time.Millisecond), 150*time.Millisecond) + (25+149)*time.Millisecond
			},
		},
	} {
		t.Run(name, func(t *testing.T) {
			model.capacity, model.message = cmp.Or(model.capacity, 50_000), finalRedeem
			if result := model.runLoad(t); result.servedCount == 0 || result.refusedCount+result.refusedJoinCount > 0 {
				t.Errorf("the result is %+v, expected no refusal", result)
			}
		})
	}
}

func TestOnlyARouterWithShedLoadHoldsRequestsBack(t *testing.T) {
	for _, shedsLoad := range []bool{false, true} {
		runWithRouter(t, Options{ShedLoad: shedsLoad}, func(f *fixture) {
			const requestCount = 1000
			for range requestCount - 1 {
				if refusal := f.submit(0); refusal != nil {
					f.Fatal(refusal)
				}
			}
			f.send(0)
			for range requestCount {
				f.expectReply(0, protocol.CodeOK, 0)
			}
			if count := f.first.countBatches(); count > 1 != shedsLoad {
				f.Errorf("with ShedLoad %t, the requests have left in %d batches", shedsLoad, count)
			}
		})
	}
}

func TestRedirectedBatchWaitsForASweepWithShedLoad(t *testing.T) {
	runWithRouter(t, Options{ShedLoad: true}, func(f *fixture) {
		f.first.update(func() { f.first.code = protocol.CodeNotLeader })
		if f.send(1); f.first.countBatches() != 1 {
			f.Errorf("the broker has received the batch %d times, expected 1", f.first.countBatches())
		}
		f.first.update(func() { f.first.code = protocol.CodeOK })
		f.expectReply(1, protocol.CodeOK, sweepInterval)
	})
}
