package sim

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/load/cluster"
	"github.com/novellastream/chunkpay/internal/load/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/load/harness"
	"github.com/novellastream/chunkpay/internal/load/measure"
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

func TestSmallSwarmPlaysAndPays(t *testing.T) {
	parsed, err := workload.Parse(strings.NewReader(smallWorkload))
	if err != nil {
		t.Fatal(err)
	}
	result, err := harness.Run(t.Context(), harness.Options{
		Driver: NewDefinition(new(Options)), Workload: parsed,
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
	const size = downlinkBitsPerSecond / 8 / 10
	link, start := new(downlink), time.Now()
	for _, step := range []struct{ startAfter, expectedEnd time.Duration }{
		{0, 100 * time.Millisecond}, {0, 200 * time.Millisecond}, {time.Second, 1100 * time.Millisecond},
	} {
		if end := link.reserve(start.Add(step.startAfter), size).Sub(start); end != step.expectedEnd {
			t.Errorf("a transfer from %v ends at %v, expected %v", step.startAfter, end, step.expectedEnd)
		}
	}
}
