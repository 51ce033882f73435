package settings

import (
	"maps"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/protocol"
)

// computeSealTimes returns the SealTimes of the record that replaces s at now. Every change
// advances the signing key's time, because a chain keeps the windows with which it was opened.
func (s *storedSettings) computeSealTimes(now time.Time) map[uint16]time.Time {
	policy := s.buildPolicy()
	sealTimes := map[uint16]time.Time{s.KeyID: now.Add(policy.EpochDuration + policy.SpendWindow + policy.RedemptionWindow).UTC()}
	for id, sealTime := range s.SealTimes {
		if sealTime.After(sealTimes[id]) {
			sealTimes[id] = sealTime
		}
	}
	maps.DeleteFunc(sealTimes, func(id uint16, _ time.Time) bool { return !s.HasKey(id) })
	return sealTimes
}

// checkRetirement refuses next if it removes a key that may have unsealed chains at now.
func (s *storedSettings) checkRetirement(next *admin.Settings, now time.Time) *protocol.Error {
	for id, sealTime := range s.computeSealTimes(now) {
		if !next.HasKey(id) && now.Before(sealTime) {
			return protocol.Errorf(protocol.CodeInvalidArgument, "key %d can have redeemable chains until %s; retire it after that, or with force if it has leaked",
				id, sealTime.Format(time.RFC3339))
		}
	}
	return nil
}
