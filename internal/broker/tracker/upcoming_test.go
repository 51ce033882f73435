package tracker

import (
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

func TestRangeIsNamedOneSearchBeforeTheViewerReachesIt(t *testing.T) {
	const position, nextChunk = 2000, 2010 // The viewer plays 220 chunks between two searches.
	for name, testCase := range map[string]struct {
		first, length   uint32
		chunksPerMinute uint16
		isNamed         bool
	}{
		"upcoming":                {nextChunk + 220, 256, 0, true},
		"after the next search":   {nextChunk + 221, 256, 0, false},
		"short":                   {nextChunk + 100, minUpcomingLength - 1, 0, false},
		"moves with its uploader": {nextChunk + 100, 256, 240, false},
		"passed":                  {position - 300, 256, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			// These keep the sample of fillers from finding the range, so the index must.
			for range 20 * minFillerSample {
				f.addMember(newAnnounce(9000, 5000))
			}
			holder := f.addMember(newAnnounce(position+100, 5000))
			seeder := f.addMember(protocol.Announce{
				Title: "finale", Position: testCase.first, HeldAhead: testCase.length,
				ChunksPerMinute: testCase.chunksPerMinute, SpareKbps: 50_000, Transports: 1,
			})
			candidates := f.FindCandidates(nil, f.addMember(newAnnounce(position, 0)), 4, 0)
			testutil.RequireEqual(t, "first candidate", candidates[0].Peer, holder.Peer)
			isNamed := candidates[1].Peer == seeder.Peer && candidates[1].HoldsNext
			testutil.RequireEqual(t, "the range is named second", isNamed, testCase.isNamed)
		})
	}
}
