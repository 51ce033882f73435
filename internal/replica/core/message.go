package core

import (
	"bytes"
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/novellastream/chunkpay/internal/base/codec"
)

// Message is one message between nodes. It is immutable once sent.
type Message interface {
	codec.Value
	kind() messageKind
}

type messageKind uint8

const (
	kindRaft messageKind = iota + 1
	kindReport
	kindRecoveryRequest
	kindRecoveryReply
)

const (
	maxEntriesPerMessage = 1 << 20
	maxRaftContextSize   = 64
	// messageOverhead approximates the encoded size of a message or of an
	// entry, apart from entry data.
	messageOverhead = 64
)

// AppendMessage appends the encoding of message to output.
func AppendMessage(output []byte, message Message) []byte {
	return codec.Append(append(output, byte(message.kind())), message)
}

// DecodeMessages decodes a sequence of messages. The result does not alias input.
func DecodeMessages(input []byte) ([]Message, error) {
	var messages []Message
	for len(input) > 0 {
		var message Message
		switch messageKind(input[0]) {
		case kindRaft:
			message = &raftMessage{}
		case kindReport:
			message = &report{}
		case kindRecoveryRequest:
			message = &recoveryRequest{}
		case kindRecoveryReply:
			message = &recoveryReply{}
		default:
			return nil, fmt.Errorf("%w: replication message kind %d", codec.ErrInvalid, input[0])
		}
		decoder := codec.NewDecoder(input[1:])
		message.Transcode(&decoder)
		if err := decoder.Err(); err != nil {
			return nil, fmt.Errorf("replication message of kind %d: %w", input[0], err)
		}
		messages, input = append(messages, message), decoder.Buffer()
	}
	return messages, nil
}

// EstimateSize returns the approximate encoded size of message, in bytes.
func EstimateSize(message Message) int {
	size := messageOverhead
	if message, ok := message.(*raftMessage); ok {
		for _, entry := range message.entries {
			size += messageOverhead + len(entry.GetData())
		}
	}
	return size
}

// HasEntries reports whether message carries log entries.
func HasEntries(message Message) bool {
	carrier, isRaft := message.(*raftMessage)
	return isRaft && len(carrier.entries) > 0
}

// raftMessage carries the fields of a Raft message that cross the network.
type raftMessage struct {
	group                                    GroupID
	epoch                                    uint64
	messageType                              pb.MessageType
	from, to                                 uint64
	term, logTerm, index, commit, rejectHint uint64
	reject                                   bool
	context                                  []byte
	entries                                  []*pb.Entry
}

func newRaftMessage(group GroupID, epoch uint64, m *pb.Message) *raftMessage {
	return &raftMessage{
		group: group, epoch: epoch, messageType: m.GetType(), from: m.GetFrom(), to: m.GetTo(),
		term: m.GetTerm(), logTerm: m.GetLogTerm(), index: m.GetIndex(), commit: m.GetCommit(),
		rejectHint: m.GetRejectHint(), reject: m.GetReject(), context: m.GetContext(), entries: m.GetEntries(),
	}
}

func (m *raftMessage) toProto() *pb.Message {
	return &pb.Message{
		Type: &m.messageType, From: &m.from, To: &m.to, Term: &m.term, LogTerm: &m.logTerm, Index: &m.index,
		Commit: &m.commit, RejectHint: &m.rejectHint, Reject: &m.reject, Context: m.context, Entries: m.entries,
	}
}

func (*raftMessage) kind() messageKind { return kindRaft }

func (m *raftMessage) Transcode(c *codec.Codec) {
	c.Uint16((*uint16)(&m.group))
	messageType := uint8(m.messageType)
	c.Uint8(&messageType)
	for _, field := range [...]*uint64{&m.epoch, &m.from, &m.to, &m.term, &m.logTerm, &m.index, &m.commit, &m.rejectHint} {
		c.Uint64(field)
	}
	c.Bool(&m.reject)
	c.Bytes("context", &m.context, maxRaftContextSize)
	for offset := range codec.List(c, "entries", &m.entries, maxEntriesPerMessage) {
		if transcodeEntry(c, &m.entries[offset], m.index+1+uint64(offset)); c.Err() != nil {
			return
		}
	}
	if !c.Decoding() {
		return
	}
	m.messageType, m.context = pb.MessageType(messageType), bytes.Clone(m.context)
	switch m.messageType {
	case pb.MsgApp, pb.MsgAppResp, pb.MsgHeartbeat, pb.MsgHeartbeatResp, pb.MsgTimeoutNow,
		pb.MsgPreVote, pb.MsgPreVoteResp, pb.MsgVote, pb.MsgVoteResp:
	default:
		c.Fail(fmt.Errorf("%w: Raft message type %d", codec.ErrInvalid, messageType))
	}
}

