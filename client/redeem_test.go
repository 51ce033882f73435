package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
	"github.com/novellastream/chunkpay/test/fakeservice"
)

func TestRedemptionsShareOtherFrames(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		downloader, uploader := f.startClient("downloader"), f.startClient("uploader")
		first, second := f.startPair(downloader, uploader), f.startPair(downloader, uploader)
		peer := f.findConn(downloader).ID
		f.takeFrames("uploader")
		first.transferChunks(2)
		advanceTime(10 * time.Second)
		second.transferChunks(3)
		second.payee.Close()
		for _, delay := range []time.Duration{0, 41 * time.Second} {
			advanceTime(delay)
			testutil.RequireNoError(t, uploader.SendSignal(peer, SignalAnswer, nil))
			completeExchange()
		}
		f.requireFrames("uploader", []protocol.Type{protocol.TypeSignal}, []protocol.Type{protocol.TypeSignal, protocol.TypeShortRedeem})
		testutil.RequireEqual(t, "credited tokens", f.countCreditedTokens("uploader"), 5)
		testutil.RequireEqual(t, "second chain is closed", f.Chains[1].Closed, true)
	})
}

// TestSteadyUploaderSendsFewPeriodicFrames models an average uploader of the
// finale workload: 9 payers, 6 uploaders of its own, and pairs of 120 s.
func TestSteadyUploaderSendsFewPeriodicFrames(t *testing.T) {
	const seed, hourCount, ticksPerSecond = 1, 1, 2
	runSimulated(t, func(t *testing.T, f *fixture) {
		var events []RedeemEvent
		downloader, uploader := f.startClient("downloader"), f.startClient("uploader", withRedeemLog(&events))
		pairs := make([]*testPair, 9)
		for index := range pairs {
			pairs[index] = f.startPair(downloader, uploader)
		}
		random := rand.New(rand.NewPCG(seed, 0))
		drawEvent := func(perSecond float64) bool { return random.Float64() < perSecond/ticksPerSecond }
		for range hourCount * 3600 * ticksPerSecond {
			for index, pair := range pairs {
				if drawEvent(0.27) {
					pair.transferChunks(1)
				}
				if drawEvent(1.0 / 120) {
					pair.payer.Close()
					pair.payee.Close()
					testutil.RequireNoError(t, uploader.SendSignal(f.findConn(downloader).ID, SignalAnswer, nil))
					pairs[index] = f.startPair(downloader, uploader)
				}
			}
			if drawEvent(6.0 / 120) {
				payer, err := uploader.Offer(f.buildCandidate(downloader), nil, 1, nil)
				testutil.RequireNoError(t, err)
				completeExchange()
				payer.TakeCommitments()
				payer.Close()
			}
			advanceTime(time.Second / ticksPerSecond)
		}

		var periodicCount, withOpenCount, withAnswerCount float64
		for _, frame := range f.takeFrames("uploader") {
			switch types := frame.ListTypes(); {
			case !slices.Contains(types, protocol.TypePackedRedeem):
			case slices.Contains(types, protocol.TypeOpen):
				withOpenCount++
			case slices.Contains(types, protocol.TypeSignal):
				withAnswerCount++
			default:
				periodicCount++
			}
		}
		t.Logf("seed %d, per hour: %.1f requests alone, %.1f with an answer, %.1f with an open; %d redemptions",
			seed, periodicCount/hourCount, withAnswerCount/hourCount, withOpenCount/hourCount, len(events)/hourCount)
		if periodicCount > (periodicCount+withOpenCount+withAnswerCount)/3 {
			t.Error("more than a third of the requests needed a frame of their own")
		}
		for _, event := range events {
			if age := event.DoneAt.Sub(event.OldestTokenAt); !event.Acknowledged || age > 58*time.Second {
				t.Fatalf("redemption %+v has age %v, expected an acknowledgement within 58 s", event, age)
			}
		}
	})
}

func TestReceiptBecomesTheNextAnchor(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		uploader := f.startClient("uploader")
		pair := f.startPair(f.startClient("downloader"), uploader)
		for _, expectedAnchorIndex := range []uint16{0, 5} {
			f.takeFrames("uploader")
			pair.transferChunks(5)
			testutil.RequireNoError(t, uploader.Flush(t.Context()))
			redeem := fakeservice.DecodeMessage[protocol.PackedRedeem](f.takeFrames("uploader")[0].Messages[0])
			testutil.RequireEqual(t, "anchor index", redeem.Redemptions[0].Anchor.Index, expectedAnchorIndex)
		}
	})
}

func TestLostReplyToAFinalRedemptionIsAcknowledged(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		var events []RedeemEvent
		uploader := f.startClient("uploader", withRedeemLog(&events))
		f.startPair(f.startClient("downloader"), uploader).transferChunks(5)
		f.interceptNext(1, protocol.TypePackedRedeem, nil, true)
		testutil.RequireNoError(t, uploader.Close(t.Context()))
		if len(events) != 1 || !events[0].Acknowledged || events[0].Code != CodeAlreadyFinal || events[0].TokenCount != 5 {
			t.Errorf("events are %+v, expected one that acknowledges 5 tokens by already_final", events)
		}
		testutil.RequireEqual(t, "credited tokens", f.countCreditedTokens("uploader"), 5)
	})
}

