package shardstate

import (
	"context"
	"os"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// No rule can fetch a file from a broker that does not answer, and the ledger must not stay short of a voter meanwhile.
// The bound is that the file is not given up, and that no statement omits it.
func TestReplicaVotesButRefusesStatementsWithoutAFileThatASilentBrokerMayHave(t *testing.T) {
	s, blockingPath := openShardWithUnwrittenFiles(t, "history")
	testutil.RequireNoError(t, os.Remove(blockingPath))
	testutil.RequireNoError(t, s.History.Flush())
	segment := s.History.GetCatalog().Closed[0]
	file := testutil.Must(s.History.ReadFile(segment))
	testutil.RequireNoError(t, os.Remove(s.History.Store.GetPath(segment)))
	s.UpdateMissingFiles(nil)
	testutil.RequireEqual(t, "LacksFiles before a fetch", s.LacksFiles(), true)
	requireStatementRefusal := func(isExpected bool) {
		t.Helper()
		failure := s.RefuseRepairableGaps(s.History.ReadAccount(payword.AccountID{1}).ListUnreadableGaps())
		testutil.RequireEqual(t, "the statement is unavailable", failure != nil && failure.Reason == protocol.CodeUnavailable, isExpected)
	}

	s.UpdateMissingFiles(map[string]FetchResult{segment.FormatName(): FetchUnreachable})
	testutil.RequireEqual(t, "LacksFiles, which delays the promotion", s.LacksFiles(), false)
	s.UpdateMissingFiles(nil)
	testutil.RequireEqual(t, "files that wait for the silent broker", s.Missing.CountFiles(FetchUnreachable, ""), 1)
	requireStatementRefusal(true)

	testutil.RequireNoError(t, s.History.Repair(t.Context(), func(context.Context, history.Segment) ([]byte, error) { return file, nil }))
	s.UpdateMissingFiles(nil)
	testutil.RequireEqual(t, "missing files after its return", len(s.Missing.GetResults()), 0)
	requireStatementRefusal(false)
}
