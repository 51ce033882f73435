package history

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/payword"
)

const (
	shardCount   = 4
	accountCount = 8
	epochLength  = time.Second
)

// Options configure Run.
type Options struct {
	// Seed determines the faults and the clients' choices, but not the timing.
	Seed uint64
	// Faults names the faults. Each is injected once, in random order, and
	// further rounds follow until Duration has elapsed.
	Faults   []string
	Duration time.Duration
	// DeviceCount is the number of concurrent writers of each account.
	DeviceCount int
	// Upgrade, if set, describes a cluster that starts on an earlier release.
	Upgrade *Upgrade
	// IsRestored says that the cluster was restored from a backup of its empty ledger.
	IsRestored bool
	// Logf receives one line for each fault and phase.
	Logf func(format string, arguments ...any)
}

// NewClusterOptions returns the options of a cluster for Run. Its windows last
// seconds, so that chains are sealed and dead brokers replaced during the run.
func NewClusterOptions(replicaCount, brokerCount int) cluster.Options {
	return cluster.Options{BrokerCount: brokerCount, Partitionable: true, Configure: func(settings *config.Cluster) {
		settings.ReplicaCount, settings.ShardCount = replicaCount, shardCount
		settings.Payments.SpendWindow, settings.Payments.RedemptionWindow = time.Second, 2*time.Second
		settings.Payments.EpochLength, settings.Payments.AllowShortWindows = epochLength, true
		settings.Broker.AccountRequestRate = 250_000
		settings.Broker.RebuildDelay = 1500 * time.Millisecond
		settings.Gateway.LedgerRequests = config.Rate{PerMinute: 60_000, Burst: 1000}
		settings.Gateway.SwarmMessages = settings.Gateway.LedgerRequests
	}}
}

