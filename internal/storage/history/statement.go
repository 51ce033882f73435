package history

import (
	"cmp"
	"encoding/hex"
	"maps"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
)

const (
	// MaxMovementCount is the limit on Statement.Movements.
	MaxMovementCount = 10_000
)

// Totals sums the events of one account, in micro-credits.
type Totals struct {
	Deposited int64 `json:"deposited"`
	ChainTotals
	SpentQuality int64 `json:"spent_quality"`
	SpentBill    int64 `json:"spent_bill"`
	// ChargedBack includes the part that became debt.
	ChargedBack int64 `json:"charged_back"`
	// Adjusted is the net change by all other operations of billing.
	Adjusted int64 `json:"adjusted"`
	// Unitemized is the net change across gaps.
	Unitemized int64 `json:"unitemized"`
}

func (t *Totals) addTotals(other *Totals) {
	t.add(other.ChainTotals)
	t.Deposited += other.Deposited
	t.SpentQuality += other.SpentQuality
	t.SpentBill += other.SpentBill
	t.ChargedBack += other.ChargedBack
	t.Adjusted += other.Adjusted
	t.Unitemized += other.Unitemized
}

func (t *Totals) addItem(item *Item) {
	switch item.Kind {
	case ledger.EventDeposited:
		t.Deposited += item.Change
	case ledger.EventSpentQuality:
		t.SpentQuality -= item.Change
	case ledger.EventSpentBill:
		t.SpentBill -= item.Change
	case ledger.EventChargedBack, ledger.EventDebtIncurred:
		t.ChargedBack -= item.Change
	default:
		t.Adjusted += item.Change
	}
}

// SumChange returns the change of the account's total.
func (t *Totals) SumChange() int64 {
	return t.Deposited + t.Earned + t.Adjusted + t.Unitemized - t.Paid - t.SpentQuality - t.SpentBill - t.ChargedBack
}

// Part is what is known about one account in one segment.
type Part struct {
	Segment
	// Unreadable is true if the segment's file is damaged or missing.
	Unreadable bool `json:"unreadable,omitempty"`
	// ClosingTotal is nil if the account had no movement.
	ClosingTotal *int64 `json:"closing_total,omitempty"`
	Totals       Totals `json:"totals,omitzero"`
	Items        []Item `json:"items,omitempty"`
	// OmittedItemCount counts the items before Items, which only Totals includes.
	OmittedItemCount int `json:"omitted_item_count,omitempty"`
}

// NewPart returns the part with record, which may be nil.
func NewPart(segment Segment, record *Record) Part {
	part := Part{Segment: segment}
	if record != nil {
		part.ClosingTotal, part.Totals.ChainTotals, part.Items = &record.ClosingTotal, record.Chains, record.Items
		for index := range record.Items {
			part.Totals.addItem(&record.Items[index])
		}
	}
	return part
}

// AccountHistory is all that a broker knows about the past of one account.
type AccountHistory struct {
	// Parts is in order, and has one element for every segment.
	Parts []Part `json:"parts"`
	// Total is the account's current total.
	Total  int64         `json:"total"`
	Losses []ledger.Loss `json:"losses"`
}

// limitItems keeps only the last MaxMovementCount items, which are all that a statement lists.
func (h *AccountHistory) limitItems() {
	remainingCount := MaxMovementCount
	for index := range slices.Backward(h.Parts) {
		part := &h.Parts[index]
		part.OmittedItemCount = max(0, len(part.Items)-remainingCount)
		part.Items = part.Items[part.OmittedItemCount:]
		remainingCount -= len(part.Items)
	}
}

// ListUnreadableGaps returns one gap for each unreadable part.
func (h *AccountHistory) ListUnreadableGaps() (gaps []Gap) {
	for _, part := range h.Parts {
		if part.Unreadable {
			gaps = append(gaps, newUnreadableGap(part.Segment))
		}
	}
	return gaps
}

// AddArchive adds the parts of an archive that are older than those of h, or unreadable in h.
func (h *AccountHistory) AddArchive(archived []Part) {
	for _, part := range archived {
		if index := slices.IndexFunc(h.Parts, func(own Part) bool { return own.Unreadable && own.Segment == part.Segment }); index >= 0 {
			h.Parts[index] = part
		}
	}
	open := h.Parts[len(h.Parts)-1]
	if h.Parts = Merge(archived, h.Parts); len(h.Parts) == 0 || h.Parts[len(h.Parts)-1].Segment != open.Segment {
		h.Parts = append(h.Parts, Part{Segment: newEmptySegment(open.End, open.EndMillis), ClosingTotal: &h.Total})
	}
}

// Statement explains an account's total, as SumBalance defines it.
type Statement struct {
	OpeningTotal int64 `json:"opening_total"`
	// Days omits the days without movements.
	Days         []Day `json:"days"`
	ClosingTotal int64 `json:"closing_total"`
	// Movements lists what the days hold besides chunk payments, oldest first.
	// OmittedMovementCount counts the earlier ones beyond MaxMovementCount.
	Movements            []Movement `json:"movements"`
	OmittedMovementCount int        `json:"omitted_movement_count,omitempty"`
	// Gaps is empty if the statement is complete.
	Gaps []Gap `json:"gaps"`
}

// Day is one UTC day of a Statement.
type Day struct {
	Date string `json:"date"`
	Totals
	ClosingTotal int64 `json:"closing_total"`
}

