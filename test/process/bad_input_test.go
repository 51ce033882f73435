package process_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// encodedMessage is a message with any type and body.
type encodedMessage struct {
	messageType protocol.Type
	body        []byte
}

func (m encodedMessage) Type() protocol.Type      { return m.messageType }
func (m encodedMessage) Transcode(c *codec.Codec) { c.Array(m.body) }

// TestBadInputIsRefusedAndHasNoEffect also fails if any process of the cluster exits.
func TestBadInputIsRefusedAndHasNoEffect(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	for name, test := range map[string]func(*testing.T, *harness){
		"redemptions":    testForgedRedemptions,
		"requests":       testInvalidRequests,
		"altered bodies": testAlteredBodies,
		"logins":         testInvalidLogins,
		"frames":         testInvalidFrames,
	} {
		h.runSubtest(name, test)
	}
	testutil.RequireNoError(t, h.Err())
	h.requireBalancedAudit()
}

func testForgedRedemptions(t *testing.T, h *harness) {
	payer, payee := h.connectPair()
	outsider := h.connectDevice(h.createAccount(payword.Cash, 0), 0)
	chain, otherChain := h.openChain(payer, payee, 100), h.openChain(payer, payee, 100)
	wrongKey := payword.NewAuthenticator([]byte("not the broker's key"))
	for name, testCase := range map[string]struct {
		sender   device
		change   func(*payword.Redemption)
		expected protocol.Code
	}{
		"invented token":         {payee, func(r *payword.Redemption) { r.Token[0]++ }, protocol.CodeBadToken},
		"higher index":           {payee, func(r *payword.Redemption) { r.Index++ }, protocol.CodeBadToken},
		"index above the length": {payee, func(r *payword.Redemption) { r.Index = math.MaxUint16 }, protocol.CodeBadToken},
		"token of another chain": {payee, func(r *payword.Redemption) { r.Token = otherChain.tokens.Token(r.Index) }, protocol.CodeBadToken},
		"higher price":           {payee, func(r *payword.Redemption) { r.Terms.Price++ }, protocol.CodeBadTag},
		"no fee":                 {payee, func(r *payword.Redemption) { r.Terms.Fee = 0 }, protocol.CodeBadTag},
		"another chain ID":       {payee, func(r *payword.Redemption) { r.Terms.Chain = otherChain.commitment.Terms.Chain }, protocol.CodeBadTag},
		"moved anchor":           {payee, func(r *payword.Redemption) { r.Anchor.Index, r.Index = 5, r.Index+5 }, protocol.CodeBadTag},
		"tag under a wrong key":  {payee, func(r *payword.Redemption) { r.Anchor = wrongKey.IssueAnchor(&r.Terms, 0, r.Anchor.Token) }, protocol.CodeBadTag},
		"unknown key ID":         {payee, func(r *payword.Redemption) { r.Terms.KeyID = 999 }, protocol.CodeUnknownKey},
		"payee replaced":         {outsider, func(r *payword.Redemption) { r.Terms.Payee = outsider.Handle() }, protocol.CodeBadTag},
		"sent by an outsider":    {outsider, func(*payword.Redemption) {}, protocol.CodeForbidden},
		"finalized by the payer": {payer, func(r *payword.Redemption) { r.Final = true }, protocol.CodeForbidden},
	} {
		redeem := chain.buildRedeem(10, false)
		testCase.change(&redeem.Redemptions[0])
		redeem.Shard = redeem.Redemptions[0].Terms.Payee.Account.Shard(h.Config.ShardCount)
		testutil.RequireEqual(t, "result for "+name, sendRedeem(h.ctx, testCase.sender, redeem), protocol.RedeemResult{Code: testCase.expected})
	}

	// A genuine redemption must not be credited on a shard other than the payee's.
	misrouted := chain.buildRedeem(10, false)
	for _, shard := range []uint16{(misrouted.Shard + 1) % h.Config.ShardCount, math.MaxUint16} {
		misrouted.Shard = shard
		requireCode(t, payee.Call(h.ctx, misrouted, new(protocol.Redeemed)), protocol.CodeInvalidArgument)
	}
	testutil.RequireEqual(t, "outsider's balance", h.readBalance(outsider), client.Balance{})
	testutil.RequireEqual(t, "payee's balance", h.readBalance(payee), client.Balance{})
	testutil.RequireEqual(t, "tokens that the genuine redemption credited", sendRedeem(h.ctx, payee, chain.buildRedeem(10, false)).CreditedCount, 10)
}

