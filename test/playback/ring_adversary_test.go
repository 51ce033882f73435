package playback

import (
	"errors"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// ringChainLength is the length of the chain that a ring member requests.
	ringChainLength = 1000
	// ringFunding, in tokens, is enough for the ledger to grant that length.
	ringFunding = 10 * ringChainLength
)

// ringMember is an account that pays its accomplices for no chunks.
type ringMember struct {
	*client.Client
	t       *testing.T
	fixture *fixture
	subject string
}

func (f *fixture) startRingMember(t *testing.T, name string) *ringMember {
	subject := formatSwarm(t) + "-" + name
	config := f.buildClientConfig(t, subject, 0)
	config.UseCash = true
	// With no reserve, a Payer opens no second chain while the first has tokens to spare.
	config.Policy = client.Policy{ChainLength: ringChainLength, BalanceShareDivisor: 1, OutageReserve: time.Nanosecond}
	m := &ringMember{Client: startClient(t, config, client.Announce{}), t: t, fixture: f, subject: subject}
	m.expectWrite(protocol.CodeOK, func() ([]admin.Result, error) {
		return f.admin.SetBillAmounts(t.Context(), []admin.BillAmount{{Account: subject, Amount: ledger.MaxAmount}})
	})
	return m
}

// computeValue returns the price of tokenCount tokens, and what their payee earns.
func (f *fixture) computeValue(tokenCount int64) (price, earning int64) {
	return tokenCount * int64(f.settings.Price), tokenCount * int64(f.settings.Price-f.settings.Fee)
}

// expectWrite repeats an idempotent write of billing until its outcome is known.
func (m *ringMember) expectWrite(expectedCode protocol.Code, write func() ([]admin.Result, error)) {
	m.t.Helper()
	var code protocol.Code
	testutil.WaitUntil(m.t, waitTimeout, "the write has an outcome", func() bool {
		results, err := write()
		if err == nil {
			code = results[0].Code
		}
		return err == nil && !code.Retryable()
	})
	if code != expectedCode {
		m.t.Fatalf("the write for %s has code %v, expected %v", m.subject, code, expectedCode)
	}
}

// depositCredit makes a deposit, which is disputable if it is cash.
func (m *ringMember) depositCredit(reference string, class payword.Class, amount int64, expectedCode protocol.Code) {
	m.t.Helper()
	deposit := admin.Deposit{Account: m.subject, Amount: amount, Class: class, Reference: m.subject + reference, Disputable: class == payword.Cash}
	m.expectWrite(expectedCode, func() ([]admin.Result, error) {
		return m.fixture.admin.Deposit(m.t.Context(), []admin.Deposit{deposit})
	})
}

// ringChain is one chain between two members.
type ringChain struct {
	payer       *client.Payer
	payee       *client.Payee
	payeeMember *ringMember
}

// openChain returns a chain to payee, or the ledger's refusal.
func (m *ringMember) openChain(payee *ringMember) (*ringChain, error) {
	testutil.Must(m.GetBalance(m.t.Context())) // The client sizes a chain from the last balance.
	chain := &ringChain{m.NewPayer(client.Candidate{Handle: payee.Handle()}, nil), payee.NewPayee(m.Account()), payee}
	var commitments []*payword.Commitment
	var refusal *client.Error
	testutil.WaitUntil(m.t, waitTimeout, "a chain is opened or refused", func() bool {
		commitments = chain.payer.TakeCommitments()
		return len(commitments) > 0 || errors.As(chain.payer.Err(), &refusal) && !refusal.Reason.Retryable()
	})
	if len(commitments) == 0 {
		chain.payer.Close()
		return nil, refusal
	}
	return chain, chain.payee.AcceptCommitment(commitments[0])
}

// settleTokens pays tokenCount tokens, and redeems them as final.
func (c *ringChain) settleTokens(tokenCount int) {
	payments := testutil.Must(c.payer.Pay(tokenCount * payword.ChunkSize))
	c.payer.Close()
	for _, payment := range payments {
		testutil.Must(c.payee.AcceptPayment(payment))
	}
	c.payee.Close()
	if err := c.payeeMember.Flush(c.payeeMember.t.Context()); err != nil {
		c.payeeMember.t.Fatal(err)
	}
}

// expectBalance waits for settlement to produce expected, whose Earned is ignored.
func (m *ringMember) expectBalance(expected client.Balance) {
	m.t.Helper()
	var balance client.Balance
	testutil.WaitUntil(m.t, waitTimeout, "the chains are settled", func() bool {
		balance = m.fixture.getBalance(m.t, m.subject)
		return balance.Escrow == expected.Escrow
	})
	if balance.Earned = 0; balance != expected {
		m.t.Fatalf("the balance of %s is %+v, expected %+v", m.subject, balance, expected)
	}
}

// expectSpendRefusal checks that the ledger refuses amount for every purpose.
func (m *ringMember) expectSpendRefusal(amount int64, expectedCode protocol.Code) {
	m.t.Helper()
	for _, purpose := range []client.Purpose{client.PurposeBill, client.PurposeQuality} {
		if _, err := m.Spend(m.t.Context(), purpose, amount); !hasCode(err, expectedCode) {
			m.t.Errorf("%s: Spend(%v, %d) = %v, expected code %v", m.subject, purpose, amount, err, expectedCode)
		}
	}
}

