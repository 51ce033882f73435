package ledger

import (
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// financeModel follows the events, to check what the operations of billing take.
type financeModel struct {
	// holdings has the available credit plus the escrow of each account.
	holdings map[payword.AccountID]*ClassAmounts
	// earnings has a lower bound of the part of holdings that was earned.
	earnings map[payword.AccountID]*ClassAmounts
	// expiring maps the reference of each expiring deposit to its operation. Amount is what may still expire.
	expiring map[Reference]*op.DepositExpiring
	reclaims []op.Operation
}

func (s *simulation) startFinanceModel() {
	s.finance = financeModel{
		holdings: map[payword.AccountID]*ClassAmounts{}, earnings: map[payword.AccountID]*ClassAmounts{}, expiring: map[Reference]*op.DepositExpiring{},
	}
	for id := range s.accounts {
		s.finance.holdings[id], s.finance.earnings[id] = new(ClassAmounts), new(ClassAmounts)
	}
	for _, shard := range s.shards {
		shard.SetObservers(s.checkEvent, s.checkEvent)
	}
}

func (s *simulation) checkEvent(event *Event) {
	class := event.Class
	if event.Kind == EventEarned {
		class = class.Earned()
	}
	holdings, earnings := s.finance.holdings[event.Account].Of(class), s.finance.earnings[event.Account].Of(class)
	var change protocol.Balance
	event.ApplyTo(&change)
	amount := change.Allowance + change.Promo + change.Cash + change.Escrow
	*holdings += amount
	switch event.Kind {
	case EventEarned:
		*earnings += amount
	case EventSettled:
		*earnings = min(*earnings, *holdings)
	case EventPromoExpired:
		deposit := s.finance.expiring[event.Reference]
		if deposit.Amount += amount; deposit.Amount < 0 || deposit.ExpiresAt > s.now.Unix() {
			s.t.Errorf("%+v exceeds its deposit, or precedes the expiry at %d", *event, deposit.ExpiresAt)
		}
		s.accounts[event.Account].promo += amount
	case EventAdjusted, EventAllowanceLowered:
	default:
		*earnings = max(0, *earnings+min(amount, 0))
	}
	if *holdings < *earnings {
		s.t.Errorf("%+v leaves %d, but %d of the account's %v is earnings", *event, *holdings, *earnings, class)
	}
}

func (s *simulation) stepFinance() {
	account, reference, amount := s.drawDevice().account, s.makeReference(), 1+s.random.Int64N(300_000)
	class, model := Classes[s.random.IntN(3)], s.accounts[account]
	var reclaim op.Referenced
	switch s.random.IntN(7) {
	case 0:
		model.addCredit(class, s.applyOperation(&op.Adjust{Account: account, Reference: reference, Amount: amount, Class: class}).Amount)
	case 1, 2:
		reclaim = &op.Adjust{Account: account, Reference: reference, Amount: -amount, Class: class}
	case 3:
		reclaim = &op.LowerAllowance{Account: account, Reference: reference, Level: s.random.Int64N(2) * amount / 10}
	case 4:
		deposit := &op.DepositExpiring{Account: account, Reference: reference, Amount: amount, ExpiresAt: s.now.Unix() + 1 + s.random.Int64N(20)}
		s.finance.expiring[reference] = deposit
		model.promo += s.applyOperation(deposit).Amount
	case 5:
		paid := s.applyOperation(&op.PayInvoice{Account: account, Reference: reference, Amount: amount}).Amount
		if model.paid, model.invoiced = model.paid-paid, model.invoiced+paid; paid > amount || model.invoiced > model.earned {
			s.t.Fatalf("an invoice of %d took %d from %+v", amount, paid, *model)
		}
	case 6:
		s.applyOperation(&op.GrantQuality{Account: account, Reference: reference, Seconds: 60})
		s.applyOperation(&op.Erase{Account: account})
	}
	if reclaim != nil && s.applyOperation(reclaim).Code == protocol.CodeOK {
		s.finance.reclaims = append(s.finance.reclaims, reclaim)
	}
	s.now = s.now.Add(time.Second)
	s.expirePromo()
}

// finishReclaims subtracts from the model what each correction reports once no escrow is left.
func (s *simulation) finishReclaims() {
	for _, operation := range s.finance.reclaims {
		result, model := s.applyOperation(operation), s.accounts[*operation.RoutingKey()]
		var reclaim op.Reclaim
		if _, isChargeback := operation.(*op.ChargeBack); !isChargeback || result.Record != nil {
			expectEqual(s.t, "error of the record", codec.Decode(result.Record, &reclaim), nil)
		}
		expectEqual(s.t, "pending amount without escrow", reclaim.Pending, 0)
		if adjust, isAdjust := operation.(*op.Adjust); isAdjust {
			expectEqual(s.t, "taken amount plus shortfall", result.Amount-reclaim.Shortfall, adjust.Amount)
			model.addCredit(adjust.Class, result.Amount)
		} else {
			model.paid -= result.Amount
		}
	}
}
