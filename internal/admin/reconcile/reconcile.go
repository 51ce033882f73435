// Package reconcile finds the admin operations in an archive that billing files do not explain.
//
// It does not rely on an event's operator or reference text, since 0.3.0 let a viewer
// request operations with any values for both.
package reconcile

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/storage/archive"
	"github.com/novellastream/chunkpay/payword"
)

// Cause says why an event is a Finding.
type Cause string

// The causes, in order of precedence.
const (
	// DiffersFromFile is a deposit or an invoice payment whose reference has another account, class or amount in the files.
	DiffersFromFile Cause = "differs_from_file"
	// Repeated is a row of the files that has had an earlier event. A forged op.SpillLookup can cause that.
	Repeated Cause = "repeated"
	// NoOperator is an operation that names no admin token.
	NoOperator Cause = "no_operator"
	// NotInFiles is any other operation that is not a row of the files.
	NotInFiles Cause = "not_in_files"
)

// Finding is an event of an admin operation that the files do not explain.
type Finding struct {
	Cause Cause `json:"cause"`
	// Subject is the login subject of the account, if AddSubject has received it.
	Subject string `json:"subject,omitempty"`
	*archive.Event
}

// Summary counts the events of admin operations.
type Summary struct {
	MatchedCount, FindingCount int
	// Earliest is the time of the oldest event, or zero if there is none.
	Earliest time.Time
	// Until is the time up to which every shard is compared.
	Until time.Time
}

// rowKey has the kind of event that a row causes.
type rowKey struct {
	kind      ledger.EventKind
	reference op.Reference
}

type expectedRow struct {
	account   payword.AccountID
	amount    int64
	class     payword.Class
	isMatched bool
	// shard and entryCount locate the matched event.
	shard      uint16
	entryCount uint64
}

// Reconciler holds the rows of the billing files.
type Reconciler struct {
	deriveAccountID func(subject string) payword.AccountID
	rows            map[rowKey]expectedRow
	subjects        map[payword.AccountID]string
}

// New returns a Reconciler without rows, for the cluster with accountKey.
func New(accountKey []byte) *Reconciler {
	return &Reconciler{payword.NewAccountIDDeriver(accountKey), map[rowKey]expectedRow{}, map[payword.AccountID]string{}}
}

// AddSubject makes findings name the account of subject. The ledger holds only its opaque ID.
func (r *Reconciler) AddSubject(subject string) { r.subjects[r.deriveAccountID(subject)] = subject }

// AddDeposit adds a row of a deposit file. It replaces an earlier row with the same reference.
func (r *Reconciler) AddDeposit(deposit admin.Deposit) {
	key := rowKey{ledger.EventDeposited, op.HashReference(deposit.Reference)}
	r.rows[key] = expectedRow{account: r.deriveAccountID(deposit.Account), amount: deposit.Amount, class: deposit.Class}
}

// AddInvoice is AddDeposit for a row of an invoice file.
func (r *Reconciler) AddInvoice(invoice admin.InvoicePayment) {
	key := rowKey{ledger.EventInvoicePaid, op.HashReference(invoice.Reference)}
	r.rows[key] = expectedRow{account: r.deriveAccountID(invoice.Account), amount: invoice.Amount, class: payword.Cash}
}

// CheckArchive passes to report each Finding from since on, shard by shard, and each earlier one that
// follows since in the archive. It continues past damage and times without history, and then returns them as an error.
func (r *Reconciler) CheckArchive(ctx context.Context, stored *archive.Archive, since time.Time, report func(Finding)) (summary Summary, err error) {
	for _, shard := range stored.ListReports() {
		// uncountedThrough is the entry count of the last event before since.
		var lastEntryCount, uncountedThrough uint64
		end, damage := stored.ReplayWholeShard(ctx, shard.Shard, func(event *archive.Event) {
			if event.Kind == archive.EventGap && event.EntryCount < lastEntryCount {
				summary.MatchedCount -= r.discardMatches(event.Shard, max(event.EntryCount, uncountedThrough))
				r.discardMatches(event.Shard, event.EntryCount)
				uncountedThrough = min(uncountedThrough, event.EntryCount)
			}
			lastEntryCount = event.EntryCount
			err = errors.Join(err, checkHistoryGaps(event, since))
			eventTime := time.UnixMilli(event.TimeMillis).UTC()
			if !slices.Contains(archive.AdminEventKinds, event.Kind) {
				return
			}
			// An event before since also uses up its row, so that a later repeat is no match.
			cause := r.classifyEvent(event)
			if eventTime.Before(since) && !isArchivedAfter(event, since) {
				uncountedThrough = event.EntryCount
				return
			}
			if summary.Earliest.IsZero() || eventTime.Before(summary.Earliest) {
				summary.Earliest = eventTime
			}
			if cause == "" {
				summary.MatchedCount++
			} else {
				summary.FindingCount++
				report(Finding{cause, r.subjects[event.Account], event})
			}
		})
		if err = errors.Join(err, damage); shard.Shard == 0 || end.Before(summary.Until) {
			summary.Until = end
		}
	}
	if summary.Until.Before(since) {
		err = errors.Join(err, fmt.Errorf("the archive ends at %s, before since (%s)", summary.Until.Format(time.RFC3339), since.Format(time.RFC3339)))
	}
	return summary, err
}

// isArchivedAfter reports whether a comparison that ended at since or later can have missed event, whatever its time.
func isArchivedAfter(event *archive.Event, since time.Time) bool {
	return !time.UnixMilli(event.MaxEarlierMillis).Before(since)
}

// checkHistoryGaps fails if event stands for operations from since on that the archive lacks.
func checkHistoryGaps(event *archive.Event, since time.Time) (err error) {
	for _, gap := range event.HistoryGaps {
		if gap.Until.After(since) || isArchivedAfter(event, since) {
			err = errors.Join(err, fmt.Errorf("shard %d is not compared in full: %v", event.Shard, gap))
		}
	}
	return err
}

// discardMatches forgets the matches of shard after entryCount, which an override or a restore has lost, and returns their number.
func (r *Reconciler) discardMatches(shard uint16, entryCount uint64) (count int) {
	for key, expected := range r.rows {
		if expected.isMatched && expected.shard == shard && expected.entryCount > entryCount {
			expected.isMatched, count = false, count+1
			r.rows[key] = expected
		}
	}
	return count
}

// classifyEvent returns "" if event is the first of a row of the files.
func (r *Reconciler) classifyEvent(event *archive.Event) Cause {
	key := rowKey{event.Kind, event.Event.Reference}
	if expected, found := r.rows[key]; found {
		hasAmount := event.Amount == expected.amount
		if event.Kind == ledger.EventInvoicePaid {
			// An invoice receives only what the account has earned.
			hasAmount = event.Amount <= expected.amount
		} else if event.Class == payword.Allowance {
			// The amount of an allowance is a level, so its deposit may credit less. History from before op.Version4 lacks the level.
			hasAmount = event.Level == expected.amount || event.Level == 0 && event.Amount <= expected.amount
		}
		switch {
		case !hasAmount || event.Account != expected.account || event.Class != expected.class:
			return DiffersFromFile
		case expected.isMatched:
			return Repeated
		}
		expected.isMatched, expected.shard, expected.entryCount = true, event.Shard, event.EntryCount
		r.rows[key] = expected
		return ""
	}
	if event.Operator == "" {
		return NoOperator
	}
	return NotInFiles
}
