package protocol_test

import (
	"reflect"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

func TestWelcomeCarriesICEServersInItsExtension(t *testing.T) {
	servers := []protocol.ICEServer{
		{URLs: []string{"stun:stun.example.com:7400", "stun:stun.example.com:7401"}},
		{URLs: []string{"turn:turn.example.com"}, Username: "viewer", Credential: "secret"},
	}
	frame := protocol.AppendMessage(nil, 1, &protocol.Welcome{ICEServers: servers})
	var welcome protocol.Welcome
	if refusal := protocol.RawMessage(frame).Decode(&welcome); refusal != nil || !reflect.DeepEqual(welcome.ICEServers, servers) {
		t.Fatalf("decoded (%v, %v), expected %v", welcome.ICEServers, refusal, servers)
	}

	frame = protocol.RemoveExtension(frame, 0)
	testutil.RequireEqual(t, "frame without the extension", string(frame), string(protocol.AppendMessage(nil, 1, &protocol.Welcome{})))
	if refusal := protocol.RawMessage(frame).Decode(&welcome); refusal != nil || welcome.ICEServers != nil {
		t.Errorf("decoded (%v, %v) without the extension, expected no server", welcome.ICEServers, refusal)
	}
}
