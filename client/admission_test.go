package client

import (
	"context"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

func TestDialWaitsForItsAdmission(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		f.setDialDelay(protocol.AdmissionTimeout - 10*time.Second)
		client := f.startClient("alice")
		advanceTime(protocol.AdmissionTimeout)
		testutil.RequireEqual(t, "Connected", client.Connected(), true)
		// Speculative dials are at least 85 s apart.
		if dialCount := f.countDials(); dialCount > 4 {
			t.Errorf("dial count is %d, expected at most 4", dialCount)
		}
	})
}

func TestLateRepliesSuppressSpeculativeDials(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		client := f.startClient("alice")
		requireBalanceRead(t, client)
		f.setDialDelay(time.Hour)
		f.setReplyDelay(20 * time.Second)
		for range 30 {
			requireBalanceRead(t, client)
		}
		testutil.RequireEqual(t, "dial count", f.countDials(), 2)
	})
}

func TestCloseEndsALongBackoff(t *testing.T) {
	// The back-off is random, and may end early by chance.
	for range 8 {
		runSimulated(t, func(t *testing.T, f *fixture) {
			uploader := f.startClient("uploader")
			f.startPair(f.startClient("downloader"), uploader).transferChunks(10)
			f.Update(func() { f.RefuseDial = func(string) bool { return true } })
			uploader.Disconnect(0)
			advanceTime(30 * time.Minute)
			f.Update(func() { f.RefuseDial = nil })
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			testutil.RequireNoError(t, uploader.Close(ctx))
			testutil.RequireEqual(t, "credited tokens", f.countCreditedTokens("uploader"), 10)
		})
	}
}
