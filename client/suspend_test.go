package client

import (
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
	"github.com/novellastream/chunkpay/test/fakeservice"
)

// closePage ends a client as a browser does: no timer fires after Suspend.
func closePage(client *Client) {
	client.Suspend()
	synctest.Wait()
	client.Abort()
}

func (f *fixture) requireSettlement(tokenCount int) {
	f.t.Helper()
	testutil.RequireEqual(f.t, "credited tokens", f.countCreditedTokens("uploader"), tokenCount)
	testutil.RequireEqual(f.t, "payer's balance", f.readBalance("downloader"), Balance{Allowance: testFunds - int64(tokenCount)*testPrice})
}

func TestSuspendSettlesWithoutAReplyOrATimer(t *testing.T) {
	for name, prepare := range map[string]func(*fixture){
		"idle":                     func(*fixture) {},
		"redemption without reply": func(f *fixture) { f.interceptNext(1, protocol.TypePackedRedeem, nil, true) },
		"redemption in back-off": func(f *fixture) {
			f.interceptNext(1, protocol.TypePackedRedeem, &Error{Reason: CodeUnknown, RetryAfterMillis: 60_000}, false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, func(t *testing.T, f *fixture) {
				// More chains than one frame holds.
				const pairCount = 4 * protocol.MaxRedemptionsPerRedeem
				downloader, uploader := f.startClient("downloader"), f.startClient("uploader")
				var pair *testPair
				for range pairCount {
					pair = f.startPair(downloader, uploader)
				}
				pair.transferChunks(5)
				prepare(f)
				advanceTime(time.Minute)
				pair.transferChunks(2)
				closePage(downloader)
				closePage(uploader)
				f.requireSettlement(7)
			})
		})
	}
}

func TestSuspendedPayerPaysAndReleases(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		downloader, uploader := f.startClient("downloader"), f.startClient("uploader")
		pair := f.startPair(downloader, uploader)
		// Neither these tokens nor this commitment reach the payee over the pair's link.
		pair.revealTokens(3 * chunkSize)
		f.openChain(downloader, uploader)
		closePage(downloader)
		pair.payee.Close()
		advanceTime(time.Minute)
		f.requireSettlement(3)
	})
}

func TestResumedClientAcceptsOnlyNewChains(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		downloader, uploader := f.startClient("downloader"), f.startClient("uploader")
		pair := f.startPair(downloader, uploader)
		pair.transferChunks(5)
		uploader.Suspend()
		requireError(t, uploader.NewPayee(downloader.Account()).Reserve(1), ErrClosed)
		uploader.Resume()
		_, err := pair.payee.AcceptPayment(pair.revealTokens(chunkSize)[0])
		requireError(t, err, ErrClosed)
		f.startPair(downloader, uploader).transferChunks(2)
		testutil.RequireNoError(t, uploader.Close(t.Context()))
		f.requireSettlement(7)
		uploader.Resume()
		requireError(t, uploader.NewPayee(downloader.Account()).Reserve(1), ErrClosed)
	})
}

func TestRetiredHandleEarnsNothingMore(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		downloader, uploader := f.startClient("downloader"), f.startClient("uploader")
		f.startPair(downloader, uploader).transferChunks(1)
		_, unseen := f.openChain(downloader, uploader)
		f.takeFrames("uploader")
		uploader.Suspend()
		messages := f.takeFrames("uploader")[0].Messages
		index := slices.IndexFunc(messages, func(message protocol.RawMessage) bool { return message.Type() == protocol.TypeRetireHandles })
		expected := protocol.RetireHandles{Nonces: []payword.Nonce{unseen.Terms.Payee.Nonce}, Kept: []payword.ChainID{f.Chains[0].Terms.Chain}}
		if retirement := fakeservice.DecodeMessage[protocol.RetireHandles](messages[index]); !reflect.DeepEqual(*retirement, expected) {
			t.Errorf("the retirement is %+v, expected %+v", *retirement, expected)
		}
		// The payer may now finalize this chain, so its tokens would be worthless.
		uploader.Resume()
		requireError(t, uploader.NewPayee(downloader.Account()).AcceptCommitment(unseen), ErrUnknownHandle)
	})
}

func TestReturningWalletFinalizesWhatItsWriterEnded(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		wallet := new(MemoryStore)
		downloader, uploader := f.startClient("downloader"), f.startClient("uploader", withWallet(wallet))
		f.startPair(downloader, uploader).transferChunks(5)
		f.startPair(downloader, uploader)
		uploader.Disconnect(time.Hour)
		closePage(uploader)
		testutil.RequireEqual(t, "credited tokens", f.countCreditedTokens("uploader"), 0)
		f.startClient("uploader", withWallet(wallet))
		f.requireSettlement(5)
	})
}

// blockedStore is an UrgentStore whose saves never complete before release is closed.
type blockedStore struct {
	MemoryStore
	release chan struct{}
}

func (s *blockedStore) Save([]byte) error {
	<-s.release
	return errDiskFull
}

func (s *blockedStore) SaveUrgently(data []byte) { _ = s.MemoryStore.Save(data) }

