package simulation

import (
	"encoding/binary"
	"io"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/replica/core"
)

// stateHashInterval is the number of entries between comparisons of the whole ledger state.
const stateHashInterval = 128

// progress identifies the sequence of entries that a state machine has applied.
type progress struct {
	EntryCount uint64
	// Digest covers all of those entries and their indexes.
	Digest uint64
}

// machine is a ledger shard that reports each step to the checker. It
// implements core.StateMachine.
type machine struct {
	checker    *checker
	group      core.GroupID
	shard      *ledger.Shard
	progress   progress
	results    ledger.Results
	simulation *simulation
	// filesFetchedAt is the time at which the files that the last snapshot lists have arrived.
	filesFetchedAt time.Duration
}

func newMachine(s *simulation, group core.GroupID) *machine {
	return &machine{simulation: s, checker: &s.checker, group: group, shard: ledger.NewShard(uint16(group), uint16(s.layout.GroupCount))}
}

func (m *machine) Apply(index uint64, entry []byte, proposalContext any) error {
	if err := m.shard.Apply(entry, &m.results); err != nil {
		return err
	}
	m.progress = progress{m.progress.EntryCount + 1, xxh3.HashSeed(entry, m.progress.Digest+index)}
	if m.progress.EntryCount%stateHashInterval == 0 {
		m.progress.Digest ^= m.hashState()
	}
	m.checker.checkEntry(m, index, entry, proposalContext)
	return nil
}

func (m *machine) hashState() uint64 {
	snapshot := m.shard.Snapshot()
	defer snapshot.Release()
	return snapshot.Hash()
}

type machineSnapshot struct {
	progress progress
	state    *ledger.Snapshot
}

func (m *machine) Snapshot() io.WriterTo { return machineSnapshot{m.progress, m.shard.Snapshot()} }

func (s machineSnapshot) WriteTo(output io.Writer) (int64, error) {
	defer s.state.Release()
	if err := binary.Write(output, binary.LittleEndian, s.progress); err != nil {
		return 0, err
	}
	size, err := s.state.WriteTo(output)
	return size + int64(binary.Size(s.progress)), err
}

func (m *machine) Restore(input io.Reader) error {
	if err := binary.Read(input, binary.LittleEndian, &m.progress); err != nil {
		return err
	}
	if s := m.simulation; s.drawBool(0.3) {
		s.count("files fetched")
		m.filesFetchedAt = s.now + s.drawDuration(0, 3*time.Second)
	}
	return m.shard.Restore(input)
}

func (m *machine) LacksFiles() bool { return m.simulation.now < m.filesFetchedAt }

func (m *machine) Reset() {
	m.progress, m.filesFetchedAt = progress{}, 0
	m.shard.Reset()
}
