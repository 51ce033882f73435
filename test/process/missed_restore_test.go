package process_test

import (
	"bufio"
	"context"
	"errors"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/load/cluster"
	"github.com/novellastream/chunkpay/internal/load/cluster/clustertest"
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
func (h *harness) postDeposit(token, account string) int {
	connection := h.connectAdmin(0)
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

	// Each command retries for up to 30 s.
	var commands sync.WaitGroup
	for _, line := range []string{"deposit alice 500 --reference a", "deposit alice 500 --reference b --admin-token " + earlierToken, "backup --admin-token " + earlierToken} {
		commands.Go(func() {
			if output, err := h.runCommandIn(restored, line); err == nil || !strings.Contains(output, "Stop the broker if it has missed that restore") {
				t.Errorf("%.45s ended with %v, expected a refusal that names the restore: %s", line, err, output)
			}
		})
	}
	commands.Wait()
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
	h := startClusterWith(t, cluster.Options{GatewayCount: 1, Executable: clustertest.BuildRelease(t), Configure: func(settings *config.Cluster) { settings.ShardCount = 1 }})
	h.createAccount(payword.Cash, 1000)
	laterToken := testutil.Must(h.runCommandIn(h.restoreElsewhere(), "admin-token billing --roles billing"))
	testutil.RequireEqual(t, "status of a token from after the restore", h.postDeposit(laterToken, "alice"), http.StatusUnauthorized)
}

// Neither the caller nor the brokers have received anything since the restore.
func TestHostsThatMissedARestoreTakeNoDepositWithAnEarlierToken(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	h.restoreElsewhere()
	var violation error
	const body = `{"items": [{"account": "alice", "amount": 500, "class": "cash", "reference": "late"}]}`
	if h.connectAdmin(0).callUntilFinal(http.MethodPost, "/v1/deposits", "late", body) == http.StatusOK {
		violation = errors.New("the ledger from before the restore has acknowledged a deposit")
	}
	testutil.ExpectBug(t, "K70", violation)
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
