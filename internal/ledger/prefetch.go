package ledger

import (
	"math"

	"github.com/novellastream/chunkpay/internal/base/sys/prefetch"
	"github.com/novellastream/chunkpay/internal/ledger/op"
)

// An operation needs several dependent loads that miss the cache: an index slot
// or a session, then the account; a chain block, then the chain. The functions
// here request each level for several operations at once, so that the misses
// overlap, and one window ahead of the next level, so that they also overlap with
// the execution of a window. They change no state. See journal/decisions/ledger-tables.md.

const (
	// prefetchWindow is the number of operations or items that are requested together.
	// Some processors drop the requests beyond about 24 cache lines.
	prefetchWindow = 4
	// prefetchLevelCount is the length of the longest run of dependent loads.
	prefetchLevelCount = 3
	// maxPrefetchedClaims bounds the claims of one window that are requested.
	maxPrefetchedClaims = 128
	// prefetchedTailLength is the number of elements that are requested at the end of a list.
	prefetchedTailLength = 8
	// prefetchedChainLead is the number of escrow records in a cache line, rounded up.
	prefetchedChainLead = 6
)

// prefetchDirectory requests the numbers of the most recent blocks.
func (t *chainTable[Value]) prefetchDirectory() {
	prefetch.Slice(t.blocks[max(len(t.blocks)-prefetchedTailLength, 0):])
}

// chainLocation is a sequence whose block is known, or has a nil block.
type chainLocation[Value comparable] struct {
	block  *chainBlock[Value]
	offset uint64
}

func (t *chainTable[Value]) locateChain(sequence uint64) chainLocation[Value] {
	position, found := t.findRecentBlock(sequence / sequencesPerBlock)
	if !found {
		position, found = t.findBlock(sequence / sequencesPerBlock)
		if !found {
			return chainLocation[Value]{}
		}
	}
	return chainLocation[Value]{t.blocks[position].block, sequence % sequencesPerBlock}
}

func (t *chainTable[Value]) prefetchBlock(list *prefetch.List, sequence uint64) chainLocation[Value] {
	location := t.locateChain(sequence)
	if location.block != nil {
		prefetch.Add(list, &location.block.ranks[0])
		prefetch.Add(list, &location.block.present[location.offset/64])
	}
	return location
}

// prefetchChain returns the value at l, or nil.
func (l chainLocation[Value]) prefetchChain(list *prefetch.List) *Value {
	if l.block != nil {
		if index := l.block.findValue(l.offset); index >= 0 {
			prefetch.Add(list, &l.block.values[index])
			return &l.block.values[index]
		}
	}
	return nil
}

func (t *keyedTable[Value]) prefetchSlot(list *prefetch.List, key *[16]byte) (hash uint32) {
	hash = hashKey(key)
	if t.index.segmentCount > 0 {
		segment, position := t.index.locateHash(hash)
		prefetch.Add(list, &segment[position])
	}
	return hash
}

// prefetchMatch requests the first row whose key has hash, and returns its index, or math.MaxUint32.
func (t *keyedTable[Value]) prefetchMatch(list *prefetch.List, hash uint32) uint32 {
	if t.index.segmentCount == 0 {
		return math.MaxUint32
	}
	for segment, position := t.index.locateHash(hash); position < len(segment) && segment[position] != 0; position++ {
		if uint32(segment[position]>>32) == hash {
			index := uint32(segment[position]) - 1
			t.prefetchRow(list, index)
			return index
		}
	}
	return math.MaxUint32
}

func (t *table[Row]) prefetchRow(list *prefetch.List, index uint32) {
	if index < t.rowCount {
		prefetch.Add(list, t.readRow(index))
	}
}

// prefetchSession requests the part of a session that an open of one chain uses, which is less than a cache line.
func (s *Shard) prefetchSession(list *prefetch.List, index uint32) {
	if index < s.sessions.rowCount {
		row := s.sessions.readRow(index)
		prefetch.Add(list, &row.accountIndex)
		prefetch.Add(list, &row.outcomes[0])
	}
}

// prefetchCounterparts requests the ends of the chain tables and outboxes of all counterparts,
// if an entry with operationCount operations is likely to touch most of them. Each
// loop loads only what the one before it has requested.
func (s *Shard) prefetchCounterparts(operationCount int) {
	if operationCount < len(s.counterparts) {
		return
	}
	prefetch.Slice(s.counterparts)
	for index := range s.counterparts {
		counterpart := &s.counterparts[index]
		prefetch.Value(counterpart.currentIssued())
		prefetch.Slice(counterpart.received)
		prefetch.Slice(counterpart.outbox[len(counterpart.outbox):min(len(counterpart.outbox)+prefetchedTailLength, cap(counterpart.outbox))])
	}
	for index := range s.counterparts {
		counterpart := &s.counterparts[index]
		counterpart.currentIssued().chains.prefetchDirectory()
		if len(counterpart.received) > 0 {
			counterpart.received[len(counterpart.received)-1].marks.prefetchDirectory()
		}
	}
	list := &s.prefetchList
	for index := range s.counterparts {
		issued := s.counterparts[index].currentIssued()
		issued.chains.prefetchBlock(list, issued.next)
	}
	list.Flush()
}

// selectWindow returns window number of elements, which is empty if it is out of range.
func selectWindow[Element any](elements []Element, number int) []Element {
	if number < 0 || number*prefetchWindow >= len(elements) {
		return nil
	}
	return elements[number*prefetchWindow : min((number+1)*prefetchWindow, len(elements))]
}

