package ledger

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// historyAccount sends commands to a new account of a ledger, and records its history for evaluateHistory.
// A command is a billingStep with a name of historyStep, or an open, a settle or a spend.
type historyAccount struct {
	*device
	payee payword.AccountID
	start time.Time
	steps []historyStep
	found map[int]int64
	// reclaims has the corrections and chargebacks by the index of their steps, and ranges the amounts that their results have left possible.
	reclaims   map[int]op.Operation
	ranges     map[int][2]int64
	references map[int]Reference
	chains     []historyChain
	trace      []string
	// credited sums what the commands deposit and adjust have added.
	credited int64
}

type historyChain struct {
	terms     payword.Terms
	stepIndex int
}

func newHistoryAccount(f *fixture) *historyAccount {
	return &historyAccount{
		device: f.startDevice(payword.AccountID(f.makeReference())), payee: payee, start: f.now,
		found: map[int]int64{}, reclaims: map[int]op.Operation{}, ranges: map[int][2]int64{}, references: map[int]Reference{},
	}
}

func (a *historyAccount) evaluate() *fullOracle {
	return evaluateHistory(a.steps, a.found, len(a.steps))
}

// computeExpiry makes the gifts expire in the order of their steps.
func (a *historyAccount) computeExpiry(stepIndex int) int64 {
	return a.start.Unix() + 1 + int64(stepIndex)
}

// sendCommand reports whether command was possible. An open has two tokens at the price amount. A settle has
// the position of an open chain, modulo their number, in the tens of amount, and the token count in its units.
func (a *historyAccount) sendCommand(command billingStep) bool {
	index, reference, step := len(a.steps), a.makeReference(), historyStep{billingStep: command}
	if command.name == "lower" || command.name == "deposit" && command.class == payword.Allowance {
		a.found[index] = a.evaluate().readAllowance()
	}
	switch a.references[index] = reference; command.name {
	case "deposit":
		a.credited += a.applyOperation(&op.Deposit{Account: a.account, Reference: reference, Amount: command.amount, Class: command.class, Disputable: command.class != payword.Promo}).Amount
	case "gift":
		a.applyOperation(&op.DepositExpiring{Account: a.account, Reference: reference, Amount: command.amount, ExpiresAt: a.computeExpiry(index)})
	case "adjust":
		if adjust := (&op.Adjust{Account: a.account, Reference: reference, Amount: command.amount, Class: command.class}); command.amount < 0 {
			a.reclaims[index] = adjust
		} else {
			a.credited += a.applyOperation(adjust).Amount
		}
	case "lower":
		a.reclaims[index] = &op.LowerAllowance{Account: a.account, Reference: reference, Level: command.amount}
	case "chargeback":
		a.reclaims[index] = &op.ChargeBack{Account: a.account, Reference: a.references[int(command.amount)]}
	case "date", "expire":
		return a.advanceDate(command.name == "expire")
	case "earn":
		source := a.startDevice(payword.AccountID(a.makeReference()))
		a.fundAccount(source.account, command.class, command.amount)
		a.tariff.Price, a.tariff.Fee = uint32(command.amount), 0
		a.redeemChain(source.openChain(a.account, 1), 1, true)
	case "invoice":
		step.amount = a.applyOperation(&op.PayInvoice{Account: a.account, Reference: reference, Amount: command.amount}).Amount
	case "spend":
		if a.tariff.QualityPrice = 1; a.spendCash(protocol.PurposeQuality, command.amount).Code != protocol.CodeOK {
			return false
		}
		step.name = "use"
	case "open":
		a.tariff.Price, a.tariff.Fee = uint32(command.amount), 0
		result := a.applyOpen(a.buildOpen(a.payee, 2))
		if result.Grants[0].Code != protocol.CodeOK {
			return false
		}
		a.chains = append(a.chains, historyChain{buildTerms(a.account, a.payee, result.Tariff, result.Grants[0]), index})
		step = historyStep{billingStep{"use", result.Grants[0].Class, 0}, math.MaxInt}
	case "settle":
		if len(a.chains) == 0 {
			return false
		}
		a.settleChain(int(command.amount/10)%len(a.chains), uint16(command.amount%10))
		return true
	}
	a.steps = append(a.steps, step)
	a.checkResults(step)
	return true
}

