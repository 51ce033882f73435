package simulation

import (
	"time"

	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// model predicts the money of each account from the committed operations, each
// of which it sees once. It knows nothing of shards or settlement.
type model struct {
	*simulation
	chains   map[payword.ChainID]*chainModel
	accounts map[payword.AccountID]*accountModel
	// deposits holds the references that were credited.
	deposits map[ledger.Reference]bool
}

type chainModel struct {
	payer         *accountModel
	openedAt      time.Duration
	highWaterMark uint16
	final         bool
}

type accountModel struct{ deposited, paid, earned int64 }

func newModel(s *simulation) model {
	return model{
		simulation: s, chains: map[payword.ChainID]*chainModel{},
		accounts: map[payword.AccountID]*accountModel{}, deposits: map[ledger.Reference]bool{},
	}
}

func (m *model) getAccount(id payword.AccountID) *accountModel {
	if m.accounts[id] == nil {
		m.accounts[id] = &accountModel{}
	}
	return m.accounts[id]
}

func (a *accountModel) getTotal() int64 { return a.deposited + a.earned - a.paid }

// checkBalance checks the bounds that hold while settlement is in progress.
func (m *model) checkBalance(id payword.AccountID, balance protocol.Balance) {
	account := m.getAccount(id)
	available := balance.Cash + balance.Allowance + balance.Promo
	if min(balance.Cash, balance.Allowance, balance.Promo, balance.Escrow) < 0 || balance.Earned != account.earned ||
		available > account.getTotal() || available+balance.Escrow < account.getTotal() {
		m.failf("account %v has balance %+v, and the model has %+v", id, balance, *account)
	}
}

func (m *model) checkDeposit(deposit *op.Deposit, result *ledger.Result) {
	if result.Code != protocol.CodeOK || result.Duplicate != m.deposits[deposit.Reference] {
		m.failf("deposit returned code %v and duplicate %t, expected success and duplicate %t", result.Code, result.Duplicate, m.deposits[deposit.Reference])
	}
	if !result.Duplicate {
		m.deposits[deposit.Reference] = true
		m.getAccount(deposit.Account).deposited += deposit.Amount
	}
	m.checkBalance(deposit.Account, result.Balance)
}

func (m *model) checkOpen(payer payword.AccountID, proposedAt time.Duration, result *ledger.Result) {
	if result.Code != protocol.CodeOK {
		return
	}
	for _, grant := range result.Grants {
		if grant.Code != protocol.CodeOK {
			continue
		}
		if isKnown := m.chains[grant.Chain] != nil; isKnown != result.Duplicate {
			m.failf("open granted chain %v with duplicate %t, expected %t", grant.Chain, result.Duplicate, isKnown)
		} else if !isKnown {
			m.chains[grant.Chain] = &chainModel{payer: m.getAccount(payer), openedAt: proposedAt}
		}
	}
	m.checkBalance(payer, result.Balance)
}

func (m *model) checkRedemption(redemption *payword.Redemption, result *ledger.Result) {
	terms, credit := &redemption.Terms, result.Credits[0]
	chain := m.chains[terms.Chain]
	m.count("redemption " + credit.Code.String())
	mark := max(redemption.Index, chain.highWaterMark)
	expected := ledger.Credit{TokenCount: mark - chain.highWaterMark, Index: protocol.NewKnownIndex(mark)}
	if credit.Code == protocol.CodeExpired && m.now-chain.openedAt >= spendWindow+redemptionWindow {
		expected, chain.final = ledger.Credit{Code: protocol.CodeExpired}, true
	} else if chain.final {
		expected = ledger.Credit{Code: protocol.CodeAlreadyFinal, WasFinalized: true}
		if credit.Index.IsKnown {
			expected.Index = protocol.NewKnownIndex(chain.highWaterMark)
		}
	}
	if credit != expected {
		m.failf("redemption of index %d on chain %v with state %+v returned %+v, expected %+v", redemption.Index, terms.Chain, *chain, credit, expected)
	}
	chain.highWaterMark += credit.TokenCount
	chain.final = chain.final || redemption.Final
	chain.payer.paid += int64(credit.TokenCount) * int64(terms.Price)
	m.getAccount(terms.Payee.Account).earned += int64(credit.TokenCount) * int64(terms.Price-terms.Fee)
	m.checkBalance(terms.Payee.Account, result.Balance)
}
