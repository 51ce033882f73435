package broker

import (
	"context"
	"errors"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/broker/settings"
	"github.com/novellastream/chunkpay/internal/broker/settlement"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/replica"
	"github.com/novellastream/chunkpay/internal/rpc/pacing"
	"github.com/novellastream/chunkpay/internal/rpc/router"
)

const (
	// greetingInterval applies once the clocks agree and the ledger is upgraded.
	greetingInterval = 10 * time.Second
	greetingTimeout  = time.Second
)

// greeting is what brokers tell each other to agree on the time, the ledger's version and its erasures.
type greeting struct {
	Time          time.Time
	LatestVersion uint16
	// ErasureCounts is indexed by shard.
	ErasureCounts []uint64
}

var greetMethod = defineControlMethod("Greet", func(_ context.Context, b *broker, _ struct{}) greeting {
	return greeting{Time: b.clock.ReadLocal(), LatestVersion: op.LatestVersion, ErasureCounts: b.countAppliedErasures()}
})

// followMembers keeps the clock agreed, and upgrades the ledger once every member supports that.
func (b *broker) followMembers(ctx context.Context) {
	var lastGreeting time.Time
	for running := true; running; running = pacing.WaitForAlignedTime(ctx, settlement.Interval) {
		if !b.isSettled() || time.Since(lastGreeting) > greetingInterval {
			lastGreeting = time.Now()
			b.greetMembers(ctx)
		}
	}
}

// isSettled reports whether a greeting can bring nothing but a more recent time.
func (b *broker) isSettled() bool {
	_, isAgreed := b.clock.Read()
	return isAgreed && b.supportsLatestVersion.Load()
}

// getSupportedVersion returns the highest ledger version that every member is known to support.
func (b *broker) getSupportedVersion() uint16 {
	if b.supportsLatestVersion.Load() {
		return op.LatestVersion
	}
	return op.Version2
}

func (b *broker) greetMembers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, greetingTimeout)
	defer cancel()
	status, start := b.node.Status(), b.clock.ReadLocal().Round(0)
	var offsets []time.Duration
	versions, minClockCount := map[uint16]uint16{b.id: op.LatestVersion}, min(2, b.cluster.ReplicaCount)
	for _, answer := range greetMethod.callEach(ctx, b, b.listOtherMembers(), struct{}{}) {
		if answer.err == nil {
			b.erasures.recordReport(answer.result.ErasureCounts)
			offsets = append(offsets, answer.result.Time.Sub(start))
			versions[answer.node.ID] = answer.result.LatestVersion
		}
	}
	// After an override, this broker is a shard's only voter, and no other may exist to confirm its clock.
	if _, isAgreed := b.clock.Read(); !isAgreed && b.isOnlyVoter(&status) {
		minClockCount = 1
	}
	// Offsets from a time before a pause or a jump of the local clock would be wrong.
	if elapsed := b.clock.ReadLocal().Round(0).Sub(start); elapsed.Abs() < 2*greetingTimeout {
		b.recordClockOffsets(offsets, minClockCount)
	}
	b.recordMemberVersions(status.Members, versions)
}

// recordMemberVersions takes the latest version of each broker that answered, by ID. A local
// shard at some version also proves that every member supports it.
func (b *broker) recordMemberVersions(members []replica.Member, versions map[uint16]uint16) {
	var supported uint16
	for index, member := range members {
		if version := versions[uint16(member.ID)]; index == 0 || version < supported {
			supported = version
		}
	}
	for _, shard := range b.shards {
		supported = max(supported, shard.Ledger.Version())
	}
	if supported >= op.LatestVersion {
		b.supportsLatestVersion.Store(true)
	}
}

func (b *broker) isOnlyVoter(status *replica.Status) bool {
	for _, group := range status.Groups {
		if group.Serving && len(group.Voters) == 1 && uint16(group.Voters[0]) == b.id {
			return true
		}
	}
	return false
}

func (b *broker) recordClockOffsets(offsets []time.Duration, minCount int) {
	offset, isAgreed := b.clock.RecordOffsets(offsets, minCount)
	if isAgreed {
		b.clockOffset.Set(offset.Seconds())
	}
	if offset != 0 {
		b.logger.Error("the local clock is wrong, so the time of the other brokers is used", "offset", offset)
	}
}

// finishUpgrade learns the members' versions, and returns an error until the stored settings have windows.
func (b *broker) finishUpgrade(ctx context.Context) error {
	if !b.isSettled() {
		b.greetMembers(ctx)
	}
	if !b.settings.GetActive().HasWindows {
		if b.settings.Refresh(ctx); !b.settings.GetActive().HasWindows {
			return errors.New("the settings have no windows yet; the leader of shard 0 stores them once the brokers' clocks agree")
		}
	}
	return nil
}

// ReadClock implements adminserver.Backend.
func (b *broker) ReadClock() time.Time { return b.clock.Now() }

// WaitForLedgerVersion implements adminserver.Backend. A broker that has just started
// would otherwise omit the write ID.
func (b *broker) WaitForLedgerVersion(ctx context.Context, timeout time.Duration) {
	for deadline := time.Now().Add(timeout); !b.supportsLatestVersion.Load() && b.settings.GetActive() == nil; {
		if time.Now().After(deadline) || sleep.For(ctx, settings.RetryInterval) != nil {
			return
		}
	}
	if !b.supportsLatestVersion.Load() {
		b.recordMemberVersions(nil, nil) // The local shards may have loaded since the last greeting.
	}
}

// BuildRequest implements adminserver.Backend. Until every member is known to support
// op.Version3, it omits the write ID.
func (b *broker) BuildRequest(shard uint16, request *op.Request) router.Request {
	if b.getSupportedVersion() < op.Version3 {
		request.WriteID = op.WriteID{}
	}
	return router.Request{Shard: shard, Message: request}
}
