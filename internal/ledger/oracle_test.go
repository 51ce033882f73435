package ledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// billingStep is a deposit, lower, adjust, use or chargeback. The amount of a chargeback is the index of its deposit's step.
type billingStep struct {
	name   string
	class  payword.Class
	amount int64
}

// oracle is the rule of docs/finance.md for an account without escrow. It keeps the whole history.
type oracle struct {
	// history has the steps, and the use that they imply. isOmitted is indexed like it.
	history        []billingStep
	isOmitted      map[int]bool
	positions      []int
	earnings, debt int64
}

func (o *oracle) replayHistory(class payword.Class) (deposits, owed int64) {
	for index, step := range o.history {
		switch {
		case step.class != class || o.isOmitted[index]:
		case step.name == "deposit" && class == payword.Allowance:
			deposits = max(deposits, step.amount)
		case step.name == "deposit" || step.name == "adjust":
			deposits = max(0, deposits+step.amount)
		case step.name == "lower":
			deposits = min(deposits, step.amount)
		case step.name == "use":
			deposits, owed = max(0, deposits-step.amount), owed+max(0, step.amount-deposits)
		}
	}
	return deposits, owed
}

// takeCredit takes amount from class, cash and allowance, deposits before earnings, and the rest as debt.
func (o *oracle) takeCredit(class payword.Class, amount int64) {
	for _, class := range []payword.Class{class, payword.Cash, payword.Allowance} {
		deposits, _ := o.replayHistory(class)
		if used := min(amount, deposits); used > 0 {
			o.history, amount = append(o.history, billingStep{"use", class, used}), amount-used
		}
		if class == payword.Cash {
			o.earnings, amount = max(0, o.earnings-amount), max(0, amount-o.earnings)
		}
	}
	o.debt += amount
}

// applyStep returns what a chargeback takes.
func (o *oracle) applyStep(step billingStep) (taken int64) {
	o.positions = append(o.positions, len(o.history))
	switch step.name {
	case "use":
		o.takeCredit(step.class, step.amount)
	case "chargeback":
		deposits, owed := o.replayHistory(step.class)
		o.isOmitted[o.positions[step.amount]] = true
		laterDeposits, laterOwed := o.replayHistory(step.class)
		o.takeCredit(step.class, laterOwed-owed)
		return deposits - owed - (laterDeposits - laterOwed)
	default:
		debt := o.debt
		o.history, o.debt = append(o.history, step), 0
		o.takeCredit(step.class, debt)
	}
	return 0
}

func (o *oracle) computeBalance() protocol.Balance {
	allowance, _ := o.replayHistory(payword.Allowance)
	cash, _ := o.replayHistory(payword.Cash)
	return protocol.Balance{Allowance: allowance, Cash: cash + o.earnings, Debt: o.debt}
}

func computeTotal(balance protocol.Balance) int64 {
	return balance.Allowance + balance.Cash - balance.Debt
}

// oracleAccount applies the same steps to a new account of a ledger and to an oracle.
type oracleAccount struct {
	*device
	oracle
	initialEarnings int64
	steps           []billingStep
	// references is indexed like steps.
	references []Reference
}

func newOracleFixture(t *testing.T) *fixture {
	f := newFixture(t, 1)
	f.upgradeShards()
	return f
}

func newOracleAccount(f *fixture, earnings int64) *oracleAccount {
	a := &oracleAccount{device: f.startDevice(payword.AccountID(f.makeReference())), oracle: oracle{isOmitted: map[int]bool{}, earnings: earnings}, initialEarnings: earnings}
	if earnings > 0 {
		source := f.startDevice(payword.AccountID(f.makeReference()))
		f.fundAccount(source.account, payword.Cash, earnings)
		f.tariff.Price, f.tariff.Fee = uint32(earnings), 0
		f.redeemChain(source.openChain(a.account, 1), 1, true)
	}
	return a
}

func (f *fixture) readReserved(account payword.AccountID) ClassAmounts {
	if t := f.shards[f.findShard(account)].timelines[account]; t != nil {
		return t.reserved
	}
	return ClassAmounts{}
}

// computeUsable returns what a chain of class can hold. A chain takes allowance first.
func (a *oracleAccount) computeUsable(class payword.Class) int64 {
	balance := a.getBalance(a.account)
	reserved := a.readReserved(a.account)
	if balance.Allowance, balance.Cash = balance.Allowance-reserved.Allowance, balance.Cash-reserved.Cash; balance.Debt > 0 || class == payword.Cash && balance.Allowance > 0 {
		return 0
	}
	return *selectClass(&balance, class)
}

