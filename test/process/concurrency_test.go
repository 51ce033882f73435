package process_test

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/rpc/mtls"
	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// runTogether calls every function at the same moment, and waits for all.
func runTogether(functions []func()) {
	var group sync.WaitGroup
	start := make(chan struct{})
	for _, function := range functions {
		group.Go(func() {
			<-start
			function()
		})
	}
	close(start)
	group.Wait()
}

// connectEachBroker returns one router for each broker, which knows no other. The
// routers use the certificate of a gateway.
func (h *harness) connectEachBroker() (routers []*router.Router) {
	network, err := mtls.LoadNetwork(h.Config, cluster.Gateway(1))
	testutil.RequireNoError(h.t, err)
	for _, broker := range h.Config.Brokers {
		direct := router.New(router.Options{
			ShardCount: h.Config.ShardCount, Addresses: []string{broker.Address},
			Dial: func(ctx context.Context, _ string) (net.Conn, error) {
				return network.DialBroker(ctx, broker, wire.BatchProtocol)
			},
		})
		h.t.Cleanup(direct.Close)
		h.waitUntil("the broker has sent its metadata", func() bool { return direct.Metadata() != nil })
		routers = append(routers, direct)
	}
	return routers
}

func TestSimultaneousRedemptionsAreCreditedOnce(t *testing.T) {
	t.Parallel()
	const roundCount, tokensPerRound = 3, 20
	h := startCluster(t)
	payer, payee := h.connectPair()
	senders := []device{payer, payee, h.connectDevice(payer.subject, 1), h.connectDevice(payee.subject, 1)}
	routers := h.connectEachBroker()
	chain := h.openChain(payer, payee, 100)
	// Only the payee's own redemption creates its account. A payer's that precedes it is refused.
	testutil.RequireEqual(t, "code without an account", sendRedeem(h.ctx, payer, chain.buildRedeem(1, false)).Code, protocol.CodeNotFound)
	testutil.RequireEqual(t, "code of index 0", sendRedeem(h.ctx, payee, chain.buildRedeem(0, false)).Code, protocol.CodeOK)

	var creditedCount atomic.Int64
	for round := range uint16(roundCount) {
		redeem := chain.buildRedeem((round+1)*tokensPerRound, false)
		var attempts []func()
		for _, sender := range senders {
			attempts = append(attempts, func() {
				result := sendRedeem(h.ctx, sender, redeem)
				if creditedCount.Add(int64(result.CreditedCount)); result.Code != protocol.CodeOK {
					t.Errorf("a gateway answered %v, expected ok", result.Code)
				}
			})
		}
		for _, direct := range routers {
			attempts = append(attempts, func() {
				var redeemed protocol.Redeemed
				if refusal := direct.Call(h.ctx, redeem.Shard, payee.Account(), redeem, &redeemed); refusal == nil {
					creditedCount.Add(int64(redeemed.Results[0].CreditedCount))
				} else if !refusal.Reason.Retryable() {
					t.Errorf("a broker answered %v, expected ok or a retryable refusal", refusal)
				}
			})
		}
		runTogether(attempts)
		testutil.RequireEqual(t, "earned credit", h.readBalance(senders[3]).Earned, int64(redeem.Redemptions[0].Index)*earning)
	}
	// An attempt that timed out may have credited tokens that no reply reports.
	if count := creditedCount.Load(); count > roundCount*tokensPerRound {
		t.Errorf("the replies report %d credited tokens, expected at most %d", count, roundCount*tokensPerRound)
	}
	testutil.RequireEqual(t, "code", sendRedeem(h.ctx, payee, chain.buildRedeem(0, true)).Code, protocol.CodeOK)
	testutil.RequireEqual(t, "payer's balance", h.waitForSettlement(payer), client.Balance{Allowance: ampleFunds - roundCount*tokensPerRound*price})
	h.requireBalancedAudit()
}

func TestConcurrentOpensAndSpendsNeverOverdraw(t *testing.T) {
	t.Parallel()
	const funds, deviceCount, spendAmount = 500*price + price/2, 8, 1000
	h := startCluster(t)
	subject, payee := h.createAccount(payword.Cash, funds), h.connectDevice(h.createAccount(payword.Cash, 0), 0)

	var mutex sync.Mutex
	var chains []*rawChain
	var spentAmount atomic.Int64
	var workers []func()
	var payer device
	for index := range deviceCount {
		owner := h.connectDevice(subject, index)
		payer = owner
		session := h.startSession(owner)
		workers = append(workers, func() {
			if _, err := owner.Spend(h.ctx, client.PurposeQuality, spendAmount); err == nil {
				spentAmount.Add(spendAmount)
			} else if !isFundsRefusal(err) {
				t.Error(err)
			}
		}, func() {
			for sequence := uint32(1); ; sequence++ {
				chain := buildChain(session, sequence, payee.Handle(), payword.MaxChainLength)
				chain.open.UseCash = true
				if err := chain.requestCommitment(h.ctx, owner); err != nil {
					if !isFundsRefusal(err) {
						t.Error(err)
					}
					return
				}
				mutex.Lock()
				chains = append(chains, chain)
				mutex.Unlock()
			}
		})
	}
	runTogether(workers)

	// Every commitment is worth its full length, and together they exhaust the funds.
	var tokenCount int64
	var redemptions []func()
	for _, chain := range chains {
		length := chain.commitment.Terms.Length
		tokenCount += int64(length)
		redemptions = append(redemptions, func() { sendRedeem(h.ctx, payee, chain.buildRedeem(length, true)) })
	}
	testutil.RequireEqual(t, "committed and spent credit", tokenCount*price+spentAmount.Load(), funds-price/2)
	testutil.RequireEqual(t, "payer's balance", h.readBalance(payer), client.Balance{Cash: price / 2, Escrow: tokenCount * price})
	runTogether(redemptions)
	testutil.RequireEqual(t, "earned credit", h.readBalance(payee).Earned, tokenCount*earning)
	testutil.RequireEqual(t, "settled balance", h.waitForSettlement(payer), client.Balance{Cash: price / 2})
	h.requireBalancedAudit()
}

func isFundsRefusal(err error) bool {
	refusal, ok := errors.AsType[*protocol.Error](err)
	return ok && (refusal.Reason == protocol.CodeInsufficientFunds || refusal.Reason == protocol.CodeEscrowLimit)
}