func TestTokensAcceptedDuringARedemptionAreKept(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		uploader := f.startClient("uploader")
		pair := f.startPair(f.startClient("downloader"), uploader)
		pair.transferChunks(5)
		f.interceptNext(1, protocol.TypePackedRedeem, nil, true)
		advanceTime(time.Minute)
		pair.transferChunks(2)
		testutil.RequireNoError(t, uploader.Close(t.Context()))
		testutil.RequireEqual(t, "chain", *f.Chains[0], fakeservice.Chain{Terms: f.Chains[0].Terms, RedeemedIndex: 7, Closed: true})
	})
}

func TestOnlyARefusalOfTheTokenDropsIt(t *testing.T) {
	for code, expectedCount := range map[Code]int{
		protocol.CodeUnknownKey: 5, protocol.CodeForbidden: 5, protocol.CodeOverflow: 5, Code(200): 5, CodeExpired: 0,
	} {
		t.Run(code.String(), func(t *testing.T) {
			runSimulated(t, func(t *testing.T, f *fixture) {
				uploader := f.startClient("uploader")
				f.startPair(f.startClient("downloader"), uploader).transferChunks(5)
				f.interceptNext(3, protocol.TypePackedRedeem, protocol.NewError(code), false)
				testutil.RequireEqual(t, "Flush reports a loss", uploader.Flush(t.Context()) != nil, expectedCount == 0)
				testutil.RequireEqual(t, "credited tokens", f.countCreditedTokens("uploader"), expectedCount)
				testutil.RequireEqual(t, "PendingRedemptions", uploader.Stats().PendingRedemptions, 0)
				testutil.RequireEqual(t, "UnredeemedTokens", uploader.Stats().UnredeemedTokens, 0)
			})
		})
	}
}

func TestCloseRedeemsMoreChainsThanOneFrameHolds(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		const pairCount = 4 * protocol.MaxRedemptionsPerRedeem
		downloader, uploader := f.startClient("downloader"), f.startClient("uploader")
		for range pairCount {
			f.startPair(downloader, uploader).transferChunks(1)
		}
		testutil.RequireNoError(t, uploader.Close(t.Context()))
		testutil.RequireEqual(t, "balance", f.readBalance("downloader"), Balance{Allowance: testFunds - pairCount*testPrice})
	})
}

func TestCloseWithoutAGatewayKeepsTheTokens(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		wallet := new(MemoryStore)
		uploader := f.startClient("uploader", withWallet(wallet))
		f.startPair(f.startClient("downloader"), uploader).transferChunks(5)
		uploader.Disconnect(time.Hour)
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		requireError(t, uploader.Close(ctx), context.Canceled)
		testutil.RequireEqual(t, "UnredeemedTokens", uploader.Stats().UnredeemedTokens, 5)
		f.startClient("uploader", withWallet(wallet))
		testutil.RequireEqual(t, "chain", *f.Chains[0], fakeservice.Chain{Terms: f.Chains[0].Terms, RedeemedIndex: 5, Closed: true})
	})
}

// TestRandomFaultsLoseNoAcceptedToken drives pairs through lost replies, refusals,
// disconnections and clean restarts.
func TestRandomFaultsLoseNoAcceptedToken(t *testing.T) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runSimulated(t, func(t *testing.T, f *fixture) {
				random, wallet := rand.New(rand.NewPCG(seed, 0)), new(MemoryStore)
				downloader := f.startClient("downloader", withPolicy(Policy{ChainLength: 16}))
				uploader := f.startClient("uploader", withWallet(wallet))
				pair, paidCount := f.startPair(downloader, uploader), 0
				for range 400 {
					messageType := []protocol.Type{protocol.TypeOpen, protocol.TypePackedRedeem}[random.IntN(2)]
					switch random.IntN(30) {
					case 0:
						f.interceptNext(2, messageType, nil, true)
					case 1:
						f.interceptNext(5, messageType, protocol.NewError(protocol.CodeUnavailable), false)
					case 2:
						[]*Client{downloader, uploader}[random.IntN(2)].Disconnect(20 * time.Second)
					case 3:
						ctx, cancel := context.WithTimeout(t.Context(), time.Second)
						_ = uploader.Close(ctx) // After a timeout, the wallet must hold the rest.
						cancel()
						pair.payer.Close()
						uploader = f.startClient("uploader", withWallet(wallet))
						pair = f.startPair(downloader, uploader)
					}
					pair.passCommitments()
					chunkCount := min(random.IntN(4), int(pair.payer.FundedBytes()/chunkSize))
					pair.transferChunks(chunkCount)
					paidCount += chunkCount
					advanceTime(time.Duration(random.IntN(4000)) * time.Millisecond)
				}
				testutil.RequireNoError(t, uploader.Close(t.Context()))
				testutil.RequireEqual(t, "credited tokens", f.countCreditedTokens("uploader"), paidCount)
				testutil.RequireEqual(t, "UnredeemedTokens", uploader.Stats().UnredeemedTokens, 0)
			})
		})
	}
}
