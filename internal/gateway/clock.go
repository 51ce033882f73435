package gateway

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/rpc/clusterclock"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
)

const (
	clockReviewInterval = 500 * time.Millisecond
	// clockPollInterval applies while the local clock has the agreed time, and clockRetryInterval otherwise.
	clockPollInterval, clockRetryInterval = time.Minute, 5 * time.Second
	clockPollTimeout                      = time.Second
	// maxPolledBrokerCount outvotes a broker that is cut off with a time which the others have replaced.
	maxPolledBrokerCount = 3
)

// newFallbackClock returns the mtls.Network.ReadFallbackClock that belongs to clock: the local time if that is not
// in use, and otherwise one that has followed no jump. A jump may precede the first answer of a broker.
func newFallbackClock(clock *clusterclock.Clock) func() time.Time {
	startTime, monotonicStart := clock.ReadLocal().Round(0), time.Now()
	return func() time.Time {
		if local := clock.ReadLocal(); local.Sub(clock.Now()).Abs() > clusterclock.Tolerance {
			return local
		}
		return startTime.Add(time.Since(monotonicStart))
	}
}

// followClock keeps s.clock at the time on which the brokers agree, until ctx ends.
// With a wrong time the gateway would refuse every login, and a balancer would send it all new viewers.
func (s *Server) followClock(ctx context.Context) {
	var nextPollAt time.Time
	for wasAgreed := false; ctx.Err() == nil; _ = sleep.For(ctx, clockReviewInterval) {
		_, isAgreed := s.clock.Read()
		metadata, hasJumped := s.router.Metadata(), wasAgreed && !isAgreed
		if metadata == nil || !hasJumped && time.Now().Before(nextPollAt) {
			continue
		}
		offsets := s.pollBrokerClocks(ctx, metadata.Brokers)
		// Each answer stands for a majority, so it counts twice and the local clock only breaks a tie.
		offset, hasMajority := s.clock.RecordOffsets(slices.Repeat(offsets, 2), 2, 1+2*len(offsets))
		if offset != 0 {
			s.logger.Error("the local clock differs from the time of the brokers", "offset", offset)
		}
		if nextPollAt = time.Now().Add(clockRetryInterval); hasMajority && offset == 0 {
			nextPollAt = time.Now().Add(clockPollInterval)
		}
		if hasMajority {
			s.clock.recordReference()
		}
		_, wasAgreed = s.clock.Read()
	}
}

// pollBrokerClocks returns the agreed times of a few brokers less the local time.
func (s *Server) pollBrokerClocks(ctx context.Context, brokers []wire.BrokerAddress) (offsets []time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, clockPollTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	start := s.clock.ReadLocal().Round(0)
	for _, index := range rand.Perm(len(brokers))[:min(len(brokers), maxPolledBrokerCount)] {
		calls.Go(func() {
			var answer wire.ControlAnswer[time.Time]
			err := s.callControlMethod(ctx, brokers[index], wire.MethodReadAgreedTime, struct{}{}, &answer)
			if err == nil && answer.Failure == nil {
				mutex.Lock()
				defer mutex.Unlock()
				offsets = append(offsets, answer.Result.Sub(start))
			}
		})
	}
	calls.Wait()
	// Offsets from a time before a pause or a jump of the local clock would be wrong.
	if s.clock.ReadLocal().Round(0).Sub(start).Abs() > 2*clockPollTimeout {
		return nil
	}
	return offsets
}
