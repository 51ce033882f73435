package minting_test

import (
	"fmt"
	"net/url"
	"testing"

	"github.com/novellastream/chunkpay/internal/admin/savings"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/protocol"
)

func TestQuotaOfTitlesHoldsAcrossGateways(t *testing.T) {
	t.Parallel()
	const gatewayCount, quota = 4, 50
	f := startFixture(t, cluster.Options{Executable: *executableFlag, GatewayCount: gatewayCount})
	for _, gateway := range f.Config.Gateways {
		for subject, titleCount := range map[string]int{"liar": quota, "honest": 1} {
			var frame []byte
			for index := range titleCount {
				frame = protocol.AppendMessage(frame, 0, &protocol.Announce{Title: fmt.Sprint(subject, gateway.ID, "-", index)})
				frame = protocol.AppendMessage(frame, 0, &protocol.Report{OriginKiB: 1})
			}
			testutil.Must(f.connectViewerTo(gateway, subject).exchangeFrame(frame))
		}
	}
	var report *savings.Report
	testutil.WaitUntil(t, testTimeout, "the total has every report", func() bool {
		var err error
		report, err = f.admin.GetSavings(f.ctx, url.Values{"by": {"title"}})
		return err == nil && report.Total.OriginBytes == gatewayCount*(quota+1)<<10
	})
	testutil.RequireEqual(t, "rows, with the unattributed one", len(report.Rows), quota+gatewayCount+1)
}
