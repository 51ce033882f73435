package history

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/payword"
)

// maxClockStep exceeds the lifetime of the tokens of checkLogins.
const maxClockStep = 2 * time.Hour

// RegisterOptions configure RunRegisters.
type RegisterOptions struct {
	// Options has the seed, the duration, and the names of faults from ListRegisterFaults.
	Options
	// SetClockOffset makes the wall clock of a node differ from the true time.
	SetClockOffset func(node config.Identity, offset time.Duration) error
}

// registerRun changes the price and freezes accounts, while clients read both and faults are injected.
type registerRun struct {
	*injector
	options   RegisterOptions
	registers *RegisterHistory
	issuer    *auth.Issuer
}

var registerFaults = map[string]func(*registerRun){
	"pause":         func(r *registerRun) { faults["pause"](r.injector) },
	"pause-gateway": func(r *registerRun) { faults["pause-gateway"](r.injector) },
	"kill":          func(r *registerRun) { faults["kill"](r.injector) },
	"one-way":       func(r *registerRun) { r.blockRandomLinks() },
	"stale-leader":  func(r *registerRun) { r.resumeStaleLeader() },
	"halves":        (*registerRun).splitInHalves,
	"clock-step":    (*registerRun).stepClocks,
}

// ListRegisterFaults returns the name of every fault of RunRegisters.
func ListRegisterFaults() []string { return slices.Sorted(maps.Keys(registerFaults)) }

// splitInHalves lets both sides serve some shards, if there are more brokers than replicas.
func (r *registerRun) splitInHalves() {
	r.partition(r.shuffled[:len(r.shuffled)/2])
	r.hold()
	r.hold()
	r.apply(r.cluster.ListNodes(), r.cluster.Heal)
}

// stepClocks gives every gateway and one broker a wrong clock. That broker restarts with it, and leads again.
func (r *registerRun) stepClocks() {
	stepped := slices.Concat(r.shuffled[:1], r.cluster.ListRole(config.RoleGateway))
	r.apply(stepped, func(node config.Identity) error {
		return r.options.SetClockOffset(node, drawDuration(r.random, -maxClockStep, maxClockStep))
	})
	r.interrupt(stepped[:1], r.cluster.Kill, r.restart)
	r.hold()
	r.apply(stepped, func(node config.Identity) error { return r.options.SetClockOffset(node, 0) })
}

// RunRegisters is Run for the price, the freezes and the expiry of logins.
func RunRegisters(ctx context.Context, running *cluster.Cluster, options RegisterOptions) (*RegisterHistory, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	n, err := newInjector(ctx, running, options.Options)
	if err != nil {
		return nil, err
	}
	r := &registerRun{injector: n, options: options, registers: newRegisterHistory()}
	if r.issuer, err = running.Config.LoadLoginIssuer(); err != nil {
		return nil, err
	}
	// A freeze is repeated until its outcome is known.
	r.admin.RetryTimeout = recoveryTimeout
	load, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	var clients sync.WaitGroup
	if err := r.startClients(load, &clients); err != nil {
		return nil, err
	}
	r.runSchedule(options.Options, func(name string) {
		registerFaults[name](r)
		r.waitUntilRepaired()
	})
	stopLoad()
	clients.Wait()
	return r.registers, errors.Join(r.err, running.Err())
}

// startClients gives each shard an account that pays, and one that is frozen and unfrozen.
func (r *registerRun) startClients(load context.Context, clients *sync.WaitGroup) error {
	seeds := rand.New(rand.NewPCG(r.options.Seed, 1))
	startClient := func(run func(context.Context, *rand.Rand)) {
		random := rand.New(rand.NewPCG(seeds.Uint64(), 0))
		clients.Go(func() { run(load, random) })
	}
	prices, err := newPriceWriter(r)
	if err != nil {
		return err
	}
	for shard := range r.cluster.Config.ShardCount {
		payer, payerErr := r.createLogin("payer", shard)
		suspect, suspectErr := r.createLogin("suspect", shard)
		if err := errors.Join(payerErr, suspectErr); err != nil {
			return err
		}
		freezer := newFreezeWriter(r, suspect)
		startClient(freezer.run)
		for _, gateway := range r.listHTTPGateways() {
			startClient(func(load context.Context, _ *rand.Rand) { r.readPrices(load, gateway, payer, suspect) })
			startClient(func(load context.Context, _ *rand.Rand) { freezer.readLedger(load, gateway) })
		}
	}
	for _, gateway := range r.listHTTPGateways() {
		startClient(func(load context.Context, _ *rand.Rand) { r.checkLogins(load, gateway) })
	}
	startClient(prices.run)
	return nil
}

func (r *registerRun) listHTTPGateways() (gateways []*httpEndpoint) {
	for _, target := range r.gateways {
		if gateway, isHTTP := target.(*httpEndpoint); isHTTP {
			gateways = append(gateways, gateway)
		}
	}
	return gateways
}

// createLogin returns a funded account of shard.
func (r *registerRun) createLogin(prefix string, shard uint16) (*login, error) {
	accountKey, err := r.cluster.Config.LoadAccountKey()
	if err != nil {
		return nil, err
	}
	created := new(login)
	for index := 0; created.subject == "" || created.id.Shard(r.cluster.Config.ShardCount) != shard; index++ {
		created.subject = fmt.Sprint(prefix, "-", index)
		created.id = payword.DeriveAccountID(accountKey, created.subject)
	}
	if created.token, err = r.issuer.IssueToken(created.subject, 24*time.Hour, auth.Claims{}); err != nil {
		return nil, err
	}
	results, err := r.admin.Deposit(r.ctx, []admin.Deposit{{Account: created.subject, Amount: 1_000_000_000, Class: payword.Promo, Reference: created.subject}})
	if err != nil {
		return nil, err
	}
	return created, results[0].Err()
}

// repeatUntilEnd calls step, with a timeout, until load ends.
func repeatUntilEnd(load context.Context, interval time.Duration, step func(context.Context)) {
	for sleep.For(load, interval) == nil {
		ctx, cancel := context.WithTimeout(load, probeTimeout)
		step(ctx)
		cancel()
	}
}
