package history

import (
	"context"
	"fmt"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/ledger/op"
)

// Upgrade holds the executables of a cluster that starts on the previous release.
type Upgrade struct{ Released, Current string }

// restart starts target. Until the upgrade, it chooses a broker's release at random. Broker 1
// stays on the previous one, so the ledger must keep its version. So does gateway 1, beside upgraded gateways.
func (n *injector) restart(target config.Identity) error {
	switch {
	case n.upgrade == nil:
		return n.cluster.Restart(target)
	case n.holdsUpgrade.Load() && (target.ID == 1 || target.Role == config.RoleBroker && drawPercent(n.random, 30)):
		return n.cluster.RestartWith(target, n.upgrade.Released)
	default:
		return n.cluster.RestartWith(target, n.upgrade.Current)
	}
}

// injectMixedFaults injects the faults while both releases run, and then completes the upgrade.
func (n *injector) injectMixedFaults(options Options) {
	n.restartAllInTurn()
	n.injectFaults(options)
	n.waitForLedgerVersion(op.LatestVersion - 1)
	n.waitUntil("the replicas of both releases have equal states", func(ctx context.Context) error {
		audit, err := n.admin.RunAudit(ctx)
		if err == nil && !audit.Balanced {
			err = fmt.Errorf("the audit found %q", audit.Violations)
		}
		return err
	})

	options.Logf("%7.3f s: completing the upgrade", n.readClock().Seconds())
	n.holdsUpgrade.Store(false)
	n.restartAllInTurn()
	n.killRepeatedly()
	n.waitForLedgerVersion(op.LatestVersion)
	n.waitUntilRepaired()
	n.isMixed.Store(n.err != nil)
	n.history.UpgradeEnd = n.readClock()
}

func (n *injector) waitForLedgerVersion(expected uint16) {
	n.waitUntil(fmt.Sprint("every shard is at ledger version ", expected), func(ctx context.Context) error {
		status, err := n.admin.GetStatus(ctx)
		for index := 0; err == nil && index < len(status.Shards); index++ {
			if version := status.Shards[index].LedgerVersion; version != expected {
				err = fmt.Errorf("shard %d is at version %d", index, version)
			}
		}
		return err
	})
}
