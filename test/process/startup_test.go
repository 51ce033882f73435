package process_test

import (
	"errors"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/payword"
)

func TestFirstDepositAfterARestartRecallsSpilledReferences(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	h.requireOutput("deposit --csv "+h.writeMonth(1, 70_000), true, "")
	settings := *h.Config
	settings.Brokers = settings.Brokers[:1]
	first := testutil.Must(adminclient.New(&settings, ""))
	first.RetryTimeout = 0
	// One of the references belongs to the shard that has spilled.
	var deposits []admin.Deposit
	for index := range 64 {
		deposits = append(deposits, admin.Deposit{Account: "alice", Amount: 1, Class: payword.Cash, Reference: fmt.Sprint("invoice-", index)})
	}
	testutil.RequireNoError(t, errors.Join(h.Terminate(cluster.Broker(1)), h.Restart(cluster.Broker(1))))
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if connection, err := net.Dial("tcp", settings.Brokers[0].AdminAddress); err == nil {
			connection.Close()
			break
		}
	}
	for _, result := range testutil.Must(first.Deposit(h.ctx, deposits)) {
		testutil.RequireNoError(t, result.Err())
	}
}
