package ledger

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"
)

// Loss is the start of a generation by a restore or an override. Nothing that
// survives says what was written between its two times.
type Loss struct {
	Shard      uint16 `json:"shard"`
	Generation uint16 `json:"generation"`
	// LostAfter is the time of the last entry that survived, and ResumedAt that of
	// the first new one. Both are zero for a loss before the shard's history.
	LostAfter time.Time `json:"lost_after,omitzero"`
	ResumedAt time.Time `json:"resumed_at,omitzero"`
}

// LossAmount is a lower bound in micro-credits, or UnknownAmount, which is null in JSON.
type LossAmount int64

// UnknownAmount is a LossAmount that may have any value.
const UnknownAmount LossAmount = -1

func (a LossAmount) String() string {
	switch a {
	case UnknownAmount:
		return "unknown"
	case 0:
		return "none"
	default:
		return fmt.Sprintf("at least %d micro-credits", int64(a))
	}
}

// MarshalJSON implements json.Marshaler.
func (a LossAmount) MarshalJSON() ([]byte, error) {
	if a == UnknownAmount {
		return []byte("null"), nil
	}
	return json.Marshal(int64(a))
}

// UnmarshalJSON implements json.Unmarshaler.
func (a *LossAmount) UnmarshalJSON(data []byte) error {
	*a = UnknownAmount
	return json.Unmarshal(data, (*int64)(a))
}

// addLosses replaces each 0 that only says that no record of a loss survived.
func (r *AuditResult) addLosses(reports []Report) {
	for _, report := range reports {
		r.Losses = append(r.Losses, report.Losses...)
		if report.Generation > 0 && !slices.ContainsFunc(report.Losses, func(loss Loss) bool { return loss.Generation == report.Generation }) {
			r.Losses = append(r.Losses, Loss{Shard: report.Shard, Generation: report.Generation})
		}
		if report.MayHaveLostEntries && r.UnfundedCredit == 0 {
			r.UnfundedCredit = UnknownAmount
		}
	}
	if len(r.Losses) > 0 && r.LostCredit == 0 {
		r.LostCredit = UnknownAmount
	}
}
