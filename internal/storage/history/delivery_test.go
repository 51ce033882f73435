package history

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/rpc/delivery"
)

func TestRealTitleGetsARowInAFullTable(t *testing.T) {
	realRow, report := op.Delivery{Title: "real", PeerKiB: 1000}, new(op.ReportDeliveries)
	for number := range delivery.MaxTitleCount {
		report.Deliveries = append(report.Deliveries, op.Delivery{Title: fmt.Sprint(number), PeerKiB: 1})
	}
	report.Deliveries = append(report.Deliveries, realRow)
	for _, testCase := range []struct {
		version  uint16
		expected op.Delivery
	}{{op.Version2, op.Delivery{PeerKiB: 1000}}, {op.LatestVersion, realRow}} {
		recorder := NewRecorder(0, 1)
		for _, operation := range []op.Operation{&op.Upgrade{Version: testCase.version}, report} {
			batch := ledger.NewBatch(1)
			batch.Append(operation)
			testutil.RequireNoError(t, recorder.Apply(batch.Finish(time.Unix(1e9, 0), ledger.DefaultTariff()), nil))
		}
		if !slices.Contains(recorder.deliveries.Rows, testCase.expected) {
			t.Errorf("the table of version %d lacks the row %+v", testCase.version, testCase.expected)
		}
	}
}
