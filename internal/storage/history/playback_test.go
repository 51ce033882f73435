package history

import (
	"reflect"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/protocol"
)

func TestPlaybackSurvivesASnapshotAndTheEndOfItsDay(t *testing.T) {
	applyOperation := func(recorder *DurableRecorder, day int, operation op.Operation) {
		batch := ledger.NewBatch(1)
		batch.Append(operation)
		testutil.RequireNoError(t, recorder.Apply(batch.Finish(firstDay.AddDate(0, 0, day), ledger.DefaultTariff()), nil))
	}
	buildRows := func(stallCount int64) []op.Playback {
		audience := op.Audience{IsControl: true, Platform: protocol.PlatformWatch, Network: "AS64500"}
		return []op.Playback{{Audience: audience, PlaybackSums: op.PlaybackSums{StallCount: stallCount, FailedPairCount: stallCount}}}
	}
	original, restored := newTestRecorder(t), newTestRecorder(t)
	applyOperation(original, 0, &op.Upgrade{Version: op.Version4})
	applyOperation(original, 0, &op.ReportPlayback{Rows: buildRows(100)})
	testutil.RequireEqual(t, "rows before version 5", len(original.playback.Rows), 0)
	applyOperation(original, 0, &op.Upgrade{Version: op.Version5})
	applyOperation(original, 0, &op.ReportPlayback{Rows: buildRows(1)})
	testutil.RequireNoError(t, restored.Restore(encodeSnapshot(original)))
	applyOperation(restored, 0, &op.ReportPlayback{Rows: buildRows(2)})
	applyOperation(restored, 0, &op.ReportDeliveries{Deliveries: []op.Delivery{{Title: "finale", PeerKiB: 1}}})
	applyOperation(restored, 1, &op.ReportPlayback{Rows: buildRows(4)})

	day := firstDay.UnixMilli() / MillisPerDay
	expected := map[int64][]op.Playback{day: buildRows(3), day + 1: buildRows(4)}
	if usage := restored.ReadUsage(day, day+1); !reflect.DeepEqual(usage.Playback, expected) {
		t.Errorf("playback is %+v, expected %+v", usage.Playback, expected)
	}
}
