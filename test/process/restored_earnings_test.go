package process_test

import (
	"context"
	"fmt"
	"os"
	"testing"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/payword"
)

func (h *harness) findAccountShard(subject string) any {
	return testutil.Must(h.admin.GetAccount(h.ctx, subject)).Shard
}

// createAccountsOnTwoShards returns a funded payer, and an account of another shard.
func (h *harness) createAccountsOnTwoShards() (payer device, subject string) {
	payer = h.connectDevice(h.createAccount(payword.Allowance, ampleFunds), 0)
	for subject = payer.subject; h.findAccountShard(subject) == h.findAccountShard(payer.subject); {
		subject = h.createAccount(payword.Cash, 0)
	}
	return payer, subject
}

// revealTokens starts a pair, and returns a payment for tokenCount tokens that its payee has not received.
func (h *harness) revealTokens(payer, payee device, tokenCount int) (*client.Payer, *client.Payee, client.Payment) {
	paying, earning := payer.NewPayer(client.Candidate{Handle: payee.Handle()}, nil), payee.NewPayee(payer.Account())
	var commitments []*payword.Commitment
	h.waitUntil("the chain is open", func() bool { commitments = paying.TakeCommitments(); return len(commitments) > 0 })
	testutil.RequireNoError(h.t, earning.AcceptCommitment(commitments[0]))
	return paying, earning, testutil.Must(paying.Pay(tokenCount * payword.ChunkSize))[0]
}

// The archive of one shard ends before a chain's redemption. The wallet still has the tokens, as that of a
// page does which has closed before the reply.
func TestWalletReportsTheOutcomeOfARestore(t *testing.T) {
	t.Parallel()
	const tokenCount = 5
	for name, keepsCredit := range map[string]bool{"the open is lost": true, "the redemption is lost": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := startCluster(t)
			payer, subject := h.createAccountsOnTwoShards()
			h.requireOutput("backup", true, "Archived")
			earlierArchive, shortShard := t.TempDir(), h.findAccountShard(subject)
			if keepsCredit {
				shortShard = h.findAccountShard(payer.subject)
			}
			shardPath := fmt.Sprintf("archive/shard-%04d", shortShard)
			copyPaths(t, earlierArchive, os.DirFS(h.Config.Directory), shardPath)

			wallet := new(client.MemoryStore)
			useWallet := func(settings *client.Config) { settings.Wallet = wallet }
			payee := h.connectDevice(subject, 0, useWallet)
			paying, earning, payment := h.revealTokens(payer, payee, tokenCount)
			testutil.Must(earning.AcceptPayment(payment))
			earning.Close()
			paying.Close()
			saved := wallet
			h.waitUntil("the wallet has the tokens", func() bool {
				wallet = saved.Clone()
				return !testutil.Must(client.ValidateWallet(testutil.Must(wallet.Clone().Open())))
			})
			testutil.RequireNoError(t, payee.Close(h.ctx))
			h.waitForSettlement(payer)
			h.requireOutput("backup", true, "Archived")
			copyPaths(t, h.Config.Directory, os.DirFS(earlierArchive), shardPath)
			h.applyToBrokers(h.Kill)
			h.applyToBrokers(h.WipeDisk)
			h.requireOutput("restore --accept-data-loss", true, "Restored")
			h.restartBrokers()

			payee = h.connectDevice(subject, 0, useWallet)
			err, stats, earned := payee.Flush(h.ctx), payee.Stats(), h.readBalance(payee).Earned
			testutil.RequireEqual(t, "the ledger has the credit", earned > 0, keepsCredit)
			if keepsCredit && stats.TokensLost > 0 || !keepsCredit && (stats.TokensLost != tokenCount || err == nil) {
				t.Errorf("the ledger has credited %d, but Flush returned %v with %d tokens lost and %d unknown", earned, err, stats.TokensLost, stats.TokensUnknown)
			}
		})
	}
}

// A payer has its 5 tokens credited. The payee is credited 3 on another chain, and then accepts the 5. The restore
// keeps only the 5, so the earnings look like the 3 and 2 of the 5.
func TestTokensThatARestoreHasKeptAreNotLost(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	payer, subject := h.createAccountsOnTwoShards()
	h.requireOutput("backup", true, "Archived")
	earlierArchive, shardPath := t.TempDir(), fmt.Sprintf("archive/shard-%04d", h.findAccountShard(payer.subject))
	copyPaths(t, earlierArchive, os.DirFS(h.Config.Directory), shardPath)

	wallet := new(client.MemoryStore)
	useWallet := func(settings *client.Config) { settings.Wallet = wallet }
	payee := h.connectDevice(subject, 0, useWallet)
	paying, keptPayee, keptPayment := h.revealTokens(payer, payee, 5)
	paying.Abandon()
	testutil.RequireNoError(t, payer.Flush(h.ctx))
	keptEarnings := testutil.Must(h.admin.GetBalances(h.ctx, []string{subject}))[0].Earned
	h.requireOutput("backup", true, "Archived")
	_, earning, payment := h.revealTokens(payer, payee, 3)
	testutil.Must(earning.AcceptPayment(payment))
	testutil.RequireNoError(t, payee.Flush(h.ctx))
	h.applyToBrokers(h.Kill)
	testutil.Must(keptPayee.AcceptPayment(keptPayment))
	ended, cancel := context.WithCancel(h.ctx)
	cancel()
	_ = payee.Close(ended) // It only saves the wallet.

	copyPaths(t, h.Config.Directory, os.DirFS(earlierArchive), shardPath)
	h.applyToBrokers(h.WipeDisk)
	h.requireOutput("restore --accept-data-loss", true, "Restored")
	h.restartBrokers()
	payee = h.connectDevice(subject, 0, useWallet)
	err, stats := payee.Flush(h.ctx), payee.Stats()
	testutil.RequireEqual(t, "earnings", h.readBalance(payee).Earned, keptEarnings)
	if stats.TokensLost != 0 || stats.TokensUnknown != 5 {
		t.Errorf("Flush returned %v with %d tokens lost and %d unknown, expected the 5 credited ones as unknown", err, stats.TokensLost, stats.TokensUnknown)
	}
}
