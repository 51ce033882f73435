package client

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func TestPayRoundsThePairTotalUp(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		pair := f.startPair(f.startClient("downloader"), f.startClient("uploader"))
		for _, step := range []struct {
			byteCount     int
			expectedIndex uint16
		}{{0, 0}, {1, 1}, {chunkSize - 1, 0}, {chunkSize + 1, 3}, {chunkSize / 2, 0}, {chunkSize / 2, 4}} {
			var index uint16
			for _, payment := range pair.revealTokens(step.byteCount) {
				index = payment.Index
			}
			testutil.RequireEqual(t, "revealed index", index, step.expectedIndex)
		}
		fundedBytes := pair.payer.FundedBytes()
		testutil.RequireEqual(t, "FundedBytes", fundedBytes, 253*chunkSize-1)
		_, err := pair.payer.Pay(int(fundedBytes) + 1)
		requireError(t, err, ErrUnfunded)
		testutil.RequireEqual(t, "FundedBytes after a refusal", pair.payer.FundedBytes(), fundedBytes)
	})
}

func TestPaymentSpansTwoChains(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		uploader := f.startClient("uploader")
		pair := f.startPair(f.startClient("downloader", withPolicy(Policy{ChainLength: 8})), uploader)
		pair.transferChunks(7)
		completeExchange()
		pair.passCommitments()
		payments := pair.revealTokens(3 * chunkSize)
		if len(payments) != 2 || payments[0].Index != 8 || payments[1].Index != 2 {
			t.Fatalf("payments are %+v, expected indexes 8 and 2", payments)
		}
		for _, payment := range []Payment{payments[1], payments[0], payments[0]} {
			_, err := pair.payee.AcceptPayment(payment)
			testutil.RequireNoError(t, err)
		}
		testutil.RequireNoError(t, uploader.Flush(t.Context()))
		testutil.RequireEqual(t, "credited tokens", f.countCreditedTokens("uploader"), 10)
		testutil.RequireEqual(t, "exhausted chain is closed", f.Chains[0].Closed, true)
	})
}

func TestPairSurvivesAnOutageAtAnyTime(t *testing.T) {
	for outageStart := 20; outageStart < 400; outageStart += 19 {
		runSimulated(t, func(t *testing.T, f *fixture) {
			downloader, uploader := f.startClient("downloader"), f.startClient("uploader")
			pair := f.startPair(downloader, uploader)
			const outageSeconds = 58
			for second := range outageStart + 2*outageSeconds {
				if second == outageStart {
					downloader.Disconnect(outageSeconds * time.Second)
					uploader.Disconnect(outageSeconds * time.Second)
				}
				pair.transferChunks(4)
				advanceTime(time.Second)
			}
			pair.passCommitments()
			testutil.RequireNoError(t, uploader.Close(t.Context()))
			testutil.RequireEqual(t, "credited tokens", f.countCreditedTokens("uploader"), 4*(outageStart+2*outageSeconds))
			testutil.RequireEqual(t, "escrow", f.readBalance("downloader").Escrow, 0)
		})
	}
}

func TestChainLengthIsAShareOfTheBalance(t *testing.T) {
	for availableTokens, expectedLength := range map[int64]uint16{100_000: 256, 1600: 64, 1024: 64, 1023: 32, 48: minChainLength, 3: 3} {
		runSimulated(t, func(t *testing.T, f *fixture) {
			f.Balances[deriveAccount("downloader")] = &Balance{Allowance: availableTokens * testPrice, Cash: testFunds}
			downloader := f.startClient("downloader")
			testutil.Must(downloader.GetBalance(t.Context()))
			_, commitment := f.openChain(downloader, f.startClient("uploader"))
			testutil.RequireEqual(t, "chain length", commitment.Terms.Length, expectedLength)
		})
	}
}

func TestRefusedOpenIsRequestedAgain(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		f.Balances[deriveAccount("downloader")] = new(Balance)
		notifyCount := 0
		payer := f.startClient("downloader").NewPayer(f.buildCandidate(f.startClient("uploader")), func() { notifyCount++ })
		advanceTime(time.Second)
		requireCode(t, payer.Err(), CodeInsufficientFunds)
		f.Update(func() { f.FindBalance(deriveAccount("downloader")).Allowance = testFunds })
		advanceTime(refusalBackoff.Initial)
		testutil.RequireNoError(t, payer.Err())
		testutil.RequireEqual(t, "commitment count", len(payer.TakeCommitments()), 1)
		testutil.RequireEqual(t, "notify count", notifyCount, 2)
	})
}

func TestRefusedChainsShareTheirRetries(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		f.Balances[deriveAccount("downloader")] = new(Balance)
		downloader, candidate := f.startClient("downloader"), f.buildCandidate(f.startClient("uploader"))
		for range 6 {
			downloader.NewPayer(candidate, nil)
			advanceTime(time.Second)
		}
		advanceTime(5 * time.Minute)
		f.takeFrames("downloader")
		advanceTime(time.Hour)
		// One chain alone is retried about 96 times an hour.
		if frameCount := len(f.takeFrames("downloader")); frameCount < 60 || frameCount > 140 {
			t.Errorf("%d frames in an hour, expected 60 to 140", frameCount)
		}
	})
}

