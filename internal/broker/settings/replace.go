package settings

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/protocol"
)

// KeyCheck returns the reason to refuse the keys or the brokers of next, or nil.
type KeyCheck func(ctx context.Context, current, next *admin.Settings) *protocol.Error

// Replace stores request as the revision after request.Revision. A new RolloutPercent supersedes the order that getOrder returns.
func (s *Store) Replace(ctx context.Context, request admin.SettingsRequest, getOrder func() auth.RolloutOrder, checkKeys KeyCheck) (*admin.Settings, *protocol.Error) {
	stored, failure := s.storeChange(ctx, request, getOrder, checkKeys)
	if failure != nil {
		return nil, failure
	}
	if stored.PendingRevision <= request.Revision {
		return stored.CloneSettings(), nil
	}
	copied, failure := s.copyToAllShards(ctx)
	if failure != nil {
		return nil, protocol.Errorf(protocol.CodeUnknown,
			"revision %d is stored, and each shard uses it once it reaches shard %d, but not all have confirmed it: %s", stored.Revision, ShardID, failure.Message)
	}
	completed := copied.storedSettings
	completed.PendingRevision = 0
	_, _ = s.storeSettings(ctx, copied, &completed) // After a failure, maintainRecord does the same.
	return &completed.Settings, nil
}

// storeChange returns the settings of ShardID once they include the change.
func (s *Store) storeChange(ctx context.Context, request admin.SettingsRequest, getOrder func() auth.RolloutOrder, checkKeys KeyCheck) (*Active, *protocol.Error) {
	settings := request.Settings
	settings.Revision++
	for {
		current, failure := s.Read(ctx)
		if failure != nil {
			return nil, failure
		}
		if slices.Contains(current.ChangeIDs, request.ChangeID) {
			return current, nil // An earlier attempt has made this change, and others may have followed it.
		}
		if slices.Contains(current.RefusedChangeIDs, request.ChangeID) {
			return nil, protocol.Errorf(protocol.CodeConflict, "another attempt of this call was refused; a new call needs a new %s", admin.HeaderCallID)
		}
		settings.Windows = settings.FillFrom(current.Windows)
		settings.LeaderZones = selectLeaderZones(request.LeaderZones, current.LeaderZones)
		settings.DepositLimit = cmp.Or(request.DepositLimit, current.DepositLimit)
		settings.DailyLimit = cmp.Or(request.DailyLimit, current.DailyLimit)
		settings.RolloutSetAtMillis = max(settings.RolloutSetAtMillis, current.RolloutSetAtMillis)
		if bytes.Equal(encodeSettings(current.Settings), encodeSettings(settings)) {
			return current, nil // An earlier attempt has made this change.
		}
		next, failure := s.buildNextSettings(current, &settings, getOrder())
		if failure == nil {
			failure = next.recordBrokerChange(&current.storedSettings, request.RemovedBrokerIDs)
		}
		if failure == nil && !request.Force {
			failure = current.checkRetirement(&settings, s.Clock.Now())
		}
		if failure == nil && !request.Force {
			failure = s.checkChainsSealed(ctx, &current.storedSettings, &settings)
		}
		if failure == nil {
			failure = checkKeys(ctx, &current.Settings, &settings)
		}
		if failure == nil {
			next.ChangeIDs, next.RefusedChangeIDs = appendChangeID(current.ChangeIDs, request.ChangeID), current.RefusedChangeIDs
		} else if failure.Reason.Retryable() || request.ChangeID == "" || request.Revision < current.Revision {
			return nil, failure
		} else {
			// A concurrent attempt could find the request valid, before the caller has stored this refusal.
			next = new(storedSettings)
			_ = next.decode(current.record) // Activate has decoded it.
			next.RefusedChangeIDs = appendChangeID(next.RefusedChangeIDs, request.ChangeID)
		}
		// A conflict here may be with another attempt, or with maintainRecord.
		if stored, storeFailure := s.storeSettings(ctx, current, next); storeFailure == nil || storeFailure.Reason != protocol.CodeConflict {
			return stored, cmp.Or(storeFailure, failure)
		}
	}
}

// selectLeaderZones returns the list to store, which is nil if it is empty. A client of release 0.5 sends none.
func selectLeaderZones(requested, current []string) []string {
	switch {
	case requested == nil:
		return current
	case len(requested) == 0:
		return nil
	}
	return requested
}

