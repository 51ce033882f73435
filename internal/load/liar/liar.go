// Package liar is the false_supply cheater of load runs and tests: accounts that announce
// whole titles at the highest capacity, accept commitments, and never serve or finalize.
// The members of a ring pay, introduce and vouch for each other, and report honest
// uploaders as failed. A [Strategy] varies this.
//
// Liars speak the viewer and peer protocols themselves, so no rule of package client or
// peer restrains them.
package liar

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/peer"
)

const (
	// ConnectionCount is the number of gateway connections of a liar in a load run.
	ConnectionCount = 16
	rejoinInterval  = 3 * time.Second
	claimedKbps     = 50_000
)

// Swarm is a track of a title that liars announce.
type Swarm struct {
	Name       string
	Track      uint16
	ChunkCount uint32
	// AppendChunk appends the chunk at index to output.
	AppendChunk func(output []byte, index uint32) []byte
}

// Options describes a Population. All fields are required, and the functions are called
// concurrently.
type Options struct {
	Count, RingSize, ConnectionCount int
	Strategy                         Strategy
	// CreateAccount returns the login token of a new account. No accountNumber repeats.
	CreateAccount func(ctx context.Context, accountNumber int, isFunded bool) (string, error)
	DialGateway   func(ctx context.Context, liarIndex int) (client.Conn, error)
	// DrawSwarm returns the swarm of one connection.
	DrawSwarm    func() *Swarm
	GetTransport func(liarIndex int) peer.Transport
	Logger       *slog.Logger
}

// Population is a set of running liars.
type Population struct {
	options    Options
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	// current holds each liar's present account, or nil.
	current []atomic.Pointer[account]
	// accounts maps the payword.AccountID of every account that has logged in to its *account.
	accounts                                      sync.Map
	accountCount, announcedCount, commitmentCount atomic.Int64
}

// account is one account of a liar.
type account struct {
	population *Population
	// ctx ends when the liar stops using the account.
	ctx        context.Context
	liarIndex  int
	createdAt  time.Time
	loginToken string
	keyPair    *peerwire.KeyPair
	nonce      payword.Nonce
	transport  peer.Transport
	// uploadLimiter admits chunks at claimedKbps.
	uploadLimiter *rate.Limiter
	// tickets maps the name of a swarm to a protocol.Ticket.
	tickets sync.Map
	// lastConnection is the one that has logged in last, or nil.
	lastConnection atomic.Pointer[connection]
}

// Start runs liars until Stop is called or ctx ends.
func Start(ctx context.Context, options Options) *Population {
	options.Strategy.applyDefaults()
	options.ConnectionCount = cmp.Or(options.Strategy.ConnectionCount, options.ConnectionCount)
	p := &Population{options: options, current: make([]atomic.Pointer[account], options.Count)}
	ctx, p.cancel = context.WithCancel(ctx)
	for liarIndex := range options.Count {
		p.goroutines.Go(func() {
			p.repeatTask(ctx, func() error { return p.runAccount(ctx, liarIndex) })
		})
	}
	return p
}

// WaitAnnounced returns when the liars have announced on as many connections as they keep.
func (p *Population) WaitAnnounced(ctx context.Context) error {
	for p.announcedCount.Load() < int64(p.options.Count*p.options.ConnectionCount) {
		if err := sleep.For(ctx, 50*time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}

// Stop closes all connections.
func (p *Population) Stop() {
	p.cancel()
	p.goroutines.Wait()
}

// HasAccount reports whether id is, or was, the account of a liar.
func (p *Population) HasAccount(id payword.AccountID) bool {
	_, exists := p.accounts.Load(id)
	return exists
}

// CountCommitments returns the number of commitments that viewers have shown to liars.
func (p *Population) CountCommitments() int64 { return p.commitmentCount.Load() }

// repeatTask calls task until ctx ends, with a pause after each error.
func (p *Population) repeatTask(ctx context.Context, task func() error) {
	for ctx.Err() == nil {
		if err := task(); err != nil && sleep.For(ctx, time.Second) == nil {
			p.options.Logger.Debug("a liar retries", "error", err)
		}
	}
}

// runAccount creates an account, and uses it for Strategy.AccountLifetime.
func (p *Population) runAccount(ctx context.Context, liarIndex int) (err error) {
	a := &account{
		population: p, liarIndex: liarIndex, createdAt: time.Now(), nonce: payword.Nonce{1}, transport: p.options.GetTransport(liarIndex),
		uploadLimiter: rate.NewLimiter(claimedKbps*1000.0/8/payword.ChunkSize, 1),
	}
	if a.keyPair, err = peerwire.GenerateKeyPair(); err != nil {
		return err
	}
	if a.loginToken, err = p.options.CreateAccount(ctx, int(p.accountCount.Add(1)), a.isFunded()); err != nil {
		return err
	}
	if lifetime := p.options.Strategy.AccountLifetime; lifetime > 0 {
		if p.current[liarIndex].Load() == nil {
			lifetime = rand.N(lifetime) // This spreads the changes of account over time.
		}
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, lifetime)
		defer cancel()
	}
	a.ctx = ctx
	p.current[liarIndex].Store(a)
	var connections sync.WaitGroup
	for range p.options.ConnectionCount {
		connections.Go(func() {
			p.repeatTask(ctx, func() error { return a.runConnection(ctx) })
		})
	}
	connections.Wait()
	return nil
}

func (a *account) isFunded() bool { return a.liarIndex%2 == 0 }

func (a *account) getRingIndex() int { return a.liarIndex / a.population.options.RingSize }

func (a *account) getState() State {
	return State{LiarIndex: a.liarIndex, AccountAge: time.Since(a.createdAt)}
}

// listAccomplices returns the present accounts of the other liars of the ring.
func (a *account) listAccomplices() (accomplices []*account) {
	p := a.population
	firstIndex := a.getRingIndex() * p.options.RingSize
	for index := firstIndex; index < min(firstIndex+p.options.RingSize, len(p.current)); index++ {
		if other := p.current[index].Load(); other != nil && index != a.liarIndex {
			accomplices = append(accomplices, other)
		}
	}
	return accomplices
}

func (a *account) findRelation(id payword.AccountID) Relation {
	switch other, isLiar := a.population.accounts.Load(id); {
	case !isLiar:
		return Honest
	case other.(*account).getRingIndex() == a.getRingIndex():
		return SameRing
	}
	return OtherRing
}
