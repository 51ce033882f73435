package client

import (
	"fmt"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

// The pair breaks while its third token is in transit. Whichever side redeems first decides whether it counts.
func TestStatisticsMatchTheLedgerAfterALostToken(t *testing.T) {
	for _, isPayerFirst := range []bool{false, true} {
		runSimulated(t, func(t *testing.T, f *fixture) {
			downloader, uploader := f.startClient("downloader"), f.startClient("uploader")
			pair := f.startPair(downloader, uploader)
			pair.transferChunks(2)
			pair.revealTokens(chunkSize)
			pair.payee.Close()
			pair.payer.Abandon()
			first, second := uploader, downloader
			if isPayerFirst {
				first, second = second, first
			}
			testutil.RequireNoError(t, first.Flush(t.Context()))
			testutil.RequireNoError(t, second.Flush(t.Context()))
			paidCount, creditedCount, earnedCount := downloader.Stats().TokensPaid, int64(f.countCreditedTokens("uploader")), uploader.Stats().TokensEarned
			if paidCount < creditedCount || earnedCount > creditedCount {
				t.Errorf("TokensPaid is %d and TokensEarned %d, expected the %d credited tokens between them", paidCount, earnedCount, creditedCount)
			}
			var violation error
			if paidCount != creditedCount || earnedCount != creditedCount {
				violation = fmt.Errorf("TokensPaid is %d and TokensEarned %d, but the ledger has credited %d", paidCount, earnedCount, creditedCount)
			}
			testutil.ExpectBug(t, "K228", violation)
		})
	}
}
