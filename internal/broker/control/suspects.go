package control

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/broker/settings"
	"github.com/novellastream/chunkpay/payword"
)

// listSuspectsMethod returns one more than admin.MaxSuspects, if it can, to show the truncation.
var listSuspectsMethod = defineControlMethod("ListSuspects", func(_ context.Context, c *Service, _ struct{}) []admin.Suspect {
	suspects := []admin.Suspect{} // JSON-RPC takes a null result for a failure.
	for _, suspect := range c.Tracker.ListSuspects() {
		suspects = append(suspects, admin.Suspect(suspect))
	}
	return selectTopSuspects(suspects, admin.MaxSuspects+1)
})

func selectTopSuspects(suspects []admin.Suspect, count int) []admin.Suspect {
	slices.SortFunc(suspects, func(a, b admin.Suspect) int { return cmp.Compare(b.Weight, a.Weight) })
	return suspects[:min(len(suspects), count)]
}

// suspectLister sums the suspects of all trackers.
type suspectLister struct {
	settings *settings.Store
	members  *memberDirectory
}

// ListSuspects implements adminserver.Backend.
func (l *suspectLister) ListSuspects(ctx context.Context) *admin.SuspectList {
	list, totals := &admin.SuspectList{MissingBrokers: []uint16{}}, map[payword.AccountID]admin.Suspect{}
	for _, answer := range listSuspectsMethod.callEach(ctx, l.members, l.settings.ListBrokers(), struct{}{}) {
		if answer.err != nil {
			list.MissingBrokers = append(list.MissingBrokers, answer.node.ID)
		}
		for _, suspect := range answer.result {
			total := totals[suspect.Account]
			suspect.Weight += total.Weight
			suspect.ServedCount += total.ServedCount
			suspect.UnusedCount += total.UnusedCount
			suspect.FailedCount += total.FailedCount
			suspect.ConnectionCount += total.ConnectionCount
			totals[suspect.Account] = suspect
		}
	}
	list.Suspects = selectTopSuspects(slices.AppendSeq([]admin.Suspect{}, maps.Values(totals)), admin.MaxSuspects)
	list.IsTruncated = len(totals) > admin.MaxSuspects
	return list
}
