package client

import (
	"slices"

	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// ReportOutcome adds the result of an offer to one of the tracker's candidates to the next
// frame. It never forces one. The tracker ranks uploaders on these results.
func (c *Client) ReportOutcome(uploader payword.AccountID, result protocol.PairResult) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	outcomes := slices.DeleteFunc(c.swarm.outcomes, func(earlier protocol.Outcome) bool { return earlier.Uploader == uploader })
	if len(outcomes) == protocol.MaxOutcomes {
		outcomes = slices.Delete(outcomes, 0, 1)
	}
	c.swarm.outcomes = append(outcomes, protocol.Outcome{Uploader: uploader, Result: result})
}

func (s *swarm) appendOutcomes(frame []byte) []byte {
	if len(s.outcomes) > 0 {
		frame, s.outcomes = protocol.AppendMessage(frame, 0, &protocol.Outcomes{Outcomes: s.outcomes}), nil
	}
	return frame
}
