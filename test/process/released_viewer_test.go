package process_test

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/watch"
	"github.com/novellastream/chunkpay/payword"
)

// requireReleasedPurchase has the client of release, whose decoder refuses any extension, log in, redeem
// a wallet and purchase. It empties the wallet only if it can decode the reply to the redemption.
func (h *harness) requireReleasedPurchase(release string) {
	const tokenCount, price = 5, 400_000
	subject := h.createAccount(payword.Cash, price)
	walletPath := filepath.Join(testutil.Must(watch.CreateAccountDirectory(h.Config.Directory, subject)), "spend.wallet")
	payer := h.connectDevice(h.createAccount(payword.Allowance, ampleFunds), 0)
	payee := h.connectDevice(subject, 0, func(settings *client.Config) { settings.Wallet = client.NewFileStore(walletPath) })
	_, earning, payment := h.revealTokens(payer, payee, tokenCount)
	payee.Disconnect(time.Hour)
	testutil.Must(earning.AcceptPayment(payment))
	ended, cancel := context.WithCancel(h.ctx)
	cancel()
	_ = payee.Close(ended) // It only saves the wallet.
	isWalletEmpty := func() bool { return testutil.Must(client.ValidateWallet(testutil.Must(os.ReadFile(walletPath)))) }
	testutil.RequireEqual(h.t, "the wallet is empty before the purchase", isWalletEmpty(), false)

	testutil.RequireNoError(h.t, runExecutable(release, h.Config.Directory, "spend "+subject+" 400000 --on quality"))
	testutil.RequireEqual(h.t, "the wallet is empty after the purchase", isWalletEmpty(), true)
	account, earnings := testutil.Must(h.admin.GetAccount(h.ctx, subject)), payee.Stats().CreditEarned
	if earnings == 0 || account.Earned != earnings || account.Cash != earnings {
		h.t.Errorf("the account has earned %d and has %d in cash, expected %d for both", account.Earned, account.Cash, earnings)
	}
}

// requireNoUpload has a viewer of executable play beside an uploader of another peer protocol, which declines its offers.
func (h *harness) requireNoUpload(uploader *watchProcess, executable string) {
	downloader := h.startWatch(executable, h.createAccount(payword.Allowance, ampleFunds))
	for index := range 3 {
		downloader.playSegment(h.t, index)
		time.Sleep(time.Second)
	}
	downloader.stop()
	h.waitUntil("the downloader has all its allowance", func() bool {
		return testutil.Must(h.admin.GetAccount(h.ctx, downloader.account)).Allowance == ampleFunds
	})
	uploader.stop()
}
