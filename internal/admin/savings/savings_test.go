package savings

import (
	"context"
	"fmt"
	"math"
	"net/url"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func encodeDeliveries(deliveries ...op.Delivery) []byte {
	return codec.Append(nil, &op.ReportDeliveries{Deliveries: deliveries})
}

func parseQuery(text string) (Query, error) {
	return ParseQuery(testutil.Must(url.ParseQuery(text)), time.UnixMilli(3*history.MillisPerDay))
}

func TestLedgerLimitsWhatViewersReport(t *testing.T) {
	shards := []*history.Usage{
		{
			Payments: []history.DayPayments{{Day: 0, TokenCount: 1000, Earned: 90_000}, {Day: 1, TokenCount: 4000, Earned: 360_000}, {Day: 2, TokenCount: 10, Earned: 900}},
			Deliveries: map[int64][]byte{
				0: encodeDeliveries(op.Delivery{Title: "a", PeerKiB: 600_000, OriginKiB: 1}, op.Delivery{Title: "=b", PeerKiB: 200_000, OriginKiB: 2}),
				1: encodeDeliveries(op.Delivery{Title: "a", PeerKiB: 1 << 40}),
			},
		},
		{Payments: []history.DayPayments{{Day: 0, TokenCount: 3000, Earned: 270_000}}},
	}
	for parameters, expected := range map[string]string{
		"by=day,title&cdn_price=10&credit_value=2": `1970-01-01,a,614400000,1024,614400000,3000,270000,6.144,5.604
1970-01-01,'=b,204800000,2048,204800000,1000,90000,2.048,1.868
1970-01-02,a,1048576000,0,1125899906842624,4000,360000,10.48576,9.76576
1970-01-03,,2621440,0,0,10,900,0.026214,0.024414
`,
		"cdn_price=0":          "1970-01-01,,819200000,3072,819200000,4000,360000,0,0\n1970-01-02,,1048576000,0,1125899906842624,4000,360000,0,0\n1970-01-03,,2621440,0,0,10,900,0,0\n",
		"by=title&cdn_price=0": ",a,1662976000,1024,1125900521242624,7000,630000,0,0\n,'=b,204800000,2048,204800000,1000,90000,0,0\n,,2621440,0,0,10,900,0,0\n",
	} {
		var output strings.Builder
		report := testutil.Must(BuildReport(testutil.Must(parseQuery(parameters)), shards))
		testutil.RequireNoError(t, report.WriteCSV(&output))
		_, rows, _ := strings.Cut(output.String(), "\n")
		testutil.RequireEqual(t, parameters, rows, expected)
		testutil.RequireEqual(t, "total credit", report.Total.CreditPaid, 720_900)
	}
}

func TestInvalidQueriesNameTheirParameter(t *testing.T) {
	for _, parameters := range []string{"from=3/1/2027", "to=yesterday", "from=1970-02-01", "by=week", "cdn_price=0,02", "cdn_price=NaN", "credit_value=-1"} {
		name, _, _ := strings.Cut(parameters, "=")
		if _, err := parseQuery(parameters); err == nil || !strings.HasPrefix(err.Error(), name) {
			t.Errorf("ParseQuery(%s) returned %v, expected an error about %s", parameters, err, name)
		}
	}
}

func TestCollectorCountsEachReportAtMostOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var collector Collector
		for number := range history.MaxTitleCount {
			collector.Add(buildAccountID(number), fmt.Sprint(number), &protocol.Report{PeerKiB: 1}, time.Now())
		}
		var received history.DeliveryTable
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
		testutil.RequireEqual(t, "row count", len(received.Rows), history.MaxTitleCount)
		for _, row := range received.Rows {
			testutil.RequireEqual(t, "peer KiB of "+row.Title, row.PeerKiB, 1)
		}
	})
}

func buildAccountID(number int) payword.AccountID {
	return payword.DeriveAccountID(nil, fmt.Sprint(number))
}

func TestInventedTitlesLeaveARowForARealTitle(t *testing.T) {
	const inventedCount = 3 * history.MaxTitleCount
	for accountCount, maxRowCount := range map[int]int{30: 30*maxNewTitlesPerAccount + 3, inventedCount: history.MaxTitleCount} {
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

func TestFalseByteCountsOverflowNoSum(t *testing.T) {
	deliveries := make([]op.Delivery, 1000)
	for index := range deliveries {
		deliveries[index] = op.Delivery{Title: fmt.Sprint(index), PeerKiB: math.MaxUint64 - 1<<53, OriginKiB: 1 << 53}
	}
	usage := &history.Usage{Payments: []history.DayPayments{{TokenCount: 4000, Earned: 360_000}}, Deliveries: map[int64][]byte{0: encodeDeliveries(deliveries...)}}
	testutil.RequireEqual(t, "total", testutil.Must(BuildReport(Query{By: ByTitle}, []*history.Usage{usage})).Total,
		Row{PeerBytes: 4000 << 18, OriginBytes: math.MaxInt64, ReportedPeerBytes: math.MaxInt64, PaidChunks: 4000, CreditPaid: 360_000})
}

func TestBatchOfTheLongestTitlesFitsAnOperation(t *testing.T) {
	batch := SelectBatch(slices.Repeat([]Delivery{{Delivery: op.Delivery{Title: strings.Repeat("a", protocol.MaxTitleLength)}}}, 1000))
	if size := len(encodeDeliveries(BuildOperation(batch).Deliveries...)); size > op.MaxPayloadSize || size < op.MaxPayloadSize/2 {
		t.Errorf("batch has %d bytes, expected %d to %d", size, op.MaxPayloadSize/2, op.MaxPayloadSize)
	}
}

// BenchmarkBuildReport has a month of a full catalogue.
func BenchmarkBuildReport(b *testing.B) {
	usage, deliveries := &history.Usage{Deliveries: map[int64][]byte{}}, make([]op.Delivery, 10_000)
	for index := range deliveries {
		deliveries[index] = op.Delivery{Title: fmt.Sprint("title-", index), PeerKiB: 1 << 30, OriginKiB: 1 << 30}
	}
	for day := range int64(DefaultDayCount) {
		usage.Payments, usage.Deliveries[day] = append(usage.Payments, history.DayPayments{Day: day, TokenCount: 1e10}), encodeDeliveries(deliveries...)
	}
	for b.Loop() {
		testutil.Must(BuildReport(Query{By: ByTitle}, []*history.Usage{usage}))
	}
}
