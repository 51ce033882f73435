package wire

import (
	"encoding/binary"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// FrozenPagesPerShard is the number of pages over which a shard's accounts are spread.
	FrozenPagesPerShard = 64
	// MaxFrozenPerPage keeps a FrozenPage within one message.
	MaxFrozenPerPage = 4000
	// A page with more accounts has continuations, which precede it and have its ReadAtMillis. The
	// Number of each is FrozenContinuationStep above the last. A gateway of release 0.4 never reads them.
	FrozenContinuationStep = (1 << 16) * FrozenPagesPerShard
	// MaxFrozenContinuationCount allows 260 million accounts in a shard.
	MaxFrozenContinuationCount = frozenPositionIndex - 2
	// A page is also preceded by one with its ReadAtMillis, a Number that is FrozenPositionStep
	// higher, and a FrozenPosition as its only account. A broker of release 0.4 sends none.
	FrozenPositionStep  = frozenPositionIndex * FrozenContinuationStep
	frozenPositionIndex = 1<<32/FrozenContinuationStep - 1
)

// MaxFormerLeaderLead bounds how far the date of a former leader's page can exceed that of its successor's.
const MaxFormerLeaderLead = 30 * time.Second

// FrozenPosition orders the states of a shard without a clock, by bytes.Compare.
type FrozenPosition payword.AccountID

// NewFrozenPosition returns the position of a shard that has applied entryCount entries.
func NewFrozenPosition(generation uint16, entryCount uint64) (position FrozenPosition) {
	binary.BigEndian.PutUint16(position[:], generation)
	binary.BigEndian.PutUint64(position[2:], entryCount)
	return position
}

// SharesGeneration reports whether both positions are known, and in one generation.
func (p FrozenPosition) SharesGeneration(other FrozenPosition) bool {
	return p != FrozenPosition{} && other != FrozenPosition{} && [2]byte(p[:]) == [2]byte(other[:])
}

// FindFrozenPage returns the FrozenPage.Number of account.
func FindFrozenPage(account payword.AccountID, shardCount uint16) uint32 {
	// The first four bytes select the shard.
	return uint32(account.Shard(shardCount))*FrozenPagesPerShard + uint32(account[4])%FrozenPagesPerShard
}

// FrozenPage lists all frozen accounts of one page. The leader of its shard sends it to
// each gateway as a tracker item with peer ID 0, which gateways of release 0.3 ignore.
type FrozenPage struct {
	Number uint32
	// ReadAtMillis is in Unix milliseconds. With the FrozenPosition, it keeps the page of a
	// former leader from replacing a later one.
	ReadAtMillis int64
	Accounts     []payword.AccountID
}

// Type implements protocol.Message.
func (*FrozenPage) Type() protocol.Type { return TypeFrozenPage }

// Transcode implements protocol.Message.
func (m *FrozenPage) Transcode(c *codec.Codec) {
	c.Uint32(&m.Number)
	c.Int64(&m.ReadAtMillis)
	for index := range codec.List(c, "frozen accounts", &m.Accounts, MaxFrozenPerPage) {
		c.Array(m.Accounts[index][:])
	}
}
