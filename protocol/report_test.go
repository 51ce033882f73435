package protocol

import (
	"math"
	"reflect"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

// buildNumberedReport returns a Report whose fields count up from 1.
func buildNumberedReport() (report Report) {
	fields := reflect.ValueOf(&report).Elem()
	for index := range fields.NumField() {
		fields.Field(index).SetUint(uint64(index + 1))
	}
	return report
}

func TestPackedReportKeepsEveryField(t *testing.T) {
	sent, received := PackedReport(buildNumberedReport()), PackedReport{}
	sent.PeerKiB = math.MaxUint32
	if refusal := RawMessage(AppendMessage(nil, 0, &sent)).Decode(&received); refusal != nil {
		t.Fatal(refusal)
	}
	testutil.RequireEqual(t, "decoded report", received, sent)
}

func TestPackedReportOfAUsualMinuteIsSmall(t *testing.T) {
	report := PackedReport{
		Platform: PlatformShaka, PeerKiB: 25_000, OriginKiB: 31_000, PlayMillis: 55_000, PlayedKiB: 56_000,
		LocalKiB: 13_000, DirectPairCount: 2, FailedPairCount: 1,
	}
	testutil.RequireEqual(t, "size", len(AppendMessage(nil, 0, &report)), 30)
}

func TestReportsAddUp(t *testing.T) {
	var sum Report
	sum.Add(new(buildNumberedReport()))
	testutil.RequireEqual(t, "sum of one report", sum, buildNumberedReport())
	sum.Add(&Report{StallCount: 1, OriginKiB: math.MaxUint32, StartupMillis: 1})
	expected := buildNumberedReport()
	expected.StallCount, expected.OriginKiB = expected.StallCount+1, math.MaxUint32
	testutil.RequireEqual(t, "sum of two reports", sum, expected)
}

func FuzzPackedReport(f *testing.F) {
	f.Add(AppendMessage(nil, 0, new(PackedReport(buildNumberedReport())))[HeaderSize:])
	f.Add([]byte{0, 0x80, 0x80, 0x80, 0x80, 0x10, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, body []byte) {
		var first, second PackedReport
		message := FinishMessage(append(BeginMessage(nil, TypePackedReport, 0), body...), 0)
		if RawMessage(message).Decode(&first) != nil {
			return
		}
		if refusal := RawMessage(AppendMessage(nil, 0, &first)).Decode(&second); refusal != nil || second != first {
			t.Errorf("%+v is decoded as %+v, with the refusal %v", first, second, refusal)
		}
	})
}
