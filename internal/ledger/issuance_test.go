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

func (f *fixture) setIssuanceLimits(limits op.IssuanceLimits) {
	for shard := range f.shardCount() {
		result := f.applyBatch(shard, func(b *Batch) { b.Append(&op.SetIssuanceLimits{IssuanceLimits: limits}) })
		expectEqual(f.t, "SetIssuanceLimits code", result.Code, protocol.CodeOK)
	}
}

// newQuotaSteps returns a function that makes the next read or write of one broker's plan, and reports whether it has ended.
func (f *fixture) newQuotaSteps(borrower uint16, demand int64) (step func() (hasEnded bool)) {
	var reads []Issuance
	var plan *QuotaPlan
	var receiptCount uint16
	return func() bool {
		switch {
		case len(reads) < len(f.shards):
			reads = append(reads, f.shards[len(reads)].Status().Issuance)
			return false
		case plan == nil:
			demands := make([]int64, len(reads))
			demands[borrower] = demand
			plan, _ = PlanQuota(reads, demands)
			return plan == nil
		case len(plan.Loans) > 0:
			// The loans of one plan are concurrent, so any order is possible.
			loan := plan.Loans[len(plan.Loans)-1]
			plan.Loans = plan.Loans[:len(plan.Loans)-1]
			result := f.applyBatch(loan.Lender, func(b *Batch) { b.Append(&loan.LendQuota) })
			plan.RecordLoan(loan, result.Amount)
			return false
		}
		f.applyBatch(receiptCount, func(b *Batch) { b.Append(plan.BuildReceipt(receiptCount)) })
		receiptCount++
		return receiptCount == f.shardCount()
	}
}

func (f *fixture) moveQuota(borrower uint16, demand int64) {
	for step := f.newQuotaSteps(borrower, demand); !step(); {
	}
}

// issueCredit applies operation as the admin API does. The first plan may only complete the loans of interrupted ones.
func (f *fixture) issueCredit(operation op.Operation) Result {
	result := f.applyOperation(operation)
	for planCount := 0; planCount < 2 && result.Code == op.CodeNeedsQuota; planCount++ {
		f.moveQuota(f.findShard(*operation.RoutingKey()), op.FindRequestedCredit(operation))
		result = f.applyOperation(operation)
	}
	return result
}

func newLimitedFixture(t *testing.T, shardCount uint16, limits op.IssuanceLimits) *fixture {
	f := newFixture(t, shardCount)
	f.upgradeShards()
	f.setIssuanceLimits(limits)
	return f
}

// listIssuers returns a constructor for each operation that issues credit. The account of an adjustment must exist.
func (f *fixture) listIssuers() map[string]func(payword.AccountID, int64) op.Operation {
	buildDeposit := func(account payword.AccountID, amount int64, class payword.Class) op.Deposit {
		return op.Deposit{Account: account, Reference: f.makeReference(), Amount: amount, Class: class}
	}
	return map[string]func(payword.AccountID, int64) op.Operation{
		"cash": func(account payword.AccountID, amount int64) op.Operation {
			return new(buildDeposit(account, amount, payword.Cash))
		},
		"allowance": func(account payword.AccountID, amount int64) op.Operation {
			return new(buildDeposit(account, amount, payword.Allowance))
		},
		"batch": func(account payword.AccountID, amount int64) op.Operation {
			return &op.DepositInBatch{Deposit: buildDeposit(account, amount, payword.Promo), Batch: 1}
		},
		"expiring": func(account payword.AccountID, amount int64) op.Operation {
			return &op.DepositExpiring{Account: account, Reference: f.makeReference(), Amount: amount, ExpiresAt: f.now.Unix() + 1e6}
		},
		"adjustment": func(account payword.AccountID, amount int64) op.Operation {
			f.applyOperation(&op.SetFrozen{Account: account})
			return &op.Adjust{Account: account, Reference: f.makeReference(), Amount: amount, Class: payword.Cash}
		},
	}
}

