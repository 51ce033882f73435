package process_test

import (
	"bufio"
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/authority"
	"github.com/novellastream/chunkpay/internal/rpc/mtls"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// connectToBroker returns an admin client that knows only the broker with id.
func (h *harness) connectToBroker(id uint16) *adminclient.Client {
	settings := *h.Config
	settings.Brokers = []config.Node{testutil.Must(h.Config.FindNode(cluster.Broker(id)))}
	return testutil.Must(adminclient.New(&settings, ""))
}

// refuseConnectionsTo restarts the other brokers with a wrong address for the last one, whose ID is id.
// That broker still calls them, but receives no entries and no change of the members.
func (h *harness) refuseConnectionsTo(id uint16) {
	h.t.Helper()
	changed := *h.Config
	changed.Brokers = slices.Clone(changed.Brokers)
	changed.Brokers[id-1].Address = testutil.Must(h.ReserveAddresses(1))[0]
	testutil.RequireNoError(h.t, changed.Save())
	for other := uint16(1); other < id; other++ {
		testutil.RequireNoError(h.t, errors.Join(h.Kill(cluster.Broker(other)), h.Restart(cluster.Broker(other))))
	}
	h.waitUntil("another broker leads", func() bool {
		shard := testutil.Must(h.connectToBroker(1).GetStatus(h.ctx)).Shards[0]
		return shard.Serving && shard.Leader != id
	})
}

func TestDepositThroughABrokerWhoseReplicaLags(t *testing.T) {
	t.Parallel()
	h := startClusterWith(t, cluster.Options{GatewayCount: 1, Configure: func(settings *config.Cluster) { settings.ShardCount = 1 }})
	h.refuseConnectionsTo(3)
	// The references spill twice, so the leader has the first ones only on its disk.
	h.requireOutput("deposit --csv "+h.writeMonth(1, 50_000), true, "")
	results, err := h.connectToBroker(3).Deposit(h.ctx, []admin.Deposit{{Account: "alice", Amount: 1, Class: payword.Cash, Reference: "late"}})
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, results[0].Err())
}

func TestRefusedBrokerChangeHasNoEffect(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	before := testutil.Must(h.admin.GetSettings(h.ctx))
	err := h.admin.SetBroker(h.ctx, 3, admin.BrokerChange{Address: "127.0.0.1:1", Member: admin.Member{Draining: true}})
	requireCode(t, err, protocol.CodeConflict)
	if after := testutil.Must(h.admin.GetSettings(h.ctx)); !reflect.DeepEqual(after, before) {
		t.Errorf("the settings are %+v, expected %+v", after, before)
	}
}

func TestBrokerWithAnOldMemberListAnswersAsTheLeaderDoes(t *testing.T) {
	t.Parallel()
	h := startClusterWith(t, cluster.Options{BrokerCount: 4, GatewayCount: 1, Configure: func(settings *config.Cluster) { settings.ShardCount = 1 }})
	h.refuseConnectionsTo(4)
	current, stale, address := h.connectToBroker(1), h.connectToBroker(4), testutil.Must(h.ReserveAddresses(1))[0]
	testutil.RequireNoError(t, current.SetBroker(h.ctx, 5, admin.BrokerChange{Address: address, Member: admin.Member{Zone: "east", Spare: true}}))
	listsBroker := func(client *adminclient.Client) bool {
		broker, err := testutil.Must(client.GetStatus(h.ctx)).FindBroker(5)
		return err == nil && broker.Zone == "east"
	}
	testutil.Must(stale.GetSettings(h.ctx))
	if !listsBroker(stale) {
		t.Error("broker 4 does not list the new member")
	}
	testutil.RequireNoError(t, stale.RemoveBroker(h.ctx, 5))
	if listsBroker(current) {
		t.Error("broker 5 is a member after its removal")
	}
}

func TestCommandsDoNotTrustAnIsolatedBroker(t *testing.T) {
	t.Parallel()
	h := startClusterWith(t, cluster.Options{GatewayCount: 1, Partitionable: true, Configure: func(settings *config.Cluster) { settings.ShardCount = 2 }})
	testutil.RequireNoError(t, h.Isolate(cluster.Broker(3)))
	isolated := h.connectToBroker(3)
	h.waitUntil("broker 3 reaches no leader, and the others serve", func() bool {
		shards := testutil.Must(isolated.GetStatus(h.ctx)).Shards
		return !shards[0].Serving && !shards[1].Serving && testutil.Must(h.connectToBroker(1).GetStatus(h.ctx)).Serving
	})
	address := testutil.Must(h.ReserveAddresses(1))[0]
	testutil.RequireNoError(t, h.admin.SetBroker(h.ctx, 4, admin.BrokerChange{Address: address, Member: admin.Member{Spare: true}}))
	h.waitForOutput("status", "Running, but cut off from other brokers: broker-3.")
	// Each command starts at a random broker.
	for range 6 {
		h.requireOutput("broker drain 4 --cancel", true, "may host replicas")
	}
	views := h.admin.ListStatusViews(h.ctx)
	testutil.RequireEqual(t, "admin address of the worst view", views[len(views)-1].AdminAddress, h.Config.Brokers[2].AdminAddress)
}

