package simulation

import (
	"errors"

	"github.com/novellastream/chunkpay/internal/replica/core"
)

// checker holds the one true history of each group, and checks the guarantees
// of replication against it. The model in model.go checks those of the ledger.
type checker struct {
	*simulation
	histories []history
	// requests finds a proposal by its entry, which is unique.
	requests map[string]*request
	model    model
}

type history struct {
	// digests[n] is the digest after n+1 entries, on the first replica that applied them.
	digests []uint64
	// acknowledgedCount is the number of entries through the last acknowledged one.
	acknowledgedCount uint64
	// entryByIndex holds the applied entries, of which the last has lastAppliedIndex.
	entryByIndex     map[uint64][]byte
	lastAppliedIndex uint64
	leaderByTerm     map[uint64]core.NodeID
}

func newChecker(s *simulation) checker {
	c := checker{simulation: s, requests: map[string]*request{}, model: newModel(s)}
	for range s.layout.GroupCount {
		c.histories = append(c.histories, history{entryByIndex: map[uint64][]byte{}, leaderByTerm: map[uint64]core.NodeID{}})
	}
	return c
}

// checkEntry runs after each entry on each replica. An entry that is lost after
// any replica applied it, acknowledged or not, shows up here as a different digest.
func (c *checker) checkEntry(m *machine, index uint64, entry []byte, proposalContext any) {
	h, proposed := &c.histories[m.group], c.requests[string(entry)]
	if proposed == nil || proposed.group != m.group || proposalContext != nil && proposalContext != proposed {
		c.failf("group %d applied at index %d an entry or a context that was not proposed together", m.group, index)
	}
	if m.progress.EntryCount <= uint64(len(h.digests)) {
		if h.digests[m.progress.EntryCount-1] != m.progress.Digest {
			c.failf("replicas of group %d diverge at index %d", m.group, index)
		}
		return
	}
	h.digests = append(h.digests, m.progress.Digest)
	h.entryByIndex[index], h.lastAppliedIndex = entry, index
	if proposed.refused || proposed.committed {
		c.failf("group %d applied at index %d a proposal that was refused (%t) or applied before (%t)", m.group, index, proposed.refused, proposed.committed)
	}
	proposed.committed = true
	for position, op := range proposed.operations {
		if op.check != nil {
			op.check(&m.results.Operations[position])
		}
	}
}

// checkOutcome runs when a proposal ends. m is the proposer's state machine.
func (c *checker) checkOutcome(proposed *request, m *machine, err error) {
	if proposed.ended {
		c.failf("a proposal to group %d ended twice", proposed.group)
	}
	proposed.ended = true
	switch {
	case err == nil:
		c.count("proposal acknowledged")
		h := &c.histories[proposed.group]
		h.acknowledgedCount = max(h.acknowledgedCount, m.progress.EntryCount)
	case errors.Is(err, core.ErrUnknownOutcome):
		c.count("proposal unknown")
	default:
		c.count("proposal refused")
		proposed.refused = true
	}
	if err == nil && !proposed.committed || proposed.refused && proposed.committed {
		c.failf("a proposal to group %d ended with error %v, but committed is %t", proposed.group, err, proposed.committed)
	}
}

// startRead returns the check for a read of group that starts now.
func (c *checker) startRead(group core.GroupID) func(*machine) {
	expectedCount := c.histories[group].acknowledgedCount
	return func(m *machine) {
		if c.count("read served"); m.progress.EntryCount < expectedCount {
			c.failf("stale read: group %d answered after %d entries, but %d were acknowledged before the read", group, m.progress.EntryCount, expectedCount)
		}
	}
}

func (c *checker) checkLeader(node core.NodeID, status core.GroupStatus) {
	if !status.Serving {
		return
	}
	leaders := c.histories[status.Group].leaderByTerm
	if other := leaders[status.Term]; other != 0 && other != node {
		c.failf("nodes %d and %d both lead group %d in term %d", other, node, status.Group, status.Term)
	}
	leaders[status.Term] = node
}
