package router

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// The tests run in virtual time, so their durations are exact.

// fakeBroker is a broker of a cluster with one shard. It answers each request
// with a balance whose Cash is the first byte of the account, and echoes tracker items.
type fakeBroker struct {
	mutex      sync.Mutex
	connection net.Conn
	// claiming is what the broker says about the shard, and code how it answers batches.
	claiming, isHandover bool
	code                 protocol.Code
	// paused brokers read packets but send none.
	paused, down bool
	// dropsBatches answers only pings.
	dropsBatches bool
	batchCount   int
	// executedIDs holds the request IDs of all batches that the broker has not refused.
	executedIDs []uint32
	// isTrackerPending is true until the broker has offered the tracker that a hello asked for.
	isTrackerPending bool
	// laterFields follow the claims, as from a broker of a later release.
	laterFields []byte
}

func (f *fakeBroker) update(change func()) {
	f.mutex.Lock()
	change()
	f.sendLeadershipLocked()
	f.mutex.Unlock()
	synctest.Wait()
}

func (f *fakeBroker) countBatches() int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.batchCount
}

func (f *fakeBroker) takeExecutedIDs() (requestIDs []uint32) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	requestIDs, f.executedIDs = f.executedIDs, nil
	return requestIDs
}

func (f *fakeBroker) sendLocked(packet []byte) {
	if !f.paused && f.connection != nil {
		_, _ = f.connection.Write(packet)
	}
}

func (f *fakeBroker) sendLeadershipLocked() {
	if f.isTrackerPending && !f.paused {
		f.isTrackerPending = false
		f.sendLocked(wire.AppendPacket(nil, wire.PacketTrackerReady, []byte{1, 0}))
	}
	serving := []byte{0}
	if f.claiming {
		serving[0] = map[bool]byte{false: wire.ClaimElected, true: wire.ClaimHandedOver}[f.isHandover]
	}
	f.sendLocked(wire.AppendPacket(nil, wire.PacketLeadership, append(serving, f.laterFields...)))
}

func (f *fakeBroker) dial() (net.Conn, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.down {
		return nil, errors.New("connection refused")
	}
	client, server := net.Pipe()
	f.connection = server
	go func() {
		for {
			kind, payload, err := wire.ReadPacket(server, nil, wire.MaxRequestsSize)
			if err != nil {
				return
			}
			f.handlePacket(kind, payload)
		}
	}()
	return client, nil
}

func (f *fakeBroker) handlePacket(kind wire.PacketKind, payload []byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if kind == wire.PacketHello {
		f.isTrackerPending = wire.HasHelloFlag(payload, wire.HelloRequestsTracker)
	}
	if kind == wire.PacketTracker || kind == wire.PacketUrgentTracker {
		f.sendLocked(wire.AppendPacket(nil, wire.PacketTracker, payload))
	}
	if kind == wire.PacketPing {
		f.sendLeadershipLocked()
	}
	if kind != wire.PacketRequests {
		return
	}
	batchID, _, requests, _ := wire.SplitRequests(payload)
	output := wire.BeginReplies(nil, batchID, f.code)
	for f.code == protocol.CodeOK && len(requests) > 0 {
		account, message, rest, _ := wire.SplitRequest(requests)
		output, requests = protocol.AppendMessage(output, message.RequestID(), &protocol.Balance{Cash: int64(account[0])}), rest
		f.executedIDs = append(f.executedIDs, message.RequestID())
	}
	if !f.dropsBatches {
		f.batchCount++
		f.sendLocked(wire.FinishPacket(output, 0))
	}
}

type fixture struct {
	*testing.T
	router        *Router
	first, second *fakeBroker
	replies       chan Reply
}

