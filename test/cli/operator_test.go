//go:build unix

package cli_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
)

func TestKeyRotationSucceedsInTwoSteps(t *testing.T) {
	t.Parallel()
	s := shell{t, t.TempDir()}
	production := clustertest.Start(t, cluster.Options{GatewayCount: 1}).Config
	operator := *production
	operator.Directory = filepath.Join(s.directory, ".chunkpay")
	testutil.RequireNoError(t, os.CopyFS(string(operator.KeyFiles()), os.DirFS(string(production.KeyFiles()))))
	for _, path := range testutil.Must(filepath.Glob(operator.KeyFiles().ResolvePath("*.key"))) {
		testutil.RequireNoError(t, os.Chmod(path, 0o600))
	}
	testutil.RequireNoError(t, operator.Save())

	s.expectSuccess("rotate-key", "Step 1 of 2")
	s.expectFailure("rotate-key", "key 2 is not installed")
	s.expectSuccess("settings", "signing key    1 of [1]")
	key := testutil.Must(os.ReadFile(operator.KeyFiles().ResolvePath("ledger-2.key")))
	testutil.RequireNoError(t, production.KeyFiles().CreateFile("ledger-2.key", key))
	s.expectSuccess("rotate-key --delay 0s", "Key 2 signs")

	s.expectFailure("settings --retire-key 1", "key 1 can have redeemable chains until")
	s.expectSuccess("settings --retire-key 1 --force", "signing key    2 of [2]")
}

func TestRestoreDrillLeavesProductionRunning(t *testing.T) {
	t.Parallel()
	s := shell{t, t.TempDir()}
	production := clustertest.Start(t, cluster.Options{Directory: filepath.Join(s.directory, "prod"), BrokerCount: 4, GatewayCount: 1})
	// The rotation stores production's addresses in the replicated settings.
	s.expectSuccess("rotate-key --dir prod --delay 0s", "Key 2 signs")
	s.expectSuccess("deposit --dir prod alice 7000001", "Credited")
	s.expectSuccess("backup --dir prod", "Archived")
	s.expectFailure("init --dir prod --drill-of prod", "exists")

	s.expectSuccess("init --drill-of prod", "Created a drill cluster")
	drill := testutil.Must(config.Load(filepath.Join(s.directory, ".chunkpay")))
	addresses := []*string{&drill.Origin.Address, &drill.Gateways[0].Address, &drill.Gateways[0].AdminAddress}
	for index := range drill.Brokers {
		addresses = append(addresses, &drill.Brokers[index].Address, &drill.Brokers[index].AdminAddress)
	}
	for index, address := range testutil.Must(production.ReserveAddresses(len(addresses))) {
		*addresses[index] = address // The default ports may be in use.
	}
	testutil.RequireNoError(t, drill.Save())
	testutil.RequireNoError(t, os.CopyFS(drill.ResolvePath("archive"), os.DirFS(production.Config.ResolvePath("archive"))))
	s.expectSuccess("audit --offline", "Balanced")
	s.expectSuccess("restore", "Restored 1 accounts")
	s.runWhileUp(func() {
		s.expectSuccess("audit", "Balanced")
		s.expectSuccess("spend alice 500000 --on quality", "Premium quality lasts until")
		s.expectBalance("alice", balance{Cash: 6_500_001})
		s.expectSuccess("statement alice", "7000001")

		drillToken := strings.TrimSpace(string(s.expectSuccess("admin-token helpdesk", ".")))
		s.expectFailure("balance --dir prod alice --admin-token "+drillToken, "unauthenticated")
		s.expectSuccess("deposit --dir prod alice 1", "Credited")
		s.expectSuccess("balance --dir prod alice", "7000002")
		s.expectSuccess("backup --dir prod", "Archived")
		if audit := string(s.expectSuccess("audit --dir prod", "Balanced")); strings.Contains(audit, "generation") {
			t.Errorf("production's audit reports a restore:\n%s", audit)
		}
	})
}
