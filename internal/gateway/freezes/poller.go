package freezes

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/rpc/pacing"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// PollInterval is the usual bound on the time from a freeze to its effect on swarms.
	PollInterval = time.Second
	// startupInterval applies until a shard has been read, because its accounts get no ticket before that.
	startupInterval = 200 * time.Millisecond
)

// Router has the contract of router.Router.
type Router interface {
	Call(ctx context.Context, shard uint16, account payword.AccountID, request, reply protocol.Message) *protocol.Error
}

// Poller reads the frozen accounts of every shard into a Table.
//
// Lists from different leaders cannot be ordered by a date, which may be wrong, or by a log position,
// which a restore lowers. So each read is linearizable, and a shard has one read outstanding. A list is
// then never older than its request, and so never older than the previous list.
type Poller struct {
	table *Table

	mutex sync.Mutex
	// shards is indexed by ID.
	shards []shardState
	// pageParts belongs to ReceivePage.
	pageParts map[pageKey]pageParts
}

type shardState struct {
	accounts []payword.AccountID
	// digest is the shard's digest of accounts, or nil if that is unknown.
	digest    []byte
	isInTable bool
	pages     pageHistory
}

// NewPoller returns a Poller that writes to table.
func NewPoller(table *Table) *Poller {
	return &Poller{table: table, shards: make([]shardState, len(table.lists)), pageParts: map[pageKey]pageParts{}}
}

// Run polls until ctx ends. A shard that is down keeps its last list, and delays no other.
func (p *Poller) Run(ctx context.Context, router Router) {
	var goroutines sync.WaitGroup
	for shard := range p.shards {
		goroutines.Go(func() {
			for isRunning := true; isRunning; {
				interval := startupInterval
				if p.pollShard(ctx, router, uint16(shard)) {
					interval = PollInterval
				}
				isRunning = pacing.WaitForAlignedTime(ctx, interval)
			}
		})
	}
	goroutines.Wait()
}

// pollShard reports whether the table has a list of shard.
func (p *Poller) pollShard(ctx context.Context, router Router, shard uint16) (isInTable bool) {
	state := &p.shards[shard]
	p.mutex.Lock()
	knownDigest, pageCount := state.digest, state.pages.receivedCount
	p.mutex.Unlock()

	accounts, digest, isReplaced := readList(ctx, router, shard, knownDigest)

	p.mutex.Lock()
	defer p.mutex.Unlock()
	// A page that has arrived during the read may be from a later leader.
	if isReplaced && pageCount == state.pages.receivedCount {
		state.accounts, state.digest, state.isInTable = accounts, digest, true
		p.table.SetList(&List{shard, accounts})
	}
	return state.isInTable
}

// readList returns isReplaced = false if a request fails, or if the list has knownDigest.
// digest is nil if the list has changed between two requests. Each account is current even then.
func readList(ctx context.Context, router Router, shard uint16, knownDigest []byte) (accounts []payword.AccountID, digest []byte, isReplaced bool) {
	request := wire.ListFrozen{KnownDigest: knownDigest}
	for {
		var reply wire.FrozenListed
		if router.Call(ctx, shard, payword.AccountID{}, &request, &reply) != nil || bytes.Equal(reply.Digest, request.KnownDigest) {
			return nil, nil, false
		}
		if accounts == nil {
			digest = reply.Digest
		} else if !bytes.Equal(reply.Digest, digest) {
			digest = nil
		}
		accounts = append(accounts, reply.Accounts...)
		if !reply.HasMore {
			return accounts, digest, true
		}
		request = wire.ListFrozen{Start: reply.Next}
	}
}
