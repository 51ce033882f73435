package savings

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/rpc/delivery"
)

// Comparison selects the label by which each rollout group is divided.
type Comparison string

// The comparisons.
const (
	CompareGroups    Comparison = "group"
	CompareDays      Comparison = "day"
	ComparePlatforms Comparison = "platform"
	CompareNetworks  Comparison = "network"
)

func (c Comparison) validate() error {
	if all := []Comparison{CompareGroups, CompareDays, ComparePlatforms, CompareNetworks}; !slices.Contains(all, c) {
		return fmt.Errorf("compare is %q, expected one of %q", c, all)
	}
	return nil
}

// GroupRow sums the reports of one rollout group. Unlike those of a Row, its bytes are not limited by the ledger.
type GroupRow struct {
	// Label is the date, platform or network that Query.Compare selects.
	Label string `json:"label,omitempty"`
	// Group is delivery.PeersGroup or delivery.ControlGroup.
	Group string `json:"group"`
	op.PlaybackSums
}

// compareGroups returns rows in order of Label, in which the group with peers precedes the other.
func compareGroups(comparison Comparison, days map[int64]*day) []GroupRow {
	rows := map[[2]string]GroupRow{}
	for number, day := range days {
		for _, playback := range day.playback {
			group, platform, network := delivery.FormatLabels(playback.Audience)
			labels := map[Comparison]string{CompareDays: formatDay(number), ComparePlatforms: platform, CompareNetworks: network}
			key := [2]string{labels[comparison], group}
			row := GroupRow{Label: key[0], Group: group, PlaybackSums: rows[key].PlaybackSums}
			row.Add(&playback.PlaybackSums)
			rows[key] = row
		}
	}
	sorted := slices.AppendSeq([]GroupRow{}, maps.Values(rows))
	slices.SortFunc(sorted, func(a, b GroupRow) int {
		return cmp.Or(cmp.Compare(a.Label, b.Label), cmp.Compare(b.Group, a.Group))
	})
	return sorted
}

// estimateTURNBytes returns the part of peerBytes that TURN servers have relayed, by the share in the day's reports.
func (d *day) estimateTURNBytes(peerBytes int64) int64 {
	var sums op.PlaybackSums
	for _, playback := range d.playback {
		sums.Add(&playback.PlaybackSums)
	}
	return scale(peerBytes, uint64(min(sums.TURNBytes, sums.PeerBytes)), uint64(sums.PeerBytes))
}
