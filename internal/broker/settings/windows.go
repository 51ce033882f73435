package settings

import (
	"cmp"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/ledger"
)

// windowTransition follows a change of the spend window. An uploader may still
// use the old window or already use the new one on an old chain. So viewers are
// told the shortest window, and the ledger waits for the longest, until EndsAt.
type windowTransition struct {
	ShortestSeconds uint32    `json:"shortest_s"`
	LongestSeconds  uint32    `json:"longest_s"`
	EndsAt          time.Time `json:"ends_at"`
}

// changeWindows sets the windows of s to next, with the transition that keeps accepted tokens redeemable.
func (s *storedSettings) changeWindows(next admin.Windows, now time.Time) {
	if next.SpendWindowSeconds != s.SpendWindowSeconds {
		shortest, longest := s.getSpendWindowRange()
		endsAt := now.Add(convertSeconds(longest) + convertSeconds(s.RedemptionWindowSeconds))
		if endsAt.Before(s.Transition.EndsAt) {
			endsAt = s.Transition.EndsAt
		}
		s.Transition = windowTransition{min(shortest, next.SpendWindowSeconds), max(longest, next.SpendWindowSeconds), endsAt.UTC()}
	}
	s.Windows = next
}

func (s *storedSettings) getSpendWindowRange() (shortestSeconds, longestSeconds uint32) {
	return cmp.Or(s.Transition.ShortestSeconds, s.SpendWindowSeconds), cmp.Or(s.Transition.LongestSeconds, s.SpendWindowSeconds)
}

func (s *storedSettings) buildPolicy() ledger.Policy {
	_, longest := s.getSpendWindowRange()
	policy := ledger.DefaultPolicy()
	policy.SpendWindow, policy.RedemptionWindow = convertSeconds(longest), convertSeconds(s.RedemptionWindowSeconds)
	policy.EpochDuration = convertSeconds(s.EpochLengthSeconds)
	return policy
}

func convertSeconds(seconds uint32) time.Duration { return time.Duration(seconds) * time.Second }

// SelectPolicy returns the policy that shard should have.
func (s *Store) SelectPolicy(shard *shardstate.Shard) ledger.Policy {
	if settings := s.getShardSettings(shard); settings != nil && settings.HasWindows {
		return settings.policy
	}
	return s.selectInitialPolicy(shard.Ledger)
}

// selectInitialPolicy applies until the settings have windows. Only a shard without accounts takes those of the configuration file.
func (s *Store) selectInitialPolicy(state *ledger.Shard) ledger.Policy {
	if state.Status().AccountCount == 0 {
		return (&storedSettings{Settings: admin.Settings{Windows: s.readFileWindows()}}).buildPolicy()
	}
	return state.Policy()
}

func (s *Store) readFileWindows() admin.Windows {
	payments := &s.Cluster.Payments
	return admin.NewWindows(payments.SpendWindow, payments.RedemptionWindow, payments.EpochLength)
}

// adoptFileWindows gives settings without windows those of the configuration
// file, as a change from the ones that the settings shard has applied.
func (s *Store) adoptFileWindows(settings *storedSettings) {
	policy := s.selectInitialPolicy(s.Shards[ShardID].Ledger)
	settings.Windows = admin.NewWindows(policy.SpendWindow, policy.RedemptionWindow, policy.EpochDuration)
	settings.changeWindows(s.readFileWindows(), s.Clock.Now())
}

// maintainWindows gives next windows if it has none, and ends a transition that is due and that every shard has.
func (s *Store) maintainWindows(next *storedSettings, hasWindows bool, now time.Time) {
	switch {
	case !hasWindows:
		next.Transition = windowTransition{}
		s.adoptFileWindows(next)
	case next.Transition != windowTransition{} && next.PendingRevision == 0 && now.After(next.Transition.EndsAt):
		next.Transition = windowTransition{}
	}
}
