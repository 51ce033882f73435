package router

import (
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/protocol"
)

func TestLaterClaimOfAGivenUpDiskGetsNoRequest(t *testing.T) {
	runWithRouter(t, Options{minGenerations: config.ShardGenerations{256}}, func(f *fixture) {
		f.first.update(func() { f.first.generation = []byte{0, 1} })
		f.second.update(func() { f.second.claiming, f.second.generation = true, []byte{255, 0} })
		f.send(1)
		f.expectReply(1, protocol.CodeOK, 0)
		f.first.update(func() { f.first.claiming = false })
		f.send(2)
		f.expectReply(2, protocol.CodeUnavailable, maxHoldTime)
		testutil.RequireEqual(f, "batches of the given-up disk", f.second.countBatches(), 0)

		// The broker has been rebuilt, and leads again.
		f.second.update(func() { f.second.claiming = false })
		f.send(3)
		f.second.update(func() { f.second.claiming, f.second.generation = true, []byte{0, 1} })
		f.expectReply(3, protocol.CodeOK, 0)
	})
}

func TestRequiredGenerationsHoldUntilTheirRelease(t *testing.T) {
	runWithRouter(t, Options{}, func(f *fixture) {
		f.first.update(func() { f.first.claiming, f.first.generation = false, []byte{0, 0} })
		releaseFirst, err := f.router.RequireGenerations(config.ShardGenerations{1})
		testutil.RequireNoError(f, err)
		// The given-up disks elect their leader while the request waits.
		f.send(1)
		f.first.update(func() { f.first.claiming = true })
		f.expectReply(1, protocol.CodeUnavailable, maxHoldTime)

		releaseSecond, err := f.router.RequireGenerations(config.ShardGenerations{1})
		if err == nil {
			f.Error("RequireGenerations has accepted a leader of generation 0")
		}
		releaseFirst()
		f.send(2)
		f.expectReply(2, protocol.CodeUnavailable, maxHoldTime)
		testutil.RequireEqual(f, "batches of the given-up disk", f.first.countBatches(), 0)
		releaseSecond()
		f.send(3)
		f.expectReply(3, protocol.CodeOK, 0)
	})
}

func TestBrokerThatReportsNoGenerationServesAfterAnOverride(t *testing.T) {
	runWithRouter(t, Options{minGenerations: config.ShardGenerations{1}}, func(f *fixture) {
		f.send(1)
		f.expectReply(1, protocol.CodeOK, 0)
	})
}
