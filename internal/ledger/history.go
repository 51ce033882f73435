package ledger

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
)

// Position identifies a shard's state by the entries that led to it. The zero
// value is the position of a new shard.
type Position struct {
	Generation uint16 `json:"generation"`
	EntryCount uint64 `json:"entry_count"`
	// Hash chains all entries, so it tells apart histories that forked.
	Hash uint64 `json:"hash,string"`
}

// Transcode implements the binary encoding.
func (p *Position) Transcode(c *codec.Codec) {
	c.Fields(18).Uint16(&p.Generation).Uint64(&p.EntryCount).Uint64(&p.Hash).End()
}

// ReadEntryTime returns the wall time of entry, in Unix milliseconds.
func ReadEntryTime(entry []byte) (int64, error) {
	var header entryHeader
	c := codec.NewDecoder(StripTexts(entry))
	header.transcode(&c)
	return header.wallMillis, c.Err()
}

// HashEntry returns the Position.Hash after entry, given the one before it.
func HashEntry(previousHash uint64, entry []byte) uint64 { return xxh3.HashSeed(entry, previousHash) }

func (s *state) getPosition() Position {
	return Position{Generation: s.generation, EntryCount: s.entryCount, Hash: s.historyHash}
}

// Position returns the position after the last applied entry.
func (s *Shard) Position() Position {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.getPosition()
}

// ClampTime returns now, or the time of the last applied entry if that is later.
func (s *Shard) ClampTime(now time.Time) time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now.UnixMilli() < s.wallMillis {
		return time.UnixMilli(s.wallMillis)
	}
	return now
}

// Frontier is how far a shard has come in all that other shards depend on.
type Frontier struct {
	generation   uint16
	counterparts []counterpartFrontier
}

type counterpartFrontier struct {
	nextSequence, outboxEnd uint64
	inboxCursor             Cursor
}

// Frontier returns the shard's current frontier.
func (s *Shard) Frontier() Frontier {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	frontier := Frontier{generation: s.generation, counterparts: make([]counterpartFrontier, len(s.counterparts))}
	for index := range s.counterparts {
		counterpart := &s.counterparts[index]
		frontier.counterparts[index] = counterpartFrontier{counterpart.currentIssued().next, counterpart.outboxOffset + uint64(len(counterpart.outbox)), counterpart.inboxCursor}
	}
	return frontier
}

// hasIssued is isIssuedBefore for the payer's shard at f.
func (f *Frontier) hasIssued(chain payword.ChainID) bool {
	return isIssuedBefore(chain, f.generation, f.counterparts[chain.PayeeShard].nextSequence)
}

// isIssuedBefore reports whether a payer's shard in generation, whose next chain to the
// same payee's shard has nextSequence, has issued chain or superseded its generation.
func isIssuedBefore(chain payword.ChainID, generation uint16, nextSequence uint64) bool {
	return Cursor{chain.Generation, chain.Sequence}.isBefore(Cursor{generation, nextSequence})
}

// HasDependencies reports whether the shards, at frontiers, have done everything
// that entry results from: issued the chains that it redeems, sent the items that
// it delivers, and applied the items that it acknowledges. A replay of all shards
// that applies only such entries is always at a consistent cut. What a superseded
// generation did counts as done.
func (s *Shard) HasDependencies(entry []byte, frontiers []Frontier) (bool, error) {
	s.lockWithScratch()
	defer s.unlockWithScratch()
	if err := s.entry.decode(entry); err != nil {
		return false, err
	}
	return !slices.ContainsFunc(s.entry.operations, func(operation op.Operation) bool { return s.lacksDependency(operation, frontiers) }), nil
}

func (s *Shard) lacksDependency(operation op.Operation, frontiers []Frontier) bool {
	switch o := operation.(type) {
	case *op.Redeem:
		return slices.ContainsFunc(o.Claims, func(claim op.Claim) bool {
			return claim.PayerShard != s.id && claim.PayerShard < s.shardCount &&
				!frontiers[claim.PayerShard].hasIssued(payword.ChainID{Generation: claim.Generation, PayeeShard: s.id, Sequence: claim.Sequence})
		})
	case *op.Acknowledge:
		return o.Destination < s.shardCount && frontiers[o.Destination].generation <= s.counterparts[o.Destination].inboxCursor.Generation &&
			frontiers[o.Destination].counterparts[s.id].inboxCursor.isBefore(Cursor{o.Generation, o.Offset})
	case *op.Deliver:
		message, c := &s.message, codec.NewDecoder(o.Message)
		message.transcode(&c)
		if c.Finish() != nil || message.source >= s.shardCount {
			return false
		}
		source := &frontiers[message.source]
		end := Cursor{message.start.Generation, message.start.Offset + uint64(len(message.items))}
		return Cursor{source.generation, source.counterparts[s.id].outboxEnd}.isBefore(end)
	}
	return false
}

func (m Cursor) isBefore(other Cursor) bool {
	return m.Generation < other.Generation || m.Generation == other.Generation && m.Offset < other.Offset
}
