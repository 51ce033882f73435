package process_test

import (
	"crypto/rand"
	"io"
	"os"
	"os/exec"
	"sync"
	"testing"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func TestBrokerWithAnUnreadLogRefusesOnlyAdminWrites(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	testutil.RequireNoError(t, h.Terminate(cluster.Broker(1)))
	reader, writer, err := os.Pipe()
	testutil.RequireNoError(t, err)
	var copies sync.WaitGroup
	defer copies.Wait()
	defer reader.Close()
	// This fills the pipe, so the broker's first line already finds no room.
	copies.Go(func() { _, _ = writer.Write(make([]byte, 4<<20)) })
	broker := exec.CommandContext(h.ctx, clustertest.BuildExecutable(t), "broker", "--id", "1", "--dir", h.Config.Directory)
	broker.Stderr = writer
	testutil.RequireNoError(t, broker.Start())
	defer func() { _, _, _ = broker.Process.Kill(), broker.Wait(), writer.Close() }()

	h.waitForOutput("status", "broker-1: the log cannot be written")
	subject, client := h.createAccount(payword.Cash, 777), h.connectToBroker(1)
	testutil.RequireEqual(t, "cash", testutil.Must(client.GetAccount(h.ctx, subject)).Cash, 777)
	client.RetryTimeout = 0
	deposit := []admin.Deposit{{Account: subject, Amount: 1, Class: payword.Cash, Reference: rand.Text()}}
	_, err = client.Deposit(h.ctx, deposit)
	requireCode(t, err, protocol.CodeUnavailable)

	copies.Go(func() { _, _ = io.Copy(io.Discard, reader) })
	h.waitUntil("the broker accepts the deposit", func() bool {
		_, err := client.Deposit(h.ctx, deposit)
		return err == nil
	})
	testutil.RequireEqual(t, "cash", testutil.Must(h.admin.GetAccount(h.ctx, subject)).Cash, 778)
}
