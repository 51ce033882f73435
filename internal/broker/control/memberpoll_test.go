package control

import (
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/replica"
)

func TestOnlyTheLeaderOfTheMembersDecidesTheSupportedVersion(t *testing.T) {
	for name, testCase := range map[string]struct {
		servedGroup            replica.GroupID
		otherVersion, expected uint16
	}{
		"leader of shard 0":            {0, op.LatestVersion, op.LatestVersion},
		"member of the release before": {0, op.MinSupportedVersion, op.MinSupportedVersion},
		"leader of another shard":      {1, op.LatestVersion, op.MinSupportedVersion},
	} {
		status, poller := replica.Status{Members: []replica.Member{{ID: 1}, {ID: 2}}, Groups: []replica.GroupStatus{{Group: 0}, {Group: 1}}}, new(memberPoller)
		status.Groups[testCase.servedGroup].Serving = true
		poller.recordMemberVersions(&status, map[uint16]uint16{1: op.LatestVersion, 2: testCase.otherVersion})
		testutil.RequireEqual(t, name, poller.getSupportedVersion(), testCase.expected)
	}
}
