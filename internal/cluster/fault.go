package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/config"
)

// oldDiskAge is the minimum age of the copy that restore_old_disk restores.
const oldDiskAge = 10 * time.Second

// Fault is a fault event of a workload.
type Fault struct {
	// Action is kill, pause, isolate, wipe_disk or restore_old_disk.
	Action string
	// Target is ledger_leader, ledger_follower, ledger_minority, ledger_all or gateway.
	Target string
	// StartTime may be zero, for at once. The action restore_old_disk copies
	// the disks at least 10 s before it starts, and starts late if it must.
	StartTime time.Time
	Duration  time.Duration
	// OnStart, if not nil, receives the affected nodes when the fault starts.
	OnStart func([]config.Identity)
}

// InjectFault waits for the start of the fault, applies it, waits for its
// duration and reverts it. It reverts the fault early if ctx ends.
func (c *Cluster) InjectFault(ctx context.Context, fault Fault) error {
	type steps []func(config.Identity) error
	action, exists := map[string]struct{ apply, revert steps }{
		"kill":             {steps{c.Kill}, steps{c.Restart}},
		"pause":            {steps{c.Pause}, steps{c.Resume}},
		"isolate":          {steps{c.Isolate}, steps{c.Heal}},
		"wipe_disk":        {steps{c.Kill, c.WipeDisk}, steps{c.Restart}},
		"restore_old_disk": {steps{c.Kill, c.RestoreDisk}, steps{c.Restart}},
	}[fault.Action]
	if !exists {
		return fmt.Errorf("fault action %q is not defined", fault.Action)
	}
	if fault.Action == "restore_old_disk" {
		if err := c.copyDisksBefore(ctx, fault.StartTime); err != nil {
			return err
		}
	}
	if err := sleep.Until(ctx, fault.StartTime); err != nil {
		return err
	}
	targets, err := c.SelectTargets(ctx, fault.Target)
	if err != nil {
		return err
	}
	if fault.OnStart != nil {
		fault.OnStart(targets)
	}
	if err := runSteps(targets, action.apply...); err != nil {
		return err
	}
	return errors.Join(sleep.For(ctx, fault.Duration), runSteps(targets, action.revert...))
}

func runSteps(targets []config.Identity, steps ...func(config.Identity) error) error {
	var errs []error
	for _, step := range steps {
		for _, target := range targets {
			errs = append(errs, step(target))
		}
	}
	return errors.Join(errs...)
}

// copyDisksBefore copies every broker's disk, since the target is chosen later.
func (c *Cluster) copyDisksBefore(ctx context.Context, startTime time.Time) error {
	const copyTimeAllowance = 2 * time.Second
	if err := sleep.Until(ctx, startTime.Add(-oldDiskAge-copyTimeAllowance)); err != nil {
		return err
	}
	if err := runSteps(c.ListRole(config.RoleBroker), c.CopyDisk); err != nil {
		return err
	}
	return sleep.For(ctx, oldDiskAge)
}

// SelectTargets returns the nodes that a fault's target names now. The leader
// is the broker that leads the most shards, the follower is the broker with
// replicas that leads the fewest, and a minority includes the leader.
func (c *Cluster) SelectTargets(ctx context.Context, target string) ([]config.Identity, error) {
	switch target {
	case "gateway":
		return c.ListRole(config.RoleGateway)[:1], nil
	case "ledger_all":
		return c.ListRole(config.RoleBroker), nil
	}
	brokers, err := c.rankBrokers(ctx)
	if err != nil {
		return nil, fmt.Errorf("select fault target %s: %w", target, err)
	}
	switch target {
	case "ledger_leader":
		return brokers[:1], nil
	case "ledger_follower":
		return brokers[len(brokers)-1:], nil
	case "ledger_minority":
		return brokers[:min(len(brokers), c.Config.ReplicaCount/2)], nil
	}
	return nil, fmt.Errorf("fault target %q is not defined", target)
}

// rankBrokers returns the brokers that host replicas, most led shards first.
func (c *Cluster) rankBrokers(ctx context.Context) ([]config.Identity, error) {
	client, err := adminclient.New(c.Config, "")
	if err != nil {
		return nil, err
	}
	status, err := client.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(status.Brokers, func(a, b admin.BrokerStatus) int { return cmp.Compare(b.LeaderCount, a.LeaderCount) })
	var brokers []config.Identity
	for _, broker := range status.Brokers {
		if broker.Reachable && broker.ReplicaCount > 0 {
			brokers = append(brokers, Broker(broker.ID))
		}
	}
	if len(brokers) == 0 {
		return nil, errors.New("no reachable broker hosts a replica")
	}
	return brokers, nil
}