// advanceDate moves the clock to the date of the next gift, or expires the gifts that are past theirs.
func (a *historyAccount) advanceDate(expires bool) bool {
	undated, stepCount := listOpenGifts(a.steps, "date"), len(a.steps)
	if expires {
		a.expirePromo()
		for _, index := range listOpenGifts(a.steps, "expire") {
			if !slices.Contains(undated, index) {
				a.steps = append(a.steps, historyStep{billingStep: billingStep{"expire", payword.Promo, int64(index)}})
			}
		}
	} else if len(undated) > 0 {
		a.now = time.Unix(a.computeExpiry(undated[0]), 0)
		a.steps = append(a.steps, historyStep{billingStep: billingStep{"date", payword.Promo, int64(undated[0])}})
	}
	a.checkResults(a.steps[stepCount:])
	return len(a.steps) > stepCount
}

func (a *historyAccount) settleChain(position int, tokenCount uint16) {
	chain := a.chains[position]
	tokenCount, a.chains = min(tokenCount, chain.terms.Length), slices.Delete(a.chains, position, position+1)
	a.redeemChain(chain.terms, tokenCount, true)
	step := &a.steps[chain.stepIndex]
	step.amount, step.settledAt = int64(tokenCount)*int64(chain.terms.Price), len(a.steps)
	a.checkResults(fmt.Sprint("settle step ", chain.stepIndex, " with ", step.amount))
}

// checkResults sends or repeats each correction and chargeback, and narrows its range. Without open chains, all must equal the oracle.
func (a *historyAccount) checkResults(description any) {
	for index, reclaim := range a.reclaims {
		if limits, isSent := a.ranges[index]; isSent && limits[0] == limits[1] && len(a.chains) > 0 {
			continue
		}
		a.narrowRange(index, a.applyOperation(reclaim))
	}
	balance := a.getBalance(a.account)
	if a.trace, balance.Earned = append(a.trace, fmt.Sprint(description, balance)), 0; len(a.chains) > 0 {
		return
	}
	expected := a.evaluate()
	if balance != expected.computeFullBalance() {
		a.t.Fatalf("%q left %+v, expected %+v", a.trace, balance, expected.computeFullBalance())
	}
	for index, limits := range a.ranges {
		if taken := expected.taken[index]; limits != [2]int64{taken, taken} {
			a.t.Fatalf("%q: the results of step %d allow %d to %d, expected %d", a.trace, index, limits[0], limits[1], taken)
		}
	}
}

func (a *historyAccount) narrowRange(index int, result Result) {
	var reclaim op.Reclaim
	expectEqual(a.t, "error of the record", codec.Decode(result.Record, &reclaim), nil)
	step, taken := a.steps[index], max(result.Amount, -result.Amount)
	requested := map[string]int64{"adjust": -step.amount, "lower": max(0, a.found[index]-step.amount), "chargeback": taken + reclaim.Pending}[step.name]
	if taken+reclaim.Pending+reclaim.Shortfall != requested || len(a.chains) == 0 && reclaim.Pending != 0 {
		a.t.Fatalf("%q: step %d has taken %d with %+v, expected a sum of %d", a.trace, index, taken, reclaim, requested)
	}
	limits, isSent := a.ranges[index]
	if !isSent {
		limits[1] = math.MaxInt64
	}
	a.ranges[index] = [2]int64{max(limits[0], taken), min(limits[1], taken+reclaim.Pending)}
}

// probeDeposits checks, without open chains, what is hidden in the balance: the gifts, the billing history, and the deposits.
func (a *historyAccount) probeDeposits() {
	expectEqual(a.t, "open chain count", len(a.chains), 0)
	for a.advanceDate(false) {
	}
	a.advanceDate(true)
	if chargebacks := a.listChargebacks(); len(chargebacks) > 0 {
		a.sendCommand(chargebacks[0])
	}
	a.sendCommand(billingStep{"adjust", payword.Cash, -1e6})
	a.sendCommand(billingStep{"adjust", payword.Promo, -1e6})
	expectEqual(a.t, "timeline count", len(a.shards[0].timelines), 0)
}

func (a *historyAccount) listChargebacks() []billingStep {
	steps := make([]billingStep, len(a.steps))
	for index, step := range a.steps {
		if step.class != payword.Promo {
			steps[index] = step.billingStep
		}
	}
	return listChargebacks(steps)
}

