package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/gateway/gatewaytest"
	"github.com/novellastream/chunkpay/internal/rpc/clusterclock"
	"github.com/novellastream/chunkpay/protocol"
)

func TestLoginsExpireByTheAgreedTimeAlone(t *testing.T) {
	const wrong = 5 * time.Hour
	f := gatewaytest.NewFixture(t, func(*config.Cluster) {})
	// The issuer dates a token by time.Now, which in a bubble is in the past and can be advanced.
	issueToken := func(issuerOffset, lifetime time.Duration) (token string) {
		issuedAt := time.Now().Add(issuerOffset)
		synctest.Test(t, func(*testing.T) {
			time.Sleep(time.Until(issuedAt))
			token = testutil.Must(testutil.Must(f.Cluster.LoadLoginIssuer()).IssueToken("alice", lifetime, auth.Claims{}))
		})
		return token
	}
	expired, valid, fromTheFuture := issueToken(-2*time.Hour, time.Hour), issueToken(0, 5*time.Minute), issueToken(10*time.Minute, time.Hour)
	for name, testCase := range map[string]struct{ startOffset, laterOffset time.Duration }{
		"gateway starts ahead":  {wrong, wrong},
		"gateway starts behind": {-wrong, -wrong},
		"gateway steps ahead":   {0, wrong},
		"gateway steps back":    {0, -wrong},
		"gateway is corrected":  {-wrong, 0},
	} {
		t.Run(name, func(t *testing.T) {
			offset := testCase.startOffset
			clock := clusterclock.New(func() time.Time { return time.Now().Add(offset) })
			logins := testutil.Must(loadLoginVerifier(t.Context(), f.Cluster, clock))
			verifyToken := func(token string) protocol.Code {
				if _, refusal := logins.verifyLogin(token); refusal != nil {
					return refusal.Reason
				}
				return protocol.CodeOK
			}
			logins.endStartup()
			testutil.RequireEqual(t, "expired token before the brokers answer", verifyToken(expired), protocol.CodeUnavailable)
			testutil.RequireEqual(t, "valid token before the brokers answer", verifyToken(valid), protocol.CodeUnavailable)
			clock.RecordOffsets([]time.Duration{-offset, -offset}, 2, 3)
			logins.recordAgreedTime()
			offset = testCase.laterOffset
			testutil.RequireEqual(t, "expired token", verifyToken(expired), protocol.CodeLoginExpired)
			testutil.RequireEqual(t, "token of an issuer that is ahead", verifyToken(fromTheFuture), protocol.CodeOK)
			testutil.RequireEqual(t, "valid token after that", verifyToken(valid), protocol.CodeOK)
			testutil.RequireEqual(t, "expired token after that", verifyToken(expired), protocol.CodeLoginExpired)
		})
	}
}

func TestLoginAtTheStartWaitsForTheAgreedTime(t *testing.T) {
	f := gatewaytest.NewFixture(t, func(*config.Cluster) {})
	synctest.Test(t, func(t *testing.T) {
		token := testutil.Must(testutil.Must(f.Cluster.LoadLoginIssuer()).IssueToken("alice", time.Hour, auth.Claims{}))
		for delay, isAccepted := range map[time.Duration]bool{startupTimeout / 2: true, 2 * startupTimeout: false} {
			logins := testutil.Must(loadLoginVerifier(t.Context(), f.Cluster, clusterclock.New(nil)))
			time.AfterFunc(delay, logins.recordAgreedTime)
			_, refusal := logins.verifyLogin(token)
			testutil.RequireEqual(t, "acceptance with the time after "+delay.String(), refusal == nil, isAccepted)
		}
	})
}
