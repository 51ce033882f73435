package protocol

import (
	"fmt"
	"slices"
	"testing"

	"github.com/novellastream/chunkpay/internal/codec"
)

func newTestDirectory(gatewayCount int) *Directory {
	directory := &Directory{Version: Version, Widths: []TitleWidth{{Title: "finale", Width: 4}}}
	for index := range gatewayCount {
		directory.Gateways = append(directory.Gateways, fmt.Sprintf("10.0.0.1:%d", 7000+index))
	}
	return directory
}

func TestRankGatewaysIsBalancedAndStable(t *testing.T) {
	full, reduced := newTestDirectory(16), newTestDirectory(15)
	titleCounts := make(map[string]int)
	for index := range 8000 {
		title := fmt.Sprint("title-", index)
		ranked := full.RankGateways(title)
		titleCounts[ranked[0]]++
		expected := slices.DeleteFunc(ranked, func(address string) bool { return address == full.Gateways[15] })
		if actual := reduced.RankGateways(title); !slices.Equal(actual, expected) {
			t.Fatalf("ranking of %s without one gateway = %v, expected %v", title, actual, expected)
		}
	}
	for _, address := range full.Gateways {
		if count := titleCounts[address]; count < 400 || count > 600 {
			t.Errorf("gateway %s is first for %d titles, expected about 500", address, count)
		}
	}
}

func TestOrderGatewaysDoublesTheWidthForEachAttempt(t *testing.T) {
	directory := newTestDirectory(100)
	for title, width := range map[string]int{"pilot": 1, "finale": 4} {
		ranked, firstChoices := directory.RankGateways(title), make(map[string]bool)
		for seed := range uint64(200) {
			order := directory.OrderGateways(title, seed)
			firstChoices[order[0]] = true
			for attempt, address := range order[:5] {
				if rank := slices.Index(ranked, address); rank >= width<<attempt {
					t.Fatalf("attempt %d for %s has rank %d, expected less than %d", attempt, title, rank, width<<attempt)
				}
			}
			if len(slices.Compact(slices.Sorted(slices.Values(order)))) != 100 {
				t.Fatalf("order %v is not a permutation of the gateways", order)
			}
		}
		if len(firstChoices) != width {
			t.Errorf("viewers of %s start at %d gateways, expected %d", title, len(firstChoices), width)
		}
	}
}

func FuzzDirectory(f *testing.F) {
	f.Add(codec.Append(nil, newTestDirectory(3)))
	f.Fuzz(func(t *testing.T, data []byte) {
		var directory Directory
		if codec.Decode(data, &directory) == nil && len(directory.OrderGateways("finale", 1)) != len(directory.Gateways) {
			t.Errorf("order omits some of the gateways %q", directory.Gateways)
		}
	})
}
