package diskimport

import (
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/storage/feed"
)

// omittedEntry is an entry of a log, with the entry count of its shard after it.
type omittedEntry struct {
	entryCount uint64
	data       []byte
}

// describeOmissions describes each of entries once, unless the archive has an entry at its count.
func describeOmissions(entries []omittedEntry, archivedCount uint64) (omissions feed.Omissions, _ error) {
	isDescribed := map[string]bool{}
	for _, entry := range entries {
		if entry.entryCount <= archivedCount || isDescribed[string(entry.data)] {
			continue
		}
		isDescribed[string(entry.data)] = true
		entryTime, operations, err := ledger.ListOperations(entry.data)
		if err != nil {
			return omissions, err
		}
		for _, operation := range operations {
			omissions.AddOperation(entryTime, operation)
		}
	}
	return omissions, nil
}
