package ledger

import (
	"encoding/binary"
	"math"
	"slices"
)

// A top-up pays for a level, and credits only what the allowance lacks of it. If an earlier deposit is then charged
// back in full, the viewer ends below a level that it has paid for. At op.Version3, the top-up therefore assumes the
// part of that deposit that it counted towards its level, as if the chargeback had come first. See
// journal/decisions/chargebacks-and-corrections.md.

// topUpCount covers the monthly top-ups of the default Policy.DisputeWindow.
const topUpCount = 4

// topUpList is keyed by account ID, and has the latest top-up last. An account gets it with its
// first top-up after a disputable deposit. Unused elements have fingerprint 0.
type topUpList [topUpCount]topUp

// topUp divides the allowance that a top-up found. The amounts saturate at four times the default Policy.DisputeLimit.
type topUp struct {
	fingerprint uint32
	// carried is the part within the top-up's level, and excess the part above it.
	carried, excess uint32
}

func computeTopUpFingerprint(reference Reference) uint32 {
	return max(binary.LittleEndian.Uint32(reference[:]), 1)
}

func saturateUint32(amount int64) uint32 { return uint32(min(amount, math.MaxUint32)) }

// buildAssumedKey returns the key of a top-up in state.assumedAllowances.
func buildAssumedKey(row *accountRow, fingerprint uint32) *[16]byte {
	key := row.key
	binary.LittleEndian.PutUint32(key[12:], fingerprint)
	return &key
}

// recordTopUp lists a top-up to level that found allowance. Without any, it still ends what earlier deposits left.
func (c chargebacks) recordTopUp(row *accountRow, reference Reference, level, allowance int64) {
	list := c.topUpLists.ensureValue(&c.versions, &row.key)
	copy(list[:], list[1:])
	list[topUpCount-1] = topUp{computeTopUpFingerprint(reference), saturateUint32(min(allowance, level)), saturateUint32(max(0, allowance-level))}
}

// readAssumedAllowance returns what the top-up with reference has assumed of charged-back deposits.
func (s *state) readAssumedAllowance(row *accountRow, reference Reference) int64 {
	if index, found := s.assumedAllowances.findRow(buildAssumedKey(row, computeTopUpFingerprint(reference))); found {
		return s.assumedAllowances.readRow(index).value
	}
	return 0
}

// deductLaterTopUps returns the part of amount, from the chargeback of the top-up with reference, that no later top-up assumes.
// At most unusedLimit of that part was left after the last of them.
func (c chargebacks) deductLaterTopUps(row *accountRow, reference Reference, amount int64) (rest, unusedLimit int64) {
	listIndex, found := c.topUpLists.findRow(&row.key)
	if !found {
		return amount, amount
	}
	list := c.topUpLists.editRow(&c.versions, listIndex).value[:]
	// A deposit that is not listed precedes all that are.
	ownIndex := slices.IndexFunc(list, func(listed topUp) bool { return listed.fingerprint == computeTopUpFingerprint(reference) })
	if ownIndex >= 0 {
		own := &list[ownIndex]
		own.carried, own.excess = 0, saturateUint32(int64(own.carried)+int64(own.excess))
	}
	// unused is the most of the deposit that the next top-up can have found.
	unused := saturateUint32(amount)
	for index := ownIndex + 1; index < len(list); index++ {
		later := &list[index]
		if later.fingerprint == 0 {
			continue
		}
		excess := min(unused, later.excess)
		assumed := min(unused-excess, later.carried)
		later.carried, later.excess, unused = later.carried-assumed, later.excess-excess, excess
		amount -= int64(assumed)
		if assumed > 0 {
			*c.assumedAllowances.ensureValue(&c.versions, buildAssumedKey(row, later.fingerprint)) += int64(assumed)
		}
	}
	return amount, int64(unused)
}

// mayLackLaterTopUps reports whether the list may have dropped top-ups that followed the one with reference.
func (s *state) mayLackLaterTopUps(row *accountRow, reference Reference) bool {
	index, found := s.topUpLists.findRow(&row.key)
	return found && !slices.ContainsFunc(s.topUpLists.readRow(index).value[:], func(listed topUp) bool {
		return listed.fingerprint == 0 || listed.fingerprint == computeTopUpFingerprint(reference)
	})
}
