package peer

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/payword"
)

func TestPayeeThatDeliversNothingGetsFewOffers(t *testing.T) {
	exclusions, account, start := make(exclusionList), payword.AccountID{1}, time.Now()
	offerCount := 0
	for now := start; now.Sub(start) < time.Hour; now = now.Add(time.Second) {
		if !exclusions.contains(account, now) {
			offerCount++
			exclusions.recordPairEnd(account, true, false, now)
		}
	}
	if offerCount != 8 {
		t.Errorf("the account received %d offers in an hour, expected 8", offerCount)
	}
	exclusions.recordPairEnd(account, true, true, start)
	if exclusions.contains(account, start.Add(avoidDuration)) {
		t.Errorf("the account is excluded %v after a pair that delivered, expected the duration to be reset", avoidDuration)
	}
}

func TestExclusionIsShortOnlyAfterTheFirstFailure(t *testing.T) {
	exclusions, account, now := make(exclusionList), payword.AccountID{1}, time.Now()
	for index, step := range []struct {
		isOrderly, isProven bool
		expected            time.Duration
	}{
		{false, false, 10 * time.Second},
		{false, false, 4 * time.Minute},
		{false, true, 2 * time.Minute},
		{true, false, 20 * time.Second},
		{false, true, 2 * time.Minute},
		{true, true, 20 * time.Second},
		{false, true, 10 * time.Second},
		{false, true, 2 * time.Minute},
	} {
		exclusions.recordPairEnd(account, step.isOrderly, step.isProven, now)
		if duration := exclusions[account].until.Sub(now); duration != step.expected {
			t.Errorf("pair %d excludes the account for %v, expected %v", index, duration, step.expected)
		}
	}
}

func TestBanOutlastsOtherExclusions(t *testing.T) {
	exclusions, banned, now := make(exclusionList), payword.AccountID{}, time.Now()
	exclusions.ban(banned, now)
	exclusions.recordPairEnd(banned, true, true, now)
	for index := range maxExclusions + 10 {
		exclusions.recordPairEnd(payword.AccountID{1, byte(index), byte(index >> 8)}, false, false, now)
	}
	if isBanned := exclusions.isBanned(banned, now.Add(time.Hour)); !isBanned || len(exclusions) != maxExclusions {
		t.Errorf("isBanned = %v with %d entries, expected true with %d", isBanned, len(exclusions), maxExclusions)
	}
}