func TestRolloutIsStoredDespiteAnIsolatedBroker(t *testing.T) {
	t.Parallel()
	h := startClusterWith(t, cluster.Options{GatewayCount: 1, Partitionable: true, Configure: func(settings *config.Cluster) { settings.ShardCount = 1 }})
	testutil.RequireNoError(t, h.Isolate(cluster.Broker(3)))
	isolated, serving := h.connectToBroker(3), h.connectToBroker(1)
	h.waitUntil("broker 3 reaches no leader, and the others serve", func() bool {
		return !testutil.Must(isolated.GetStatus(h.ctx)).Shards[0].Serving && testutil.Must(serving.GetStatus(h.ctx)).Serving
	})
	// Each command starts at a random broker.
	for percent := uint8(89); percent <= 100; percent++ {
		h.requireOutput(fmt.Sprint("settings --rollout ", percent), true, "")
		testutil.RequireEqual(t, "rollout", testutil.Must(serving.GetSettings(h.ctx)).RolloutPercent, percent)
	}
}

func TestBrokerChangeThatWasDelayedAfterItsStartUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	h := startClusterWith(t, cluster.Options{BrokerCount: 4, GatewayCount: 1, Configure: func(settings *config.Cluster) { settings.ShardCount = 1 }})
	status := testutil.Must(h.admin.GetStatus(h.ctx))
	leaderID := status.Shards[0].Leader
	hungID := status.Brokers[slices.IndexFunc(status.Brokers, func(broker admin.BrokerStatus) bool { return broker.ReplicaCount == 0 })].ID
	delayedID := status.Brokers[slices.IndexFunc(status.Brokers, func(broker admin.BrokerStatus) bool { return broker.ID != leaderID && broker.ID != hungID })].ID
	path, delayed, current := fmt.Sprint(admin.PathBrokers, hungID), h.connectAdmin(int(delayedID-1)), h.connectAdmin(int(leaderID-1))

	// The first attempt waits for the hung broker's description, and its own broker is paused meanwhile.
	testutil.RequireNoError(t, h.Pause(cluster.Broker(hungID)))
	delayed.sendRequest(http.MethodPut, path, "drain", `{"draining": true}`)
	time.Sleep(mtls.ControlDialTimeout / 2)
	testutil.RequireNoError(t, errors.Join(h.Pause(cluster.Broker(delayedID)), h.Resume(cluster.Broker(hungID))))
	testutil.RequireEqual(t, "status of the repeat", current.callUntilFinal(http.MethodPut, path, "drain", `{"draining": true}`), http.StatusOK)
	testutil.RequireEqual(t, "status of the cancellation", current.callUntilFinal(http.MethodPut, path, "cancel", `{}`), http.StatusOK)
	testutil.RequireNoError(t, h.Resume(cluster.Broker(delayedID)))
	response, err := http.ReadResponse(bufio.NewReader(delayed), nil)
	testutil.RequireNoError(t, err)
	response.Body.Close()
	testutil.RequireEqual(t, "draining", testutil.Must(testutil.Must(h.admin.GetBestStatus(h.ctx)).FindBroker(hungID)).Draining, false)
}

// Every round checks its attempts, and a further one follows only if a stall of the host has kept them apart.
func TestConcurrentAttemptsOfARemovalAllSucceed(t *testing.T) {
	t.Parallel()
	for range 5 {
		if checkAttemptsOfARemoval(t) {
			return
		}
	}
	t.Errorf("no round has started two attempts within %v", mtls.ControlDialTimeout)
}

// checkAttemptsOfARemoval reports whether the second attempt started before the first could have removed the member.
func checkAttemptsOfARemoval(t *testing.T) (hasOverlap bool) {
	h := startClusterWith(t, cluster.Options{BrokerCount: 4, GatewayCount: 1, Configure: func(settings *config.Cluster) { settings.ShardCount = 1 }})
	h.requireOutput("broker drain 4", true, "is drained")
	// Each attempt reads the members, and then waits for the hung broker.
	testutil.RequireNoError(t, h.Pause(cluster.Broker(4)))
	var attempts sync.WaitGroup
	var startTimes [3]time.Time
	for index := range startTimes {
		connection := h.connectAdmin(index)
		attempts.Go(func() {
			startTimes[index] = time.Now()
			if status := connection.callUntilFinal(http.MethodDelete, admin.PathBrokers+"4", "remove", ""); status != http.StatusOK {
				t.Errorf("attempt %d has status %d, expected 200", index, status)
			}
		})
		time.Sleep(mtls.ControlDialTimeout / 4)
	}
	attempts.Wait()
	testutil.RequireNoError(t, h.Kill(cluster.Broker(4)))
	testutil.RequireEqual(t, "count of brokers", len(testutil.Must(h.admin.GetSettings(h.ctx)).Brokers), 3)
	return startTimes[1].Sub(startTimes[0]).Abs() < mtls.ControlDialTimeout
}

