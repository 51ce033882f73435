package client

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/test/fakeservice"
)

func TestAcceptCommitmentRefusals(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		downloader, uploader := f.startClient("downloader"), f.startClient("uploader")
		_, genuine := f.openChain(downloader, uploader)
		payee := uploader.NewPayee(downloader.Account())
		for _, testCase := range []struct {
			change   func(*payword.Terms)
			expected error
		}{
			{func(terms *payword.Terms) { terms.Length++ }, payword.ErrBadSignature},
			{func(terms *payword.Terms) { terms.KeyID++ }, ErrUnknownKey},
			{func(terms *payword.Terms) { terms.Payer[0]++ }, ErrWrongPayer},
			{func(terms *payword.Terms) { terms.Payee.Account[0]++ }, ErrUnknownHandle},
		} {
			forged := *genuine
			testCase.change(&forged.Terms)
			requireError(t, payee.AcceptCommitment(&forged), testCase.expected)
		}
		requireError(t, payee.Reserve(1), ErrUnfunded)

		// No forgery has marked the genuine chain as seen.
		testutil.RequireNoError(t, payee.AcceptCommitment(genuine))
		requireError(t, payee.AcceptCommitment(genuine), ErrReplay)
		payee.Close()
		advanceTime(30 * time.Minute)
		requireError(t, uploader.NewPayee(downloader.Account()).AcceptCommitment(genuine), ErrReplay)
		otherDevice := f.startClient("uploader")
		requireError(t, otherDevice.NewPayee(downloader.Account()).AcceptCommitment(genuine), ErrUnknownHandle)
		advanceTime(30 * time.Minute)
		requireError(t, uploader.NewPayee(downloader.Account()).AcceptCommitment(genuine), ErrUnknownHandle)
	})
}

func TestRefusedTermsReturnTheEscrow(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		downloader, uploader := f.startClient("downloader"), f.startClient("uploader", withPolicy(Policy{MinTokenEarning: testPrice}))
		_, commitment := f.openChain(downloader, uploader)
		requireError(t, uploader.NewPayee(downloader.Account()).AcceptCommitment(commitment), ErrTermsRefused)
		advanceTime(time.Minute)
		testutil.RequireEqual(t, "escrow", f.readBalance("downloader").Escrow, 0)
	})
}

func TestHandleExpiresByTheWallClock(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		uploader := f.startClient("uploader")
		oldHandle := uploader.Handle()
		pair := f.startPair(f.startClient("downloader"), uploader)
		pair.transferChunks(3)
		// The device sleeps for an hour, which the monotonic clock does not count.
		uploader.mutex.Lock()
		uploader.earner.handles[0].createdAtWall = uploader.earner.handles[0].createdAtWall.Add(-time.Hour)
		uploader.mutex.Unlock()

		_, err := pair.payee.AcceptPayment(pair.revealTokens(chunkSize)[0])
		requireError(t, err, ErrUnknownChain)
		requireError(t, pair.payee.Reserve(chunkSize), ErrUnfunded)
		testutil.RequireEqual(t, "handle is unchanged", uploader.Handle() == oldHandle, false)
		advanceTime(time.Minute)
		testutil.RequireEqual(t, "chain", *f.Chains[0], fakeservice.Chain{Terms: f.Chains[0].Terms, RedeemedIndex: 3, Closed: true})
	})
}

func TestSlowPairOutlivesItsHandles(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		handles := make(chan payword.Handle, 16)
		uploader := f.startClient("uploader", func(config *Config) {
			config.Handlers.HandleChanged = func(handle payword.Handle) { handles <- handle }
		})
		pair := f.startPair(f.startClient("downloader"), uploader)
		const minuteCount = 200
		for range minuteCount {
			pair.transferChunks(1)
			if len(handles) > 0 {
				pair.payer.SetPayee(<-handles)
			}
			advanceTime(time.Minute)
		}
		testutil.RequireNoError(t, uploader.Close(t.Context()))
		testutil.RequireEqual(t, "credited tokens", f.countCreditedTokens("uploader"), minuteCount)
		testutil.RequireEqual(t, "escrow", f.readBalance("downloader").Escrow, 0)
	})
}

func TestHighestPaymentCountsInAnyOrder(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runSimulated(t, func(t *testing.T, f *fixture) {
				random, uploader := rand.New(rand.NewPCG(seed, 0)), f.startClient("uploader")
				pair := f.startPair(f.startClient("downloader"), uploader)
				var payments []Payment
				highestIndex, acceptedCount := 0, 0
				for range 100 {
					payments = append(payments, pair.revealTokens(chunkSize)...)
					payment := payments[random.IntN(len(payments))]
					newTokenCount, err := pair.payee.AcceptPayment(payment)
					testutil.RequireNoError(t, err)
					highestIndex, acceptedCount = max(highestIndex, int(payment.Index)), acceptedCount+newTokenCount
					advanceTime(time.Duration(random.IntN(5000)) * time.Millisecond)
				}
				testutil.RequireNoError(t, uploader.Flush(t.Context()))
				testutil.RequireEqual(t, "accepted tokens", acceptedCount, highestIndex)
				testutil.RequireEqual(t, "credited tokens", f.countCreditedTokens("uploader"), highestIndex)
			})
		})
	}
}

