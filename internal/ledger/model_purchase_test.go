package ledger

import (
	"maps"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func (s *simulation) getOpenPeriod(account payword.AccountID) uint32 {
	return s.modelShards[s.findShard(account)].closedPeriodCount + 1
}

// readAccount compares account with the model, and adds a quote.
func (s *simulation) readAccount(account payword.AccountID) {
	shard, model, period := s.findShard(account), s.accounts[account], s.getOpenPeriod(account)
	var state op.AccountState
	testutil.RequireNoError(s.t, codec.Decode(s.applyRead(shard, &op.GetAccount{Account: account}).Record, &state))
	expectEqual(s.t, "account state", state, op.AccountState{
		Exists: true, Balance: s.getBalance(account), Frozen: model.isFrozen,
		BillAmount: model.billAmounts[period], BillSpent: model.billCredits[period], QualityExpiresAt: model.qualityExpiresAt,
	})
	expectEqual(s.t, "earnings", state.Earned, model.earned)
	model.quotes = append(model.quotes, protocol.EntitlementState{
		QualityPrice: s.tariff.QualityPrice, ExpiresAt: state.QualityExpiresAt, BillSpent: state.BillSpent, BillPeriod: s.shards[shard].Account(account).BillPeriod,
	})
}

func (s *simulation) drawSpend(d *device) protocol.Spend {
	d.sequence++
	purpose := []protocol.Purpose{protocol.PurposeQuality, protocol.PurposeBill}[s.random.IntN(2)]
	return protocol.Spend{Session: d.session, Sequence: d.sequence, Purpose: purpose, Amount: 1000 + s.random.Int64N(20_000)}
}

func (s *simulation) stepSpend() {
	d := s.drawDevice()
	spend := s.drawSpend(d)
	s.sendSpend(d, NewSpend(d.account, &spend), spend, false)
}

func (s *simulation) stepPurchase(namesPeriod bool) {
	d := s.drawDevice()
	model, period := s.accounts[d.account], s.getOpenPeriod(d.account)
	if s.readAccount(d.account); !s.isSupported(d.account, &op.Purchase{}) {
		return
	}
	quote, spend := model.quotes[max(0, len(model.quotes)-1-s.random.IntN(3))], s.drawSpend(d)
	if !namesPeriod {
		quote.BillPeriod = 0
	}
	isStale := quote.ExpiresAt != model.qualityExpiresAt
	if spend.Purpose == protocol.PurposeBill {
		isStale = quote.BillSpent != model.billCredits[period] || quote.BillPeriod != 0 && quote.BillPeriod != period
	}
	purchase := quote.BuildPurchase(spend.Purpose, spend.Amount)
	purchase.Session, purchase.Sequence = spend.Session, spend.Sequence
	s.sendSpend(d, NewPurchase(d.account, &purchase), spend, isStale)
}

// sendSpend applies operation, which has the fields of spend. isStale says that its quote no longer holds.
func (s *simulation) sendSpend(d *device, operation op.Operation, spend protocol.Spend, isStale bool) {
	model, period, balance, expected := s.accounts[d.account], s.getOpenPeriod(d.account), s.getBalance(d.account), protocol.CodeOK
	switch {
	case operation.Definition().Name == "purchase" && spend.Purpose == protocol.PurposeBill && s.shards[s.findShard(d.account)].version >= op.Version4:
		expected = protocol.CodeInvalidArgument
	case isStale:
		expected = protocol.CodeAlreadyPurchased
	case model.isFrozen:
		expected = protocol.CodeFrozen
	case balance.Debt > 0:
		expected = protocol.CodeInDebt
	case spend.Amount > balance.Cash-s.checkReservedCash(d.account):
		expected = protocol.CodeInsufficientFunds
	case spend.Purpose == protocol.PurposeQuality:
		model.qualityExpiresAt = max(model.qualityExpiresAt, s.now.Unix()) + spend.Amount*3600/int64(s.tariff.QualityPrice)
	case model.billCredits[period]+spend.Amount > model.billAmounts[period]:
		expected = protocol.CodeBillLimit
	default:
		model.billCredits[period] += spend.Amount
	}
	if expected == protocol.CodeOK {
		model.paid -= spend.Amount
	}
	result := s.sendInSession(d, func() Result { return s.applyOperation(operation) })
	expectEqual(s.t, "code of "+operation.Definition().Name, result.Code, expected)
}

// checkReservedCash returns the cash that account cannot spend, all of which its corrections must report as pending.
func (s *simulation) checkReservedCash(account payword.AccountID) int64 {
	reserved, pending := s.readReserved(account).Cash, int64(0)
	for _, operation := range s.finance.reclaims {
		if adjust, isAdjust := operation.(*op.Adjust); reserved > 0 && isAdjust && adjust.Account == account && adjust.Class == payword.Cash {
			var reclaim op.Reclaim
			expectEqual(s.t, "error of the record", codec.Decode(s.applyRequest(op.Request{Operation: adjust}).Record, &reclaim), nil)
			pending += reclaim.Pending
		}
	}
	if reserved > pending {
		s.t.Errorf("%d of the cash is reserved, but corrections have only %d pending", reserved, pending)
	}
	return reserved
}

func (s *simulation) stepSetBillAmount() {
	account, amount := s.drawDevice().account, s.random.Int64N(60_000)
	model, period := s.accounts[account], s.getOpenPeriod(account)
	change := &op.SetBillAmount{Account: account, Period: period + s.random.Uint32N(8)/7, Amount: amount, Name: []byte("name of " + account.String())}
	code := s.applyRequest(op.Request{Operation: change}).Code
	if expectEqual(s.t, "bill amount is accepted", code == protocol.CodeOK, change.Period == period); code == protocol.CodeOK {
		model.billAmounts[period], model.name = amount, string(change.Name)
	}
}

// stepClosePeriod closes the open period of one shard twice, and compares the export of any closed one.
func (s *simulation) stepClosePeriod() {
	shard := s.drawShard()
	closedCount := &s.modelShards[shard].closedPeriodCount
	*closedCount++
	for _, isRepeat := range []bool{false, true} {
		result := s.applyBatch(shard, func(b *Batch) { b.Append(&op.ClosePeriod{Period: *closedCount}) })
		expectEqual(s.t, "Duplicate of a close", result.Duplicate, isRepeat)
	}
	snapshot, period := s.shards[shard].Snapshot(), 1+s.random.Uint32N(*closedCount)
	defer snapshot.Release()
	credits, _, err := snapshot.ListBillCredits(period, 0, len(s.accounts))
	actual, expected := map[string]int64{}, map[string]int64{}
	for _, credit := range credits {
		actual[credit.Account] += credit.Amount
	}
	for account, model := range s.accounts {
		if s.findShard(account) == shard && model.billCredits[period] > 0 {
			expected[model.name] = model.billCredits[period]
		}
	}
	if err != nil || !maps.Equal(actual, expected) {
		s.t.Fatalf("period %d has the bill credits %v and error %v, expected %v", period, actual, err, expected)
	}
}

func (s *simulation) stepSetFrozen() {
	freeze := &op.SetFrozen{Account: s.drawDevice().account, Frozen: s.random.IntN(8) == 0}
	s.applyRequest(op.Request{Operation: freeze})
	s.accounts[freeze.Account].isFrozen = freeze.Frozen
}

func (s *simulation) stepGrantQuality() {
	grant := &op.GrantQuality{Account: s.drawDevice().account, Reference: s.makeReference(), Seconds: 60}
	if model := s.accounts[grant.Account]; s.sendWrite(grant).Code == protocol.CodeOK {
		model.qualityExpiresAt = max(model.qualityExpiresAt, s.now.Unix()) + grant.Seconds
	}
}

func (s *simulation) stepErase() {
	if account := s.drawDevice().account; s.applyRequest(op.Request{Operation: &op.Erase{Account: account}}).Code == protocol.CodeOK {
		s.accounts[account].name = "id:" + account.String()
	}
}