// Movement is one deposit, spend, adjustment or freeze.
type Movement struct {
	Time  time.Time        `json:"time"`
	Kind  ledger.EventKind `json:"kind"`
	Class payword.Class    `json:"class,omitzero"`
	// Change is the effect on the account's total.
	Change int64 `json:"change"`
	// Seconds is the quality that a grant added.
	Seconds int64 `json:"seconds,omitempty"`
	// Shortfall is what a correction could not take.
	Shortfall int64 `json:"shortfall,omitempty"`
	Attribution
}

func newMovement(item *Item) Movement {
	movement := Movement{
		Time: convertMillis(item.TimeMillis), Kind: item.Kind, Class: item.Class, Change: item.Change, Seconds: item.BuildEvent(payword.AccountID{}).Seconds,
		Attribution: NewAttribution(item.Reference, item.Operator, item.Note),
	}
	if item.Kind == ledger.EventShortfall {
		movement.Shortfall = item.Amount
	}
	return movement
}

// Attribution says who caused a movement, and why.
type Attribution struct {
	// Reference and Reason are empty after an erasure. ReferenceDigest stays.
	Reference       string `json:"reference,omitempty"`
	ReferenceDigest string `json:"reference_digest,omitempty"`
	Reason          string `json:"reason,omitempty"`
	Operator        string `json:"operator,omitempty"`
}

// NewAttribution decodes the fields of an event or an item.
func NewAttribution(reference ledger.Reference, operator string, note []byte) Attribution {
	var text op.Note
	_ = codec.Decode(note, &text) // fails for an absent note
	attribution := Attribution{Reference: text.Reference, Reason: text.Reason, Operator: operator}
	if reference != (ledger.Reference{}) {
		attribution.ReferenceDigest = hex.EncodeToString(reference[:])
	}
	return attribution
}

// BuildStatement itemizes the last dayCount days, of which the last is that of now.
func (h *AccountHistory) BuildStatement(now time.Time, dayCount int) *Statement {
	since := now.UTC().Truncate(24*time.Hour).AddDate(0, 0, 1-dayCount)
	days, gaps := h.sumDays()
	statement := &Statement{Days: []Day{}, Movements: []Movement{}, ClosingTotal: h.Total}
	total := h.Total
	for _, date := range slices.Backward(slices.Sorted(maps.Keys(days))) {
		if totals := days[date]; date >= since.Format(time.DateOnly) && *totals != (Totals{}) {
			statement.Days = append(statement.Days, Day{Date: date, Totals: *totals, ClosingTotal: total})
			total -= totals.SumChange()
		}
	}
	slices.Reverse(statement.Days)
	statement.OpeningTotal = total

	for _, part := range h.Parts {
		if !convertMillis(part.StartMillis).Before(since) { // A segment lies within one day.
			statement.OmittedMovementCount += part.OmittedItemCount
		}
		for _, item := range part.Items {
			if !convertMillis(item.TimeMillis).Before(since) {
				statement.Movements = append(statement.Movements, newMovement(&item))
			}
		}
	}
	excessCount := max(0, len(statement.Movements)-MaxMovementCount)
	statement.Movements = statement.Movements[excessCount:]
	statement.OmittedMovementCount += excessCount

	for _, loss := range h.Losses {
		// A loss lasts until a leader has confirmed its time. A restore before op.Version5 dated
		// ResumedAt by its host's clock, which could be behind the ledger.
		until := slices.MaxFunc([]time.Time{loss.LostAfter, cmp.Or(loss.ResumedAt, now.UTC())}, time.Time.Compare)
		gaps = append(gaps, Gap{Cause: CauseLostWrites, After: loss.LostAfter, Until: until})
	}
	statement.Gaps = slices.DeleteFunc(gaps, func(gap Gap) bool { return gap.Until.Before(since) })
	slices.SortFunc(statement.Gaps, func(a, b Gap) int { return a.Until.Compare(b.Until) })
	return statement
}

// sumDays walks back from the current total. Whatever a part's closing total
// leaves unexplained is unitemized, on the day on which the gap after it ends.
func (h *AccountHistory) sumDays() (days map[string]*Totals, gaps []Gap) {
	days, gaps = map[string]*Totals{}, []Gap{}
	addTotals := func(date string, totals *Totals) {
		days[date] = cmp.Or(days[date], new(Totals))
		days[date].addTotals(totals)
	}
	total, gapDate := h.Total, ""
	addGap := func(gap Gap) { gaps, gapDate = append(gaps, gap), gap.Until.Format(time.DateOnly) }
	reachTotal := func(closingTotal int64, date string) {
		addTotals(cmp.Or(gapDate, date), &Totals{Unitemized: total - closingTotal})
		total, gapDate = closingTotal, ""
	}
	for index, part := range slices.Backward(h.Parts) {
		date := formatDate(part.StartMillis)
		if part.Unreadable {
			addGap(newUnreadableGap(part.Segment))
		} else if part.ClosingTotal != nil {
			reachTotal(*part.ClosingTotal, date)
			addTotals(date, &part.Totals)
			total -= part.Totals.SumChange()
		}
		if gap, found := FindGapBefore(h.Parts, index); found {
			addGap(gap)
		} else if index == 0 {
			reachTotal(0, date)
		}
	}
	return days, gaps
}

// RemoveInternalDetails removes what billing and support wrote for colleagues, not for the account's owner.
func (s *Statement) RemoveInternalDetails() {
	s.Movements = slices.DeleteFunc(s.Movements, func(movement Movement) bool { return isFreezeKind(movement.Kind) })
	for index := range s.Movements {
		s.Movements[index].Attribution = Attribution{Reference: s.Movements[index].Reference}
	}
}
