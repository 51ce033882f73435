package process_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/load/cluster"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func startOneShard(t *testing.T) *harness {
	return startClusterWith(t, cluster.Options{GatewayCount: gatewayCount, Configure: func(settings *config.Cluster) {
		settings.ShardCount = 1
		settings.Payments.Price, settings.Payments.Fee = price, fee
	}})
}

// overrideShards repeats the override until the survivor has noticed that it has no leader, and returns its output.
func (h *harness) overrideShards(survivor config.Identity) (output string) {
	h.t.Helper()
	h.waitUntil("the override succeeds", func() bool {
		var err error
		output, err = h.runCommand(fmt.Sprintf("broker override %d --accept-data-loss", survivor.ID))
		return err == nil
	})
	return output
}

func (h *harness) readLastCursor() string {
	h.t.Helper()
	cursors := regexp.MustCompile(`"cursor":"([^"]+)"`).FindAllStringSubmatch(testutil.Must(h.runCommand("events --shard 0")), -1)
	return cursors[len(cursors)-1][1]
}

// The second override is from a disk that has never seen the first.
func TestTwoOverridesShareNoGeneration(t *testing.T) {
	t.Parallel()
	h := startOneShard(t)
	first, second, third := cluster.Broker(1), cluster.Broker(2), cluster.Broker(3)
	payer, payee := h.connectPair()
	surviving := h.connectRouter()
	// The audit returns once every replica has the deposit.
	h.requireBalancedAudit()
	h.requireOutput("backup", true, "Archived")
	testutil.RequireNoError(t, errors.Join(h.Kill(second), h.Kill(third), h.WipeDisk(third)))
	h.overrideShards(first)
	for _, newPrice := range []uint32{110, 120, 130} {
		h.changePrice(surviving, newPrice)
	}
	lost := h.openChain(payer, payee, 1000)
	h.requireOutput("backup", true, "Archived")
	cursor := h.readLastCursor()

	testutil.RequireNoError(t, errors.Join(h.Kill(first), h.WipeDisk(first), h.Restart(second)))
	h.overrideShards(second)
	testutil.RequireNoError(t, errors.Join(h.Restart(first), h.Restart(third), h.WaitUntilReady(h.ctx, h.ListNodes()...)))
	funded := h.openChain(payer, payee, 10)
	testutil.RequireEqual(t, "code of the lost chain", h.redeemUntilFinal(payee, lost.buildRedeem(1000, true)).Code, protocol.CodeChainLost)
	testutil.RequireEqual(t, "code of the new chain", h.redeemUntilFinal(payee, funded.buildRedeem(10, true)).Code, protocol.CodeOK)
	testutil.RequireEqual(t, "payee's cash", h.readBalance(payee).Cash, 10*earning)
	h.requireBalancedAudit()

	h.changePrice(surviving, 150)
	h.createAccount(payword.Cash, 4242)
	h.requireOutput("backup", true, "Archived")
	h.requireOutput("events --shard 0 --after "+cursor, true, `"amount":4242`)
	h.requireOutput("audit --offline", true, "Balanced")
}

func TestOverrideDatesItsLossBeforeTheLostWrites(t *testing.T) {
	t.Parallel()
	h := startOneShard(t)
	payer, _ := h.connectPair()
	h.startSession(payer)
	survivor := cluster.Broker(testutil.Must(h.admin.GetStatus(h.ctx)).Shards[0].Leader)
	for _, broker := range h.ListRole(config.RoleBroker) {
		if broker != survivor {
			testutil.RequireNoError(t, h.Kill(broker))
		}
	}
	// From here on, the others could have acknowledged writes under a new leader. The old one
	// appends this write before it notices that it has no majority.
	lostAt := time.Now()
	time.Sleep(10 * time.Millisecond)
	ctx, cancel := context.WithTimeout(h.ctx, time.Second)
	defer cancel()
	_ = payer.Call(ctx, &protocol.StartSession{}, new(protocol.SessionStarted)) // It cannot commit.

	_, text, _ := strings.Cut(h.overrideShards(survivor), "Writes after ")
	// A survivor that is still applying its log leaves the time to the audit.
	h.waitUntil("the audit lists the loss", func() bool {
		audit, err := h.admin.RunAudit(h.ctx)
		if err != nil || len(audit.Losses) == 0 {
			return false
		}
		if lostAfter := audit.Losses[0].LostAfter; lostAfter.After(lostAt) || lostAt.Sub(lostAfter) > time.Minute ||
			!strings.HasPrefix(text, lostAfter.Format(time.RFC3339Nano)) && !strings.HasPrefix(text, "the time that") {
			t.Errorf("the loss is dated %v and printed as %q, expected just before the loss of the majority at %v", lostAfter, text, lostAt)
		}
		return true
	})
}

