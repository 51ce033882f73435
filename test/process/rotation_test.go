package process_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/authority"
	"github.com/novellastream/chunkpay/internal/rpc/mtls"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// copyConfiguration returns a directory with the current configuration and keys.
func (h *harness) copyConfiguration() *config.Cluster {
	h.t.Helper()
	directory := h.t.TempDir()
	testutil.RequireNoError(h.t, os.CopyFS(filepath.Join(directory, "keys"), os.DirFS(h.Config.ResolvePath("keys"))))
	for _, path := range testutil.Must(filepath.Glob(filepath.Join(directory, "keys", "*"))) {
		testutil.RequireNoError(h.t, os.Chmod(path, 0o600))
	}
	copied := *h.Config
	copied.Directory = directory
	return &copied
}

// waitForOutput repeats a command until it prints expectedOutput.
func (h *harness) waitForOutput(line, expectedOutput string) {
	h.t.Helper()
	h.waitUntil("chunkpay "+line+" prints "+expectedOutput, func() bool {
		output, _ := h.runCommand(line)
		return strings.Contains(output, expectedOutput)
	})
}

// isAccepted reports whether broker 1 answers on a connection from network.
func (h *harness) isAccepted(network *mtls.Network) bool {
	connection, err := network.DialBroker(h.ctx, h.Config.Brokers[0], wire.BatchProtocol)
	if err != nil {
		return false
	}
	defer connection.Close()
	_, _ = connection.Write(wire.AppendPacket(nil, wire.PacketHello, wire.EncodeBatchHello(h.Config.ShardCount))) // The read fails too.
	_, _, err = wire.ReadPacket(connection, nil, wire.MaxRepliesSize)
	return err == nil
}

func TestAuthorityRotationRefusesALeakedCertificate(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	// Nodes that lack the files of a step stop the next one.
	undistributed := h.copyConfiguration()
	testutil.RequireEqual(t, "first step", testutil.Must(authority.Rotate(h.ctx, undistributed, false)), authority.AuthorityAdded)
	if _, err := authority.Rotate(h.ctx, undistributed, false); err == nil || !strings.Contains(err.Error(), "does not have the new keys/ca.crt") {
		t.Fatalf("RotateAuthority returned %v, expected a node without the new authority", err)
	}

	h.requireOutput("rotate-authority", true, "Step 1 of 3")
	h.viewerTLS, h.admin = testutil.Must(h.Config.LoadViewerTLS()), testutil.Must(adminclient.New(h.Config, ""))
	leaked := testutil.Must(mtls.LoadNetwork(h.copyConfiguration(), cluster.Gateway(1)))
	h.runUnderTraffic(func() {
		h.waitForOutput("rotate-authority", "Step 2 of 3")
		// A gateway reads the viewers' certificate only once a minute.
		h.restartInTurn(clustertest.BuildExecutable(t), h.ListRole(config.RoleGateway))
		testutil.RequireEqual(t, "acceptance of the old certificate before step 3", h.isAccepted(leaked), true)
		h.waitForOutput("rotate-authority", "Step 3 of 3")
		h.waitUntil("the old certificate is refused", func() bool { return !h.isAccepted(leaked) })
		h.restartInTurn(clustertest.BuildExecutable(t), h.ListRole(config.RoleBroker)[:1])
	})
	h.requireBalancedAudit()
}

func TestAdminKeyRotationRefusesALeakedToken(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	withOldToken := "status --admin-token " + testutil.Must(h.runCommand("admin-token helpdesk"))
	h.requireOutput("rotate-admin-key", true, "still valid")
	h.waitForOutput("status", "serving")
	h.requireOutput(withOldToken, true, "serving")
	h.requireOutput("rotate-admin-key --retire-others", true, "Only tokens")
	h.waitForOutput(withOldToken, "unauthenticated")
	h.waitForOutput("status", "serving")
}

func TestLeakedLedgerKeyCreditsNothingAfterItsDeletion(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	payer, payee := h.connectPair()
	leaked := payword.NewAuthenticator(testutil.Must(h.Config.LoadLedgerKeys())[0].MACKey)
	old := h.openChain(payer, payee, 100)
	testutil.RequireNoError(t, h.Config.CreateLedgerKey(2))
	h.requireOutput("settings --retire-key 2", false, "key 2 has never been published")
	h.requireOutput("settings", true, "1 of [1]")
	h.requireOutput("rotate-key --delay 0s", true, "Key 2 signs")
	testutil.Must(h.Config.LoadLedgerPublicKey(2))
	h.requireOutput("settings --retire-key 1 --force", true, "2 of [2]")
	if _, err := h.Config.LoadLedgerPublicKey(1); err == nil {
		t.Error("the origin still has the public part of the retired key")
	}
	testutil.RequireEqual(t, "code before the deletion", h.redeemUntilFinal(payee, old.buildRedeem(1, false)).Code, protocol.CodeOK)
	testutil.RequireNoError(t, os.Remove(h.Config.ResolvePath("keys/ledger-1.key")))
	h.waitUntil("the deleted key is unknown", func() bool {
		return sendRedeem(h.ctx, payee, old.buildRedeem(1, false)).Code == protocol.CodeUnknownKey
	})

	forged := h.openChain(payer, payee, 100)
	forged.commitment.Terms.KeyID, forged.commitment.Terms.Price = 1, 1000*price
	forged.commitment.Anchor = leaked.IssueAnchor(&forged.commitment.Terms, 0, forged.tokens.Root())
	h.waitUntil("the forged tag is answered", func() bool {
		code := sendRedeem(h.ctx, payee, forged.buildRedeem(100, false)).Code
		return code == protocol.CodeUnknownKey || !code.Retryable()
	})
	testutil.RequireEqual(t, "payee's cash", h.readBalance(payee).Cash, earning)
	h.requireBalancedAudit()
}
