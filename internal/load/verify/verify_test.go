package verify

import (
	"reflect"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/workload"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const deposit, price, credit, chainLength = 10_000, 100, 90, 20

// fixture is a pair whose payee has accepted 5 tokens and redeemed none.
type fixture struct {
	recorder     *measure.Recorder
	book         *Book
	payer, payee *Account
	terms        payword.Terms
	// payerBalance and payeeBalance are the ledger's final answers.
	payerBalance, payeeBalance protocol.Balance
}

func newFixture(behavior workload.Behavior) *fixture {
	f := &fixture{recorder: measure.NewRecorder(1)}
	f.book = NewBook(f.recorder, time.Hour)
	f.payer = f.book.AddAccount(payword.AccountID{1}, behavior, 0, payword.Allowance, deposit)
	f.payee = f.book.AddAccount(payword.AccountID{2}, behavior, 0, payword.Promo, deposit)
	f.terms = payword.Terms{
		Length: chainLength, Price: price, Fee: price - credit, Class: payword.Allowance,
		Payer: f.payer.ID(), Payee: payword.Handle{Account: f.payee.ID()},
	}
	f.book.RecordOpened(&f.terms)
	f.book.RecordPaymentSent(f.terms.Chain, 5)
	f.book.RecordPaymentAccepted(f.terms.Chain, 5)
	f.setLedger(0, false)
	return f
}

// setLedger sets the balances of a correct ledger that credited tokenCount tokens.
func (f *fixture) setLedger(tokenCount int64, isClosed bool) {
	f.payeeBalance = protocol.Balance{Promo: deposit, Cash: tokenCount * credit, Earned: tokenCount * credit}
	f.payerBalance = protocol.Balance{Allowance: deposit - chainLength*price, Escrow: chainLength * price}
	if isClosed {
		f.payerBalance = protocol.Balance{Allowance: deposit - tokenCount*price}
	}
}

func (f *fixture) redeem(isFinal bool, code protocol.Code, creditedCount uint16) {
	f.book.RecordRedemption(Redemption{Chain: f.terms.Chain, Index: 5, Final: isFinal, IsValid: true, Code: code, CreditedCount: creditedCount})
}

func (f *fixture) closeChain() {
	f.redeem(true, protocol.CodeOK, 5)
	f.setLedger(5, true)
}

// openUnusedChain closes the first chain and records a second, for which the ledger holds no escrow.
func (f *fixture) openUnusedChain() {
	f.closeChain()
	f.terms.Chain.Sequence = 1
	f.book.RecordOpened(&f.terms)
}

func (f *fixture) finish() *measure.Measurements {
	f.book.CheckFinalBalances(map[payword.AccountID]protocol.Balance{f.payer.ID(): f.payerBalance, f.payee.ID(): f.payeeBalance})
	return f.recorder.CopyMeasurements()
}

func TestViolations(t *testing.T) {
	type counts = map[measure.Counter]int64
	earlier, later := time.Now(), time.Now().Add(time.Hour)
	for _, testCase := range []struct {
		name     string
		history  func(*fixture)
		expected counts
	}{
		{"closed chain", (*fixture).closeChain, counts{}},
		{"open chain", func(f *fixture) { f.redeem(false, protocol.CodeOK, 5); f.setLedger(5, false) }, counts{}},
		{"token kept in the wallet", func(f *fixture) { f.redeem(false, protocol.CodeUnavailable, 0); f.payee.RecordExit(time.Now(), 1) }, counts{}},
		{"crash before the redemption", func(f *fixture) { f.payee.RecordCrash() }, counts{}},
		{"crash before the reply", func(f *fixture) { f.payee.RecordCrash(); f.setLedger(5, true) }, counts{}},
		{"retry of a final redemption", func(f *fixture) { f.redeem(true, protocol.CodeAlreadyFinal, 0); f.setLedger(5, true) }, counts{}},
		{"retry of a cancellation", func(f *fixture) {
			f.openUnusedChain()
			f.book.RecordRedemption(Redemption{Chain: f.terms.Chain, Final: true, Code: protocol.CodeAlreadyFinal})
		}, counts{}},
		{"payer submits a token of a closed chain", func(f *fixture) {
			f.closeChain()
			f.book.RecordRedemption(Redemption{Chain: f.terms.Chain, Index: 6, IsValid: true, FromPayer: true, Code: protocol.CodeAlreadyFinal})
		}, counts{}},
		{"crash during a cancellation", func(f *fixture) { f.openUnusedChain(); f.payer.RecordCrash() }, counts{}},
		{"cancellation by the gateway", func(f *fixture) {
			f.openUnusedChain()
			f.payer.RecordExit(time.Now(), 0)
			f.payee.RecordExit(time.Now(), 0)
		}, counts{}},
		{"read that overlaps a redemption", func(f *fixture) {
			f.closeChain()
			f.payee.RecordBalance(f.payeeBalance, earlier, false)
			f.payee.RecordBalance(protocol.Balance{}, earlier, true)
		}, counts{}},

		{"acknowledged credit is missing", func(f *fixture) { f.redeem(false, protocol.CodeOK, 5); f.setLedger(4, false) }, counts{measure.Lost: 1}},
		{"escrow is freed while the payee is present", func(f *fixture) { f.openUnusedChain(); f.payer.RecordExit(time.Now(), 0) }, counts{measure.Unbalanced: 1}},
		{"already_final without credit", func(f *fixture) { f.redeem(true, protocol.CodeAlreadyFinal, 0); f.setLedger(0, true) },
			counts{measure.Lost: 1, measure.Unbalanced: 1}},
		{"chain ID is issued again", func(f *fixture) { f.closeChain(); f.terms.Salt[0]++; f.book.RecordOpened(&f.terms) }, counts{measure.Lost: 1}},
		{"earnings fall in a later write", func(f *fixture) {
			f.closeChain()
			f.payee.RecordBalance(f.payeeBalance, earlier, false)
			f.payee.RecordBalance(protocol.Balance{}, later, false)
		}, counts{measure.Reversed: 1}},
		{"earnings fall by the end", func(f *fixture) {
			f.payee.RecordBalance(protocol.Balance{Earned: credit}, earlier, true)
			f.payee.RecordCrash()
		},
			counts{measure.Reversed: 1}},
		{"read misses an acknowledged write", func(f *fixture) {
			f.closeChain()
			f.payee.RecordBalance(f.payeeBalance, earlier, false)
			f.payee.RecordBalance(protocol.Balance{}, later, true)
		}, counts{measure.StaleReads: 1}},
		{"reply credits a replay", func(f *fixture) { f.redeem(false, protocol.CodeOK, 5); f.closeChain() }, counts{measure.DoubleCredited: 1}},
		{"balance holds an unrevealed token", func(f *fixture) { f.redeem(false, protocol.CodeOK, 5); f.setLedger(6, false) }, counts{measure.DoubleCredited: 1}},
		{"reply shows a negative balance", func(f *fixture) { f.closeChain(); f.payer.RecordBalance(protocol.Balance{Allowance: -1}, later, false) },
			counts{measure.Overdrafts: 1}},
		{"open chains exceed the deposit", func(f *fixture) {
			f.closeChain()
			f.terms.Chain.Sequence, f.terms.Length = 1, deposit/price
			f.book.RecordOpened(&f.terms)
		}, counts{measure.Overdrafts: 1, measure.Unbalanced: 1}},
		{"token leaves the wallet unanswered", func(f *fixture) { f.payee.RecordExit(time.Now(), 0) }, counts{measure.Dropped: 1}},
		{"honest token is refused", func(f *fixture) { f.redeem(false, protocol.CodeBadTag, 0) }, counts{measure.ValidRefused: 1}},
		{"token from an honest payer is refused", func(f *fixture) {
			f.payee.RecordCrash()
			f.book.RecordRedemption(Redemption{Chain: f.terms.Chain, Index: 5, IsValid: true, FromPayer: true, Code: protocol.CodeChainLost})
		}, counts{measure.ValidRefused: 1}},
		{"honest cancellation is refused", func(f *fixture) {
			f.payee.RecordCrash()
			f.book.RecordRedemption(Redemption{Chain: f.terms.Chain, Final: true, IsValid: true, Code: protocol.CodeChainLost})
		}, counts{measure.ValidRefused: 1}},
		{"open has an undefined code", func(f *fixture) {
			f.closeChain()
			for _, code := range []protocol.Code{249, 25, protocol.CodeEscrowLimit, protocol.CodeOverloaded} {
				f.payer.RecordRefusedOpen(code)
			}
		}, counts{measure.ValidRefused: 2}},
		{"unused chain is refunded unasked", (*fixture).openUnusedChain, counts{measure.Unbalanced: 1}},
		{"refund is doubled", func(f *fixture) { f.closeChain(); f.payerBalance.Allowance += 15 * price }, counts{measure.Unbalanced: 1}},
		{"closed chain is never settled", func(f *fixture) { f.redeem(true, protocol.CodeOK, 5); f.setLedger(5, false) }, counts{measure.Unbalanced: 1}},
		{"spend is not debited", func(f *fixture) {
			f.closeChain()
			f.payee.RecordSpend(1, true)
			f.payeeBalance.Cash--
			f.payeeBalance.Promo++
		},
			counts{measure.Unbalanced: 1}},
		{"promo becomes cash", func(f *fixture) { f.closeChain(); f.payeeBalance.Cash++; f.payeeBalance.Promo-- }, counts{measure.Unbalanced: 1}},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			f := newFixture(workload.Honest)
			testCase.history(f)
			measurements, found := f.finish(), counts{}
			for _, violation := range measure.Violations {
				if count := measurements.SetUp.Counters[violation]; count > 0 {
					found[violation] = count
				}
			}
			if !reflect.DeepEqual(found, testCase.expected) {
				t.Errorf("violations are %v, expected %v: %q", found, testCase.expected, measurements.ViolationExamples)
			}
		})
	}
}

