package gateway

import (
	"testing"

	"github.com/novellastream/chunkpay/internal/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

func newOpenForPeers() *protocol.OpenForPeers {
	return &protocol.OpenForPeers{Open: protocol.Open{Sequence: 1, Chains: make([]protocol.ChainRequest, 3)}}
}

func TestOpenForPeersIsSubmittedWithTheHoldersOfItsSearch(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		alice := f.joinSwarm("alice")
		ahead := newAnnounce("finale")
		ahead.Position, ahead.HeldBehind = 100, 100
		f.fleet.addGateway().joinSwarm("bob").send(ahead)
		alice.send(&protocol.FindPeers{Count: 12}, newOpenForPeers())
		var peers protocol.Peers
		alice.expect(&peers)
		var open protocol.Open
		if len(f.submissions) != 1 || f.submissions[0].message.Decode(&open) != nil || len(open.Chains) != 1 || open.Chains[0].Payee != peers.Candidates[0].Handle {
			t.Fatalf("%d submissions with %+v, expected one Open with one chain for %+v", len(f.submissions), open, peers.Candidates)
		}
		f.answerSubmissions(new(protocol.Opened))
		alice.expect(new(protocol.Opened))
	})
}

func TestOpenForPeersWithoutAHolderOpensNothing(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		alice := f.joinSwarm("alice")
		alice.send(newOpenForPeers())
		alice.expectRefusal(protocol.CodeNotFound)
		alice.send(&protocol.FindPeers{Count: 12}, newOpenForPeers())
		alice.expect(new(protocol.Peers))
		alice.expectRefusal(protocol.CodeNotFound)
		testutil.RequireEqual(t, "submissions", len(f.submissions), 0)
	})
}