func TestLimitsApplyToEveryOperationThatIssuesCredit(t *testing.T) {
	for name := range newFixture(t, 1).listIssuers() {
		t.Run(name, func(t *testing.T) {
			f := newLimitedFixture(t, 4, op.IssuanceLimits{Deposit: 100, Daily: 150})
			build := f.listIssuers()[name]
			for number, step := range []struct {
				amount   int64
				expected protocol.Code
			}{
				{101, protocol.CodeIssuanceLimit}, {100, protocol.CodeOK}, {51, protocol.CodeIssuanceLimit},
				{50, protocol.CodeOK}, {1, protocol.CodeIssuanceLimit},
			} {
				account := makeAccountID(number)
				operation := build(account, step.amount)
				expectEqual(t, fmt.Sprint("code of ", step.amount), f.issueCredit(operation).Code, step.expected)
				if step.expected == protocol.CodeOK {
					expectEqual(t, "a repeat is a duplicate", f.applyOperation(operation).Duplicate, true)
				} else if name != "adjustment" {
					expectEqual(t, "a refusal creates the account", f.shards[f.findShard(account)].Account(account).Exists, false)
				}
			}
			expectEqual(t, "liability", f.expectBalanced().Available.Sum(), 150)
			f.now = f.now.Add(dayDuration)
			expectEqual(t, "code on the next day", f.applyOperation(build(makeAccountID(9), 37)).Code, protocol.CodeOK)
		})
	}
}

func TestTopUpCountsOnlyWhatItCreditsTowardsTheDailyLimit(t *testing.T) {
	f := newLimitedFixture(t, 2, op.IssuanceLimits{Daily: 120})
	build := f.listIssuers()["allowance"]
	for _, step := range []struct{ level, expected int64 }{{100, 100}, {120, 20}, {121, 0}} {
		expectEqual(t, "credited amount", f.issueCredit(build(makeAccountID(0), step.level)).Amount, step.expected)
	}
	expectEqual(t, "code of a top-up that credits nothing", f.applyOperation(build(makeAccountID(0), 120)).Code, protocol.CodeOK)
}

func TestEntryFromBeforeMidnightDoesNotRenewTheQuota(t *testing.T) {
	f := newLimitedFixture(t, 1, op.IssuanceLimits{Daily: 100})
	build, midnight := f.listIssuers()["cash"], f.now.Truncate(dayDuration).Add(dayDuration)
	for _, step := range []struct {
		offset   time.Duration
		expected protocol.Code
	}{{time.Second, protocol.CodeOK}, {-time.Second, protocol.CodeIssuanceLimit}, {2 * time.Second, protocol.CodeIssuanceLimit}} {
		f.now = midnight.Add(step.offset)
		expectEqual(t, fmt.Sprint("code at ", step.offset), f.issueCredit(build(makeAccountID(0), 100)).Code, step.expected)
	}
}

func TestLackOfQuotaIsNoStoredOutcome(t *testing.T) {
	f := newLimitedFixture(t, 2, op.IssuanceLimits{Daily: 100})
	send := func(request op.Request) protocol.Code {
		return f.applyBatch(0, func(b *Batch) { b.AppendRequest(&request) }).Code
	}
	build := f.listIssuers()["cash"]
	permitted := op.Request{Operation: build(makeAccountID(0), 100), WriteID: op.WriteID{Group: [16]byte{1}}}
	refused := op.Request{Operation: build(makeAccountID(0), 1), WriteID: op.WriteID{Group: [16]byte{2}}}
	expectEqual(t, "code without quota", send(permitted), op.CodeNeedsQuota)
	f.moveQuota(0, 100)
	expectEqual(t, "code with quota", send(permitted), protocol.CodeOK)
	expectEqual(t, "code above the limit", send(refused), protocol.CodeIssuanceLimit)
	f.setIssuanceLimits(op.IssuanceLimits{})
	expectEqual(t, "code of a late copy", send(refused), protocol.CodeIssuanceLimit)
}

