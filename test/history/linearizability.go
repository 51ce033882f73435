package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// searchTimeout limits the search for the linearization of one account.
const searchTimeout = time.Minute

func (c *checker) checkLinearizability() {
	for account := range c.Accounts {
		steps := c.buildSteps(account)
		// readings holds the steps that return a balance, by ascending Earned.
		readings := slices.DeleteFunc(slices.Clone(steps), func(s step) bool { return s.balance == nil })
		slices.SortFunc(readings, func(a, b step) int {
			return cmp.Or(cmp.Compare(a.balance.Earned, b.balance.Earned), cmp.Compare(a.start, b.start))
		})
		violation := findReversal(readings)
		if violation == nil {
			violation = findLinearization(steps, readings)
		}
		if violation != nil {
			c.violations = append(c.violations, *violation)
		}
	}
}

// findReversal reports a reply with a lower Earned than a reply that preceded
// its request. The search would fail too, but cannot name both.
func findReversal(readings []step) *Violation {
	var latest *step
	for index := range readings {
		reading := &readings[index]
		if latest != nil && reading.end < latest.start {
			return newViolation(RuleBalance, "earned was %d in %v, and later %d in %v",
				reading.balance.Earned, reading.operation, latest.balance.Earned, latest.operation)
		}
		if latest == nil || reading.start > latest.start {
			latest = reading
		}
	}
	return nil
}

// searchState is an account after some order of steps.
type searchState struct {
	accountState
	stepCount, readingCount int
}

// advance applies current. Earned never decreases, so an order that has passed
// the value of a reading without it is rejected at once, not when it returns.
func (s *searchState) advance(current *step, readings []step) *Violation {
	violation := current.apply(&s.accountState)
	s.stepCount++
	if current.balance != nil {
		s.readingCount++
	}
	lowerCount, _ := slices.BinarySearchFunc(readings, s.earned, func(reading step, earned int64) int {
		return cmp.Compare(reading.balance.Earned, earned)
	})
	if current.balance != nil {
		lowerCount++
	}
	if violation == nil && s.readingCount < lowerCount {
		return newViolation(RuleBalance, "it raises earned to %d before a reply with a lower value is explained", s.earned)
	}
	return violation
}

// findLinearization returns nil if some order of steps is valid. Otherwise it
// describes the step that blocked the longest valid order.
func findLinearization(steps, readings []step) *Violation {
	var blocked struct {
		step      *step
		stepCount int
		violation *Violation
	}
	model := porcupine.Model{
		Init:  func() any { return searchState{} },
		Equal: func(a, b any) bool { return a.(searchState).equals(b.(searchState).accountState) },
		Step: func(state, input, _ any) (bool, any) {
			next, current := state.(searchState), input.(*step)
			violation := next.advance(current, readings)
			if violation != nil && (next.stepCount > blocked.stepCount || (next.stepCount == blocked.stepCount && current.end < blocked.step.end)) {
				blocked.step, blocked.stepCount, blocked.violation = current, next.stepCount, violation
			}
			return violation == nil, next
		},
	}
	operations := make([]porcupine.Operation, len(steps))
	for index := range steps {
		operations[index] = porcupine.Operation{Input: &steps[index], Call: int64(steps[index].start), Return: int64(steps[index].end)}
	}
	switch porcupine.CheckOperationsTimeout(model, operations, searchTimeout) {
	case porcupine.Ok:
		return nil
	case porcupine.Illegal:
		return newViolation(blocked.violation.Rule, "no order explains %v: %s", blocked.step.operation, blocked.violation.Detail)
	default:
		return newViolation(RuleBalance, "no order of %d steps was found within %v", len(steps), searchTimeout)
	}
}
