package router

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
)

func TestMetadataNeverReturnsToALowerGeneration(t *testing.T) {
	const earlier, changed, later = 9, 10, 1<<32 | 5
	synctest.Test(t, func(t *testing.T) {
		r := &Router{options: Options{followRestore: func(*Router) {}}}
		for _, step := range []struct {
			description string
			// revisions has one for each connected broker, of which the first leads.
			revisions []uint64
			expected  uint64
		}{
			{"the start", []uint64{earlier, earlier}, earlier},
			{"a restore that the leader has missed", []uint64{earlier, later}, later},
			{"the loss of the restored broker", []uint64{earlier, earlier}, later},
			{"a change on the earlier brokers", []uint64{changed, changed}, later},
			{"the next restore", []uint64{2 << 32}, 2 << 32},
		} {
			r.links = nil
			for _, revision := range step.revisions {
				r.links = append(r.links, &link{metadata: &wire.Metadata{Revision: revision}, claims: []uint64{0}})
			}
			r.links[0].claims[settingsShard] = 1
			for start := time.Now(); time.Since(start) < 2*orphanTimeout; time.Sleep(metadataPollInterval) {
				r.updateMetadata()
				testutil.RequireEqual(t, "revision after "+step.description, r.Metadata().Revision, step.expected)
			}
		}
	})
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
			r := &Router{options: Options{followRestore: func(*Router) {}}}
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