// Run records a history on a new cluster from NewClusterOptions. It returns an
// error if a process crashed or the cluster did not recover unaided; the
// history is then nil or incomplete, and its unresolved operations can cause
// further violations.
func Run(ctx context.Context, running *cluster.Cluster, options Options) (*History, error) {
	if running.Config.ReplicaCount < 3 {
		return nil, fmt.Errorf("replica_count is %d, expected 3 or 5", running.Config.ReplicaCount)
	}
	for _, name := range options.Faults {
		if faults[name] == nil {
			return nil, fmt.Errorf("fault %q is not one of %v", name, ListFaults())
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	n, err := newInjector(ctx, running, options)
	if err != nil {
		return nil, err
	}
	issuer, err := running.Config.LoadAdminIssuer()
	if err != nil {
		return nil, err
	}
	if n.adminToken, err = issuer.IssueToken("billing", 24*time.Hour, auth.Claims{Roles: []auth.Role{auth.RoleBilling, auth.RoleOperator}}); err != nil {
		return nil, err
	}
	sender := &lateCopySender{recorder: n.recorder, random: rand.New(rand.NewPCG(options.Seed, 3)), adminToken: n.adminToken, openPeriod: 1}
	stopLoad := n.startLoad(ctx, options, sender.run)
	if options.Upgrade != nil {
		n.injectMixedFaults(options)
	}
	n.injectFaults(options)
	if n.err != nil {
		cancel()
	}
	stopLoad()
	options.Logf("%7.3f s: the load has ended", n.readClock().Seconds())
	n.waitUntilSettled()
	options.Logf("%7.3f s: restarting all brokers", n.readClock().Seconds())
	// The second reading shows that the settled state survives a restart.
	n.apply(n.shuffled, running.Kill, n.restart)
	n.waitUntilRepaired()
	n.waitUntilSettled()
	n.recordStatements()
	n.recordAudit()
	options.Logf("%7.3f s: the history is complete", n.readClock().Seconds())
	return &n.history, errors.Join(n.err, running.Err())
}

func newInjector(ctx context.Context, running *cluster.Cluster, options Options) (*injector, error) {
	r, err := newRecorder(ctx, running.Config, accountCount+1)
	if err != nil {
		return nil, err
	}
	r.history.IsRestored, r.history.IsUpgraded = options.IsRestored, options.Upgrade != nil
	r.isMixed.Store(options.Upgrade != nil)
	r.holdsUpgrade.Store(options.Upgrade != nil)
	client, err := adminclient.New(running.Config, "")
	return &injector{
		recorder: r, ctx: ctx, random: rand.New(rand.NewPCG(options.Seed, 0)),
		cluster: running, admin: client, upgrade: options.Upgrade, shuffled: running.ListRole(config.RoleBroker),
	}, err
}

// startLoad starts the clients, and each of others with the contexts of device.run. The returned function stops them, after they
// have had recoveryTimeout to resolve their unknown outcomes.
func (r *recorder) startLoad(ctx context.Context, options Options, others ...func(ctx, load context.Context)) (stop func()) {
	retries, stopRetries := context.WithCancel(ctx)
	load, stopLoad := context.WithCancel(retries)
	seeds := rand.New(rand.NewPCG(options.Seed, 1))
	newRandom := func() *rand.Rand { return rand.New(rand.NewPCG(seeds.Uint64(), 0)) }
	var clients sync.WaitGroup
	for account := range r.logins {
		// An allowance is a level. Deposited once, it equals an amount.
		if hasAllowance(account) {
			r.sendUntilDefinite(retries, newRandom(), r.addDeposit(account, payword.Allowance, 200_000, false), 0)
		}
		r.sendUntilDefinite(retries, newRandom(), r.addDeposit(account, payword.Cash, 100_000, false), 0)
	}
	// All accounts exist by now, so a payer may redeem for any payee.
	for account := range r.logins {
		if account == correctedAccount {
			d := &device{recorder: r, random: newRandom(), account: account}
			clients.Go(func() { d.runCorrections(retries, load) })
			continue
		}
		for range options.DeviceCount {
			d := &device{recorder: r, random: newRandom(), account: account}
			clients.Go(func() { d.run(retries, load) })
		}
	}
	for _, target := range slices.Concat(r.gateways, r.brokers) {
		for range options.DeviceCount {
			random := newRandom()
			clients.Go(func() { r.readBalances(load, random, target) })
		}
	}
	for _, run := range others {
		clients.Go(func() { run(retries, load) })
	}
	statements := newRandom()
	clients.Go(func() { r.readStatements(load, statements) })
	return func() {
		stopLoad()
		defer time.AfterFunc(recoveryTimeout, stopRetries).Stop()
		clients.Wait()
		stopRetries()
	}
}

func (n *injector) injectFaults(options Options) {
	n.runSchedule(options, func(name string) {
		start := n.readClock()
		faults[name](n)
		n.history.Faults = append(n.history.Faults, Interval{name, start, n.readClock()})
		n.requireWritesOnceHealthy()
		n.waitUntilRepaired()
	})
}

// runSchedule calls inject with the names of options.Faults, in the order and for the time that options sets.
func (n *injector) runSchedule(options Options, inject func(name string)) {
	// The schedule has its own generator, so that timing does not change it.
	schedule, endTime := rand.New(rand.NewPCG(options.Seed, 2)), n.readClock()+options.Duration
	for round := 0; len(options.Faults) > 0; round++ {
		for _, index := range schedule.Perm(len(options.Faults)) {
			n.random = rand.New(rand.NewPCG(schedule.Uint64(), 0))
			n.random.Shuffle(len(n.shuffled), func(i, j int) { n.shuffled[i], n.shuffled[j] = n.shuffled[j], n.shuffled[i] })
			_ = sleep.For(n.ctx, drawDuration(n.random, 300*time.Millisecond, time.Second))
			if n.err != nil || (round > 0 && n.readClock() >= endTime) {
				return
			}
			name := options.Faults[index]
			options.Logf("%7.3f s: %s, with the brokers in the order %v", n.readClock().Seconds(), name, n.shuffled)
			inject(name)
			if n.err != nil {
				n.err = fmt.Errorf("fault %s: %w", name, n.err)
			}
		}
	}
	_ = sleep.For(n.ctx, options.Duration)
}
