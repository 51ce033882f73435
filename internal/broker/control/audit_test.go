package control

import (
	"testing"

	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/ledger"
)

func TestAuditReportsDivergentReplica(t *testing.T) {
	answers := make([]controlAnswer[[]*shardstate.Checkpoint], 4)
	for index, checkpoint := range []*shardstate.Checkpoint{{Hash: 1}, nil, {Hash: 1, Report: new(ledger.Report)}, {Hash: 2}} {
		answers[index].result = []*shardstate.Checkpoint{checkpoint}
	}
	if round, failure := compareCheckpoints(answers, 1); failure != nil || len(round.divergences) != 1 || round.comparedCount != 3 {
		t.Errorf("compareCheckpoints = %+v, %v, expected one divergence among 3 replicas", round, failure)
	}
}
