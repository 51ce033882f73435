package history

import (
	"cmp"
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/test/planted"
)

var (
	seedFlag      = flag.Uint64("seed", 1, "seed of TestCampaign")
	durationFlag  = flag.Duration("duration", 0, "run TestCampaign for at least this long")
	replicasFlag  = flag.Int("replicas", 3, "replicas of each shard in TestCampaign: 3 or 5")
	brokersFlag   = flag.Int("brokers", 0, "brokers in TestCampaign; more than -replicas adds membership changes")
	devicesFlag   = flag.Int("devices", 3, "concurrent writers of each account in TestCampaign")
	slowDiskFlag  = flag.Bool("slow-disk", false, "in TestCampaign, delay log writes so that a kill loses the one in progress")
	directFlag    = flag.Bool("direct", false, "in TestCampaign, connect services without a proxy, and omit partitions")
	restoredFlag  = flag.Bool("restored", false, "run TestCampaign on a cluster that was restored from a backup")
	processesFlag = flag.Int("gateway-processes", 1, "processes that share the port of each gateway in TestCampaign")
	releaseFlag   = flag.String("other-release", "", "`binary` of the previous release, from which TestCampaign upgrades under faults")
	faultsFlag    = flag.String("faults", strings.Join(ListFaults(), ","), "comma-separated faults of TestCampaign")
)

// TestCampaign is the long run; see docs/promises.md.
func TestCampaign(t *testing.T) {
	if *durationFlag == 0 {
		t.Skip("enable with -duration 2m")
	}
	options := Options{Seed: *seedFlag, Duration: *durationFlag, DeviceCount: *devicesFlag, Faults: strings.Split(*faultsFlag, ",")}
	clusterOptions := NewClusterOptions(*replicasFlag, max(*replicasFlag, *brokersFlag))
	clusterOptions.ProcessesPerGateway = *processesFlag
	if *directFlag {
		clusterOptions.Partitionable, options.Faults = false, RemovePartitionFaults(options.Faults)
	}
	if *slowDiskFlag {
		clusterOptions.Executable = planted.BuildExecutable(t, slowDisk)
	}
	if *releaseFlag != "" {
		options.Upgrade = &Upgrade{Released: *releaseFlag, Current: cmp.Or(clusterOptions.Executable, clustertest.BuildExecutable(t))}
		clusterOptions.Executable = *releaseFlag
	}
	startCluster := clustertest.Start
	if *restoredFlag {
		startCluster, options.IsRestored = clustertest.StartRestored, true
	}
	requireValidRun(t, startCluster(t, clusterOptions), options)
}

// TestPromisesHoldUnderFaults injects a few faults into each of several clusters.
func TestPromisesHoldUnderFaults(t *testing.T) {
	for _, testCase := range []struct {
		name         string
		replicaCount int
		faults       []string
	}{
		{"old disk", 3, []string{"old-quorum", "old-quorum-reboot"}},
		{"damaged disk", 3, []string{"flip", "truncate", "wipe"}},
		{"outage", 3, []string{"reboot-all", "kill-gateway", "stale-leader"}},
		{"five replicas", 5, []string{"one-way", "rollback", "kill-majority"}},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			options := NewClusterOptions(testCase.replicaCount, testCase.replicaCount)
			// A gateway's event loop drives only those connections to brokers that have no proxy.
			options.Partitionable = len(RemovePartitionFaults(testCase.faults)) < len(testCase.faults)
			requireValidRun(t, clustertest.Start(t, options), Options{Seed: 1, Faults: testCase.faults, DeviceCount: 1})
		})
	}
}

func TestPromisesHoldInARestoredCluster(t *testing.T) {
	t.Parallel()
	running := clustertest.StartRestored(t, NewClusterOptions(3, 3))
	requireValidRun(t, running, Options{Seed: 1, Faults: []string{"kill", "wipe"}, DeviceCount: 1, IsRestored: true})
}

func TestPromisesHoldDuringAnUpgrade(t *testing.T) {
	t.Parallel()
	options, upgrade := NewClusterOptions(3, 3), &Upgrade{Released: clustertest.BuildRelease(t), Current: clustertest.BuildExecutable(t)}
	options.Executable = upgrade.Released
	requireValidRun(t, clustertest.Start(t, options), Options{Seed: 1, Faults: []string{"kill", "isolate"}, DeviceCount: 1, Upgrade: upgrade})
}

func requireValidRun(t *testing.T, running *cluster.Cluster, options Options) {
	t.Logf("seed %d", options.Seed)
	options.Logf = t.Logf
	history, err := Run(t.Context(), running, options)
	if err != nil {
		t.Error(err)
	}
	if history == nil {
		return
	}
	startTime := time.Now()
	violations := Check(history)
	counts := history.CountOutcomes()
	t.Logf("checked %d operations and %d faults in %v: %v", len(history.Operations), len(history.Faults), time.Since(startTime).Round(time.Millisecond), counts)
	for _, violation := range violations[:min(len(violations), 20)] {
		t.Errorf("violation of %v", violation)
	}
	// A history without these would pass whatever the cluster did.
	for _, outcome := range []string{"read ok", "deposit ok", "open ok", "redeem ok", "packed-redeem ok", "short-redeem ok", "redeem unknown", "quote ok", "statement ok"} {
		if counts[outcome] == 0 {
			t.Errorf("the history has no outcome %q", outcome)
		}
	}
	t.Logf("checked %d late copies", len(history.LateCopies))
	if len(history.LateCopies) == 0 {
		t.Error("the history has no late copy")
	}
	// Only the failure of a tracker between two messages explains a join without an uploader.
	if emptyCount, joinedCount := counts["join not_found"], counts["join ok"]; emptyCount > max(joinedCount, 10) {
		t.Errorf("%d replies to joins had no uploader, and %d had a chain", emptyCount, joinedCount)
	}
	if t.Failed() {
		saveEvidence(t, running, history)
	}
}

// saveEvidence keeps the history and the logs of a failed run.
func saveEvidence(t *testing.T, running *cluster.Cluster, history *History) {
	directory, err := os.MkdirTemp("", "chunkpay-history-")
	testutil.RequireNoError(t, err)
	data, err := json.Marshal(history)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "history.json"), data, 0o600))
	testutil.RequireNoError(t, os.CopyFS(directory, os.DirFS(filepath.Dir(running.LogPath(cluster.Origin)))))
	t.Logf("the history and the logs are in %s", directory)
}
