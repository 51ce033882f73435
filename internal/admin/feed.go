package admin

import (
	"fmt"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger"
)

// Unlike the rest of the API, the feed is binary, and a broker answers only from
// its own replica.
const (
	PathShards = "/v1/shards/"
	// HeaderPosition holds the position of the shard, if the broker leads it.
	HeaderPosition = "Chunkpay-Position"
	// HeaderShardCount holds the shard_count of a caller. One that reads shard after shard would miss some with a
	// lower count, so a broker refuses a request for one shard if its own count differs.
	HeaderShardCount = "Chunkpay-Shard-Count"
	positionFormat   = "%d-%d-%016x"

	// SnapshotTimeout covers the whole transfer of a snapshot or a history file.
	SnapshotTimeout = 10 * time.Minute
)

func FormatPosition(position ledger.Position) string {
	return fmt.Sprintf(positionFormat, position.Generation, position.EntryCount, position.Hash)
}

func ParsePosition(text string) (position ledger.Position, err error) {
	if _, err := fmt.Sscanf(text, positionFormat, &position.Generation, &position.EntryCount, &position.Hash); err != nil {
		return ledger.Position{}, fmt.Errorf("position %q is not GENERATION-COUNT-HASH: %w", text, err)
	}
	return position, nil
}