func TestAdminAPIRefusesAnOmittedMemberAndAUsedID(t *testing.T) {
	t.Parallel()
	h := startOneShard(t)
	_, err := h.admin.UpdateSettings(h.ctx, func(settings *admin.Settings) { settings.Brokers = settings.Brokers[:2] })
	requireCode(t, err, protocol.CodeInvalidArgument)

	change := admin.BrokerChange{Address: "127.0.0.1:1", Member: admin.Member{Spare: true}}
	testutil.RequireNoError(t, h.admin.SetBroker(h.ctx, 9, change))
	testutil.RequireNoError(t, h.admin.RemoveBroker(h.ctx, 9))
	requireCode(t, h.admin.SetBroker(h.ctx, 9, change), protocol.CodeConflict)
	_, err = h.admin.UpdateSettings(h.ctx, func(settings *admin.Settings) {
		settings.Brokers = append(settings.Brokers, wire.BrokerAddress{ID: 9, Address: change.Address})
	})
	requireCode(t, err, protocol.CodeConflict)
	testutil.RequireNoError(t, h.admin.SetBroker(h.ctx, 10, change))
}

func TestAdminAPIRefusesAnIDThatTheReleaseHasRemoved(t *testing.T) {
	t.Parallel()
	current := clustertest.BuildExecutable(t)
	h := startClusterWith(t, cluster.Options{GatewayCount: 1, Executable: clustertest.BuildRelease(t), Configure: func(settings *config.Cluster) { settings.ShardCount = 1 }})
	addresses := testutil.Must(h.ReserveAddresses(3))
	change := admin.BrokerChange{Address: addresses[0], Member: admin.Member{Spare: true}}
	// These are the steps of the release's `broker add` and `broker remove`.
	directory := testutil.Must(config.Load(h.Config.Directory))
	testutil.RequireNoError(t, authority.AddNode(directory, config.RoleBroker, config.Node{ID: 9, Address: addresses[0], AdminAddress: addresses[1]}))
	testutil.RequireNoError(t, h.admin.SetBroker(h.ctx, 9, change))
	testutil.RequireNoError(t, errors.Join(h.admin.RemoveBroker(h.ctx, 9), directory.RemoveNode(cluster.Broker(9))))
	h.restartInTurn(current, h.ListRole(config.RoleBroker))
	h.requireOutput("settings --price 200", true, "")
	requireCode(t, h.admin.SetBroker(h.ctx, 9, change), protocol.CodeConflict)

	// The command tells the cluster which IDs have a certificate.
	h.requireOutput(fmt.Sprintf("broker add 10 --spare --address %s --admin-address %s", addresses[1], addresses[2]), true, "is a member")
	requireCode(t, h.admin.SetBroker(h.ctx, 9, change), protocol.CodeConflict)
	testutil.RequireNoError(t, h.admin.SetBroker(h.ctx, 11, change))
}

func TestCommandsRefuseAnIDThatNeverExistedOrIsRepeated(t *testing.T) {
	t.Parallel()
	h := startOneShard(t)
	_, err := h.admin.UpdateSettings(h.ctx, func(settings *admin.Settings) {
		settings.Brokers = append(settings.Brokers, wire.BrokerAddress{ID: 1, Address: "127.0.0.1:1"})
	})
	if refusal, _ := errors.AsType[*protocol.Error](err); refusal == nil || refusal.Reason != protocol.CodeInvalidArgument {
		t.Errorf("settings with a repeated broker ID ended with %v, expected invalid_argument", err)
	}
	requireCode(t, h.admin.SetBroker(h.ctx, 8, admin.BrokerChange{Address: h.Config.Brokers[0].Address}), protocol.CodeInvalidArgument)
	for line, expected := range map[string]string{"broker remove 9": "has no broker 9", "settings --retire-key 7 --price 300": "key 7 has never been published"} {
		if output, err := h.runCommand(line); err == nil || !strings.Contains(output, expected) {
			t.Errorf("%s ended with %v, expected a failure with %q: %s", line, err, expected, output)
		}
	}
	testutil.RequireEqual(t, "price", testutil.Must(h.admin.GetSettings(h.ctx)).Price, price)

	h.requireOutput("rotate-key --delay 0s", true, "Key 2 signs")
	addresses := testutil.Must(h.ReserveAddresses(2))
	h.requireOutput(fmt.Sprintf("broker add 9 --spare --address %s --admin-address %s", addresses[0], addresses[1]), true, "is a member")
	for range 2 {
		h.requireOutput("broker remove 9", true, "is removed")
		h.requireOutput("settings --retire-key 1 --force", true, "2 of [2]")
	}
}
