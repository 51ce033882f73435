package delivery

import (
	"context"
	"slices"
	"sync"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/protocol"
)

// These limits of a PlaybackTable are part of the ledger's behaviour. Only false reports of a gateway reach them.
const (
	// MaxAudienceCount is the number of rows from which the table takes no further network. It
	// allows for several changes of gateway.reported_networks.
	MaxAudienceCount = 1024
	// maxNetworkSize is the longest name of a network, in bytes.
	maxNetworkSize = 255
)

// The labels of an op.Audience in metrics and in the savings report.
const (
	PeersGroup   = "peers"
	ControlGroup = "control"
	OtherNetwork = "other"
)

// A gateway uses these types through this package, as it does Delivery.
type (
	Audience = op.Audience
	Playback = op.Playback
)

// FormatLabels returns the rollout group, the platform and the network of audience.
func FormatLabels(audience op.Audience) (group, platform, network string) {
	group, network = PeersGroup, audience.Network
	if audience.IsControl {
		group = ControlGroup
	}
	if network == "" {
		network = OtherNetwork
	}
	return group, audience.Platform.String(), network
}

// PlaybackTable sums playback by audience, in a bounded number of rows. The zero value is empty.
type PlaybackTable struct {
	// Rows must not be modified by callers.
	Rows    []op.Playback
	indexes map[op.Audience]int
}

// Add adds each of rows to that of its audience. A network or a platform that exceeds a limit counts as other.
func (t *PlaybackTable) Add(rows ...op.Playback) {
	for _, row := range rows {
		t.Rows[t.findRow(row.Audience)].Add(&row.PlaybackSums)
	}
}

// findRow returns the index of the row for audience, which it creates if necessary.
func (t *PlaybackTable) findRow(audience op.Audience) int {
	if audience.Platform >= protocol.PlatformCount {
		audience.Platform = protocol.PlatformOther
	}
	index, exists := t.indexes[audience]
	if exists {
		return index
	}
	if audience.Network != "" && (len(t.Rows) >= MaxAudienceCount || len(audience.Network) > maxNetworkSize) {
		audience.Network = ""
		return t.findRow(audience)
	}
	if t.indexes == nil {
		t.indexes = map[op.Audience]int{}
	}
	t.indexes[audience], t.Rows = len(t.Rows), append(t.Rows, op.Playback{Audience: audience})
	return len(t.Rows) - 1
}

// PlaybackCollector sums the reports of a gateway's viewers by audience. The zero value is
// ready, and its methods are safe for concurrent use.
type PlaybackCollector struct {
	mutex sync.Mutex
	// pending is the part of total that Run has not taken.
	total, pending PlaybackTable
}

// Add adds the report of a viewer of audience.
func (c *PlaybackCollector) Add(audience op.Audience, report *protocol.Report) {
	row := op.Playback{Audience: audience, PlaybackSums: op.PlaybackSums{
		PlayMillis: int64(report.PlayMillis), RebufferMillis: int64(report.RebufferMillis),
		StartupMillis: int64(report.StartupMillis), StartupCount: int64(min(report.StartupMillis, 1)),
		PlayedBytes: int64(report.PlayedKiB) << 10, LowBufferMillis: int64(report.LowBufferMillis),
		StallCount:  int64(report.StallCount),
		OriginBytes: int64(report.OriginKiB) << 10, PeerBytes: int64(report.PeerKiB) << 10,
		LocalBytes: int64(report.LocalKiB) << 10, TURNBytes: int64(report.TURNKiB) << 10,
		DirectPairCount: int64(report.DirectPairCount), TURNPairCount: int64(report.TURNPairCount),
		FailedPairCount: int64(report.FailedPairCount),
	}}
	if report.PlayedKiB > 0 {
		row.MeasuredMillis = row.PlayMillis
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.total.Add(row)
	c.pending.Add(row)
}

// ListTotals returns the sums of all reports.
func (c *PlaybackCollector) ListTotals() []op.Playback {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.total.Rows)
}

func (c *PlaybackCollector) takeRows() []op.Playback {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	rows := c.pending.Rows
	c.pending = PlaybackTable{}
	return rows
}

// SelectPlaybackBatch is SelectBatch for op.ReportPlayback.
func SelectPlaybackBatch(queue []op.Playback) []op.Playback {
	return selectPrefix(queue, func(rows []op.Playback) op.Operation { return &op.ReportPlayback{Rows: rows} })
}

// Run is like [Collector.Run].
func (c *PlaybackCollector) Run(ctx context.Context, send func(context.Context, []op.Playback) *protocol.Error) {
	sendBatches(ctx, c.takeRows, SelectPlaybackBatch, send)
}
