package process_test

import (
	"context"
	"fmt"
	"log/slog"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/rpc/mtls"
	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/internal/storage/archive"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// runCommand runs the chunkpay command on the cluster's directory.
func (h *harness) runCommand(line string) (string, error) {
	arguments := append(strings.Fields(line), "--dir", h.Config.Directory)
	output, err := exec.CommandContext(h.ctx, clustertest.BuildExecutable(h.t), arguments...).CombinedOutput()
	return string(output), err
}

func (h *harness) requireOutput(line string, expectSuccess bool, expectedOutput string) {
	h.t.Helper()
	if output, err := h.runCommand(line); (err == nil) != expectSuccess || !strings.Contains(output, expectedOutput) {
		h.t.Fatalf("chunkpay %s: %v, expected success=%t with %q:\n%s", line, err, expectSuccess, expectedOutput, output)
	}
}

// requireSuccessOf runs a command of another release.
func (h *harness) requireSuccessOf(executable, line string) {
	h.t.Helper()
	arguments := append(strings.Fields(line), "--dir", h.Config.Directory)
	if output, err := exec.CommandContext(h.ctx, executable, arguments...).CombinedOutput(); err != nil {
		h.t.Fatalf("%s %s: %v:\n%s", executable, line, err, output)
	}
}

func (h *harness) readLastCursor() string {
	h.t.Helper()
	cursors := regexp.MustCompile(`"cursor":"([^"]+)"`).FindAllStringSubmatch(testutil.Must(h.runCommand("events --shard 0")), -1)
	return cursors[len(cursors)-1][1]
}

func (h *harness) applyToBrokers(action func(config.Identity) error) {
	h.t.Helper()
	for _, broker := range h.ListRole(config.RoleBroker) {
		testutil.RequireNoError(h.t, action(broker))
	}
}

// followRestore reads the identity that a restore has saved, which ends the earlier admin tokens.
func (h *harness) followRestore() {
	if restore := testutil.Must(config.Load(h.Config.Directory)).Restore; restore != h.Config.Restore {
		h.Config.SetRestore(restore)
		h.admin = testutil.Must(adminclient.New(h.Config, ""))
	}
}

func (h *harness) restartBrokers() {
	h.t.Helper()
	h.followRestore()
	h.applyToBrokers(h.Restart)
	testutil.RequireNoError(h.t, h.WaitUntilReady(h.ctx, h.ListNodes()...))
}

// redeemUntilFinal repeats a redemption until it is acknowledged or refused for good.
func (h *harness) redeemUntilFinal(payee device, redeem *protocol.Redeem) (result protocol.RedeemResult) {
	h.t.Helper()
	h.waitUntil("the redemption has an outcome", func() bool {
		result = sendRedeem(h.ctx, payee, redeem)
		return !result.Code.Retryable()
	})
	return result
}

func TestRestoreKeepsEveryArchivedAcknowledgement(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	payer, payee := h.connectPair()
	closed, open := h.openChain(payer, payee, 100), h.openChain(payer, payee, 100)
	h.requireOutput("backup", true, "Archived 4 shards")

	// The archive follows the feed while a broker loses its disk.
	directory := filepath.Join(h.Config.Directory, "archive")
	writer, err := archive.OpenWriter(directory, h.Config.ID, h.Config.ShardCount)
	testutil.RequireNoError(t, err)
	following, stopFollowing := context.WithCancel(h.ctx)
	var follower errgroup.Group
	follower.Go(func() error { return writer.Follow(following, h.admin.NewFeedClient()) })
	defer func() { testutil.RequireNoError(t, follower.Wait()) }()
	defer stopFollowing()
	h.redeemUntilFinal(payee, closed.buildRedeem(30, true))
	failed := h.ListRole(config.RoleBroker)[0]
	testutil.RequireNoError(t, h.Kill(failed))
	testutil.RequireNoError(t, h.WipeDisk(failed))
	depositor := h.createAccount(payword.Cash, 777)
	testutil.RequireNoError(t, h.Restart(failed))
	h.redeemUntilFinal(payee, open.buildRedeem(10, false))
	// Each shard is fetched by itself, so the last write does not imply the earlier ones.
	h.waitUntil("the archive has both deposits and both redemptions", func() bool {
		output, _ := h.runCommand("events")
		return strings.Count(output, `"kind":"earned"`) == 2 && strings.Count(output, `"kind":"deposited"`) == 2
	})
	stopFollowing()
	testutil.RequireNoError(t, follower.Wait())
	testutil.RequireNoError(t, writer.Close())
	h.requireOutput("statement "+payer.subject, true, open.commitment.Terms.Chain.String())
	h.requireOutput("audit --offline", true, "across 0 gaps")

	lost := h.openChain(payer, payee, 100)
	h.applyToBrokers(h.Kill)
	h.requireOutput("restore", false, "is not empty")
	h.applyToBrokers(h.WipeDisk)
	h.requireOutput("restore", true, "may be lost")
	h.restartBrokers()

	testutil.RequireEqual(t, "code of a closed chain", h.redeemUntilFinal(payee, closed.buildRedeem(90, false)).Code, protocol.CodeAlreadyFinal)
	testutil.RequireEqual(t, "code of a lost chain", h.redeemUntilFinal(payee, lost.buildRedeem(1, false)).Code, protocol.CodeChainLost)
	testutil.RequireEqual(t, "code of an open chain", h.redeemUntilFinal(payee, open.buildRedeem(15, true)).Code, protocol.CodeOK)
	testutil.RequireEqual(t, "payee's cash", h.readBalance(payee).Cash, 45*earning)
	testutil.RequireEqual(t, "payer's allowance", h.waitForSettlement(payer).Allowance, ampleFunds-45*price)
	h.requireOutput(fmt.Sprintf("deposit %s 777 --reference %[1]s", depositor), true, "nothing changed")
	h.requireBalancedAudit()

	h.requireOutput("audit --json", true, `"restore_write_off": `)
	h.requireOutput("audit", true, "started generation 1 on 4 shards. Writes after")
	h.requireOutput("statement "+payee.subject, true, "Gap: a restore or an override")
	h.requireOutput("backup --retain 48h", true, "Archived")
	h.requireOutput("statement --json "+payee.subject, true, fmt.Sprintf(`"closing_total": %d`, 45*earning))
	h.requireOutput("audit --offline", true, "across 0 gaps")
	h.requireOutput("events", true, `"kind":"earned"`)
}

func TestRestoreAfterAFounderWasRemoved(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	subject := h.createAccount(payword.Cash, 777)
	h.requireOutput("backup", true, "Archived")
	h.applyToBrokers(h.Kill)
	h.applyToBrokers(h.WipeDisk)
	// This is the configuration after broker 3 has replaced the founder 9.
	h.Config.Broker.Founders[2].ID = 9
	testutil.RequireNoError(t, h.Config.Save())
	h.requireOutput("restore", true, "Restored 1 accounts")
	h.restartBrokers()
	h.requireOutput("balance "+subject, true, "777")
	h.requireBalancedAudit()
}

func TestPeriodCloseSurvivesACrash(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	payer, payee := h.connectPair()
	chain := h.openChain(payer, payee, 100)
	h.redeemUntilFinal(payee, chain.buildRedeem(20, false))
	h.requireOutput("bill-amount "+payee.subject+" 1000", true, "1000")
	h.requireOutput("spend "+payee.subject+" 600 --on bill", true, "")

	// The close reaches only shard 0 before all brokers crash.
	network, err := mtls.LoadNetwork(h.Config, h.ListRole(config.RoleBroker)[0])
	testutil.RequireNoError(t, err)
	brokers := router.Connect(h.Config, network, router.Options{HelloFlags: wire.HelloPrivileged, Logger: slog.New(slog.DiscardHandler)})
	defer brokers.Close()
	ctx := router.WithAdminToken(h.ctx, testutil.Must(testutil.Must(h.Config.LoadAdminIssuer()).IssueToken("billing", time.Hour, auth.Claims{Roles: []auth.Role{auth.RoleBilling}})))
	h.waitUntil("shard 0 has closed the period", func() bool {
		return brokers.Call(ctx, 0, payword.AccountID{}, &op.Request{Operation: &op.ClosePeriod{Period: 1}}, new(op.Outcome)) == nil
	})
	h.applyToBrokers(h.Kill)
	h.restartBrokers()
	h.requireOutput("period export 1", false, "period 1 is not closed")
	h.requireOutput("period close 2", false, "period 1 is not closed")

	closePeriod := func(period uint32) admin.PeriodReport {
		report, err := h.admin.ClosePeriod(h.ctx, period)
		testutil.RequireNoError(t, err)
		return *report
	}
	first := closePeriod(1)
	testutil.RequireEqual(t, "closing allowance", first.ClosingLiability.Allowance, ampleFunds-20*price)
	testutil.RequireEqual(t, "closing cash", first.ClosingLiability.Cash, 20*earning-600)
	h.redeemUntilFinal(payee, chain.buildRedeem(50, true))
	testutil.RequireEqual(t, "report of a repeated close", closePeriod(1), first)
	for range 2 {
		output, err := h.runCommand("period export 1")
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "export", output, "account,period,amount\n"+payee.subject+",1,600\n")
	}

	second := closePeriod(2)
	testutil.RequireEqual(t, "opening liability of period 2", second.OpeningLiability, first.ClosingLiability)
	testutil.RequireEqual(t, "value redeemed in period 2", second.Movements.Redeemed.Allowance, 30*price)
	output, err := h.runCommand("period export 2")
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "export of period 2", output, "account,period,amount\n")
	h.requireOutput("period export 1", true, payee.subject+",1,600\n")
}

func TestRingIsReportedFromTheFeed(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	var members [3]device
	for index := range members {
		members[index] = h.connectDevice(h.createAccount(payword.Promo, ampleFunds), 0)
	}
	for index, payer := range members {
		payee := members[(index+1)%len(members)]
		h.redeemUntilFinal(payee, h.openChain(payer, payee, 500).buildRedeem(500, true))
	}
	h.requireOutput("rings", false, "is not an archive")
	h.requireOutput("backup", true, "Archived")
	h.requireOutput("rings", true, "3 accounts paid each other 150000 micro-credits")
}
