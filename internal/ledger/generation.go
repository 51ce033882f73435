package ledger

import (
	"slices"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/protocol"
)

// Disks that serve after a rollback would issue the chain numbers of the lost history again, and so would an override
// in the logs of release 0.5.0. From op.Version4 on, both therefore number their chains from the time of an entry. The
// lost chains then have lower numbers, unless a clock was set back or they outnumber chainNumbersPerSecond.
// See journal/bugs/K8-two-overrides-one-generation.md.
const (
	// chainNumberOriginSeconds is 2026-01-01, in Unix time.
	chainNumberOriginSeconds = 1_767_225_600
	// chainNumbersPerSecond applies to each pair of shards. It makes a first number the start of a block.
	chainNumbersPerSecond = sequencesPerBlock
	// maxFirstChainNumber is reached in 2051. It leaves a quarter of the numbers to a generation whose clock is far ahead.
	maxFirstChainNumber = (maxChainNumber + 1) / 4 * 3
	// outboxOffsetsPerChainNumber is far more than the settlement items that one chain causes.
	outboxOffsetsPerChainNumber = 1 << 16
)

// computeFirstChainNumber returns that of the generation which the current entry starts. It is at least that of the current
// generation, because a shard that has not yet heard of the new one refuses lower numbers.
func (s *Shard) computeFirstChainNumber() uint64 {
	return max(s.computeEntryChainNumber(), s.counterparts[s.id].findFirstNumber(s.generation))
}

// computeEntryChainNumber returns the chain number of the current entry's time.
func (s *Shard) computeEntryChainNumber() uint64 {
	seconds := min(max(s.entry.wallMillis/1000-chainNumberOriginSeconds, 0), maxFirstChainNumber/chainNumbersPerSecond)
	return uint64(seconds) * chainNumbersPerSecond
}

func init() { registerHandler((*Shard).advanceChainNumbers) }

// advanceChainNumbers leaves the skipped numbers as chains without a record, which the next seal covers.
func (s *Shard) advanceChainNumbers(*op.SkipChainNumbers, *Result) protocol.Code {
	if s.version >= op.Version5 && s.hasChainsInEpoch() {
		s.endEpochs()
	}
	for index := range s.counterparts {
		issued := s.counterparts[index].currentIssued()
		next := max(issued.next, issued.next&^maxChainNumber|s.computeEntryChainNumber())
		// An epoch without chains stays empty, or its seal would delay the retirement of a key.
		if issued.ended == issued.next {
			issued.ended = next
		}
		issued.next = next
	}
	return protocol.CodeOK
}

// skipChainNumbers makes the current generation, which must not have issued a chain, begin at firstNumber.
func (s *Shard) skipChainNumbers(firstNumber uint64) {
	for payeeShard := range s.shardCount {
		counterpart := &s.counterparts[payeeShard]
		issued := counterpart.currentIssued()
		issued.next += firstNumber
		issued.sealed = issued.next
		issued.ended = issued.next
		// A shard that has heard of an earlier override with this generation would skip the items below its cursor.
		counterpart.outboxOffset = max(counterpart.outboxOffset, firstNumber*outboxOffsetsPerChainNumber)
		s.sendItem(payeeShard, settlementItem{kind: itemFirstNumber, generation: s.generation, sequence: firstNumber})
	}
}

// repeatGenerations tells payeeShard again which chains of each generation exist, after it has lost state.
func (s *Shard) repeatGenerations(payeeShard uint16) {
	if s.version < op.Version4 {
		return
	}
	issued := s.counterparts[payeeShard].issued
	for index := 1; index < len(issued); index++ {
		previous, generation := &issued[index-1], issued[index].generation
		s.sendItem(payeeShard, settlementItem{kind: itemSuperseded, generation: previous.generation, sequence: previous.next, value: uint32(generation)})
		if firstNumber := s.counterparts[s.id].findFirstNumber(generation); firstNumber > 0 {
			s.sendItem(payeeShard, settlementItem{kind: itemFirstNumber, generation: generation, sequence: firstNumber})
		}
	}
}

// findFirstNumber returns the receivedChains.firstNumber of generation, or 0.
func (p *counterpart) findFirstNumber(generation uint16) uint64 {
	if index := slices.IndexFunc(p.received, func(received receivedChains) bool { return received.generation == generation }); index >= 0 {
		return p.received[index].firstNumber
	}
	return 0
}

// isLost reports whether the counterpart has lost the escrow of a chain that it issued.
func (p *counterpart) isLost(generation uint16, sequence uint64) bool {
	var announcedGeneration uint16
	for index := range p.received {
		received := &p.received[index]
		if generation < received.successor &&
			(generation > received.generation || generation == received.generation && sequence >= received.survivorCount) {
			return true
		}
		announcedGeneration = max(announcedGeneration, received.successor)
	}
	// A generation that is not announced yet has no lower numbers than the last one that is.
	return announcedGeneration > 0 && sequence&maxChainNumber < p.findFirstNumber(min(generation, announcedGeneration))
}

func (s *state) transcodeFirstNumbers(c *codec.Codec) {
	for _, counterpart := range s.counterparts {
		for index := range counterpart.received {
			c.Uint64(&counterpart.received[index].firstNumber)
		}
	}
}
