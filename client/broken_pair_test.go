package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

// startUnpaidPair returns a pair that has paid for 2 chunks, and the payment for a third, which has not arrived.
func (f *fixture) startUnpaidPair(downloader, uploader *Client) (*testPair, Payment) {
	pair := f.startPair(downloader, uploader)
	pair.transferChunks(2)
	testutil.RequireNoError(f.t, pair.payee.Reserve(chunkSize))
	return pair, pair.revealTokens(chunkSize)[0]
}

// compareStatistics returns an error unless both sides count the credited tokens. It requires those to lie between them.
func (f *fixture) compareStatistics(downloader, uploader *Client) error {
	paidCount, creditedCount, earnedCount := downloader.Stats().TokensPaid, int64(f.countCreditedTokens("uploader")), uploader.Stats().TokensEarned
	if paidCount < creditedCount || earnedCount > creditedCount {
		f.t.Errorf("TokensPaid is %d and TokensEarned %d, expected the %d credited tokens between them", paidCount, earnedCount, creditedCount)
	}
	if paidCount != creditedCount || earnedCount != creditedCount {
		return fmt.Errorf("TokensPaid is %d and TokensEarned %d, but the ledger has credited %d", paidCount, earnedCount, creditedCount)
	}
	return nil
}

func TestStatisticsMatchTheLedgerAfterALostToken(t *testing.T) {
	for name, breakPair := range map[string]func(t *testing.T, pair *testPair, downloader, uploader *Client){
		"the uploader redeems first": func(t *testing.T, pair *testPair, _, uploader *Client) {
			pair.payee.Close()
			testutil.RequireNoError(t, uploader.Flush(t.Context()))
			advanceTime(lastTokenTimeout - time.Second)
			pair.payer.Abandon()
		},
		"the downloader redeems first": func(t *testing.T, pair *testPair, downloader, _ *Client) {
			pair.payee.Close()
			pair.payer.Abandon()
			testutil.RequireNoError(t, downloader.Flush(t.Context()))
		},
		"the downloader is suspended before the uploader notices": func(_ *testing.T, pair *testPair, downloader, _ *Client) {
			downloader.Suspend()
			completeExchange()
			pair.payee.Close()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, func(t *testing.T, f *fixture) {
				downloader, uploader := f.startClient("downloader"), f.startClient("uploader")
				pair, _ := f.startUnpaidPair(downloader, uploader)
				breakPair(t, pair, downloader, uploader)
				completeExchange()
				advanceTime(lastTokenTimeout)
				testutil.RequireNoError(t, uploader.Flush(t.Context()))
				testutil.RequireEqual(t, "escrow", f.readBalance("downloader").Escrow, 0)
				testutil.RequireNoError(t, downloader.Flush(t.Context()))
				testutil.RequireNoError(t, f.compareStatistics(downloader, uploader))
				testutil.RequireEqual(t, "CreditEarned", uploader.Stats().CreditEarned, 3*tokenEarning)
			})
		})
	}
}

// The uploader leaves without waiting for the token. Whichever side redeems first decides whether it counts.
func TestStatisticsMatchTheLedgerIfTheUploaderLeavesWithoutTheToken(t *testing.T) {
	for isPayerFirst, expectedCount := range map[bool]int{false: 2, true: 3} {
		runSimulated(t, func(t *testing.T, f *fixture) {
			downloader, uploader := f.startClient("downloader"), f.startClient("uploader")
			pair, _ := f.startUnpaidPair(downloader, uploader)
			if !isPayerFirst {
				testutil.RequireNoError(t, uploader.Close(t.Context()))
			}
			pair.payer.Abandon()
			testutil.RequireNoError(t, downloader.Flush(t.Context()))
			if isPayerFirst {
				testutil.RequireNoError(t, uploader.Close(t.Context()))
			}
			testutil.RequireNoError(t, f.compareStatistics(downloader, uploader))
			testutil.RequireEqual(t, "credited tokens", f.countCreditedTokens("uploader"), expectedCount)
			testutil.RequireEqual(t, "CreditPaid", downloader.Stats().CreditPaid, int64(expectedCount)*testPrice)
			testutil.RequireEqual(t, "CreditEarned", uploader.Stats().CreditEarned, int64(expectedCount)*tokenEarning)
		})
	}
}