// transcodeEntry codes the log entry at index. A decoded entry does not alias the
// input, so a small entry never keeps a large buffer alive.
func transcodeEntry(c *codec.Codec, entry **pb.Entry, index uint64) {
	term, isChange, data := (*entry).GetTerm(), (*entry).GetType() == pb.EntryConfChangeV2, (*entry).GetData()
	c.Uint64(&term)
	c.Bool(&isChange)
	c.Bytes("entry", &data, MaxEntrySize)
	if c.Decoding() {
		*entry = &pb.Entry{Term: new(term), Index: new(index), Data: bytes.Clone(data)}
		if isChange {
			(*entry).Type = pb.EntryConfChangeV2.Enum()
		}
	}
}

// report is a node's periodic description of itself, sent to all its peers.
type report struct {
	bootNonce uint64
	health    health
	groups    []groupReport
	// tick is the sender's tick count. echoes names the last report that the
	// sender had from each peer, which tells that peer how old this one can be.
	tick   uint64
	echoes []reportEcho
}

type reportEcho struct{ bootNonce, tick uint64 }

type groupReport struct {
	membership Membership
	// replica is the usable replica that the node hosts, or 0.
	replica ReplicaID
	// current is set if that replica could take over as leader without delay.
	current bool
	// servingTerm is the term in which the node serves the group, or 0.
	servingTerm uint64
}

func (*report) kind() messageKind { return kindReport }

func (r *report) Transcode(c *codec.Codec) {
	c.Uint64(&r.bootNonce)
	c.Uint8((*uint8)(&r.health))
	c.Uint64(&r.tick)
	for index := range codec.List(c, "echoes", &r.echoes, 1<<nodeIDBits) {
		c.Uint64(&r.echoes[index].bootNonce)
		c.Uint64(&r.echoes[index].tick)
	}
	for index := range codec.List(c, "groups", &r.groups, MaxGroupCount) {
		group := &r.groups[index]
		group.membership.Transcode(c)
		c.Uint64((*uint64)(&group.replica))
		c.Bool(&group.current)
		c.Uint64(&group.servingTerm)
	}
}

// recoveryRequest asks a node what the sender may have forgotten about group.
type recoveryRequest struct {
	group GroupID
	nonce uint64
}

func (*recoveryRequest) kind() messageKind { return kindRecoveryRequest }

func (r *recoveryRequest) Transcode(c *codec.Codec) {
	c.Uint16((*uint16)(&r.group))
	c.Uint64(&r.nonce)
}

// recoveryReply describes the sender's replica at a time after the request.
type recoveryReply struct {
	recoveryRequest
	membership Membership
	replica    ReplicaID
	term       uint64
	last       Position
	leading    bool
	// committed is set if last is an entry that the sender, as leader, both
	// appended and committed after the request arrived.
	committed bool
}

func (*recoveryReply) kind() messageKind { return kindRecoveryReply }

func (r *recoveryReply) Transcode(c *codec.Codec) {
	r.recoveryRequest.Transcode(c)
	r.membership.Transcode(c)
	c.Uint64((*uint64)(&r.replica))
	c.Uint64(&r.term)
	r.last.Transcode(c)
	c.Bool(&r.leading)
	c.Bool(&r.committed)
}

// SnapshotOffer precedes the bytes of a snapshot that a leader sends to a replica.
type SnapshotOffer struct {
	Group      GroupID
	Membership Membership
	From, To   ReplicaID
	Term       uint64
	Snapshot   Snapshot
}

// Transcode implements codec.Value.
func (o *SnapshotOffer) Transcode(c *codec.Codec) {
	c.Uint16((*uint16)(&o.Group))
	o.Membership.Transcode(c)
	c.Uint64((*uint64)(&o.From))
	c.Uint64((*uint64)(&o.To))
	c.Uint64(&o.Term)
	o.Snapshot.Transcode(c)
}

// supersedes reports whether earlier is an append without entries that says nothing
// beyond the append m. Dropping it also saves its response.
func (m *raftMessage) supersedes(earlier Message) bool {
	other, isRaft := earlier.(*raftMessage)
	return isRaft && other.group == m.group && other.messageType == pb.MsgApp && len(other.entries) == 0 &&
		other.epoch == m.epoch && other.to == m.to && other.term == m.term && other.index == m.index && other.commit <= m.commit
}
