package settings

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/protocol"
)

// propagationTime covers the entries that were built with the previous key before their shard had the change.
const propagationTime = 3 * refreshInterval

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

// needsSealDeadline reports whether key has signed chains, and no longer does. Release 0.3 stored no SealTimes.
func (s *storedSettings) needsSealDeadline(key protocol.PublicKey) bool {
	_, hasSigned := s.SealTimes[key.ID]
	return key.ID < s.KeyID || hasSigned && key.ID != s.KeyID
}

// retainSealDeadlines returns those that hold under next. A longer window also delays the seal of the current epoch.
func (s *storedSettings) retainSealDeadlines(next *admin.Settings) map[uint16][]int64 {
	deadlines := maps.Clone(s.SealDeadlines)
	maps.DeleteFunc(deadlines, func(id uint16, _ []int64) bool {
		return id == next.KeyID || !next.HasKey(id) || next.Windows != s.Windows
	})
	return deadlines
}

// recordSealDeadlines adds the missing ones to next, whose signing key and PendingRevision are unchanged since activatedAt.
func (s *Store) recordSealDeadlines(ctx context.Context, next *storedSettings, activatedAt time.Time) {
	keys := slices.DeleteFunc(slices.Clone(next.PublicKeys), func(key protocol.PublicKey) bool {
		return next.SealDeadlines[key.ID] != nil || !next.needsSealDeadline(key)
	})
	if len(keys) == 0 || next.PendingRevision != 0 || time.Since(activatedAt) < propagationTime {
		return
	}
	sealRanges, failure := s.ReadSealRange(ctx)
	if failure != nil {
		return // The next call repeats it.
	}
	deadlines := map[uint16][]int64{}
	maps.Copy(deadlines, next.SealDeadlines)
	for _, key := range keys {
		for _, sealRange := range sealRanges {
			deadlines[key.ID] = append(deadlines[key.ID], int64((sealRange.Latest+time.Second-1)/time.Second))
		}
	}
	next.SealDeadlines = deadlines
}

// checkChainsSealed refuses next if it removes a key whose chains the shards may not have sealed. Unlike
// the clock of checkRetirement, their serving time stands still during an outage.
func (s *Store) checkChainsSealed(ctx context.Context, current *storedSettings, next *admin.Settings) *protocol.Error {
	for _, key := range current.PublicKeys {
		if next.HasKey(key.ID) || !current.needsSealDeadline(key) {
			continue
		}
		sealRanges, failure := s.ReadSealRange(ctx)
		if failure != nil {
			return failure
		}
		deadlines := current.SealDeadlines[key.ID]
		for shard, sealRange := range sealRanges {
			if sealRange.Earliest != ledger.NoUnsealedChain && (shard >= len(deadlines) || sealRange.Earliest <= time.Duration(deadlines[shard])*time.Second) {
				return protocol.Errorf(protocol.CodeInvalidArgument,
					"key %d can have redeemable chains, because not all chains from before its replacement are sealed; retire it later, or with force if it has leaked", key.ID)
			}
		}
	}
	return nil
}
