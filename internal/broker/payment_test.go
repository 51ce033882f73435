package broker_test

import (
	"errors"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/rpc/mtls"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func TestRequests(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1, func(settings *config.Cluster) { settings.Broker.AccountFailureRate = 1 })
	f.run("payment settles across shards", testPaymentSettles)
	f.run("retried open receives the same terms", testRetriedOpen)
	f.run("only the parties redeem and only the payee finalizes", testRedemptionAuthorization)
	f.run("a payer finalizes only what its payee has given up", testRetiredHandle)
	f.run("invalid redemptions do not affect valid ones", testInvalidRedemptions)
	f.run("failed verifications are limited per account", testFailureLimit)
	f.run("quality is a signed entitlement", testQuality)
	f.run("bad requests are refused", testBadRequests)
	f.run("gateway certificate is limited to the batch protocol", testGatewayCertificate)
	f.expectBalancedAudit()
}

func testPaymentSettles(f *fixture) {
	payer, payee := f.createAccount(0), f.createAccount(1)
	chain := f.open(payer, payee)
	price, fee := int64(chain.commitment.Terms.Price), int64(chain.commitment.Terms.Fee)
	if balance := f.readBalance(payer); balance != (protocol.Balance{Cash: initialFunds - 100*price, Escrow: 100 * price}) {
		f.Errorf("payer has %+v after the open, expected 100 tokens in escrow", balance)
	}
	interim := chain.buildRedemption(10, false)
	receiptTag := f.redeem(payee, []payword.Redemption{interim}, protocol.CodeOK).Results[0].ReceiptTag
	if repeat := f.redeem(payee, []payword.Redemption{interim}, protocol.CodeOK); repeat.Results[0].CreditedCount != 0 {
		f.Errorf("repeated redemption credited %d tokens, expected 0", repeat.Results[0].CreditedCount)
	}
	final := chain.buildRedemption(25, true)
	final.Anchor = payword.Anchor{Index: 10, Token: interim.Token, Tag: receiptTag}
	f.redeem(payee, []payword.Redemption{final})
	redeemed := f.redeem(payee, []payword.Redemption{chain.buildRedemption(30, false)}, protocol.CodeAlreadyFinal)
	closed := protocol.RedeemResult{Code: protocol.CodeAlreadyFinal, CreditedIndex: protocol.NewKnownIndex(25), WasFinalized: true}
	if redeemed.Results[0] != closed {
		f.Errorf("redemption on the closed chain returned %+v, expected %+v", redeemed.Results[0], closed)
	}
	if !redeemed.HasBalance || redeemed.Balance.Earned != 25*(price-fee) {
		f.Errorf("payee has %+v, expected the earnings of 25 tokens", redeemed.Balance)
	}
	f.waitUntil("the payer is refunded", func() bool { return f.readBalance(payer) == protocol.Balance{Cash: initialFunds - 25*price} })
}

func testRetriedOpen(f *fixture) {
	payer := f.createAccount(2)
	chain := f.open(payer, f.createAccount(3))
	before := f.readBalance(payer)
	var opened protocol.Opened
	if code := f.call(payer.shard, payer.id, chain.request, &opened); code != protocol.CodeOK || opened.Balance != before ||
		opened.Results[0].Commitment.Terms != chain.commitment.Terms || opened.Results[0].Commitment.Anchor != chain.commitment.Anchor {
		f.Errorf("retry has code %v and reply %+v, expected the first commitment and balance %+v", code, opened, before)
	}
	chain.request.Chains[0].Root[0] ^= 1
	if code := f.call(payer.shard, payer.id, chain.request, &opened); code != protocol.CodeConflict {
		f.Errorf("open with the same sequence and another root has code %v, expected conflict", code)
	}
}

func testRedemptionAuthorization(f *fixture) {
	payer, payee, thirdParty := f.createAccount(0), f.createAccount(1), f.createAccount(1)
	chain := f.open(payer, payee)
	f.redeem(thirdParty, []payword.Redemption{chain.buildRedemption(5, false)}, protocol.CodeForbidden)
	redeemed := f.redeem(payer, []payword.Redemption{chain.buildRedemption(9, true), chain.buildRedemption(3, false)}, protocol.CodeForbidden, protocol.CodeOK)
	if redeemed.HasBalance {
		f.Errorf("payer was told the payee's balance %+v", redeemed.Balance)
	}
	redirected := chain.buildRedemption(5, false)
	redirected.Terms.Payee.Account = thirdParty.id
	f.redeem(thirdParty, []payword.Redemption{redirected}, protocol.CodeBadTag)
	if earned, expected := f.readBalance(payee).Earned, 3*int64(chain.commitment.Terms.Price-chain.commitment.Terms.Fee); earned != expected {
		f.Errorf("payee earned %d, expected %d", earned, expected)
	}
}

