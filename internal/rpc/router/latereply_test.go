package router

import (
	"sync"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func TestCallReceivesTheLateReplyOfAFormerLeader(t *testing.T) {
	expected := protocol.AppendMessage(nil, 1, &protocol.Balance{Cash: 7})
	for name, testCase := range map[string]struct {
		// packet is nil if the broker stays silent.
		packet     []byte
		isAnswered bool
	}{
		"reply":   {wire.FinishPacket(append(wire.BeginReplies(nil, 1, protocol.CodeOK), expected...), 0), true},
		"failure": {wire.FinishPacket(wire.BeginReplies(nil, 1, protocol.CodeUnknown), 0), false},
		"silence": {nil, false},
	} {
		runWithRouter(t, Options{}, func(f *fixture) {
			f.first.update(func() { f.first.paused = true })
			var failure *protocol.Error
			var lateReply <-chan protocol.RawMessage
			var caller sync.WaitGroup
			caller.Go(func() {
				failure, lateReply = f.router.CallWithLateReply(f.Context(), 0, payword.AccountID{}, &protocol.GetBalance{}, new(protocol.Balance))
			})
			time.Sleep(pingDelay + 2*sweepInterval)
			f.second.update(func() { f.second.claiming = true })
			caller.Wait()
			testutil.RequireEqual(f.T, name+": code", failure.Reason, protocol.CodeUnknown)
			if testCase.packet != nil {
				f.first.update(func() {
					f.first.paused, f.first.claiming = false, false
					f.first.sendLocked(testCase.packet)
				})
			}
			message, isAnswered := <-lateReply
			testutil.RequireEqual(f.T, name+": is answered", isAnswered, testCase.isAnswered)
			testutil.RequireEqual(f.T, name+": has the broker's reply", string(message) == string(expected), testCase.isAnswered)
		})
	}
}
