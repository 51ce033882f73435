package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// maxListedMismatches bounds the violations about accounts, for each shard.
const maxListedMismatches = 10

// Audit is the result of [Archive.Audit].
type Audit struct {
	ledger.AuditResult
	EventCount int64 `json:"event_count"`
	// GapCount is the number of times that balances were taken from a snapshot,
	// because the archive lacks the entries before it.
	GapCount int `json:"gap_count"`
	// HasComparedShards is false if the archive has no consistent cut, so that each shard was checked only by itself.
	HasComparedShards bool `json:"has_compared_shards"`
}

// shardAuditor computes one shard's balances from its events alone.
type shardAuditor struct {
	id         uint16
	balances   map[payword.AccountID]protocol.Balance
	violations []string
	eventCount int64
	gapCount   int
}

// Audit replays the whole archive. It recomputes every balance from the events, checks after each event that none
// is negative, compares them with the ledger's accounts, and checks conservation exactly at the last consistent cut.
// Every damaged or missing file is a violation, so [Writer.Restore] accepts an archive that is balanced.
func (a *Archive) Audit(ctx context.Context) (*Audit, error) {
	replayers := a.newReplayers(acceptNone)
	auditors := make([]*shardAuditor, len(replayers))
	for id, r := range replayers {
		auditors[id] = &shardAuditor{id: uint16(id), balances: map[payword.AccountID]protocol.Balance{}}
		r.recorder.SetObserver(auditors[id].applyEvent)
		r.onGap = func(before, after *ledger.Snapshot) {
			// A restore changes no account, so the balances that the events give stay valid.
			if !r.isContinuation {
				auditors[id].crossGap(before, after)
			}
		}
		r.recordPendingSpills()
	}
	if err := advanceToCut(ctx, replayers); err != nil {
		return nil, err
	}
	audit := &Audit{HasComparedShards: a.hasConsistentCut(replayers)}
	if audit.HasComparedShards {
		audit.AuditResult = auditShards(replayers)
	}
	_ = forEachShard(replayers, func(r *replayer) error { // cannot fail
		auditors[r.archive.id].checkRemainder(ctx, r)
		return nil
	})
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	atEnds := ledger.AuditEachShard(collectReports(replayers))
	if !audit.HasComparedShards {
		audit.AuditResult = atEnds
	} else if audit.Balanced {
		audit.Violations = atEnds.Violations
	}
	for _, auditor := range auditors {
		audit.Violations = append(audit.Violations, auditor.violations...)
		audit.EventCount += auditor.eventCount
		audit.GapCount += auditor.gapCount
	}
	if err := a.visitGraphs(time.Time{}, func([]byte) error { return nil }); err != nil {
		audit.Violations = append(audit.Violations, err.Error())
	}
	audit.Balanced = len(audit.Violations) == 0
	return audit, nil
}

// hasConsistentCut reports whether advanceToCut has reached one with replayers. A snapshot may depend on entries of
// other shards, which the archive has only after the next complete fetch, and only if no damage ends their replay.
func (a *Archive) hasConsistentCut(replayers []*replayer) bool {
	return !a.manifest.Incomplete && !slices.ContainsFunc(replayers, func(r *replayer) bool {
		// A running backup may have added a timeline since the manifest was read.
		ends := a.manifest.ShardEnds
		return len(r.damage) > 0 || ends != nil && len(*ends) == len(replayers) && r.cursor.Timeline > (*ends)[r.archive.id].Timeline
	})
}

// checkRemainder advances r from the cut to its end, compares the balances there, and reads all other files.
func (a *shardAuditor) checkRemainder(ctx context.Context, r *replayer) {
	replayErr := r.advance(ctx, nil)
	snapshot := r.state.Snapshot()
	defer snapshot.Release()
	a.compareBalances(snapshot)
	for _, err := range slices.Concat(r.verifyRemainingFiles(), appendError(r.archive.verifyRestoredHistory(ctx), replayErr)) {
		a.violations = append(a.violations, err.Error())
	}
}