func testInvalidRequests(t *testing.T, h *harness) {
	payer, payee := h.connectPair()
	session, handle := h.startSession(payer), payee.Handle()
	accepted := buildChain(session, 5, handle, 100)
	testutil.RequireNoError(t, accepted.requestCommitment(h.ctx, payer))
	buildOpen := func(chainCount int) *protocol.Open {
		return &protocol.Open{Session: session, Sequence: 6, Chains: slices.Repeat(accepted.open.Chains, chainCount)}
	}
	buildSpend := func(purpose protocol.Purpose, amount int64) *protocol.Spend {
		return &protocol.Spend{Session: h.startSession(payer), Sequence: 1, Purpose: purpose, Amount: amount}
	}
	validBody, redeem := codec.Append(nil, buildOpen(1)), accepted.buildRedeem(1, false)
	redeem.Redemptions = slices.Repeat(redeem.Redemptions, protocol.MaxRedemptionsPerRedeem+1)
	for name, testCase := range map[string]struct {
		request  protocol.Message
		expected protocol.Code
	}{
		"reused sequence":            {buildChain(session, 5, handle, 100).open, protocol.CodeConflict},
		"earlier sequence":           {buildChain(session, 4, handle, 100).open, protocol.CodeStaleSequence},
		"session of another account": {buildChain(h.startSession(payee), 1, handle, 100).open, protocol.CodeUnknownSession},
		"no chain":                   {buildOpen(0), protocol.CodeInvalidArgument},
		"too many chains":            {buildOpen(protocol.MaxChainsPerOpen + 1), protocol.CodeTooLarge},
		"too many redemptions":       {redeem, protocol.CodeTooLarge},
		"truncated body":             {encodedMessage{protocol.TypeOpen, validBody[:len(validBody)-1]}, protocol.CodeMalformed},
		"trailing byte":              {encodedMessage{protocol.TypeOpen, append(slices.Clip(validBody), 0)}, protocol.CodeMalformed},
		"empty redemption":           {encodedMessage{protocol.TypeRedeem, nil}, protocol.CodeMalformed},
		"reply as a request":         {&protocol.Balance{Cash: ampleFunds}, protocol.CodeMalformed},
		"type between services":      {encodedMessage{64, validBody}, protocol.CodeMalformed},
		"negative spend":             {buildSpend(protocol.PurposeQuality, -1), protocol.CodeInvalidArgument},
		"overflowing spend":          {buildSpend(protocol.PurposeBill, math.MaxInt64), protocol.CodeInvalidArgument},
		"unknown purpose":            {buildSpend(9, 1), protocol.CodeInvalidArgument},
		"spend of an allowance":      {buildSpend(protocol.PurposeQuality, 1000), protocol.CodeInsufficientFunds},
	} {
		t.Run(name, func(t *testing.T) {
			requireCode(t, payer.Call(h.ctx, testCase.request, new(protocol.Opened)), testCase.expected)
		})
	}
	for _, length := range []uint16{0, payword.MaxChainLength + 1} {
		requireCode(t, buildChain(h.startSession(payer), 1, handle, length).requestCommitment(h.ctx, payer), protocol.CodeInvalidArgument)
	}
	testutil.RequireEqual(t, "balance", h.readBalance(payer), client.Balance{Allowance: ampleFunds - 100*price, Escrow: 100 * price})
	testutil.RequireEqual(t, "connection count", payer.Stats().Connections, 1)
}

