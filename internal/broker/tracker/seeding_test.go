package tracker

import (
	"math"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	demandPosition = 2000
	reportTime     = time.Minute
	// streamKiB is what a viewer fetches in reportTime.
	streamKiB = 240 * 256
)

var idleOffer = protocol.FindSeedRange{SpareKbps: 9000, OnlineSeconds: 900, MaxChunkCount: 512}

// addAudience adds count viewers that reach demandPosition at reportTime, and then
// report originKiB each.
func (f *fixture) addAudience(count int, originKiB uint32, modify func(*protocol.Announce)) {
	announce := newAnnounce(demandPosition-240, 0)
	modify(&announce)
	var audience []*Member
	for range count {
		audience = append(audience, f.addMember(announce))
	}
	for _, member := range audience {
		f.RecordOriginBytes(member, originKiB, reportTime)
	}
}

func keepAnnounce(*protocol.Announce) {}

func buildSeederID(index int) payword.AccountID {
	return payword.AccountID{0: byte(index), 1: byte(index >> 8), 15: 1}
}

func buildSeedOffer(index int, offer protocol.FindSeedRange) *wire.SeedOffer {
	return &wire.SeedOffer{FindSeedRange: offer, Account: buildSeederID(index)}
}

// countAssignments makes offers until the tracker has refused many in a row.
func (f *fixture) countAssignments(now time.Duration) (count int) {
	for index := range 1000 {
		if f.AssignSeedRange(buildSeedOffer(index, idleOffer), now).Title != "" {
			count++
		}
	}
	return count
}

func TestSeedRangeCoversTheDemand(t *testing.T) {
	f := newFixture()
	f.addAudience(40, streamKiB, func(a *protocol.Announce) { a.Rendition = 2 })
	f.addAudience(40, 0, func(a *protocol.Announce) { a.Title = "supplied" })
	assigned := f.AssignSeedRange(buildSeedOffer(0, idleOffer), reportTime)
	distance := math.Abs(float64(assigned.FirstChunk) + float64(assigned.ChunkCount)/2 - demandPosition)
	if assigned.Title != "finale" || assigned.Rendition != 2 || distance > bucketLength || assigned.ChunkCount < minSeedLength {
		t.Errorf("range is %+v, expected one of rendition 2 of \"finale\" near chunk %d", assigned, demandPosition)
	}
	// The audience fetches 160 chunks a second, and a seeder serves 4.3.
	if count := f.countAssignments(reportTime); count < 30 || count > 50 {
		t.Errorf("%d ranges were assigned, expected about 37", count)
	}
}

func TestNoSeedRangeWithoutReturn(t *testing.T) {
	for name, testCase := range map[string]struct {
		viewerCount int
		modify      func(*protocol.Announce)
		offer       protocol.FindSeedRange
		delay       time.Duration
	}{
		"small swarm":  {minSeededMembers - 1, keepAnnounce, idleOffer, 0},
		"premium":      {40, func(a *protocol.Announce) { a.Premium = true }, idleOffer, 0},
		"start-ups":    {40, func(a *protocol.Announce) { a.Position, a.ChunksPerMinute = 0, 30 }, idleOffer, 0},
		"nobody plays": {40, func(a *protocol.Announce) { a.ChunksPerMinute = 0 }, idleOffer, 0},
		"spare capacity": {40, func(a *protocol.Announce) {
			a.SpareKbps, a.Position, a.ChunksPerMinute, a.HeldBehind = 50_000, demandPosition, 1, 200
		}, idleOffer, 0},
		"demand is old": {40, keepAnnounce, idleOffer, 5 * time.Minute},
		"short stay":    {40, keepAnnounce, protocol.FindSeedRange{SpareKbps: 3000, OnlineSeconds: 120, MaxChunkCount: 512}, 0},
		"small cache":   {40, keepAnnounce, protocol.FindSeedRange{SpareKbps: 9000, OnlineSeconds: 900, MaxChunkCount: 64}, 0},
	} {
		f := newFixture()
		f.addAudience(testCase.viewerCount, streamKiB, testCase.modify)
		if assigned := f.AssignSeedRange(buildSeedOffer(0, testCase.offer), reportTime+testCase.delay); assigned.Title != "" {
			t.Errorf("%s: range is %+v, expected none", name, assigned)
		}
	}
}

func TestFalseReportCountsAsTwoViewersAtMost(t *testing.T) {
	f := newFixture()
	f.addAudience(40, 0, keepAnnounce)
	for range 100 {
		f.RecordOriginBytes(f.members[0], math.MaxUint32, reportTime+time.Millisecond)
	}
	f.RecordOriginBytes(f.members[0], math.MaxUint32, 2*reportTime)
	if count := f.countAssignments(2 * reportTime); count > 2 {
		t.Errorf("%d ranges were assigned, expected at most 2", count)
	}
}

func TestUploaderThatHoldsNothingPreventsNoSeeding(t *testing.T) {
	f := newFixture()
	f.addAudience(40, streamKiB, keepAnnounce)
	f.addMember(protocol.Announce{Title: "finale", Position: demandPosition, SpareKbps: 1000, Transports: 1})
	if count := f.countAssignments(reportTime); count < 30 {
		t.Errorf("%d ranges were assigned, expected at least 30", count)
	}
}
