package control

import (
	"context"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

// A broker that has just started needs one poll of the members, or one snapshot, to learn the time.
const timeWaitTimeout, timePollInterval = 3 * time.Second, 20 * time.Millisecond

// readPlausibleTime returns the agreed time or, without one, a time that fits the last entry of shards.
func (c *Service) readPlausibleTime(shards ...*shardstate.Shard) time.Time {
	now, isAgreed := c.Clock.Read()
	if !isAgreed {
		return shardstate.SelectUnconfirmedTime(now, shards...)
	}
	return now
}

// ReadClock implements adminserver.Backend.
func (c *Service) ReadClock() time.Time { return c.readPlausibleTime(c.Shards...) }

// checkTime fails if ReadClock has only the local clock.
func (c *Service) checkTime() *protocol.Error {
	if _, isAgreed := c.Clock.Read(); isAgreed {
		return nil
	}
	if _, hasEntry := shardstate.FindLastEntryTime(c.Shards...); hasEntry {
		return nil
	}
	return protocol.Errorf(protocol.CodeUnavailable, "broker %d does not know the time, because no other broker confirms its clock", c.BrokerID)
}

// WaitForTime implements adminserver.Backend.
func (c *Service) WaitForTime(ctx context.Context) *protocol.Error {
	ctx, cancel := context.WithTimeout(ctx, timeWaitTimeout)
	defer cancel()
	failure := c.checkTime()
	for failure != nil && sleep.For(ctx, timePollInterval) == nil {
		failure = c.checkTime()
	}
	return failure
}

var _ = defineGatewayMethod(wire.MethodReadAgreedTime, func(_ context.Context, c *Service, _ struct{}) (time.Time, *protocol.Error) {
	if !c.Clock.HasMemberMajority() {
		return time.Time{}, protocol.Errorf(protocol.CodeUnavailable, "no majority confirms the time of broker %d", c.BrokerID)
	}
	return c.Clock.Now(), nil
})