// testAlteredBodies flips one bit in each byte of a genuine redemption.
func testAlteredBodies(t *testing.T, h *harness) {
	payer, payee := h.connectPair()
	chain := h.openChain(payer, payee, 100)
	genuine := codec.Append(nil, chain.buildRedeem(10, false))
	seed := rand.Uint64()
	random := rand.New(rand.NewPCG(seed, 0))
	// The last byte is Final, either value of which is genuine.
	for offsets := range slices.Chunk(random.Perm(len(genuine)-1), 32) {
		var attempts []func()
		for _, offset := range offsets {
			altered := slices.Clone(genuine)
			altered[offset] ^= 1 << random.IntN(8)
			attempts = append(attempts, func() {
				var redeemed protocol.Redeemed
				err := payee.CallOnce(h.ctx, encodedMessage{protocol.TypeRedeem, altered}, &redeemed)
				if err == nil && redeemed.Results[0].Code == protocol.CodeOK {
					t.Errorf("seed %d: a redemption that differs at offset %d was acknowledged", seed, offset)
				}
			})
		}
		runTogether(attempts)
	}
	testutil.RequireEqual(t, "balance", h.readBalance(payee), client.Balance{})
}

// exchangeFrame sends frame on a new connection, and returns the first refusal,
// or the error that ends the connection.
func (h *harness) exchangeFrame(frame []byte) error {
	conn, err := (&client.TLSDialer{TLS: h.viewerTLS}).Dial(h.ctx, h.Config.Gateways[0].Address)
	testutil.RequireNoError(h.t, err)
	defer conn.Close()
	defer context.AfterFunc(h.ctx, func() { conn.Close() })()
	// The gateway may refuse a frame by its header, and close before the write has ended.
	writeErr := conn.WriteFrame(frame)
	for err == nil {
		frame, err = conn.ReadFrame()
		for _, message := range splitFrame(frame) {
			if message.Type() == protocol.TypeError {
				return message.Decode(new(protocol.Welcome))
			}
		}
	}
	return errors.Join(writeErr, err)
}

func buildHello(token string) []byte {
	return protocol.AppendMessage(nil, 1, &protocol.Hello{Version: protocol.Version, LoginToken: token})
}

func testInvalidLogins(t *testing.T, h *harness) {
	_, foreignKey, err := ed25519.GenerateKey(nil)
	testutil.RequireNoError(t, err)
	forged, err := auth.NewIssuer(foreignKey, h.Config.Login.Issuer, h.Config.Login.Audience).IssueToken("alice", time.Hour, auth.Claims{})
	testutil.RequireNoError(t, err)
	genuine := h.issueToken("alice", time.Hour)
	for name, testCase := range map[string]struct {
		frame    []byte
		expected protocol.Code
	}{
		"wrong key":       {buildHello(forged), protocol.CodeUnauthenticated},
		"truncated token": {buildHello(genuine[:len(genuine)-4]), protocol.CodeUnauthenticated},
		"expired token":   {buildHello(h.issueToken("alice", -time.Hour)), protocol.CodeLoginExpired},
		"oversized token": {buildHello(strings.Repeat("x", protocol.MaxLoginTokenSize+1)), protocol.CodeTooLarge},
		"later version":   {protocol.AppendMessage(nil, 1, &protocol.Hello{Version: protocol.Version + 1, LoginToken: genuine}), protocol.CodeUnsupportedVersion},
		"no login":        {protocol.AppendMessage(nil, 1, &protocol.GetBalance{}), protocol.CodeUnauthenticated},
	} {
		t.Run(name, func(t *testing.T) { requireCode(t, h.exchangeFrame(testCase.frame), testCase.expected) })
	}
}

func testInvalidFrames(t *testing.T, h *harness) {
	token := h.issueToken("alice", time.Hour)
	truncated := protocol.AppendMessage(buildHello(token), 2, &protocol.Spend{})
	requireCode(t, h.exchangeFrame(truncated[:len(truncated)-1]), protocol.CodeMalformed)
	requireCode(t, h.exchangeFrame(append(buildHello(token), make([]byte, protocol.MaxFrameSize)...)), protocol.CodeTooLarge)
	h.readBalance(h.connectDevice("alice", 0))
}
