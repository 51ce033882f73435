package freezes

import (
	"context"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// shardRouter answers from the only shard of a cluster.
type shardRouter struct {
	t     *testing.T
	shard *ledger.Shard
	// beforeRead and afterRead may be nil. A result of false loses the message.
	beforeRead, afterRead func() bool
	sentAccountCount      int
}

func newShardRouter(t *testing.T) *shardRouter {
	return &shardRouter{t: t, shard: ledger.NewShard(0, 1)}
}

func (r *shardRouter) Call(_ context.Context, _ uint16, _ payword.AccountID, request, reply protocol.Message) *protocol.Error {
	if r.beforeRead != nil && !r.beforeRead() {
		return protocol.NewError(protocol.CodeUnavailable)
	}
	var received wire.ListFrozen
	if failure := protocol.RawMessage(protocol.AppendMessage(nil, 1, request)).Decode(&received); failure != nil {
		return failure
	}
	accounts, digest := r.shard.ListFrozen()
	answer := wire.AnswerListFrozen(&received, accounts, digest)
	r.sentAccountCount += len(answer.Accounts)
	if r.afterRead != nil && !r.afterRead() {
		return protocol.NewError(protocol.CodeUnknown)
	}
	return protocol.RawMessage(protocol.AppendMessage(nil, 1, answer)).Decode(reply)
}

func (r *shardRouter) setFrozen(date time.Time, isFrozen bool, accounts ...payword.AccountID) {
	batch := ledger.NewBatch(1)
	for _, id := range accounts {
		batch.Append(&op.SetFrozen{Account: id, Frozen: isFrozen})
	}
	testutil.RequireNoError(r.t, r.shard.Apply(batch.Finish(date, ledger.DefaultTariff()), nil))
}

// buildAccounts returns ascending accounts, which all belong to the first page of release 0.5.
func buildAccounts(count int) []payword.AccountID {
	accounts := make([]payword.AccountID, count)
	for index := range accounts {
		binary.BigEndian.PutUint32(accounts[index][8:], uint32(index))
	}
	return accounts
}

func requireList(t *testing.T, description string, table *Table, expected ...payword.AccountID) {
	t.Helper()
	if list := table.lists[0]; list == nil || !slices.Equal(list.Accounts, expected) {
		t.Fatalf("list %s differs from the %d expected accounts: %.100v", description, len(expected), list)
	}
}

func TestListFollowsTheShardWhateverItsDateAndPosition(t *testing.T) {
	accounts := buildAccounts(3)
	for _, offset := range []time.Duration{0, -4 * time.Second, time.Hour, -time.Hour} {
		router, poller := newShardRouter(t), NewPoller(NewTable(1))
		for range 5 {
			router.setFrozen(time.Now().Add(offset), true, accounts[0])
		}
		poller.pollShard(t.Context(), router, 0)
		requireList(t, "of the first leader", poller.table, accounts[0])
		router.setFrozen(time.Now(), true, accounts[1])
		poller.pollShard(t.Context(), router, 0)
		requireList(t, "after a step of the clock", poller.table, accounts[:2]...)
		router.shard.Reset()
		router.setFrozen(time.Now().Add(-offset), true, accounts[2])
		poller.pollShard(t.Context(), router, 0)
		requireList(t, "after a rollback of all disks", poller.table, accounts[2])
	}
}

func TestDelayedRepliesUndoNoFreeze(t *testing.T) {
	const seed, accountCount = 1, 500
	t.Log("seed", seed)
	synctest.Test(t, func(t *testing.T) {
		router, poller, random := newShardRouter(t), NewPoller(NewTable(1)), rand.New(rand.NewPCG(seed, 0))
		delayMessage := func() bool {
			time.Sleep(time.Duration(random.Int64N(int64(4 * PollInterval))))
			return random.IntN(4) > 0
		}
		router.beforeRead, router.afterRead = delayMessage, delayMessage
		ctx, cancel := context.WithCancel(t.Context())
		var goroutines sync.WaitGroup
		goroutines.Go(func() { poller.Run(ctx, router) })
		frozenCount := 0
		goroutines.Go(func() {
			_ = poller.table.FollowLists(ctx, func(list *List) error {
				if len(list.Accounts) < frozenCount {
					t.Errorf("a list of %d accounts follows one of %d", len(list.Accounts), frozenCount)
				}
				frozenCount = len(list.Accounts)
				return nil
			})
		})
		for _, id := range buildAccounts(accountCount) {
			time.Sleep(PollInterval / 2)
			router.setFrozen(time.Now(), true, id)
		}
		time.Sleep(time.Minute)
		cancel()
		goroutines.Wait()
		testutil.RequireEqual(t, "final count of frozen accounts", frozenCount, accountCount)
	})
}

func TestListMayExceedOneMessage(t *testing.T) {
	const size = wire.MaxFrozenPerMessage
	accounts, router, poller := buildAccounts(3*size+1), newShardRouter(t), NewPoller(NewTable(1))
	for _, frozenCount := range []int{len(accounts), 2 * size, size + 1, 1, 0, len(accounts)} {
		router.setFrozen(time.Now(), true, accounts[:frozenCount]...)
		router.setFrozen(time.Now(), false, accounts[frozenCount:]...)
		router.sentAccountCount = 0
		for range 3 {
			poller.pollShard(t.Context(), router, 0)
			requireList(t, "after a change", poller.table, accounts[:frozenCount]...)
		}
		testutil.RequireEqual(t, "accounts sent in three polls", router.sentAccountCount, frozenCount)
	}
}

func TestListThatChangesBetweenItsPartsIsReadAgain(t *testing.T) {
	accounts := buildAccounts(wire.MaxFrozenPerMessage + 2)
	for _, changed := range []payword.AccountID{accounts[0], accounts[len(accounts)-1]} {
		for _, isUndone := range []bool{false, true} {
			router, poller := newShardRouter(t), NewPoller(NewTable(1))
			router.setFrozen(time.Now(), true, accounts...)
			router.afterRead = func() bool {
				router.setFrozen(time.Now(), false, changed)
				return true
			}
			poller.pollShard(t.Context(), router, 0)
			router.afterRead = nil
			router.setFrozen(time.Now(), isUndone, changed)
			poller.pollShard(t.Context(), router, 0)
			expected, _ := router.shard.ListFrozen()
			requireList(t, "after the second poll", poller.table, expected...)
		}
	}
}

func TestFailedReadKeepsTheList(t *testing.T) {
	accounts, router, poller := buildAccounts(wire.MaxFrozenPerMessage+1), newShardRouter(t), NewPoller(NewTable(1))
	router.beforeRead = func() bool { return false }
	testutil.RequireEqual(t, "list without any reply", poller.pollShard(t.Context(), router, 0), false)
	router.beforeRead = nil
	router.setFrozen(time.Now(), true, accounts[len(accounts)-1])
	poller.pollShard(t.Context(), router, 0)
	router.setFrozen(time.Now(), true, accounts...)
	router.beforeRead = func() bool { return router.sentAccountCount < wire.MaxFrozenPerMessage }
	poller.pollShard(t.Context(), router, 0)
	requireList(t, "after the second part was lost", poller.table, accounts[len(accounts)-1])
}

func TestProcessThatDoesNotReadDelaysNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		accounts, host, running, paused := buildAccounts(2), NewTable(1), NewTable(1), NewTable(1)
		connectProcess := func() io.Reader {
			input, output := io.Pipe()
			go func() { output.CloseWithError(host.SendLists(t.Context(), output)) }()
			return input
		}
		host.SetList(&List{})
		runningInput, pausedInput := connectProcess(), connectProcess()
		go func() { _ = running.ReceiveLists(runningInput) }()
		synctest.Wait()
		requireList(t, "of a process that has started late", running)
		host.SetList(&List{Accounts: accounts[:1]})
		host.SetList(&List{Accounts: accounts})
		synctest.Wait()
		requireList(t, "of the running process", running, accounts...)
		go func() { _ = paused.ReceiveLists(pausedInput) }()
		synctest.Wait()
		requireList(t, "of the resumed process", paused, accounts...)
	})
}
