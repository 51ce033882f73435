package ledger

import (
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// financeModel follows the events, to check what the operations of billing take.
type financeModel struct {
	// holdings has the available credit plus the escrow of each account.
	holdings map[payword.AccountID]*ClassAmounts
	// movements lists the changes of holdings.
	movements map[payword.AccountID]*movementList
	// expiring maps the reference of each expiring deposit to its operation. Amount is what may still expire.
	expiring map[Reference]*op.DepositExpiring
	// reclaims lists the corrections and chargebacks, whose amounts are final only without escrow.
	reclaims []op.Operation
	// chargebacks has the unsent chargeback of each disputable deposit.
	chargebacks []*op.ChargeBack
	// isCash and precedesVersion4 are keyed by the reference of a disputable deposit.
	isCash, precedesVersion4 map[Reference]bool
	// earlierTopUps has the references of each account's top-ups before op.Version4, in order.
	earlierTopUps map[payword.AccountID][]Reference
	// exchanged is what an earlier version has taken from one class of an account for credit of the other in escrow.
	exchanged map[*modelAccount]int64
	// versions has the version of the shard at each of reclaims.
	versions map[op.Operation]uint16
	// cashDeposits is keyed by the reference of a disputable deposit of cash.
	cashDeposits map[Reference]*modelCashDeposit
	// requestedAmounts and statedTotals are keyed by the reference of a disputable deposit.
	requestedAmounts map[Reference]int64
	statedTotals     map[Reference]*modelStatedTotal
}

type modelCashDeposit struct {
	amount int64
	// reclaimCount is the length of financeModel.reclaims at the deposit, or 0 before op.Version3, which has not stored that order.
	reclaimCount int
	// sparedLimit is the account's other disputable deposits at a chargeback from op.Version4, if the shard has had debt.
	sparedLimit int64
}

func (s *simulation) startFinanceModel() {
	s.finance = financeModel{
		holdings: map[payword.AccountID]*ClassAmounts{}, movements: map[payword.AccountID]*movementList{}, expiring: map[Reference]*op.DepositExpiring{},
		isCash: map[Reference]bool{}, precedesVersion4: map[Reference]bool{}, cashDeposits: map[Reference]*modelCashDeposit{},
		earlierTopUps: map[payword.AccountID][]Reference{}, exchanged: map[*modelAccount]int64{}, versions: map[op.Operation]uint16{},
		requestedAmounts: map[Reference]int64{}, statedTotals: map[Reference]*modelStatedTotal{},
	}
	for id := range s.accounts {
		s.finance.holdings[id], s.finance.movements[id] = new(ClassAmounts), newMovementList()
	}
	for _, shard := range s.shards {
		shard.SetObservers(func(event *Event) { s.observeEvent(shard.id, event) }, s.checkEvent)
	}
}

func (s *simulation) observeEvent(shard uint16, event *Event) {
	switch event.Kind {
	case EventSpilled:
		s.batches.addSpill(shard, event)
		for key, row := range ListSpilledRows(event.Note) {
			if _, isUsed := s.spilledRows[key]; isUsed {
				s.spilledRows[key] = row
			}
		}
	case EventDeliveries, EventPlayback:
		s.lastReport = event.Note
	default:
		expectEqual(s.t, "shard of an event", s.findShard(event.Account), shard)
		s.checkEvent(event)
	}
}

func (s *simulation) checkEvent(event *Event) {
	class := event.Class
	if event.Kind == EventEarned {
		class = class.Earned()
	}
	var change protocol.Balance
	event.ApplyTo(&change)
	amount := change.Allowance + change.Promo + change.Cash + change.Escrow
	*s.finance.holdings[event.Account].Of(class) += amount
	version := s.shards[s.findShard(event.Account)].version
	isCashChargeback := s.finance.isCash[event.Reference]
	switch holdings := s.finance.holdings[event.Account]; {
	case version < op.Version4 && class == payword.Allowance && (event.Kind == EventDebtRepaid || event.Kind == EventChargedBack && isCashChargeback):
		s.finance.exchanged[s.accounts[event.Account]] += min(event.Amount, holdings.Cash)
	case version < op.Version3 && !isCashChargeback && (event.Kind == EventDebtIncurred || event.Kind == EventChargedBack && class == payword.Cash):
		s.finance.exchanged[s.accounts[event.Account]] += min(event.Amount, holdings.Allowance)
	}
	if event.Kind == EventPromoExpired {
		deposit := s.finance.expiring[event.Reference]
		if deposit.Amount += amount; deposit.Amount < 0 || deposit.ExpiresAt > s.now.Unix() {
			s.t.Errorf("%+v exceeds its deposit, or precedes the expiry at %d", *event, deposit.ExpiresAt)
		}
		s.accounts[event.Account].promo += amount
	}
	s.finance.movements[event.Account].addEvent(event, class, amount, version >= op.Version4)
}

func (s *simulation) drawAmount() int64 { return 1 + s.random.Int64N(300_000) }

func (s *simulation) stepDeposit() {
	deposit := &op.Deposit{Account: s.drawDevice().account, Reference: s.makeReference(), Amount: s.drawAmount(), Class: Classes[s.random.IntN(3)]}
	deposit.Disputable = deposit.Class != payword.Promo
	result, model := s.sendDeposit(deposit, op.DepositInBatch{Deposit: *deposit}), s.accounts[deposit.Account]
	if result.Code != protocol.CodeOK || result.Amount > deposit.Amount || deposit.Class != payword.Allowance && result.Amount != deposit.Amount {
		s.t.Fatalf("deposit %+v returned %+v", deposit, result)
	}
	if model.addCredit(deposit.Class, result.Amount); deposit.Disputable {
		model.disputable += result.Amount
		s.finance.requestedAmounts[deposit.Reference] = deposit.Amount
		if s.finance.isCash[deposit.Reference] = deposit.Class == payword.Cash; deposit.Class == payword.Cash {
			s.finance.cashDeposits[deposit.Reference] = &modelCashDeposit{amount: result.Amount, reclaimCount: len(s.finance.reclaims)}
			if s.shards[s.findShard(deposit.Account)].version < op.Version3 {
				s.finance.cashDeposits[deposit.Reference].reclaimCount = 0
			}
		}
		s.finance.precedesVersion4[deposit.Reference] = s.shards[s.findShard(deposit.Account)].version < op.Version4
		if s.finance.precedesVersion4[deposit.Reference] && deposit.Class == payword.Allowance {
			s.finance.earlierTopUps[deposit.Account] = append(s.finance.earlierTopUps[deposit.Account], deposit.Reference)
		}
		s.finance.chargebacks = append(s.finance.chargebacks, &op.ChargeBack{Account: deposit.Account, Reference: deposit.Reference})
	}
}

func (s *simulation) stepChargeBack() {
	if len(s.finance.chargebacks) == 0 {
		return
	}
	chargeback := drawElement(s.random, s.finance.chargebacks)
	s.finance.chargebacks = slices.DeleteFunc(s.finance.chargebacks, func(other *op.ChargeBack) bool { return other == chargeback })
	shard := s.shards[s.findShard(chargeback.Account)]
	if deposit := s.finance.cashDeposits[chargeback.Reference]; deposit != nil && shard.version >= op.Version4 && shard.totals.DebtIncurred > 0 {
		deposit.sparedLimit = s.accounts[chargeback.Account].disputable - deposit.amount
	}
	s.sendReclaim(chargeback)
}

func (s *simulation) sendReclaim(reclaim op.Operation) (isAccepted bool) {
	if isAccepted = s.sendWrite(reclaim).Code == protocol.CodeOK; isAccepted {
		s.finance.reclaims = append(s.finance.reclaims, reclaim)
		s.finance.versions[reclaim] = s.shards[s.findShard(*reclaim.RoutingKey())].version
	}
	return isAccepted
}

func (s *simulation) stepAdjust() {
	adjust := &op.Adjust{Account: s.drawDevice().account, Reference: s.makeReference(), Amount: -s.drawAmount(), Class: Classes[s.random.IntN(3)]}
	if s.random.IntN(3) > 0 {
		s.sendReclaim(adjust)
		s.recordCashAdjustment(adjust, 0)
		return
	}
	adjust.Amount = 1 + s.drawAmount()/10
	amount, model := s.sendWrite(adjust).Amount, s.accounts[adjust.Account]
	if model.addCredit(adjust.Class, amount); adjust.Class != payword.Promo {
		model.adjustedUp += amount
	}
	s.recordCashAdjustment(adjust, amount)
}

func (s *simulation) stepLowerAllowance() {
	s.sendReclaim(&op.LowerAllowance{Account: s.drawDevice().account, Reference: s.makeReference(), Level: s.random.Int64N(2) * s.drawAmount() / 10})
}

func (s *simulation) stepDepositExpiring() {
	deposit := op.DepositExpiring{Account: s.drawDevice().account, Reference: s.makeReference(), Amount: s.drawAmount(), ExpiresAt: s.now.Unix() + 1 + s.random.Int64N(20)}
	s.finance.expiring[deposit.Reference] = new(deposit)
	fields := op.Deposit{Account: deposit.Account, Reference: deposit.Reference, Amount: deposit.Amount, Class: payword.Promo}
	amount := s.sendDeposit(&deposit, op.DepositInBatch{Deposit: fields, Expires: true, ExpiresAt: deposit.ExpiresAt}).Amount
	s.accounts[deposit.Account].promo += amount
	if amount > 0 {
		s.finance.movements[deposit.Account].addGift(&deposit)
	}
}

func (s *simulation) stepExpirePromo() {
	s.now = s.now.Add(time.Second)
	s.expirePromo()
}

func (s *simulation) stepPayInvoice() {
	invoice := &op.PayInvoice{Account: s.drawDevice().account, Reference: s.makeReference(), Amount: s.drawAmount()}
	paid, model := s.sendWrite(invoice).Amount, s.accounts[invoice.Account]
	if model.paid, model.invoiced = model.paid-paid, model.invoiced+paid; paid > invoice.Amount || model.invoiced > model.earned || paid > 0 && model.isFrozen {
		s.t.Fatalf("an invoice of %d took %d from %+v", invoice.Amount, paid, *model)
	}
}

// excuseCorrectedCash returns the part of shortfall that op.Version3 may have corrected during a debt, after the cash deposit
// of chargeback. matched has what each correction has excused so far, so that it counts only once.
func (s *simulation) excuseCorrectedCash(chargeback *op.ChargeBack, shortfall int64, matched map[*op.Adjust]int64) (sum int64) {
	deposit := s.finance.cashDeposits[chargeback.Reference]
	for _, operation := range s.finance.reclaims[deposit.reclaimCount:] {
		if adjust, isAdjust := operation.(*op.Adjust); isAdjust && adjust.Account == chargeback.Account && adjust.Class == payword.Cash && s.finance.versions[adjust] < op.Version4 {
			part := min(min(shortfall, deposit.sparedLimit)-sum, -s.applyRequest(op.Request{Operation: adjust}).Amount-matched[adjust])
			sum, matched[adjust] = sum+part, matched[adjust]+part
		}
	}
	return sum
}

// finishReclaims subtracts from the model what each reclaim reports once no escrow is left,
// and every disputable deposit is charged back.
func (s *simulation) finishReclaims() {
	// excused is what chargebacks report as shortfall because op.Version3 has dropped top-ups that followed their deposits, or may have corrected them in debt.
	reclaimed, excused := map[*modelAccount]int64{}, map[*modelAccount]int64{}
	// earlyChargebacks and earlyCorrections are what was requested before op.Version3.
	earlyChargebacks, earlyCorrections := map[*modelAccount]int64{}, map[*modelAccount]int64{}
	matched := map[*op.Adjust]int64{}
	for _, operation := range s.finance.reclaims {
		result, model, class := s.applyRequest(op.Request{Operation: operation}), s.accounts[*operation.RoutingKey()], payword.Cash
		var reclaim op.Reclaim
		if _, isChargeback := operation.(*op.ChargeBack); !isChargeback || result.Record != nil {
			expectEqual(s.t, "error of the record", codec.Decode(result.Record, &reclaim), nil)
		}
		expectEqual(s.t, "pending amount without escrow", reclaim.Pending, 0)
		if chargeback, isChargeback := operation.(*op.ChargeBack); isChargeback && s.batches.adjustments[chargeback.Reference] != nil {
			excused[model] += s.checkReversedChargeback(chargeback, result)
		} else if isChargeback && !s.finance.precedesVersion4[chargeback.Reference] {
			expectEqual(s.t, "shortfall of a chargeback", reclaim.Shortfall, 0)
		} else if isChargeback {
			if stated := s.finance.statedTotals[chargeback.Reference]; stated != nil {
				expectEqual(s.t, "shortfall of a chargeback with a stated total", reclaim.Shortfall, 0)
				reclaim.Shortfall = stated.shortfall
			}
			topUps := s.finance.earlierTopUps[chargeback.Account]
			if slices.Contains(topUps[:max(0, len(topUps)-topUpCount)], chargeback.Reference) {
				excused[model] += reclaim.Shortfall
			} else if s.finance.isCash[chargeback.Reference] {
				excused[model] += s.excuseCorrectedCash(chargeback, reclaim.Shortfall, matched)
			}
		}
		if chargeback, isChargeback := operation.(*op.ChargeBack); isChargeback && s.finance.statedTotals[chargeback.Reference] != nil {
			// The bounds below concern only the part that the ledger has computed.
			raised := s.finance.statedTotals[chargeback.Reference].raised
			model.addCredit(class, -raised)
			result.Amount -= raised
		}
		if adjust, isAdjust := operation.(*op.Adjust); isAdjust {
			expectEqual(s.t, "taken amount plus shortfall", result.Amount-reclaim.Shortfall, adjust.Amount)
			class, result.Amount = adjust.Class, -result.Amount
		}
		if model.addCredit(class, -result.Amount); class != payword.Promo {
			reclaimed[model] += result.Amount
			if _, isChargeback := operation.(*op.ChargeBack); s.finance.versions[operation] < op.Version3 && isChargeback {
				earlyChargebacks[model] += result.Amount
			} else if s.finance.versions[operation] < op.Version3 {
				earlyCorrections[model] += result.Amount
			}
		}
	}
	for id, model := range s.accounts {
		testutil.RequireNoError(s.t, s.finance.movements[id].checkEarnings())
		// Earlier versions must replay as released. They could exchange allowance for cash, and before op.Version3 take a deposit twice.
		excess := s.finance.exchanged[model] + min(earlyChargebacks[model], earlyCorrections[model])
		amount, maximum := reclaimed[model], model.disputable+model.adjustedUp+excess
		if amount+excused[model] < model.disputable || amount > maximum {
			s.t.Errorf("corrections and chargebacks took %d, expected %d to %d", amount, model.disputable, maximum)
		}
	}
}
