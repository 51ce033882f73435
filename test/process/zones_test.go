package process_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/broker"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/gateway/trackerclient"
	"github.com/novellastream/chunkpay/internal/rpc/mtls"
	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/protocol"
)

// startInZones starts one broker for each of zones.
func startInZones(t *testing.T, rebuildDelay time.Duration, zones ...string) *harness {
	return startClusterWith(t, cluster.Options{BrokerCount: len(zones), GatewayCount: 1, Configure: func(settings *config.Cluster) {
		settings.ShardCount, settings.Payments.Price, settings.Payments.Fee = 4, price, fee
		settings.Broker.RebuildDelay = rebuildDelay
		for index, zone := range zones {
			settings.Brokers[index].Zone = zone
		}
	}})
}

// trackerObserver selects trackers as a gateway does.
type trackerObserver struct {
	// Audience is nil. Without viewers, the client calls only ListMemberships.
	trackerclient.Audience
	mutex  sync.Mutex
	client trackerclient.Client
}

func (*trackerObserver) ListMemberships(int, int) iter.Seq2[protocol.PeerID, *trackerclient.Membership] {
	return func(func(protocol.PeerID, *trackerclient.Membership) bool) {}
}

func (o *trackerObserver) AddTracker(tracker router.Tracker) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.client.AddLink(tracker, 0)
}

func (o *trackerObserver) RemoveTracker(tracker router.Tracker) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.client.RemoveLink(tracker)
}

func (*trackerObserver) ReceiveItems(router.Tracker, []byte) error { return nil }

func (o *trackerObserver) listPreferredIDs() (ids []uint16) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, link := range o.client.Preferred {
		ids = append(ids, link.BrokerID())
	}
	slices.Sort(ids)
	return ids
}

func (h *harness) observeTrackers() *trackerObserver {
	observer, network := new(trackerObserver), testutil.Must(mtls.LoadNetwork(h.Config, cluster.Gateway(1)))
	observer.client = trackerclient.New(observer)
	h.t.Cleanup(router.Connect(h.Config, network, router.Options{Trackers: observer}).Close)
	return observer
}

// waitForLeaders waits until exactly the brokers with ids lead shards and track titles.
func (h *harness) waitForLeaders(trackers *trackerObserver, ids ...uint16) {
	h.t.Helper()
	h.waitUntil(fmt.Sprintf("brokers %v have all shards and titles", ids), func() bool {
		status, err := h.admin.GetStatus(h.ctx)
		return err == nil && status.Serving && slices.Equal(trackers.listPreferredIDs(), ids) &&
			!slices.ContainsFunc(status.Brokers, func(broker admin.BrokerStatus) bool {
				return broker.LeaderCount > 0 != slices.Contains(ids, broker.ID)
			})
	})
}

func TestLeadersAndTrackersFollowTheLeaderZones(t *testing.T) {
	t.Parallel()
	h := startInZones(t, time.Minute, "a", "b", "c")
	trackers := h.observeTrackers()
	h.requireOutput("settings --leader-zones c,east", false, `no broker is in the leader zone "east"`)
	h.requireOutput("settings --leader-zones c,c", false, "repeated")
	h.requireOutput("settings --leader-zones c,b", true, "leader zones   c,b")
	h.waitForLeaders(trackers, 3)

	// A client of release 0.5 omits the field.
	settings := testutil.Must(h.admin.UpdateSettings(h.ctx, func(settings *admin.Settings) { settings.LeaderZones = nil }))
	testutil.RequireEqual(t, "leader zones", fmt.Sprint(settings.LeaderZones), "[c b]")

	testutil.RequireNoError(t, h.Kill(cluster.Broker(3)))
	h.waitForLeaders(trackers, 2)
	testutil.RequireNoError(t, h.Restart(cluster.Broker(3)))
	h.waitForLeaders(trackers, 3)
	h.waitForOutput("status", "leaders prefer c, then b")

	h.requireOutput("settings --leader-zones none", true, "")
	h.waitForLeaders(trackers, 1, 2, 3)
	h.requireBalancedAudit()
}

func TestZoneThatWouldStopShardsIsNamedUntilReplicasHaveMoved(t *testing.T) {
	t.Parallel()
	h := startInZones(t, time.Minute, "a", "a", "a", "b")
	h.waitForOutput("status", "WARNING: The loss of zone a would stop every shard.")
	h.requireOutput("broker set-zone 9 c", false, "9")
	h.requireOutput("broker set-zone 3 c", true, "Broker 3 is in zone c.")
	h.waitForOutput("status", "the loss of any one stops no shard")
	testutil.RequireEqual(t, "zone in the file", testutil.Must(config.Load(h.Config.Directory)).Brokers[2].Zone, "c")

	testutil.RequireNoError(t, errors.Join(h.Kill(cluster.Broker(1)), h.Kill(cluster.Broker(2))))
	h.requireBalancedAudit()
}

