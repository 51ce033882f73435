package ledger

import (
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/protocol"
)

// A caller that repeats a write after an unknown outcome cannot tell whether its own attempt or an
// earlier call used the reference. The shard therefore records the op.WriteID of each recent write
// that took effect. See journal/write-ids.md.

// minWriteGroupCount is the number of the latest groups that a shard always holds.
const minWriteGroupCount = 1 << 15

// writeGroup has one bit for each op.WriteID.Index. It is keyed by op.WriteID.Group.
type writeGroup [op.WritesPerGroup / 8]uint8

func init() { registerHandler((*Shard).setWriteID) }

func (s *Shard) setWriteID(change *op.SetWriteID, _ *Result) protocol.Code {
	s.writeID = change.WriteID
	return protocol.CodeOK
}

// recordWrite records that the current operation takes effect.
func (s *Shard) recordWrite() {
	if s.writeID == (op.WriteID{}) {
		return
	}
	group, _ := s.writes.findInMemory(s.writeID.Group)
	group[s.writeID.Index/8] |= 1 << (s.writeID.Index % 8)
	if s.writes.setRow(&s.versions, s.writeID.Group, group); s.writes.current.rowCount >= minWriteGroupCount {
		s.writes = referenceTable[writeGroup]{previous: s.writes.current}
	}
}

// isWriteRecorded reports whether an earlier attempt of the current operation's call took effect.
func (s *Shard) isWriteRecorded() bool {
	group, _ := s.writes.findInMemory(s.writeID.Group)
	return group[s.writeID.Index/8]&(1<<(s.writeID.Index%8)) != 0
}
