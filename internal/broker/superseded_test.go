package broker

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/rpc/mtls"
)

func TestOnlyAServingLaterRestoreStopsABroker(t *testing.T) {
	for name, testCase := range map[string]struct {
		dialingIDs         []uint16
		overrideGeneration uint16
		stops              bool
	}{
		"one host of an abandoned restore":        {dialingIDs: []uint16{2, 2, 2}},
		"a majority":                              {dialingIDs: []uint16{2, 3}, stops: true},
		"a majority of a recorded, abandoned one": {dialingIDs: []uint16{2, 3}, overrideGeneration: 1},
	} {
		b := &broker{cluster: config.NewCluster(), logger: slog.New(slog.DiscardHandler), dataDirectory: t.TempDir(), superseded: make(chan error, 1)}
		b.cluster.OverrideGeneration = testCase.overrideGeneration
		for _, id := range testCase.dialingIDs {
			b.handleOtherRestore(&mtls.OtherRestoreError{
				Peer: config.Identity{Role: config.RoleBroker, ID: id}, PeerRestore: config.Restore{Generation: 1, ID: strings.Repeat("a", 32)},
			})
		}
		testutil.RequireEqual(t, "stop after "+name, len(b.superseded) > 0, testCase.stops)
		testutil.RequireEqual(t, "refusal of the disk after "+name, checkDisk(b.dataDirectory) != nil, testCase.stops)
	}
}
