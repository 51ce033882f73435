package harness

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/schedule"
	"github.com/novellastream/chunkpay/internal/load/verify"
	"github.com/novellastream/chunkpay/internal/load/workload"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// minFundedTime is the viewing time for which an ordinary account can pay peers.
	minFundedTime  = workload.Seconds(4 * 3600)
	lowBalanceTime = workload.Seconds(30)
	// adminRetryTimeout outlasts the restart of every broker.
	adminRetryTimeout = 2 * time.Minute
	// settlementTimeout bounds the wait for the refunds of closed chains.
	settlementTimeout = 30 * time.Second
)

// account is the state of one viewer across its sessions.
type account struct {
	schedule.Viewer
	// localIndex is the index in Part.Viewers.
	localIndex int
	subject    string
	record     *verify.Account
	isFunded   bool
	// reloadsWallet is set if the schedule has a Return of the viewer.
	reloadsWallet bool
	// episodes holds the titles of the viewer's Switch actions, each of which updates Title.
	episodes []int32
	// wallet is nil before the first session and after an orderly exit.
	wallet *client.MemoryStore
}

// planDeposit returns the class and token count of a viewer's only deposit, and
// whether that pays for all its viewing.
func planDeposit(source *workload.Workload, viewer schedule.Viewer, isFirstRingMember bool) (class payword.Class, tokenCount int64, isFunded bool) {
	tokenCount = int64(max(minFundedTime, 2*source.Duration) * workload.ChunksPerSecond)
	switch {
	case viewer.LowBalance:
		peerShare := source.Peering.PeerShare
		if peerShare == 0 {
			peerShare = 1
		}
		return payword.Allowance, max(int64(float64(lowBalanceTime)*workload.ChunksPerSecond*peerShare), 1), false
	case viewer.Behavior == workload.Ring && !isFirstRingMember:
		return payword.Promo, tokenCount, false
	case viewer.Behavior == workload.Ring, viewer.Behavior == workload.DoubleSpend:
		return payword.Allowance, tokenCount, false // They spend it on cheating.
	}
	return payword.Allowance, tokenCount, true
}

// fundAccounts creates the accounts of the generator's part, and its share of the idle ones.
func (g *generator) fundAccounts(ctx context.Context, idleCount int) error {
	accountKey, err := g.Cluster.LoadAccountKey()
	if err != nil {
		return err
	}
	settings, err := g.admin.GetSettings(ctx)
	if err != nil {
		return fmt.Errorf("read the price: %w", err)
	}
	price := int64(settings.Price)
	var deposits []admin.Deposit
	var bills []admin.BillAmount
	seenRings := map[int32]bool{}
	for index, viewer := range g.Part.Viewers {
		isFirstRingMember := viewer.Behavior == workload.Ring && !seenRings[viewer.Ring]
		class, tokenCount, isFunded := planDeposit(g.Workload, viewer, isFirstRingMember)
		subject, amount := fmt.Sprintf("load-%s-%d", g.job.RunID, viewer.Index), tokenCount*price
		record := g.Book.AddAccount(payword.DeriveAccountID(accountKey, subject), viewer.Behavior, viewer.Ring, class, amount)
		g.accounts = append(g.accounts, &account{Viewer: viewer, localIndex: index, subject: subject, record: record, isFunded: isFunded})
		deposits = append(deposits, admin.Deposit{Account: subject, Amount: amount, Class: class, Reference: subject})
		if isFirstRingMember {
			seenRings[viewer.Ring] = true
			bills = append(bills, admin.BillAmount{Account: subject, Amount: 2 * amount})
		}
		if isFunded && viewer.Behavior == workload.Honest {
			g.Recorder.AddCount(measure.FundedViewers, 1)
		}
	}
	for _, action := range g.Part.Actions {
		a := g.accounts[action.Viewer]
		a.reloadsWallet = a.reloadsWallet || action.Kind == schedule.Return
		if action.Kind == schedule.Switch {
			g.recordEpisode(a, action.Title)
		}
	}
	if err := checkResults(g.admin.Deposit(ctx, deposits)); err != nil {
		return fmt.Errorf("fund the viewers: %w", err)
	}
	if err := checkResults(g.admin.SetBillAmounts(ctx, bills)); err != nil {
		return fmt.Errorf("set the rings' bill amounts: %w", err)
	}
	return g.fundIdleAccounts(ctx, idleCount, int64(minFundedTime*workload.ChunksPerSecond)*price)
}

// fundIdleAccounts uses the same subjects in every run, so that a repeated run
// on one cluster adds none.
func (g *generator) fundIdleAccounts(ctx context.Context, idleCount int, amount int64) error {
	const totalBatchSize, minBatchSize = 6 * admin.MaxItemsPerRequest, 1000
	batchSize := max(totalBatchSize/g.PartCount, minBatchSize)
	for start := g.job.PartIndex * batchSize; start < idleCount; start += g.PartCount * batchSize {
		deposits := make([]admin.Deposit, min(batchSize, idleCount-start))
		for offset := range deposits {
			subject := fmt.Sprintf("idle-%d", start+offset)
			deposits[offset] = admin.Deposit{Account: subject, Amount: amount, Class: payword.Allowance, Reference: subject}
		}
		if err := checkResults(g.admin.Deposit(ctx, deposits)); err != nil {
			return fmt.Errorf("fund idle accounts from %d: %w", start, err)
		}
	}
	return nil
}

func checkResults(results []admin.Result, err error) error {
	for index, result := range results {
		if err := result.Err(); err != nil {
			return fmt.Errorf("item %d: %w", index, err)
		}
	}
	return err
}

// checkAccounts reads every account's balance and checks it against the Book.
func (g *generator) checkAccounts(ctx context.Context) error {
	balances := make(map[payword.AccountID]protocol.Balance, len(g.accounts))
	unsettled := slices.Clone(g.accounts)
	for deadline := time.Now().Add(settlementTimeout); ; {
		subjects := make([]string, len(unsettled))
		for index, a := range unsettled {
			subjects[index] = a.subject
		}
		results, err := g.admin.GetBalances(ctx, subjects)
		if err != nil {
			return fmt.Errorf("read the final balances: %w", err)
		}
		for index, a := range unsettled {
			balances[a.record.ID()] = results[index]
		}
		unsettled = slices.DeleteFunc(unsettled, func(a *account) bool { return a.record.IsSettled(balances[a.record.ID()]) })
		if len(unsettled) == 0 || time.Now().After(deadline) {
			g.Book.CheckFinalBalances(balances)
			return nil
		}
		if err := sleep.For(ctx, 500*time.Millisecond); err != nil {
			return err
		}
	}
}
