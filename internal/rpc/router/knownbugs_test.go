package router

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
)

func TestGatewayWithAnUnchangedFileFollowsAnAbandonedRestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, earlier := &Router{options: Options{getGenerations: func() (uint16, uint16) { return 0, 0 }}}, wire.Metadata{Revision: 9}
		r.metadata.Store(&wire.Metadata{Revision: 1<<32 | 5})
		r.links = []*link{{metadata: &earlier, claims: []uint64{1}}, {metadata: &earlier, claims: []uint64{0}}}
		for start := time.Now(); time.Since(start) < 2*orphanTimeout; time.Sleep(metadataPollInterval) {
			r.updateMetadata()
		}
		var violation error
		if r.Metadata().Revision != earlier.Revision {
			violation = errors.New("the gateway keeps the settings of the abandoned restore")
		}
		testutil.ExpectBug(t, "K169", violation)
	})
}