func testRetiredHandle(f *fixture) {
	payer, payee, thirdParty := f.createAccount(0), f.createAccount(1), f.createAccount(1)
	unseen, kept := f.open(payer, payee), f.open(payer, payee)
	cancellations := []payword.Redemption{unseen.buildRedemption(0, true), kept.buildRedemption(0, true)}
	retire := func(sender *account, retirement protocol.RetireHandles) {
		if code := f.call(sender.shard, sender.id, &retirement, new(protocol.HandlesRetired)); code != protocol.CodeOK {
			f.Fatalf("RetireHandles returned %v, expected ok", code)
		}
	}
	nonces := []payword.Nonce{unseen.commitment.Terms.Payee.Nonce, kept.commitment.Terms.Payee.Nonce}
	retire(payer, protocol.RetireHandles{Nonces: nonces})
	retire(payee, protocol.RetireHandles{Nonces: []payword.Nonce{{1, 2, 3}}})
	f.redeem(payer, cancellations, protocol.CodeForbidden, protocol.CodeForbidden)

	retire(payee, protocol.RetireHandles{Nonces: nonces, Kept: []payword.ChainID{kept.commitment.Terms.Chain}})
	f.redeem(thirdParty, cancellations[:1], protocol.CodeForbidden)
	f.redeem(payer, cancellations, protocol.CodeOK, protocol.CodeForbidden)
	f.redeem(payee, []payword.Redemption{kept.buildRedemption(7, true)}, protocol.CodeOK)
	expected := protocol.Balance{Cash: initialFunds - 7*int64(kept.commitment.Terms.Price)}
	f.waitUntil("the payer is refunded", func() bool { return f.readBalance(payer) == expected })
}

func testInvalidRedemptions(f *fixture) {
	payee := f.createAccount(1)
	chain := f.open(f.createAccount(0), payee)
	wrongToken, tooHigh, repriced, unknownKey := chain.buildRedemption(5, false), chain.buildRedemption(100, false),
		chain.buildRedemption(5, false), chain.buildRedemption(5, false)
	wrongToken.Index, tooHigh.Index, repriced.Terms.Price, unknownKey.Terms.KeyID = 6, 101, 1000, 77
	redeemed := f.redeem(payee, []payword.Redemption{wrongToken, tooHigh, chain.buildRedemption(4, false), repriced, unknownKey},
		protocol.CodeBadToken, protocol.CodeBadToken, protocol.CodeOK, protocol.CodeBadTag, protocol.CodeUnknownKey)
	if expected := 4 * int64(chain.commitment.Terms.Price-chain.commitment.Terms.Fee); redeemed.Balance.Earned != expected {
		f.Errorf("payee earned %d, expected %d", redeemed.Balance.Earned, expected)
	}
}

func testFailureLimit(f *fixture) {
	payer, cheater, honest := f.createAccount(0), f.createAccount(1), f.createAccount(1)
	forged := f.open(payer, cheater).buildRedemption(5, false)
	forged.Index++
	request := &protocol.Redeem{Shard: cheater.shard}
	for range protocol.MaxRedemptionsPerRedeem {
		request.Redemptions = append(request.Redemptions, forged)
	}
	f.waitUntil("the cheater is limited", func() bool {
		return f.call(cheater.shard, cheater.id, request, new(protocol.Redeemed)) == protocol.CodeRateLimited
	})
	f.closeChain(honest, f.open(payer, honest), 7)
}

func testQuality(f *fixture) {
	buyer := f.createAccount(3)
	var spent protocol.Spent
	request := &protocol.Spend{Session: buyer.session, Sequence: 1, Purpose: protocol.PurposeQuality, Amount: initialFunds}
	if code := f.call(buyer.shard, buyer.id, request, &spent); code != protocol.CodeOK || spent.Balance.Cash != 0 || spent.Entitlement.Account != buyer.id {
		f.Fatalf("spend has code %v and reply %+v, expected an entitlement for all cash", code, spent)
	}
	if err := spent.Entitlement.Verify(f.router.Metadata().Parameters.FindPublicKey(spent.Entitlement.KeyID), time.Now()); err != nil {
		f.Error(err)
	}
}

