package archive

import (
	"log/slog"
	"maps"
	"slices"
	"sync"

	"github.com/novellastream/chunkpay/internal/storage/history"
)

// ShardReport says where the archive of one shard ends, and what it lacks.
type ShardReport struct {
	Shard  uint16 `json:"shard"`
	Cursor Cursor `json:"cursor"`
	// EntryGapCount is the number of times, within the retention, that the archive
	// had to continue from a snapshot. Single chunk payments are unknown there.
	EntryGapCount int `json:"entry_gap_count"`
	// HistoryGaps lists the times for which the archive has no statements.
	HistoryGaps []history.Gap `json:"history_gaps"`
	// Damage describes the damaged and missing files that the backup has met.
	Damage []string `json:"damage"`
}

// shardFindings is what the last update of a shard's history found.
type shardFindings struct {
	mutex       sync.Mutex
	damage      []string
	historyGaps []history.Gap
}

// ListReports returns the report of each shard. HistoryGaps and Damage are those
// of the last [Writer.Summarize].
func (a *Archive) ListReports() (reports []ShardReport) {
	for _, s := range a.shards {
		report := ShardReport{Shard: s.id}
		report.Cursor, _ = s.entries.findEnd()
		s.entries.mutex.Lock()
		report.EntryGapCount = int(report.Cursor.Timeline - s.entries.retainedFrom.Timeline)
		for _, t := range s.entries.timelines {
			if t.startsAtRestore && t.number > s.entries.retainedFrom.Timeline && t.number <= report.Cursor.Timeline {
				report.EntryGapCount--
			}
		}
		s.entries.mutex.Unlock()
		s.findings.mutex.Lock()
		report.HistoryGaps = append([]history.Gap{}, s.findings.historyGaps...)
		report.Damage = append([]string{}, s.findings.damage...)
		s.findings.mutex.Unlock()
		reports = append(reports, report)
	}
	return reports
}

// publishFindings updates the shard's report, and logs what is new in it.
func (i *indexer) publishFindings(logger *slog.Logger) {
	s, content := i.archive, i.archive.history.getCatalog()
	gaps, problems := content.listGaps(i.recorder.GetCatalog().Open), appendError(slices.Clone(i.damage), s.history.catalogErr)
	problems = slices.Concat(problems, i.checkStateFiles(), s.notes.verifyDiscardedNotes(i.files))
	problems = appendError(problems, i.checkNames(), i.checkOpenNotes())
	for _, segment := range content.listSegments() {
		problems = appendError(problems, i.fileErrors[segment])
	}
	for _, index := range slices.Sorted(maps.Keys(i.spillErrors)) {
		problems = append(problems, i.spillErrors[index])
	}
	var damage []string
	for _, err := range problems {
		if !slices.Contains(damage, err.Error()) {
			damage = append(damage, err.Error())
		}
	}
	s.findings.mutex.Lock()
	knownGaps, knownDamage := s.findings.historyGaps, s.findings.damage
	s.findings.historyGaps, s.findings.damage = gaps, damage
	s.findings.mutex.Unlock()
	for _, gap := range gaps {
		if !slices.Contains(knownGaps, gap) {
			logger.Warn("archive has a gap in its statements", "shard", s.id, "gap", gap.String())
		}
	}
	for _, text := range damage {
		if !slices.Contains(knownDamage, text) {
			logger.Error("archive is damaged", "error", text)
		}
	}
}