func TestAcceptPaymentRefusals(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		downloader, uploader := f.startClient("downloader"), f.startClient("uploader")
		pair, otherPair := f.startPair(downloader, uploader), f.startPair(downloader, uploader)
		payment, otherPayment := pair.revealTokens(chunkSize)[0], otherPair.revealTokens(chunkSize)[0]
		for invalid, expected := range map[Payment]error{
			{payment.Chain, 2, payment.Token}:      payword.ErrBadToken,
			{payment.Chain, 257, payment.Token}:    payword.ErrBadToken,
			{payment.Chain, 1, otherPayment.Token}: payword.ErrBadToken,
			otherPayment:                           ErrUnknownChain,
		} {
			_, err := pair.payee.AcceptPayment(invalid)
			requireError(t, err, expected)
		}
		pair.payee.Close()
		_, err := pair.payee.AcceptPayment(payment)
		requireError(t, err, ErrClosed)
		testutil.RequireEqual(t, "TokensEarned", uploader.Stats().TokensEarned, 0)
	})
}

func TestUnpaidWindowGrowsWithPaidTokens(t *testing.T) {
	for paidCount, expectedWindow := range map[int]int{0: 1, 7: 1, 8: 2, 16: 3, 24: 4, 100: 4} {
		runSimulated(t, func(t *testing.T, f *fixture) {
			pair := f.startPair(f.startClient("downloader"), f.startClient("uploader"))
			pair.transferChunks(paidCount)
			for range expectedWindow {
				testutil.RequireNoError(t, pair.payee.Reserve(chunkSize))
			}
			requireError(t, pair.payee.Reserve(1), ErrWindowFull)
			testutil.RequireEqual(t, "UnpaidBytes", pair.payee.UnpaidBytes(), int64(expectedWindow)*chunkSize)
			pair.payee.Cancel(chunkSize)
			testutil.RequireNoError(t, pair.payee.Reserve(chunkSize))
		})
	}
}

func TestNewPayersShareOneLimit(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		uploader := f.startClient("uploader", withPolicy(Policy{MaxNewPayerChunks: 2}))
		established, nonpayer := f.startPair(f.startClient("established"), uploader), f.startClient("nonpayer")
		established.transferChunks(1)
		departed := f.startPair(nonpayer, uploader)
		testutil.RequireNoError(t, departed.payee.Reserve(chunkSize))
		departed.payee.Close()
		testutil.RequireNoError(t, f.startPair(f.startClient("second"), uploader).payee.Reserve(chunkSize))

		newPair, returned := f.startPair(f.startClient("third"), uploader), f.startPair(nonpayer, uploader)
		requireError(t, newPair.payee.Reserve(chunkSize), ErrNewPayerLimit)
		requireError(t, returned.payee.Reserve(chunkSize), ErrPayerInDefault)
		established.transferChunks(1)
		advanceTime(nonpaymentRetention)
		newPair.transferChunks(1)
		returned.transferChunks(1)
	})
}

func TestOneBrokenPairOfAPayingAccountIsExcused(t *testing.T) {
	for paidCount, expectedPairCount := range map[int]int{7: 1, 8: 2} {
		t.Run(fmt.Sprint(paidCount), func(t *testing.T) {
			runSimulated(t, func(t *testing.T, f *fixture) {
				downloader, uploader := f.startClient("downloader"), f.startClient("uploader")
				for range expectedPairCount {
					pair := f.startPair(downloader, uploader)
					pair.transferChunks(paidCount)
					testutil.RequireNoError(t, pair.payee.Reserve(chunkSize))
					pair.payee.Close()
				}
				requireError(t, f.startPair(downloader, uploader).payee.Reserve(chunkSize), ErrPayerInDefault)
			})
		})
	}
}

func TestUnredeemedTokensSuspendThePayer(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		downloader, uploader := f.startClient("downloader", withPolicy(Policy{ChainLength: 4096})), f.startClient("uploader")
		first, second := f.startPair(downloader, uploader), f.startPair(downloader, uploader)
		otherPayer := f.startPair(f.startClient("other"), uploader)
		uploader.Disconnect(10 * time.Second)
		first.transferChunks(2048)
		second.transferChunks(2048)
		requireError(t, first.payee.Reserve(1), ErrUnredeemedLimit)
		otherPayer.transferChunks(1)
		// The amount forces a redemption before the age would.
		advanceTime(11 * time.Second)
		first.transferChunks(1)
	})
}

func TestPairsOfOnePayerShareItsUnpaidWindow(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		downloader, uploader := f.startClient("downloader"), f.startClient("uploader")
		first, second := f.startPair(downloader, uploader), f.startPair(downloader, uploader)
		testutil.RequireNoError(t, first.payee.Reserve(chunkSize))
		requireError(t, second.payee.Reserve(chunkSize), ErrWindowFull)
		testutil.Must(first.payee.AcceptPayment(first.revealTokens(chunkSize)[0]))
		testutil.RequireNoError(t, second.payee.Reserve(chunkSize))
	})
}
