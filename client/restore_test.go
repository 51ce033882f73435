package client

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

// earnBeforeRestore returns the wallet of an ended process that was credited 20 tokens, and then accepted 5 on a second chain.
func (f *fixture) earnBeforeRestore() *MemoryStore {
	wallet, downloader := new(MemoryStore), f.startClient("downloader")
	uploader := f.startClient("uploader", withWallet(wallet))
	f.startPair(downloader, uploader).transferChunks(20)
	testutil.RequireNoError(f.t, uploader.Flush(f.t.Context()))
	pair := f.startPair(downloader, uploader)
	uploader.Disconnect(time.Minute)
	pair.transferChunks(5)
	pair.payee.Close()
	advanceTime(2 * time.Second)
	uploader.Abort()
	return wallet
}

// The account's earnings say nothing of one chain, since a restore can take back any part of them.
func TestOutcomeOfTokensAfterARestore(t *testing.T) {
	for name, testCase := range map[string]struct {
		change                                  func(f *fixture)
		expectedLostCount, expectedUnknownCount int64
	}{
		"a lost chain was not credited":     {func(f *fixture) { f.Chains[1].Lost = true }, 5, 0},
		"a lost chain was credited in part": {func(f *fixture) { f.Chains[1].Lost, f.Chains[1].RedeemedIndex = true, 2 }, 0, 5},
		"the chain has expired":             {func(f *fixture) { f.Chains[1].Sealed = true }, 0, 5},
		"the restore has closed the chain":  {func(f *fixture) { f.Chains[1].Closed, f.Chains[1].ClosedByRestore = true, true }, 0, 5},
		"the final redemption has survived": {func(f *fixture) { f.Chains[1].Closed = true }, 0, 0},
		"the chain has survived":            {func(*fixture) {}, 0, 0},
	} {
		for _, earnedCount := range []int64{0, 15, 20, 22, 25} {
			t.Run(fmt.Sprintf("%s/earned=%d", name, earnedCount), func(t *testing.T) {
				runSimulated(t, func(t *testing.T, f *fixture) {
					wallet := f.earnBeforeRestore()
					f.Update(func() {
						f.FindBalance(deriveAccount("uploader")).Earned = earnedCount * tokenEarning
						testCase.change(f)
					})
					uploader := f.startClient("uploader", withWallet(wallet))
					err, stats := uploader.Flush(t.Context()), uploader.Stats()
					testutil.RequireEqual(t, "TokensLost", stats.TokensLost, testCase.expectedLostCount)
					testutil.RequireEqual(t, "TokensUnknown", stats.TokensUnknown, testCase.expectedUnknownCount)
					testutil.RequireEqual(t, "ErrEarningsUnknown", errors.Is(err, ErrEarningsUnknown), stats.TokensUnknown > 0)
					testutil.RequireEqual(t, "UnredeemedTokens", stats.UnredeemedTokens, 0)
				})
			})
		}
	}
}

// A restore that repeats the generation has taken back 3 tokens, and the payer has had the wallet's 5 credited.
func TestCreditedTokensAreNotLostAfterARepeatedGeneration(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		wallet := f.earnBeforeRestore()
		f.Update(func() {
			f.FindBalance(deriveAccount("uploader")).Earned = (20 - 3 + 5) * tokenEarning
			f.Chains[1].RedeemedIndex, f.Chains[1].Sealed = 5, true
		})
		stats := f.startClient("uploader", withWallet(wallet)).Stats()
		testutil.RequireEqual(t, "TokensLost", stats.TokensLost, 0)
		testutil.RequireEqual(t, "TokensUnknown", stats.TokensUnknown, 5)
	})
}

// The uploader has been credited 20 tokens, and holds 5 more on that chain.
func TestRunningClientReportsOnlyItsUnacknowledgedTokensAfterARestore(t *testing.T) {
	for _, code := range []Code{protocol.CodeChainLost, CodeAlreadyFinal, CodeExpired} {
		runSimulated(t, func(t *testing.T, f *fixture) {
			uploader := f.startClient("uploader")
			pair := f.startPair(f.startClient("downloader"), uploader)
			pair.transferChunks(20)
			testutil.RequireNoError(t, uploader.Flush(t.Context()))
			pair.transferChunks(5)
			pair.payee.Close()
			f.Update(func() { f.RefuseRedemption = func() Code { return code } })
			requireError(t, uploader.Flush(t.Context()), ErrEarningsUnknown)
			stats := uploader.Stats()
			testutil.RequireEqual(t, "TokensLost", stats.TokensLost, 0)
			testutil.RequireEqual(t, "TokensUnknown", stats.TokensUnknown, 5)
			testutil.RequireEqual(t, "CreditEarned", stats.CreditEarned, 20*tokenEarning)
		})
	}
}

// The restore has lost the chain, with the credit of its first 20 tokens.
func TestRunningClientReportsALossAfterARestore(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		downloader, uploader := f.startClient("downloader"), f.startClient("uploader")
		pair := f.startPair(downloader, uploader)
		pair.transferChunks(20)
		testutil.RequireNoError(t, uploader.Flush(t.Context()))
		f.Update(func() { f.Chains[0].Lost, f.Chains[0].RedeemedIndex = true, 0 })
		pair.transferChunks(5)
		requireError(t, uploader.Flush(t.Context()), ErrEarningsLost)
		stats := uploader.Stats()
		if stats.TokensLost != 5 || stats.TokensUnknown != 0 || stats.UnredeemedTokens != 0 {
			t.Errorf("Stats() = %+v, expected the 5 unacknowledged tokens as lost", stats)
		}
		// The payer's shard may have charged them.
		pair.payer.Abandon()
		testutil.RequireNoError(t, downloader.Flush(t.Context()))
		testutil.RequireEqual(t, "TokensPaid", downloader.Stats().TokensPaid, 25)
	})
}
