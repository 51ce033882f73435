package history

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/load/cluster"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// Upgrade holds the executables of a cluster that starts on release 0.2.
type Upgrade struct{ released, current string }

// laterSettings matches the lines of a configuration file that release 0.2 refuses.
var laterSettings = regexp.MustCompile(`(?m)^\s*(allow_short_windows|trusted_proxies) = .*\n`)

// PrepareUpgrade makes options start every process from the executable released. No
// configuration file with short windows suits both releases, so a script in the empty
// releaseDirectory gives those processes their own, beside links to the keys and the data.
func PrepareUpgrade(options *cluster.Options, released, current, releaseDirectory string) *Upgrade {
	script := filepath.Join(releaseDirectory, "chunkpay")
	options.Executable, options.Initialize = script, func(settings *config.Cluster, directory string) error {
		if err := cluster.Initialize(settings, directory); err != nil {
			return err
		}
		text, err := os.ReadFile(filepath.Join(directory, config.FileName))
		for _, name := range []string{"keys", "data"} {
			err = errors.Join(err, os.Symlink(filepath.Join(directory, name), filepath.Join(releaseDirectory, name)))
		}
		return errors.Join(err, os.WriteFile(filepath.Join(releaseDirectory, config.FileName), laterSettings.ReplaceAll(text, nil), 0o600),
			os.WriteFile(script, fmt.Appendf(nil, "#!/bin/sh\nexec %q \"$@\" --dir %q\n", released, releaseDirectory), 0o700))
	}
	return &Upgrade{script, current}
}

// restart starts target. Until the upgrade, it chooses a release at random, except that
// broker 1 stays on the earlier one, so the ledger must stay at version 1.
func (n *injector) restart(target config.Identity) error {
	switch {
	case n.upgrade == nil:
		return n.cluster.Restart(target)
	case n.holdsUpgrade.Load() && (target == cluster.Broker(1) || drawPercent(n.random, 30)):
		return n.cluster.RestartWith(target, n.upgrade.released)
	default:
		return n.cluster.RestartWith(target, n.upgrade.current)
	}
}

// injectMixedFaults injects the faults while both releases run, and then completes the upgrade.
func (n *injector) injectMixedFaults(options Options) {
	probing, stopProbing := context.WithCancel(n.ctx)
	var prober sync.WaitGroup
	prober.Go(func() { n.probeVersionGate(probing, rand.New(rand.NewPCG(options.Seed, 3))) })
	n.restartAllInTurn()
	options.Faults = slices.DeleteFunc(slices.Clone(options.Faults), func(name string) bool { return name == "windows" })
	n.injectFaults(options)
	stopProbing()
	prober.Wait()

	options.Logf("%7.3f s: completing the upgrade", n.readClock().Seconds())
	n.holdsUpgrade.Store(false)
	n.restartAllInTurn()
	n.killRepeatedly()
	n.waitUntil("every shard is at the latest ledger version", func(ctx context.Context) error {
		status, err := n.admin.GetStatus(ctx)
		for index := 0; err == nil && index < len(status.Shards); index++ {
			if version := status.Shards[index].LedgerVersion; version != op.LatestVersion {
				err = fmt.Errorf("shard %d is at version %d", index, version)
			}
		}
		return err
	})
	n.waitUntilRepaired()
	n.history.IsUpgraded = true
	n.isMixed.Store(false)
}

// probeVersionGate sends operations that release 0.2 cannot apply, until ctx ends.
func (r *recorder) probeVersionGate(ctx context.Context, random *rand.Rand) {
	for sleep.For(ctx, retryInterval) == nil {
		d := &device{recorder: r, account: random.IntN(accountCount)}
		var o *Operation
		endpoints := r.brokers
		if drawPercent(random, 50) {
			o = d.addBilling(drawElement(random, []Kind{KindAdjust, KindLowering, KindInvoice, KindGrant, KindErase}), payword.Cash, 1)
		} else {
			chains := []protocol.ChainRequest{{Payee: payword.NewHandle(r.logins[0].id), Length: 1}}
			o = d.addOwnOperation(Operation{Kind: KindOpen, Open: &protocol.Open{Session: payword.NewClientSession(), Sequence: 1, UseCash: true, Chains: chains}})
			endpoints = r.gateways
		}
		o.Invalid, o.IsProbe = "a broker of release 0.2 is a member", true
		// A request that ended with ctx could still arrive after the upgrade.
		r.sendOnce(context.WithoutCancel(ctx), o, drawElement(random, endpoints), replyTimeout)
	}
}
