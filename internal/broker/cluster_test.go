package broker_test

import (
	"crypto/x509"
	"net"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/load/ledgerbench"
	"github.com/novellastream/chunkpay/internal/rpc/mtls"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

// runCommand runs the command line on the fixture's cluster.
func (f *fixture) runCommand(arguments ...string) (string, error) {
	arguments = append(arguments, "--dir", f.cluster.Config.Directory)
	output, err := exec.CommandContext(f.Context(), clustertest.BuildExecutable(f), arguments...).CombinedOutput()
	return string(output), err
}

func (f *fixture) requireCommand(arguments ...string) {
	f.Helper()
	if output, err := f.runCommand(arguments...); err != nil {
		f.Fatalf("chunkpay %v: %v\n%s", arguments, err, output)
	}
}

func (f *fixture) findFreeAddress() string {
	listener := require(net.Listen("tcp", "127.0.0.1:0"))(f)
	defer listener.Close()
	return listener.Addr().String()
}

// startLoad runs a few seconds of payments in the background. The returned
// function waits for them, and checks every account.
func (f *fixture) startLoad() (waitForLoad func()) {
	settings := require(config.Load(f.cluster.Config.Directory))(f)
	var result *ledgerbench.Result
	var load errgroup.Group
	load.Go(func() (err error) {
		result, err = ledgerbench.Run(f.Context(), settings, ledgerbench.Options{
			AccountCount: 500, RouterCount: 2, Concurrency: 500, Rate: 1000, Duration: 5 * time.Second, ZipfExponent: 1,
		})
		return err
	})
	return func() {
		f.Helper()
		if f.expectCode("load", load.Wait(), protocol.CodeOK); len(result.Violations) > 0 || result.OperationCount == 0 {
			f.Fatalf("load had %d operations and violations %v", result.OperationCount, result.Violations)
		}
	}
}

func TestRollingRestartRenewsCertificatesUnderLoad(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3, func(settings *config.Cluster) { settings.Broker.BatchWindow = 20 * time.Millisecond })
	network := require(mtls.LoadNetwork(f.cluster.Config, cluster.Gateway(1)))(f)
	readCertificate := func(node config.Node) *x509.Certificate {
		connection := require(network.DialBroker(f.Context(), node, wire.BatchProtocol))(f)
		defer connection.Close()
		return connection.ConnectionState().PeerCertificates[0]
	}
	waitForLoad := f.startLoad()
	for _, node := range f.cluster.Config.Brokers {
		identity, previous := cluster.Broker(node.ID), readCertificate(node)
		f.requireCommand("renew-certificate", identity.String())
		f.expectCode("stop", f.cluster.Terminate(identity), protocol.CodeOK)
		f.expectCode("start", f.cluster.Restart(identity), protocol.CodeOK)
		f.expectCode("readiness", f.cluster.WaitUntilReady(f.Context(), identity), protocol.CodeOK)
		if readCertificate(node).Equal(previous) {
			t.Errorf("%v still shows its previous certificate", identity)
		}
	}
	waitForLoad()
}

func TestBrokerIsReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3, func(settings *config.Cluster) { settings.Broker.BatchWindow = 20 * time.Millisecond })
	payer, payee := f.createAccount(0), f.createAccount(1)
	chain := f.open(payer, payee)
	waitForLoad := f.startLoad()

	if output, err := f.runCommand("broker", "remove", "1"); err == nil || !strings.Contains(output, "drain it first") {
		t.Fatalf("removing a broker with replicas printed %q, expected a refusal", output)
	}
	f.requireCommand("broker", "add", "4", "--address", f.findFreeAddress(), "--admin-address", f.findFreeAddress())
	f.expectCode("start broker 4", f.cluster.Restart(cluster.Broker(4)), protocol.CodeOK)
	f.requireCommand("broker", "drain", "1")
	f.requireCommand("broker", "remove", "1")
	f.expectCode("stop broker 1", f.cluster.Terminate(cluster.Broker(1)), protocol.CodeOK)
	waitForLoad()

	// The majority is now brokers 3 and 4, and the router was never configured with 4.
	f.expectCode("kill broker 2", f.cluster.Kill(cluster.Broker(2)), protocol.CodeOK)
	f.closeChain(payee, chain, 10)
	f.expectCode("restart broker 2", f.cluster.Restart(cluster.Broker(2)), protocol.CodeOK)
	f.waitUntil("all replicas are audited", func() bool { return f.expectBalancedAudit().ComparedReplicaCount == 3*testShardCount })
}
