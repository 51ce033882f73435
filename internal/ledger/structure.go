package ledger

import (
	"errors"
	"fmt"
	"math"
	"slices"
)

// checkStructure verifies the references between tables, on which Apply relies.
// Amounts are the subject of [Audit].
func (s *state) checkStructure() error {
	if len(s.counterparts) != int(s.shardCount) || slices.ContainsFunc(s.counterparts, func(counterpart counterpart) bool { return len(counterpart.issued) == 0 }) {
		return fmt.Errorf("%d counterparts do not describe %d shards", len(s.counterparts), s.shardCount)
	}
	for index := range s.accounts.rowCount {
		account := &s.accounts.readRow(index).value
		if account.extensionNumber > s.extensions.rowCount || account.flags&flagInDebt != 0 && account.extensionNumber == 0 {
			return fmt.Errorf("account %d has the invalid extension %d", index, account.extensionNumber)
		}
	}
	for index := range s.extensions.rowCount {
		extension := s.extensions.readRow(index)
		if uint64(extension.nameIndex)+countFragments(extension.nameLength) > uint64(s.names.rowCount) {
			return fmt.Errorf("extension %d has a name beyond %d fragments", index, s.names.rowCount)
		}
		if extension.bill.creditNumber > s.billCredits.rowCount {
			return fmt.Errorf("extension %d has the invalid bill credit %d", index, extension.bill.creditNumber)
		}
	}
	for index := range s.billCredits.rowCount {
		if row := s.billCredits.readRow(index); row.extensionIndex >= s.extensions.rowCount {
			return fmt.Errorf("bill credit %d refers to extension %d of %d", index, row.extensionIndex, s.extensions.rowCount)
		}
	}
	for index := range s.assignments.rowCount {
		if row := s.assignments.readRow(index); row.sessionIndex >= s.sessions.rowCount || int(row.chainCount) > len(row.Payees) {
			return fmt.Errorf("assignment %d has %d chains, and refers to session %d of %d", index, row.chainCount, row.sessionIndex, s.sessions.rowCount)
		}
	}
	var requiredCount uint64
	require := func(accountIndex uint32) { requiredCount = max(requiredCount, uint64(accountIndex)+1) }
	for index := range s.sessions.rowCount {
		require(s.sessions.readRow(index).accountIndex)
	}
	if int(s.evictedSpillCount) > len(s.spills) {
		return fmt.Errorf("%d of %d spills are evicted", s.evictedSpillCount, len(s.spills))
	}
	for row := range s.deposits.listRows() {
		require(row.value.accountIndex)
	}
	for counterpartIndex := range s.counterparts {
		for _, issued := range s.counterparts[counterpartIndex].issued {
			for _, record := range issued.chains.listOpen(0, math.MaxUint64) {
				require(record.payerIndex)
			}
		}
	}
	if requiredCount > uint64(s.accounts.rowCount) {
		return fmt.Errorf("a row refers to account %d of %d", requiredCount-1, s.accounts.rowCount)
	}
	return errors.Join(s.checkFundsStructure(), s.checkCorrectionStructure(), s.checkBillingHistoryStructure(), s.checkTimelineStructure(),
		s.checkBatchStructure(), s.policy.Validate())
}

// checkFundsStructure verifies the references of funds and lots, and that the lists end.
func (s *state) checkFundsStructure() error {
	for index := range s.lots.rowCount {
		if lot := &s.lots.readRow(index).value; lot.accountIndex >= s.accounts.rowCount || int(lot.operatorIndex) >= len(s.operators) {
			return fmt.Errorf("lot %d refers to account %d and operator %d", index, lot.accountIndex, lot.operatorIndex)
		}
	}
	var linkedCount uint32
	for index := range s.funds.rowCount {
		funds := &s.funds.readRow(index).value
		if funds.accountIndex >= s.accounts.rowCount {
			return fmt.Errorf("funds %d refer to account %d of %d", index, funds.accountIndex, s.accounts.rowCount)
		}
		for number := funds.firstLot; number != 0; number = s.lots.readRow(number - 1).value.next {
			linkedCount++
			if max(number, linkedCount) > s.lots.rowCount {
				return fmt.Errorf("funds %d have an invalid list of lots", index)
			}
		}
	}
	return nil
}
