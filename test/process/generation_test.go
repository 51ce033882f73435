package process_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

func TestChainOfAnEarlierRestoreFromTheSameArchiveEarnsNothing(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	payer, payee := h.connectPair()
	h.requireOutput("backup", true, "Archived")
	directory, copied := filepath.Join(h.Config.Directory, "archive"), t.TempDir()
	testutil.RequireNoError(t, os.CopyFS(copied, os.DirFS(directory)))
	h.restoreFromArchive()
	lost := h.openChain(payer, payee, 100)
	testutil.RequireEqual(t, "code before the second restore", h.redeemUntilFinal(payee, lost.buildRedeem(5, false)).Code, protocol.CodeOK)

	testutil.RequireNoError(t, os.RemoveAll(directory))
	testutil.RequireNoError(t, os.CopyFS(directory, os.DirFS(copied)))
	h.restoreFromArchive()
	funded := h.openChain(payer, payee, 100)
	testutil.RequireEqual(t, "code of the lost chain", h.redeemUntilFinal(payee, lost.buildRedeem(90, true)).Code, protocol.CodeChainLost)
	testutil.RequireEqual(t, "code of the funded chain", h.redeemUntilFinal(payee, funded.buildRedeem(7, true)).Code, protocol.CodeOK)
	testutil.RequireEqual(t, "payee's cash", h.readBalance(payee).Cash, 7*earning)
	testutil.RequireEqual(t, "payer's allowance", h.waitForSettlement(payer).Allowance, ampleFunds-7*price)
	h.requireBalancedAudit()
}
