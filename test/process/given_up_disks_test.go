package process_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/load/cluster"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const givenUpReason = "its disk is from before the override"

// startGivenUpDisks overrides broker 1, pauses it, and starts the others on their disks. The
// override is recorded in operatorDirectory, so the hosts know it only if that is the cluster's.
func (h *harness) startGivenUpDisks(operatorDirectory string) {
	h.t.Helper()
	first, second, third := cluster.Broker(1), cluster.Broker(2), cluster.Broker(3)
	h.requireBalancedAudit()
	testutil.RequireNoError(h.t, errors.Join(h.Kill(second), h.Kill(third)))
	h.waitUntil("the override succeeds", func() bool {
		_, err := h.runCommandIn(operatorDirectory, "broker override 1 --accept-data-loss")
		return err == nil
	})
	testutil.RequireNoError(h.t, errors.Join(h.Pause(first), h.Restart(second), h.Restart(third)))
	client := h.connectToBroker(2)
	h.waitUntil("the given-up disks have a leader", func() bool {
		status, err := client.GetStatus(h.ctx)
		return err == nil && status.Shards[0].Leader != 0
	})
}

// resumeOverriddenBroker returns the cash of alice once broker 2 has been rebuilt.
func (h *harness) resumeOverriddenBroker() int64 {
	h.t.Helper()
	testutil.RequireNoError(h.t, h.Resume(cluster.Broker(1)))
	client := h.connectToBroker(2)
	h.waitUntil("broker 2 follows the override", func() bool {
		status, err := client.GetStatus(h.ctx)
		return err == nil && status.Serving && status.Shards[0].Generation > 0
	})
	return testutil.Must(h.connectToBroker(1).GetBalances(h.ctx, []string{"alice"}))[0].Cash
}

func depositOnce(ctx context.Context, client *adminclient.Client) error {
	results, err := client.Deposit(ctx, []admin.Deposit{{Account: "alice", Amount: 4242, Class: payword.Cash, Reference: "late"}})
	if err != nil {
		return err
	}
	return results[0].Err()
}

// requireRefusedReads covers the reads that do not pass a broker's router.
func (h *harness) requireRefusedReads(client *adminclient.Client) {
	h.t.Helper()
	_, statementErr := client.GetHistory(h.ctx, "alice")
	_, _, entriesErr := client.NewFeedClient().ReadEntries(h.ctx, 0, ledger.Position{})
	snapshotErr := client.NewFeedClient().ReadSnapshot(h.ctx, 0, func(ledger.Position, io.Reader) error { return nil })
	for name, err := range map[string]error{"statement": statementErr, "entries": entriesErr, "snapshot": snapshotErr} {
		if err == nil || !strings.Contains(err.Error(), "the override that started generation 1") {
			h.t.Errorf("the read of the %s ended with %v, expected a refusal that names the override", name, err)
		}
	}
}

// The hosts have the file that records the override, and the caller knows nothing of it.
func TestDisksThatAnOverrideGaveUpAcknowledgeNoDeposit(t *testing.T) {
	t.Parallel()
	h := startOneShard(t)
	h.startGivenUpDisks(h.Config.Directory)
	client := h.connectToBroker(2)
	client.RetryTimeout = 5 * time.Second
	if depositOnce(h.ctx, client) == nil {
		t.Error("the given-up disks have acknowledged a deposit")
	}
	if status := testutil.Must(client.GetStatus(h.ctx)); status.Serving || !strings.Contains(status.Shards[0].WaitReason, givenUpReason) {
		t.Errorf("the status of the shard is %+v, expected it to wait because of the override", status.Shards[0])
	}

	h.requireRefusedReads(client)

	// The overridden disk is lost too, and the operator does what that reason says.
	h.applyToBrokers(h.Kill)
	settings := testutil.Must(config.Load(h.Config.Directory))
	settings.Override = config.Override{}
	testutil.RequireNoError(t, errors.Join(h.WipeDisk(cluster.Broker(1)), settings.Save()))
	h.restartBrokers()
	h.requireOutput("deposit alice 4242 --reference late", true, "")
	h.requireOutput("balance alice", true, "4242")
}