func TestRefusedChainsDoNotDisplaceADueOne(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		f.Balances[deriveAccount("downloader")] = new(Balance)
		downloader, candidate := f.startClient("downloader"), f.buildCandidate(f.startClient("uploader"))
		for range protocol.MaxChainsPerOpen + 1 {
			payer := downloader.NewPayer(candidate, nil)
			completeExchange()
			requireCode(t, payer.Err(), CodeInsufficientFunds)
		}
	})
}

func TestExpiredSessionIsReplaced(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		downloader, uploader := f.startClient("downloader"), f.startClient("uploader")
		f.Update(func() { clear(f.Sessions) })
		f.startPair(downloader, uploader).transferChunks(1)
	})
}

func TestManyPairsOpenInConsecutiveRequests(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		downloader, candidate := f.startClient("downloader"), f.buildCandidate(f.startClient("uploader"))
		f.takeFrames("downloader")
		for range protocol.MaxChainsPerOpen + 1 {
			downloader.NewPayer(candidate, nil)
		}
		completeExchange()
		f.requireFrames("downloader", []protocol.Type{protocol.TypeOpen}, []protocol.Type{protocol.TypeOpen})
		testutil.RequireEqual(t, "chain count", len(f.Chains), protocol.MaxChainsPerOpen+1)
	})
}

func TestUnusedCommitmentIsReleased(t *testing.T) {
	for name, endPair := range map[string]func(*testing.T, *Client, *Payer){
		"closed before it is taken": func(_ *testing.T, _ *Client, payer *Payer) {
			advanceTime(time.Second)
			payer.Close()
		},
		"closed while the open is in flight": func(_ *testing.T, _ *Client, payer *Payer) { payer.Close() },
		"abandoned after it is taken": func(_ *testing.T, _ *Client, payer *Payer) {
			advanceTime(time.Second)
			payer.TakeCommitments()
			payer.Abandon()
		},
		"client closed while the open is in flight": func(t *testing.T, client *Client, _ *Payer) {
			testutil.RequireNoError(t, client.Close(t.Context()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, func(t *testing.T, f *fixture) {
				downloader, uploader := f.startClient("downloader"), f.startClient("uploader")
				f.interceptNext(1, protocol.TypeOpen, protocol.NewError(protocol.CodeUnavailable), false)
				payer := downloader.NewPayer(f.buildCandidate(uploader), nil)
				completeExchange()
				endPair(t, downloader, payer)
				advanceTime(ExchangeInterval + time.Minute)
				testutil.RequireEqual(t, "chain count", len(f.Chains), 1)
				testutil.RequireEqual(t, "balance", f.readBalance("downloader"), Balance{Allowance: testFunds})
			})
		})
	}
}

func TestPayerRedeemsForAVanishedPayee(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		downloader, uploader := f.startClient("downloader"), f.startClient("uploader")
		pair := f.startPair(downloader, uploader)
		pair.transferChunks(20)
		uploader.Abort()
		pair.payer.Abandon()
		advanceTime(time.Minute)
		testutil.RequireEqual(t, "credited tokens", f.countCreditedTokens("uploader"), 20)
		testutil.RequireEqual(t, "chain is closed", f.Chains[0].Closed, false)

		_, commitment := f.openChain(downloader, f.startClient("uploader"))
		testutil.RequireEqual(t, "next chain length", commitment.Terms.Length, 256/abandonedPayeeDivisor)
	})
}

func TestChangingHandlesReplacesOneChain(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		pair := f.startPair(f.startClient("downloader"), f.startClient("uploader"))
		pair.transferChunks(1)
		for range 20 {
			pair.payer.SetPayee(payword.NewHandle(deriveAccount("uploader")))
			pair.payer.SetPayee(payword.NewHandle(deriveAccount("another account")))
			completeExchange()
			pair.payer.TakeCommitments()
			pair.revealTokens(chunkSize)
		}
		testutil.RequireEqual(t, "chain count", len(f.Chains), 2)
		testutil.RequireEqual(t, "payee", f.Chains[1].Terms.Payee.Account, deriveAccount("uploader"))
	})
}

func TestPaymentEncodingRoundTrips(t *testing.T) {
	payment := Payment{Chain: payword.ChainID{PayerShard: 1, Sequence: 2}, Index: 3, Token: payword.Token{4}}
	data, err := payment.MarshalBinary()
	testutil.RequireNoError(t, err)
	var decoded Payment
	testutil.RequireNoError(t, decoded.UnmarshalBinary(data))
	testutil.RequireEqual(t, "payment", decoded, payment)
}