// runWithRouter runs test with two brokers, of which the first serves the shard.
func runWithRouter(t *testing.T, options Options, test func(f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{T: t, first: &fakeBroker{claiming: true}, second: new(fakeBroker), replies: make(chan Reply, 10_000)}
		options.ShardCount, options.Addresses, options.Logger = 1, []string{"first", "second"}, slog.New(slog.DiscardHandler)
		options.Dial = func(_ context.Context, address string) (net.Conn, error) {
			return map[string]*fakeBroker{"first": f.first, "second": f.second}[address].dial()
		}
		options.Deliver = func(replies []Reply) {
			for _, reply := range replies {
				f.replies <- Reply{reply.Tag, bytes.Clone(reply.Message)}
			}
		}
		f.router = New(options)
		defer f.router.Close()
		synctest.Wait()
		test(f)
		time.Sleep(time.Minute)
		if len(f.replies) > 0 {
			t.Errorf("router delivered %d replies too many", len(f.replies))
		}
	})
}

func (f *fixture) submit(tag uint64) *protocol.Error {
	return f.router.Submit(0, payword.AccountID{byte(tag)}, protocol.AppendMessage(nil, uint32(tag)+100, &protocol.GetBalance{}), tag)
}

func (f *fixture) send(tag uint64) {
	f.Helper()
	if failure := f.submit(tag); failure != nil {
		f.Fatalf("Submit(tag %d): %v", tag, failure)
	}
	f.router.Flush()
	synctest.Wait()
}

// expectReply checks the next reply, which must come within maxDelay.
func (f *fixture) expectReply(tag uint64, expected protocol.Code, maxDelay time.Duration) {
	f.Helper()
	start := time.Now()
	reply, code := <-f.replies, protocol.CodeOK
	var balance protocol.Balance
	if failure := reply.Message.Decode(&balance); failure != nil {
		code = failure.Reason
	} else if balance.Cash != int64(byte(tag)) {
		f.Errorf("reply with tag %d is for account %d", tag, balance.Cash)
	}
	if delay := time.Since(start); reply.Tag != tag || reply.Message.RequestID() != uint32(tag)+100 || code != expected || delay > maxDelay {
		f.Fatalf("reply has tag %d, request ID %d and code %v after %v, expected tag %d and code %v within %v",
			reply.Tag, reply.Message.RequestID(), code, delay, tag, expected, maxDelay)
	}
}

const maxHoldTime = 1500 * time.Millisecond

func TestRequestsShareBatchesUpToTheLimit(t *testing.T) {
	runWithRouter(t, Options{FlushDelay: time.Millisecond}, func(f *fixture) {
		const requestCount = wire.MaxBatchRequests + 5
		for tag := range uint64(requestCount) {
			if failure := f.submit(tag); failure != nil {
				f.Fatal(failure)
			}
		}
		for tag := range uint64(requestCount) {
			f.expectReply(tag, protocol.CodeOK, time.Millisecond)
		}
		if count := f.first.countBatches(); count != 2 {
			f.Errorf("%d requests took %d batches, expected 2", requestCount, count)
		}
	})
}

func TestRedirectedBatchReachesTheNextLeader(t *testing.T) {
	runWithRouter(t, Options{}, func(f *fixture) {
		f.first.update(func() { f.first.code = protocol.CodeNotLeader })
		f.send(1)
		time.Sleep(500 * time.Millisecond)
		if count := f.first.countBatches(); count > 6 {
			f.Errorf("redirecting broker received %d batches in 500 ms, expected at most 6", count)
		}
		f.first.update(func() { f.first.claiming = false })
		f.second.update(func() { f.second.claiming = true })
		f.expectReply(1, protocol.CodeOK, 0)
	})
}

func TestRequestWithoutLeaderIsRefused(t *testing.T) {
	runWithRouter(t, Options{}, func(f *fixture) {
		f.first.update(func() { f.first.claiming = false })
		f.send(1)
		f.expectReply(1, protocol.CodeUnavailable, maxHoldTime)
	})
}

