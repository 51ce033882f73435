package history

import (
	"slices"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/rpc/delivery"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// RetainedDayCount is the number of days whose closed segments a broker keeps.
	// Days are counted, not aged, so that a wrong clock deletes nothing.
	RetainedDayCount = 100
	// Every snapshot has the items of the open segment, and an item is larger than an account.
	// A segment therefore closes at one item for every accountsPerItem accounts, within these limits.
	minSegmentItemCount, maxSegmentItemCount = 1 << 12, 1 << 16
	accountsPerItem                          = 16
	// MaxTimeStep is the largest difference between the times of consecutive entries that is no pause, since a
	// serving shard has an entry each second. At op.Version4, which has no writer IDs, a pause starts a segment.
	MaxTimeStep = 3 * time.Second
)

// Erasure removes the notes of an account's items up to an entry.
type Erasure struct {
	Account    payword.AccountID
	EntryCount uint64
}

// Catalog is the part of a shard's history that outlasts a segment. Its slices
// are never modified.
type Catalog struct {
	// Closed lists the segments of the last RetainedDayCount days, in order.
	Closed   []Segment
	Open     Segment
	Erasures []Erasure
	Losses   []ledger.Loss
	// Payments covers all closed segments, also those that Closed no longer lists.
	Payments []DayPayments
}

// Recorder is a ledger shard together with its history. Its methods are safe for
// concurrent use, but all entries and snapshots must pass through it.
type Recorder struct {
	// Ledger is for reading.
	Ledger *ledger.Shard
	// OnClose, if set, receives each segment that closes, during Apply. It must
	// not call the Recorder.
	OnClose func(*ClosedSegment)
	// OnSpill, if set, receives the file of each ledger.EventSpilled, during Apply.
	OnSpill func(index int, file []byte)

	id      uint16
	mutex   sync.Mutex
	catalog Catalog
	// segmentVersion is the version of Ledger before the entry being applied.
	segmentVersion uint16
	// erasedItemCounts has, for each account that the entry being applied has erased, the
	// number of items in the open segment at that erasure.
	erasedItemCounts map[payword.AccountID]uint32
	segmentContent
}

// segmentContent is what a Recorder holds of the open segment.
type segmentContent struct {
	totals totalsTable
	items  itemLog
	// payments has no Day.
	payments   DayPayments
	deliveries delivery.Table
	playback   delivery.PlaybackTable
}

// NewRecorder returns the empty shard id of a cluster of shardCount shards.
func NewRecorder(id, shardCount uint16) *Recorder {
	r := &Recorder{Ledger: ledger.NewShard(id, shardCount), id: id, erasedItemCounts: map[payword.AccountID]uint32{}}
	r.Ledger.SetActivityObserver(r.recordActivities)
	r.SetObserver(nil)
	return r
}

// SetObserver makes observer, which may be nil, receive every event of an account,
// as with [ledger.Shard.SetObservers].
func (r *Recorder) SetObserver(observer func(*ledger.Event)) {
	r.Ledger.SetObservers(func(event *ledger.Event) { r.recordEvent(event, observer) }, observer)
}

// Reset replaces the state with that of a new shard.
func (r *Recorder) Reset() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.Ledger.Reset()
	r.catalog, r.segmentContent = Catalog{}, segmentContent{}
}

// Apply is [ledger.Shard.Apply]. Segment boundaries depend only on the entries.
func (r *Recorder) Apply(entry []byte, results *ledger.Results) error {
	timeMillis, err := ledger.ReadEntryTime(entry)
	if err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	open := &r.catalog.Open
	previousMillis, previousVersion := open.EndMillis, r.Ledger.Version()
	followsPause := previousVersion == op.Version4 && max(timeMillis-previousMillis, previousMillis-timeMillis) > MaxTimeStep.Milliseconds()
	if followsPause || timeMillis/MillisPerDay != open.StartMillis/MillisPerDay {
		r.closeSegmentLocked()
	}
	r.segmentVersion = previousVersion
	if err := r.Ledger.Apply(entry, results); err != nil {
		return err
	}
	accountCount := r.Ledger.CountAccounts()
	r.totals.rowNumbers.Extend(accountCount)
	if len(r.erasedItemCounts) > 0 {
		// One entry can erase thousands of accounts, and each rewrite copies all items.
		r.items = r.items.removeNotes(func(account payword.AccountID) uint32 { return r.erasedItemCounts[account] })
		clear(r.erasedItemCounts)
	}
	if open.isEmpty() {
		open.StartMillis = timeMillis
	}
	open.End, open.EndMillis = r.Ledger.Position(), timeMillis
	startsGeneration := open.End.Generation != open.Start.Generation
	if startsGeneration {
		loss := ledger.Loss{Shard: r.id, Generation: open.End.Generation, LostAfter: convertMillis(previousMillis)}
		r.catalog.Losses = append(slices.Clip(r.catalog.Losses), loss)
	}
	r.endLossesLocked(timeMillis)
	// Replicas start their histories at different entries during an upgrade, and agree from its end on.
	if startsGeneration || r.Ledger.Version() != previousVersion || r.isSegmentFullLocked(accountCount) {
		r.closeSegmentLocked()
	}
	return nil
}

