package broker_test

import (
	"slices"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func TestViewerCannotGrowTheLedgerForFree(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1, nil)
	f.run("payer creates no account", testInventedPayee)
	f.run("repeated redemptions are limited, and new tokens are not", testRepeatedRedemptions)
	f.run("closing unused chains is not limited", testUnusedChains)
	f.run("sessions, spends and chains are limited", testWriteFloods)
}

func testInventedPayee(f *fixture) {
	payer := f.createAccount(0)
	chain := f.open(payer, &account{id: payword.AccountID{1, 0, 0, 0, 9}})
	accountCount := f.expectBalancedAudit().AccountCount
	f.redeem(payer, []payword.Redemption{chain.buildRedemption(0, false), chain.buildRedemption(1, false)}, protocol.CodeNotFound, protocol.CodeNotFound)
	if count := f.expectBalancedAudit().AccountCount; count != accountCount {
		f.Errorf("ledger has %d accounts after the redemptions, expected %d", count, accountCount)
	}
}

func testRepeatedRedemptions(f *fixture) {
	payee := f.createAccount(1)
	chain, unused := f.open(f.createAccount(0), payee), f.open(f.createAccount(0), payee)
	repeats := slices.Repeat([]payword.Redemption{chain.buildRedemption(1, false)}, protocol.MaxRedemptionsPerRedeem)
	for attempt := 0; f.redeem(payee, repeats).Results[0].Code != protocol.CodeRateLimited; attempt++ {
		if attempt == 20 {
			f.Fatalf("%d redemptions that credit nothing entered the log", attempt*len(repeats))
		}
	}
	f.redeem(payee, []payword.Redemption{unused.buildRedemption(0, true)}, protocol.CodeOK)
	redeemed := f.redeem(payee, []payword.Redemption{repeats[0], chain.buildRedemption(9, true)})
	if result := redeemed.Results[1]; result.Code != protocol.CodeOK || result.CreditedCount != 8 {
		f.Errorf("redemption of new tokens has result %+v, expected 8 credited tokens", result)
	}
}

// testUnusedChains closes more standby chains of one uploader than the burst of 600 unpaid writes.
func testUnusedChains(f *fixture) {
	payee := f.createAccount(1)
	for range 25 {
		payer := f.createAccount(0)
		for range 4 {
			request := buildOpen(payer, payee).request
			request.Chains = slices.Repeat(request.Chains, protocol.MaxChainsPerOpen)
			var opened protocol.Opened
			testutil.RequireEqual(f.T, "code of the open", f.call(payer.shard, payer.id, request, &opened), protocol.CodeOK)
			var redemptions []payword.Redemption
			for _, result := range opened.Results {
				testutil.RequireEqual(f.T, "code of a chain", result.Code, protocol.CodeOK)
				anchor := result.Commitment.Anchor
				redemptions = append(redemptions, payword.Redemption{Terms: result.Commitment.Terms, Anchor: anchor, Token: anchor.Token, Final: true})
			}
			f.redeem(payee, redemptions, slices.Repeat([]protocol.Code{protocol.CodeOK}, len(redemptions))...)
		}
	}
}

func testWriteFloods(f *fixture) {
	for name, buildRequest := range map[string]func(a *account) protocol.Message{
		"sessions": func(*account) protocol.Message { return &protocol.StartSession{} },
		"spends":   func(a *account) protocol.Message { return &protocol.Spend{Session: a.session, Sequence: 1} },
		"opens":    func(a *account) protocol.Message { return buildOpen(a, a).request },
	} {
		sender := f.createAccount(2)
		// The limit on requests alone admits more than 2,000.
		for count := 0; f.call(sender.shard, sender.id, buildRequest(sender), new(protocol.Balance)) != protocol.CodeRateLimited; count++ {
			if count == 1500 {
				f.Fatalf("%d %s of one account entered the log", count, name)
			}
		}
	}
}
