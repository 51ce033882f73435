package history

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const payer, payee = 0, 1

// example is a valid history with one chain of 10 tokens at a price of 100 and
// a fee of 10. Each attempt lasts one second, and none overlap.
type example struct {
	History
	now time.Duration

	session, otherSession, open, payerRead, interim, refused, payeeRead *Operation
	forged, final, settledRead, spend, refusedSpend, late               *Operation
	quote, secondClick, laterQuote, statement                           *Operation
}

func (e *example) add(o Operation, attempts ...Attempt) *Operation {
	for _, attempt := range attempts {
		attempt.Call, attempt.Return = e.now, e.now+time.Second
		e.now += 2 * time.Second
		o.Attempts = append(o.Attempts, attempt)
	}
	o.ID = len(e.Operations)
	e.Operations = append(e.Operations, &o)
	return &o
}

func newExample() *example {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	e := &example{History: History{
		Accounts:      []payword.AccountID{{1}, {2}},
		Parameters:    protocol.Parameters{Price: 100, Fee: 10, PublicKeys: []protocol.PublicKey{{ID: 1, Key: key.Public().(ed25519.PublicKey)}}},
		ExpiryWindow:  29 * time.Second,
		FinalBalances: []protocol.Balance{{Cash: 4000}, {Cash: 540, Earned: 540}},
		Audit:         &admin.Audit{},
	}}
	e.Audit.Balanced, e.Audit.Totals.Fees, e.Audit.Totals.SpentQuality = true, 60, 400

	session, handle := payword.SessionID{Number: 1}, payword.Handle{Account: e.Accounts[payee]}
	terms := payword.Terms{
		Salt: payword.DeriveSalt(session, 1, 0), Length: 10, Price: 100, Fee: 10,
		Class: payword.Cash, Payer: e.Accounts[payer], Payee: handle, KeyID: 1,
	}
	commitments := []payword.Commitment{{Terms: terms}}
	payword.SignCommitments(key, commitments)
	opened := func() Attempt {
		return Attempt{Opened: []protocol.OpenResult{{Commitment: commitments[0]}}, Balance: &protocol.Balance{Cash: 4000, Escrow: 1000}}
	}
	redeem := func(index uint16, final bool, invalid string) Operation {
		redemptions := []payword.Redemption{{Terms: terms, Index: index, Final: final}}
		return Operation{Kind: KindRedeem, Account: payee, Invalid: invalid, Redeem: &protocol.Redeem{Redemptions: redemptions}}
	}
	redeemed := func(code protocol.Code, creditedCount uint16, earned int64) Attempt {
		return Attempt{Redeemed: []protocol.RedeemResult{{Code: code, CreditedCount: creditedCount}}, Balance: &protocol.Balance{Cash: earned, Earned: earned}}
	}
	unknown := Attempt{Code: protocol.CodeUnknown}

	e.add(Operation{Kind: KindDeposit, Deposit: &admin.Deposit{Amount: 5000, Class: payword.Cash}}, unknown, Attempt{})
	e.session = e.add(Operation{Kind: KindSession}, Attempt{Session: session, Balance: &protocol.Balance{Cash: 5000}})
	e.otherSession = e.add(Operation{Kind: KindSession}, Attempt{Session: payword.SessionID{Number: 2}})
	open := &protocol.Open{Session: session, Sequence: 1, UseCash: true, Chains: []protocol.ChainRequest{{Payee: handle, Length: 16}}}
	e.open = e.add(Operation{Kind: KindOpen, Open: open}, opened(), opened())
	e.payerRead = e.add(Operation{Kind: KindRead}, Attempt{Balance: &protocol.Balance{Cash: 4000, Escrow: 1000}})
	e.interim = e.add(redeem(4, false, ""), redeemed(protocol.CodeOK, 4, 360), redeemed(protocol.CodeOK, 0, 360))
	e.refused = e.add(redeem(5, false, ""), Attempt{Code: protocol.CodeUnavailable})
	e.payeeRead = e.add(Operation{Kind: KindRead, Account: payee}, Attempt{Balance: &protocol.Balance{Cash: 360, Earned: 360}})
	e.forged = e.add(redeem(9, false, "its token is forged"), redeemed(protocol.CodeBadToken, 0, 360))
	e.final = e.add(redeem(6, true, ""), unknown, redeemed(protocol.CodeAlreadyFinal, 0, 540))
	e.settledRead = e.add(Operation{Kind: KindRead}, Attempt{Balance: &protocol.Balance{Cash: 4400}})
	entitled := func() *protocol.EntitlementState {
		state := &protocol.EntitlementState{ExpiresAt: 50, Entitlement: payword.Entitlement{Account: e.Accounts[payer], ExpiresAt: 50, KeyID: 1}}
		state.Entitlement.Sign(key)
		return state
	}
	e.quote = e.add(Operation{Kind: KindQuote}, Attempt{Quote: &protocol.EntitlementState{}})
	purchase := Operation{Kind: KindSpend, Spend: &protocol.Spend{Amount: 400}, Quote: &protocol.EntitlementState{}}
	e.spend = e.add(purchase, unknown, Attempt{Balance: &protocol.Balance{Cash: 4000}, Quote: entitled()})
	e.refusedSpend = e.add(Operation{Kind: KindSpend, Spend: &protocol.Spend{Amount: 4001}}, Attempt{Code: protocol.CodeInsufficientFunds})
	e.late = e.add(redeem(7, false, ""), redeemed(protocol.CodeExpired, 0, 540))
	e.secondClick = e.add(purchase, Attempt{Code: protocol.CodeAlreadyPurchased})
	e.laterQuote = e.add(Operation{Kind: KindQuote}, Attempt{Quote: entitled()})
	e.statement = e.add(Operation{Kind: KindStatement}, Attempt{Statement: &Statement{ClosingTotal: 4000, Days: []StatementDay{{Deposited: 5000, SpentQuality: 400}}}})
	return e
}

