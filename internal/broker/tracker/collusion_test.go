package tracker

import (
	"fmt"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

// A liar that ends each pair after the chunks that earn a good report is reported as having served.
func TestLiarsThatServeBrieflyGetMostFirstChains(t *testing.T) {
	var violation error
	if liarFraction, _ := runModel(modelAttack{liarCount: 100, result: protocol.PairServed, limitsActivity: true}, 0); liarFraction > 0.5 {
		violation = fmt.Errorf("liars get %.2f of first chains", liarFraction)
	}
	testutil.ExpectBug(t, "K31", violation)
}

func TestColludersMakeAnHonestUploaderASuspect(t *testing.T) {
	f := newFixture()
	honest := f.addUploader()
	for _, colluder := range []*Member{f.addRequester(), f.addRequester(), f.addRequester()} {
		f.reportResult(colluder, protocol.PairFailed, honest)
	}
	var violation error
	if suspects := f.ListSuspects(voteTime); len(suspects) > 0 {
		violation = fmt.Errorf("three reports without any pair list %+v", suspects)
	}
	testutil.ExpectBug(t, "K31", violation)
}
