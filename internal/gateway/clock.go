package gateway

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/base/retry"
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

// firstClockRetries applies until the first agreed time, for which logins wait.
var firstClockRetries = retry.Policy{InitialDelay: 20 * time.Millisecond, MaxDelay: time.Second, Timeout: retry.NoTimeout}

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
// With a wrong time the gateway would refuse every login, or accept expired ones.
func (s *Server) followClock(ctx context.Context) {
	for s.router.Metadata() == nil {
		if sleep.For(ctx, firstClockRetries.InitialDelay) != nil {
			return
		}
	}
	pollInterval, err := retry.Do(ctx, firstClockRetries, func() (time.Duration, error) { return s.updateClock(ctx) })
	if err != nil {
		return
	}
	s.logins.recordAgreedTime()
	polledAt, wasAgreed := time.Now(), true
	for sleep.For(ctx, clockReviewInterval) == nil {
		_, isAgreed := s.clock.Read()
		if hasJumped := wasAgreed && !isAgreed; !hasJumped && time.Since(polledAt) < pollInterval {
			continue
		}
		pollInterval, _ = s.updateClock(ctx) // The clock keeps the last agreed time.
		polledAt = time.Now()
		_, wasAgreed = s.clock.Read()
	}
}

// updateClock returns the time until the next call, also with an error.
func (s *Server) updateClock(ctx context.Context) (time.Duration, error) {
	offsets := s.pollBrokerClocks(ctx, s.router.Metadata().Brokers)
	// Each answer stands for a majority, so it counts twice and the local clock only breaks a tie.
	offset, hasMajority := s.clock.RecordOffsets(slices.Repeat(offsets, 2), 2, 1+2*len(offsets))
	if !hasMajority {
		return clockRetryInterval, fmt.Errorf("no majority among the times of %d brokers", len(offsets))
	}
	if offset != 0 {
		s.logger.Error("the local clock differs from the time of the brokers", "offset", offset)
		return clockRetryInterval, nil
	}
	return clockPollInterval, nil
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