// addChargeback takes 500 from the payer just before payerRead, and of that awaits pending from escrow.
func (e *example) addChargeback(pending, readCash int64) {
	end := e.payerRead.Attempts[0].Call
	e.Operations = append(e.Operations, &Operation{
		ID: len(e.Operations), Kind: KindChargeback, Deposit: &admin.Deposit{Amount: 500, Class: payword.Cash},
		Attempts: []Attempt{{Call: end - 200*time.Millisecond, Return: end - 100*time.Millisecond, Amount: 500, Pending: pending}},
	})
	e.payerRead.Attempts[0].Balance.Cash = readCash
	e.settledRead.Attempts[0].Balance.Cash -= 500
	getLastAttempt(e.spend).Balance.Cash -= 500
	e.FinalBalances[payer].Cash -= 500
	e.statement.Attempts = []Attempt{{Code: protocol.CodeUnavailable}}
}

// addFinalChargeback takes 500 from the payer after all other operations.
func (e *example) addFinalChargeback() {
	e.add(Operation{Kind: KindChargeback, Deposit: &admin.Deposit{Amount: 500, Class: payword.Cash}}, Attempt{Amount: 500})
	e.FinalBalances[payer].Cash -= 500
}

func getLastAttempt(o *Operation) *Attempt { return &o.Attempts[len(o.Attempts)-1] }

func TestValidHistoriesPass(t *testing.T) {
	for name, change := range map[string]func(*example){
		"the example":          func(*example) {},
		"a chargeback":         func(e *example) { e.addChargeback(0, 3500) },
		"a pending chargeback": func(e *example) { e.addChargeback(500, 4000) },
		"two chargebacks": func(e *example) {
			e.addChargeback(0, 3500)
			e.addFinalChargeback()
		},
		"a refund that is still on its way": func(e *example) {
			*e.settledRead.Attempts[0].Balance = protocol.Balance{Cash: 4000, Escrow: 1000}
		},
		"an unknown attempt without effect": func(e *example) {
			getLastAttempt(e.final).Redeemed[0] = protocol.RedeemResult{CreditedCount: 2}
		},
		"a redemption that its gateway has repeated": func(e *example) {
			e.interim.Attempts[0].Endpoint, e.interim.Attempts[0].IsRepeated = "gateway/http", true
			e.interim.Attempts[0].Redeemed[0] = protocol.RedeemResult{CreditedIndex: protocol.NewKnownIndex(4)}
		},
		"an old value from a read that overlaps the write": func(e *example) {
			e.payeeRead.Attempts[0].Call, e.payeeRead.Attempts[0].Balance = e.interim.Attempts[0].Call, &protocol.Balance{}
		},
		"a window that ends with the late redemption": func(e *example) { e.ExpiryWindow += 2 * time.Second },
		"an outage before the open":                   func(e *example) { e.Outages = []Interval{{End: e.open.Attempts[0].Call}} },
	} {
		t.Run(name, func(t *testing.T) {
			e := newExample()
			change(e)
			if violations := Check(&e.History); len(violations) > 0 {
				t.Errorf("Check returned %v, expected no violation", violations)
			}
		})
	}
}

