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
