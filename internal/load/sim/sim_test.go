package sim

import (
	"bytes"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/load/harness"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/network"
	"github.com/novellastream/chunkpay/internal/load/network/internet"
	"github.com/novellastream/chunkpay/internal/load/workload"
	"github.com/novellastream/chunkpay/internal/media/origin/synthetic"
	"github.com/novellastream/chunkpay/manifest"
)

const smallWorkload = `{
	"name": "small", "seed": 1, "duration_s": 8,
	"catalog": {"title_count": 1, "zipf_exponent": 1, "title_duration_s": 240},
	"viewers": {"initial_count": 8, "mean_session_s": 600, "seeks_per_hour": 60, "abrupt_exit_fraction": 0.5, "return_fraction": 1, "mean_return_s": 1},
	"upload_classes": [{"fraction": 1, "upload_mbit_s": 20, "cache_mib": 256}],
	"peering": {"peer_share": 0.4, "uploaders_per_viewer": 3, "mean_pair_lifetime_s": 120, "uploader_zipf_exponent": 0.4},
	"cheaters": {"corrupt_chunk": 0.1, "nonpayer": 0.1, "false_supply": 0.1, "ring_size": 2},
	"events": [{"at_s": 1, "type": "join", "count": 2, "over_s": 1}, {"at_s": 5, "type": "leave", "count": 2, "over_s": 1}]
}`

const (
	smallRenditions = `"renditions": [{"fraction": 0, "mbit_s": 1, "download_mbit_s": 20}, {"fraction": 1, "mbit_s": 2, "download_mbit_s": 20}],`
	smallNetwork    = `"network": {
		"nat_fractions": {"cone": 1}, "isp_fractions": [0.5, 0.5], "queue_ms": 50, "access_classes": [{"fraction": 1, "rtt_ms": 10}]
	},`
)

func parseSmallWorkload(additions string) *workload.Workload {
	return testutil.Must(workload.Parse(strings.NewReader("{" + additions + smallWorkload[1:])))
}

func TestSmallSwarmPlaysAndPays(t *testing.T) {
	for name, additions := range map[string]string{"plain": "", "renditions": smallRenditions, "network": smallRenditions + smallNetwork} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := parseSmallWorkload(additions)
			result, err := harness.Run(t.Context(), harness.Options{
				Driver: NewDefinition(new(Options)), Workload: source,
				Launch: cluster.Options{Executable: clustertest.BuildExecutable(t), GatewayCount: 1},
			})
			if err != nil {
				t.Fatal(err)
			}
			var summary strings.Builder
			result.WriteSummary(&summary)
			if result.CountViolations() > 0 || result.Economy.Cheaters[workload.FalseSupply].Count == 0 || *result.Counts[measure.Payments] == 0 || *result.Economy.HonestBanned != 0 || result.Economy.Cheaters[workload.CorruptChunk].Gain != 0 {
				t.Errorf("expected liars, payments, no violation, no honest ban and no gain from corrupt chunks:\n%s", &summary)
			}
			if hasLag := result.Generator.NetworkLagP95Millis != nil; hasLag != (source.Network != nil) {
				t.Errorf("expected the network's lag exactly if the workload has a network:\n%s", &summary)
			}
		})
	}
}

func TestViewersSwitchTheirTitleOnTheirConnections(t *testing.T) {
	for name, additions := range map[string]string{"plain": "", "network": smallRenditions + smallNetwork} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := parseSmallWorkload(additions)
			source.Viewers.MeanSession, source.Catalog.TitleDuration, source.Cheaters.FalseSupply = 1e9, 3600, 0
			viewerCount := source.Viewers.InitialCount
			source.Events = []workload.Event{
				{At: 1, Type: workload.Switch, Count: viewerCount, Over: 1},
				{At: 3, Type: workload.Switch, Count: viewerCount},
				{At: 3.001, Type: workload.Leave, Count: 2},
			}
			result := testutil.Must(harness.Run(t.Context(), harness.Options{
				Driver: NewDefinition(&Options{NoSeeding: true}), Workload: source,
				Launch: cluster.Options{Executable: clustertest.BuildExecutable(t), GatewayCount: 1},
			}))
			var summary strings.Builder
			result.WriteSummary(&summary)
			t.Log("\n" + summary.String())
			testutil.RequireEqual(t, "violations", result.CountViolations(), 0)
			testutil.RequireEqual(t, "pending redemptions", *result.Counts[measure.RedemptionsPending], 0)
			testutil.RequireEqual(t, "switches", *result.Counts[measure.TitleSwitches], int64(2*viewerCount))
			frames := result.Service.FramesByCause
			testutil.RequireEqual(t, "logins during the run", frames["login"], 0)
			lastTitle := measure.SumIntervals(result.Measurements.Seconds[3:]...)
			if frames["join"] == 0 || lastTitle.Histograms[measure.StartupTime].CountSamples() == 0 {
				t.Error("no viewer joined and started its last title")
			}
		})
	}
}

