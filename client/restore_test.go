package client

import (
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

// redeemAfterRestore returns the statistics of a process whose wallet is refused with code, by a ledger
// in which the account has earned earnedCount tokens.
func (f *fixture) redeemAfterRestore(wallet *MemoryStore, code Code, earnedCount int64) Stats {
	f.Update(func() {
		f.FindBalance(deriveAccount("uploader")).Earned = earnedCount * tokenEarning
		f.RefuseRedemption = func() Code { return code }
	})
	return f.startClient("uploader", withWallet(wallet)).Stats()
}

func TestOutcomeOfTokensAfterARestore(t *testing.T) {
	for name, testCase := range map[string]struct {
		code                                                 Code
		earnedCount, expectedLostCount, expectedUnknownCount int64
	}{
		"a lost chain was not credited":            {protocol.CodeChainLost, 20, 5, 0},
		"a lost chain was credited in part":        {protocol.CodeChainLost, 22, 3, 2},
		"a lost chain was credited":                {protocol.CodeChainLost, 25, 0, 5},
		"all earnings are lost with the chain":     {protocol.CodeChainLost, 0, 5, 0},
		"some earnings are lost with the chain":    {protocol.CodeChainLost, 15, 0, 5},
		"the final redemption has survived":        {CodeAlreadyFinal, 25, 0, 0},
		"the final redemption is lost":             {CodeAlreadyFinal, 20, 0, 5},
		"all earnings are lost with a final chain": {CodeAlreadyFinal, 0, 5, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, func(t *testing.T, f *fixture) {
				stats := f.redeemAfterRestore(f.earnBeforeRestore(), testCase.code, testCase.earnedCount)
				testutil.RequireEqual(t, "TokensLost", stats.TokensLost, testCase.expectedLostCount)
				testutil.RequireEqual(t, "TokensUnknown", stats.TokensUnknown, testCase.expectedUnknownCount)
				testutil.RequireEqual(t, "UnredeemedTokens", stats.UnredeemedTokens, 0)
			})
		})
	}
}

// A restore takes back 3 tokens, a reply shows that, and the payer then has the wallet's 5 credited before they expire.
func TestEarningsThatARestoreTookBackHideNoLaterCredit(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		wallet := f.earnBeforeRestore()
		f.Update(func() {
			f.FindBalance(deriveAccount("uploader")).Earned -= 3 * tokenEarning
			f.RefuseRedemption = func() Code { return protocol.CodeUnknownKey }
		})
		uploader := f.startClient("uploader", withWallet(wallet))
		advanceTime(2 * time.Second)
		uploader.Abort()
		testutil.RequireEqual(t, "TokensLost", f.redeemAfterRestore(wallet, CodeExpired, 20-3+5).TokensLost, 0)
	})
}

// The same, but no reply shows the lower earnings. Only the generation tells that from 2 credited tokens without a restore.
func TestCreditedTokensAreNotLostAfterAnUnseenRestore(t *testing.T) {
	for _, generation := range []uint16{0, 3} {
		for _, code := range []Code{CodeExpired, protocol.CodeChainLost} {
			for restoreCount, expectedLostCount := range []int64{3, 0} {
				t.Run(fmt.Sprintf("generation=%d/%v/restores=%d", generation, code, restoreCount), func(t *testing.T) {
					runSimulated(t, func(t *testing.T, f *fixture) {
						f.Generation = generation
						wallet := f.earnBeforeRestore()
						f.Update(func() { f.Generation += uint16(restoreCount) })
						stats := f.redeemAfterRestore(wallet, code, 20-3+5)
						testutil.RequireEqual(t, "TokensLost", stats.TokensLost, expectedLostCount)
						testutil.RequireEqual(t, "TokensUnknown", stats.TokensUnknown, 5-expectedLostCount)
					})
				})
			}
		}
	}
}