func TestTokenThatArrivesAfterItsCreditIsCountedOnce(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		downloader, uploader := f.startClient("downloader"), f.startClient("uploader")
		pair, payment := f.startUnpaidPair(downloader, uploader)
		pair.payer.Abandon()
		completeExchange()
		testutil.RequireNoError(t, uploader.Flush(t.Context()))
		testutil.RequireEqual(t, "TokensEarned before the token", uploader.Stats().TokensEarned, 3)
		testutil.RequireEqual(t, "new tokens of the pair", testutil.Must(pair.payee.AcceptPayment(payment)), 1)
		testutil.RequireEqual(t, "UnredeemedTokens", uploader.Stats().UnredeemedTokens, 0)
		testutil.RequireNoError(t, uploader.Close(t.Context()))
		testutil.RequireNoError(t, f.compareStatistics(downloader, uploader))
		testutil.RequireEqual(t, "CreditEarned", uploader.Stats().CreditEarned, 3*tokenEarning)
	})
}

func TestSpendingStaysAnUpperBoundWithoutAnIndex(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		downloader, uploader := f.startClient("downloader"), f.startClient("uploader")
		pair, _ := f.startUnpaidPair(downloader, uploader)
		testutil.RequireNoError(t, uploader.Close(t.Context()))
		advanceTime(2 * protocol.ClosedIndexRetention)
		pair.payer.Abandon()
		testutil.RequireNoError(t, downloader.Flush(t.Context()))
		testutil.RequireEqual(t, "TokensPaid", downloader.Stats().TokensPaid, 3)
	})
}

func TestChainOfASilentPayerIsFinalizedInTime(t *testing.T) {
	for name, finish := range map[string]func(t *testing.T, uploader *Client){
		"within a minute": func(*testing.T, *Client) { advanceTime(57 * time.Second) },
		"by Close":        func(t *testing.T, uploader *Client) { testutil.RequireNoError(t, uploader.Close(t.Context())) },
		"by Suspend":      func(_ *testing.T, uploader *Client) { uploader.Suspend() },
		"by EndPairs":     func(_ *testing.T, uploader *Client) { uploader.EndPairs() },
	} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, func(t *testing.T, f *fixture) {
				uploader := f.startClient("uploader")
				pair, _ := f.startUnpaidPair(f.startClient("downloader"), uploader)
				testutil.RequireNoError(t, uploader.Flush(t.Context()))
				pair.payee.Close()
				closedAt := time.Now()
				finish(t, uploader)
				completeExchange()
				testutil.RequireEqual(t, "escrow", f.readBalance("downloader").Escrow, 0)
				testutil.RequireEqual(t, "credited tokens", f.countCreditedTokens("uploader"), 2)
				testutil.RequireEqual(t, "a wait", time.Since(closedAt) > time.Second, name == "within a minute")
			})
		})
	}
}

func TestReleaseOfAnAcceptedChainDoesNotFinalizeIt(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		downloader, uploader := f.startClient("downloader"), f.startClient("uploader")
		payer, commitment := f.openChain(downloader, uploader)
		pair := &testPair{t, payer, uploader.NewPayee(downloader.Account())}
		testutil.RequireNoError(t, pair.payee.AcceptCommitment(commitment))
		release := &Signal{Account: downloader.Account(), Kind: protocol.SignalRelease, Payload: testutil.Must(commitment.MarshalBinary())}
		f.findConn(uploader).Push(release)
		completeExchange()
		testutil.RequireNoError(t, uploader.Flush(t.Context()))
		pair.transferChunks(2)
		testutil.RequireNoError(t, uploader.Close(t.Context()))
		testutil.RequireEqual(t, "credited tokens", f.countCreditedTokens("uploader"), 2)
	})
}
