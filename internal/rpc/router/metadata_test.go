package router

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
)

func TestMetadataReturnsToALowerGenerationOnlyAfterAnAbandonedRestore(t *testing.T) {
	const earlier, changed, later, noLeader = 9, 10, 1<<32 | 5, -1
	var restoreGeneration, overrideGeneration uint16
	r := &Router{options: Options{getGenerations: func() (uint16, uint16) { return restoreGeneration, overrideGeneration }}}
	for _, step := range []struct {
		description       string
		restore, override uint16
		// revisions has one for each connected broker. The leaders are indexes into it.
		revisions                   []uint64
		settingsLeader, otherLeader int
		expected                    uint64
	}{
		{"a restore, before any election", 0, 0, []uint64{later}, noLeader, noLeader, later},
		{"earlier brokers, with an unchanged configuration", 0, 0, []uint64{earlier, earlier}, 0, 1, later},
		{"earlier brokers, with the restore in the configuration", 1, 1, []uint64{earlier, earlier}, 0, 1, later},
		{"earlier brokers, while an overridden one serves", 0, 1, []uint64{earlier, earlier, later}, 0, 2, later},
		{"a new leader that has not read the override", 0, 1, []uint64{earlier, later}, 0, 0, later},
		{"earlier brokers without a leader", 0, 1, []uint64{earlier, earlier}, noLeader, noLeader, later},
		{"an abandoned restore", 0, 1, []uint64{earlier, earlier}, 0, 1, earlier},
		{"a host of the abandoned restore", 0, 1, []uint64{earlier, changed, later}, 0, 1, changed},
		{"that host during an election", 0, 1, []uint64{earlier, later}, noLeader, noLeader, changed},
		{"the next restore", 0, 1, []uint64{2 << 32}, noLeader, noLeader, 2 << 32},
	} {
		restoreGeneration, overrideGeneration, r.links = step.restore, step.override, nil
		for _, revision := range step.revisions {
			r.links = append(r.links, &link{metadata: &wire.Metadata{Revision: revision}, claims: make([]uint64, 2)})
		}
		for shard, leader := range []int{step.settingsLeader, step.otherLeader} {
			if leader != noLeader {
				r.links[leader].claims[shard] = 1
			}
		}
		if r.updateMetadata(); r.Metadata().Revision != step.expected {
			t.Fatalf("revision after %s is %#x, expected %#x", step.description, r.Metadata().Revision, step.expected)
		}
	}
}

func TestMetadataThatNoBrokerHasYieldsToTheLeaderOfItsGeneration(t *testing.T) {
	current := wire.Metadata{Revision: 1<<32 | 5, RolloutPercent: 10}
	lower, sibling, earlier := wire.Metadata{Revision: 1<<32 | 2}, wire.Metadata{Revision: current.Revision}, wire.Metadata{Revision: 9}
	for name, testCase := range map[string]struct {
		// The first broker leads, unless isElecting.
		brokers    []wire.Metadata
		isElecting bool
		expected   wire.Metadata
	}{
		"a lower revision":                  {[]wire.Metadata{lower, lower}, false, lower},
		"other settings under its revision": {[]wire.Metadata{sibling, sibling}, false, sibling},
		"a leader that lags":                {[]wire.Metadata{lower, current}, false, current},
		"no leader":                         {[]wire.Metadata{lower, lower}, true, current},
		"an earlier generation":             {[]wire.Metadata{earlier, earlier}, false, current},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := &Router{options: Options{getGenerations: func() (uint16, uint16) { return 0, 0 }}}
			r.metadata.Store(new(current))
			for _, metadata := range testCase.brokers {
				r.links = append(r.links, &link{metadata: &metadata, claims: []uint64{0}})
			}
			if !testCase.isElecting {
				r.links[0].claims[settingsShard] = 1
			}
			for start := time.Now(); time.Since(start) < 2*orphanTimeout; time.Sleep(metadataPollInterval) {
				expected := current
				if time.Since(start) >= orphanTimeout {
					expected = testCase.expected
				}
				if r.updateMetadata(); r.Metadata().Revision != expected.Revision || r.Metadata().RolloutPercent != expected.RolloutPercent {
					t.Fatalf("with %s, the metadata after %v is %+v, expected %+v", name, time.Since(start), *r.Metadata(), expected)
				}
			}
		})
	}
}

// A leader without a record of the restore may be a host that has missed it.
func TestGatewayWithAnUnchangedFileFollowsOnlyAnAbandonedRestore(t *testing.T) {
	for leaderRecord, expected := range []uint64{1<<32 | 5, 9} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 2*orphanTimeout)
			defer cancel()
			r, earlier := &Router{lifetime: ctx, options: Options{
				getGenerations:         func() (uint16, uint16) { return 0, 0 },
				readOverrideGeneration: func(context.Context, string) uint16 { return uint16(leaderRecord) },
			}}, wire.Metadata{Revision: 9}
			r.metadata.Store(&wire.Metadata{Revision: 1<<32 | 5})
			r.links = []*link{{metadata: &earlier, claims: []uint64{1}}, {metadata: &earlier, claims: []uint64{0}}}
			r.pollMetadata()
			testutil.RequireEqual(t, "revision", r.Metadata().Revision, expected)
		})
	}
}