// verifyRestoredHistory returns the damage of the history files that a restore needs and the catalog does not list. The
// backup lists a downloaded snapshot at once, and fetches the files of its gap later.
func (s *shardArchive) verifyRestoredHistory(ctx context.Context) (damage []error) {
	r := s.newReplayer(acceptAny)
	isChecked := map[history.Segment]bool{}
	for _, segment := range s.history.getCatalog().listSegments() {
		isChecked[segment] = true
	}
	// A restore derives the files of the segments that its replay closes.
	r.recorder.OnClose = func(closed *history.ClosedSegment) { isChecked[closed.Segment] = true }
	_ = r.advance(ctx, nil) // The replay of the audit has met the same error.
	r.adoptArchivedSegments()
	for _, segment := range r.recorder.GetCatalog().Closed {
		if isChecked[segment] {
			continue
		}
		if _, err := s.history.store.Read(segment); err != nil {
			damage = append(damage, fmt.Errorf("%w; if the backup has just crossed a gap, use the archive once its /readyz succeeds", err))
		}
	}
	return damage
}

// verifyRemainingFiles reads what a replay to the end has not, and returns all damage.
func (r *replayer) verifyRemainingFiles() []error {
	s := r.archive
	for _, file := range s.entries.listSnapshots() {
		verify := func(io.Reader) error { return nil }
		if file.Checksum == 0 {
			verify = history.NewRecorder(s.id, s.shardCount).Restore
		}
		if err := file.read(verify); err != nil && s.entries.isStillListed(file) {
			r.addDamage(file, func() error { return err })
		}
	}
	r.verifySpills(func(index int, err error) {
		if !r.pendingSpills[index] || !errors.Is(err, fs.ErrNotExist) {
			r.damage = append(r.damage, err)
		}
	})
	_, notesErr := s.notes.readOpenNotes()
	_, namesErr := s.history.readNames()
	return slices.Concat(appendError(r.damage, s.history.catalogErr, notesErr, namesErr), s.notes.verifyRecentNotes(),
		s.notes.verifyDiscardedNotes(fileChecker{}), s.history.verifyHistory(func(history.Segment) bool { return true }))
}

// readRetainedFrom returns retainedFrom as a running backup has last stored it.
func (s *entryStore) readRetainedFrom() Cursor {
	var current inventory
	if readCheckedFile(s.getInventoryPath(), &current) != nil {
		return Cursor{}
	}
	return current.RetainedFrom
}

// isStillListed is false for a snapshot that a running backup has superseded.
func (s *entryStore) isStillListed(file snapshotFile) bool {
	var current inventory
	return readCheckedFile(s.getInventoryPath(), &current) != nil || slices.ContainsFunc(current.Timelines, func(record timelineRecord) bool {
		return slices.Contains(record.Snapshots, file.snapshotRecord)
	})
}

func auditShards(replayers []*replayer) ledger.AuditResult {
	reports := collectReports(replayers)
	return ledger.Audit(reports, reports)
}

func collectReports(replayers []*replayer) []ledger.Report {
	reports := make([]ledger.Report, len(replayers))
	_ = forEachShard(replayers, func(r *replayer) error { // cannot fail
		snapshot := r.recorder.Snapshot()
		defer snapshot.Release()
		reports[r.archive.id] = snapshot.Report()
		return nil
	})
	return reports
}

func (a *shardAuditor) applyEvent(event *ledger.Event) {
	balance := a.balances[event.Account]
	event.ApplyTo(&balance)
	if min(balance.Allowance, balance.Promo, balance.Cash, balance.Escrow, balance.Debt) < 0 {
		a.addViolation("account %v is overdrawn after a %s event: %+v", event.Account, event.Kind, balance)
	}
	a.balances[event.Account] = balance
	a.eventCount++
}

func (a *shardAuditor) crossGap(before, after *ledger.Snapshot) {
	a.compareBalances(before)
	a.balances = maps.Collect(after.Balances())
	a.gapCount++
}

// compareBalances empties a.balances.
func (a *shardAuditor) compareBalances(snapshot *ledger.Snapshot) {
	for account, stored := range snapshot.Balances() {
		if computed := a.balances[account]; computed != stored {
			a.addViolation("account %v holds %+v, but its events give %+v", account, stored, computed)
		}
		delete(a.balances, account)
	}
	for account := range a.balances {
		a.addViolation("account %v has events but does not exist", account)
	}
	clear(a.balances)
}

func (a *shardAuditor) addViolation(format string, arguments ...any) {
	if len(a.violations) < maxListedMismatches {
		a.violations = append(a.violations, fmt.Sprintf("shard %d: ", a.id)+fmt.Sprintf(format, arguments...))
	}
}
