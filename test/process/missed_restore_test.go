package process_test

import (
	"bufio"
	"context"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/payword"
)

// restoreElsewhere restores the archive in a copy of the cluster directory, which it returns.
// The running brokers are then hosts that have missed the restore, and no restored broker reaches them.
func (h *harness) restoreElsewhere() (directory string) {
	h.t.Helper()
	h.requireOutput("backup", true, "Archived")
	directory = h.t.TempDir()
	copyPaths(h.t, directory, os.DirFS(h.Config.Directory), config.FileName, "keys", "archive")
	// The running brokers keep their runtime records.
	copied := testutil.Must(config.Load(directory))
	copied.Broker.RuntimeDirectory = "none"
	testutil.RequireNoError(h.t, copied.Save())
	if output, err := h.runCommandIn(directory, "restore"); err != nil {
		h.t.Fatalf("restore: %v: %s", err, output)
	}
	return directory
}

func (h *harness) runCommandIn(directory, line string) (string, error) {
	output, err := exec.CommandContext(h.ctx, clustertest.BuildExecutable(h.t), append(strings.Fields(line), "--dir", directory)...).CombinedOutput()
	return strings.TrimSpace(string(output)), err
}

// postDeposit returns the status of one deposit request, as billing sends it without the cluster's configuration.
func (h *harness) postDeposit(token, account string) int { return h.postDepositTo(0, token, account) }

func (h *harness) postDepositTo(brokerIndex int, token, account string) int {
	connection := h.connectAdmin(brokerIndex)
	connection.token = token
	connection.sendRequest(http.MethodPost, "/v1/deposits", account, `{"items": [{"account": "`+account+`", "amount": 500, "class": "cash", "reference": "`+account+`"}]}`)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	testutil.RequireNoError(h.t, err)
	response.Body.Close()
	return response.StatusCode
}

func TestHostsThatMissedARestoreServeNoCallerThatKnowsIt(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	viewer := h.connectDevice(h.createAccount(payword.Cash, 1000), 0)
	earlierToken := h.connectAdmin(0).token
	restored := h.restoreElsewhere()

	// The command retries for up to 30 s.
	for line, expected := range map[string]string{
		"deposit alice 500 --reference a":                               "Stop the broker if it has missed that restore",
		"deposit alice 500 --reference b --admin-token " + earlierToken: "the admin token is from before restore",
		"backup --admin-token " + earlierToken:                          "the admin token is from before restore",
	} {
		if output, err := h.runCommandIn(restored, line); err == nil || !strings.Contains(output, expected) {
			t.Errorf("%.45s ended with %v, expected a refusal with %q: %s", line, err, expected, output)
		}
	}
	laterToken := testutil.Must(h.runCommandIn(restored, "admin-token billing --roles billing"))
	if status := h.postDeposit(laterToken, "alice"); status != http.StatusServiceUnavailable {
		t.Errorf("a token from after the restore got status %d, expected 503", status)
	}
	if cash := testutil.Must(h.admin.GetBalances(h.ctx, []string{"alice"}))[0].Cash; cash != 0 {
		t.Errorf("the refused deposits have credited %d", cash)
	}

	// The gateway is connected to these brokers when it receives the restored configuration.
	h.readBalance(viewer)
	testutil.RequireNoError(t, os.Rename(restored+"/"+config.FileName, h.Config.ResolvePath(config.FileName)))
	testutil.WaitUntil(t, 20*time.Second, "the gateway has left the brokers", func() bool {
		ctx, cancel := context.WithTimeout(h.ctx, 3*time.Second)
		defer cancel()
		_, err := viewer.GetBalance(ctx)
		return err != nil
	})
}

func TestHostsOfTheReleaseThatMissedARestoreRefuseALaterToken(t *testing.T) {
	t.Parallel()
	h, _ := startOneShardOfTheRelease(t)
	h.createAccount(payword.Cash, 1000)
	laterToken := testutil.Must(h.runCommandIn(h.restoreElsewhere(), "admin-token billing --roles billing"))
	for index := range h.Config.Brokers {
		status := h.postDepositTo(index, laterToken, "alice")
		testutil.RequireEqual(t, "status of a token from after the restore", status, http.StatusServiceUnavailable)
	}
	testutil.RequireEqual(t, "cash", h.readCash("alice"), 0)
}

// Hosts that have missed a restore cannot tell it from a partition, so they serve a caller that has missed it too. The
// bound is that such a write never reaches the restored ledger, and that the caller's first request there tells it so.
func TestOnlyHostsThatMissedARestoreAcceptAnEarlierToken(t *testing.T) {
	t.Parallel()
	h := startOneShard(t)
	earlierToken := h.connectAdmin(0).token
	restored := h.restoreElsewhere()
	testutil.RequireEqual(t, "status from the hosts that missed the restore", h.postDeposit(earlierToken, "alice"), http.StatusOK)

	h.applyToBrokers(h.Kill)
	h.applyToBrokers(h.WipeDisk)
	copyPaths(t, h.Config.Directory, os.DirFS(restored), config.FileName, "data")
	h.restartBrokers()
	testutil.RequireEqual(t, "status from the restored brokers", h.postDeposit(earlierToken, "alice"), http.StatusUnauthorized)
	testutil.RequireEqual(t, "cash", testutil.Must(h.admin.GetBalances(h.ctx, []string{"alice"}))[0].Cash, 0)
	h.requireOutput("deposit alice 500 --reference alice", true, "Credited")
	h.requireBalancedAudit()
}

func TestGatewayFollowsARestoreOnNewHosts(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	viewer := h.connectDevice(h.createAccount(payword.Cash, 1000), 0)
	h.requireOutput("backup", true, "Archived")
	h.applyToBrokers(h.Kill)
	h.applyToBrokers(h.WipeDisk)
	addresses := testutil.Must(h.ReserveAddresses(2 * len(h.Config.Brokers)))
	for index := range h.Config.Brokers {
		h.Config.Brokers[index].Address, h.Config.Brokers[index].AdminAddress = addresses[2*index], addresses[2*index+1]
	}
	testutil.RequireNoError(t, h.Config.Save())
	h.requireOutput("restore", true, "Restored")
	h.restartBrokers()
	testutil.RequireEqual(t, "cash", h.readBalance(viewer).Cash, 1000)
	restoredAdmin := testutil.Must(adminclient.New(h.Config, ""))
	testutil.WaitUntil(t, time.Minute, "the gateways send their heartbeats to the new hosts", func() bool {
		status, err := restoredAdmin.GetStatus(h.ctx)
		return err == nil && len(status.Gateways) == gatewayCount
	})
}
