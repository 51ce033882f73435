package process_test

import (
	"os"
	"path/filepath"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/protocol"
)

// unfinishedRequests is what a restored cluster had in progress when it was stored.
type unfinishedRequests struct {
	StoredAt time.Time `json:"stored_at"`
	// Open is the last request of its session, and Redeem closes its chain at 20. Both are encoded.
	Open   []byte `json:"open"`
	Redeem []byte `json:"redeem"`
	// Wallet is the uploader's file, with 7 unredeemed tokens and a purchase whose reply was lost.
	Wallet []byte `json:"wallet"`
}

func (h *harness) startUnfinishedRequests() *unfinishedRequests {
	for _, line := range []string{
		"deposit subscriber 1000000 --class allowance --disputable --reference subscription", "deposit uploader 1000 --reference top-up",
		"deposit uploader 50 --class promo --expires 2127-01-01 --reference trial", "bill-amount uploader 500",
	} {
		h.requireOutput(line, true, "")
	}
	dropper, path := newReplyDropper(protocol.TypePurchased), filepath.Join(h.t.TempDir(), "wallet")
	subscriber, uploader := h.connectDevice("subscriber", 0), h.connectDevice("uploader", 0, dropper.wrapDialer, withWallet(client.NewFileStore(path)))
	chain := h.openChain(subscriber, uploader, 100)
	paying, receiving, err := acceptNewChain(h.ctx, subscriber, uploader)
	testutil.RequireNoError(h.t, err)
	quote := testutil.Must(uploader.GetEntitlement(h.ctx))
	go func() { _, _ = uploader.Purchase(h.ctx, quote.BuildPurchase(protocol.PurposeBill, 300)) }() // Abort ends it.
	<-dropper.dropped
	size := len(testutil.Must(os.ReadFile(path)))
	testutil.RequireNoError(h.t, payTokens(paying, receiving, 7))
	h.waitUntil("the wallet has the tokens", func() bool { return len(testutil.Must(os.ReadFile(path))) > size })
	uploader.Abort()
	subscriber.Abort()
	h.requireOutput("lower-allowance subscriber 0 --reference cancellation --reason moved", true, "is in escrow")
	return &unfinishedRequests{
		StoredAt: time.Now(), Open: codec.Append(nil, chain.open), Redeem: codec.Append(nil, chain.buildRedeem(20, true)), Wallet: testutil.Must(os.ReadFile(path)),
	}
}

func (h *harness) finishRequests(stored *unfinishedRequests) {
	chain, redeem := &rawChain{open: new(protocol.Open)}, new(protocol.Redeem)
	testutil.RequireNoError(h.t, codec.Decode(stored.Open, chain.open))
	testutil.RequireNoError(h.t, codec.Decode(stored.Redeem, redeem))
	subscriber := h.connectDevice("subscriber", 0)
	haveSessionsEnded := h.startSession(subscriber).Generation > chain.open.Session.Generation
	if err := chain.requestCommitment(h.ctx, subscriber); haveSessionsEnded {
		requireCode(h.t, err, protocol.CodeUnknownSession)
	} else {
		testutil.RequireNoError(h.t, err)
		testutil.RequireEqual(h.t, "terms of the retried open", chain.commitment.Terms, redeem.Redemptions[0].Terms)
		testutil.RequireEqual(h.t, "anchor of the retried open", chain.commitment.Anchor, redeem.Redemptions[0].Anchor)
	}

	path := filepath.Join(h.t.TempDir(), "wallet")
	testutil.RequireNoError(h.t, os.WriteFile(path, stored.Wallet, 0o600))
	uploader := h.connectDevice("uploader", 0, withWallet(client.NewFileStore(path)))
	if _, err := uploader.ResumeSpend(h.ctx); haveSessionsEnded {
		requireCode(h.t, err, protocol.CodeUnknown)
	} else {
		testutil.RequireNoError(h.t, err)
	}
	testutil.RequireNoError(h.t, uploader.Flush(h.ctx))
	testutil.RequireEqual(h.t, "code of the redemption", h.redeemUntilFinal(uploader, redeem).Code, protocol.CodeOK)
	testutil.RequireEqual(h.t, "uploader's balance", h.readBalance(uploader), protocol.Balance{Cash: 700 + 27*earning, Promo: 50, Earned: 27 * earning})

	// The cancellation has taken the rest of the subscription.
	h.requireOutput("chargeback subscriber subscription", true, "")
	h.waitUntil("the subscriber owes the redeemed tokens of the closed chain", func() bool { return h.readBalance(subscriber).Debt > 0 })
	testutil.RequireEqual(h.t, "subscriber's debt", h.readBalance(subscriber).Debt, 20*price)
	if time.Since(stored.StoredAt) < (history.RetainedDayCount-1)*24*time.Hour {
		h.requireOutput("statement subscriber --days 1000", true, `reference "cancellation" reason "moved"`)
	}
}
