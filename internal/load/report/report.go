// Package report derives the report of a load run from its measurements, merges
// the reports of several hosts, and prints a summary. docs/benchmarks.md
// documents the fields.
package report

import (
	"time"

	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/workload"
)

// Version is the version of the report format.
const Version = 1

// Run identifies a run, and the hosts that a report covers.
type Run struct {
	// Driver is empty, and Workload nil, in the report of a service host.
	Driver string `json:"driver"`
	// Workload is already scaled.
	Workload      *workload.Workload `json:"workload"`
	Scale         float64            `json:"scale"`
	StartedAt     time.Time          `json:"started_at"`
	WorkerCount   int                `json:"worker_count"`
	WorkerIndexes []int              `json:"worker_indexes"`
	// NodeCount is the number of brokers and gateways in the cluster.
	NodeCount int `json:"node_count"`
	// ServiceNodes names the brokers and gateways whose usage was sampled.
	ServiceNodes []string `json:"service_nodes"`
}

// Report is the result of a run. A nil value was not measured.
type Report struct {
	Version int `json:"version"`
	Run     Run `json:"run"`

	Viewers struct {
		Mean *float64 `json:"mean"`
		Peak *int64   `json:"peak"`
	} `json:"viewers"`
	Accounts struct {
		Count   *int64 `json:"count"`
		Checked *int64 `json:"checked"`
	} `json:"accounts"`
	Load struct {
		PaymentFraction   *float64 `json:"payment_fraction"`
		PairFraction      *float64 `json:"pair_fraction"`
		UnmatchedFraction *float64 `json:"unmatched_fraction"`
		RelayedFraction   *float64 `json:"relayed_fraction"`
		TopUploaderShare  *float64 `json:"top_uploader_share"`
	} `json:"load"`
	Service struct {
		CPUSeconds                  *float64 `json:"cpu_s"`
		PeakRSSBytes                *int64   `json:"peak_rss_bytes"`
		CoresPerMillionViewers      *float64 `json:"cores_per_million_viewers"`
		GatewayCPUSeconds           *float64 `json:"gateway_cpu_s"`
		GatewayPeakRSSBytes         *int64   `json:"gateway_peak_rss_bytes"`
		FramesPerViewerSecond       *float64 `json:"frames_per_viewer_s"`
		SteadyFramesPerViewerSecond *float64 `json:"steady_frames_per_viewer_s"`
		PacketsPerViewerSecond      *float64 `json:"packets_per_viewer_s"`
		TotalPacketsPerViewerSecond *float64 `json:"total_packets_per_viewer_s"`
		PeakPacketsRatio            *float64 `json:"peak_packets_ratio"`
		GatewayImbalance            *float64 `json:"gateway_imbalance"`
		// FramesByCause counts the frames that viewers sent.
		FramesByCause map[string]int64 `json:"frames_by_cause"`
	} `json:"service"`
	Generator struct {
		CPUSeconds   *float64 `json:"cpu_s"`
		LagP99Millis *float64 `json:"lag_p99_ms"`
		PeakRSSBytes *int64   `json:"peak_rss_bytes"`
		// NetworkLagP95Millis is the delay that the generator added to the simulated network's,
		// in the worst minute.
		NetworkLagP95Millis *float64 `json:"network_lag_p95_ms"`
	} `json:"generator"`
	LatencyMillis map[measure.Distribution]Latency `json:"latency_ms"`
	UnredeemedAge struct {
		P99 *float64 `json:"p99"`
	} `json:"unredeemed_age_s"`
	Counts     map[measure.Counter]*int64 `json:"counts"`
	Violations map[measure.Counter]*int64 `json:"violations"`
	Economy    Economy                    `json:"economy"`
	Playback   Playback                   `json:"playback"`
	Faults     []Fault                    `json:"faults"`
	Timeline   []Second                   `json:"timeline"`

	// Measurements are the raw figures, from which Merge computes the fields above.
	Measurements *measure.Measurements `json:"measurements,omitempty"`
}

// Latency summarizes a distribution, in milliseconds.
type Latency struct {
	Count int64    `json:"count"`
	P50   *float64 `json:"p50"`
	P99   *float64 `json:"p99"`
	P999  *float64 `json:"p999"`
	Max   *float64 `json:"max"`
}

// Economy tells who was paid. Amounts are in micro-credits.
type Economy struct {
	HonestPaidFraction           *float64                                    `json:"honest_paid_fraction"`
	MaxRingGain                  *int64                                      `json:"max_ring_gain"`
	UnearnedCredit               *int64                                      `json:"unearned_credit"`
	HonestBanned                 *int64                                      `json:"honest_banned"`
	RefusedWhileEscrowedFraction *float64                                    `json:"refused_while_escrowed_fraction"`
	FalseSupplyFraction          *float64                                    `json:"false_supply_fraction"`
	Cheaters                     map[workload.Behavior]measure.CheaterResult `json:"cheaters"`
}

// Playback holds the figures of the sim driver.
type Playback struct {
	PeerShare         *float64 `json:"peer_share"`
	Offload           *float64 `json:"offload"`
	OriginPeakMbps    *float64 `json:"origin_peak_mbit_s"`
	PeerShareBound    *float64 `json:"peer_share_bound"`
	StartupP95Seconds *float64 `json:"startup_p95_s"`
	RebufferFraction  *float64 `json:"rebuffer_fraction"`
	WastedFraction    *float64 `json:"wasted_fraction"`
	LowBufferFraction *float64 `json:"low_buffer_fraction"`
	ConnectFraction   *float64 `json:"connect_fraction"`
	SameISPFraction   *float64 `json:"same_isp_fraction"`
	// SeedReturn is the bytes served from seeded ranges over the bytes fetched for them.
	SeedReturn                  *float64 `json:"seed_return"`
	ServingConnectionsPerViewer *float64 `json:"serving_connections_per_viewer"`
	// The remaining fields are what the workload's peering section assumes for bench.
	UploadersPerViewer      *float64 `json:"uploaders_per_viewer"`
	MeanPairLifetimeSeconds *float64 `json:"mean_pair_lifetime_s"`
}

// Fault gives the latency of the ledger requests that were due during a fault
// event or the seconds just after it.
type Fault struct {
	workload.Event
	P99Millis *float64 `json:"p99_ms"`
	// StallMillis is the highest latency.
	StallMillis *float64 `json:"stall_ms"`
}

// Second is one row of the timeline.
type Second struct {
	Second       int                               `json:"second"`
	Viewers      *int64                            `json:"viewers"`
	Opens        int64                             `json:"opens"`
	Redemptions  int64                             `json:"redemptions"`
	Payments     int64                             `json:"payments"`
	P99Millis    map[measure.Distribution]*float64 `json:"p99_ms"`
	ServiceCores *float64                          `json:"service_cores"`
	PeerShare    *float64                          `json:"peer_share"`
	OriginMbps   *float64                          `json:"origin_mbit_s"`
	// TotalPackets counts both directions between the viewers and the service.
	TotalPackets  *int64           `json:"total_packets"`
	FramesByCause map[string]int64 `json:"frames_by_cause"`
}

// CountViolations returns the sum of all violations.
func (r *Report) CountViolations() (total int64) {
	for _, count := range r.Violations {
		if count != nil {
			total += *count
		}
	}
	return total
}
