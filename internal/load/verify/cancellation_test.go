package verify

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/workload"
	"github.com/novellastream/chunkpay/payword"
)

func TestUnseenRefundNeedsTheExitsOfTheChainsOwnSessions(t *testing.T) {
	exitPayer := func(f *fixture) { f.payer.RecordExit(time.Now(), 0) }
	exitPayee := func(f *fixture) { f.payee.RecordExit(time.Now(), 0) }
	openUnused := func(f *fixture) { f.terms.Chain.Sequence = 1; f.book.RecordOpened(&f.terms) }
	waitPastCancellation := func(*fixture) { time.Sleep(maxCancellationDelay) }
	useNewHandle := func(f *fixture) {
		f.terms.Chain.Sequence, f.terms.Payee.Nonce = 2, payword.Nonce{1}
		f.book.RecordOpened(&f.terms)
		f.book.RecordPaymentSent(f.terms.Chain, 5)
		f.book.RecordPaymentAccepted(f.terms.Chain, 5)
		f.closeChain()
		f.setLedger(10, true)
	}
	for name, testCase := range map[string]struct {
		steps                  []func(*fixture)
		expectedViolationCount int64
	}{
		"payee leaves first":              {[]func(*fixture){openUnused, exitPayee, waitPastCancellation, exitPayer}, 0},
		"payer leaves first":              {[]func(*fixture){openUnused, exitPayer, exitPayee}, 0},
		"open under a retired handle":     {[]func(*fixture){exitPayee, openUnused, exitPayer}, 0},
		"both have returned":              {[]func(*fixture){exitPayer, exitPayee, openUnused}, 1},
		"handle of the returned payee":    {[]func(*fixture){exitPayee, useNewHandle, openUnused, exitPayer}, 1},
		"payee leaves after the one try":  {[]func(*fixture){openUnused, exitPayer, waitPastCancellation, exitPayee}, 1},
		"payer's later session ends late": {[]func(*fixture){openUnused, exitPayer, waitPastCancellation, exitPayee, exitPayer}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(workload.Honest)
				f.closeChain()
				for _, step := range testCase.steps {
					time.Sleep(time.Second)
					step(f)
				}
				testutil.RequireEqual(t, "violations", f.finish().SetUp.Counters[measure.Unbalanced], testCase.expectedViolationCount)
			})
		})
	}
}
