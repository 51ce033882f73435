package savings

import (
	"fmt"
	"math"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/storage/history"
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
		"by=day,title&cdn_price=10&credit_value=2": `1970-01-01,a,614400000,1024,614400000,3000,270000,6.144,5.604,0
1970-01-01,'=b,204800000,2048,204800000,1000,90000,2.048,1.868,0
1970-01-02,a,1048576000,0,1125899906842624,4000,360000,10.48576,9.76576,0
1970-01-03,,2621440,0,0,10,900,0.026214,0.024414,0
`,
		"cdn_price=0":          "1970-01-01,,819200000,3072,819200000,4000,360000,0,0,0\n1970-01-02,,1048576000,0,1125899906842624,4000,360000,0,0,0\n1970-01-03,,2621440,0,0,10,900,0,0,0\n",
		"by=title&cdn_price=0": ",a,1662976000,1024,1125900521242624,7000,630000,0,0,0\n,'=b,204800000,2048,204800000,1000,90000,0,0,0\n,,2621440,0,0,10,900,0,0,0\n",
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
	for _, parameters := range []string{"from=3/1/2027", "to=yesterday", "from=1970-02-01", "by=week", "compare=title", "cdn_price=0,02", "cdn_price=NaN", "credit_value=-1"} {
		name, _, _ := strings.Cut(parameters, "=")
		if _, err := parseQuery(parameters); err == nil || !strings.HasPrefix(err.Error(), name) {
			t.Errorf("ParseQuery(%s) returned %v, expected an error about %s", parameters, err, name)
		}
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