func TestRecommendedLayoutSurvivesAZoneAndThenANewHost(t *testing.T) {
	t.Parallel()
	h := startInZones(t, 2*time.Second, "a", "b", "c", "a", "b", "c")
	runCycle := h.newPaymentCycle(true)
	testutil.RequireNoError(t, runCycle())
	testutil.RequireNoError(t, errors.Join(h.Kill(cluster.Broker(1)), h.Kill(cluster.Broker(4))))
	isRebuilt := func() bool {
		status, err := h.admin.GetBestStatus(h.ctx)
		return err == nil && status.Serving && !slices.ContainsFunc(status.Shards, func(shard admin.ShardStatus) bool {
			return len(shard.Replicas) != 3 || slices.ContainsFunc(shard.Replicas, func(replica admin.ReplicaStatus) bool {
				return replica.Broker%3 == 1 || replica.WaitReason != "" || replica.Role == "unreachable"
			})
		})
	}
	h.waitUntil("the other zones have three current replicas of each shard", isRebuilt)
	// Without a runtime record, broker 2 votes only once it has caught up.
	testutil.RequireNoError(t, errors.Join(h.Kill(cluster.Broker(2)), broker.RemoveRuntimeRecord(h.Config, 2)))
	h.requireBalancedAudit()
	testutil.RequireNoError(t, h.Restart(cluster.Broker(2)))
	h.waitUntil("broker 2 has caught up", isRebuilt)
	h.requireBalancedAudit()
}

func TestBrokerThatIsShortOfCPUHandsOverItsShardsAndTitles(t *testing.T) {
	t.Parallel()
	h := startInZones(t, time.Minute, "a", "b", "c")
	trackers := h.observeTrackers()
	h.waitForLeaders(trackers, 1, 2, 3)

	// Each pause is shorter than the timeout of an election.
	ctx, endShortage := context.WithCancel(h.ctx)
	var throttle sync.WaitGroup
	defer throttle.Wait()
	defer endShortage()
	throttle.Go(func() {
		for ctx.Err() == nil {
			pauseErr := h.Pause(cluster.Broker(1))
			time.Sleep(200 * time.Millisecond)
			if err := errors.Join(pauseErr, h.Resume(cluster.Broker(1))); err != nil {
				t.Error(err)
			}
			time.Sleep(30 * time.Millisecond)
		}
	})
	const warning = "Short of CPU, so other brokers have its shards and titles: broker-1."
	h.waitForOutput("status", warning)
	h.waitForLeaders(trackers, 2, 3)
	endShortage()
	throttle.Wait()
	h.requireOutput("status", true, warning)
	h.requireBalancedAudit()
}

// These are the chart's commands, on a volume that has the files of the removed broker.
func TestPodOfARemovedBrokerRunsANewOneAtTheSameAddress(t *testing.T) {
	t.Parallel()
	h := startInZones(t, time.Minute, "a", "b", "c", "a")
	pod, volume, bundlePath := h.Config.Brokers[3], t.TempDir(), filepath.Join(t.TempDir(), "broker-4")
	installBundle := func(name string) {
		h.requireOutput("bundle "+name+" --output "+bundlePath, true, "")
		testutil.Must(h.runCommandIn(volume, "join "+bundlePath))
	}
	h.requireOutput("broker drain 4", true, "is drained")
	testutil.RequireNoError(t, h.Kill(cluster.Broker(4)))
	installBundle("broker-4")
	h.requireOutput("broker remove 4", true, "is removed")

	h.requireOutput(fmt.Sprintf("broker add 5 --address %s --admin-address %s --zone a", pod.Address, pod.AdminAddress), true, "")
	installBundle("broker-5")
	ctx, stop := context.WithCancel(h.ctx)
	var process sync.WaitGroup
	defer process.Wait()
	defer stop()
	process.Go(func() {
		output, err := exec.CommandContext(ctx, clustertest.BuildExecutable(t), "broker", "--dir", volume).CombinedOutput()
		if ctx.Err() == nil {
			t.Errorf("the broker ended with %v:\n%s", err, output)
		}
	})
	h.requireOutput("broker drain 1", true, "is drained")
	h.requireOutput("settings --leader-zones a", true, "")
	h.waitUntil("broker 5 leads every shard", func() bool {
		status, err := h.admin.GetBestStatus(h.ctx)
		return err == nil && testutil.Must(status.FindBroker(5)).LeaderCount == len(status.Shards)
	})
	payer, payee := h.connectPair()
	h.openChain(payer, payee, 1)
	h.requireBalancedAudit()
}
