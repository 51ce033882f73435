package router

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	modelShardCount = 4
	// Load starts at the steady rate, and has the burst rate from burstStart to burstEnd.
	burstStart, burstEnd = 2 * time.Second, 10 * time.Second
	// These are the request IDs of the two kinds of request.
	loadID, joinID = 1, 2
)

// loadModel is one gateway process, and a broker that serves requests in order of arrival.
type loadModel struct {
	// capacity is the broker's, in requests a second.
	capacity int
	// drawLatency delays the reply to a batch that arrives at elapsed, without using capacity.
	drawLatency func(elapsed time.Duration, shard uint16) time.Duration
	// One account submits message at these rates, in requests a second.
	message               protocol.Message
	steadyRate, burstRate int
	// flushInterval is the time between the gateway's polls. A joiner arrives at each.
	flushInterval time.Duration
}

// requestStats describes the requests of one kind.
type requestStats struct {
	// servedCount covers the replies from burstStart to burstEnd, and failedCount errors other than overloaded.
	servedCount, refusedCount, failedCount int
	maxLatency                             time.Duration
}

func (m *loadModel) serveConnection(connection net.Conn, start time.Time) {
	var idleAt time.Time
	for {
		kind, payload, err := wire.ReadPacket(connection, nil, wire.MaxRequestsSize)
		if err != nil {
			return
		}
		output, delay := wire.AppendPacket(nil, wire.PacketLeadership, []byte{1, 1, 1, 1}), max(time.Until(idleAt), 0)
		if kind == wire.PacketRequests {
			batchID, shard, requests, _ := wire.SplitRequests(payload)
			output = wire.BeginReplies(nil, batchID, protocol.CodeOK)
			for ; len(requests) > 0; delay += time.Second / time.Duration(m.capacity) {
				_, message, rest, _ := wire.SplitRequest(requests)
				output, requests = protocol.AppendMessage(output, message.RequestID(), &protocol.Balance{}), rest
			}
			output, idleAt = wire.FinishPacket(output, 0), time.Now().Add(delay)
			delay += m.drawLatency(time.Since(start), shard)
		}
		time.AfterFunc(delay, func() { _, _ = connection.Write(output) })
	}
}

// runLoad returns the results of all shards but the last, which a test may stall. It requires one
// reply for each request.
func (m *loadModel) runLoad(t *testing.T, shedsLoad bool) (load, joins requestStats) {
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		start, pendingCount, shards := time.Now(), 0, rand.New(rand.NewPCG(1, 2))
		// A tag is the sum of the time of the submission and the shard.
		recordOutcome := func(tag uint64, requestID uint32, refusal *protocol.Error) {
			mutex.Lock()
			defer mutex.Unlock()
			stats, elapsed := [...]*requestStats{loadID: &load, joinID: &joins}[requestID], time.Since(start)
			switch pendingCount--; {
			case tag%modelShardCount == modelShardCount-1:
			case refusal != nil && refusal.Reason != protocol.CodeOverloaded:
				stats.failedCount++
			case refusal != nil:
				stats.refusedCount++
			default:
				if stats.maxLatency = max(stats.maxLatency, elapsed-time.Duration(tag)); elapsed > burstStart && elapsed <= burstEnd {
					stats.servedCount++
				}
			}
		}
		router := New(Options{
			ShardCount: modelShardCount, Addresses: []string{"broker"}, Window: 50 * time.Millisecond, ShedLoad: shedsLoad, UsesSlowLane: true,
			Logger: slog.New(slog.DiscardHandler),
			Dial: func(context.Context, string) (net.Conn, error) {
				client, server := net.Pipe()
				go m.serveConnection(server, start)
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
			tag := uint64(time.Since(start)) + shards.Uint64N(modelShardCount)
			if refusal := router.Submit(uint16(tag%modelShardCount), payword.AccountID{byte(account), byte(account >> 8)}, message, tag); refusal != nil {
				recordOutcome(tag, message.RequestID(), refusal)
			}
		}
		// Timers of the router that are due together with a flush would run in a random order.
		time.Sleep(time.Millisecond)
		message := protocol.AppendMessage(nil, loadID, m.message)
		for joiner := 1; time.Since(start) < burstEnd+2*DefaultTimeout; joiner++ {
			rate := m.burstRate
			if time.Since(start) < burstStart {
				rate = m.steadyRate
			}
			if time.Since(start) < burstEnd {
				for range int(float64(rate) * m.flushInterval.Seconds()) {
					submitRequest(0, message)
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
	return load, joins
}
