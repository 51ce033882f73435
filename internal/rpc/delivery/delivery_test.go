package delivery

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func TestCollectorCountsEachReportAtMostOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var collector Collector
		for number := range MaxTitleCount {
			collector.Add(buildAccountID(number), fmt.Sprint(number), &protocol.Report{PeerKiB: 1}, time.Now())
		}
		var received Table
		outcomes := []protocol.Code{protocol.CodeUnavailable, protocol.CodeUnknown}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		collector.Run(ctx, func(_ context.Context, batch []Delivery) (failure *protocol.Error) {
			if len(outcomes) > 0 {
				failure, outcomes = protocol.NewError(outcomes[0]), outcomes[1:]
			}
			if failure == nil || failure.Reason == protocol.CodeUnknown {
				received.Add(BuildOperation(batch).Deliveries...)
			}
			return failure
		})
		testutil.RequireEqual(t, "row count", len(received.Rows), MaxTitleCount)
		for _, row := range received.Rows {
			testutil.RequireEqual(t, "peer KiB of "+row.Title, row.PeerKiB, 1)
		}
	})
}

func buildAccountID(number int) payword.AccountID {
	return payword.DeriveAccountID(nil, fmt.Sprint(number))
}

func TestInventedTitlesLeaveARowForARealTitle(t *testing.T) {
	const inventedCount = 3 * MaxTitleCount
	for accountCount, maxRowCount := range map[int]int{30: 30*maxNewTitlesPerAccount + 3, inventedCount: MaxTitleCount} {
		var collector Collector
		now := time.Now()
		collector.Add(buildAccountID(-1), "early", &protocol.Report{PeerKiB: 1000}, now)
		for number := range inventedCount {
			collector.Add(buildAccountID(number%accountCount), fmt.Sprint(number), &protocol.Report{PeerKiB: 10}, now)
		}
		collector.Add(buildAccountID(-1), "late", &protocol.Report{PeerKiB: 1}, now)
		// A known title needs no quota.
		collector.Add(buildAccountID(0), "late", &protocol.Report{PeerKiB: 1}, now)
		peerKiB, totalKiB := map[string]uint64{}, uint64(0)
		for _, row := range collector.takeDeliveries() {
			peerKiB[row.Title], totalKiB = row.PeerKiB, totalKiB+row.PeerKiB
		}
		if peerKiB["early"] != 1000 || peerKiB["late"] != 2 || len(peerKiB) > maxRowCount {
			t.Errorf("with %d accounts, the real titles have %d and %d KiB among %d rows, expected 1000 and 2 among at most %d",
				accountCount, peerKiB["early"], peerKiB["late"], len(peerKiB), maxRowCount)
		}
		testutil.RequireEqual(t, "total KiB", totalKiB, 1002+10*inventedCount)
		collector.Add(buildAccountID(0), "tomorrow", &protocol.Report{PeerKiB: 1}, now.Add(24*time.Hour))
		testutil.RequireEqual(t, "title on the next day", collector.takeDeliveries()[0].Title, "tomorrow")
	}
}

func TestBatchOfTheLongestTitlesFitsAnOperation(t *testing.T) {
	batch := SelectBatch(slices.Repeat([]Delivery{{Delivery: op.Delivery{Title: strings.Repeat("a", protocol.MaxTitleLength)}}}, 1000))
	if size := len(codec.Append(nil, BuildOperation(batch))); size > op.MaxPayloadSize || size < op.MaxPayloadSize/2 {
		t.Errorf("batch has %d bytes, expected %d to %d", size, op.MaxPayloadSize/2, op.MaxPayloadSize)
	}
}

func TestInventedTitlesEvictASmallRealTitle(t *testing.T) {
	var table Table
	table.AddBounded(op.Delivery{Title: "real", PeerKiB: 1})
	for number := range MaxTitleCount {
		table.AddBounded(op.Delivery{Title: fmt.Sprint(number), OriginKiB: 10})
	}
	var peerKiB uint64
	for _, row := range table.Rows {
		peerKiB += row.PeerKiB
		if row.Title == "real" {
			t.Error("the real title has a row, but the threat model says that invented titles evict it")
		}
	}
	testutil.RequireEqual(t, "peer KiB of all rows, with the unattributed one", peerKiB, 1)
}
