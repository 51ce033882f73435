package ledger

import (
	"slices"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/protocol"
)

// A Position hashes all entries before it, but only those entries can show that it follows an earlier
// Position. So from op.Version5, the state lists who wrote which entries. A writer has a random ID and appends
// to one log, and two histories therefore have the same writer at an entry only if they are equal up to it.
// See journal/decisions/writer-ids.md.

// MaxWriterCount is the number of writers that a state keeps. Each election adds one.
const MaxWriterCount = 1 << 14

// writerRun is a run of consecutive entries of one writer.
type writerRun struct {
	writer op.WriterID
	// startCount is the number of entries before the run.
	startCount uint64
}

// writerList holds the latest runs in order. Snapshots share it, so its elements are never modified.
type writerList []writerRun

func (l *writerList) transcode(c *codec.Codec) {
	for index := range codec.List(c, "writers", (*[]writerRun)(l), MaxWriterCount) {
		run := &(*l)[index]
		c.Uint64((*uint64)(&run.writer))
		c.Uint64(&run.startCount)
	}
}

// findRun returns the run of the entry that ends at entryCount, or the zero value if the list starts later.
func (l writerList) findRun(entryCount uint64) writerRun {
	for _, run := range slices.Backward(l) {
		if run.startCount < entryCount {
			return run
		}
	}
	return writerRun{}
}

func init() { registerHandler((*Shard).setWriter) }

func (s *Shard) setWriter(operation *op.SetWriter, _ *Result) protocol.Code {
	if operation.Writer == 0 {
		return protocol.CodeInvalidArgument
	}
	if operation.Writer != s.writers.findRun(s.entryCount+1).writer {
		kept := s.writers[max(0, len(s.writers)+1-MaxWriterCount):]
		s.writers = append(kept, writerRun{writer: operation.Writer, startCount: s.entryCount})
	}
	return protocol.CodeOK
}

// setWriterSize is the size of an encoded op.SetWriter, with its kind.
const setWriterSize = 9

// IsEmptyEntry reports whether entry has no operation, or only an op.SetWriter.
func IsEmptyEntry(entry []byte) bool {
	if len(entry) == headerSize+setWriterSize {
		return entry[0] != textMarker && op.Kind(entry[headerSize]) == new(op.SetWriter).Definition().Kind
	}
	return len(entry) == headerSize
}

// LastWriter returns the writer of the last entry, or 0 if no entry has named one.
func (s *Shard) LastWriter() op.WriterID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.writers.findRun(s.entryCount).writer
}

// Lineage is a state's position, with what the state knows of the history before it. It is immutable.
type Lineage struct {
	Position Position
	writers  writerList
}

// Lineage returns the lineage after the last applied entry.
func (s *Shard) Lineage() Lineage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return Lineage{Position: s.getPosition(), writers: s.writers}
}

// HasWriter reports whether the last entry has a writer, which no entry before op.Version5 has.
func (l Lineage) HasWriter() bool { return len(l.writers) > 0 }

// Descent says whether one state of a shard is another one followed by zero or more entries.
type Descent uint8

const (
	// DescentUnknown means that neither state names the writer of the earlier one's last entry,
	// or that MaxWriterCount later writers have displaced it.
	DescentUnknown Descent = iota
	// DescentProven means that the earlier state's history is a prefix of the later state's.
	DescentProven
	// DescentRefuted means that the later state lacks an entry of the earlier one.
	DescentRefuted
)

func (d Descent) String() string { return [...]string{"unknown", "proven", "refuted"}[d] }

// CheckDescent says whether l descends from earlier, which is of the same shard. Two states are
// of different branches if the one with more entries yields DescentRefuted.
func (l Lineage) CheckDescent(earlier Lineage) Descent {
	entryCount := earlier.Position.EntryCount
	switch {
	case entryCount == 0 || l.Position == earlier.Position:
		return DescentProven
	case l.Position.EntryCount <= entryCount:
		return DescentRefuted
	}
	actual, expected := l.writers.findRun(entryCount), earlier.writers.findRun(entryCount)
	switch {
	case actual.writer == 0 && (expected.writer == 0 || len(l.writers) == MaxWriterCount):
		return DescentUnknown
	case actual == expected:
		return DescentProven
	default:
		return DescentRefuted
	}
}
