package ledger

import (
	"crypto/hmac"
	"crypto/sha256"
	"slices"

	"github.com/novellastream/chunkpay/payword"
)

// Restores from two copies of one archive start the same generation, because
// neither knows of the other. Each therefore draws two random values:
//
//   - A RestoreID, from which brokers derive the MAC key of every later chain. No
//     other restore can verify those chains.
//   - An incarnation, which forms the upper bits of every later chain sequence. It lets
//     another restore answer protocol.CodeChainLost instead of reporting a forgery.
//
// Both are zero in a cluster that was never restored. A restore before op.Version3
// drew only the incarnation. See journal/decisions/restore-identity.md.
const (
	incarnationShift = 40
	// maxChainNumber is the limit on the bits of a sequence below its incarnation.
	maxChainNumber = 1<<incarnationShift - 1
	// MaxIncarnation is the limit on the incarnation in [Shard.MarkRestored]. It
	// keeps sequences exact in the JSON numbers of the HTTP API.
	MaxIncarnation = 1<<(53-incarnationShift) - 1
)

// RestoreID identifies one run of a restore.
type RestoreID [16]byte

// DeriveMACKey returns the MAC key of the chains that are issued after the restore. For the zero value, that is macKey.
func (id RestoreID) DeriveMACKey(macKey []byte) []byte {
	if id == (RestoreID{}) {
		return macKey
	}
	// The input is shorter than that of a tag, so no tag reveals the result.
	mac := hmac.New(sha256.New, macKey)
	mac.Write(append([]byte("chunkpay restore"), id[:]...))
	return mac.Sum(nil)
}

// restore is a restore in the cluster's history, with the generation that it started.
type restore struct {
	generation uint16
	id         RestoreID
}

// FindRestoreID returns the ID of the last restore up to generation, or the zero value. A restore
// starts one generation on all shards, above every earlier one, so generation may be that
// of any shard. It takes no lock.
func (s *Shard) FindRestoreID(generation uint16) (id RestoreID) {
	if restores := s.publishedRestores.Load(); restores != nil {
		for _, restore := range *restores {
			if restore.generation <= generation {
				id = restore.id
			}
		}
	}
	return id
}

// publishRestores must follow every change of s.restores or s.survivors.
func (s *Shard) publishRestores() {
	s.publishedRestores.Store(new(s.restores))
	s.publishedSurvivors.Store(new(s.survivors))
}

// MarkRestored sets id and incarnation for the current generation, which must not have
// issued a chain. The shard must have op.Version3. It is not a log entry: a restore calls
// it on every shard, with the same values, before it writes their snapshots.
func (s *Shard) MarkRestored(id RestoreID, incarnation uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.restores = append(slices.Clip(s.restores), restore{s.generation, id})
	s.publishRestores()
	for index := range s.counterparts {
		s.counterparts[index].currentIssued().setIncarnation(uint64(incarnation))
	}
}

func (c *issuedChains) setIncarnation(incarnation uint64) {
	first := incarnation<<incarnationShift | c.next&maxChainNumber
	c.sealed = first
	c.ended = first
	c.next = first
}

// startIssuing adds the chains of generation, in the same incarnation as the last.
func (p *counterpart) startIssuing(generation uint16) {
	issued := newIssuedChains(generation)
	issued.setIncarnation(p.currentIssued().next >> incarnationShift)
	p.issued = append(p.issued, issued)
}

// matchesIncarnation reports whether a chain of any shard's generation has the
// incarnation of this cluster's history, which this shard's own generations give.
func (s *state) matchesIncarnation(generation uint16, sequence uint64) bool {
	own := s.counterparts[s.id].issued
	for index := range slices.Backward(own) {
		if own[index].generation <= generation {
			return own[index].next>>incarnationShift == sequence>>incarnationShift
		}
	}
	return false
}

// isChainDisowned reports whether the ID of a chain alone shows that it belongs to a discarded history.
func (s *state) isChainDisowned(payerShard, generation uint16, sequence uint64) bool {
	return s.counterparts[payerShard].isLost(generation, sequence) || !s.matchesIncarnation(generation, sequence)
}

// IsChainOfOtherRestore reports whether chain, which need not be authentic, has a
// generation and an incarnation that only another restore can have issued.
func (s *Shard) IsChainOfOtherRestore(chain payword.ChainID) bool {
	if chain.Generation == 0 || chain.Sequence>>incarnationShift == 0 {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !s.matchesIncarnation(chain.Generation, chain.Sequence)
}
