package history

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"
)

// The rules that CheckRegisters applies.
const (
	RulePrice  Rule = "the price of each shard is linearizable"
	RuleFreeze Rule = "a freeze is linearizable in the ledger, reaches every connection, and is not undone there"
	RuleLogin  Rule = "a login expires by the time of most brokers"
)

// neverReturned is the Return of a write whose outcome is unknown. It may take effect at any later time, or never.
const neverReturned = time.Duration(math.MaxInt64)

// Access is a read or a write of a register.
type Access struct {
	IsWrite      bool
	Value        uint32
	Call, Return time.Duration
}

// Register is a value that clients read and write. Its first access writes the initial value.
type Register struct {
	Rule     Rule
	Accesses []Access
}

// RegisterHistory is the result of RunRegisters. It is safe for concurrent use until the run ends.
type RegisterHistory struct {
	mutex     sync.Mutex
	Registers map[string]*Register
	// Violations has those that need no search for an order.
	Violations []Violation
	// Counts has the number of outcomes of each kind.
	Counts map[string]int
}

func newRegisterHistory() *RegisterHistory {
	return &RegisterHistory{Registers: map[string]*Register{}, Counts: map[string]int{}}
}

func (h *RegisterHistory) recordAccess(rule Rule, name string, access Access) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.Registers[name] == nil {
		h.Registers[name] = &Register{Rule: rule}
	}
	h.Registers[name].Accesses = append(h.Registers[name].Accesses, access)
}

func (h *RegisterHistory) countOutcome(kind string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.Counts[kind]++
}

func (h *RegisterHistory) reportViolation(rule Rule, format string, arguments ...any) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.Violations = append(h.Violations, *newViolation(rule, format, arguments...))
}

// CheckRegisters returns the violations in history.
func CheckRegisters(history *RegisterHistory) []Violation {
	violations := slices.Clone(history.Violations)
	for _, name := range slices.Sorted(maps.Keys(history.Registers)) {
		register := history.Registers[name]
		if err := checkRegister(register.Accesses); err != nil {
			violations = append(violations, *newViolation(register.Rule, "%s: %v", name, err))
		}
	}
	return violations
}

var registerModel = porcupine.Model{
	Init: func() any { return uint32(math.MaxUint32) },
	Step: func(state, input, _ any) (bool, any) {
		access := input.(Access)
		return access.IsWrite || access.Value == state.(uint32), access.Value
	},
}

// checkRegister returns an error unless accesses are linearizable.
func checkRegister(accesses []Access) error {
	readValues := map[uint32]bool{}
	for _, access := range accesses {
		readValues[access.Value] = readValues[access.Value] || !access.IsWrite
	}
	// An unknown write that nobody has read explains nothing, and would double the search.
	accesses = slices.DeleteFunc(slices.Clone(accesses), func(access Access) bool { return access.Return == neverReturned && !readValues[access.Value] })
	operations := make([]porcupine.Operation, len(accesses))
	for index, access := range accesses {
		operations[index] = porcupine.Operation{Input: access, Call: int64(access.Call), Return: int64(access.Return)}
	}
	result, info := porcupine.CheckOperationsVerbose(registerModel, operations, searchTimeout)
	switch result {
	case porcupine.Ok:
		return nil
	case porcupine.Illegal:
		return fmt.Errorf("no order explains %+v", findFirstUnordered(accesses, info.PartialLinearizations()[0]))
	default:
		return fmt.Errorf("no order of %d accesses was found within %v", len(accesses), searchTimeout)
	}
}

// findFirstUnordered returns the access that returns first, of those whose index is not in the longest of orders.
func findFirstUnordered(accesses []Access, orders [][]int) Access {
	isOrdered := make([]bool, len(accesses))
	if len(orders) > 0 {
		for _, index := range slices.MaxFunc(orders, func(a, b []int) int { return len(a) - len(b) }) {
			isOrdered[index] = true
		}
	}
	first := Access{Return: neverReturned}
	for index, access := range accesses {
		if !isOrdered[index] && access.Return < first.Return {
			first = access
		}
	}
	return first
}