func TestEachRuleCanFail(t *testing.T) {
	for _, testCase := range []struct {
		name         string
		expectedRule Rule
		change       func(*example)
	}{
		{"repeat is credited again", RuleChain, func(e *example) { getLastAttempt(e.interim).Redeemed[0].CreditedCount = 4 }},
		{"credited index is wrong", RuleChain, func(e *example) {
			getLastAttempt(e.interim).Redeemed[0].CreditedIndex = protocol.NewKnownIndex(3)
		}},
		{"first redemption over a WebSocket credits nothing", RuleChain, func(e *example) { e.interim.Attempts[0].Redeemed[0].CreditedCount = 0 }},
		{"HTTP redemption without a repeat credits nothing", RuleChain, func(e *example) {
			e.interim.Attempts[0].Endpoint = "gateway/http"
			e.interim.Attempts[0].Redeemed[0] = protocol.RedeemResult{CreditedIndex: protocol.NewKnownIndex(4)}
		}},
		{"HTTP redemption without a repeat finds its open chain final", RuleChain, func(e *example) {
			e.final.Attempts = e.final.Attempts[1:]
			e.final.Attempts[0].Endpoint = "gateway/http"
		}},
		{"read misses a chargeback", RuleBalance, func(e *example) { e.addChargeback(0, 4000) }},
		{"read misses a chargeback that another follows", RuleBalance, func(e *example) {
			e.addChargeback(0, 4000)
			e.addFinalChargeback()
		}},
		{"final chain is acknowledged", RuleChain, func(e *example) { e.late.Attempts[0].Redeemed[0].Code = protocol.CodeOK }},
		{"open chain is reported final", RuleChain, func(e *example) { getLastAttempt(e.interim).Redeemed[0].Code = protocol.CodeAlreadyFinal }},
		{"stale read", RuleBalance, func(e *example) { e.payeeRead.Attempts[0].Balance = &protocol.Balance{} }},
		{"lost deposit", RuleBalance, func(e *example) { e.session.Attempts[0].Balance = &protocol.Balance{} }},
		{"refused redemption is credited", RuleBalance, func(e *example) { e.payeeRead.Attempts[0].Balance = &protocol.Balance{Cash: 450, Earned: 450} }},
		{"retried spend is debited twice", RuleBalance, func(e *example) { getLastAttempt(e.spend).Balance.Cash = 3600 }},
		{"refund is reverted", RuleBalance, func(e *example) { *getLastAttempt(e.spend).Balance = protocol.Balance{Cash: 3600, Escrow: 1000} }},
		{"first deposit is a duplicate", RuleDuplicate, func(e *example) { e.Operations[0].Attempts = []Attempt{{IsDuplicate: true}} }},
		{"repeated deposit is no duplicate", RuleDuplicate, func(e *example) { e.Operations[0].Attempts[0].Code = protocol.CodeOK }},
		{"repeated open gets another chain", RuleIdempotence, func(e *example) { getLastAttempt(e.open).Opened[0].Commitment.Terms.Chain.Sequence++ }},
		{"refused spend succeeds when repeated", RuleIdempotence, func(e *example) { e.refusedSpend.Attempts = append(e.refusedSpend.Attempts, Attempt{}) }},
		{"session is issued twice", RuleUniqueness, func(e *example) { e.otherSession.Attempts[0].Session.Number = 1 }},
		{"chain ID is issued twice", RuleUniqueness, func(e *example) { e.add(Operation{Kind: KindOpen, Open: e.open.Open}, e.open.Attempts[0]) }},
		{"negative balance", RuleOverdraft, func(e *example) { getLastAttempt(e.spend).Balance.Cash = -1 }},
		{"doubled refund", RuleSettlement, func(e *example) { *e.settledRead.Attempts[0].Balance = protocol.Balance{Cash: 4800, Escrow: -400} }},
		{"missing refund", RuleSettlement, func(e *example) { e.settledRead.Attempts[0].Balance.Cash = 4000 }},
		{"refund in another class", RuleSettlement, func(e *example) { *e.settledRead.Attempts[0].Balance = protocol.Balance{Cash: 4000, Promo: 400} }},
		{"refund of an open chain", RuleSettlement, func(e *example) { *e.payerRead.Attempts[0].Balance = protocol.Balance{Cash: 4400} }},
		{"escrow remains", RuleSettlement, func(e *example) { e.FinalBalances[payer].Escrow = 100 }},
		{"no reply", RuleOutcome, func(e *example) { e.final.Attempts[0].Unanswered = true }},
		{"outcome stays unknown", RuleOutcome, func(e *example) { e.refused.Attempts[0].Code = protocol.CodeUnknown }},
		{"rolling restart fails a request", RuleRestart, func(e *example) {
			e.RollingRestarts, e.final.Attempts[0].Delivered = []Interval{{End: e.now}}, true
		}},
		{"forged token is acknowledged", RuleInvalid, func(e *example) { e.forged.Attempts[0].Redeemed[0].Code = protocol.CodeOK }},
		{"credit is minted", RuleConservation, func(e *example) { e.FinalBalances[payer].Cash++ }},
		{"audit is unbalanced", RuleConservation, func(e *example) { e.Audit.Balanced = false }},
		{"audit has other fees", RuleConservation, func(e *example) { e.Audit.Totals.Fees++ }},
		{"bad signature", RuleCommitment, func(e *example) { e.open.Attempts[0].Opened[0].Commitment.Signature[0] ^= 1 }},
		{"commitment on another root", RuleCommitment, func(e *example) { e.open.Open.Chains[0].Root[0] ^= 1 }},
		{"cash is used without consent", RuleCommitment, func(e *example) { e.open.Open.UseCash = false }},
		{"valid token is refused", RuleRefusal, func(e *example) { e.late.Attempts[0].Redeemed[0].Code = protocol.CodeChainLost }},
		{"named session is refused below the limit", RuleRefusal, func(e *example) {
			e.add(Operation{Kind: KindOpen, Open: &protocol.Open{Session: payword.NewClientSession(), Sequence: 1}}, Attempt{Code: protocol.CodeUnknownSession})
		}},
		{"deposit without an expiry is refused as expired", RuleRefusal, func(e *example) {
			e.add(Operation{Kind: KindDeposit, Deposit: &admin.Deposit{}}, Attempt{Code: protocol.CodeExpired})
		}},
		{"deposit is refused before its expiry", RuleRefusal, func(e *example) {
			e.add(Operation{Kind: KindDeposit, Deposit: &admin.Deposit{ExpiresAt: e.StartTime.Add(time.Hour)}}, Attempt{Code: protocol.CodeExpired})
		}},
		{"funded spend is refused", RuleRefusal, func(e *example) { e.refusedSpend.Spend.Amount = 4000 }},
		{"quote buys twice", RulePurchase, func(e *example) {
			e.secondClick.Attempts[0].Code, e.secondClick.Attempts[0].Quote = protocol.CodeOK, e.laterQuote.Attempts[0].Quote
		}},
		{"current quote is refused", RulePurchase, func(e *example) { e.secondClick.Quote = e.laterQuote.Attempts[0].Quote }},
		{"stale entitlement", RuleEntitlement, func(e *example) { e.laterQuote.Attempts[0].Quote = &protocol.EntitlementState{} }},
		{"unsigned entitlement", RuleEntitlement, func(e *example) { e.laterQuote.Attempts[0].Quote.Entitlement.Signature[0] ^= 1 }},
		{"statement omits a deposit", RuleStatement, func(e *example) { e.statement.Attempts[0].Statement.Days[0].Deposited = 0 }},
		{"statement repeats a spend", RuleStatement, func(e *example) { e.statement.Attempts[0].Statement.Days[0].SpentQuality *= 2 }},
		{"statement has another total", RuleStatement, func(e *example) { e.statement.Attempts[0].Statement.ClosingTotal++ }},
		{"statement has an unexplained amount", RuleStatement, func(e *example) { e.statement.Attempts[0].Statement.Days[0].Unitemized++ }},
		{"statement lacks a file", RuleStatement, func(e *example) { e.statement.Attempts[0].Statement.Gaps = []StatementGap{{"unreadable"}} }},
		{"statement lacks a day", RuleStatement, func(e *example) { e.statement.Attempts[0].Statement.Gaps = []StatementGap{{"not_kept"}} }},
		{"longer window is not kept", RuleExpiry, func(e *example) {
			e.ExpiryWindow, e.LongWindows = e.ExpiryWindow+2*time.Second, []Interval{{End: e.now}}
		}},
		{"early expiry", RuleExpiry, func(e *example) { e.ExpiryWindow += 10 * time.Second }},
		{"outage counts towards expiry", RuleExpiry, func(e *example) { e.Outages = []Interval{{Start: 20 * time.Second, End: 30 * time.Second}} }},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			e := newExample()
			testCase.change(e)
			violations := Check(&e.History)
			if !slices.ContainsFunc(violations, func(v Violation) bool { return v.Rule == testCase.expectedRule }) {
				t.Errorf("Check returned %v, expected a violation of %q", violations, testCase.expectedRule)
			}
		})
	}
}
