package gateway

import (
	"errors"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/gateway/gatewaytest"
	"github.com/novellastream/chunkpay/internal/rpc/clusterclock"
)

func TestNoWrongClockRefusesAValidLogin(t *testing.T) {
	const wrong = 5 * time.Hour
	f := gatewaytest.NewFixture(t, func(*config.Cluster) {})
	issueToken := func(lifetime time.Duration) string {
		return testutil.Must(testutil.Must(f.Cluster.LoadLoginIssuer()).IssueToken("alice", lifetime, auth.Claims{}))
	}
	for name, testCase := range map[string]struct {
		localOffset, brokerOffset   time.Duration
		isConfirmed, acceptsExpired bool
	}{
		"gateway steps ahead":  {wrong, 0, true, false},
		"gateway steps back":   {-wrong, 0, true, false},
		"brokers step ahead":   {0, wrong, true, false},
		"brokers step back":    {0, -wrong, true, false},
		"gateway starts ahead": {wrong, 0, false, false},
		"brokers start ahead":  {0, wrong, false, false},
		// Nothing tells this from the previous case.
		"gateway starts behind": {-wrong, 0, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			var offset time.Duration
			clock := &loginClock{Clock: clusterclock.New(func() time.Time { return time.Now().Add(offset) })}
			if testCase.isConfirmed {
				clock.recordReference()
			}
			offset = testCase.localOffset
			difference := testCase.brokerOffset - offset
			clock.RecordOffsets([]time.Duration{difference, difference}, 2, 3)
			logins := testutil.Must(loadLoginVerifier(t.Context(), f.Cluster, clock))
			isAccepted := func(token string) bool {
				_, refusal := logins.verifyLogin(token)
				return refusal == nil
			}
			testutil.RequireEqual(t, "valid token", isAccepted(issueToken(time.Hour)), true)
			var violation error
			if isAccepted(issueToken(-time.Hour)) {
				violation = errors.New("a token that expired an hour ago is accepted")
			}
			if testCase.acceptsExpired {
				testutil.ExpectBug(t, "K204", violation)
			} else {
				testutil.RequireNoError(t, violation)
			}
		})
	}
}
