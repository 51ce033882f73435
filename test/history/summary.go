package history

import (
	"fmt"
	"strings"
)

// CountOutcomes counts the results of all attempts under keys such as
// "redeem ok". The items of an open or a redemption count one by one.
func (h *History) CountOutcomes() map[string]int {
	counts := map[string]int{}
	for _, o := range h.Operations {
		for _, attempt := range o.Attempts {
			for _, code := range attempt.listCodes() {
				counts[fmt.Sprintf("%s %v", o.describeKind(&attempt), code)]++
			}
		}
	}
	return counts
}

// describeKind distinguishes the ways in which a kind of operation is sent.
func (o *Operation) describeKind(attempt *Attempt) Kind {
	switch {
	case o.Quote != nil:
		return "purchase"
	case o.Permission != nil:
		return "cancellation"
	case strings.HasSuffix(attempt.Endpoint, joinSuffix):
		return "join"
	case o.IsShort && strings.HasSuffix(attempt.Endpoint, socketSuffix):
		return "short-redeem"
	case o.IsPacked && strings.HasSuffix(attempt.Endpoint, socketSuffix):
		return "packed-redeem"
	case o.IsReleased:
		return "released-open"
	case o.Kind == KindOpen && o.Open.Session.IsClientSession():
		return "named-open"
	default:
		return o.Kind
	}
}
