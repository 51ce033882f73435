package ledger

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
)

// The oracle does not move chains, so this checks what holds wherever their tokens count.
func TestSeededLongTimelinesKeepTheirRangesAndTakeEachDepositOnce(t *testing.T) {
	classSets := [][]payword.Class{{payword.Cash}, {payword.Allowance}, disputableClasses}
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			f, random := newOracleFixture(t), rand.New(rand.NewPCG(seed, 0))
			for index := range 15 {
				a := newHistoryAccount(f)
				before := f.shards[0].totals
				for count := 3 + random.IntN(12); count > 0 || len(a.chains) == 0; count-- {
					a.sendCommand(a.drawCommand(random, classSets[index%len(classSets)]))
				}
				for range maxTimelineLength - random.IntN(6) {
					a.fundAccount(a.account, payword.Promo, 1)
				}
				restoreShard(t, f.shards[0], encodeSnapshot(t, f.shards[0].Snapshot()))
				for _, chain := range a.chains {
					tokenCount := min(uint16(random.IntN(3)), chain.terms.Length)
					a.redeemChain(chain.terms, tokenCount, true)
					a.trace = append(a.trace, fmt.Sprint("settle step ", chain.stepIndex, " with ", tokenCount))
				}
				var taken int64
				for stepIndex, reclaim := range a.reclaims {
					result, limits := a.applyOperation(reclaim), a.ranges[stepIndex]
					amount := max(result.Amount, -result.Amount)
					if taken += amount; amount < limits[0] || amount > limits[1] {
						t.Fatalf("%q: step %d has taken %d, expected %d to %d", a.trace, stepIndex, amount, limits[0], limits[1])
					}
				}
				for _, command := range a.listChargebacks() {
					taken += a.applyOperation(&op.ChargeBack{Account: a.account, Reference: a.references[int(command.amount)]}).Amount
				}
				after := f.shards[0].totals
				// The source of each earning has received a deposit of that amount.
				credited := after.Deposited.Sum() + after.AdjustedUp.Sum() - after.Deposited.Promo - a.getBalance(a.account).Earned -
					(before.Deposited.Sum() + before.AdjustedUp.Sum() - before.Deposited.Promo)
				if taken > credited {
					t.Fatalf("%q: corrections and chargebacks took %d, expected at most %d", a.trace, taken, credited)
				}
			}
			f.expectBalanced()
		})
	}
}