// quotaSimulation sends deposits while several brokers move quota, stop halfway, and see limits change or shards restored.
type quotaSimulation struct {
	*fixture
	random *rand.Rand
	limit  int64
	plans  []func() bool
	// backups has an earlier snapshot of each shard.
	backups [][]byte
}

func (s *quotaSimulation) sumIssued() (sum int64) {
	for _, shard := range s.shards {
		sum += shard.Status().Issuance.Issued
	}
	return sum
}

// stepDeposit checks each decision against the sum of all shards. With isAlone, it must reach a decision.
func (s *quotaSimulation) stepDeposit(isAlone bool) {
	// Most deposits go to the first shards.
	account, amount := makeAccountID(s.random.IntN(1+s.random.IntN(len(s.shards)))), 1+s.random.Int64N(1+s.random.Int64N(s.limit/4))
	deposit := &op.Deposit{Account: account, Reference: s.makeReference(), Amount: amount, Class: payword.Cash}
	expected := protocol.CodeOK
	if s.sumIssued()+amount > s.limit {
		expected = protocol.CodeIssuanceLimit
	}
	if isAlone {
		expectEqual(s.t, "code after a plan", s.issueCredit(deposit).Code, expected)
	} else if code := s.applyOperation(deposit).Code; code != op.CodeNeedsQuota {
		expectEqual(s.t, "code", code, expected)
	} else if len(s.plans) < 4 {
		s.plans = append(s.plans, s.newQuotaSteps(s.findShard(account), amount))
	}
}

func (s *quotaSimulation) stepPlan() {
	if len(s.plans) == 0 {
		return
	}
	if index := s.random.IntN(len(s.plans)); s.plans[index]() || s.random.IntN(100) == 0 {
		s.plans = slices.Delete(s.plans, index, index+1)
	}
}

// stepRestore returns each shard to its own backup.
func (s *quotaSimulation) stepRestore() {
	generation := s.shards[0].generation + 1
	for id, shard := range s.shards {
		restoreShard(s.t, shard, s.backups[id])
		s.applyBatch(uint16(id), func(b *Batch) { b.Append(&op.StartGeneration{Generation: generation, IsConsistent: true}) })
	}
	s.plans = nil
	s.setIssuanceLimits(op.IssuanceLimits{Daily: s.limit})
}

func TestDailyLimitIsExactUnderConcurrentPlans(t *testing.T) {
	for seed := range 10 * *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			s := &quotaSimulation{random: rand.New(rand.NewPCG(seed, 0)), limit: 1000}
			s.fixture = newLimitedFixture(t, uint16(2+seed%5), op.IssuanceLimits{Daily: s.limit})
			for _, shard := range s.shards {
				s.backups = append(s.backups, encodeSnapshot(t, shard.Snapshot()))
			}
			for range 1000 {
				switch draw := s.random.IntN(400); {
				case draw < 1:
					s.stepRestore()
				case draw < 4:
					shard := s.random.IntN(len(s.shards))
					s.backups[shard] = encodeSnapshot(t, s.shards[shard].Snapshot())
				case draw < 10:
					s.limit = max(4, s.sumIssued()-100+s.random.Int64N(1000))
					s.setIssuanceLimits(op.IssuanceLimits{Daily: s.limit})
				case draw < 80:
					s.stepDeposit(draw < 13)
				default:
					s.stepPlan()
				}
			}
			s.expectBalanced()
		})
	}
}

func TestAuditFindsQuotaThatWasNotLent(t *testing.T) {
	f := newLimitedFixture(t, 2, op.IssuanceLimits{Daily: 100})
	receipt := &op.ReceiveQuota{Day: f.shards[0].Status().Issuance.Day, DailyLimit: 100, Totals: []int64{0, 7}}
	f.applyBatch(0, func(b *Batch) { b.Append(receipt) })
	reports := f.collectReports()
	expectEqual(t, "violations", fmt.Sprint(Audit(reports, reports).Violations), "[quota from shard 1 to shard 0: borrowed 7 exceeds lent 0]")
}
