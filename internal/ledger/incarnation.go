package ledger

import "slices"

// Restores from two copies of one archive start the same generation, because
// neither knows of the other. Each therefore draws a random incarnation, which
// forms the upper bits of every later chain sequence. A cluster that was never
// restored has the incarnation 0.
const (
	incarnationShift = 40
	// MaxIncarnation is the limit on the argument of [Shard.SetIncarnation]. It
	// keeps sequences exact in the JSON numbers of the HTTP API.
	MaxIncarnation = 1<<(53-incarnationShift) - 1
)

// SetIncarnation sets the incarnation of the current generation, which must not
// have issued a chain. It is not a log entry: a restore calls it on every shard,
// with the same value, before it writes their snapshots.
func (s *Shard) SetIncarnation(incarnation uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range s.counterparts {
		s.counterparts[index].currentIssued().setIncarnation(uint64(incarnation))
	}
}

func (c *issuedChains) setIncarnation(incarnation uint64) {
	first := incarnation << incarnationShift
	c.sealed, c.ended, c.next = first, first, first
}

// startIssuing adds the chains of generation, in the same incarnation as the last.
func (p *counterpart) startIssuing(generation uint16) {
	issued := newIssuedChains(generation)
	issued.setIncarnation(p.currentIssued().next >> incarnationShift)
	p.issued = append(p.issued, issued)
}

// matchesIncarnation reports whether a chain of any shard's generation belongs
// to this cluster's history. A restore starts one generation on all shards, above
// every earlier one, so this shard's own generations give the incarnation.
func (s *state) matchesIncarnation(generation uint16, sequence uint64) bool {
	own := s.counterparts[s.id].issued
	for index := range slices.Backward(own) {
		if own[index].generation <= generation {
			return own[index].next>>incarnationShift == sequence>>incarnationShift
		}
	}
	return false
}
