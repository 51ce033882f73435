package ledger

import (
	"fmt"
	"slices"
	"testing"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// startRestoredGeneration does to every shard what a restore does after its replay.
func (f *fixture) startRestoredGeneration(generation uint16, id RestoreID, incarnation uint32) (writeOff int64) {
	for index, shard := range f.shards {
		f.applyBatch(uint16(index), func(b *Batch) {
			b.Append(&op.Upgrade{Version: op.LatestVersion})
			b.Append(&op.StartGeneration{Generation: generation, IsConsistent: true})
		})
		shard.MarkRestored(id, incarnation)
	}
	return AlignShards(f.shards)
}

func TestRetriedOpenHasTheSameGrantsInEveryIncarnation(t *testing.T) {
	for _, incarnation := range []uint32{1, 255, 256, 511, 512, 4096, MaxIncarnation} {
		f := newFixture(t, 2)
		f.fundAccount(payer, payword.Cash, 1e9)
		f.startRestoredGeneration(1, RestoreID{1}, incarnation)
		d := f.startDevice(payer)
		request := d.buildOpen(payee, 1, payword.MaxChainLength, 0)
		first, retry := d.applyOpen(request), d.applyOpen(request)
		if !slices.Equal(retry.Grants, first.Grants) {
			t.Fatalf("incarnation %d: the retry has grants %+v, expected %+v", incarnation, retry.Grants, first.Grants)
		}
		expectEqual(t, "credit", d.redeemChain(buildTerms(payer, payee, retry.Tariff, retry.Grants[1]), 7, true), Credit{TokenCount: 7})
	}
}

func TestPackedGrantRoundTripsAtItsLimits(t *testing.T) {
	s := newState(0, 1)
	expectRoundTrip := func(grant Grant) {
		var unpacked Grant
		s.unpackGrant(&unpacked, grant.pack(), 0)
		expectEqual(t, "unpacked grant", unpacked, grant)
	}
	for code := range protocol.Code(255) {
		expectRoundTrip(Grant{Code: code + 1})
	}
	for incarnation := range uint64(MaxIncarnation + 1) {
		first := incarnation << incarnationShift
		s.counterparts[0].currentIssued().next = first + maxChainNumber + 1
		expectRoundTrip(Grant{Chain: payword.ChainID{Sequence: first}, Length: 1, Class: payword.Allowance})
		expectRoundTrip(Grant{Chain: payword.ChainID{Sequence: first + maxChainNumber}, Length: payword.MaxChainLength, Class: payword.Cash})
	}
}

func TestSequenceNeverEntersTheNextIncarnation(t *testing.T) {
	d := newFundedDevice(t, payword.Cash, 1e9)
	d.upgradeShards()
	d.shards[0].counterparts[1].currentIssued().next = maxChainNumber - 1
	grants := d.applyOpen(d.buildOpen(payee, 5, 5)).Grants
	expectEqual(t, "codes", [2]protocol.Code{grants[0].Code, grants[1].Code}, [2]protocol.Code{protocol.CodeOK, protocol.CodeOverflow})
}

func TestRestoreIDCoversTheGenerationsUpToTheNextRestore(t *testing.T) {
	f := newFixture(t, 1)
	f.startRestoredGeneration(2, RestoreID{1}, 1)
	f.startRestoredGeneration(4, RestoreID{2}, 1)
	loaded := NewShard(0, 1)
	restoreShard(t, loaded, encodeSnapshot(t, f.shards[0].Snapshot()))
	for generation, expected := range []RestoreID{{}, {}, {1}, {1}, {2}, {2}} {
		expectEqual(t, fmt.Sprint("ID of generation ", generation), loaded.FindRestoreID(uint16(generation)), expected)
	}
}