func TestPausedLeaderLeavesOnlyItsOwnBatchUnknown(t *testing.T) {
	runWithRouter(t, Options{}, func(f *fixture) {
		f.first.update(func() { f.first.paused = true })
		f.send(1)
		time.Sleep(pingDelay + 2*sweepInterval)
		f.send(2)
		f.second.update(func() { f.second.claiming = true })
		if len(f.replies) != 2 {
			f.Fatalf("%d replies followed the new claim, expected 2", len(f.replies))
		}
		replies := []Reply{<-f.replies, <-f.replies}
		slices.SortFunc(replies, func(a, b Reply) int { return cmp.Compare(a.Tag, b.Tag) })
		f.replies <- replies[0]
		f.replies <- replies[1]
		f.expectReply(1, protocol.CodeUnknown, 0)
		f.expectReply(2, protocol.CodeOK, 0)
		if first, second := f.first.countBatches(), f.second.countBatches(); first != 1 || second != 1 {
			f.Errorf("brokers received %d and %d batches, expected one each", first, second)
		}
	})
}

func TestSlowBrokerStillAnswersAfterItsHandover(t *testing.T) {
	runWithRouter(t, Options{}, func(f *fixture) {
		f.first.update(func() { f.first.dropsBatches = true })
		f.send(1)
		f.first.update(func() { f.first.paused = true })
		f.second.update(func() { f.second.claiming, f.second.isHandover = true, true })
		time.Sleep(pingDelay + 4*sweepInterval)
		f.first.update(func() {
			f.first.paused, f.first.claiming = false, false
			f.first.sendLocked(wire.FinishPacket(wire.BeginReplies(nil, 1, protocol.CodeNotLeader), 0))
		})
		f.expectReply(1, protocol.CodeOK, 0)
	})
}

func TestBacklogLastsFromSubmitToTheReply(t *testing.T) {
	runWithRouter(t, Options{}, func(f *fixture) {
		expectBacklog := func(expectedUnanswered bool, expectedWait time.Duration) {
			f.Helper()
			if backlog, expected := f.router.InspectBacklog(), (Backlog{Unanswered: expectedUnanswered, LongestWait: expectedWait}); backlog != expected {
				f.Errorf("InspectBacklog() = %+v, expected %+v", backlog, expected)
			}
		}
		f.first.update(func() { f.first.paused = true })
		_ = f.submit(1)
		time.Sleep(time.Millisecond)
		expectBacklog(true, 0)
		f.router.Flush()
		time.Sleep(5 * time.Millisecond)
		expectBacklog(true, 5*time.Millisecond)
		f.expectReply(1, protocol.CodeUnknown, maxHoldTime)
		expectBacklog(false, 0)
	})
}

func TestSilentLeaderEndsInUnknownAndIsUsedAgain(t *testing.T) {
	runWithRouter(t, Options{}, func(f *fixture) {
		f.first.update(func() { f.first.paused = true })
		f.send(1)
		f.expectReply(1, protocol.CodeUnknown, maxHoldTime)
		time.Sleep(2 * silenceTimeout)
		f.first.update(func() { f.first.paused = false })
		f.send(2)
		f.expectReply(2, protocol.CodeOK, maxHoldTime)
	})
}

func TestLostConnectionIsUnknownAndKeepsMetadata(t *testing.T) {
	runWithRouter(t, Options{}, func(f *fixture) {
		for _, revision := range []uint64{5, 4} {
			metadata := wire.Metadata{Revision: revision, Directory: protocol.Directory{Version: protocol.Version}}
			f.first.update(func() { f.first.sendLocked(wire.AppendPacket(nil, wire.PacketMetadata, codec.Append(nil, &metadata))) })
		}
		f.first.update(func() { f.first.paused = true })
		f.send(1)
		f.first.update(func() { f.first.down = f.first.connection.Close() == nil })
		f.expectReply(1, protocol.CodeUnknown, 0)
		if metadata := f.router.Metadata(); metadata == nil || metadata.Revision != 5 || f.router.CountServedShards() != 0 {
			f.Errorf("router has metadata %+v and %d served shards, expected revision 5 and none", metadata, f.router.CountServedShards())
		}
	})
}

