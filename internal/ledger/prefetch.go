package ledger

import (
	"math"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/sys/prefetch"
)

// An operation needs several dependent loads that miss the cache: an index slot
// or a session, then the account; a chain block, then the chain. The functions
// here request each level for several operations at once, so that the misses
// overlap. They change no state. See journal/ledger-tables.md.

const (
	// prefetchWindow is the number of operations or items that are requested together.
	prefetchWindow = 32
	// maxPrefetchedClaims bounds the claims of one window that are requested.
	maxPrefetchedClaims = 4 * prefetchWindow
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
		if position, found = t.findBlock(sequence / sequencesPerBlock); !found {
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
	if len(t.slots) > 0 {
		prefetch.Add(list, &t.slots[computeHomeSlot(hash, len(t.slots))])
	}
	return hash
}

// prefetchMatch requests the first row whose key has hash, and returns its index, or math.MaxUint32.
func (t *keyedTable[Value]) prefetchMatch(list *prefetch.List, hash uint32) uint32 {
	for position := computeHomeSlot(hash, len(t.slots)); position < len(t.slots) && t.slots[position] != 0; position++ {
		if uint32(t.slots[position]>>32) == hash {
			index := uint32(t.slots[position]) - 1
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

func (s *Shard) prefetchOperations(operations []op.Operation) {
	list := &s.prefetchList
	var hashes [prefetchWindow]uint32
	marks := make([]chainLocation[uint16], 0, maxPrefetchedClaims)
	// localItems lists the final claims whose payers are on this shard, and so are settled at once.
	localItems := make([]settlementItem, 0, prefetchWindow)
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
			for claimIndex := range min(len(o.Claims), cap(marks)-len(marks)) {
				claim := &o.Claims[claimIndex]
				if claim.PayerShard == s.id && claim.Final && len(localItems) < cap(localItems) {
					localItems = append(localItems, settlementItem{sequence: claim.Sequence})
				}
				if claim.PayerShard < s.shardCount {
					if received := s.counterparts[claim.PayerShard].received; len(received) > 0 {
						marks = append(marks, received[len(received)-1].marks.prefetchBlock(list, claim.Sequence))
					}
				}
			}
		case op.Referenced:
			reference := o.GetReference()
			s.deposits.current.prefetchSlot(list, (*[16]byte)(&reference))
		}
		if key := operation.RoutingKey(); key != nil {
			hashes[index] = s.accounts.prefetchSlot(list, (*[16]byte)(key))
		}
	}
	list.Flush()
	if len(localItems) > 0 {
		s.prefetchItems(s.id, localItems)
	}
	// sessionOwners lists the accounts whose sessions are found through the session index.
	sessionOwners := make([]uint32, 0, prefetchWindow)
	for index, operation := range operations {
		accountIndex := uint32(math.MaxUint32)
		if hashes[index] != 0 {
			accountIndex = s.accounts.prefetchMatch(list, hashes[index])
		}
		open, isOpen := operation.(*op.Open)
		if !isOpen {
			continue
		}
		if uint64(accountIndex) < uint64(len(s.sessionIndex.heads)) {
			prefetch.Add(list, &s.sessionIndex.heads[accountIndex])
			sessionOwners = append(sessionOwners, accountIndex)
		} else if row := uint32(open.Session.Number); hashes[index] == 0 && row < s.sessions.rowCount {
			s.accounts.prefetchRow(list, s.sessions.readRow(row).accountIndex)
		}
		if len(open.Chains) > 0 && open.Chains[0].PayeeShard < s.shardCount {
			issued := s.counterparts[open.Chains[0].PayeeShard].currentIssued()
			issued.chains.locateChain(issued.next + prefetchedChainLead).prefetchChain(list)
		}
	}
	for _, mark := range marks {
		mark.prefetchChain(list)
	}
	list.Flush()
	for _, accountIndex := range sessionOwners {
		s.prefetchSession(list, s.sessionIndex.heads[accountIndex]-1)
		s.sessionNames.prefetchRow(list, s.sessionIndex.heads[accountIndex]-1)
	}
	list.Flush()
}

// prefetchItems requests the chains that items from source close, and their payers.
func (s *Shard) prefetchItems(source uint16, items []settlementItem) {
	list := &s.prefetchList
	var locations [prefetchWindow]chainLocation[escrowRecord]
	var records [prefetchWindow]*escrowRecord
	chains := &s.counterparts[source].currentIssued().chains
	for index := range items {
		locations[index] = chains.prefetchBlock(list, items[index].sequence)
	}
	list.Flush()
	for index := range items {
		records[index] = locations[index].prefetchChain(list)
	}
	list.Flush()
	for _, record := range records[:len(items)] {
		if record != nil {
			s.accounts.prefetchRow(list, record.payerIndex)
		}
	}
	list.Flush()
}
