package freezes

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// A broker of release 0.5 answers no wire.ListFrozen. It pushes the list of each shard that it leads
// in pages, and gateways are upgraded before the brokers. This file is needed only for that upgrade.

const (
	// pagesPerShard is the number of pages over which a shard's accounts are spread.
	pagesPerShard = 64
	// Other parts of a page precede it. Their Number is higher by a multiple of partStep.
	partStep = (1 << 16) * pagesPerShard
	// positionPartIndex is the multiple for the part whose only account is the leader's log position.
	positionPartIndex = 1<<32/partStep - 1
)

// pushedPage is the body of a message of type wire.TypeFrozenPage.
type pushedPage struct {
	pageKey
	accounts []payword.AccountID
}

// pageKey is the same in all parts of a page, once number is reduced modulo partStep.
type pageKey struct {
	number       uint32
	readAtMillis int64
}

func (m *pushedPage) Transcode(c *codec.Codec) {
	c.Uint32(&m.number)
	c.Int64(&m.readAtMillis)
	wire.TranscodeFrozenAccounts(c, &m.accounts)
}

// pageParts holds what has arrived of one page.
type pageParts struct {
	position payword.AccountID
	accounts []payword.AccountID
}

// pageHistory describes the pages that have been applied to the list of one shard.
type pageHistory struct {
	receivedCount uint64
	// positions has the log position of the last page of each number.
	positions map[uint32]payword.AccountID
}

// ReceivePage applies a message of type wire.TypeFrozenPage, unless it is from a former leader.
func (p *Poller) ReceivePage(message protocol.RawMessage) error {
	var page pushedPage
	if err := codec.Decode(message.Body(), &page); err != nil {
		return fmt.Errorf("page of frozen accounts: %w", err)
	}
	partIndex, key := page.number/partStep, pageKey{page.number % partStep, page.readAtMillis}
	shard := int(key.number / pagesPerShard)
	if shard >= len(p.shards) {
		return fmt.Errorf("page of frozen accounts has shard %d, expected one below %d", shard, len(p.shards))
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	parts := p.pageParts[key]
	if partIndex == positionPartIndex && len(page.accounts) == 1 {
		parts = pageParts{position: page.accounts[0]}
	} else {
		parts.accounts = append(parts.accounts, page.accounts...)
	}
	if partIndex > 0 {
		p.pageParts[key] = parts
		return nil
	}
	delete(p.pageParts, key)
	if state := &p.shards[shard]; state.applyPage(key.number, parts) {
		p.table.SetList(&List{uint16(shard), state.accounts})
	}
	return nil
}

// applyPage reports whether s.accounts is to replace the list in the table.
func (s *shardState) applyPage(number uint32, page pageParts) bool {
	if previous := s.pages.positions[number]; bytes.Compare(page.position[:], previous[:]) < 0 {
		return false
	}
	if s.pages.positions == nil {
		s.pages.positions = map[uint32]payword.AccountID{}
	}
	s.pages.positions[number] = page.position
	s.pages.receivedCount++
	// The first four bytes of an account select its shard, and the fifth its page.
	others := slices.DeleteFunc(slices.Clone(s.accounts), func(id payword.AccountID) bool { return uint32(id[4])%pagesPerShard == number%pagesPerShard })
	s.accounts, s.digest = append(others, page.accounts...), nil
	slices.SortFunc(s.accounts, payword.AccountID.Compare)
	s.isInTable = s.isInTable || len(s.pages.positions) == pagesPerShard
	return s.isInTable
}
