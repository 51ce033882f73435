package ledger

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func TestChainIsSettledByItsOwnWindowsBehindALongerOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	f.upgradeShards()
	f.fundAccount(payer, payword.Cash, 1e12)
	d := f.startDevice(payer)
	f.setPolicy(func(policy *Policy) {
		useShortWindows(policy)
		policy.RedemptionWindow = 1000 * time.Second
	})
	f.serveFor(10 * time.Second)
	long := d.openChain(payee, 10)
	f.setPolicy(useShortWindows)
	f.serveFor(10 * time.Second)
	redeemed, abandoned := d.openChain(payee, 10), d.openChain(payee, 10)
	// The epoch needs more than one tick.
	for range maxOvertakingChainsPerTick {
		f.redeemChain(d.openChain(payee, 1), 0, true)
		f.drainOutboxes()
	}
	last := d.openChain(payee, 10)
	f.serveFor(29 * time.Second)
	expectEqual(t, "credit within the windows", f.redeemChain(redeemed, 3, false), Credit{TokenCount: 3})
	f.serveFor(15 * time.Second)
	expectEqual(t, "balance after the short windows", f.getBalance(payer), protocol.Balance{Cash: 1e12 - 1300, Escrow: 1000})
	for _, terms := range []payword.Terms{redeemed, abandoned, last} {
		expectEqual(t, "credit after the short windows", f.redeemChain(terms, 5, false), Credit{Code: protocol.CodeExpired})
	}
	expectEqual(t, "credit within the long window", f.redeemChain(long, 4, false), Credit{TokenCount: 4})
	f.expectBalanced()
	f.serveFor(1000 * time.Second)
	expectEqual(t, "balance after all windows", f.getBalance(payer), protocol.Balance{Cash: 1e12 - 700})
	expectEqual(t, "unsealed epochs", len(f.shards[f.findShard(payee)].counterparts[f.findShard(payer)].received[0].epochs), 0)
}
