package ledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func TestWaitingCorrectionTakesNoLaterDeposit(t *testing.T) {
	for _, class := range Classes {
		for tokenCount := range uint16(3) {
			for _, laterChain := range []string{"none", "settles first", "settles last"} {
				t.Run(fmt.Sprint(class, "/", tokenCount, "/", laterChain), func(t *testing.T) {
					a := newOracleAccount(newOracleFixture(t), 0)
					a.fundAccount(a.account, class, 100)
					earlier := a.escrowAmount(50, 2)
					correction := &op.Adjust{Account: a.account, Reference: a.makeReference(), Class: class, Amount: -100}
					a.applyOperation(correction)
					a.fundAccount(a.account, class, 500)
					var later payword.Terms
					var expected protocol.Balance
					if *selectClass(&expected, class) = 500; laterChain != "none" {
						later = a.escrowAmount(200, 2)
						*selectClass(&expected, class) -= 200
					}
					if restoreShard(t, a.shards[0], encodeSnapshot(t, a.shards[0].Snapshot())); laterChain == "settles first" {
						a.redeemChain(later, 1, true)
					}
					a.expectReclaim(correction, 0, op.Reclaim{Pending: 100})
					a.redeemChain(earlier, tokenCount, true)
					used := 50 * int64(tokenCount)
					if a.expectReclaim(correction, used-100, op.Reclaim{Shortfall: used}); laterChain == "settles last" {
						a.redeemChain(later, 1, true)
					}
					expectEqual(t, "balance", a.getBalance(a.account), expected)
					expectEqual(t, "timeline count", len(a.shards[0].timelines), 0)
				})
			}
		}
	}
}

func TestSecondCorrectionAwaitsTheChainOfALaterDeposit(t *testing.T) {
	for _, class := range Classes {
		a := newOracleAccount(newOracleFixture(t), 0)
		var chains []payword.Terms
		for range 2 {
			a.fundAccount(a.account, class, 100)
			chains = append(chains, a.escrowAmount(100, 1))
			a.expectReclaim(&op.Adjust{Account: a.account, Reference: a.makeReference(), Class: class, Amount: -100}, 0, op.Reclaim{Pending: 100})
		}
		a.redeemChain(chains[1], 0, true)
		a.redeemChain(chains[0], 0, true)
		expectEqual(t, fmt.Sprint("balance of ", class), a.getBalance(a.account), protocol.Balance{})
	}
}

// Once every deposit is charged back, an account has its earnings less its use, however its chains overlapped the billing operations.
func TestChargebacksOfAllDepositsLeaveEarningsLessUse(t *testing.T) {
	runOracleSeeds(t, func(random *rand.Rand, account *oracleAccount) {
		var chains []payword.Terms
		var trace []string
		expected, classes := account.initialEarnings, disputableClasses[random.IntN(2):]
		classes = classes[:1+random.IntN(len(classes))]
		settleChain := func() {
			index, tokenCount := random.IntN(len(chains)), random.IntN(3)
			account.redeemChain(chains[index], uint16(tokenCount), true)
			expected -= int64(tokenCount) * int64(chains[index].Price)
			trace = append(trace, fmt.Sprintf("settle %d*%d", tokenCount, chains[index].Price))
			chains = slices.Delete(chains, index, index+1)
		}
		sendStep := func(step billingStep) {
			account.sendStep(step)
			trace = append(trace, fmt.Sprint(step, account.getBalance(account.account)))
		}
		for range 3 + random.IntN(20) {
			class := classes[random.IntN(len(classes))]
			if usable := account.computeUsable(class); usable > 1 && random.IntN(2) == 0 {
				price := usable / 2
				chains = append(chains, account.escrowAmount(price-random.Int64N(2)*random.Int64N(price), 2))
				trace = append(trace, fmt.Sprint("open 2*", chains[len(chains)-1].Price))
			} else if len(chains) > 0 && random.IntN(4) == 0 {
				settleChain()
			} else if step := account.drawStep(random, class); step.name != "use" && (step.name != "adjust" || step.amount < 0) {
				sendStep(step)
			}
		}
		for _, chargeback := range listChargebacks(account.steps) {
			if sendStep(chargeback); len(chains) > 0 && random.IntN(2) == 0 {
				settleChain()
			}
		}
		for len(chains) > 0 {
			settleChain()
		}
		if total := computeTotal(account.getBalance(account.account)); total != expected {
			t.Errorf("%q with earnings of %d left %d, expected %d", trace, account.initialEarnings, total, expected)
		}
	})
}

func TestGiftAfterAWaitingCorrectionStillExpires(t *testing.T) {
	a := newOracleAccount(newOracleFixture(t), 0)
	a.fundAccount(a.account, payword.Promo, 100)
	terms := a.escrowAmount(50, 2)
	a.adjustDeposits(payword.Promo, -100)
	a.applyOperation(&op.DepositExpiring{Account: a.account, Reference: a.makeReference(), Amount: 100, ExpiresAt: a.now.Unix() + 1})
	a.redeemChain(terms, 1, true)
	expectEqual(t, "promo before the expiry", a.getBalance(a.account).Promo, 100)
	a.now = a.now.Add(time.Second)
	a.expirePromo()
	expectEqual(t, "promo after the expiry", a.getBalance(a.account).Promo, 0)
}

