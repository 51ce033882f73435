package estimate

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/load/workload"
)

func loadScaled(name string) *workload.Workload {
	return testutil.Must(testutil.Must(workload.Load(name)).Scale(0.001))
}

func TestOffloadFollowsUploadAndSwarmSize(t *testing.T) {
	dense := loadScaled("realistic")
	dense.Catalog.TitleCount, dense.UploadClasses = 1, []workload.UploadClass{{Fraction: 1, UploadMbps: workload.DefaultMbps / 4, CacheMiB: 1024}}
	if offload, _ := computeShares(dense, Options{}); offload > 0.25 || offload < 0.22 {
		t.Errorf("offload with upload for a quarter of the demand is %v, expected just below 0.25", offload)
	}
	sparse := *dense
	sparse.Catalog.TitleCount, sparse.Catalog.ZipfExponent = 1_000_000, 0
	if offload, _ := computeShares(&sparse, Options{}); offload > 0.01 {
		t.Errorf("offload with one viewer for each title is %v, expected about 0", offload)
	}
}

func TestRowsAreConsistent(t *testing.T) {
	result := testutil.Must(Compute(loadScaled("realistic"), Options{NoSeeding: true}, Prices{CDNPerGB: 0.02, CreditValue: new(0.01), TokenEarning: 90}))
	if !slices.IsSortedFunc(result.Rows, func(a, b Row) int { return int(1000 * (a.Offload - b.Offload)) }) {
		t.Errorf("the offload does not rise with the uploading share: %+v", result.Rows)
	}
	own := result.Rows[slices.IndexFunc(result.Rows, func(row Row) bool { return row.IsWorkload })]
	// In an hour, 2,000 viewers play 7,549.7 GB in 28.8 million chunks.
	for name, values := range map[string][2]float64{
		"uploading share": {own.UploadingShare, 0.31},
		"CDN saving":      {own.CDNSaving, own.Offload * 7549.7 * 0.02},
		"credits":         {own.CreditsPaidOut, own.Offload * 28.8 * 90},
		"net saving":      {*own.NetSaving, own.CDNSaving - own.CreditsPaidOut/100},
		"break-even":      {result.BreakEvenCreditValue, own.CDNSaving / own.CreditsPaidOut},
	} {
		if math.Abs(values[0]/values[1]-1) > 1e-4 {
			t.Errorf("%s is %v, expected %v", name, values[0], values[1])
		}
	}
}

func TestInvalidInputIsRefused(t *testing.T) {
	noUploaders := loadScaled("realistic")
	noUploaders.UploadClasses = []workload.UploadClass{{Fraction: 1}}
	if _, err := Compute(noUploaders, Options{}, Prices{TokenEarning: 1}); err == nil || !strings.Contains(err.Error(), "upload_mbit_s") {
		t.Errorf("without uploaders: error is %v", err)
	}
	for _, prices := range []Prices{{CDNPerGB: -1, TokenEarning: 1}, {CDNPerGB: math.NaN(), TokenEarning: 1}, {CreditValue: new(math.Inf(1)), TokenEarning: 1}, {}} {
		if _, err := Compute(loadScaled("realistic"), Options{}, prices); err == nil {
			t.Errorf("prices %+v were accepted", prices)
		}
	}
}
