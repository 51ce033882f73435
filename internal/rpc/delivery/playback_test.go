package delivery

import (
	"fmt"
	"math"
	"reflect"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/protocol"
)

func TestPlaybackTableIsBoundedAndKeepsEverySum(t *testing.T) {
	const rowCount = 10 * MaxAudienceCount
	var table PlaybackTable
	for number := range rowCount {
		audience := op.Audience{IsControl: number%3 == 0, Platform: protocol.Platform(number), Network: fmt.Sprint(number)}
		if number == 0 {
			audience.Network = strings.Repeat("n", maxNetworkSize+1)
		}
		sums := op.PlaybackSums{PlayMillis: 1, StallCount: -1, PeerBytes: math.MaxInt64}
		table.Add(op.Playback{Audience: audience, PlaybackSums: sums})
	}
	var total op.PlaybackSums
	for _, row := range table.Rows {
		total.Add(&row.PlaybackSums)
	}
	testutil.RequireEqual(t, "total", total, op.PlaybackSums{PlayMillis: rowCount, PeerBytes: math.MaxInt64 / 2})
	testutil.RequireEqual(t, "overlong network", table.Rows[0].Network, "")
	if limit := MaxAudienceCount + 2*protocol.PlatformCount; len(table.Rows) > limit {
		t.Errorf("the table has %d rows, expected at most %d", len(table.Rows), limit)
	}
}

// The header of the savings report's CSV depends on this order.
func TestSumsAreListedInTheOrderOfTheirDeclaration(t *testing.T) {
	var sums op.PlaybackSums
	fields, listed := reflect.ValueOf(&sums).Elem(), sums.ListFields()
	testutil.RequireEqual(t, "field count", len(listed), fields.NumField())
	for index, field := range listed {
		testutil.RequireEqual(t, fields.Type().Field(index).Name, any(field), fields.Field(index).Addr().Interface())
	}
}

func BenchmarkAddPlayback(b *testing.B) {
	var collector PlaybackCollector
	report := protocol.Report{PeerKiB: 25_000, OriginKiB: 31_000, PlayMillis: 55_000, PlayedKiB: 56_000}
	for index := 0; b.Loop(); index++ {
		collector.Add(op.Audience{Platform: protocol.Platform(index % protocol.PlatformCount), Network: "AS64500"}, &report)
	}
}