// The uploader has been credited 20 tokens, holds 5 on a second chain, and is then credited 3 on the first.
func TestRunningClientChecksTheGenerationBeforeALoss(t *testing.T) {
	for name, testCase := range map[string]struct {
		code                           Code
		refusal                        *Error
		earnedCount, expectedLostCount int64
	}{
		"the restore has kept the 5 in place of the 3": {protocol.CodeChainLost, nil, 25, 0},
		"the restore has kept all but the 5":           {protocol.CodeChainLost, nil, 23, 2},
		"the restore has closed the chain":             {CodeAlreadyFinal, nil, 25, 0},
		"the first check is not answered":              {CodeExpired, protocol.NewError(CodeUnavailable), 25, 0},
		"the check is refused":                         {CodeExpired, protocol.NewError(protocol.CodeForbidden), 25, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, func(t *testing.T, f *fixture) {
				downloader, uploader := f.startClient("downloader"), f.startClient("uploader")
				credited := f.startPair(downloader, uploader)
				credited.transferChunks(20)
				testutil.RequireNoError(t, uploader.Flush(t.Context()))
				refused := f.startPair(downloader, uploader)
				credited.transferChunks(3)
				testutil.RequireNoError(t, uploader.Flush(t.Context()))
				refused.transferChunks(5)
				f.Update(func() {
					f.Generation, f.FindBalance(deriveAccount("uploader")).Earned = 1, testCase.earnedCount*tokenEarning
					f.RefuseRedemption = func() Code { return testCase.code }
				})
				f.interceptNext(1, protocol.TypeStartSession, testCase.refusal, false)
				requireError(t, uploader.Flush(t.Context()), ErrEarningsUnknown)
				testutil.RequireEqual(t, "TokensLost", uploader.Stats().TokensLost, testCase.expectedLostCount)
				testutil.RequireEqual(t, "TokensUnknown", uploader.Stats().TokensUnknown, 5-testCase.expectedLostCount)
			})
		})
	}
}

// A second restore from another copy of the archive can start the generation that the client already knows.
// The client then gets the same replies as without a restore, where these tokens are lost, so a fix needs a longer reply.
func TestCreditedTokensAreNotLostAfterARepeatedGeneration(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		var violation error
		if stats := f.redeemAfterRestore(f.earnBeforeRestore(), CodeExpired, 20-3+5); stats.TokensLost > 0 {
			violation = fmt.Errorf("%d credited tokens are reported as lost", stats.TokensLost)
		}
		testutil.ExpectBug(t, "K227", violation)
	})
}

// A restore takes back 10 tokens while the uploader runs, and a later chain is lost with 5 tokens that had no credit.
func TestRunningClientReportsALossAfterARestore(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		downloader, uploader := f.startClient("downloader"), f.startClient("uploader")
		pair := f.startPair(downloader, uploader)
		pair.transferChunks(20)
		testutil.RequireNoError(t, uploader.Flush(t.Context()))
		f.Update(func() { f.FindBalance(deriveAccount("uploader")).Earned -= 10 * tokenEarning })
		pair.transferChunks(1)
		testutil.RequireNoError(t, uploader.Flush(t.Context()))
		pair = f.startPair(downloader, uploader)
		f.Update(func() { f.RefuseRedemption = func() Code { return protocol.CodeChainLost } })
		pair.transferChunks(5)
		advanceTime(time.Minute)
		testutil.RequireEqual(t, "TokensUnknown", uploader.Stats().TokensUnknown, 0)
		testutil.RequireEqual(t, "TokensLost", uploader.Stats().TokensLost, 5)
	})
}

// The refusal of 5 tokens arrives after the reply to a later redemption, whose credit its earnings lack.
func TestOvertakenReplyDoesNotLowerTheEarnings(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		downloader, uploader := f.startClient("downloader"), f.startClient("uploader")
		credited, refused := f.startPair(downloader, uploader), f.startPair(downloader, uploader)
		credited.transferChunks(20)
		testutil.RequireNoError(t, uploader.Flush(t.Context()))
		refused.transferChunks(5)
		f.Update(func() { f.ReplyDelay, f.RefuseRedemption = time.Second, func() Code { return protocol.CodeChainLost } })
		go func() { _ = uploader.Flush(t.Context()) }()
		advanceTime(100 * time.Millisecond)
		f.Update(func() { f.ReplyDelay, f.RefuseRedemption = 0, nil })
		credited.transferChunks(3)
		go func() { _ = uploader.Flush(t.Context()) }()
		advanceTime(100 * time.Millisecond)
		testutil.RequireEqual(t, "UnredeemedTokens between the replies", uploader.Stats().UnredeemedTokens, 5)
		advanceTime(time.Minute)
		testutil.RequireEqual(t, "TokensUnknown", uploader.Stats().TokensUnknown, 0)
		testutil.RequireEqual(t, "TokensLost", uploader.Stats().TokensLost, 5)
	})
}
