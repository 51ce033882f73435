package ledger

import (
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/protocol"
)

func init() {
	registerHandler((*Shard).advanceServingTime)
	registerHandler((*Shard).startGeneration)
}

func (s *Shard) advanceServingTime(tick *op.Tick, _ *Result) protocol.Code {
	if tick.Elapsed < 0 {
		return protocol.CodeInvalidArgument
	}
	previousTime := s.servingTime
	s.servingTime += min(tick.Elapsed, MaxTick)
	if s.version >= op.Version5 {
		s.dropExpiredIndexes(previousTime)
	}
	for payerShard := range s.shardCount {
		for index := range s.counterparts[payerShard].received {
			s.sealDueEpochs(payerShard, &s.counterparts[payerShard].received[index])
		}
	}
	s.dropSealedSurvivors()
	if s.servingTime-s.epochStart >= s.policy.EpochDuration {
		s.endEpochs()
	}
	return protocol.CodeOK
}

func (s *state) hasChainsInEpoch() bool {
	return slices.ContainsFunc(s.counterparts, func(counterpart counterpart) bool {
		return counterpart.currentIssued().next > counterpart.currentIssued().ended
	})
}

// endEpochs ends the current epoch of the chains to every shard.
func (s *Shard) endEpochs() {
	for payeeShard := range s.shardCount {
		if issued := s.counterparts[payeeShard].currentIssued(); issued.next > issued.ended {
			chainCount := issued.next - issued.ended
			issued.ended = issued.next
			issued.epochs = append(issued.epochs, epoch{end: issued.ended, deadline: s.servingTime + s.epochSealDelay})
			s.announceEpochEnd(payeeShard, issued)
			s.announceChainCount(payeeShard, issued, chainCount)
		}
	}
	s.epochStart, s.epochSealDelay = s.servingTime, s.policy.sealDelay()
}

func (s *Shard) announceEpochEnd(payeeShard uint16, issued *issuedChains) {
	delaySeconds := uint32((s.epochSealDelay + time.Second - 1) / time.Second)
	s.sendItem(payeeShard, settlementItem{kind: itemEnded, generation: issued.generation, sequence: issued.ended, value: delaySeconds})
}

// repeatEpochEnds announces all unsealed epochs to payeeShard again, after
// either shard has lost state and with it an itemEnded or its itemSealed.
func (s *Shard) repeatEpochEnds(payeeShard uint16) {
	for index := range s.counterparts[payeeShard].issued {
		if issued := &s.counterparts[payeeShard].issued[index]; issued.ended > issued.sealed {
			s.announceEpochEnd(payeeShard, issued)
		}
	}
}

// sealDueEpochs closes, at their high-water marks, the chains of the epochs
// whose deadline has passed.
func (s *Shard) sealDueEpochs(payerShard uint16, received *receivedChains) {
	// The wait starts with the first tick after the announcement, because that
	// tick covers time from before it.
	for index := len(received.epochs) - 1; index >= 0 && received.epochs[index].deadline < 0; index-- {
		received.epochs[index].deadline = s.servingTime - received.epochs[index].deadline
	}
	for len(received.epochs) > 0 && received.epochs[0].deadline <= s.servingTime {
		end := max(received.epochs[0].end, received.sealed)
		received.epochs = slices.Delete(received.epochs, 0, 1)
		for sequence, mark := range received.marks.listOpen(received.sealed, end) {
			s.sendItem(payerShard, settlementItem{kind: itemClosed, generation: received.generation, sequence: sequence, value: uint32(mark)})
		}
		received.sealed = end
		received.marks.dropBefore(end)
		s.sendItem(payerShard, settlementItem{kind: itemSealed, generation: received.generation, sequence: end})
	}
	if s.version >= op.Version4 {
		s.closeOvertakingEpoch(payerShard, received)
	}
}

// maxOvertakingChainsPerTick bounds the time for which closeOvertakingEpoch delays the shard.
const maxOvertakingChainsPerTick = 1 << 14

// maxUnusedRun is the longest run of sequences without a block that closeOvertakingEpoch closes.
const maxUnusedRun = 4 * maxOvertakingChainsPerTick

