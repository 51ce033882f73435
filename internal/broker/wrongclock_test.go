package broker_test

import (
	"context"
	"encoding/json"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/broker"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/rpc/mtls"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
)

// runWithClockOffset runs the stopped broker id in this process, until stop is called or the test ends.
func (f *fixture) runWithClockOffset(id uint16, offset time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(f.Context())
	stopped := make(chan error)
	go func() {
		stopped <- broker.Run(ctx, broker.Options{
			Cluster: f.cluster.Config, ID: id, DataDirectory: f.cluster.Config.DataDirectory(id), Logger: slog.New(slog.DiscardHandler),
			ReadClock: func() time.Time { return time.Now().Add(offset) },
		})
	}()
	stop = sync.OnceFunc(func() { cancel(); testutil.RequireNoError(f, <-stopped) })
	f.Cleanup(stop)
	return stop
}

// connectAdmin returns a client that calls only broker id.
func (f *fixture) connectAdmin(id uint16, token string) *adminclient.Client {
	only := *f.cluster.Config
	only.Brokers = only.Brokers[id-1 : id]
	return require(adminclient.New(&only, token))(f)
}

// startWithoutAgreedTime leaves broker 1 with a clock that is two days ahead, and broker 2 with a correct one.
// It returns the subject of an account.
func (f *fixture) startWithoutAgreedTime() (subject string) {
	// A shard has a date from its first entry on.
	for shard := range uint16(testShardCount) {
		subject = f.createAccount(shard).subject
	}
	for _, node := range f.cluster.ListRole(config.RoleBroker) {
		testutil.RequireNoError(f, f.cluster.Kill(node))
	}
	f.runWithClockOffset(1, 48*time.Hour)
	testutil.RequireNoError(f, f.cluster.Restart(cluster.Broker(2)))
	return subject
}

func TestAuditDatesNoEntryByAnUnconfirmedClock(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3, nil)
	subject := f.startWithoutAgreedTime()
	client := f.connectAdmin(2, "")
	f.waitUntil("broker 1 leads a shard during an audit", func() bool {
		countLedShards := func() int { return require(client.GetStatus(f.Context()))(f).Brokers[0].LeaderCount }
		countBefore := countLedShards()
		require(client.RunAudit(f.Context()))(f)
		return countBefore > 0 && countLedShards() > 0
	})
	// The token lasts a day.
	require(client.GetAccount(f.Context(), subject))(f)
}

func TestBrokerWithoutReplicaOrAgreedTimeServesNoAccountToAnExpiredToken(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 4, nil)
	testutil.RequireNoError(t, f.admin.SetDraining(f.Context(), 4, true))
	testutil.RequireNoError(t, f.admin.WaitUntilDrained(f.Context(), 4, func(int) {}))
	subject := f.startWithoutAgreedTime()
	f.runWithClockOffset(4, -2*time.Hour)
	require(f.connectAdmin(2, "").GetAccount(f.Context(), subject))(f)
	issuer := require(f.cluster.Config.LoadAdminIssuer())(f)
	client := f.connectAdmin(4, require(issuer.IssueToken("former", -time.Hour, auth.Claims{Roles: []auth.Role{auth.RoleSupport}}))(f))
	client.RetryTimeout = 8 * time.Second
	if account, err := client.GetAccount(f.Context(), subject); err == nil {
		t.Errorf("a token that expired an hour ago has read %+v", account)
	}
	var answer wire.ControlAnswer[json.RawMessage]
	network := require(mtls.LoadNetwork(f.cluster.Config, cluster.Gateway(1)))(f)
	testutil.RequireNoError(t, network.CallBroker(f.Context(), f.cluster.Config.Brokers[3], wire.MethodReadStatement, wire.StatementQuery{DayCount: 1}, &answer))
	if answer.Failure == nil || !strings.Contains(answer.Failure.Message, "does not know the time") {
		t.Errorf("a viewer's statement is %s with failure %v, expected none without a time", answer.Result, answer.Failure)
	}
}

func TestShardsDoNotReturnToABrokerWithAnUnconfirmedClock(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3, nil)
	testutil.RequireNoError(t, f.cluster.Terminate(cluster.Broker(1)))
	stop := f.runWithClockOffset(1, 0)
	client := f.connectAdmin(2, "")
	countLedShards := func() int { return require(client.GetStatus(f.Context()))(f).Brokers[0].LeaderCount }
	f.waitUntil("broker 1 leads a shard", func() bool { return countLedShards() > 0 })
	stop()
	// Broker 2 keeps its agreed time, but nobody confirms that of broker 1.
	testutil.RequireNoError(t, f.cluster.Terminate(cluster.Broker(3)))
	f.runWithClockOffset(1, 10*time.Minute)
	f.waitUntil("broker 1 leads a shard again", func() bool { return countLedShards() > 0 })
	f.waitUntil("broker 1 has handed its shards over", func() bool { return countLedShards() == 0 })
	var ledSampleCount int
	for range 60 {
		time.Sleep(250 * time.Millisecond)
		ledSampleCount += min(countLedShards(), 1)
	}
	// An election on a busy host may give it a shard for a moment. A return would last for 20 samples.
	if ledSampleCount >= 12 {
		t.Errorf("broker 1 led a shard in %d of 60 samples", ledSampleCount)
	}
}
