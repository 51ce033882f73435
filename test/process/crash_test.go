package process_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func (h *harness) killNodes(nodes []config.Identity) {
	h.t.Helper()
	for _, node := range nodes {
		testutil.RequireNoError(h.t, h.Kill(node))
	}
}

func (h *harness) restartNodes(nodes []config.Identity) {
	h.t.Helper()
	for _, node := range nodes {
		testutil.RequireNoError(h.t, h.Restart(node))
	}
	testutil.RequireNoError(h.t, h.WaitUntilReady(h.ctx, nodes...))
}

func TestReplayAfterRestartingEverythingCreditsNothing(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	payer, payee := h.connectPair()
	openChain, closedChain := h.openChain(payer, payee, 100), h.openChain(payer, payee, 100)
	testutil.RequireNoError(t, payee.NewPayee(payer.Account()).AcceptCommitment(&openChain.commitment))
	testutil.RequireEqual(t, "code", sendRedeem(h.ctx, payee, closedChain.buildRedeem(30, true)).Code, protocol.CodeOK)
	h.waitUntil("the closed chain is settled", func() bool { return h.readBalance(payer).Escrow == 100*price })
	testutil.RequireEqual(t, "code", sendRedeem(h.ctx, payee, openChain.buildRedeem(40, false)).Code, protocol.CodeOK)

	nodes := h.ListNodes()
	h.killNodes(nodes)
	payer.Abort()
	payee.Abort()
	h.restartNodes(nodes)
	payer, payee = h.connectDevice(payer.subject, 1), h.connectDevice(payee.subject, 1)

	for _, replay := range []struct {
		sender   device
		redeem   *protocol.Redeem
		expected protocol.Code
	}{
		{payee, openChain.buildRedeem(40, false), protocol.CodeOK},
		{payee, openChain.buildRedeem(10, false), protocol.CodeOK},
		{payer, openChain.buildRedeem(40, false), protocol.CodeOK},
		{payee, closedChain.buildRedeem(30, true), protocol.CodeAlreadyFinal},
		{payee, closedChain.buildRedeem(100, false), protocol.CodeAlreadyFinal},
	} {
		result := sendRedeem(h.ctx, replay.sender, replay.redeem)
		testutil.RequireEqual(t, "code of a replay", result.Code, replay.expected)
		testutil.RequireEqual(t, "tokens that a replay credited", result.CreditedCount, 0)
	}
	originalTerms := closedChain.commitment.Terms
	testutil.RequireNoError(t, closedChain.requestCommitment(h.ctx, payer))
	testutil.RequireEqual(t, "terms of a replayed open", closedChain.commitment.Terms, originalTerms)
	if payee.NewPayee(payer.Account()).AcceptCommitment(&openChain.commitment) == nil {
		t.Error("the restarted payee accepted a commitment from before its restart")
	}
	testutil.RequireEqual(t, "payee's balance", h.readBalance(payee), client.Balance{Cash: 70 * earning, Earned: 70 * earning})
	testutil.RequireEqual(t, "payer's balance", h.readBalance(payer), client.Balance{Allowance: ampleFunds - 130*price, Escrow: 100 * price})
	testutil.RequireEqual(t, "tokens that a new redemption credited", sendRedeem(h.ctx, payee, openChain.buildRedeem(41, false)).CreditedCount, 1)
	h.requireBalancedAudit()
}

// acceptNewChain starts both sides of a pair, and passes the first commitment.
func acceptNewChain(ctx context.Context, payer, payee device) (*client.Payer, *client.Payee, error) {
	ready := make(chan struct{}, 1)
	paying := payer.NewPayer(client.Candidate{Handle: payee.Handle()}, func() {
		select {
		case ready <- struct{}{}:
		default:
		}
	})
	select {
	case <-ready:
	case <-ctx.Done():
		return nil, nil, fmt.Errorf("no commitment arrived: %w", ctx.Err())
	}
	if err := paying.Err(); err != nil {
		return nil, nil, err
	}
	receiving := payee.NewPayee(payer.Account())
	return paying, receiving, receiving.AcceptCommitment(paying.TakeCommitments()[0])
}

func payTokens(paying *client.Payer, receiving *client.Payee, tokenCount int) error {
	payments, err := paying.Pay(tokenCount * payword.ChunkSize)
	if err == nil {
		_, err = receiving.AcceptPayment(payments[0])
	}
	return err
}

// pairLoad opens, pays, redeems and closes chains between two accounts.
type pairLoad struct {
	payer, payee device
	// acknowledgedCount is the number of tokens that the ledger has acknowledged.
	acknowledgedCount atomic.Int64
}

// runChain redeems one chain twice, and checks each acknowledgement by a read.
func (l *pairLoad) runChain(ctx context.Context) error {
	const tokensPerRedemption = 3
	paying, receiving, err := acceptNewChain(ctx, l.payer, l.payee)
	if err != nil {
		return err
	}
	defer paying.Close()
	for _, final := range []bool{false, true} {
		if err := payTokens(paying, receiving, tokensPerRedemption); err != nil {
			return err
		}
		if final {
			receiving.Close()
		}
		if err := l.payee.Flush(ctx); err != nil {
			return err
		}
		expected := l.acknowledgedCount.Add(tokensPerRedemption) * earning
		balance, err := l.payee.GetBalance(ctx)
		if err != nil {
			return err
		}
		if balance.Earned != expected {
			return fmt.Errorf("%s has earned %d after acknowledgements of %d", l.payee.subject, balance.Earned, expected)
		}
	}
	return nil
}

func TestLeaderKilledUnderLoadLosesNothingAcknowledged(t *testing.T) {
	t.Parallel()
	const pairCount, killCount, tokensPerPhase = 12, 2, 12
	h := startCluster(t)
	loads := make([]pairLoad, pairCount)
	for index := range loads {
		loads[index].payer = h.connectDevice(h.createAccount(payword.Allowance, ampleFunds), index)
		loads[index].payee = h.connectDevice(h.createAccount(payword.Cash, 0), index/gatewayCount)
	}
	var stopped atomic.Bool
	group, groupContext := errgroup.WithContext(h.ctx)
	for index := range loads {
		group.Go(func() (err error) {
			for err == nil && !stopped.Load() {
				err = loads[index].runChain(groupContext)
			}
			return err
		})
	}
	waitForProgress := func() {
		t.Helper()
		targets := make([]int64, pairCount)
		for index := range loads {
			targets[index] = loads[index].acknowledgedCount.Load() + tokensPerPhase
		}
		for index, target := range targets {
			h.waitUntil("every pair has progressed", func() bool {
				if groupContext.Err() != nil {
					t.Fatal(group.Wait())
				}
				return loads[index].acknowledgedCount.Load() >= target
			})
		}
	}

	for range killCount {
		waitForProgress()
		leader, err := h.SelectTargets(h.ctx, "ledger_leader")
		testutil.RequireNoError(t, err)
		h.killNodes(leader)
		waitForProgress()
		h.restartNodes(leader)
	}
	stopped.Store(true)
	testutil.RequireNoError(t, group.Wait())
	for index := range loads {
		tokenCount := loads[index].acknowledgedCount.Load()
		testutil.RequireEqual(t, "payee's cash", h.readBalance(loads[index].payee).Cash, tokenCount*earning)
		testutil.RequireEqual(t, "payer's balance", h.waitForSettlement(loads[index].payer), client.Balance{Allowance: ampleFunds - tokenCount*price})
	}
	h.requireBalancedAudit()
}
