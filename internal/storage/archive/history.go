package archive

import (
	"errors"

	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/payword"
)

// ReadHistory returns what the archive in directory has of account in closed
// segments. It reads a few blocks for each day, and no entries. After damage, it
// returns the parts together with an error that names each file.
func ReadHistory(directory, clusterID string, account payword.AccountID) ([]history.Part, error) {
	a, err := openManifest(directory, clusterID)
	if err != nil {
		return nil, err
	}
	s := a.shards[account.Shard(a.manifest.ShardCount)]
	s.history.loadCatalog()
	summaries, damage := s.history.readSummaryParts(account)
	var parts []history.Part
	for _, segment := range s.history.getCatalog().listSegments() {
		record, err := s.history.store.FindRecord(segment, account)
		part := history.NewPart(segment, record)
		part.Unreadable = err != nil
		parts, damage = append(parts, part), errors.Join(damage, err)
	}
	return history.Merge(summaries, parts), errors.Join(s.history.catalogErr, damage)
}

func (s *historyStore) readSummaryParts(account payword.AccountID) (parts []history.Part, damage error) {
	var total int64
	for index, segment := range s.catalog.listSummarySegments() {
		part := history.Part{Segment: segment}
		if index < len(s.catalog.Summaries) {
			var err error
			part.Totals, err = s.summaries.findSummaryTotals(s.catalog.Summaries[index], account)
			part.Unreadable, damage = err != nil, errors.Join(damage, err)
		}
		total += part.Totals.SumChange()
		part.ClosingTotal = new(total)
		parts = append(parts, part)
	}
	return parts, damage
}
