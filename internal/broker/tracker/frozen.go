package tracker

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// maxFrozenBacklog is the unsent output above which a gateway's further pages wait for the next SendPages.
const maxFrozenBacklog = maxRelayBacklog / 2

// frozenRepeatDelay is when a new leader sends its pages again, with a later date. After a rollback
// of all disks, gateways have taken the first ones for those of a former leader.
const frozenRepeatDelay = wire.MaxFormerLeaderLead + 5*time.Second

// FrozenPublisher passes the frozen accounts of the shards that a broker leads to the
// gateways of its Service. It is not safe for concurrent use.
type FrozenPublisher struct {
	// ConfirmLeadership, unless it is nil, reports whether the broker is known to have led shard
	// at or after since. The repeat of the shard's pages waits for that. It must not block.
	ConfirmLeadership func(shard uint16, since time.Time) bool

	service *Service
	// sentRevisions holds the revision of the last page that each session was sent.
	sentRevisions map[*Session]uint64
	// pages is in ascending order of revision, of which lastRevision is the highest so far.
	pages        []frozenPage
	lastRevision uint64
	// repeatTimes holds when the pages of each shard are due again, or the zero time once they have been.
	repeatTimes map[uint16]time.Time
}

type frozenPage struct {
	wire.FrozenPage
	// allAccounts holds the accounts of a page together with those of its continuations.
	allAccounts []payword.AccountID
	revision    uint64
	// createdAt is on the monotonic clock.
	createdAt time.Time
}

// getBaseNumber returns Number, or that of the page which p continues.
func (p *frozenPage) getBaseNumber() uint32 { return p.Number % wire.FrozenContinuationStep }

func (p *frozenPage) getShard() uint16 { return uint16(p.getBaseNumber() / wire.FrozenPagesPerShard) }

// NewFrozenPublisher returns a FrozenPublisher with no pages.
func NewFrozenPublisher(service *Service) *FrozenPublisher {
	return &FrozenPublisher{service: service, sentRevisions: make(map[*Session]uint64), repeatTimes: make(map[uint16]time.Time)}
}

// PublishShard has all gateways, present and future, told that accounts are the frozen
// ones of shard at position and readAt. It returns the number that exceed the capacity of their pages.
func (p *FrozenPublisher) PublishShard(shard, shardCount uint16, accounts []payword.AccountID, position wire.FrozenPosition, readAt time.Time) (omittedCount int) {
	slices.SortFunc(accounts, func(a, b payword.AccountID) int { return bytes.Compare(a[:], b[:]) })
	changed := make(map[uint32][]payword.AccountID, wire.FrozenPagesPerShard)
	for offset := range uint32(wire.FrozenPagesPerShard) {
		changed[uint32(shard)*wire.FrozenPagesPerShard+offset] = nil
	}
	for _, id := range accounts {
		if number := wire.FindFrozenPage(id, shardCount); len(changed[number]) < wire.MaxFrozenPerPage*(1+wire.MaxFrozenContinuationCount) {
			changed[number] = append(changed[number], id)
		} else {
			omittedCount++
		}
	}
	for _, page := range p.pages {
		if replacement, isReplaced := changed[page.Number]; isReplaced && slices.Equal(replacement, page.allAccounts) {
			delete(changed, page.Number)
		}
	}
	p.pages = slices.DeleteFunc(p.pages, func(page frozenPage) bool {
		_, isReplaced := changed[page.getBaseNumber()]
		return isReplaced
	})
	now := time.Now()
	if _, isPublished := p.repeatTimes[shard]; !isPublished {
		p.repeatTimes[shard] = now.Add(frozenRepeatDelay)
	}
	addPage := func(number uint32, part, allAccounts []payword.AccountID) {
		p.lastRevision++
		p.pages = append(p.pages, frozenPage{wire.FrozenPage{Number: number, ReadAtMillis: readAt.UnixMilli(), Accounts: part}, allAccounts, p.lastRevision, now})
	}
	for number, pageAccounts := range changed {
		addPage(number+wire.FrozenPositionStep, []payword.AccountID{payword.AccountID(position)}, nil)
		for index := max(len(pageAccounts)-1, 0) / wire.MaxFrozenPerPage; index >= 0; index-- {
			part := pageAccounts[index*wire.MaxFrozenPerPage : min((index+1)*wire.MaxFrozenPerPage, len(pageAccounts))]
			addPage(number+uint32(index)*wire.FrozenContinuationStep, part, pageAccounts)
		}
	}
	return omittedCount
}

// WithdrawShard stops sending the pages of shard. Gateways keep them until the next leader
// publishes its own.
func (p *FrozenPublisher) WithdrawShard(shard uint16) {
	delete(p.repeatTimes, shard)
	p.pages = slices.DeleteFunc(p.pages, func(page frozenPage) bool { return page.getShard() == shard })
}

// repeatDuePages gives the pages of each shard in repeatTimes the date of that time and a new revision, once.
// A leader that resumes after a pause must not replace the pages of its successor. So it has to
// have led at that time, and does not use the current date, since it may have been paused again.
func (p *FrozenPublisher) repeatDuePages(now time.Time) {
	for shard, repeatAt := range p.repeatTimes {
		if repeatAt.IsZero() || now.Before(repeatAt) || p.ConfirmLeadership != nil && !p.ConfirmLeadership(shard, repeatAt) {
			continue
		}
		p.repeatTimes[shard] = time.Time{}
		for index := range p.pages {
			if page := &p.pages[index]; page.getShard() == shard {
				p.lastRevision++
				page.revision, page.ReadAtMillis = p.lastRevision, page.ReadAtMillis+max(0, repeatAt.Sub(page.createdAt)).Milliseconds()
			}
		}
		slices.SortFunc(p.pages, func(a, b frozenPage) int { return cmp.Compare(a.revision, b.revision) })
	}
}

// SendPages sends each gateway the pages that it lacks, up to maxFrozenBacklog.
func (p *FrozenPublisher) SendPages() {
	p.repeatDuePages(time.Now())
	s := p.service
	s.mutex.Lock()
	sessions := maps.Clone(s.sessions)
	s.mutex.Unlock()
	maps.DeleteFunc(p.sentRevisions, func(session *Session, _ uint64) bool { _, isOpen := sessions[session]; return !isOpen })
	for session := range sessions {
		if p.sentRevisions[session] < p.lastRevision {
			p.sendToSession(session)
		}
	}
}

func (p *FrozenPublisher) sendToSession(session *Session) {
	s := p.service
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.flushLocked()
	for _, page := range p.pages {
		if page.revision <= p.sentRevisions[session] {
			continue
		}
		if s.scratch = protocol.AppendMessage(s.scratch[:0], 0, &page.FrozenPage); !session.queueItem(0, s.scratch, maxFrozenBacklog) {
			return
		}
		p.sentRevisions[session] = page.revision
	}
	p.sentRevisions[session] = p.lastRevision
}