func TestCorrectionTakesADepositThatRepaidDebtForEscrowedEarnings(t *testing.T) {
	a := newOracleAccount(newOracleFixture(t), 100)
	for _, step := range []billingStep{{"deposit", payword.Cash, 100}, {"use", payword.Cash, 100}, {"deposit", payword.Cash, 50}} {
		a.sendStep(step)
	}
	terms := a.escrowAmount(150, 1)
	for _, step := range []billingStep{{"adjust", payword.Cash, -50}, {"chargeback", payword.Cash, 0}, {"deposit", payword.Cash, 100}} {
		a.sendStep(step)
	}
	a.redeemChain(terms, 0, true)
	a.sendStep(billingStep{"adjust", payword.Cash, -100})
	expectEqual(t, "total", computeTotal(a.getBalance(a.account)), computeTotal(a.computeBalance()))
}

func TestCorrectionTakesNoRefundOfEarningsAfterALaterDeposit(t *testing.T) {
	a := newOracleAccount(newOracleFixture(t), 100)
	a.fundAccount(a.account, payword.Cash, 100)
	terms := a.escrowAmount(100, 2)
	a.adjustDeposits(payword.Cash, -100)
	a.fundAccount(a.account, payword.Cash, 500)
	a.redeemChain(terms, 1, true)
	testutil.RequireNoError(t, compareTotal(a, 600))
}

func TestFirstOfTwoWaitingCorrectionsTakesNoRefundOfALaterChain(t *testing.T) {
	a := newOracleAccount(newOracleFixture(t), 0)
	a.fundAccount(a.account, payword.Cash, 100)
	used := a.escrowAmount(100, 1)
	a.adjustDeposits(payword.Cash, -100)
	a.fundAccount(a.account, payword.Cash, 500)
	refunded := a.escrowAmount(500, 1)
	a.adjustDeposits(payword.Cash, -400)
	a.redeemChain(refunded, 0, true)
	a.redeemChain(used, 1, true)
	testutil.RequireNoError(t, compareTotal(a, 100))
}

func TestSecondExpiryLetsNoExpiredPromoPayForALaterChain(t *testing.T) {
	a := newOracleAccount(newOracleFixture(t), 0)
	a.fundAccount(a.account, payword.Promo, 10_000)
	var chains []payword.Terms
	for _, amount := range []int64{400, 1} {
		a.applyOperation(&op.DepositExpiring{Account: a.account, Reference: a.makeReference(), Amount: amount, ExpiresAt: a.now.Unix() + 2})
		chains, a.now = append(chains, a.escrowAmount(400, 1)), a.now.Add(2*time.Second)
		a.expirePromo()
	}
	a.redeemChain(chains[1], 1, true)
	a.redeemChain(chains[0], 0, true)
	testutil.RequireNoError(t, compareTotal(a, 9601))
}

func TestChargebackOfAllowanceExchangesNoLaterTopUpForCashInEscrow(t *testing.T) {
	a := newOracleAccount(newOracleFixture(t), 0)
	chargeback := a.depositDisputable(payword.Allowance, 100)
	a.sendStep(billingStep{"use", payword.Allowance, 100})
	a.fundAccount(a.account, payword.Cash, 100)
	terms := a.escrowAmount(100, 1)
	a.applyOperation(chargeback)
	a.fundAccount(a.account, payword.Allowance, 100)
	a.redeemChain(terms, 0, true)
	expectEqual(t, "balance", a.getBalance(a.account), protocol.Balance{Allowance: 100})
}

func TestChargebackOfACorrectedDepositLeavesNoDebtWithOpenChains(t *testing.T) {
	a := newOracleAccount(newOracleFixture(t), 0)
	a.fundAccount(a.account, payword.Cash, 100)
	chargeback := a.depositDisputable(payword.Cash, 100)
	terms := a.escrowAmount(100, 1)
	a.redeemChain(terms, 1, false)
	a.adjustDeposits(payword.Cash, -100)
	a.applyOperation(chargeback)
	a.redeemChain(terms, 1, true)
	testutil.RequireNoError(t, compareTotal(a, 0))
}

func TestTokensFromBeforeAGiftDoNotUseIt(t *testing.T) {
	a := newOracleAccount(newOracleFixture(t), 0)
	a.fundAccount(a.account, payword.Promo, 100)
	terms := a.escrowAmount(100, 1)
	a.redeemChain(terms, 1, false)
	a.applyOperation(&op.DepositExpiring{Account: a.account, Reference: a.makeReference(), Amount: 100, ExpiresAt: a.now.Unix() + 2})
	a.redeemChain(terms, 1, true)
	a.now = a.now.Add(2 * time.Second)
	a.expirePromo()
	testutil.RequireNoError(t, compareTotal(a, 0))
}