func TestAdditionsOfALaterBrokerAreIgnored(t *testing.T) {
	runWithRouter(t, Options{}, func(f *fixture) {
		metadata := wire.Metadata{Revision: 5, Directory: protocol.Directory{Version: protocol.Version}}
		f.first.update(func() {
			f.first.laterFields = []byte("later")
			f.first.sendLocked(wire.AppendPacket(nil, 200, f.first.laterFields))
			f.first.sendLeadershipLocked()
			f.first.sendLocked(wire.AppendPacket(nil, wire.PacketMetadata, append(codec.Append(nil, &metadata), f.first.laterFields...)))
		})
		f.send(1)
		f.expectReply(1, protocol.CodeOK, 0)
		if received := f.router.Metadata(); received == nil || received.Revision != metadata.Revision {
			f.Errorf("router has metadata %+v, expected revision %d", received, metadata.Revision)
		}
	})
}

func TestFullQueueRefusesUntilRepliesArrive(t *testing.T) {
	runWithRouter(t, Options{MaxQueuedBytes: len(payword.AccountID{}) + protocol.HeaderSize}, func(f *fixture) {
		f.first.update(func() { f.first.claiming = false })
		f.send(1)
		if failure := f.submit(2); failure == nil || failure.Reason != protocol.CodeOverloaded || failure.RetryAfter() == 0 {
			f.Errorf("Submit to a full queue = %v, expected overloaded with a retry delay", failure)
		}
		f.first.update(func() { f.first.claiming = true })
		f.expectReply(1, protocol.CodeOK, 0)
		f.send(3)
		f.expectReply(3, protocol.CodeOK, 0)
	})
}

func TestCloseAnswersEveryRequest(t *testing.T) {
	runWithRouter(t, Options{}, func(f *fixture) {
		f.first.update(func() { f.first.paused = true })
		f.send(1)
		if failure := f.submit(2); failure != nil {
			f.Fatal(failure)
		}
		f.router.Close()
		f.expectReply(1, protocol.CodeUnknown, 0)
		f.expectReply(2, protocol.CodeUnavailable, 0)
	})
}

func TestPeriodicRequestsAreNoLoad(t *testing.T) {
	runWithRouter(t, Options{Window: 50 * time.Millisecond}, func(f *fixture) {
		f.router.CallAll(f.Context(), slices.Repeat([]Request{{Message: &wire.ListFrozen{}}}, 200))
		if f.router.InspectBacklog().Paced {
			f.Error("the router paces its writes after periodic requests alone")
		}
	})
}

func TestLoadIsSentOncePerWindow(t *testing.T) {
	const window, requestCount = 50 * time.Millisecond, 1000
	runWithRouter(t, Options{Window: window}, func(f *fixture) {
		f.send(0)
		f.expectReply(0, protocol.CodeOK, 0)
		for tag := range uint64(requestCount) {
			f.send(tag)
			time.Sleep(time.Millisecond)
		}
		for tag := range uint64(requestCount) {
			f.expectReply(tag, protocol.CodeOK, window)
		}
		if count := f.first.countBatches(); count > 100 {
			f.Errorf("%d requests in 20 windows took %d batches, expected at most 100: the first burst, and two for each window", requestCount, count)
		}
	})
}

func TestMessageWithAWrappedBodySizeIsRefused(t *testing.T) {
	runWithRouter(t, Options{}, func(f *fixture) {
		message := append(protocol.AppendMessage(nil, 1, &protocol.GetBalance{}), make([]byte, 1<<16)...)
		if failure := f.router.Submit(0, payword.AccountID{1}, message, 1); failure == nil || failure.Reason != protocol.CodeTooLarge {
			f.Fatalf("Submit of %d bytes returned %v, expected %v", len(message), failure, protocol.CodeTooLarge)
		}
	})
}
