package pipeline

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/protocol"
)

// applyOperations applies one entry to the only shard of p.
func applyOperations(t *testing.T, p *Pipeline, operations ...op.Operation) {
	t.Helper()
	batch := ledger.NewBatch(1)
	for _, operation := range operations {
		batch.Append(operation)
	}
	testutil.RequireNoError(t, p.shards[0].Ledger.Apply(batch.Finish(time.Now(), ledger.DefaultTariff()), nil))
}

func TestOnlyANewShardGetsTheLatestVersionWhileAMemberIsAbsent(t *testing.T) {
	p := newOfflinePipeline(createCluster(t))
	next := newProposal(p)
	next.shard = p.shards[0]
	testutil.RequireEqual(t, "version of a new shard", next.selectVersion(), op.LatestVersion)
	applyOperations(t, p, &op.Tick{})
	testutil.RequireEqual(t, "version of a shard with an entry", next.selectVersion(), op.MinSupportedVersion)
}

func TestUndeclaredConnectionCannotDepositAtAnyVersion(t *testing.T) {
	owner := newOfflinePipeline(createCluster(t))
	for version := op.Version1; version <= op.LatestVersion; version++ {
		applyOperations(t, owner, &op.Upgrade{Version: version})
		batch := testutil.Must(parseBatch(&connection{pipeline: owner, kind: kindUndeclared}, encodeRequests(&op.Request{Operation: &op.Deposit{}})))
		if failure := decodeBatch(owner, batch, 0).requests[0].failure; failure == nil || failure.Reason != protocol.CodeForbidden {
			t.Errorf("a deposit at version %d has failure %v, expected %v", version, failure, protocol.CodeForbidden)
		}
	}
}
