package process_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// Disks that have served after a rollback hold the same key, and can have given the ID of a survivor to a longer chain.
func TestLeaderRefusesAnAuthenticChainWithTheIDOfASurvivor(t *testing.T) {
	t.Parallel()
	h := startOneShard(t)
	payer, payee := h.connectPair()
	survivor := h.openChain(payer, payee, 8)
	h.requireOutput("backup", true, "Archived")
	h.restoreFromArchive()

	discarded := survivor.buildRedeem(8, true)
	redemption := &discarded.Redemptions[0]
	redemption.Terms.Length = 64
	authenticator := payword.NewAuthenticator(testutil.Must(h.Config.LoadLedgerKeys())[0].MACKey)
	redemption.Anchor = authenticator.IssueAnchor(&redemption.Terms, redemption.Anchor.Index, redemption.Anchor.Token)
	testutil.RequireEqual(t, "code of the discarded chain", h.redeemUntilFinal(payee, discarded).Code, protocol.CodeChainLost)
	testutil.RequireEqual(t, "code of the survivor", h.redeemUntilFinal(payee, survivor.buildRedeem(5, true)).Code, protocol.CodeOK)
	testutil.RequireEqual(t, "payer's allowance", h.waitForSettlement(payer).Allowance, ampleFunds-5*price)
	h.requireBalancedAudit()
}

func TestCommandsThatReadAllShardsRefuseAnotherShardCount(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	h.requireOutput("period close 1", true, "")
	h.requireOutput("backup", true, "Archived")
	edited := *h.Config
	edited.Directory, edited.ShardCount = t.TempDir(), h.Config.ShardCount/2
	copyPaths(t, edited.Directory, os.DirFS(h.Config.Directory), "keys", config.FileName)
	testutil.RequireNoError(t, edited.Save())
	archive := " --archive " + filepath.Join(h.Config.Directory, "archive")
	for _, line := range []string{"period export 1", "backup", "backup" + archive, "restore" + archive, "audit --offline" + archive} {
		if output, err := h.runCommandIn(edited.Directory, line); err == nil || !strings.Contains(output, "shard_count is") {
			t.Errorf("chunkpay %s: %v, expected a refusal that names shard_count:\n%s", line, err, output)
		}
	}
	h.requireOutput("restore --stop-at-cut", false, "restore_write_off")
}