func hasCode(err error, code protocol.Code) bool {
	refusal, refused := errors.AsType[*client.Error](err)
	return refused && refusal.Reason == code
}

// A gift passes through two accounts and is still promo.
func testRingCannotLaunderPromo(t *testing.T, f *fixture) {
	first, second, third := f.startRingMember(t, "first"), f.startRingMember(t, "second"), f.startRingMember(t, "third")
	const firstTokenCount, secondTokenCount = 900, 64
	gift, _ := f.computeValue(ringFunding)
	_, firstEarning := f.computeValue(firstTokenCount)
	secondPrice, secondEarning := f.computeValue(secondTokenCount)
	first.depositCredit("gift", payword.Promo, gift, protocol.CodeOK)
	testutil.Must(first.openChain(second)).settleTokens(firstTokenCount)
	second.expectBalance(client.Balance{Promo: firstEarning})
	testutil.Must(second.openChain(third)).settleTokens(secondTokenCount)
	second.expectBalance(client.Balance{Promo: firstEarning - secondPrice})
	third.expectBalance(client.Balance{Promo: secondEarning})
	for _, member := range []*ringMember{first, second, third} {
		member.expectSpendRefusal(int64(f.settings.Price), protocol.CodeInsufficientFunds)
	}
}

// The subscriber holds part of its allowance in escrow during the next top-up, to
// carry that part over. What it then pays its accomplice loses the fee.
func testRingLaundersAtMostOneAllowance(t *testing.T, f *fixture) {
	subscriber, accomplice := f.startRingMember(t, "subscriber"), f.startRingMember(t, "accomplice")
	const tokenCount = 900
	allowance, _ := f.computeValue(ringFunding)
	escrow, _ := f.computeValue(ringChainLength)
	price, earning := f.computeValue(tokenCount)
	subscriber.depositCredit("period 1", payword.Allowance, allowance, protocol.CodeOK)
	subscriber.expectSpendRefusal(price, protocol.CodeInsufficientFunds)
	chain := testutil.Must(subscriber.openChain(accomplice))
	subscriber.depositCredit("period 2", payword.Allowance, allowance, protocol.CodeOK)
	subscriber.expectBalance(client.Balance{Allowance: allowance - escrow, Escrow: escrow})

	chain.settleTokens(tokenCount)
	subscriber.expectBalance(client.Balance{Allowance: allowance - price})
	accomplice.expectSpendRefusal(earning+1, protocol.CodeInsufficientFunds)
	testutil.Must(accomplice.Spend(t.Context(), client.PurposeBill, earning))
	accomplice.expectBalance(client.Balance{})
}

// The payer deposits up to the dispute limit, moves some to an accomplice, holds
// more in escrow, and charges the deposit back.
func testChargebackRingGainsLessThanItsDebt(t *testing.T, f *fixture) {
	payer, accomplice := f.startRingMember(t, "payer"), f.startRingMember(t, "accomplice")
	limit := ledger.DefaultPolicy().DisputeLimit
	payer.depositCredit("card", payword.Cash, limit, protocol.CodeOK)
	payer.depositCredit("second card", payword.Cash, 1, protocol.CodeDisputeLimit)
	const earlyTokenCount, lateTokenCount = 900, 400
	testutil.Must(payer.openChain(accomplice)).settleTokens(earlyTokenCount)
	heldChain := testutil.Must(payer.openChain(accomplice))
	earlyPrice, _ := f.computeValue(earlyTokenCount)
	escrow, _ := f.computeValue(ringChainLength)
	payer.expectBalance(client.Balance{Cash: limit - earlyPrice - escrow, Escrow: escrow})

	payer.expectWrite(protocol.CodeOK, func() ([]admin.Result, error) {
		return f.admin.ChargeBack(t.Context(), []admin.Chargeback{{Account: payer.subject, Reference: payer.subject + "card"}})
	})
	payer.expectBalance(client.Balance{Escrow: escrow, Debt: earlyPrice})
	// The held chain stays funded. The chargeback takes its refund, and what it has paid becomes debt.
	heldChain.settleTokens(lateTokenCount)
	debt, gain := f.computeValue(earlyTokenCount + lateTokenCount)
	payer.expectBalance(client.Balance{Debt: debt})
	accomplice.expectSpendRefusal(gain+1, protocol.CodeInsufficientFunds)
	testutil.Must(accomplice.Spend(t.Context(), client.PurposeBill, gain))

	// The payer cannot repeat this: the limit still counts the deposit, and a gift neither repays nor pays.
	payer.depositCredit("third card", payword.Cash, 1, protocol.CodeDisputeLimit)
	payer.depositCredit("gift", payword.Promo, debt, protocol.CodeOK)
	if _, err := payer.openChain(accomplice); !hasCode(err, protocol.CodeInDebt) {
		t.Errorf("the debtor's open = %v, expected code %v", err, protocol.CodeInDebt)
	}
	payer.expectSpendRefusal(1, protocol.CodeInDebt)
	payer.expectBalance(client.Balance{Promo: debt, Debt: debt})
	if audit := testutil.Must(f.admin.RunAudit(t.Context())); len(audit.Violations) > 0 || audit.Debt != debt {
		t.Errorf("the audit has violations %v and debt %d, expected none and %d", audit.Violations, audit.Debt, debt)
	}
}