// appendChangeID returns the last maxChangeIDCount of ids and id, which may be empty.
func appendChangeID(ids []string, id string) []string {
	if id == "" {
		return ids
	}
	return slices.Concat(ids[max(0, len(ids)-maxChangeIDCount+1):], []string{id})
}

// buildNextSettings returns the record that changes current to settings, or the reason to refuse that.
func (s *Store) buildNextSettings(current *Active, settings *admin.Settings, order auth.RolloutOrder) (*storedSettings, *protocol.Error) {
	if err := s.checkSettings(settings); err != nil {
		return nil, protocol.Errorf(protocol.CodeInvalidArgument, "%v", err)
	}
	if settings.Revision != current.Revision+1 {
		return nil, protocol.Errorf(protocol.CodeConflict, "settings are at revision %d, not %d", current.Revision, settings.Revision-1)
	}
	// A broker of release 0.5 would take leadership back, and drop the zones at its next change of the record.
	if len(settings.LeaderZones) > 0 && !current.HasCopies {
		return nil, protocol.Errorf(protocol.CodeConflict, "leader_zones can be set only once every broker is upgraded")
	}
	if (settings.DepositLimit != nil || settings.DailyLimit != nil) && !current.HasCopies {
		return nil, protocol.Errorf(protocol.CodeConflict, "deposit_limit and daily_limit can be set only once every broker is upgraded")
	}
	if limit := s.Clock.Now().Add(admin.MaxRolloutTimeLead).UnixMilli(); settings.RolloutSetAtMillis > max(limit, current.RolloutSetAtMillis+1) {
		return nil, protocol.Errorf(protocol.CodeInvalidArgument, "rollout_set_at_ms is %d, expected at most %d", settings.RolloutSetAtMillis, limit)
	}
	if settings.RolloutPercent != current.RolloutPercent && settings.RolloutSetAtMillis == current.RolloutSetAtMillis {
		settings.RolloutSetAtMillis = max(s.Clock.Now().UnixMilli(), current.RolloutSetAtMillis+1, order.IssuedAtMillis, current.Order.IssuedAtMillis)
	}
	next := &storedSettings{Settings: *settings, SealTimes: current.computeSealTimes(s.Clock.Now())}
	next.Windows, next.SealDeadlines = admin.Windows{}, current.retainSealDeadlines(settings)
	next.AwaitsKeyCheck = current.AwaitsKeyCheck && settings.KeyID == current.KeyID
	if settings.RolloutSetAtMillis == current.RolloutSetAtMillis {
		next.Order = current.Order
		next.adoptOrder(order)
	}
	now, isTimeAgreed := s.Clock.Read()
	if settings.Windows != current.Windows && (!current.HasWindows || !isTimeAgreed) {
		return nil, protocol.Errorf(protocol.CodeUnavailable, "the windows can change only once every broker is upgraded and their clocks agree")
	}
	if current.HasWindows {
		next.Windows, next.Transition = current.Windows, current.Transition
		next.changeWindows(settings.Windows, now)
	}
	next.HasCopies, next.PendingRevision = current.HasCopies, current.PendingRevision
	if needsAllShards(current, settings) {
		next.markPending()
	}
	return next, nil
}

// needsAllShards reports whether the change from current to next is acknowledged only once every shard has it.
// The rollout, the addresses and the published keys must stay changeable while a shard is down, and no shard uses them.
func needsAllShards(current *Active, next *admin.Settings) bool {
	limits, _ := next.GetIssuanceLimits()
	currentLimits, _ := current.GetIssuanceLimits()
	if buildTariff(next) != buildTariff(&current.Settings) || next.Windows != current.Windows || limits != currentLimits {
		return true
	}
	// An operator who repeats an interrupted command sends the settings that are already stored.
	repeated := current.Settings
	repeated.Revision = next.Revision
	return current.PendingRevision != 0 && bytes.Equal(encodeSettings(repeated), encodeSettings(next))
}

// markPending makes the acknowledgement of s.Revision wait for every shard.
func (s *storedSettings) markPending() {
	if s.HasCopies {
		s.PendingRevision = s.Revision
	}
}
