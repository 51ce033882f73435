package ledger

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/codec"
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
				for count := 3 + random.IntN(12); count > 0 || len(a.chains) == 0; count-- {
					a.sendCommand(a.drawCommand(random, classSets[index%len(classSets)]))
				}
				if index%2 == 0 {
					for range maxTimelineLength - random.IntN(6) {
						a.fundAccount(a.account, payword.Promo, 1)
					}
				} else {
					a.exceedReplayLimit(drawElement(random, disputableClasses), 39+random.IntN(10))
				}
				restoreShard(t, f.shards[0], encodeSnapshot(t, f.shards[0].Snapshot()))
				for _, chain := range a.chains {
					tokenCount := min(uint16(random.IntN(3)), chain.terms.Length)
					a.redeemChain(chain.terms, tokenCount, true)
					a.trace = append(a.trace, fmt.Sprint("settle step ", chain.stepIndex, " with ", tokenCount))
				}
				a.chargeBackAllDeposits()
			}
			f.expectBalanced()
		})
	}
}

// chargeBackAllDeposits checks each earlier result against its range, and that each deposit is
// taken once or reported as a chargeback's shortfall. No chain may be open.
func (a *historyAccount) chargeBackAllDeposits() {
	var taken, shortfall int64
	sendReclaim := func(operation op.Operation) int64 {
		var reclaim op.Reclaim
		result := a.applyOperation(operation)
		expectEqual(a.t, "error of the record", codec.Decode(result.Record, &reclaim), nil)
		if _, isChargeback := operation.(*op.ChargeBack); isChargeback {
			shortfall += reclaim.Shortfall
		}
		return max(result.Amount, -result.Amount)
	}
	for stepIndex, operation := range a.reclaims {
		amount, limits := sendReclaim(operation), a.ranges[stepIndex]
		if taken += amount; amount < limits[0] || amount > limits[1] {
			a.t.Fatalf("%q: step %d has taken %d, expected %d to %d", a.trace, stepIndex, amount, limits[0], limits[1])
		}
	}
	for _, command := range a.listChargebacks() {
		taken += sendReclaim(&op.ChargeBack{Account: a.account, Reference: a.references[int(command.amount)]})
	}
	disputable := a.credited
	for _, step := range a.steps {
		if step.name == "adjust" {
			disputable -= max(0, step.amount)
		}
	}
	if taken > a.credited || taken+shortfall < disputable {
		a.t.Fatalf("%q: corrections and chargebacks took %d with a shortfall of %d, expected %d to %d", a.trace, taken, shortfall, disputable, a.credited)
	}
}

// exceedReplayLimit adds count deposits of class and their chargebacks. 45 of them reach maxReplayedRecordCount.
func (a *historyAccount) exceedReplayLimit(class payword.Class, count int) {
	for range count {
		reference := a.makeReference()
		a.credited += a.applyOperation(&op.Deposit{Account: a.account, Reference: reference, Amount: 1, Class: class, Disputable: true}).Amount
		// The index is that of no step.
		index := -1 - len(a.reclaims)
		a.reclaims[index] = &op.ChargeBack{Account: a.account, Reference: reference}
		var reclaim op.Reclaim
		result := a.applyOperation(a.reclaims[index])
		expectEqual(a.t, "error of the record", codec.Decode(result.Record, &reclaim), nil)
		a.ranges[index] = [2]int64{result.Amount, result.Amount + reclaim.Pending}
	}
}
