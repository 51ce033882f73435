package process_test

import (
	"os"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// openChainWithRetry sends the open twice, and keeps the commitment of the retry.
func (h *harness) openChainWithRetry(payer, payee device) *rawChain {
	h.t.Helper()
	chain := h.openChain(payer, payee, 100)
	terms := chain.commitment.Terms
	testutil.RequireNoError(h.t, chain.requestCommitment(h.ctx, payer))
	testutil.RequireEqual(h.t, "terms of a retried open", chain.commitment.Terms, terms)
	return chain
}

func TestRestoreAcceptsOnlyTheChainsOfItsOwnHistory(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	payer, payee := h.connectPair()
	original := h.openChainWithRetry(payer, payee)
	h.requireOutput("backup", true, "Archived")
	archiveCopy := t.TempDir()
	copyPaths(t, archiveCopy, os.DirFS(h.Config.Directory), "archive", config.FileName)
	h.restoreFromArchive()
	foreign := h.openChainWithRetry(payer, payee)

	// Without the configuration that records the first restore, the second starts the same generation.
	copyPaths(t, h.Config.Directory, os.DirFS(archiveCopy), "archive", config.FileName)
	h.restoreFromArchive()
	restored := h.openChainWithRetry(payer, payee)
	testutil.RequireEqual(t, "generation of the second restore", restored.commitment.Terms.Chain.Generation, foreign.commitment.Terms.Chain.Generation)
	// The code is bad_tag if both restores drew the same incarnation.
	if code := h.redeemUntilFinal(payee, foreign.buildRedeem(5, false)).Code; code != protocol.CodeChainLost &&
		(code != protocol.CodeBadTag || foreign.commitment.Terms.Chain != restored.commitment.Terms.Chain) {
		t.Errorf("the other restore's chain has code %v, expected %v", code, protocol.CodeChainLost)
	}
	// The installed key is all that two restores share, and its tag is refused even with the right chain ID.
	redeem := restored.buildRedeem(5, false)
	authenticator := payword.NewAuthenticator(testutil.Must(h.Config.LoadLedgerKeys())[0].MACKey)
	redeem.Redemptions[0].Anchor = authenticator.IssueAnchor(&restored.commitment.Terms, 0, restored.tokens.Root())
	testutil.RequireEqual(t, "code of a tag under the installed key", h.redeemUntilFinal(payee, redeem).Code, protocol.CodeBadTag)

	h.requireOutput("backup", true, "Archived")
	h.restoreFromArchive()
	for _, chain := range []*rawChain{original, restored, h.openChainWithRetry(payer, payee)} {
		h.closeRawChain(payee, chain, 10)
	}
	testutil.RequireEqual(t, "payer's balance", h.waitForSettlement(payer), protocol.Balance{Allowance: ampleFunds - 30*price})
	h.requireBalancedAudit()
}