func TestSuspendSavesUrgentlyDuringAnotherSave(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		wallet := &blockedStore{release: make(chan struct{})}
		defer close(wallet.release)
		uploader := f.startClient("uploader", withWallet(wallet))
		f.startPair(f.startClient("downloader"), uploader).transferChunks(5)
		uploader.Disconnect(time.Hour)
		completeExchange()
		uploader.Suspend()
		f.startClient("uploader", withWallet(wallet.Clone()))
		f.requireSettlement(5)
	})
}

func TestExpiredTokensAreReported(t *testing.T) {
	const lostCredit = 5 * (testPrice - testFee)
	for name, restart := range map[string]bool{"same process": false, "returning wallet": true} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, func(t *testing.T, f *fixture) {
				var refusals []*Error
				recordRefusals := func(config *Config) {
					config.Handlers.Refused = func(refusal *Error) { refusals = append(refusals, refusal) }
				}
				wallet := new(MemoryStore)
				uploader := f.startClient("uploader", withWallet(wallet), recordRefusals)
				f.startPair(f.startClient("downloader"), uploader).transferChunks(5)
				uploader.Disconnect(time.Minute)
				f.interceptNext(1, protocol.TypePackedRedeem, protocol.NewError(CodeExpired), false)
				if restart {
					closePage(uploader)
					uploader = f.startClient("uploader", withWallet(wallet), recordRefusals)
				}
				err := uploader.Close(t.Context())
				requireError(t, err, ErrEarningsUnknown)
				requireCode(t, err, CodeExpired)
				if stats := uploader.Stats(); stats.CreditEarned != 0 || stats.TokensUnknown != 5 || stats.CreditUnknown != lostCredit || stats.CreditLost != 0 || len(refusals) != 1 {
					t.Errorf("Stats() = %+v with refusals %v, expected no earnings, %d unknown and one refusal", stats, refusals, lostCredit)
				}
			})
		})
	}
}

func TestLateReturnAfterAClosedPageReportsNoLoss(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		wallet := new(MemoryStore)
		uploader := f.startClient("uploader", withWallet(wallet))
		f.startPair(f.startClient("downloader"), uploader).transferChunks(5)
		f.interceptNext(1, protocol.TypePackedRedeem, nil, true)
		closePage(uploader)
		f.requireSettlement(5)
		f.interceptNext(1, protocol.TypePackedRedeem, protocol.NewError(CodeExpired), false)
		returned := f.startClient("uploader", withWallet(wallet), func(config *Config) {
			config.Handlers.Refused = func(refusal *Error) { t.Errorf("Refused was called with %v", refusal) }
		})
		requireError(t, returned.Close(t.Context()), ErrEarningsUnknown)
		testutil.RequireEqual(t, "CreditLost", returned.Stats().CreditLost, 0)
	})
}

func TestRefusedLoginIsReportedOnce(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		refusals := make(chan *Error, 100)
		f.startClient("invalid", func(config *Config) { config.Handlers.Refused = func(refusal *Error) { refusals <- refusal } })
		advanceTime(time.Minute)
		testutil.RequireEqual(t, "refusal count", len(refusals), 1)
		requireCode(t, <-refusals, CodeUnauthenticated)
	})
}

// A payer may have opened a chain for the uploader until the tracker had its withdrawal.
func TestUploaderRetiresItsHandleAfterItsWithdrawal(t *testing.T) {
	for _, spareKbps := range []uint32{0, 1000} {
		runSimulated(t, func(t *testing.T, f *fixture) {
			uploader := f.startClient("uploader")
			for _, announce := range []Announce{{Title: "title", SpareKbps: spareKbps}, {}} {
				testutil.RequireNoError(t, uploader.Announce(announce))
				advanceTime(2 * withdrawalDelay)
			}
			f.takeFrames("uploader")
			testutil.RequireNoError(t, uploader.Close(t.Context()))
			testutil.RequireEqual(t, "the handle is retired", f.takeRetirement("uploader"), spareKbps > 0)
		})
	}
}

func TestRetirementThatEndPairsCouldNotSendIsSentAtClose(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		uploader := f.startClient("uploader")
		f.startPair(f.startClient("downloader"), uploader).transferChunks(1)
		f.Update(func() { f.RefuseDial = func(string) bool { return true } })
		uploader.Disconnect(0)
		completeExchange()
		testutil.RequireEqual(t, "Connected at EndPairs", uploader.Connected(), false)
		uploader.EndPairs()
		f.Update(func() { f.RefuseDial = nil })
		advanceTime(time.Minute)
		testutil.RequireEqual(t, "Connected at Close", uploader.Connected(), true)
		f.takeFrames("uploader")
		testutil.RequireNoError(t, uploader.Close(t.Context()))
		testutil.RequireEqual(t, "the handle is retired", f.takeRetirement("uploader"), true)
	})
}

// takeRetirement forgets the frames of the account name, and reports whether one had a RetireHandles.
func (f *fixture) takeRetirement(name string) bool {
	return slices.ContainsFunc(f.takeFrames(name), func(frame fakeservice.Frame) bool {
		return slices.Contains(frame.ListTypes(), protocol.TypeRetireHandles)
	})
}