// escrowAmount opens a chain of tokenCount tokens, at most minChainLength, at price.
func (a *oracleAccount) escrowAmount(price int64, tokenCount uint16) payword.Terms {
	a.tariff.Price, a.tariff.Fee = uint32(price), 0
	return a.openChain(payee, tokenCount)
}

// sendStep lowers a use to what is available. It returns what a chargeback takes in the ledger and in the oracle.
func (a *oracleAccount) sendStep(step billingStep) (taken, expected int64) {
	reference := a.makeReference()
	switch step.name {
	case "deposit":
		a.applyOperation(&op.Deposit{Account: a.account, Reference: reference, Amount: step.amount, Class: step.class, Disputable: true})
	case "lower":
		a.applyOperation(&op.LowerAllowance{Account: a.account, Reference: reference, Level: step.amount})
	case "adjust":
		a.applyOperation(&op.Adjust{Account: a.account, Reference: reference, Amount: step.amount, Class: step.class})
	case "chargeback":
		taken = a.applyOperation(&op.ChargeBack{Account: a.account, Reference: a.references[step.amount]}).Amount
	case "use":
		if step.amount = min(step.amount, a.computeUsable(step.class)); step.amount > 0 {
			a.redeemChain(a.escrowAmount(step.amount, 1), 1, true)
		}
	}
	a.steps, a.references = append(a.steps, step), append(a.references, reference)
	return taken, a.applyStep(step)
}

// requireStep is sendStep for an account without open chains, whose outcome must equal the oracle's.
func (a *oracleAccount) requireStep(step billingStep) {
	taken, expected := a.sendStep(step)
	balance := a.getBalance(a.account)
	if balance.Earned = 0; taken != expected || balance != a.computeBalance() {
		a.t.Fatalf("%v took %d and left %+v, expected %d and %+v", a.steps, taken, balance, expected, a.computeBalance())
	}
}

// listChargebacks returns a step for each deposit in steps that has none.
func listChargebacks(steps []billingStep) (chargebacks []billingStep) {
	for index, step := range steps {
		if chargeback := (billingStep{"chargeback", step.class, int64(index)}); step.name == "deposit" && !slices.Contains(steps, chargeback) {
			chargebacks = append(chargebacks, chargeback)
		}
	}
	return chargebacks
}

func TestAllShortSequencesMatchTheOracle(t *testing.T) {
	t.Parallel()
	const maxLength, accountsPerFixture = 6, 2000
	for class, others := range map[payword.Class][]billingStep{
		payword.Allowance: {{"lower", payword.Allowance, 0}, {"lower", payword.Allowance, 70}, {"adjust", payword.Allowance, -30}, {"use", payword.Allowance, 40}},
		payword.Cash:      {{"adjust", payword.Cash, -100}, {"adjust", payword.Cash, -30}, {"adjust", payword.Cash, 20}, {"use", payword.Cash, 60}},
	} {
		deposits := []billingStep{{"deposit", class, 50}, {"deposit", class, 100}}
		// No chargeback depends on the steps before the first deposit.
		for _, first := range deposits {
			t.Run(fmt.Sprint(first), func(t *testing.T) {
				t.Parallel()
				var f *fixture
				sequenceCount := 0
				var extendSequence func(steps []billingStep)
				extendSequence = func(steps []billingStep) {
					if len(steps) < maxLength {
						for _, next := range slices.Concat(deposits, others, listChargebacks(steps)) {
							extendSequence(append(steps, next))
						}
						return
					}
					if sequenceCount++; sequenceCount%accountsPerFixture == 1 {
						f = newOracleFixture(t)
					}
					account := newOracleAccount(f, 0)
					for _, step := range steps {
						account.requireStep(step)
					}
				}
				extendSequence([]billingStep{first})
				t.Logf("%d sequences", sequenceCount)
			})
		}
	}
}

func (a *oracleAccount) drawStep(random *rand.Rand, class payword.Class) billingStep {
	amount, chargebacks := 10*(1+random.Int64N(12)), listChargebacks(a.steps)
	switch percentile := random.IntN(100); {
	case percentile < 22 && len(chargebacks) > 0:
		return chargebacks[random.IntN(len(chargebacks))]
	case percentile < 55:
		return billingStep{"deposit", class, amount}
	case percentile < 72:
		return billingStep{"use", class, amount}
	case percentile < 78:
		return billingStep{"adjust", class, amount}
	case percentile < 90 && class == payword.Allowance:
		return billingStep{"lower", class, amount - 10}
	}
	return billingStep{"adjust", class, -amount}
}

var disputableClasses = []payword.Class{payword.Allowance, payword.Cash}