// endLossesLocked dates the end of each loss that has none, if the entry at timeMillis has a confirmed time.
// Before op.Version5, the entry that started the generation counted as such.
func (r *Recorder) endLossesLocked(timeMillis int64) {
	losses := r.catalog.Losses
	if len(losses) == 0 || !losses[len(losses)-1].ResumedAt.IsZero() || r.Ledger.AwaitsConfirmedTime() {
		return
	}
	r.catalog.Losses = slices.Clone(losses)
	for index := range losses {
		if losses[index].ResumedAt.IsZero() {
			r.catalog.Losses[index].ResumedAt = convertMillis(timeMillis)
		}
	}
}

func (r *Recorder) isSegmentFullLocked(accountCount uint32) bool {
	return r.items.count >= minSegmentItemCount && r.items.count >= min(accountCount/accountsPerItem, maxSegmentItemCount)
}

func (r *Recorder) recordActivities(activities []ledger.Activity) {
	r.totals.addActivities(activities)
	payments := r.payments
	for index := range activities {
		payments.TokenCount += int64(activities[index].TokenCount)
		payments.Earned += activities[index].Earned
		payments.Fees += activities[index].Fees
	}
	r.payments = payments
}

// recordEvent receives the events that concern no chain.
func (r *Recorder) recordEvent(event *ledger.Event, observer func(*ledger.Event)) {
	switch event.Kind {
	case ledger.EventDebtRepaid:
		// It moves credit within the account's total.
	case ledger.EventDeliveries:
		r.recordDeliveries(event.Note)
		return
	case ledger.EventPlayback:
		r.recordPlayback(event.Note)
		return
	case ledger.EventSpilled:
		if r.OnSpill != nil {
			r.OnSpill(int(event.Amount), event.Note)
		}
		return
	default:
		r.recordItem(event)
	}
	if observer != nil {
		observer(event)
	}
}

func (r *Recorder) recordItem(event *ledger.Event) {
	var change protocol.Balance
	event.ApplyTo(&change)
	entryCount := r.catalog.Open.End.EntryCount + 1
	seconds := event.Seconds
	if event.Kind == ledger.EventDeposited && r.segmentVersion >= op.Version4 {
		seconds = event.Level
	}
	r.items.add(event.Account, &Item{
		EntryCount: entryCount, TimeMillis: event.TimeMillis, Kind: event.Kind, Class: event.Class,
		Amount: event.Amount, Change: SumBalance(change), Seconds: seconds, Reference: event.Reference, Operator: event.Operator, Note: event.Note,
	})
	if event.Kind == ledger.EventErased {
		r.catalog.Erasures = append(r.catalog.Erasures, Erasure{event.Account, entryCount})
		r.erasedItemCounts[event.Account] = r.items.count
	}
}

// CloseSegment adds a boundary that other replicas do not have.
func (r *Recorder) CloseSegment() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.closeSegmentLocked()
}

func (r *Recorder) closeSegmentLocked() {
	segment := r.catalog.Open
	if segment.isEmpty() {
		return
	}
	if r.OnClose != nil {
		r.OnClose(r.captureSegmentLocked())
	}
	r.catalog.Payments = addPayments(r.catalog.Payments, r.getOpenPaymentsLocked())
	r.catalog.Closed = retainLastDays(append(slices.Clip(r.catalog.Closed), segment))
	r.catalog.Open = newEmptySegment(segment.End, segment.EndMillis)
	r.totals.removeRows()
	r.segmentContent = segmentContent{totals: r.totals, items: itemLog{initialCapacity: len(r.items.data) * 9 / 8}}
}

func newEmptySegment(position ledger.Position, timeMillis int64) Segment {
	return Segment{Start: position, End: position, StartMillis: timeMillis, EndMillis: timeMillis}
}

func retainLastDays(segments []Segment) []Segment {
	days := map[int64]bool{}
	for index, segment := range slices.Backward(segments) {
		if days[segment.StartMillis/MillisPerDay] = true; len(days) > RetainedDayCount {
			return segments[index+1:]
		}
	}
	return segments
}

// GetCatalog returns the current catalog.
func (r *Recorder) GetCatalog() Catalog {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.catalog
}

// ReadOpenRecord returns the current catalog, and the record of account in its
// open segment.
func (r *Recorder) ReadOpenRecord(account payword.AccountID) (Catalog, *Record) {
	r.mutex.Lock()
	record := &Record{Account: account, ClosingTotal: SumBalance(r.Ledger.Balance(account))}
	if index, found := r.Ledger.FindAccountIndex(account); found {
		record.Chains = r.totals.getTotals(index)
	}
	catalog, items := r.catalog, r.items
	r.mutex.Unlock()
	for _, item := range items.listItems(func(other payword.AccountID) bool { return other == account }) {
		record.Items = append(record.Items, item)
	}
	return catalog, record
}

// CountOpenItems returns the number of items in the open segment.
func (r *Recorder) CountOpenItems() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return int(r.items.count)
}

// ListOpenItems returns the open segment, and one record for each of its items.
// The records have neither totals nor a closing total.
func (r *Recorder) ListOpenItems() (segment Segment, records []Record) {
	return r.listOpenItemsAfter(ledger.Position{})
}

// listOpenItemsAfter is ListOpenItems for the part of the open segment that follows position.
func (r *Recorder) listOpenItemsAfter(position ledger.Position) (segment Segment, records []Record) {
	r.mutex.Lock()
	segment, items := r.catalog.Open, r.items
	r.mutex.Unlock()
	if position.EntryCount > segment.Start.EntryCount {
		segment.Start = position
	}
	for account, item := range items.skipThrough(position.EntryCount).listItems(selectAll) {
		records = append(records, Record{Account: account, Items: []Item{item}})
	}
	return segment, records
}
