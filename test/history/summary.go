package history

import "fmt"

// CountOutcomes counts the results of all attempts under keys such as
// "redeem ok". The items of an open or a redemption count one by one.
func (h *History) CountOutcomes() map[string]int {
	counts := map[string]int{}
	for _, o := range h.Operations {
		for _, attempt := range o.Attempts {
			for _, code := range attempt.listCodes() {
				counts[fmt.Sprintf("%s %v", o.Kind, code)]++
			}
		}
	}
	return counts
}
