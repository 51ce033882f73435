package peer

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/protocol"
)

// newQueueFixture returns a sink whose link takes 500 ms for each of 16 chunks.
func newQueueFixture(t *testing.T, now time.Time) *sink {
	p := &Peer{environment: environment{
		title:  buildDubbedTitle(t, time.Second, 0),
		policy: Policy{MaxQueueDelay: 1200 * time.Millisecond}, settings: Settings{UploadBitsPerSecond: 2 * 8 * manifest.ChunkSize},
	}}
	p.cache = newChunkCache(&p.environment, nil)
	p.uploader = &uploader{env: &p.environment, cache: p.cache, uploadQueue: uploadQueue{link: &Uplink{FixedRate: true}}}
	for index := range uint32(16) {
		p.cache.insert(cacheEntry{id: manifest.ChunkID{Index: index}, size: manifest.ChunkSize})
	}
	return &sink{pair: pair{peer: p, state: pairActive, stateSince: now}}
}

func TestUplinkOrdersAndRefusesRequests(t *testing.T) {
	now := time.Now()
	s := newQueueFixture(t, now)
	for _, request := range []peerwire.Request{
		{Index: 0, TimeoutMillis: 9000}, // Would start after 1.5 s.
		{Index: 1, TimeoutMillis: 3000},
		{Index: 2, TimeoutMillis: 900}, // Would end after 1 s, behind the relay.
		{Index: 3, TimeoutMillis: 8000, RelayMbps: 20},
		{Index: 4, TimeoutMillis: 2000},
		{Index: 99, TimeoutMillis: 2000},
	} {
		if err := s.enqueueRequestLocked(&request, now); err != nil {
			t.Fatal(err)
		}
	}
	s.peer.uploader.refuseLateRequestsLocked(now)

	var order []uint32
	for _, request := range s.peer.uploader.queue {
		order = append(order, request.index)
	}
	if expected := []uint32{3, 4, 1}; !slices.Equal(order, expected) || s.queuedCount != len(expected) {
		t.Errorf("queue = %v with queuedCount %d, expected %v", order, s.queuedCount, expected)
	}
	var expected []byte
	for _, refusal := range []protocol.Message{&peerwire.NotHeld{Index: 99}, &peerwire.Busy{Index: 2, DelayMillis: 1000}, &peerwire.Busy{Index: 0, DelayMillis: 2000}} {
		expected = protocol.AppendMessage(expected, 0, refusal)
	}
	if !slices.Equal(s.outbox, expected) {
		t.Errorf("outbox = %x, expected %x", s.outbox, expected)
	}
}

func TestSinkEnforcesProtocolLimits(t *testing.T) {
	now := time.Now()
	s := newQueueFixture(t, now)
	for index := range uint32(peerwire.MaxOutstandingRequests + 1) {
		err := s.enqueueRequestLocked(&peerwire.Request{Index: index}, now)
		if errors.Is(err, peerwire.ErrViolation) != (index == peerwire.MaxOutstandingRequests) {
			t.Errorf("request %d: error = %v", index, err)
		}
	}
	if err := s.subscribeLocked(&peerwire.Interest{Count: peerwire.MaxWindowLength + 1}, now); !errors.Is(err, peerwire.ErrViolation) {
		t.Errorf("oversized Interest: error = %v, expected %v", err, peerwire.ErrViolation)
	}
}

func TestRequestsThatAreNotPaidForDelayNoOthers(t *testing.T) {
	now := time.Now()
	for name, unpaying := range map[string]*sink{"unfunded": {}, "withholding its token": {isFunded: true, refusedSince: now.Add(-tokenWaitTime)}} {
		paying := newQueueFixture(t, now)
		paying.isFunded, unpaying.pair = true, paying.pair
		for index := range uint32(peerwire.MaxOutstandingRequests) {
			testutil.RequireNoError(t, unpaying.enqueueRequestLocked(&peerwire.Request{Index: index, TimeoutMillis: 60000, RelayMbps: 255}, now))
		}
		testutil.RequireNoError(t, paying.enqueueRequestLocked(&peerwire.Request{TimeoutMillis: 9000}, now))
		paying.peer.uploader.refuseLateRequestsLocked(now)
		testutil.RequireEqual(t, "queued requests beside a sink that is "+name, paying.queuedCount, 1)
	}
}
