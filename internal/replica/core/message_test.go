package core

import (
	"bytes"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/novellastream/chunkpay/internal/base/codec"
)

var sampleMembership = Membership{
	Epoch: 1, Version: 2, Replicas: []Replica{{ID: 65537}, {ID: 131074, Learner: true, BootNonce: 9}}, Members: []Member{{ID: 1, Zone: "a"}},
}

func FuzzDecodeMessages(f *testing.F) {
	for _, message := range []Message{
		&raftMessage{messageType: pb.MsgApp, index: 4, context: []byte{1}, entries: []*pb.Entry{{Term: new(uint64(2)), Data: []byte("entry")}}},
		&raftMessage{messageType: pb.MsgHup},
		&report{bootNonce: 1, groups: []groupReport{{membership: sampleMembership, replica: 65537}}},
		&recoveryRequest{group: 1, nonce: 2},
		&recoveryReply{membership: sampleMembership, leading: true},
	} {
		f.Add(AppendMessage(nil, message))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		messages, err := DecodeMessages(input)
		if err != nil {
			return
		}
		var output []byte
		for _, message := range messages {
			if message, ok := message.(*raftMessage); ok && message.messageType == pb.MsgHup {
				t.Fatal("a local Raft message type was accepted from the network")
			}
			output = AppendMessage(output, message)
		}
		if !bytes.Equal(output, input) {
			t.Errorf("input %x encodes again as %x", input, output)
		}
	})
}

func FuzzDecodeStateAndOffer(f *testing.F) {
	f.Add(codec.Append(nil, &GroupState{Membership: sampleMembership, Replica: ReplicaState{ID: 65537, Recovering: true}}))
	f.Add(codec.Append(nil, &SnapshotOffer{Membership: sampleMembership, Term: 3}))
	f.Fuzz(func(t *testing.T, input []byte) {
		for _, value := range []codec.Value{&GroupState{}, &SnapshotOffer{}} {
			if codec.Decode(input, value) == nil && !bytes.Equal(codec.Append(nil, value), input) {
				t.Errorf("input %x decodes as %+v, which has another encoding", input, value)
			}
		}
	})
}

func TestAppendSupersedesOnlyItsOwnEmptyPredecessor(t *testing.T) {
	next := raftMessage{group: 1, messageType: pb.MsgApp, term: 2, index: 7, commit: 7, entries: []*pb.Entry{{}}}
	for name, change := range map[string]func(*raftMessage){
		"":        func(*raftMessage) {},
		"entries": func(m *raftMessage) { m.entries = next.entries },
		"type":    func(m *raftMessage) { m.messageType = pb.MsgHeartbeat },
		"group":   func(m *raftMessage) { m.group++ },
		"epoch":   func(m *raftMessage) { m.epoch++ },
		"to":      func(m *raftMessage) { m.to++ },
		"term":    func(m *raftMessage) { m.term-- },
		"index":   func(m *raftMessage) { m.index-- },
		"commit":  func(m *raftMessage) { m.commit++ },
	} {
		earlier := next
		earlier.entries = nil
		if change(&earlier); next.supersedes(&earlier) != (name == "") {
			t.Errorf("supersedes = %t after a change of field %q", name != "", name)
		}
	}
}
