package process_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// A broker that has missed the restore refuses the gateway only after the handshake, so no dial fails.
func TestStatementFollowsARestoreWhileTheFormerHostsRun(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	subject := h.createAccount(payword.Cash, 1000)
	caller := h.newCaller(config.RoleGateway, h.issueToken(subject, time.Hour), false)
	caller.addresses = caller.addresses[:1]
	h.requireOutput("backup", true, "Archived")
	directory := t.TempDir()
	copyPaths(t, directory, os.DirFS(h.Config.Directory), config.FileName, "keys", "archive")
	moved, addresses := testutil.Must(config.Load(directory)), testutil.Must(h.ReserveAddresses(2*len(h.Config.Brokers)))
	for index := range moved.Brokers {
		moved.Brokers[index].Address, moved.Brokers[index].AdminAddress = addresses[2*index], addresses[2*index+1]
	}
	moved.Broker.RuntimeDirectory = "none" // The running brokers keep their runtime records.
	testutil.RequireNoError(t, moved.Save())
	testutil.Must(h.runCommandIn(directory, "restore"))
	for _, node := range moved.Brokers {
		broker := exec.CommandContext(t.Context(), clustertest.BuildExecutable(t), "broker", "--id", fmt.Sprint(node.ID), "--dir", directory)
		testutil.RequireNoError(t, broker.Start())
		t.Cleanup(func() { _ = broker.Wait() }) // The end of the test has killed it.
	}
	// The deposit shows which brokers a gateway uses.
	testutil.Must(h.runCommandIn(directory, "deposit "+subject+" 500 --class cash --reference later"))
	testutil.RequireNoError(t, os.Rename(moved.ResolvePath(config.FileName), h.Config.ResolvePath(config.FileName)))
	testutil.WaitUntil(t, time.Minute, "the gateway uses the restored brokers", func() bool {
		var balance protocol.Balance
		return caller.call(http.MethodGet, "/v1/balance", nil, &balance) == nil && balance.Cash == 1500
	})
	testutil.WaitUntil(t, 30*time.Second, "the gateway returns a statement", func() bool {
		return caller.call(http.MethodGet, "/v1/statement", nil, new(json.RawMessage)) == nil
	})
}
