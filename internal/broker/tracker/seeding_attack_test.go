package tracker

import (
	"bytes"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// call sends request, and decodes the only item of the output into reply.
func (g *fakeGateway) call(peer protocol.PeerID, request, reply protocol.Message) {
	g.send(peer, request, false)
	_, items, err := wire.ReadPacket(bytes.NewReader(g.AppendOutput(nil)), nil, wire.MaxRepliesSize)
	testutil.RequireNoError(g.t, err)
	_, message, _, err := wire.SplitItem(items)
	testutil.RequireNoError(g.t, err)
	if refusal := message.Decode(reply); refusal != nil {
		g.t.Fatal(refusal)
	}
}

func (g *fakeGateway) requestRange(seeder payword.AccountID, offer protocol.FindSeedRange) (assigned protocol.SeedRange) {
	g.call(0, &wire.SeedOffer{FindSeedRange: offer, Account: seeder}, &assigned)
	return assigned
}

// countSeededRanges returns how many of 30 seeders are sent to a title whose demand just
// suffices for them. attack runs once a second, from two minutes before the first seeder.
func countSeededRanges(t *testing.T, seed uint64, attack func(g *fakeGateway)) (rangeCount int) {
	const viewerCount, seederCount, attackSeconds = 33, 30, 120
	synctest.Test(t, func(t *testing.T) {
		service := newTestService()
		g := connectGateway(t, service, 0)
		for range attackSeconds {
			time.Sleep(time.Second)
			for index := range viewerCount {
				g.send(protocol.PeerID(index), &wire.Member{Account: payword.AccountID{1, byte(index)}, Announce: newAnnounce(demandPosition, 0), OriginKiB: 900}, false)
			}
			attack(g)
		}
		// The seeders get the same random numbers, however many the attack has drawn.
		service.getTracker().random = New(seed).random
		for index := range seederCount {
			if g.requestRange(payword.AccountID{2, byte(index)}, idleOffer).Title == "finale" {
				rangeCount++
			}
		}
	})
	return rangeCount
}

func TestOneAccountChangesTheRangesOfAtMostTwoSeeders(t *testing.T) {
	const connectionCount, firstPeer = 64, 100
	attacker := payword.AccountID{3}
	takeRanges := func(g *fakeGateway) {
		for range 16 {
			g.requestRange(attacker, protocol.FindSeedRange{SpareKbps: math.MaxUint32, OnlineSeconds: 3600, MaxChunkCount: 512})
		}
	}
	announceOnAll := func(announce protocol.Announce, originKiB uint32) func(*fakeGateway) {
		return func(g *fakeGateway) {
			for index := range protocol.PeerID(connectionCount) {
				g.send(firstPeer+index, &wire.Member{Account: attacker, Announce: announce, OriginKiB: originKiB}, false)
			}
		}
	}
	unwatched := newAnnounce(demandPosition, 0)
	unwatched.Title = "unwatched"
	claimCapacity := announceOnAll(protocol.Announce{Title: "finale", Position: demandPosition, HeldAhead: 10, SpareKbps: 50_000, Transports: 1}, 0)
	for name, attack := range map[string]func(*fakeGateway){
		"takes ranges":                     takeRanges,
		"reports demand":                   announceOnAll(unwatched, math.MaxUint32),
		"claims capacity":                  claimCapacity,
		"takes ranges and claims capacity": func(g *fakeGateway) { takeRanges(g); claimCapacity(g) },
	} {
		for seed := range uint64(8) {
			rangeCount, expectedCount := countSeededRanges(t, seed, attack), countSeededRanges(t, seed, func(*fakeGateway) {})
			t.Logf("seed %d: %d seeders get a range while the account %s, and otherwise %d", seed, rangeCount, name, expectedCount)
			if expectedCount < 24 || rangeCount < expectedCount-2 {
				t.Error("expected at least 24, and at most 2 fewer under attack")
			}
		}
	}
}