// closeOvertakingEpoch closes chains of the first epoch that is due behind one with longer windows. A seal
// covers all earlier chains, so these are closed one by one, and their range gets closedDeadline.
func (s *Shard) closeOvertakingEpoch(payerShard uint16, received *receivedChains) {
	index := slices.IndexFunc(received.epochs, func(next epoch) bool { return next.deadline != closedDeadline && next.deadline <= s.servingTime })
	if index < 1 {
		return
	}
	start := received.sealed
	for _, earlier := range received.epochs[:index] {
		start = max(start, earlier.end)
	}
	chainCount := uint64(received.epochs[index].chainCount)
	if chainCount > 0 {
		start = max(start, received.epochs[index].end-chainCount)
	}
	end := start
	for count := 0; end < received.epochs[index].end && count < maxOvertakingChainsPerTick; count, end = count+1, end+1 {
		// Without a chainCount, a long run without a redemption is taken for skipped numbers. The check precedes the creation
		// of each block. Only both ends of the run are closed, and any real chain between them waits for the seal.
		if chainCount == 0 && count > 0 && end%sequencesPerBlock == 0 {
			if used := min(received.marks.findUsedFrom(end), received.epochs[index].end); used > end+maxUnusedRun {
				end = used - sequencesPerBlock
			}
		}
		if mark, block := received.marks.editChain(&s.versions, end); mark != nil {
			item := settlementItem{kind: itemClosed, generation: received.generation, sequence: end, value: uint32(*mark)}
			received.marks.closeChain(mark, block)
			s.sendItem(payerShard, item)
		}
	}
	if end >= received.epochs[index].end {
		received.epochs = slices.Delete(received.epochs, index, index+1)
	}
	if received.epochs[index-1].deadline == closedDeadline {
		received.epochs[index-1].end = end
	} else {
		received.epochs = slices.Insert(received.epochs, index, epoch{end: end, deadline: closedDeadline})
	}
}

// isClosedByItsWindow reports whether closeOvertakingEpoch has passed sequence, which is not sealed.
func (r *receivedChains) isClosedByItsWindow(sequence uint64) bool {
	index := slices.IndexFunc(r.epochs, func(next epoch) bool { return sequence < next.end })
	return index >= 0 && r.epochs[index].deadline == closedDeadline
}

// refundSealedChains refunds in full the open chains below end.
func (s *Shard) refundSealedChains(payeeShard uint16, issued *issuedChains, end uint64) {
	if end <= issued.sealed {
		return
	}
	for sequence, record := range issued.chains.listOpen(issued.sealed, end) {
		s.settleChain(payeeShard, issued, sequence, record, 0)
	}
	issued.sealed = end
	issued.ended = max(issued.ended, end)
	issued.chains.dropBefore(end)
	issued.epochs = slices.DeleteFunc(issued.epochs, func(epoch epoch) bool { return epoch.end <= end })
}

func (s *Shard) startGeneration(start *op.StartGeneration, result *Result) protocol.Code {
	if start.Generation < s.generation {
		return protocol.CodeConflict
	}
	result.Duplicate = start.Generation == s.generation
	if result.Duplicate {
		return protocol.CodeOK
	}
	for payeeShard := range s.shardCount {
		s.repeatEpochEnds(payeeShard)
	}
	s.endEpochs()
	for payeeShard := range s.shardCount {
		counterpart := &s.counterparts[payeeShard]
		s.sendItem(payeeShard, settlementItem{
			kind: itemSuperseded, generation: s.generation, sequence: counterpart.currentIssued().next, value: uint32(start.Generation),
		})
		counterpart.startIssuing(start.Generation)
	}
	for index := range s.sessionNames.rowCount {
		s.recordEndedSession(index)
	}
	s.mayHaveLostEntries = s.mayHaveLostEntries || !start.IsConsistent
	firstNumber := s.computeFirstChainNumber()
	s.generation = start.Generation
	s.sessions = table[session]{}
	s.sessionCursor = 0
	if s.version >= op.Version4 && !start.IsConsistent {
		s.skipChainNumbers(firstNumber)
	}
	s.sessionNames = table[uint64]{}
	s.assignments = table[assignmentRow]{}
	s.assignmentCursor = 0
	s.rebuildSessionIndex()
	return protocol.CodeOK
}
