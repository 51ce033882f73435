package client

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const tokenEarning = testPrice - testFee

// earnOffline returns the wallet of an ended process with one token on each of chainCount chains.
func (f *fixture) earnOffline(chainCount int) *MemoryStore {
	wallet := new(MemoryStore)
	downloader, uploader := f.startClient("downloader", withPolicy(Policy{ChainLength: 8})), f.startClient("uploader", withWallet(wallet))
	f.Update(func() { f.RefuseRedemption = func() Code { return protocol.CodeUnknownKey } })
	for range chainCount {
		pair := f.startPair(downloader, uploader)
		pair.transferChunks(1)
		pair.payer.Close()
		pair.payee.Close()
	}
	advanceTime(2 * time.Second)
	uploader.Abort()
	f.Update(func() { f.RefuseRedemption = nil })
	return wallet
}

func TestOnlyACertainLossIsReportedAsLost(t *testing.T) {
	for code, isLost := range map[Code]bool{protocol.CodeBadToken: true, protocol.CodeBadTag: true, protocol.CodeChainLost: false, CodeExpired: false} {
		runSimulated(t, func(t *testing.T, f *fixture) {
			wallet := f.earnOffline(1)
			f.interceptNext(1, protocol.TypePackedRedeem, protocol.NewError(code), false)
			uploader := f.startClient("uploader", withWallet(wallet))
			err, stats := uploader.Flush(t.Context()), uploader.Stats()
			if errors.Is(err, ErrEarningsLost) != isLost || errors.Is(err, ErrEarningsUnknown) == isLost ||
				(stats.CreditLost > 0) != isLost || stats.CreditLost+stats.CreditUnknown != tokenEarning {
				t.Errorf("after %v, Flush returned %v with %+v, expected one token, and lost: %t", code, err, stats, isLost)
			}
		})
	}
}

// The chain has an acknowledged part of 10 tokens. The uploader holds 5 more, of which the payer has submitted some.
func TestTokensAboveTheIndexOfAClosedChainAreLost(t *testing.T) {
	for _, submittedCount := range []int{0, 2, 5} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprintf("submitted=%d/restarts=%t", submittedCount, restarts), func(t *testing.T) {
				runSimulated(t, func(t *testing.T, f *fixture) {
					wallet := new(MemoryStore)
					uploader := f.startClient("uploader", withWallet(wallet))
					pair := f.startPair(f.startClient("downloader"), uploader)
					pair.transferChunks(10)
					testutil.RequireNoError(t, uploader.Flush(t.Context()))
					uploader.Disconnect(time.Minute)
					pair.transferChunks(submittedCount)
					// Another program of the account finalizes the chain at this point.
					final := pair.payee.chains[0].redemption
					final.Final = true
					pair.transferChunks(5 - submittedCount)
					advanceTime(2 * time.Second)
					redeem := &protocol.PackedRedeem{Redemptions: []payword.Redemption{final}}
					testutil.RequireNoError(t, f.startClient("uploader").Call(t.Context(), redeem, new(protocol.Redeemed)))
					if restarts {
						uploader.Abort()
						uploader = f.startClient("uploader", withWallet(wallet))
					}
					err, stats := uploader.Flush(t.Context()), uploader.Stats()
					testutil.RequireEqual(t, "TokensLost", stats.TokensLost, int64(5-submittedCount))
					testutil.RequireEqual(t, "TokensUnknown", stats.TokensUnknown, 0)
					testutil.RequireEqual(t, "ErrEarningsLost", errors.Is(err, ErrEarningsLost), stats.TokensLost > 0)
					if !restarts {
						testutil.RequireEqual(t, "CreditEarned", stats.CreditEarned, f.readBalance("uploader").Earned)
					}
				})
			})
		}
	}
}