// windowState is what one level of requests for a window leaves for the next.
type windowState struct {
	hashes [prefetchWindow]uint32
	marks  []chainLocation[uint16]
	// sessionOwners lists the accounts whose sessions are found through the session index.
	sessionOwners []uint32
	// settledChains and settledRecords are the chains that the window settles.
	settledChains  []chainLocation[escrowRecord]
	settledRecords []*escrowRecord
}

// windowRing holds the states of the windows whose requests are in progress.
type windowRing [prefetchLevelCount + 1]windowState

func (r *windowRing) getState(number int) *windowState { return &r[uint(number)%uint(len(r))] }

// prefetchOperations makes the requests for the windows after number, which must
// count up from -prefetchLevelCount.
func (s *Shard) prefetchOperations(operations []op.Operation, number int) {
	ring := &s.operationWindows
	if window := ring.getState(number + 1); selectWindow(operations, number+1) != nil {
		s.prefetchPayers(window)
		for _, accountIndex := range window.sessionOwners {
			// An account without a session gives an index beyond the tables.
			row := s.sessionIndex.readHead(accountIndex) - 1
			s.prefetchSession(&s.prefetchList, row)
			s.sessionNames.prefetchRow(&s.prefetchList, row)
		}
	}
	if selected := selectWindow(operations, number+2); selected != nil {
		s.prefetchRows(selected, ring.getState(number+2))
	}
	s.prefetchIndexes(selectWindow(operations, number+3), ring.getState(number+3))
	s.prefetchList.Flush()
}

// prefetchIndexes requests what locates the rows of operations: sessions, index slots and chain blocks.
func (s *Shard) prefetchIndexes(operations []op.Operation, window *windowState) {
	list := &s.prefetchList
	window.hashes = [prefetchWindow]uint32{}
	window.marks = window.marks[:0]
	window.settledChains = window.settledChains[:0]
	for index, operation := range operations {
		switch o := operation.(type) {
		case *op.Open:
			if !o.Session.IsClientSession() {
				s.prefetchSession(list, uint32(o.Session.Number))
				continue
			}
		case *op.ClaimReference:
			s.claims.current.prefetchSlot(list, (*[16]byte)(&o.Reference))
			continue
		case *op.Redeem:
			for claimIndex := range min(len(o.Claims), maxPrefetchedClaims-len(window.marks)) {
				claim := &o.Claims[claimIndex]
				if claim.PayerShard >= s.shardCount {
					continue
				}
				counterpart := &s.counterparts[claim.PayerShard]
				if received := counterpart.received; len(received) > 0 {
					window.marks = append(window.marks, received[len(received)-1].marks.prefetchBlock(list, claim.Sequence))
				}
				if claim.PayerShard == s.id && claim.Final {
					window.settledChains = append(window.settledChains, counterpart.currentIssued().chains.prefetchBlock(list, claim.Sequence))
				}
			}
		case op.Referenced:
			reference := o.GetReference()
			s.deposits.current.prefetchSlot(list, (*[16]byte)(&reference))
		}
		if key := operation.RoutingKey(); key != nil {
			window.hashes[index] = s.accounts.prefetchSlot(list, (*[16]byte)(key))
		}
	}
}

// prefetchRows follows prefetchIndexes.
func (s *Shard) prefetchRows(operations []op.Operation, window *windowState) {
	list := &s.prefetchList
	window.sessionOwners = window.sessionOwners[:0]
	for index, operation := range operations {
		accountIndex := uint32(math.MaxUint32)
		if window.hashes[index] != 0 {
			accountIndex = s.accounts.prefetchMatch(list, window.hashes[index])
		}
		open, isOpen := operation.(*op.Open)
		if !isOpen {
			continue
		}
		if accountIndex < s.sessionIndex.heads.Len() {
			prefetch.Add(list, s.sessionIndex.heads.At(accountIndex))
			window.sessionOwners = append(window.sessionOwners, accountIndex)
		} else if row := uint32(open.Session.Number); window.hashes[index] == 0 && row < s.sessions.rowCount {
			s.accounts.prefetchRow(list, s.sessions.readRow(row).accountIndex)
		}
		if len(open.Chains) > 0 && open.Chains[0].PayeeShard < s.shardCount {
			issued := s.counterparts[open.Chains[0].PayeeShard].currentIssued()
			issued.chains.locateChain(issued.next + prefetchedChainLead).prefetchChain(list)
		}
	}
	for _, mark := range window.marks {
		mark.prefetchChain(list)
	}
	s.prefetchSettledRecords(window)
}

func (s *Shard) prefetchSettledRecords(window *windowState) {
	window.settledRecords = window.settledRecords[:0]
	for _, location := range window.settledChains {
		if record := location.prefetchChain(&s.prefetchList); record != nil {
			window.settledRecords = append(window.settledRecords, record)
		}
	}
}

// prefetchPayers follows prefetchSettledRecords. A record may have moved since, which wastes a request.
func (s *Shard) prefetchPayers(window *windowState) {
	for _, record := range window.settledRecords {
		s.accounts.prefetchRow(&s.prefetchList, record.payerIndex)
	}
}

// prefetchItems is prefetchOperations for the settlement items from source.
func (s *Shard) prefetchItems(source uint16, items []settlementItem, number int) {
	ring, chains := &s.itemWindows, &s.counterparts[source].currentIssued().chains
	if number+1 >= 0 {
		s.prefetchPayers(ring.getState(number + 1))
	}
	if number+2 >= 0 {
		s.prefetchSettledRecords(ring.getState(number + 2))
	}
	window := ring.getState(number + 3)
	window.settledChains = window.settledChains[:0]
	for _, item := range selectWindow(items, number+3) {
		window.settledChains = append(window.settledChains, chains.prefetchBlock(&s.prefetchList, item.sequence))
	}
	s.prefetchList.Flush()
}
