package ledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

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
					if funds := a.shards[0].findLaterFunds(&accountRow{key: a.account}, class); funds != nil {
						expectEqual(t, "tagged escrow", funds.escrow, 0)
					}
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
