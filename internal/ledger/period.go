package ledger

import (
	"fmt"
	"slices"

	"github.com/novellastream/chunkpay/internal/wire"
)

// ClosedPeriod is a shard's cutoff of one billing period.
type ClosedPeriod struct {
	// ClosedAtMillis is in Unix milliseconds.
	ClosedAtMillis int64
	// Totals are cumulative from the start of the shard.
	Totals Totals
}

// nameFragment is one of the consecutive rows that hold a name.
type nameFragment [16]byte

func countFragments(nameLength uint32) uint64 {
	const size = uint64(len(nameFragment{}))
	return (uint64(nameLength) + size - 1) / size
}

func (s *state) readName(extension *accountExtension) string {
	var name []byte
	for offset := range uint32(countFragments(extension.nameLength)) {
		name = append(name, s.names.readRow(extension.nameIndex + offset)[:]...)
	}
	return string(name[:extension.nameLength])
}

func (s *state) openPeriod() uint32 { return uint32(len(s.closedPeriods)) + 1 }

func (e *accountExtension) readBill(period uint32) bill {
	if stored := e.bills[period%2]; stored.period == int64(period) {
		return stored
	}
	return bill{period: int64(period)}
}

func (e *accountExtension) editBill(period uint32) *bill {
	e.bills[period%2] = e.readBill(period)
	return &e.bills[period%2]
}

func (s *Shard) setBillAmount(op *operation, result *Result) wire.Code {
	period := s.openPeriod()
	result.Number = uint64(period)
	if op.amount < 0 || op.amount > MaxAmount || len(op.payload) > MaxNameLength {
		return wire.CodeInvalidArgument
	}
	if op.sequence != 0 && op.sequence != period {
		return wire.CodeConflict
	}
	_, row := s.ensureAccount(&op.account)
	extension := s.ensureExtension(&row.value)
	extension.editBill(period).amount = op.amount
	if extension.nameLength == 0 {
		extension.nameIndex, extension.nameLength = s.names.rowCount, uint32(len(op.payload))
		for fragment := range slices.Chunk(op.payload, len(nameFragment{})) {
			copy(s.names.editRow(&s.versions, s.names.appendRow(&s.versions))[:], fragment)
		}
	}
	result.Balance = s.readBalance(&row.value)
	return wire.CodeOK
}

func (s *Shard) closePeriod(op *operation, result *Result) wire.Code {
	code := wire.CodeOK
	switch {
	case op.sequence == 0 || op.sequence > s.openPeriod():
		code = wire.CodeConflict
	case op.sequence < s.openPeriod():
		result.Duplicate = true
	default:
		s.closedPeriods = append(s.closedPeriods, ClosedPeriod{ClosedAtMillis: s.entry.wallMillis, Totals: s.totals})
	}
	result.Number = uint64(s.openPeriod())
	return code
}

// ClosedPeriods returns the cutoffs of the closed periods, from period 1 on. The
// caller must not modify them.
func (s *Snapshot) ClosedPeriods() []ClosedPeriod { return s.closedPeriods }

// BillCredit is what one account spent on its bill in one period.
type BillCredit struct {
	// Account is the name that was passed to [Batch.SetBillAmount].
	Account string `json:"account"`
	Amount  int64  `json:"amount"`
}

// ListBillCredits returns at most limit bill credits of period from offset on,
// and the offset of the next call, or 0 after the last. The first offset is 0. The
// list is the same in every snapshot until the next close, after which it is gone.
func (s *Snapshot) ListBillCredits(period, offset uint32, limit int) (credits []BillCredit, nextOffset uint32, err error) {
	if period == 0 || period != s.openPeriod()-1 {
		return nil, 0, fmt.Errorf("period %d is not the last closed period of shard %d, whose open period is %d", period, s.id, s.openPeriod())
	}
	for index := offset; index < s.extensions.rowCount; index++ {
		extension := s.extensions.readRow(index)
		if spent := extension.readBill(period).spent; spent > 0 {
			if len(credits) == limit {
				return credits, index, nil
			}
			credits = append(credits, BillCredit{Account: s.readName(extension), Amount: spent})
		}
	}
	return credits, 0, nil
}