// The page sends its final redemption as it closes, and returns when the ledger no longer has the index.
func TestFinalRedemptionOfAClosedPageIsConfirmedAfterTheRetention(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		wallet := new(MemoryStore)
		uploader := f.startClient("uploader", withWallet(wallet))
		f.startPair(f.startClient("downloader"), uploader).transferChunks(5)
		f.interceptNext(1, protocol.TypePackedRedeem, nil, true)
		closePage(uploader)
		advanceTime(2 * protocol.ClosedIndexRetention)
		var events []RedeemEvent
		returned := f.startClient("uploader", withWallet(wallet), withRedeemLog(&events))
		testutil.RequireNoError(t, returned.Close(t.Context()))
		testutil.RequireEqual(t, "TokensUnknown", returned.Stats().TokensUnknown, 0)
		if len(events) != 1 || !events[0].Acknowledged || events[0].CreditedIndex.IsKnown {
			t.Errorf("events are %+v, expected one acknowledgement without an index", events)
		}
	})
}

// One claim on a chain is credited, and the chain is sealed before its twin is submitted.
func TestTokensThatATwinClaimHasRedeemedAreNotLost(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		wallet := f.earnOffline(1)
		contents := testutil.Must(decodeWallet(wallet.data))
		contents.claims = append(contents.claims, contents.claims[0])
		wallet.data = contents.encode()
		f.Update(func() {
			f.RefuseRedemption = func() Code {
				f.Chains[0].Sealed = true
				return CodeOK
			}
		})
		uploader := f.startClient("uploader", withWallet(wallet))
		requireError(t, uploader.Flush(t.Context()), ErrEarningsUnknown)
		testutil.RequireEqual(t, "credited tokens", f.countCreditedTokens("uploader"), 1)
		testutil.RequireEqual(t, "TokensLost", uploader.Stats().TokensLost, 0)
	})
}

func TestChainThatACopyHasFinalizedIsNotLost(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		wallet := new(MemoryStore)
		uploader := f.startClient("uploader", withWallet(wallet))
		pair := f.startPair(f.startClient("downloader"), uploader)
		pair.transferChunks(5)
		// The interim redemption is repeated until the copy has finalized the chain.
		f.interceptNext(1000, protocol.TypePackedRedeem, protocol.NewError(protocol.CodeUnavailable), false)
		advanceTime(time.Minute)
		pair.payee.Close()
		advanceTime(2 * time.Second)
		uploader.Disconnect(time.Minute)
		f.interceptNext(0, protocol.TypePackedRedeem, nil, false)
		f.startClient("uploader", withWallet(wallet.Clone()))
		testutil.RequireNoError(t, uploader.Flush(t.Context()))
		testutil.RequireEqual(t, "CreditEarned", uploader.Stats().CreditEarned, 5*tokenEarning)
		testutil.RequireEqual(t, "credited tokens", f.countCreditedTokens("uploader"), 5)
	})
}

func TestRateLimitedWalletIsRedeemedSlowly(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		const chainCount = 8 * maxStoredLoad
		wallet, refusalCount := f.earnOffline(chainCount), 0
		f.RefuseRedemption = func() Code {
			refusalCount++
			return protocol.CodeRateLimited
		}
		uploader := f.startClient("uploader", withWallet(wallet))
		advanceTime(20 * time.Second)
		f.Update(func() {
			if f.RefuseRedemption = nil; refusalCount > 21*maxStoredLoad {
				t.Errorf("%d redemptions were sent in 20 s, expected at most %d a second", refusalCount, maxStoredLoad)
			}
		})
		testutil.RequireNoError(t, uploader.Close(t.Context()))
		testutil.RequireEqual(t, "credited tokens", f.countCreditedTokens("uploader"), chainCount)
	})
}

