package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"

	"github.com/novellastream/chunkpay/internal/storage/history"
)

const catalogName = "catalog.json"

// catalog records the history of a shard, which is kept without a time limit.
type catalog struct {
	Owner    owner            `json:"owner"`
	Segments []catalogSegment `json:"segments"`
	// Discarded is in the order of the timelines.
	Discarded []discardedSegment `json:"discarded,omitempty"`
	// Indexed is the state up to which every closed segment is listed.
	Indexed Cursor `json:"indexed"`
	// MaxMillis is the latest time of any entry up to the state Indexed, and TimeSteps lists the places where time has stepped back.
	MaxMillis int64      `json:"max_ms,omitempty"`
	TimeSteps []timeStep `json:"time_steps,omitempty"`
	// Fetched is the state up to which the files and notes have been fetched, or nil in a catalog of release 0.3 or 0.4.
	Fetched *Cursor `json:"fetched,omitempty"`
	// FileRevisions counts, by name, the writes of each mutableFile. It is replaced, never modified.
	FileRevisions map[string]uint64 `json:"file_revisions"`
	// NameRevision is that of the ledger when the file namesName was fetched, or 0 if there is none.
	NameRevision uint64 `json:"name_revision"`
	// NameTimeline is the timeline of that revision. A restore may repeat revisions.
	NameTimeline uint64 `json:"name_timeline"`
	// Summaries precede the segments, up to the state Summarized.
	Summaries  []summaryRecord `json:"summaries"`
	Summarized Cursor          `json:"summarized"`
}

type catalogSegment struct {
	history.Segment
	// AwaitsNotes marks a file that was derived from entries, which carry no
	// notes, until a broker's copy replaces it.
	AwaitsNotes bool `json:"awaits_notes,omitempty"`
}

// historyStore holds the history files of one shard, its names, and the catalog that lists them.
type historyStore struct {
	*shardDirectory
	store     history.Store
	summaries *summaryStore
	// catalogErr says why loadCatalog had to derive the catalog from the directory.
	catalogErr error
	// mutex guards catalog, which is replaced, never modified.
	mutex   sync.Mutex
	catalog *catalog
}

func (s *historyStore) getCatalogPath() string { return filepath.Join(s.directory, catalogName) }

func (s *historyStore) getCatalog() *catalog {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.catalog
}

func (s *historyStore) storeCatalog(content *catalog) error {
	stored := *content
	stored.Owner = s.getOwner()
	if err := writeCheckedFile(s.getCatalogPath(), stored); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.catalog = content
	return nil
}

// loadCatalog derives the catalog from the directory if it cannot read it.
func (s *historyStore) loadCatalog() {
	s.catalog = new(catalog)
	err := readCheckedFile(s.getCatalogPath(), s.catalog)
	if err == nil && s.catalog.Owner != s.getOwner() {
		err = fmt.Errorf("it belongs to %v", s.catalog.Owner)
	}
	if err == nil {
		return
	}
	if s.manifest.HasInventories || !errors.Is(err, fs.ErrNotExist) {
		s.catalogErr = fmt.Errorf("%s is damaged or missing, so statements of shard %d may be lost unnoticed: %w", s.getCatalogPath(), s.id, err)
	}
	s.catalog = new(catalog)
	s.catalog.Summaries, s.catalog.Summarized, err = s.summaries.findSummaries()
	s.catalog.Indexed, s.catalogErr = s.catalog.Summarized, errors.Join(s.catalogErr, err)
	for _, segment := range s.store.ListSegments() {
		s.catalog.Segments = history.Merge(s.catalog.Segments, []catalogSegment{{Segment: segment}})
	}
}

func (c *catalog) getFetched() Cursor {
	if c.Fetched == nil {
		return c.Indexed
	}
	return *c.Fetched
}

func (c *catalog) listSegments() (segments []history.Segment) {
	for _, segment := range c.Segments {
		segments = append(segments, segment.Segment)
	}
	return segments
}

// listGaps returns the times for which neither a summary nor a segment is listed.
func (c *catalog) listGaps(open history.Segment) (gaps []history.Gap) {
	segments := history.Merge(c.listSummarySegments(), append(c.listSegments(), open))
	for index := range segments {
		if gap, found := history.FindGapBefore(segments, index); found {
			gaps = append(gaps, gap)
		}
	}
	return gaps
}

// verifyHistory reads the files of the catalog that isSelected accepts, and
// returns their damage. Summaries have the zero segment.
func (s *historyStore) verifyHistory(isSelected func(history.Segment) bool) (damage []error) {
	content := s.getCatalog()
	for _, segment := range content.listSegments() {
		if isSelected(segment) {
			_, err := s.store.Read(segment)
			damage = appendError(damage, err)
		}
	}
	for _, summary := range content.Summaries {
		if isSelected(history.Segment{}) {
			damage = appendError(damage, s.summaries.verifySummary(summary))
		}
	}
	return damage
}

func appendError(list []error, more ...error) []error {
	for _, err := range more {
		if err != nil {
			list = append(list, err)
		}
	}
	return list
}

// adoptArchivedSegments gives the replayed state the archive's segments where it lists others for the same
// entries. A broker that was upgraded from release 0.2 began its history at its own last snapshot.
func (r *replayer) adoptArchivedSegments() {
	current := r.recorder.GetCatalog()
	if !slices.ContainsFunc(current.Closed, func(segment history.Segment) bool { return !r.archive.history.store.HasFile(segment) }) {
		return
	}
	merged := history.Merge(r.archive.history.getCatalog().listSegments(), append(slices.Clip(current.Closed), current.Open))
	if merged[len(merged)-1] == current.Open {
		r.recorder.ReplaceClosedSegments(slices.DeleteFunc(merged[:len(merged)-1], func(segment history.Segment) bool {
			return segment.End.EntryCount <= current.Closed[0].Start.EntryCount
		}))
	}
}
