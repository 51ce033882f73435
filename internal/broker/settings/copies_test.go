package settings

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

func TestShardThatIsCutOffAfterAChangeUsesNoReplacedPrice(t *testing.T) {
	f := newShardedFixture(t, createCluster(t, 3), op.LatestVersion)
	testutil.RequireEqual(t, "code", f.setPrice(200), protocol.CodeOK)
	f.isolateBroker(2)
	f.requirePrices("at the acknowledgement", 200, 200, 200)
	testutil.RequireEqual(t, "pending", f.readSettings().IsPending, false)
	f.restartBroker(2)
	f.requirePrices("after a restart", 200, 200, 200)
	f.refreshAll()
	f.requirePrices("after failed reads", 200, 200, 200)
	testutil.RequireEqual(t, "price that the restarted broker tells gateways", f.brokers[2].GetActive().Price, 200)
}

func TestChangeIsAcknowledgedOnlyOnceEveryShardHasIt(t *testing.T) {
	f := newShardedFixture(t, createCluster(t, 3), op.LatestVersion)
	f.isolateBroker(2)
	request := f.buildRequest(func(settings *admin.Settings) { settings.Price = 200 })
	testutil.RequireEqual(t, "code of the first attempt", f.sendRequest(request), protocol.CodeUnknown)
	f.refreshAll()
	testutil.RequireEqual(t, "code of the second attempt", f.sendRequest(request), protocol.CodeUnknown)
	testutil.RequireEqual(t, "code of a new call with the same price", f.setPrice(200), protocol.CodeUnknown)
	testutil.RequireEqual(t, "pending", f.readSettings().IsPending, true)
	f.requirePrices("during the partition", 200, 200, 100)

	f.healNetwork()
	f.refreshAll()
	f.requirePrices("without a further attempt", 200, 200, 200)
	testutil.RequireEqual(t, "pending after the partition", f.readSettings().IsPending, false)
	testutil.RequireEqual(t, "code of the last attempt", f.sendRequest(request), protocol.CodeOK)
}

func TestOnlyWhatShardsUseNeedsEveryShard(t *testing.T) {
	cluster := createCluster(t, 2)
	for name, testCase := range map[string]struct {
		change         func(*admin.Settings)
		needsAllShards bool
	}{
		"fee":           {func(s *admin.Settings) { s.Fee++ }, true},
		"quality price": {func(s *admin.Settings) { s.QualityPrice++ }, true},
		"window":        {func(s *admin.Settings) { s.RedemptionWindowSeconds++ }, true},
		"signing key":   {func(s *admin.Settings) { s.KeyID, s.PublicKeys = 2, append(s.PublicKeys, protocol.PublicKey{ID: 2}) }, true},
		"kill switch":   {func(s *admin.Settings) { s.RolloutPercent = 0 }, false},
		"broker":        {func(s *admin.Settings) { s.Brokers = append(s.Brokers, wire.BrokerAddress{ID: 9, Address: "a:1"}) }, false},
		"gateway":       {func(s *admin.Settings) { s.SetGatewayListed("a:2", true) }, false},
		"published key": {func(s *admin.Settings) { s.PublicKeys = append(s.PublicKeys, protocol.PublicKey{ID: 2}) }, false},
	} {
		for _, followsInterruptedChange := range []bool{false, true} {
			f := newShardedFixture(t, cluster, op.LatestVersion)
			f.isolateBroker(1)
			if followsInterruptedChange {
				f.setPrice(200)
			}
			request := f.buildRequest(testCase.change)
			for range 2 {
				testutil.RequireEqual(t, "unknown outcome for the "+name, f.sendRequest(request) == protocol.CodeUnknown, testCase.needsAllShards)
			}
			testutil.RequireEqual(t, "revision after the "+name, f.readSettings().Revision, request.Revision+1)
			testutil.RequireEqual(t, "pending after the "+name, f.readSettings().IsPending, testCase.needsAllShards || followsInterruptedChange)
		}
	}
}

func TestDelayedCopyUndoesNoLaterChange(t *testing.T) {
	f := newShardedFixture(t, createCluster(t, 2), op.LatestVersion)
	var delayed op.Operation
	f.isReachable = func(_, shard uint16, operation op.Operation) bool {
		if shard == ShardID || operation.Definition().IsRead {
			return true
		}
		delayed = operation
		return false
	}
	testutil.RequireEqual(t, "code of the first change", f.setPrice(200), protocol.CodeUnknown)
	f.healNetwork()
	testutil.RequireEqual(t, "code of the second change", f.setPrice(300), protocol.CodeOK)
	f.applyOperation(1, delayed)
	f.requirePrices("after the delayed copy", 300, 300)
}