func testBadRequests(f *fixture) {
	sender := f.createAccount(0)
	first, second := f.open(sender, f.createAccount(0)), f.open(sender, f.createAccount(0))
	for _, testCase := range []struct {
		name     string
		shard    uint16
		request  protocol.Message
		expected protocol.Code
	}{
		{"deposit from a gateway", 0, &op.Request{Operation: &op.Deposit{Account: sender.id, Amount: 5, Class: payword.Cash}}, protocol.CodeForbidden},
		{"settlement from a gateway", 0, &op.Request{Operation: &op.Deliver{}}, protocol.CodeForbidden},
		{"command of release 0.3.0", 0, &removedCommand{}, protocol.CodeMalformed},
		{"reply as a request", 0, &op.Outcome{}, protocol.CodeMalformed},
		{"balance on another shard", 1, &protocol.GetBalance{}, protocol.CodeInvalidArgument},
		{"open without chains", 0, &protocol.Open{Session: sender.session, Sequence: 9}, protocol.CodeInvalidArgument},
		{"open with too many chains", 0, &protocol.Open{Chains: make([]protocol.ChainRequest, protocol.MaxChainsPerOpen+1)}, protocol.CodeTooLarge},
		{"redeem without redemptions", 0, &protocol.Redeem{}, protocol.CodeInvalidArgument},
		{"redeem on another shard", 1, &protocol.Redeem{Shard: 1, Redemptions: []payword.Redemption{first.buildRedemption(1, false)}}, protocol.CodeInvalidArgument},
		{"redeem with two payees", 0, &protocol.Redeem{
			Redemptions: []payword.Redemption{first.buildRedemption(1, false), second.buildRedemption(1, false)},
		}, protocol.CodeInvalidArgument},
	} {
		if code := f.call(testCase.shard, sender.id, testCase.request, new(protocol.Balance)); code != testCase.expected {
			f.Errorf("%s has code %v, expected %v", testCase.name, code, testCase.expected)
		}
	}
}

func testGatewayCertificate(f *fixture) {
	network := require(mtls.LoadNetwork(f.cluster.Config, cluster.Gateway(1)))(f)
	exchange := func(protocol string, request []byte) string {
		connection := require(network.DialBroker(f.Context(), f.cluster.Config.Brokers[0], protocol))(f)
		defer connection.Close()
		_ = connection.SetDeadline(time.Now().Add(testTimeout))
		_, _ = connection.Write(request)
		answer, err := io.ReadAll(connection)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			f.Errorf("broker kept the connection with protocol %s open", protocol)
		}
		return string(answer)
	}
	for protocol, request := range map[string]string{"chunkpay-raft": "", "chunkpay-control-1": `{"method":"Control.Describe","params":[{}],"id":1}`} {
		if answer := exchange(protocol, []byte(request)); answer != "" {
			f.Errorf("broker answered a gateway on protocol %s with %q", protocol, answer)
		}
	}
	if answer := exchange(wire.BatchProtocol, wire.AppendPacket(nil, wire.PacketHello, []byte{9, 0, testShardCount, 0})); !strings.Contains(answer, "version 9") {
		f.Errorf("broker answered batch protocol version 9 with %q, expected a refusal that names it", answer)
	}
}

func TestAbandonedChainIsRefundedAfterItsWindows(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1, func(settings *config.Cluster) {
		settings.Payments.SpendWindow, settings.Payments.RedemptionWindow, settings.Payments.EpochLength = time.Second, time.Second, time.Second
		settings.Payments.AllowShortWindows = true
	})
	payer, payee := f.createAccount(0), f.createAccount(1)
	chain := f.open(payer, payee)
	f.waitUntil("the payer is refunded", func() bool { return f.readBalance(payer) == protocol.Balance{Cash: initialFunds} })
	f.redeem(payee, []payword.Redemption{chain.buildRedemption(1, false)}, protocol.CodeExpired)
}

// removedCommand has the message type of the commands of release 0.3.0.
type removedCommand struct{ protocol.GetBalance }

func (*removedCommand) Type() protocol.Type { return 64 }