func TestOptionsThatDoNotApplyAreRefused(t *testing.T) {
	for _, testCase := range []struct {
		options                 Options
		additions, expectedText string
		generatorCount          int
	}{
		{Options{Pairs: network.Pairs{UnreachableFraction: 0.2}}, smallNetwork, "omit --unreachable-pairs", 1},
		{Options{Pairs: network.Pairs{ConnectDelay: time.Second}}, smallNetwork, "and --connect-delay", 1},
		{Options{PeerIP: net.IPv4(127, 0, 0, 1)}, smallNetwork, "omit --peer-ip", 1},
		{Options{}, smallNetwork, "or add --no-seeding", 2},
		{Options{FixedRateFraction: 80}, smallNetwork, "--fixed-rate is 80", 1},
		{Options{FixedRateFraction: 0.8}, "", "needs a workload with a network", 1},
	} {
		err := testCase.options.validate(parseSmallWorkload(testCase.additions), testCase.generatorCount)
		if err == nil || !strings.Contains(err.Error(), testCase.expectedText) {
			t.Errorf("%+v: the error is %v, expected %q", testCase.options, err, testCase.expectedText)
		}
	}
	testutil.RequireNoError(t, Options{NoSeeding: true}.validate(parseSmallWorkload(smallNetwork), 2))
}

func TestPeerMustDiscoverItsUplinkInANetwork(t *testing.T) {
	type result struct {
		limit   int64
		isFixed bool
	}
	model := internet.New(parseSmallWorkload(smallNetwork), nil)
	for _, testCase := range []struct {
		driver   *driver
		expected result
	}{
		{&driver{}, result{9e6, true}},
		{&driver{internet: model}, result{pageUploadLimit, false}},
		{&driver{internet: model, options: Options{FixedRateFraction: 0.5}}, result{4.5e6, true}},
	} {
		limit, isFixed := testCase.driver.chooseUploadLimit(internet.Profile{UploadMbps: 9})
		testutil.RequireEqual(t, "the limit of an uplink of 9 Mbit/s", result{limit, isFixed}, testCase.expected)
	}
}

// The player's check could not fail if the store regenerated every chunk.
func TestStoreReturnsAlteredBytes(t *testing.T) {
	catalog, err := synthetic.NewCatalog(1, 1, time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	store, id := &regeneratingStore{catalog: catalog}, manifest.ChunkID{Index: 3}
	for _, mask := range []byte{0, 1} {
		data, loaded := catalog.AppendChunk(nil, 0, id.Index), make([]byte, manifest.ChunkSize)
		data[1000] ^= mask
		if err := store.Put(id, data); err != nil || !store.Get(id, loaded) || !bytes.Equal(loaded, data) {
			t.Errorf("mask %d: Get does not return the bytes of Put (error %v)", mask, err)
		}
		if isChunk := catalog.IsChunk(loaded, 0, id.Index); isChunk != (mask == 0) {
			t.Errorf("mask %d: IsChunk = %v", mask, isChunk)
		}
	}
}

func TestDownlinkSerializesTransfers(t *testing.T) {
	const bitsPerSecond, size = 8e6, 100_000
	link, start := &downlink{bitsPerSecond: bitsPerSecond}, time.Now()
	for _, step := range []struct{ startAfter, expectedEnd time.Duration }{
		{0, 100 * time.Millisecond}, {0, 200 * time.Millisecond}, {time.Second, 1100 * time.Millisecond},
	} {
		if end := link.reserve(start.Add(step.startAfter), size).Sub(start); end != step.expectedEnd {
			t.Errorf("a transfer from %v ends at %v, expected %v", step.startAfter, end, step.expectedEnd)
		}
	}
}