func TestAdoptionMovesTokensAndLeavesTheSpend(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		other := f.earnOffline(3)
		contents := testutil.Must(decodeWallet(other.data))
		contents.pendingSpend = fixtureContents.pendingSpend
		other.data = contents.encode()
		requireError(t, f.startClient("stranger").AdoptWallet(t.Context(), other), ErrWalletAccount)

		// If the adopter cannot save the tokens, they stay where they are.
		own := new(failingStore)
		own.failing.Store(true)
		adopter := f.startClient("uploader", withWallet(own))
		adopter.Disconnect(time.Hour)
		requireError(t, adopter.AdoptWallet(t.Context(), other), errDiskFull)
		testutil.RequireEqual(t, "claims that stay", len(testutil.Must(decodeWallet(other.data)).claims), 3)
		own.failing.Store(false)
		testutil.RequireNoError(t, adopter.AdoptWallet(t.Context(), other))
		testutil.RequireEqual(t, "UnredeemedTokens", adopter.Stats().UnredeemedTokens, 3)
		adopter.Abort()

		if left := testutil.Must(decodeWallet(other.data)); len(left.claims) != 0 || *left.pendingSpend != *contents.pendingSpend {
			t.Errorf("the other wallet holds %+v, expected only its spend", left)
		}
		f.startClient("uploader", withWallet(own))
		testutil.RequireEqual(t, "credited tokens", f.countCreditedTokens("uploader"), 3)
	})
}

func TestHungStoreDoesNotBlockSpendOrClose(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		wallet := &blockedStore{release: make(chan struct{})}
		defer close(wallet.release)
		uploader := f.startClient("uploader", withWallet(wallet))
		f.startPair(f.startClient("downloader"), uploader).transferChunks(5)
		uploader.Disconnect(time.Hour)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := uploader.Spend(ctx, PurposeBill, 1)
		requireError(t, err, ErrNotSpent)
		requireError(t, uploader.Close(ctx), ErrEarningsUnknown)
		testutil.RequireEqual(t, "CreditUnknown", uploader.Stats().CreditUnknown, 5*tokenEarning)
		uploader.Abort()
	})
}

func TestSpendOnAFullDiskHasATrueOutcome(t *testing.T) {
	for savedCount, expected := range []error{ErrNotSpent, ErrSpendPending} {
		runSimulated(t, func(t *testing.T, f *fixture) {
			f.Balances[deriveAccount("alice")] = &Balance{Cash: 100}
			wallet := new(failingStore)
			wallet.failing.Store(savedCount == 0)
			alice := f.startClient("alice", withWallet(wallet))
			f.Update(func() {
				f.Intercept = func(message protocol.RawMessage) (*Error, bool) {
					wallet.failing.CompareAndSwap(false, message.Type() == protocol.TypeStartSession)
					return nil, false
				}
			})
			_, err := alice.Spend(t.Context(), PurposeBill, 30)
			requireError(t, err, expected)
			_, err = alice.ResumeSpend(t.Context())
			testutil.RequireEqual(t, "ResumeSpend fails", err != nil, true)
			testutil.RequireEqual(t, "cash", f.readBalance("alice").Cash, 100)
			wallet.failing.Store(false)
			_, err = alice.ResumeSpend(t.Context())
			testutil.RequireEqual(t, "ResumeSpend succeeds", err == nil, savedCount == 1)
			testutil.RequireEqual(t, "cash", f.readBalance("alice").Cash, 100-30*int64(savedCount))
		})
	}
}

func TestKeptSpendResultSurvivesACrash(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		f.Balances[deriveAccount("alice")] = &Balance{Cash: 100}
		wallet := new(MemoryStore)
		startAlice := func() *Client {
			return f.startClient("alice", withWallet(wallet), func(config *Config) { config.KeepSpendResult = true })
		}
		alice := startAlice()
		testutil.Must(alice.Spend(t.Context(), PurposeBill, 30))
		alice.Abort()
		alice = startAlice()
		requireError(t, alice.AcknowledgeSpend(t.Context()), ErrNoPendingSpend)
		testutil.RequireEqual(t, "cash", testutil.Must(alice.ResumeSpend(t.Context())).Balance.Cash, 70)
		testutil.RequireNoError(t, alice.AcknowledgeSpend(t.Context()))
		alice.Abort()
		testutil.RequireEqual(t, "cash", testutil.Must(startAlice().Spend(t.Context(), PurposeBill, 30)).Balance.Cash, 40)
	})
}