func TestShardsConvergeAfterARestoreToDifferentRevisions(t *testing.T) {
	cluster := createCluster(t, 3)
	original := newShardedFixture(t, cluster, op.LatestVersion)
	// Shard 1 ends before shard 0, and shard 2 after it.
	records := make([][]byte, cluster.ShardCount)
	for index, shard := range []uint16{1, 0, 2} {
		original.setPrice(uint32(200 + index))
		_, records[shard] = original.shards[shard].Ledger.GetMetadata()
	}
	// Without a new generation, the stamp of shard 0 is even below those of the copies.
	f := newShardedFixture(t, cluster, op.LatestVersion)
	for shard, record := range records {
		f.shards[shard].Ledger.Reset()
		f.applyOperation(uint16(shard), &op.Upgrade{Version: op.LatestVersion})
		f.applyOperation(uint16(shard), &op.SetMetadata{Record: testutil.Must(AdaptToRestore(record, cluster))})
		f.restartBroker(uint16(shard))
	}
	f.requirePrices("after the restore", 201, 200, 202)
	testutil.RequireEqual(t, "pending after the restore", f.readSettings().IsPending, true)
	f.refreshAll()
	f.requirePrices("after the leaders have read shard 0", 201, 201, 201)
	testutil.RequireEqual(t, "price that the last broker tells gateways", f.brokers[2].GetActive().Price, 201)
	testutil.RequireEqual(t, "pending", f.readSettings().IsPending, false)
	testutil.RequireEqual(t, "code of a change", f.setPrice(300), protocol.CodeOK)
	f.requirePrices("after that change", 300, 300, 300)
}

func TestShardsKeepNoCopyUntilEveryBrokerIsUpgraded(t *testing.T) {
	f := newShardedFixture(t, createCluster(t, 2), op.Version4)
	testutil.RequireEqual(t, "code", f.setPrice(200), protocol.CodeOK)
	f.refreshAll()
	f.requirePrices("during the upgrade", 200, 200)
	_, record := f.shards[1].Ledger.GetMetadata()
	testutil.RequireEqual(t, "size of the copy", len(record), 0)
	f.restartBroker(1)
	f.requirePrices("before the first read of a restarted broker", 200, 0)

	f.applyOperation(ShardID, &op.Upgrade{Version: op.Version5})
	f.refreshAll()
	f.restartBroker(1)
	f.requirePrices("after the upgrade", 200, 200)
}

func TestTransitionAndSealDeadlinesWaitForEveryShard(t *testing.T) {
	cluster := createCluster(t, 2)
	synctest.Test(t, func(t *testing.T) {
		f := newShardedFixture(t, cluster, op.LatestVersion)
		leader := f.brokers[ShardID]
		leader.ReadSealRange = func(context.Context) ([]ledger.SealRange, *protocol.Error) { return make([]ledger.SealRange, 2), nil }
		f.isolateBroker(1)
		f.sendRequest(f.buildRequest(func(settings *admin.Settings) {
			settings.SpendWindowSeconds *= 2
			settings.KeyID, settings.PublicKeys = 2, append(settings.PublicKeys, protocol.PublicKey{ID: 2})
		}))
		requireCompletion := func(description string, expected bool) {
			for range 2 {
				time.Sleep(100 * time.Hour)
				f.refreshAll()
			}
			testutil.RequireEqual(t, "end of the transition "+description, leader.GetActive().Transition == windowTransition{}, expected)
			testutil.RequireEqual(t, "deadlines of the earlier key "+description, leader.GetActive().SealDeadlines[1] != nil, expected)
		}
		requireCompletion("during the partition", false)
		f.healNetwork()
		requireCompletion("after it", true)
		testutil.RequireEqual(t, "spend window of shard 1", f.brokers[1].SelectPolicy(f.shards[1]).SpendWindow, 2*cluster.Payments.SpendWindow)
	})
}

func FuzzAdaptToRestore(f *testing.F) {
	record := encodeSettings(&storedSettings{Settings: admin.Settings{Revision: 1}})
	f.Add(record)
	f.Add(encodeCopy(7, record))
	f.Fuzz(func(t *testing.T, record []byte) {
		adapted, err := AdaptToRestore(record, new(config.Cluster))
		stamp, _, isCopy := decodeCopy(record)
		if adaptedStamp, _, staysCopy := decodeCopy(adapted); err == nil && (staysCopy != isCopy || adaptedStamp != stamp) {
			t.Errorf("AdaptToRestore(%q) = %q, expected the same header", record, adapted)
		}
	})
}
