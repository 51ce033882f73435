package ledger

import (
	"encoding/binary"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
)

// The first open of a client-named session starts that session, so a late copy of it would open its chains again.
// The shard therefore keeps the names of the sessions that have ended or were refused. It cannot keep them all, so
// from op.Version5 it also refuses each name whose time is not later than that of every name that it has forgotten.

// maxSessionLeadSeconds limits how far the time of a name may be ahead of the entry's. Without it,
// one forgotten name could make the shard refuse those of all other viewers.
const maxSessionLeadSeconds = 120

// sessionTimeLimits bounds the times of the names in state.endedSessions, in Unix seconds. A name without a
// time has the time 0.
//
// Invariant: forgotten <= previous, and no limit ever decreases.
type sessionTimeLimits struct {
	// admitted exceeds the time of every name so far, except those that were too far ahead.
	admitted int64
	// previous exceeds that of those in the previous table, and forgotten that of those in all earlier tables.
	previous, forgotten int64
}

func (l *sessionTimeLimits) transcode(c *codec.Codec) {
	c.Fields(24).Int64(&l.admitted).Int64(&l.previous).Int64(&l.forgotten).End()
}

// startSessionTimeLimits covers the names from before op.Version5, which have no time.
func (s *Shard) startSessionTimeLimits() {
	s.sessionTimeLimits.admitted = 1
	if s.endedSessions.previous.rowCount > 0 {
		s.sessionTimeLimits.previous = 1
		s.sessionTimeLimits.forgotten = 1
	}
}

// ensureClientSession creates the session of request if its client named it, and it neither exists nor may have ended.
// It replaces no live session: request could then be a delayed copy whose own session was
// replaced, and would open its chains again.
func (s *Shard) ensureClientSession(request *op.RequestIdentity) {
	if s.version < op.Version2 || !request.Session.IsClientSession() {
		return
	}
	if _, found := s.findSession(request); found {
		return
	}
	name := request.Session.Number
	if _, hasEnded := s.endedSessions.findInMemory(buildSessionKey(request.Account, name)); hasEnded {
		return
	}
	if s.version >= op.Version5 && !s.admitSessionTime(request) {
		return
	}
	accountIndex, _ := s.ensureAccount(&request.Account)
	if index, count := s.findLeastRecentSession(accountIndex); count < MaxSessionsPerAccount || s.isExpired(s.sessions.readRow(index)) {
		s.createSession(accountIndex, name)
	} else if s.version >= op.Version4 {
		s.storeEndedSession(request.Account, name)
	}
}

// admitSessionTime reports whether the time in the name of the session of request lets it start.
func (s *Shard) admitSessionTime(request *op.RequestIdentity) bool {
	limits, nameTime := &s.sessionTimeLimits, request.Session.ClientTime()
	if nameTime < limits.forgotten {
		return false
	}
	if nameTime > s.entry.wallMillis/1000+maxSessionLeadSeconds {
		// A copy that arrives when that time is near must be refused too.
		s.storeEndedSession(request.Account, request.Session.Number)
		return false
	}
	limits.admitted = max(limits.admitted, nameTime+1)
	return true
}

// buildSessionKey returns the key of a client-named session in state.endedSessions.
func buildSessionKey(account payword.AccountID, name uint64) Reference {
	binary.LittleEndian.PutUint64(account[8:], binary.LittleEndian.Uint64(account[8:])^name)
	return Reference(account)
}

// recordEndedSession keeps the name, if any, of the session at index, whose row is about to be lost.
func (s *Shard) recordEndedSession(index uint32) {
	if s.version >= op.Version4 && index < s.sessionNames.rowCount && *s.sessionNames.readRow(index) != 0 {
		account := s.accounts.readRow(s.sessions.readRow(index).accountIndex).key
		s.storeEndedSession(account, *s.sessionNames.readRow(index))
	}
}

func (s *Shard) storeEndedSession(account payword.AccountID, name uint64) {
	s.endedSessions.storeRow(s, buildSessionKey(account, name), 0)
	// The current table is empty only if it has just replaced the previous one.
	if limits := &s.sessionTimeLimits; s.endedSessions.current.rowCount == 0 {
		limits.forgotten = limits.previous
		limits.previous = limits.admitted
	}
}
