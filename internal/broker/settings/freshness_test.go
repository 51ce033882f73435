package settings

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/authority"
	"github.com/novellastream/chunkpay/internal/rpc/clusterclock"
)

func createSingleBrokerCluster(t *testing.T) *config.Cluster {
	cluster := config.NewCluster()
	cluster.ShardCount, cluster.ReplicaCount, cluster.Origin.Address = 1, 1, "127.0.0.1:1"
	cluster.Brokers = []config.Node{{ID: 1, Address: "127.0.0.1:2", AdminAddress: "127.0.0.1:3"}}
	cluster.Gateways = []config.Node{{ID: 1, Address: "127.0.0.1:4", AdminAddress: "127.0.0.1:5"}}
	testutil.RequireNoError(t, authority.CreateCluster(cluster, t.TempDir()))
	return cluster
}

func TestBrokerThatCannotReadTheSettingsUsesNoReplacedPrice(t *testing.T) {
	cluster := createSingleBrokerCluster(t)
	synctest.Test(t, func(t *testing.T) {
		var copies []Copy
		var fallback fallbackState
		isLeader := false
		store := testutil.Must(NewStore(Options{
			Cluster: cluster, Logger: slog.New(slog.DiscardHandler), Clock: clusterclock.New(nil), Shard: shardstate.New(0, 1), OnChange: func() {},
			ReadCopies: func(context.Context) []Copy { return copies }, IsLeader: func() bool { return isLeader },
		}))
		buildCopy := func(price uint32) Copy {
			settings := *store.buildDefaultSettings()
			settings.Revision, settings.Price = uint64(price), price
			return Copy{Stamp: uint64(price), Record: encodeSettings(settings)}
		}
		// A price of 0 stands for a refusal.
		requirePrice := func(description string, failedReadCount int, expected uint32) {
			t.Helper()
			for range failedReadCount {
				time.Sleep(pollInterval)
				store.searchOtherCopies(t.Context(), &fallback, time.Now())
			}
			tariff, failure := store.GetTariff()
			if failure != nil {
				tariff.Price = 0
			}
			testutil.RequireEqual(t, "price "+description, tariff.Price, expected)
		}
		copies = []Copy{buildCopy(100)}
		requirePrice("while no shard serves after a reboot", 10, 0)
		isLeader = true
		requirePrice("just after an election", 1, 0)
		requirePrice("while the settings shard stays down", 3, 100)
		copies = append(copies, buildCopy(200))
		requirePrice("after a change that only another broker has seen", 1, 200)
		isLeader = false
		time.Sleep(maxCheckAge)
		requirePrice("after a pause", 1, 0)
		copies = []Copy{buildCopy(300)}
		copies[0].IsConfirmed = true
		requirePrice("that another broker has confirmed", 1, 300)
		copies = nil
		requirePrice("while it reaches no broker", 1, 0)
		copies = []Copy{buildCopy(400)}
		copies[0].IsConfirmed = true
		requirePrice("after that partition", 1, 400)
		copies[0].IsConfirmed = false
		requirePrice("after a long time in a minority", 2*int(maxCheckAge/pollInterval), 0)
	})
}

func TestGroupThatIsCutOffFromAChangeUsesNoReplacedPrice(t *testing.T) {
	cluster := createSingleBrokerCluster(t)
	synctest.Test(t, func(t *testing.T) {
		var replaced Copy // Every reachable broker has it.
		store := testutil.Must(NewStore(Options{
			Cluster: cluster, Logger: slog.New(slog.DiscardHandler), Clock: clusterclock.New(nil), Shard: shardstate.New(0, 1), OnChange: func() {},
			ReadCopies: func(context.Context) []Copy { return []Copy{replaced} }, IsLeader: func() bool { return true },
		}))
		settings := *store.buildDefaultSettings()
		settings.Revision, settings.Price = 1, 100
		replaced = Copy{Stamp: 1, Record: encodeSettings(settings)}
		var fallback fallbackState
		for range 10 {
			time.Sleep(pollInterval)
			store.searchOtherCopies(t.Context(), &fallback, time.Now())
		}
		var violation error
		if tariff, failure := store.GetTariff(); failure == nil {
			violation = fmt.Errorf("the broker charges the unconfirmed price %d", tariff.Price)
		}
		testutil.ExpectBug(t, "K104", violation)
	})
}
