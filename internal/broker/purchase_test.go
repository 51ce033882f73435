package broker_test

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func (f *fixture) readEntitlement(a *account) (state protocol.EntitlementState) {
	f.Helper()
	if code := f.call(a.shard, a.id, &protocol.GetEntitlement{}, &state); code != protocol.CodeOK {
		f.Fatalf("entitlement has code %v", code)
	}
	return state
}

// purchase sends request with the next sequence of the device's session.
func (f *fixture) purchase(device *account, request protocol.Purchase, expected protocol.Code) (purchased protocol.Purchased) {
	f.Helper()
	device.sequence++
	request.Session, request.Sequence = device.session, device.sequence
	if code := f.call(device.shard, device.id, &request, &purchased); code != expected {
		f.Fatalf("purchase %+v has code %v, expected %v", request, code, expected)
	}
	return purchased
}

func TestPurchaseHasOneEffectAtThePriceShown(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1, nil)
	phone := f.createAccount(1)
	television := *phone
	var started protocol.SessionStarted
	f.call(phone.shard, phone.id, &protocol.StartSession{}, &started)
	television.session = started.Session
	require(f.admin.SetBillAmounts(f.Context(), []admin.BillAmount{{Account: phone.subject, Amount: 1000}}))(f)

	shown := f.readEntitlement(phone)
	require(f.admin.UpdateSettings(f.Context(), func(s *admin.Settings) { s.QualityPrice = 200_000 }))(f)
	f.purchase(phone, shown.BuildPurchase(protocol.PurposeQuality, int64(shown.QualityPrice)), protocol.CodePriceChanged)

	shown = f.readEntitlement(phone)
	var entitlement payword.Entitlement
	for _, request := range []protocol.Purchase{
		shown.BuildPurchase(protocol.PurposeBill, 300), shown.BuildPurchase(protocol.PurposeQuality, int64(shown.QualityPrice)),
	} {
		entitlement = f.purchase(phone, request, protocol.CodeOK).Entitlement
		phone.sequence--
		f.purchase(phone, request, protocol.CodeOK) // A retry.
		f.purchase(phone, request, protocol.CodeAlreadyPurchased)
		f.purchase(&television, request, protocol.CodeAlreadyPurchased)
	}
	state := f.readEntitlement(&television)
	if state.Entitlement != entitlement || state.BillSpent != 300 || state.Balance.Cash != initialFunds-200_000-300 {
		t.Errorf("the other device reads %+v, expected the entitlement %+v and one charge of each purchase", state, entitlement)
	}
	testutil.RequireEqual(t, "bill period", state.BillPeriod, 1)
	testutil.RequireNoError(t, entitlement.Verify(f.router.Metadata().Parameters.FindPublicKey(entitlement.KeyID), time.Now().Add(59*time.Minute)))
}

func TestWrongClockOfTheLeaderDoesNotDateAPurchase(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3, nil)
	var buyers []*account
	for shard := range uint16(testShardCount) {
		buyers = append(buyers, f.createAccount(shard), f.createAccount(shard))
	}
	testutil.RequireNoError(t, f.cluster.Terminate(cluster.Broker(1)))
	for round, offset := range []time.Duration{-2 * time.Hour, 300 * 24 * time.Hour} {
		stop := f.runWithClockOffset(1, offset)
		var buyer *account
		f.waitUntil("broker 1 leads a shard", func() bool {
			for _, shard := range require(f.admin.GetStatus(f.Context()))(f).Shards {
				if shard.Leader == 1 {
					buyer = buyers[2*int(shard.Shard)+round]
				}
			}
			return buyer != nil
		})
		var spent protocol.Spent
		start := time.Now()
		code := f.call(buyer.shard, buyer.id, &protocol.Spend{Session: buyer.session, Sequence: 1, Purpose: protocol.PurposeQuality, Amount: 500_000}, &spent)
		if boughtAt := time.Unix(spent.Entitlement.ExpiresAt, 0).Add(-time.Hour); code != protocol.CodeOK ||
			boughtAt.Before(start.Add(-10*time.Second)) || boughtAt.After(time.Now().Add(10*time.Second)) {
			t.Errorf("with a clock offset of %v, the spend has code %v and its hour starts at %v, expected %v", offset, code, boughtAt, start)
		}
		require(f.connectAdmin(1, "").GetAccount(f.Context(), buyer.subject))(f) // Its token lasts a day.
		stop()
	}
}
