package ledger

import (
	"cmp"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// reuseProbeCount is the number of rows that a new session examines for an
// expired one before it grows the table. It keeps about 3/4 of the rows live.
const reuseProbeCount = 4

// session deduplicates the opens and spends of one device. A session number is
// reuseCount in its upper half and the row index in its lower half, so no number
// is issued twice in a generation.
type session struct {
	accountIndex uint32
	reuseCount   uint32
	lastUsed     time.Duration

	// The remaining fields describe the last request. sequence is 0 before the first.
	digest     [16]byte
	sequence   uint32
	price, fee uint32
	keyID      uint16
	code       protocol.Code
	_          uint8
	// outcomes holds a packed Grant for each chain of an open, or the expiry of
	// the entitlement of a spend.
	outcomes [protocol.MaxChainsPerOpen]int64
}

func (s *Shard) isExpired(session *session) bool {
	return s.servingTime-session.lastUsed > s.policy.SessionTimeout
}

func init() { registerHandler((*Shard).startSession) }

func (s *Shard) startSession(start *op.StartSession, result *Result) protocol.Code {
	accountIndex, row := s.ensureAccount(&start.Account)
	index := s.createSession(accountIndex, 0)
	result.Session = payword.SessionID{Shard: s.id, Generation: s.generation, Number: uint64(s.sessions.readRow(index).reuseCount)<<32 | uint64(index)}
	result.Balance = s.readBalance(&row.value)
	return protocol.CodeOK
}

// createSession returns the row of a new session. name is 0 unless the client named it.
func (s *Shard) createSession(accountIndex uint32, name uint64) uint32 {
	index := s.allocateSession(accountIndex)
	s.recordEndedSession(index)
	slot := s.sessions.editRow(&s.versions, index)
	*slot = session{accountIndex: accountIndex, reuseCount: slot.reuseCount + 1, lastUsed: s.servingTime}
	for name != 0 && s.sessionNames.rowCount <= index {
		s.sessionNames.appendRow(&s.versions)
	}
	if index < s.sessionNames.rowCount {
		*s.sessionNames.editRow(&s.versions, index) = name
	}
	return index
}

// findSession returns the row of the session of request, which may be expired or belong to another account.
func (s *Shard) findSession(request *op.RequestIdentity) (index uint32, found bool) {
	id := request.Session
	if !id.IsClientSession() {
		index = uint32(id.Number)
		return index, id.Shard == s.id && id.Generation == s.generation && index < s.sessions.rowCount &&
			s.sessions.readRow(index).reuseCount == uint32(id.Number>>32)
	}
	if accountIndex, exists := s.accounts.findRow((*[16]byte)(&request.Account)); exists {
		for index := range s.sessionIndex.listRows(accountIndex) {
			if index < s.sessionNames.rowCount && *s.sessionNames.readRow(index) == id.Number {
				return index, true
			}
		}
	}
	return 0, false
}

// allocateSession returns a row for a new session, listed under accountIndex.
func (s *Shard) allocateSession(accountIndex uint32) uint32 {
	if index, count := s.findLeastRecentSession(accountIndex); count >= MaxSessionsPerAccount {
		return index
	}
	index, found := s.findExpiredSession()
	if found {
		s.sessionIndex.removeRow(s.sessions.readRow(index).accountIndex, index)
	} else {
		index = s.sessions.appendRow(&s.versions)
	}
	s.sessionIndex.addRow(accountIndex, index)
	return index
}

// findLeastRecentSession also counts the account's rows. Its result does not
// depend on their order in the index, which differs between replicas.
func (s *Shard) findLeastRecentSession(accountIndex uint32) (leastRecentIndex uint32, count int) {
	var leastRecent *session
	for index := range s.sessionIndex.listRows(accountIndex) {
		row := s.sessions.readRow(index)
		// Serving time advances once a second. Within it, reuseCount rotates through the rows.
		if count == 0 || cmp.Or(cmp.Compare(row.lastUsed, leastRecent.lastUsed),
			cmp.Compare(row.reuseCount, leastRecent.reuseCount), cmp.Compare(index, leastRecentIndex)) < 0 {
			leastRecent = row
			leastRecentIndex = index
		}
		count++
	}
	return leastRecentIndex, count
}

func (s *Shard) findExpiredSession() (index uint32, found bool) {
	for range min(reuseProbeCount, s.sessions.rowCount) {
		index := s.sessionCursor % s.sessions.rowCount
		s.sessionCursor = index + 1
		if s.isExpired(s.sessions.readRow(index)) {
			return index, true
		}
	}
	return 0, false
}

// beginRequest checks the session and sequence of an open or a spend. If the
// request is new, the session records it, and the caller must record its
// outcome, a refusal included: otherwise a delayed copy of a refused request
// could succeed. If it is a retry, result.Duplicate is set.
func (s *Shard) beginRequest(request *op.RequestIdentity, result *Result) (*session, *accountRow, protocol.Code) {
	index, found := s.findSession(request)
	if !found {
		return nil, nil, protocol.CodeUnknownSession
	}
	session := s.sessions.editRow(&s.versions, index)
	row := s.accounts.editRow(&s.versions, session.accountIndex)
	if row.key != request.Account || s.isExpired(session) {
		return nil, nil, protocol.CodeUnknownSession
	}
	tariff := &s.entry.tariff
	switch {
	case request.Sequence == 0 || request.Sequence < session.sequence:
		return nil, nil, protocol.CodeStaleSequence
	case request.Sequence == session.sequence && request.Digest != session.digest:
		return nil, nil, protocol.CodeConflict
	case request.Sequence == session.sequence:
		result.Duplicate = true
	case tariff.Validate() != nil:
		return nil, nil, protocol.CodeUnavailable
	default:
		session.sequence = request.Sequence
		session.digest = request.Digest
		session.price = tariff.Price
		session.fee = tariff.Fee
		session.keyID = tariff.KeyID
	}
	session.lastUsed = s.servingTime
	result.Tariff = Tariff{Price: session.price, Fee: session.fee, QualityPrice: tariff.QualityPrice, KeyID: session.keyID}
	return session, row, protocol.CodeOK
}
