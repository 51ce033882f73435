package control

import (
	"context"
	"log/slog"
	"testing"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/broker/settings"
	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/config/authority/authoritytest"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/replica"
	"github.com/novellastream/chunkpay/internal/rpc/clusterclock"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// metadataRecord is a shard that holds only the record of the settings.
type metadataRecord op.Outcome

func (m *metadataRecord) Call(_ context.Context, _ uint16, _ payword.AccountID, request, reply protocol.Message) *protocol.Error {
	if change, isWrite := request.(*op.Request).Operation.(*op.SetMetadata); isWrite {
		m.Number, m.Record = m.Number+1, change.Record
	} else {
		*reply.(*op.Outcome) = op.Outcome(*m)
	}
	return nil
}

func TestDelayedAttemptOfAnAdditionIsNotRefused(t *testing.T) {
	cluster := authoritytest.CreateCluster(t)
	store := testutil.Must(settings.NewStore(settings.Options{
		Cluster: cluster, Logger: slog.New(slog.DiscardHandler), Clock: clusterclock.New(nil), Shards: []*shardstate.Shard{shardstate.New(0, 1)},
		Router: new(metadataRecord), OnChange: func() {},
	}))
	editor := &settingsEditor{cluster: cluster, settings: store, gateways: new(gatewayRegistry)}
	membership := &membershipEditor{cluster: cluster, editor: editor}
	readSettings := func() *admin.Settings {
		current, failure := editor.GetSettings(t.Context())
		testutil.RequireEqual(t, "failure of the read", failure, nil)
		return current
	}
	changeSettings := func(change func(*admin.Settings)) {
		next := readSettings()
		change(next)
		_, failure := editor.ReplaceSettings(t.Context(), admin.SettingsRequest{Settings: *next})
		testutil.RequireEqual(t, "failure of the change", failure, nil)
	}
	leader, added := &replica.Status{Members: []replica.Member{{ID: 1}}}, wire.BrokerAddress{ID: 2, Address: "127.0.0.1:6"}

	// The first attempt and another call follow the read of the delayed attempt.
	delayedRead := readSettings()
	changeSettings(func(next *admin.Settings) { next.Brokers = append(next.Brokers, added) })
	changeSettings(func(next *admin.Settings) { next.RolloutPercent = 7 })
	failure := membership.setBroker(t.Context(), added.ID, admin.BrokerChange{Address: added.Address}, delayedRead, leader)
	testutil.RequireEqual(t, "code of the delayed attempt", failure.Reason, protocol.CodeUnavailable)

	failure = membership.setBroker(t.Context(), 3, admin.BrokerChange{Address: added.Address}, readSettings(), leader)
	testutil.RequireEqual(t, "code of a used address", failure.Reason, protocol.CodeInvalidArgument)
}
