package ledger

import (
	"io"
	"iter"
	"maps"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// Snapshot is an immutable view of a shard. Its methods are safe for concurrent
// use with each other and with the shard, until Release.
type Snapshot struct {
	state
	release    func()
	omitsNames bool
}

// Snapshot captures the state by sharing its pages, which Apply then copies
// before it writes to them. The caller must call Release.
func (s *Shard) Snapshot() *Snapshot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.snapshotCount.Add(1)
	s.versions.current++
	s.versions.firstPrivate = s.versions.current

	snapshot := &Snapshot{state: s.state, release: sync.OnceFunc(func() { s.snapshotCount.Add(-1) })}
	snapshot.accounts = keyedTable[account]{table: s.accounts.clone()}
	snapshot.deposits, snapshot.claims = s.deposits.cloneRows(), s.claims.cloneRows()
	snapshot.extensions, snapshot.names, snapshot.sessions = s.extensions.clone(), s.names.clone(), s.sessions.clone()
	snapshot.billCredits, snapshot.sessionNames, snapshot.sessionIndex = s.billCredits.clone(), s.sessionNames.clone(), sessionIndex{}
	snapshot.funds, snapshot.lots, snapshot.expiries = keyedTable[funds]{table: s.funds.clone()}, keyedTable[lot]{table: s.lots.clone()}, expiryQueue{}
	snapshot.expiryAnchors = nil
	snapshot.assignments = s.assignments.clone()
	snapshot.correctionLists = keyedTable[correctionList]{table: s.correctionLists.clone()}
	snapshot.corrections, snapshot.writes.referenceTable = s.corrections.clone(), s.writes.cloneRows()
	snapshot.appliedWrites.referenceTable, snapshot.refusedWrites.referenceTable = s.appliedWrites.cloneRows(), s.refusedWrites.cloneRows()
	snapshot.topUpLists, snapshot.assumedAllowances = keyedTable[topUpList]{table: s.topUpLists.clone()}, keyedTable[int64]{table: s.assumedAllowances.clone()}
	snapshot.billingHistories, snapshot.billingRecords = keyedTable[billingHistory]{table: s.billingHistories.clone()}, s.billingRecords.clone()
	snapshot.timelines, snapshot.endedSessions.referenceTable = maps.Clone(s.timelines), s.endedSessions.cloneRows()
	snapshot.batches, snapshot.batchRows = keyedTable[depositBatch]{table: s.batches.clone()}, s.batchRows.clone()
	snapshot.counterparts = make([]counterpart, len(s.counterparts))
	for index := range s.counterparts {
		snapshot.counterparts[index] = s.counterparts[index].clone()
	}
	return snapshot
}

// Release ends the use of the snapshot, so that Apply stops copying pages. A
// second call has no effect.
func (s *Snapshot) Release() { s.release() }

// Position returns the position after the last entry that the state includes.
func (s *Snapshot) Position() Position { return s.getPosition() }

// Time returns the wall time of the last entry that the state includes.
func (s *Snapshot) Time() time.Time { return time.UnixMilli(s.wallMillis).UTC() }

// Hash returns a digest of the whole state. Replicas that applied the same
// entries have the same hash, whichever snapshots they restored on the way. From
// op.Version2, it does not cover the names.
func (s *Snapshot) Hash() uint64 {
	// A minimal buffer lets pages pass without a copy.
	writer := newSnapshotWriter(io.Discard, minBufferSize)
	s.write(writer, true)
	return writer.hasher.Sum64()
}

// Balances yields the balance of every account, in order of creation.
func (s *Snapshot) Balances() iter.Seq2[payword.AccountID, protocol.Balance] {
	return func(yield func(payword.AccountID, protocol.Balance) bool) {
		for index := range s.accounts.rowCount {
			row := s.accounts.readRow(index)
			if !yield(row.key, s.readBalance(&row.value)) {
				return
			}
		}
	}
}

// OpenChain is a chain whose value is in escrow.
type OpenChain struct {
	Chain  payword.ChainID `json:"chain"`
	Class  payword.Class   `json:"class"`
	Amount int64           `json:"amount"`
	// ReleaseIn estimates the time until the seal, if the payee does not close
	// the chain first. An outage of the payee's shard extends it.
	ReleaseIn time.Duration `json:"release_in_ns"`
}

// ReadEscrow returns the balance and the unsettled chains of payer. It scans the
// shard's accounts and chains.
func (s *Snapshot) ReadEscrow(payer payword.AccountID) (balance protocol.Balance, chains []OpenChain) {
	var payerIndex uint32
	for payerIndex < s.accounts.rowCount && s.accounts.readRow(payerIndex).key != payer {
		payerIndex++
	}
	if payerIndex < s.accounts.rowCount {
		balance = s.readBalance(&s.accounts.readRow(payerIndex).value)
	}
	chains = []OpenChain{}
	if balance.Escrow == 0 {
		return balance, chains
	}
	for payeeShard := range s.shardCount {
		for index := range s.counterparts[payeeShard].issued {
			issued := &s.counterparts[payeeShard].issued[index]
			for sequence, record := range issued.chains.listOpen(issued.sealed, issued.next) {
				if record.payerIndex == payerIndex {
					chains = append(chains, OpenChain{
						Chain: s.identifyIssued(payeeShard, issued, sequence), Class: record.class, Amount: record.value(),
						ReleaseIn: max(0, s.estimateSealTime(issued, sequence)-s.servingTime),
					})
				}
			}
		}
	}
	return balance, chains
}

func (s *state) estimateSealTime(issued *issuedChains, sequence uint64) time.Duration {
	for _, epoch := range issued.epochs {
		if sequence < epoch.end {
			return epoch.deadline
		}
	}
	return s.epochStart + s.policy.EpochDuration + s.epochSealDelay
}
