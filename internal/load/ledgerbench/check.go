package ledgerbench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/protocol"
)

// maxListedViolations limits the violations of one kind that a Result lists.
const maxListedViolations = 10

// checkLedger waits for settlement, and then compares every balance with the
// acknowledged operations and runs the audit.
func (b *benchmark) checkLedger(ctx context.Context) ([]string, error) {
	if err := b.waitForSettlement(ctx); err != nil {
		return nil, err
	}
	balances, err := b.admin.GetBalances(ctx, b.subjects)
	if err != nil {
		return nil, err
	}
	violations := []string{}
	for _, w := range b.workers {
		violations = append(violations, w.violations...)
	}
	for index, expected := range b.computeBalances() {
		if balances[index] != expected && len(violations) < maxListedViolations {
			violations = append(violations, fmt.Sprintf("account %s has balance %+v, expected %+v", b.subjects[index], balances[index], expected))
		}
	}
	audit, err := b.admin.RunAudit(ctx)
	if err != nil {
		return nil, err
	}
	return append(violations, audit.Violations...), nil
}

// waitForSettlement returns nil at its timeout too: escrow that is still held
// then shows as a wrong balance.
func (b *benchmark) waitForSettlement(ctx context.Context) error {
	for deadline := time.Now().Add(drainTimeout); time.Now().Before(deadline) && sleep.For(ctx, pollInterval) == nil; {
		status, err := b.admin.GetStatus(ctx)
		if err != nil {
			return err
		}
		if status.Serving && !slices.ContainsFunc(status.Shards, func(shard admin.ShardStatus) bool { return shard.OutboxLength > 0 }) {
			break
		}
	}
	return ctx.Err()
}

func (b *benchmark) computeBalances() []protocol.Balance {
	price, fee := int64(b.parameters.Price), int64(b.parameters.Fee)
	balances := make([]protocol.Balance, len(b.subjects))
	for _, w := range b.workers {
		for index := range w.payers {
			payer := &w.payers[index]
			balances[payer.account].Allowance = b.computeInitialAllowance() - int64(payer.paidChainCount)*tokensPerChain*price
		}
		for account, chainCount := range w.earnedChainCounts {
			balances[account].Cash += int64(chainCount) * tokensPerChain * (price - fee)
			balances[account].Earned = balances[account].Cash
		}
	}
	return balances
}
