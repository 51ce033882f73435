package gateway

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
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
	// The issuer dates a token by time.Now, which in a bubble is in the past and can be advanced.
	var expiredToken string
	realTime := time.Now()
	synctest.Test(t, func(*testing.T) {
		time.Sleep(time.Until(realTime.Add(-2 * time.Hour)))
		expiredToken = issueToken(time.Hour)
	})
	for name, testCase := range map[string]struct {
		localOffset, brokerOffset time.Duration
		isConfirmed, isBehind     bool
	}{
		"gateway steps ahead":  {wrong, 0, true, false},
		"gateway steps back":   {-wrong, 0, true, false},
		"brokers step ahead":   {0, wrong, true, false},
		"brokers step back":    {0, -wrong, true, false},
		"gateway starts ahead": {wrong, 0, false, false},
		"brokers start ahead":  {0, wrong, false, false},
		// Only a recent token tells these from the previous two.
		"gateway starts behind": {-wrong, 0, false, true},
		"brokers start behind":  {0, -wrong, false, true},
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
			var violation error
			if isAccepted(expiredToken) {
				violation = errors.New("before the first recent token, one that expired an hour ago is accepted")
			}
			testutil.RequireEqual(t, "valid token", isAccepted(issueToken(time.Hour)), true)
			testutil.RequireEqual(t, "expired token", isAccepted(expiredToken), false)
			testutil.RequireEqual(t, "valid token after that", isAccepted(issueToken(time.Hour)), true)
			if testCase.isBehind {
				testutil.ExpectBug(t, "K204", violation)
			} else {
				testutil.RequireNoError(t, violation)
			}
		})
	}
}

func TestTokenFromTheFutureMovesTheLoginTimeOnlyWithinLimits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const wrong = 5 * time.Hour
		clock := &loginClock{Clock: clusterclock.New(nil)}
		requireOffset := func(name string, expected time.Duration) {
			testutil.RequireEqual(t, name, time.Until(clock.readExpiryTime()), expected)
		}
		clock.recordIssueTime(time.Now().Add(wrong))
		requireOffset("offset while the clocks agree", 0)
		clock.RecordOffsets([]time.Duration{wrong, wrong}, 2, 3)
		clock.recordIssueTime(time.Now().Add(2 * wrong))
		requireOffset("offset after a token beyond both clocks", 0)
		clock.recordIssueTime(time.Now().Add(wrong))
		clock.recordIssueTime(time.Now().Add(wrong / 2))
		requireOffset("offset after a token with the brokers' time, and an older one", wrong)
		clock.recordReference()
		time.Sleep(issueTimeMemory)
		requireOffset("offset without a further one", 0)
	})
}

func TestTokenFromAnIssuerThatIsAheadTooExpiresNoValidLogin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock := &loginClock{Clock: clusterclock.New(func() time.Time { return time.Now().Add(time.Hour) })}
		clock.RecordOffsets([]time.Duration{-time.Hour, -time.Hour}, 2, 3)
		testutil.RequireEqual(t, "offset before that token", time.Until(clock.readExpiryTime()), 0)
		clock.recordIssueTime(time.Now().Add(10 * time.Minute))
		var violation error
		if offset := time.Until(clock.readExpiryTime()); offset > 0 {
			violation = fmt.Errorf("logins expire %v early", offset)
		}
		testutil.ExpectBug(t, "K204", violation)
	})
}
