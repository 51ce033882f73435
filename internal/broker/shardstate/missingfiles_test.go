package shardstate

import (
	"fmt"
	"os"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestReplicaIsNotPromotedWithoutAFileThatASilentBrokerMayHave(t *testing.T) {
	s, blockingPath := openShardWithUnwrittenFiles(t, "history")
	testutil.RequireNoError(t, os.Remove(blockingPath))
	testutil.RequireNoError(t, s.History.Flush())
	segment := s.History.GetCatalog().Closed[0]
	testutil.RequireNoError(t, os.Remove(s.History.Store.GetPath(segment)))
	s.UpdateMissingFiles(nil)
	testutil.RequireEqual(t, "LacksFiles before a fetch", s.LacksFiles(), true)
	var violation error
	if s.UpdateMissingFiles(map[string]FetchResult{segment.FormatName(): FetchUnreachable}); !s.LacksFiles() {
		violation = fmt.Errorf("the replica may be promoted without %s", segment.FormatName())
	}
	testutil.ExpectBug(t, "K16", violation)
}
