package ledger

import (
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// assignmentOutcome is the element of session.outcomes in which an op.OpenAssigned keeps the
// index of its assignmentRow.
const assignmentOutcome = protocol.MaxChainsPerJoin

// Assignment holds the viewers of an op.OpenAssigned. Its arrays are indexed like the grants.
type Assignment struct {
	PayerPeer  protocol.PeerID
	PayeePeers [protocol.MaxChainsPerJoin]protocol.PeerID
	Payees     [protocol.MaxChainsPerJoin]payword.Handle
}

// assignmentRow is needed for as long as its request can be retried, that is until its session
// expires or makes another request. Without it, nobody could name the payees of chains whose
// gateway has failed, and their escrow would wait for the seal.
type assignmentRow struct {
	Assignment
	digest                   [16]byte
	sessionIndex, chainCount uint32
}

// OpenAssigned appends the op.OpenAssigned for request, whose first chains have the payees at
// payeePeers. The caller must have checked that request has that many chains.
func (b *Batch) OpenAssigned(payer payword.AccountID, request *protocol.Open, payerPeer protocol.PeerID, payeePeers []protocol.PeerID) {
	open := &op.OpenAssigned{
		RequestIdentity: op.RequestIdentity{Account: payer, Session: request.Session, Sequence: request.Sequence},
		UseCash:         request.UseCash, PayerPeer: payerPeer, Chains: make([]op.AssignedChain, len(payeePeers)),
	}
	for index, peer := range payeePeers {
		open.Chains[index] = op.AssignedChain{Payee: request.Chains[index].Payee, Peer: peer, Length: request.Chains[index].Length}
	}
	c := b.beginDigest(open)
	c.Bool(&request.UseCash)
	for index := range request.Chains {
		c.Array(request.Chains[index].Root[:])
	}
	open.Digest = b.finishDigest(&c)
	b.Append(open)
}

func init() { registerHandler((*Shard).openAssignedChains) }

func (s *Shard) openAssignedChains(open *op.OpenAssigned, result *Result) protocol.Code {
	session, payer, code := s.beginOpen(&open.RequestIdentity, result)
	if code != protocol.CodeOK {
		return code
	}
	sessionIndex, _ := s.findSession(&open.RequestIdentity)
	var chains [protocol.MaxChainsPerJoin]op.Chain
	if !result.Duplicate {
		row := assignmentRow{digest: open.Digest, sessionIndex: sessionIndex, chainCount: uint32(len(open.Chains))}
		row.PayerPeer = open.PayerPeer
		for index, chain := range open.Chains {
			row.Payees[index] = chain.Payee
			row.PayeePeers[index] = chain.Peer
			chains[index].Length = chain.Length
		}
		rowIndex := s.allocateAssignment()
		*s.assignments.editRow(&s.versions, rowIndex) = row
		session.outcomes[assignmentOutcome] = int64(rowIndex)
	}
	row := s.assignments.readRow(uint32(session.outcomes[assignmentOutcome]))
	if row.sessionIndex != sessionIndex {
		// The session had expired, and a longer Policy.SessionTimeout has revived it.
		return protocol.CodeUnknownSession
	}
	for index, payee := range row.Payees[:row.chainCount] {
		chains[index] = buildChain(open.Account, payee.Account, chains[index].Length, s.shardCount)
	}
	result.Assignment = new(row.Assignment)
	s.grantChains(session, payer, chains[:row.chainCount], open.UseCash, result)
	return protocol.CodeOK
}

// allocateAssignment returns the index of a row that no retry needs.
func (s *Shard) allocateAssignment() uint32 {
	for range min(reuseProbeCount, s.assignments.rowCount) {
		index := s.assignmentCursor % s.assignments.rowCount
		s.assignmentCursor = index + 1
		row := s.assignments.readRow(index)
		session := s.sessions.readRow(row.sessionIndex)
		if session.digest != row.digest || session.outcomes[assignmentOutcome] != int64(index) || s.isExpired(session) {
			return index
		}
	}
	return s.assignments.appendRow(&s.versions)
}