// The steps beyond the limit make the first ones final, in the account's favour.
func TestTimelineStaysWithinItsLimit(t *testing.T) {
	a := newOracleAccount(newOracleFixture(t), 0)
	chargeback := a.depositDisputable(payword.Allowance, 100)
	allowanceChain := a.escrowAmount(100, 1)
	a.fundAccount(a.account, payword.Promo, 100)
	promoChain := a.escrowAmount(100, 1)
	correction := &op.Adjust{Account: a.account, Reference: a.makeReference(), Class: payword.Promo, Amount: -100}
	a.expectReclaim(correction, 0, op.Reclaim{Pending: 100})
	a.expectReclaim(chargeback, 0, op.Reclaim{Pending: 100})
	for range 2 * maxTimelineLength {
		a.fundAccount(a.account, payword.Cash, 1)
	}
	expectEqual(t, "step count", len(a.shards[0].timelines[a.account].steps), maxTimelineLength+1)
	restoreShard(t, a.shards[0], encodeSnapshot(t, a.shards[0].Snapshot()))
	a.expectReclaim(correction, 0, op.Reclaim{Shortfall: 100})
	a.expectReclaim(chargeback, 0, op.Reclaim{Pending: 100})
	a.redeemChain(promoChain, 0, true)
	a.redeemChain(allowanceChain, 0, true)
	a.expectReclaim(chargeback, 100, op.Reclaim{})
	expectEqual(t, "balance", a.getBalance(a.account), protocol.Balance{Promo: 100, Cash: 2 * maxTimelineLength})
	expectEqual(t, "timeline count", len(a.shards[0].timelines), 0)
	a.expectBalanced()
}

func TestCashThatACorrectionOrAChargebackWillTakeCannotBeSpent(t *testing.T) {
	for tokenCount, expected := range []op.Reclaim{{}, {Shortfall: 100}} {
		a := newOracleAccount(newOracleFixture(t), 0)
		chargeback, terms := a.depositDisputable(payword.Allowance, 100), a.escrowAmount(100, 1)
		a.fundAccount(a.account, payword.Cash, 100)
		a.applyOperation(chargeback)
		correction := &op.Adjust{Account: a.account, Reference: a.makeReference(), Class: payword.Cash, Amount: -100}
		a.expectReclaim(correction, 0, op.Reclaim{Pending: 100})
		expectEqual(t, "code of a spend", a.spendCash(protocol.PurposeQuality, 100).Code, protocol.CodeInsufficientFunds)
		expectEqual(t, "code of an open", a.applyOpen(a.buildOpen(payee, 1)).Grants[0].Code, protocol.CodeEscrowLimit)
		a.redeemChain(terms, uint16(tokenCount), true)
		a.expectReclaim(correction, expected.Shortfall-100, expected)
		expectEqual(t, "balance", a.getBalance(a.account), protocol.Balance{})
	}
}

func compareTotal(a *oracleAccount, expected int64) error {
	if balance := a.getBalance(a.account); computeTotal(balance)+balance.Promo != expected {
		return fmt.Errorf("balance is %+v, expected a total of %d", balance, expected)
	}
	return nil
}

func TestTopUpThatCountedUsedEscrowIsPaidForAfterTwoChargebacks(t *testing.T) {
	a := newOracleAccount(newOracleFixture(t), 0)
	first, second := a.depositDisputable(payword.Allowance, 80), a.depositDisputable(payword.Allowance, 110)
	terms := a.escrowAmount(110, 1)
	a.applyOperation(second)
	a.fundAccount(a.account, payword.Allowance, 50)
	a.redeemChain(terms, 1, true)
	a.applyOperation(first)
	expectEqual(t, "balance", a.getBalance(a.account), protocol.Balance{Debt: 60})
}

func TestTopUpPaysForTheTokensThatItCountedAndNotForLaterOnes(t *testing.T) {
	a := newOracleAccount(newOracleFixture(t), 0)
	chargeback, terms := a.depositDisputable(payword.Allowance, 100), a.escrowAmount(25, 4)
	a.adjustDeposits(payword.Allowance, 40)
	a.redeemChain(a.escrowAmount(40, 1), 1, true)
	a.fundAccount(a.account, payword.Allowance, 90)
	a.redeemChain(terms, 1, true)
	a.applyOperation(chargeback)
	expectEqual(t, "balance", a.getBalance(a.account), protocol.Balance{Allowance: 65})
}

func TestExpiriesBeyondTheLimitOfATimelineLeaveItsChainFunded(t *testing.T) {
	const giftCount = 3 * maxTimelineLength
	a := newOracleAccount(newOracleFixture(t), 0)
	for range giftCount {
		a.applyOperation(&op.DepositExpiring{Account: a.account, Reference: a.makeReference(), Amount: 10, ExpiresAt: a.now.Unix() + 1})
	}
	terms := a.escrowAmount(25, 1)
	a.now = a.now.Add(time.Second)
	a.expirePromo()
	expectEqual(t, "balance", a.getBalance(a.account), protocol.Balance{Escrow: 25})
	a.redeemChain(terms, 1, true)
	expectEqual(t, "expired promo", a.expectBalanced().Totals.PromoExpired, 10*giftCount-25)
	expectEqual(t, "timeline count", len(a.shards[0].timelines), 0)
}
