package ledger

import (
	"slices"
	"time"
)

// Loss is the start of a generation by a restore or an override. Nothing that
// survives says what was written between its two times.
type Loss struct {
	Shard      uint16 `json:"shard"`
	Generation uint16 `json:"generation"`
	// LostAfter is the time of the last entry that survived. ResumedAt is that of the first new one with
	// an op.ConfirmTime, and zero until then. Both are zero for a loss before the shard's history.
	LostAfter time.Time `json:"lost_after,omitzero"`
	ResumedAt time.Time `json:"resumed_at,omitzero"`
}

// addLosses lists the losses of reports, also those whose times no history has kept.
func (r *AuditResult) addLosses(reports []Report) {
	for _, report := range reports {
		r.Losses = append(r.Losses, report.Losses...)
		if report.Generation > 0 && !slices.ContainsFunc(report.Losses, func(loss Loss) bool { return loss.Generation == report.Generation }) {
			r.Losses = append(r.Losses, Loss{Shard: report.Shard, Generation: report.Generation})
		}
	}
}