func runOracleSeeds(t *testing.T, run func(random *rand.Rand, account *oracleAccount)) {
	t.Parallel()
	for seed := range *seedCount {
		f, random := newOracleFixture(t), rand.New(rand.NewPCG(seed, 0))
		for range 100 {
			run(random, newOracleAccount(f, 50*random.Int64N(3)))
		}
		restoreShard(t, f.shards[0], encodeSnapshot(t, f.shards[0].Snapshot()))
		f.expectBalanced()
	}
}

func TestLongSequencesOfBothClassesMatchTheOracle(t *testing.T) {
	runOracleSeeds(t, func(random *rand.Rand, account *oracleAccount) {
		for range 40 {
			account.requireStep(account.drawStep(random, disputableClasses[random.IntN(2)]))
		}
	})
}

func TestRefundedChainsChangeNoOutcomeOfTheOracle(t *testing.T) {
	runOracleSeeds(t, func(random *rand.Rand, account *oracleAccount) {
		class := disputableClasses[random.IntN(2)]
		var chains []payword.Terms
		var trace []string
		for range 3 + random.IntN(20) {
			if usable := account.computeUsable(class); usable > 0 && random.IntN(2) == 0 {
				chains = append(chains, account.escrowAmount(usable-random.Int64N(2)*random.Int64N(usable), 1))
				trace = append(trace, fmt.Sprint("open ", chains[len(chains)-1].Price))
			} else if len(chains) > 0 && random.IntN(4) == 0 {
				account.redeemChain(chains[0], 0, true)
				chains, trace = chains[1:], append(trace, "refund")
			}
			account.sendStep(account.drawStep(random, class))
			trace = append(trace, fmt.Sprint(account.steps[len(account.steps)-1], account.getBalance(account.account)))
		}
		for _, terms := range chains {
			account.redeemChain(terms, 0, true)
		}
		if total, expected := computeTotal(account.getBalance(account.account)), computeTotal(account.computeBalance()); total != expected {
			t.Fatalf("%q with earnings of %d left %d, expected %d", trace, account.initialEarnings, total, expected)
		}
	})
}

// The tokens of a chain that spans billing operations were paid at an unknown time between its open and its settlement.
func TestPartlyRedeemedChainIsWithinTheBoundsOfTheOracle(t *testing.T) {
	checkPartlyRedeemedChains(t, 2, true)
}

// Several levels can each count a part of the tokens, which may leave more than any one time of use.
func TestPartlyRedeemedChainOverManyOperationsLeavesAtLeastTheOracle(t *testing.T) {
	checkPartlyRedeemedChains(t, 5, false)
}

func checkPartlyRedeemedChains(t *testing.T, maxSpan int, hasSingleUseTime bool) {
	runOracleSeeds(t, func(random *rand.Rand, account *oracleAccount) {
		class := disputableClasses[random.IntN(2)]
		sendSteps := func(count int) {
			for range count {
				account.sendStep(account.drawStep(random, class))
			}
		}
		sendSteps(random.IntN(6))
		for account.computeUsable(class) < minChainLength {
			sendSteps(1)
		}
		price, tokenCount, openIndex := max(1, account.computeUsable(class)/minChainLength/(1+random.Int64N(2))), 1+random.IntN(minChainLength), len(account.steps)
		terms := account.escrowAmount(price, minChainLength)
		sendSteps(1 + random.IntN(maxSpan))
		account.redeemChain(terms, uint16(tokenCount), true)
		settlementIndex := len(account.steps)
		for _, chargeback := range listChargebacks(account.steps) {
			if random.IntN(2) == 0 {
				account.sendStep(chargeback)
			}
		}
		var totals []int64
		for useIndex := openIndex; useIndex <= settlementIndex; useIndex++ {
			replayed := oracle{isOmitted: map[int]bool{}, earnings: account.initialEarnings}
			for index, step := range append(account.steps, billingStep{"use", class, 0}) {
				if index == useIndex {
					replayed.takeCredit(class, price*int64(tokenCount))
				}
				replayed.applyStep(step)
			}
			totals = append(totals, computeTotal(replayed.computeBalance()))
		}
		if !hasSingleUseTime {
			// No split of the tokens leaves more than a chain without any.
			totals = append(totals, max(slices.Min(totals), computeTotal(account.computeBalance())))
		}
		if total := computeTotal(account.getBalance(account.account)); total < slices.Min(totals) || total > slices.Max(totals) {
			t.Fatalf("%v with earnings of %d, and %d of 4 tokens at %d from step %d to %d, left %d, expected a value within %v",
				account.steps, account.initialEarnings, tokenCount, price, openIndex, settlementIndex, total, totals)
		}
	})
}
