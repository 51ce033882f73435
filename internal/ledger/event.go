package ledger

import (
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// EventKind names a movement of credit.
type EventKind string

// The kinds of event. Together they explain every change of every balance.
const (
	// EventDeposited adds Amount to Class.
	EventDeposited EventKind = "deposited"
	// EventEscrowed moves Amount from Class into the escrow of Chain.
	EventEscrowed EventKind = "escrowed"
	// EventSettled ends the escrow of Chain: Amount is paid, and Refund returns to Class.
	EventSettled EventKind = "settled"
	// EventEarned adds Amount, which is net of Fee, to Class.Earned(). Class is that of Chain.
	EventEarned EventKind = "earned"
	// EventSpentQuality takes Amount from cash for quality.
	EventSpentQuality EventKind = "spent_quality"
	// EventSpentBill takes Amount from cash for the bill.
	EventSpentBill EventKind = "spent_bill"
	// EventChargedBack takes Amount from Class.
	EventChargedBack EventKind = "charged_back"
	// EventDebtIncurred adds Amount to the debt.
	EventDebtIncurred EventKind = "debt_incurred"
	// EventDebtRepaid takes Amount from both Class and the debt.
	EventDebtRepaid EventKind = "debt_repaid"
	// EventAdjusted adds Amount, which may be negative, to Class.
	EventAdjusted EventKind = "adjusted"
	// EventPromoExpired, EventAllowanceLowered and EventInvoicePaid take Amount from Class.
	EventPromoExpired     EventKind = "promo_expired"
	EventAllowanceLowered EventKind = "allowance_lowered"
	EventInvoicePaid      EventKind = "invoice_paid"
	// EventShortfall changes no balance: an adjustment or a lowered allowance cannot take Amount.
	EventShortfall EventKind = "shortfall"
)

// Event is one movement on one account, in micro-credits.
type Event struct {
	Kind EventKind `json:"kind"`
	// TimeMillis is the wall time of the entry, in Unix milliseconds.
	TimeMillis int64             `json:"time_ms"`
	Account    payword.AccountID `json:"account,omitzero"`
	Class      payword.Class     `json:"class,omitzero"`
	Amount     int64             `json:"amount"`
	Refund     int64             `json:"refund,omitempty"`
	Fee        int64             `json:"fee,omitempty"`
	Seconds    int64             `json:"seconds,omitempty"`
	// Level is the requested amount of a deposit of allowance.
	Level int64           `json:"level,omitempty"`
	Chain payword.ChainID `json:"chain,omitzero"`
	// Reference is the digest of the billing reference that caused the event, if any.
	Reference Reference `json:"-"`
	// Operator is the subject of the admin token that caused the event, if any.
	Operator string `json:"operator,omitempty"`
	// Note is empty or an encoded op.Note. It aliases the entry, and an entry from
	// [StripTexts] has none.
	Note []byte `json:"-"`
}

// ApplyTo makes the change to balance that e describes.
func (e *Event) ApplyTo(balance *protocol.Balance) {
	available := selectClass(balance, e.Class)
	switch e.Kind {
	case EventDeposited, EventAdjusted:
		*available += e.Amount
	case EventEscrowed:
		*available -= e.Amount
		balance.Escrow += e.Amount
	case EventSettled:
		*available += e.Refund
		balance.Escrow -= e.Amount + e.Refund
	case EventEarned:
		*selectClass(balance, e.Class.Earned()) += e.Amount
		balance.Earned += e.Amount
	case EventSpentQuality, EventSpentBill, EventChargedBack, EventPromoExpired, EventAllowanceLowered, EventInvoicePaid:
		*available -= e.Amount
	case EventDebtIncurred:
		balance.Debt += e.Amount
	case EventDebtRepaid:
		*available -= e.Amount
		balance.Debt -= e.Amount
	case EventShortfall, EventQualityGranted, EventErased, EventDeliveries, EventPlayback, EventSpilled, EventFrozen, EventUnfrozen:
	}
}

func selectClass(balance *protocol.Balance, class payword.Class) *int64 {
	switch class {
	case payword.Allowance:
		return &balance.Allowance
	case payword.Promo:
		return &balance.Promo
	default:
		return &balance.Cash
	}
}

// SetObservers makes Apply call observer for each event that has no Chain, and
// chainObserver for each other event, in order. Either may be nil, which saves
// building its events. They must neither keep their argument nor call the shard.
func (s *Shard) SetObservers(observer, chainObserver func(*Event)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.observer = observer
	s.chainObserver = chainObserver
}

// emitEvent passes event to observer, unless that is nil.
func (s *Shard) emitEvent(observer func(*Event), event Event) {
	if observer != nil {
		s.event = event
		s.event.TimeMillis = s.entry.wallMillis
		observer(&s.event)
	}
}

// emitAccountEvent emits an event that concerns no chain. Its account must exist.
func (s *Shard) emitAccountEvent(event Event) {
	accountIndex, _ := s.accounts.findRow((*[16]byte)(&event.Account))
	s.addActivity(accountIndex)
	s.emitEvent(s.observer, event)
}

// emitMovement emits an event that concerns no chain, unless amount is 0.
func (s *Shard) emitMovement(kind EventKind, row *accountRow, class payword.Class, amount int64) {
	if amount != 0 {
		s.emitAccountEvent(Event{Kind: kind, Account: row.key, Class: class, Amount: amount})
	}
}

// emitBilling is emitOperation for a deposit or an invoice payment. Before op.Version4, it omits an amount of 0.
func (s *Shard) emitBilling(event Event, operation op.Referenced) {
	if event.Amount != 0 || s.version >= op.Version4 {
		s.emitOperation(event, operation)
	}
}

// emitOperation emits event for operation, with its account, reference, operator and note.
func (s *Shard) emitOperation(event Event, operation op.Referenced) {
	event.Account, event.Reference, event.Operator, event.Note = *operation.RoutingKey(), operation.GetReference(), s.operator, s.text
	s.emitAccountEvent(event)
}

func init() { registerHandler((*Shard).setOperator) }

func (s *Shard) setOperator(change *op.SetOperator, _ *Result) protocol.Code {
	s.operator = change.Operator
	return protocol.CodeOK
}