// The hosts have the file from before the override.
func TestDisksThatAnOverrideGaveUpServeNoCallerThatKnowsIt(t *testing.T) {
	t.Parallel()
	h, operatorDirectory := startOneShard(t), t.TempDir()
	payer, payee := h.connectPair()
	chain := h.openChain(payer, payee, 10)
	copyPaths(t, operatorDirectory, os.DirFS(h.Config.Directory), config.FileName, "keys")
	earlierToken := h.connectAdmin(0).token
	h.startGivenUpDisks(operatorDirectory)
	// The brokers have read their file, so only the gateways receive this one.
	h.readBalance(payee)
	copyPaths(t, h.Config.Directory, os.DirFS(operatorDirectory), config.FileName)

	operator := testutil.Must(config.Load(operatorDirectory))
	operator.Brokers = operator.Brokers[1:]
	laterToken := testutil.Must(h.runCommandIn(operatorDirectory, "admin-token billing --roles billing"))
	withoutFile := *operator
	withoutFile.Override = config.Override{}
	for name, client := range map[string]*adminclient.Client{
		"the new file": testutil.Must(adminclient.New(operator, earlierToken)), "a new token": testutil.Must(adminclient.New(&withoutFile, laterToken)),
	} {
		client.RetryTimeout = 2 * time.Second
		if err := depositOnce(h.ctx, client); err == nil || !strings.Contains(err.Error(), givenUpReason) {
			t.Errorf("a deposit with %s ended with %v, expected a refusal that names the override", name, err)
		}
		h.requireRefusedReads(client)
	}
	testutil.WaitUntil(t, 20*time.Second, "the payee's gateway has left the given-up disks", func() bool {
		ctx, cancel := context.WithTimeout(h.ctx, 3*time.Second)
		defer cancel()
		_, err := payee.GetBalance(ctx)
		return err != nil
	})
	ctx, cancel := context.WithTimeout(h.ctx, 3*time.Second)
	defer cancel()
	if result := sendRedeem(ctx, payee, chain.buildRedeem(10, false)); !result.Code.Retryable() {
		t.Errorf("the given-up disks have answered a redemption with %v", result.Code)
	}

	testutil.RequireEqual(t, "cash after the refused deposits", h.resumeOverriddenBroker(), 0)
	// The client's last attempt may still arrive, so the chain stays open.
	testutil.RequireEqual(t, "code of the redemption", h.redeemUntilFinal(payee, chain.buildRedeem(10, false)).Code, protocol.CodeOK)
	testutil.RequireEqual(t, "payee's cash", h.readBalance(payee).Cash, 10*earning)
	testutil.RequireEqual(t, "status of a deposit with the new token", h.postDeposit(laterToken, "alice"), http.StatusOK)
}

// Neither the caller nor the brokers have received anything since the override.
func TestDisksThatAnOverrideGaveUpTakeNoDepositWithAnEarlierToken(t *testing.T) {
	t.Parallel()
	h, operatorDirectory := startOneShard(t), t.TempDir()
	copyPaths(t, operatorDirectory, os.DirFS(h.Config.Directory), config.FileName, "keys")
	h.startGivenUpDisks(operatorDirectory)
	client := h.connectToBroker(2)
	client.RetryTimeout = time.Minute
	isAcknowledged := depositOnce(h.ctx, client) == nil
	var violation error
	if cash := h.resumeOverriddenBroker(); isAcknowledged && cash != 4242 {
		violation = fmt.Errorf("cash is %d after an acknowledged deposit of 4242", cash)
	}
	testutil.ExpectBug(t, "K257", violation)
}

func TestRepeatedOverrideRecordsAnInterruptedOne(t *testing.T) {
	t.Parallel()
	h := startOneShard(t)
	h.requireBalancedAudit()
	testutil.RequireNoError(t, errors.Join(h.Kill(cluster.Broker(2)), h.Kill(cluster.Broker(3))))
	h.overrideShards(cluster.Broker(1))
	// This is the file of a command that was killed before the reply.
	settings := testutil.Must(config.Load(h.Config.Directory))
	settings.Override = config.Override{}
	testutil.RequireNoError(t, settings.Save())
	h.waitUntil("the shard serves", func() bool { return testutil.Must(h.admin.GetStatus(h.ctx)).Serving })
	h.requireOutput("broker override 1 --accept-data-loss", false, "Shard 0 has already started generation 1")
	testutil.RequireEqual(t, "recorded generations", testutil.Must(config.Load(h.Config.Directory)).GetMinGenerations().Format(), "[1]")
}
