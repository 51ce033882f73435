package history

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/health"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/payword"
)

const (
	// recoveryTimeout bounds every wait for the cluster. It is generous, because
	// it detects a lack of progress and does not measure speed.
	recoveryTimeout = 90 * time.Second
	probeTimeout    = 5 * time.Second
	// healthyWriteTimeout covers the handovers that follow a fault, and is far below recoveryTimeout.
	healthyWriteTimeout = 20 * time.Second
)

// waitUntil polls probe until it returns nil, and otherwise sets n.err.
func (n *injector) waitUntil(condition string, probe func(context.Context) error) {
	for deadline := time.Now().Add(recoveryTimeout); n.err == nil; _ = sleep.For(n.ctx, retryInterval) {
		ctx, cancel := context.WithTimeout(n.ctx, probeTimeout)
		err := probe(ctx)
		cancel()
		if err == nil {
			return
		}
		if n.err = errors.Join(n.ctx.Err(), n.cluster.Err()); time.Now().After(deadline) {
			n.err = fmt.Errorf("waited %v until %s: %w", recoveryTimeout, condition, err)
		}
	}
}

// waitForWrites returns once every account has had a deposit acknowledged by
// the brokers that are not in excluded.
func (n *injector) waitForWrites(excluded nodes) {
	reachable := slices.DeleteFunc(slices.Clone(n.brokers), func(e endpoint) bool {
		return slices.Contains(excluded, cluster.Broker(e.(*adminEndpoint).node.ID))
	})
	for account := range n.logins {
		o := n.addDeposit(account, payword.Cash, 1, false)
		n.waitUntil("a majority acknowledges a deposit", func(ctx context.Context) error {
			if attempt := n.sendOnce(ctx, o, drawElement(n.random, reachable), probeTimeout); !attempt.isDefinite() {
				return fmt.Errorf("%v: %s", o, attempt.Message)
			}
			return nil
		})
	}
}

// requireWritesOnceHealthy sets n.err unless deposits commit as soon as `chunkpay status` would exit with 0.
func (n *injector) requireWritesOnceHealthy() {
	n.waitUntil("the status is not critical", func(ctx context.Context) error {
		report, err := (&health.Monitor{Directory: n.cluster.Config.Directory}).Observe(ctx)
		if err == nil && report.Level == health.Critical {
			return errors.New(report.Summary())
		}
		return err
	})
	healthyAt := time.Now()
	n.waitForWrites(nil)
	if elapsed := time.Since(healthyAt); n.err == nil && elapsed > healthyWriteTimeout {
		n.err = fmt.Errorf("deposits took %v after a status that was not critical, expected at most %v", elapsed, healthyWriteTimeout)
	}
}

// waitUntilRepaired returns once each shard has all its voters, and each has
// applied what its leader held after the fault. Only then may more disks fail.
func (n *injector) waitUntilRepaired() {
	targetIndexes := map[uint16]uint64{}
	n.waitUntil("every replica is current", func(ctx context.Context) error {
		status, err := n.admin.GetStatus(ctx)
		if err != nil {
			return err
		}
		var errs []error
		for _, shard := range status.Shards {
			errs = append(errs, checkReplicas(n.cluster.Config, shard, targetIndexes))
		}
		return errors.Join(errs...)
	})
}

func checkReplicas(settings *config.Cluster, shard admin.ShardStatus, targetIndexes map[uint16]uint64) error {
	currentCount := 0
	for _, replica := range shard.Replicas {
		if replica.Role == "leader" && shard.Serving && targetIndexes[shard.Shard] == 0 {
			targetIndexes[shard.Shard] = replica.AppliedIndex
		}
	}
	for _, replica := range shard.Replicas {
		isVoter := replica.Role == "leader" || replica.Role == "follower"
		if isVoter && replica.WaitReason == "" && replica.AppliedIndex >= targetIndexes[shard.Shard] {
			currentCount++
		}
	}
	if !shard.Serving || currentCount != settings.ReplicaCount || len(shard.Replicas) != settings.ReplicaCount {
		return fmt.Errorf("the status of shard %d is %+v", shard.Shard, shard)
	}
	return nil
}

// waitUntilSettled records the final balances, once no account has any escrow.
func (n *injector) waitUntilSettled() {
	n.history.FinalBalances = nil
	for account := range n.logins {
		n.waitUntil("all escrow is settled", func(ctx context.Context) error {
			attempt := n.readBalance(ctx, account, drawElement(n.random, n.gateways), probeTimeout)
			if attempt.Balance == nil || attempt.Balance.Escrow != 0 {
				return fmt.Errorf("a read of account %d returned %v with %+v", account, attempt.Code, attempt.Balance)
			}
			n.history.FinalBalances = append(n.history.FinalBalances, *attempt.Balance)
			return nil
		})
	}
}

// recordAudit records an audit that compared the state hashes of all replicas.
func (n *injector) recordAudit() {
	expectedCount := int(n.cluster.Config.ShardCount) * n.cluster.Config.ReplicaCount
	n.waitUntil("an audit covers every replica", func(ctx context.Context) error {
		audit, err := n.admin.RunAudit(ctx)
		if err != nil {
			return err
		}
		if audit.Balanced && audit.ComparedReplicaCount < expectedCount {
			return fmt.Errorf("compared_replica_count is %d, expected %d", audit.ComparedReplicaCount, expectedCount)
		}
		n.history.Audit = audit
		return nil
	})
}
