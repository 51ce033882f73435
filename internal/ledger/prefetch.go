package ledger

// An operation needs two dependent loads that miss the cache: an index slot or a
// session row, then the account row. The functions here issue those loads for
// several operations at once, so that the misses overlap. They change no state;
// the loaded values go to prefetchSum only to keep the compiler from dropping
// the loads. See journal/ledger-tables.md.

// prefetchWindow is the number of operations whose rows are loaded together.
const prefetchWindow = 32

func (s *Shard) prefetchOperations(operations []operation) {
	slots := s.accounts.slots
	if len(slots) == 0 {
		return
	}
	var hashes, accountIndexes [prefetchWindow]uint32
	for index := range operations {
		if op := &operations[index]; op.kind != kindOpen {
			hashes[index] = hashKey((*[16]byte)(&op.account))
		}
	}
	for index := range operations {
		op := &operations[index]
		if op.kind != kindOpen {
			position := findHomeSlot(hashes[index], len(slots))
			slot, nextSlot := slots[position], slots[(position+1)&(len(slots)-1)]
			if uint32(nextSlot>>32) == hashes[index] {
				slot = nextSlot
			}
			accountIndexes[index] = uint32(slot) - 1
		} else if row := uint32(op.session.Number); row < s.sessions.rowCount {
			session := s.sessions.readRow(row)
			accountIndexes[index] = session.accountIndex
			s.prefetchSum += uint64(session.outcomes[len(session.outcomes)/2])
		}
	}
	s.prefetchAccounts(accountIndexes[:len(operations)])
}

// prefetchItems loads the payers of the chains that items from source close.
func (s *Shard) prefetchItems(source uint16, items []settlementItem) {
	var accountIndexes [prefetchWindow]uint32
	chains := &s.peers[source].currentIssued().chains
	for index := range items {
		if position, found := chains.findBlock(items[index].sequence / sequencesPerBlock); found {
			block := chains.blocks[position]
			if valueIndex := block.findValue(items[index].sequence % sequencesPerBlock); valueIndex >= 0 {
				accountIndexes[index] = block.values[valueIndex].payerIndex
			}
		}
	}
	s.prefetchAccounts(accountIndexes[:len(items)])
}

func (s *Shard) prefetchAccounts(indexes []uint32) {
	var sum uint64
	for _, index := range indexes {
		if index < s.accounts.rowCount {
			row := s.accounts.readRow(index)
			sum += uint64(row.key[0]) + uint64(row.value.flags)
		}
	}
	s.prefetchSum += sum
}
