package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/protocol"
)

const statementInterval = 200 * time.Millisecond

// Statement is the part of an account's statement that Check uses.
type Statement struct {
	OpeningTotal int64          `json:"opening_total"`
	ClosingTotal int64          `json:"closing_total"`
	Days         []StatementDay `json:"days"`
	Gaps         []StatementGap `json:"gaps"`
}

// StatementDay holds the totals of one day.
type StatementDay struct {
	Deposited    int64 `json:"deposited"`
	Earned       int64 `json:"earned"`
	SpentQuality int64 `json:"spent_quality"`
	Unitemized   int64 `json:"unitemized"`
}

// StatementGap is a span that a statement does not itemize.
type StatementGap struct {
	Cause string `json:"cause"`
}

func (s *Statement) sumDays() (sum StatementDay) {
	for _, day := range s.Days {
		sum = StatementDay{sum.Deposited + day.Deposited, sum.Earned + day.Earned, sum.SpentQuality + day.SpentQuality, sum.Unitemized + day.Unitemized}
	}
	return sum
}

func (s *Statement) hasGap(cause string) bool { return slices.Contains(s.Gaps, StatementGap{cause}) }

func (r *recorder) readStatement(ctx context.Context, random *rand.Rand, account int) *Attempt {
	return r.sendOnce(ctx, r.addOperation(&Operation{Kind: KindStatement, Account: account, Sender: account}), drawElement(random, r.webServers), probeTimeout)
}

// readStatements reads the statements of random accounts until load ends.
func (r *recorder) readStatements(load context.Context, random *rand.Rand) {
	for sleep.For(load, statementInterval) == nil {
		r.readStatement(load, random, random.IntN(len(r.logins)))
	}
}

// recordStatements records a statement of each account, once its leader has repaired all files.
func (n *injector) recordStatements() {
	for account := range n.logins {
		n.waitUntil("a statement is readable", func(ctx context.Context) error {
			if attempt := n.readStatement(ctx, n.random, account); attempt.Statement == nil || attempt.Statement.hasGap("unreadable") {
				return fmt.Errorf("the statement of account %d returned %v with %+v", account, attempt.Code, attempt.Statement)
			}
			return nil
		})
	}
}

// statementLimits holds bounds on the sums of a statement.
type statementLimits struct {
	low, high StatementDay
	// isLast is true if no write and no escrow was observed after the statement began.
	isLast bool
}

// findStatementLimits counts what was acknowledged before read began, and what was requested before it ended.
func findStatementLimits(operations []*Operation, read *Attempt) statementLimits {
	limits, laterEarned := statementLimits{isLast: true}, int64(-1)
	for _, o := range operations {
		for index := range o.Attempts {
			attempt := &o.Attempts[index]
			if attempt.Return >= read.Call && (o.changesBalance() || attempt.Balance != nil) {
				limits.isLast = false
			}
			if attempt.Balance != nil && attempt.Return < read.Call {
				limits.low.Earned = max(limits.low.Earned, attempt.Balance.Earned)
			} else if attempt.Balance != nil && attempt.Call > read.Return && (laterEarned < 0 || attempt.Balance.Earned < laterEarned) {
				laterEarned = attempt.Balance.Earned
			}
		}
		if !o.isAcknowledged() {
			continue
		}
		if o.findDefiniteAttempt().Return < read.Call {
			limits.low.addOperation(o)
		}
		if o.Attempts[0].Call <= read.Return {
			limits.high.addOperation(o)
		}
	}
	if limits.high.Earned = laterEarned; laterEarned < 0 {
		limits.high.Earned = limits.low.Earned
	}
	return limits
}

func (d *StatementDay) addOperation(o *Operation) {
	switch o.Kind {
	case KindDeposit:
		d.Deposited += o.Deposit.Amount
	case KindSpend:
		d.SpentQuality += o.Spend.Amount
	default:
	}
}

func (c *checker) checkStatements(account int) {
	if c.Audit == nil {
		return // Without the final balances, the earnings have no upper bound.
	}
	operations := slices.DeleteFunc(slices.Clone(c.Operations), func(o *Operation) bool { return o.Account != account })
	for _, o := range operations {
		if o.Kind != KindStatement || !o.isAcknowledged() {
			continue
		}
		read := o.findDefiniteAttempt()
		if problem := c.describeStatementProblem(read.Statement, findStatementLimits(operations, read), c.FinalBalances[account]); problem != "" {
			c.report(RuleStatement, "%v returned %+v, but %s", o, *read.Statement, problem)
		}
	}
}

func (c *checker) describeStatementProblem(statement *Statement, limits statementLimits, final protocol.Balance) string {
	sum, low, high := statement.sumDays(), limits.low, limits.high
	gaps := slices.Clone(statement.Gaps)
	if index := slices.Index(gaps, StatementGap{"lost_writes"}); index >= 0 && c.IsRestored {
		gaps = slices.Delete(gaps, index, index+1) // The restore precedes every write.
	}
	switch total := measureFunds(final).sum(); {
	case limits.isLast && statement.ClosingTotal != total:
		return fmt.Sprintf("the final total is %d", total)
	case sum.Deposited > high.Deposited || sum.Earned > high.Earned || sum.SpentQuality > high.SpentQuality:
		return fmt.Sprintf("the sums can be at most %+v", high)
	case slices.Contains(gaps, StatementGap{"lost_writes"}) || statement.hasGap("not_kept"):
		return "the cluster has kept all writes"
	case len(gaps) > 0 && !c.IsUpgraded:
		return "some broker has each history file"
	case len(gaps) > 0:
		return ""
	case sum.Deposited < low.Deposited || sum.Earned < low.Earned || sum.SpentQuality < low.SpentQuality:
		return fmt.Sprintf("the sums must be at least %+v", low)
	case statement.OpeningTotal != 0 || sum.Unitemized != 0:
		return "it has no gap that explains an opening or unitemized amount"
	default:
		return ""
	}
}
