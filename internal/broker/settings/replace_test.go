package settings

import (
	"context"
	"fmt"
	"log/slog"
	"testing"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/rpc/clusterclock"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// fakeSettingsShard holds the metadata record. writeFailure replaces the reply to a write that it has applied.
type fakeSettingsShard struct {
	stored       op.Outcome
	writeFailure *protocol.Error
}

func (f *fakeSettingsShard) Call(_ context.Context, _ uint16, _ payword.AccountID, request, reply protocol.Message) *protocol.Error {
	if change, isWrite := request.(*op.Request).Operation.(*op.SetMetadata); isWrite {
		f.stored.Number, f.stored.Record = f.stored.Number+1, change.Record
		return f.writeFailure
	}
	*reply.(*op.Outcome) = f.stored
	return nil
}

// openFakeStore also returns a function that replaces the settings at revision.
func openFakeStore(t *testing.T, shard *fakeSettingsShard) (*Store, func(changeID string, revision uint64) protocol.Code) {
	store := testutil.Must(NewStore(Options{
		Cluster: createCluster(t, 1), Logger: slog.New(slog.DiscardHandler), Clock: clusterclock.New(nil), Shards: []*shardstate.Shard{shardstate.New(0, 1)},
		Router: shard, OnChange: func() {},
	}))
	return store, func(changeID string, revision uint64) protocol.Code {
		request := admin.SettingsRequest{Settings: *store.buildDefaultSettings(), ChangeID: changeID}
		request.Revision, request.QualityPrice = revision, uint32(1000+revision)
		_, failure := store.Replace(t.Context(), request, func() auth.RolloutOrder { return auth.RolloutOrder{} },
			func(context.Context, *admin.Settings, *admin.Settings) *protocol.Error { return nil })
		if failure != nil {
			return failure.Reason
		}
		return protocol.CodeOK
	}
}

// The second attempt has looked for the call's outcome before the first one stored it.
func TestAttemptOfARefusedChangeStaysRefusedOnceItWouldBeValid(t *testing.T) {
	store, replaceSettings := openFakeStore(t, new(fakeSettingsShard))
	testutil.RequireEqual(t, "code of the first attempt", replaceSettings("early", 1), protocol.CodeConflict)
	testutil.RequireEqual(t, "revision after the refusal", store.GetActive().Revision, 0)
	testutil.RequireEqual(t, "code of another call", replaceSettings("other", 0), protocol.CodeOK)
	testutil.RequireEqual(t, "code of the second attempt", replaceSettings("early", 1), protocol.CodeConflict)
	testutil.RequireEqual(t, "code of a new call", replaceSettings("new", 1), protocol.CodeOK)
}

func TestRepeatOfAnAppliedChangeIsNoConflictAfterLaterChanges(t *testing.T) {
	shard := new(fakeSettingsShard)
	store, replaceSettings := openFakeStore(t, shard)
	shard.writeFailure = protocol.NewError(protocol.CodeUnknown)
	testutil.RequireEqual(t, "code of the first attempt", replaceSettings("first", 0), protocol.CodeUnknown)
	shard.writeFailure = nil
	for revision := uint64(1); revision < maxChangeIDCount; revision++ {
		testutil.RequireEqual(t, "code of a later change", replaceSettings(fmt.Sprint(revision), revision), protocol.CodeOK)
		testutil.RequireEqual(t, "code of the repeat", replaceSettings("first", 0), protocol.CodeOK)
		testutil.RequireEqual(t, "quality price", store.GetActive().QualityPrice, uint32(1000+revision))
	}
	testutil.RequireEqual(t, "code of another call with the same settings", replaceSettings("other", 0), protocol.CodeConflict)
	testutil.RequireEqual(t, "code of a further change", replaceSettings("last", maxChangeIDCount), protocol.CodeOK)
	testutil.RequireEqual(t, "stored IDs", len(store.GetActive().ChangeIDs), maxChangeIDCount)
}

func TestChangeStoresAnOrderThatTheRecordLacks(t *testing.T) {
	store, _ := openFakeStore(t, new(fakeSettingsShard))
	request := admin.SettingsRequest{Settings: *store.buildDefaultSettings()}
	request.QualityPrice++
	_, failure := store.Replace(t.Context(), request, func() auth.RolloutOrder { return auth.RolloutOrder{MaxPercent: 5, IssuedAtMillis: 1} },
		func(context.Context, *admin.Settings, *admin.Settings) *protocol.Error { return nil })
	testutil.RequireEqual(t, "failure", failure, nil)
	testutil.RequireEqual(t, "rollout", store.GetActive().computeRollout(), 5)
}
