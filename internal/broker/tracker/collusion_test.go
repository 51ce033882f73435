package tracker

import (
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

// A liar that ends each pair after the chunks that earn a good report is reported as having served.
func TestLiarsThatServeBrieflyGetMostFirstChains(t *testing.T) {
	liarFraction, _ := runModel(modelAttack{liarCount: 100, result: protocol.PairServed, limitsActivity: true}, 0)
	if liarFraction <= 0.5 {
		t.Errorf("liars get %.2f of first chains, but the threat model says that they get most", liarFraction)
	}
}

func TestColludersMakeAnHonestUploaderASuspect(t *testing.T) {
	f := newFixture()
	honest := f.addUploader()
	reportFailure := func() { f.reportResult(f.addRequester(), protocol.PairFailed, honest) }
	reportFailure()
	testutil.RequireEqual(t, "suspect count after one report", len(f.ListSuspects(voteTime)), 0)
	reportFailure()
	reportFailure()
	testutil.RequireEqual(t, "suspect count after three reports without any pair", len(f.ListSuspects(voteTime)), 1)
}