// Without the operator's record, nothing that survives knows the first override, so both start one generation.
func TestSecondOverrideThroughTheAPIRefusesTheChainsOfTheFirst(t *testing.T) {
	t.Parallel()
	h := startClusterWith(t, cluster.Options{GatewayCount: gatewayCount, Configure: func(settings *config.Cluster) {
		settings.ShardCount = 2
		settings.Payments.Price, settings.Payments.Fee = price, fee
	}})
	first, second, third := cluster.Broker(1), cluster.Broker(2), cluster.Broker(3)
	payer, payee := h.connectPair()
	h.requireBalancedAudit()
	override := func(survivor config.Identity) {
		for shard := range uint16(2) {
			h.waitUntil("the override succeeds", func() bool {
				_, err := h.admin.OverrideShard(h.ctx, admin.Override{Shard: shard, Broker: survivor.ID, AcceptDataLoss: true})
				return err == nil
			})
		}
	}
	testutil.RequireNoError(t, errors.Join(h.Kill(second), h.Kill(third), h.WipeDisk(third)))
	override(first)
	lost := h.openChain(payer, payee, 1000)
	testutil.RequireNoError(t, errors.Join(h.Kill(first), h.WipeDisk(first)))
	// Chain numbers follow whole seconds.
	time.Sleep(time.Second)
	testutil.RequireNoError(t, h.Restart(second))
	override(second)
	testutil.RequireNoError(t, errors.Join(h.Restart(first), h.Restart(third), h.WaitUntilReady(h.ctx, h.ListNodes()...)))
	funded := h.openChain(payer, payee, 10)
	testutil.RequireEqual(t, "code of the new chain", h.redeemUntilFinal(payee, funded.buildRedeem(10, true)).Code, protocol.CodeOK)
	// Index 0 credits nothing.
	h.waitUntil("the payee's shard has heard of the override", func() bool {
		return h.redeemUntilFinal(payee, lost.buildRedeem(0, false)).Code != protocol.CodeOK
	})
	testutil.RequireEqual(t, "code of the lost chain", h.redeemUntilFinal(payee, lost.buildRedeem(1000, true)).Code, protocol.CodeChainLost)
	testutil.RequireEqual(t, "payee's cash", h.readBalance(payee).Cash, 10*earning)
	h.requireBalancedAudit()
}

func TestOverrideFromAStoppedBrokerSaysThatItHasNoEffect(t *testing.T) {
	t.Parallel()
	h := startOneShard(t)
	h.requireBalancedAudit()
	testutil.RequireNoError(t, errors.Join(h.Kill(cluster.Broker(2)), h.Kill(cluster.Broker(3))))
	h.waitUntil("the shard has no leader", func() bool { return testutil.Must(h.admin.GetStatus(h.ctx)).Shards[0].Leader == 0 })
	if output, err := h.runCommand("broker override 2 --accept-data-loss"); err == nil || !strings.Contains(output, "nothing was changed, because no broker reaches broker 2") {
		t.Errorf("the override ended with %v: %s", err, output)
	}
	testutil.RequireEqual(t, "override_generation", testutil.Must(config.Load(h.Config.Directory)).OverrideGeneration, 0)
}

func TestReconcileAcceptsTheRepeatOfADepositThatAnOverrideLost(t *testing.T) {
	t.Parallel()
	h := startOneShard(t)
	first, second, third := cluster.Broker(1), cluster.Broker(2), cluster.Broker(3)
	path := filepath.Join(t.TempDir(), "deposits.csv")
	testutil.RequireNoError(t, os.WriteFile(path, []byte("account,amount,class,reference\nalice,1000,cash,card-1\n"), 0o600))
	h.requireBalancedAudit()
	testutil.RequireNoError(t, h.Kill(first))
	h.requireOutput("deposit --csv "+path, true, "Applied 1 deposits")
	h.requireOutput("backup", true, "Archived")
	testutil.RequireNoError(t, errors.Join(h.Kill(second), h.Kill(third), h.Restart(first)))
	h.overrideShards(first)
	h.requireOutput("deposit --csv "+path, true, "Applied 1 deposits")
	h.requireOutput("backup", true, "Archived")
	h.requireOutput("reconcile "+path, true, "1 deposits match the files")
}

func TestOverrideNamesTheShardsThatSurviveOnAnotherBroker(t *testing.T) {
	t.Parallel()
	h := startClusterWith(t, cluster.Options{BrokerCount: 4, GatewayCount: 1, Configure: func(settings *config.Cluster) { settings.ShardCount = 8 }})
	subjects := make([]string, 32)
	for index := range subjects {
		subjects[index] = h.createAccount(payword.Cash, 1000)
	}
	h.requireBalancedAudit()
	first, second := cluster.Broker(1), cluster.Broker(2)
	testutil.RequireNoError(t, errors.Join(h.Kill(first), h.Kill(second), h.WipeDisk(first), h.WipeDisk(second)))
	// A shard waits for good exactly if it had a replica on both brokers.
	h.waitUntil("only the shards without a majority wait", func() bool {
		status, err := h.admin.GetStatus(h.ctx)
		return err == nil && !slices.ContainsFunc(status.Shards, func(shard admin.ShardStatus) bool {
			survivors := slices.DeleteFunc(shard.Replicas, func(replica admin.ReplicaStatus) bool { return replica.Broker <= 2 })
			return (shard.Leader == 0) != (len(survivors) == 1)
		})
	})
	if output := h.overrideShards(cluster.Broker(3)); !strings.Contains(output, "This override omits a shard, so keep the disks of its brokers") {
		t.Errorf("the first override does not name the shards of broker 4:\n%s", output)
	}
	h.overrideShards(cluster.Broker(4))
	testutil.RequireNoError(t, errors.Join(h.Restart(first), h.Restart(second), h.WaitUntilReady(h.ctx, h.ListNodes()...)))
	for _, balance := range testutil.Must(h.admin.GetBalances(h.ctx, subjects)) {
		testutil.RequireEqual(t, "cash", balance.Cash, 1000)
	}
}