func (a *historyAccount) drawCommand(random *rand.Rand, classes []payword.Class) billingStep {
	class, amount, chargebacks := classes[random.IntN(len(classes))], 10*(1+random.Int64N(12)), a.listChargebacks()
	switch percentile := random.IntN(100); {
	case percentile < 25:
		return billingStep{"open", 0, amount / 2}
	case percentile < 38:
		return billingStep{"settle", 0, 10*random.Int64N(60) + random.Int64N(3)}
	case percentile < 50 && class == payword.Promo:
		return billingStep{[]string{"date", "expire"}[random.IntN(2)], class, 0}
	case percentile < 50 && len(chargebacks) > 0:
		return chargebacks[random.IntN(len(chargebacks))]
	case percentile < 64 && class == payword.Promo:
		return billingStep{"gift", class, amount}
	case percentile < 70:
		return billingStep{"deposit", class, amount}
	case percentile < 73:
		return billingStep{"adjust", class, amount}
	case percentile < 84:
		return billingStep{"adjust", class, -amount}
	case class == payword.Allowance:
		return billingStep{[]string{"lower", "deposit"}[random.IntN(2)], class, amount}
	case percentile < 93 || class == payword.Promo:
		return billingStep{"earn", class, amount}
	}
	return billingStep{[]string{"spend", "invoice"}[random.IntN(2)], class, amount}
}

func TestSeededHistoriesWithOpenChainsMatchTheOracle(t *testing.T) {
	classSets := [][]payword.Class{{payword.Cash}, {payword.Allowance}, {payword.Promo}, disputableClasses, disputableClasses, Classes[:]}
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			f, random, balances := newOracleFixture(t), rand.New(rand.NewPCG(seed, 0)), map[payword.AccountID]*protocol.Balance{}
			applyEvent := func(event *Event) {
				if balance := balances[event.Account]; balance != nil {
					event.ApplyTo(balance)
				}
			}
			f.shards[0].SetObservers(applyEvent, applyEvent)
			for index := range 120 {
				a, classes := newHistoryAccount(f), classSets[index%len(classSets)]
				balances[a.account] = new(protocol.Balance)
				for range 4 + random.IntN(36) {
					a.sendCommand(a.drawCommand(random, classes))
					expectEqual(t, "balance of the events", *balances[a.account], a.getBalance(a.account))
				}
				if index%20 == 0 {
					restoreShard(t, f.shards[0], encodeSnapshot(t, f.shards[0].Snapshot()))
					f.expectBalanced()
				}
				for len(a.chains) > 0 {
					a.settleChain(random.IntN(len(a.chains)), uint16(random.IntN(3)))
				}
				a.probeDeposits()
			}
		})
	}
}

var historyLength = flag.Int("history-length", 5, "number of commands in the exhaustive histories with open chains")

// Each history is a deposit and further commands, after which the open chains settle with every number of tokens, in both orders.
func TestAllShortHistoriesWithOpenChainsMatchTheOracle(t *testing.T) {
	const cash, allowance, promo = payword.Cash, payword.Allowance, payword.Promo
	for name, commands := range map[string][]billingStep{
		"cash":      {{"deposit", cash, 100}, {"adjust", cash, -100}, {"earn", cash, 100}},
		"allowance": {{"deposit", allowance, 100}, {"lower", allowance, 30}, {"adjust", allowance, -60}},
		"both":      {{"deposit", allowance, 100}, {"deposit", cash, 100}, {"adjust", cash, -100}},
		"promo":     {{"gift", promo, 100}, {"deposit", promo, 100}, {"adjust", promo, -100}, {"date", promo, 0}, {"expire", promo, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var f *fixture
			runCount, historyCount := 0, 0
			var extendHistory func(history []billingStep)
			extendHistory = func(history []billingStep) {
				if runCount++; runCount%2000 == 1 {
					f = newOracleFixture(t)
				}
				a := newHistoryAccount(f)
				isPossible := !slices.ContainsFunc(history, func(command billingStep) bool { return !a.sendCommand(command) })
				var next []billingStep
				if len(history) < *historyLength {
					next = slices.Concat(commands, a.listChargebacks(), []billingStep{{"open", 0, 50}})
				}
				for _, position := range slices.Compact([]int{0, max(0, len(a.chains)-1)})[:min(2, len(a.chains))] {
					for tokenCount := range 3 {
						next = append(next, billingStep{"settle", 0, int64(10*position + tokenCount)})
					}
				}
				for len(a.chains) > 0 {
					a.settleChain(0, 0)
				}
				if a.probeDeposits(); !isPossible {
					return
				}
				historyCount++
				for _, command := range next {
					extendHistory(append(history, command))
				}
			}
			extendHistory(commands[:1:1])
			t.Logf("%d histories", historyCount)
		})
	}
}