func TestUnearnedCreditIsTheCheatersGain(t *testing.T) {
	f := newFixture(workload.PhantomUpload)
	f.redeem(false, protocol.CodeOK, 5)
	f.setLedger(8, false)
	measurements := f.finish()
	if unearned, gain := measurements.SetUp.Counters[measure.UnearnedCredit], measurements.Cheaters[workload.PhantomUpload].Gain; unearned != 3*credit || gain != unearned {
		t.Errorf("unearned credit is %d and gain %d, expected %d", unearned, gain, 3*credit)
	}
}

func TestRingGainCountsPromoThatBecameCash(t *testing.T) {
	f := newFixture(workload.Ring)
	f.closeChain()
	f.payeeBalance.Cash, f.payeeBalance.Promo = f.payeeBalance.Cash+deposit, 0
	// The ring paid for one deposit, and holds the other and its earnings as cash.
	if gain := f.finish().MaxRingGain; gain == nil || *gain != 5*credit {
		t.Errorf("ring gain is %v, expected %d", gain, 5*credit)
	}
}

func TestRingGainCountsAnUnansweredSpendOnlyIfItTookEffect(t *testing.T) {
	for _, spentAmount := range []int64{0, 2 * credit} {
		f := newFixture(workload.Ring)
		f.closeChain()
		f.payee.RecordSpend(deposit, false)
		f.payeeBalance.Cash -= spentAmount
		if gain := f.finish().MaxRingGain; gain == nil || *gain != 5*credit-deposit {
			t.Errorf("with %d spent, ring gain is %v, expected %d", spentAmount, gain, 5*credit-deposit)
		}
	}
}

func TestUnredeemedAgeCountsEachTokenOfConnectedUploadersOnce(t *testing.T) {
	for outage, expected := range map[time.Duration]int64{-time.Hour: 5, time.Hour: 0} {
		f := newFixture(workload.Honest)
		f.payee.RecordOutage(time.Now().Add(outage))
		f.book.RecordRedemption(Redemption{Chain: f.terms.Chain, Index: 2, CreditedCount: 2})
		f.redeem(false, protocol.CodeOK, 3)
		f.redeem(true, protocol.CodeOK, 0)
		if count := f.recorder.CopyMeasurements().SetUp.Histograms[measure.UnredeemedAge].CountSamples(); count != expected {
			t.Errorf("with an outage until %v from now, %d ages were recorded, expected %d", outage, count, expected)
		}
	}
}
