package archive

import (
	"fmt"

	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/storage/feed"
)

// owner names the shard for which a file was written. An intact file of another
// shard passes every checksum, and a ledger refuses its operations without an error.
type owner struct {
	ClusterID string `json:"cluster_id"`
	Shard     uint16 `json:"shard"`
}

func (o owner) String() string { return fmt.Sprintf("shard %d of cluster %q", o.Shard, o.ClusterID) }

func (s *shardDirectory) getOwner() owner { return owner{s.manifest.ClusterID, s.id} }

func (s *shardDirectory) describeForeignFile(path, actualOwner string) error {
	return fmt.Errorf("%s belongs to %s, so the data of %v is missing; put the right files in its directory, or move that directory away",
		path, actualOwner, s.getOwner())
}

// checkEntryOwner checks a timeline that has no inventory, by the first operation that names an account.
func (s *entryStore) checkEntryOwner(t *timeline) error {
	data, err := t.log.Read(ledger.Position{})
	if err != nil {
		return err
	}
	for record, rest, err := feed.ParseRecord(data); err == nil; record, rest, err = feed.ParseRecord(rest) {
		if id, found := ledger.FindEntryShard(record.Entry, s.shardCount); found && id != s.id {
			return s.describeForeignFile(t.log.FindPath(0), fmt.Sprint("shard ", id))
		} else if found {
			break
		}
	}
	return nil
}
