package control

import (
	"context"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/rpc/clusterclock"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

// A broker that has just started needs one poll of the members, or one snapshot, to learn the time.
const timeWaitTimeout, timePollInterval = 3 * time.Second, 20 * time.Millisecond

// timeSource gives the time that the control plane may rely on.
type timeSource struct {
	brokerID uint16
	clock    *clusterclock.Clock
	shards   []*shardstate.Shard
}

// readPlausibleTime returns the agreed time or, without one, a time that fits the last entry of shards.
func (t *timeSource) readPlausibleTime(shards ...*shardstate.Shard) time.Time {
	now, isAgreed := t.clock.Read()
	if !isAgreed {
		return shardstate.SelectUnconfirmedTime(now, shards...)
	}
	return now
}

// ReadClock implements adminserver.Backend.
func (t *timeSource) ReadClock() time.Time { return t.readPlausibleTime(t.shards...) }

// checkTime fails if ReadClock has only the local clock.
func (t *timeSource) checkTime() *protocol.Error {
	if _, isAgreed := t.clock.Read(); isAgreed {
		return nil
	}
	if _, hasEntry := shardstate.FindLastEntryTime(t.shards...); hasEntry {
		return nil
	}
	return protocol.Errorf(protocol.CodeUnavailable, "broker %d does not know the time, because no other broker confirms its clock", t.brokerID)
}

// WaitForTime implements adminserver.Backend.
func (t *timeSource) WaitForTime(ctx context.Context) *protocol.Error {
	ctx, cancel := context.WithTimeout(ctx, timeWaitTimeout)
	defer cancel()
	failure := t.checkTime()
	for failure != nil && sleep.For(ctx, timePollInterval) == nil {
		failure = t.checkTime()
	}
	return failure
}

var _ = defineGatewayMethod(wire.MethodReadAgreedTime, func(_ context.Context, c *Service, _ struct{}) (time.Time, *protocol.Error) {
	if !c.Clock.HasMemberMajority() {
		return time.Time{}, protocol.Errorf(protocol.CodeUnavailable, "no majority confirms the time of broker %d", c.BrokerID)
	}
	return c.Clock.Now(), nil
})
