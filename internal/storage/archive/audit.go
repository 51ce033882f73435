package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"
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
}

// shardAuditor computes one shard's balances from its events alone.
type shardAuditor struct {
	id         uint16
	balances   map[payword.AccountID]protocol.Balance
	violations []string
	eventCount int64
	gapCount   int
}

// Audit replays the whole archive up to its last consistent cut. It recomputes
// every balance from the events, checks after each event that none is negative,
// compares them with the ledger's accounts, and checks conservation exactly.
// Every damaged or missing file is a violation.
func (a *Archive) Audit(ctx context.Context) (*Audit, error) {
	replayers := a.newReplayers(acceptNone)
	auditors := make([]*shardAuditor, len(replayers))
	for id, r := range replayers {
		auditors[id] = &shardAuditor{id: uint16(id), balances: map[payword.AccountID]protocol.Balance{}}
		r.recorder.SetObserver(auditors[id].applyEvent)
		r.onGap = auditors[id].crossGap
		r.recordPendingSpills()
	}
	if err := advanceToCut(ctx, replayers); err != nil {
		return nil, err
	}
	audit := &Audit{AuditResult: auditShards(replayers)}
	var comparisons sync.WaitGroup
	for id, auditor := range auditors {
		comparisons.Go(func() {
			snapshot := replayers[id].state.Snapshot()
			defer snapshot.Release()
			auditor.compareBalances(snapshot)
			for _, err := range replayers[id].verifyRemainingFiles() {
				auditor.violations = append(auditor.violations, err.Error())
			}
		})
	}
	comparisons.Wait()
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

// verifyRemainingFiles reads what a replay up to the cut has not, and returns all damage.
func (r *replayer) verifyRemainingFiles() []error {
	s := r.archive
	r.recorder.SetObserver(nil)
	r.onGap = nil
	replayErr := r.advance(context.Background(), nil)
	for _, file := range s.listSnapshots() {
		verify := func(io.Reader) error { return nil }
		if file.Checksum == 0 {
			verify = history.NewRecorder(s.id, s.shardCount).Restore
		}
		if err := file.read(verify); err != nil && s.isStillListed(file) {
			r.addDamage(file, func() error { return err })
		}
	}
	r.verifySpills(func(index int, err error) {
		if !r.pendingSpills[index] || !errors.Is(err, fs.ErrNotExist) {
			r.damage = append(r.damage, err)
		}
	})
	_, notesErr := s.readOpenNotes()
	_, namesErr := s.readNames()
	return slices.Concat(appendError(r.damage, replayErr, s.catalogErr, notesErr, namesErr), s.verifyRecentNotes(),
		s.verifyDiscardedNotes(fileChecker{}), s.verifyHistory(func(history.Segment) bool { return true }))
}

// readRetainedFrom returns retainedFrom as a running backup has last stored it.
func (s *shardArchive) readRetainedFrom() Cursor {
	var current inventory
	if readCheckedFile(s.getInventoryPath(), &current) != nil {
		return Cursor{}
	}
	return current.RetainedFrom
}

// isStillListed is false for a snapshot that a running backup has superseded.
func (s *shardArchive) isStillListed(file snapshotFile) bool {
	var current inventory
	return readCheckedFile(s.getInventoryPath(), &current) != nil || slices.ContainsFunc(current.Timelines, func(record timelineRecord) bool {
		return slices.Contains(record.Snapshots, file.snapshotRecord)
	})
}

func auditShards(replayers []*replayer) ledger.AuditResult {
	var reports []ledger.Report
	for _, r := range replayers {
		snapshot := r.recorder.Snapshot()
		reports = append(reports, snapshot.Report())
		snapshot.Release()
	}
	return ledger.Audit(reports, reports)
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
