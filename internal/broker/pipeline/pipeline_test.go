package pipeline

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

func TestRepliesAreWrittenAtEndOfRoundOrAfterDelay(t *testing.T) {
	for _, otherActiveSize := range []int{0, 1} {
		owner := newOfflinePipeline(createCluster(t))
		c := &connection{pipeline: owner, writeSignal: make(chan struct{}, 1)}
		// An empty open is refused during decoding, so its reply needs no replica.
		p := decodeBatch(owner, testutil.Must(parseBatch(c, encodeRequests(&protocol.Open{}))), 0)
		p.buildEntry()
		owner.activeSize = otherActiveSize
		owner.answer([]*proposal{p})
		if otherActiveSize == 0 && len(c.writeSignal) == 0 {
			t.Error("the last answer of a round did not wake the writer")
		}
		testutil.WaitUntil(t, time.Minute, "the writer is woken", func() bool { return len(c.writeSignal) == 1 })
	}
}
