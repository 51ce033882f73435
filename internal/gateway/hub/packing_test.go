package hub

import (
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

func TestRepliesArePackedOnlyOnRequest(t *testing.T) {
	for acceptsPacked, expectedTypes := range map[bool][2]protocol.Type{
		false: {protocol.TypeJoined, protocol.TypeOpened},
		true:  {protocol.TypePackedJoined, protocol.TypePackedOpened},
	} {
		runHubTest(t, func(t *testing.T, f *hubFixture) {
			f.addHolder()
			v := f.joinSwarm("alice")
			v.send(&protocol.AcceptExtensions{PackedReplies: acceptsPacked}, newJoin())
			assigned := f.grantJoin(1)
			f.answerSubmissions(assigned)
			v.send(&newJoin().Open)
			f.answerSubmissions(&assigned.Opened)
			testutil.RequireEqual(t, "types", [2]protocol.Type{v.received[0].Type(), v.received[1].Type()}, expectedTypes)
		})
	}
}
