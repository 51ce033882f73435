package tracker

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

// voteTime gives the members of a fixture full active time.
const voteTime = fullWeightActiveTime

func (f *fixture) addUploader() *Member { return f.addMember(newAnnounce(200, 50_000)) }

func (f *fixture) addRequester() *Member { return f.addMember(newAnnounce(100, 0)) }

// reportResult has uploaders introduced to reporter, which reports result of each.
func (f *fixture) reportResult(reporter *Member, result protocol.PairResult, uploaders ...*Member) {
	f.findPeers(reporter, protocol.MaxPeersPerReply, voteTime)
	for _, uploader := range uploaders {
		f.RecordOutcome(reporter, protocol.Outcome{Uploader: uploader.Handle.Account, Result: result}, voteTime)
	}
}

func (f *fixture) refreshMembers(now time.Duration) {
	for _, member := range f.members {
		f.Refresh(member, now)
	}
}

func TestProvenUploaderPrecedesAnyNumberOfHigherClaims(t *testing.T) {
	f := newFixture()
	proven := f.addMember(newAnnounce(200, 3000))
	f.reportResult(f.addRequester(), protocol.PairServed, proven)
	claim, request := newAnnounce(200, 50_000), newAnnounce(100, 0)
	claim.Network, request.Network = 7, 7
	for range 2 * maxScanCount {
		f.addMember(claim)
	}
	f.refreshMembers(voteTime)
	best := f.FindCandidates(nil, f.addMember(request), 12, voteTime)[0]
	if best.Peer != proven.Peer || best.Standing != protocol.StandingProven {
		t.Errorf("the best candidate is %+v, expected the proven peer %d", best, proven.Peer)
	}
}

func TestSuspectIsIntroducedLastAlsoAfterARejoin(t *testing.T) {
	f := newFixture()
	suspect, unknown := f.addUploader(), f.addMember(newAnnounce(200, 600))
	laterReporters := []*Member{f.addRequester(), f.addRequester()}
	f.reportResult(f.addRequester(), protocol.PairFailed, suspect)
	f.ExpireAccounts(voteTime)
	f.Remove(suspect)
	f.Announce(suspect, new(newAnnounce(700, 50_000)), voteTime)
	candidates := f.FindCandidates(nil, f.addRequester(), 12, voteTime)
	if len(candidates) != 2 || candidates[0].Peer != unknown.Peer || !candidates[1].HoldsNext || candidates[1].Standing != protocol.StandingSuspect {
		t.Errorf("candidates = %+v, expected peer %d and then the suspect", candidates, unknown.Peer)
	}
	testutil.RequireEqual(t, "suspects after one report", len(f.ListSuspects(voteTime)), 0)
	for _, reporter := range laterReporters {
		f.reportResult(reporter, protocol.PairFailed, suspect)
	}
	suspects := f.ListSuspects(voteTime)
	if expected := (Suspect{Account: suspect.Handle.Account, Weight: 3, FailedCount: 3, ConnectionCount: 1}); len(suspects) != 1 || suspects[0] != expected {
		t.Errorf("suspects = %+v, expected only %+v", suspects, expected)
	}
	testutil.RequireEqual(t, "suspects after voteLifetime", len(f.ListSuspects(voteTime+voteLifetime)), 0)
}

func TestOutcomeNeedsAnIntroductionAndAKnownResult(t *testing.T) {
	f := newFixture()
	uploader, reporter := f.addUploader(), f.addRequester()
	f.RecordOutcome(reporter, protocol.Outcome{Uploader: uploader.Handle.Account, Result: protocol.PairServed}, voteTime)
	f.reportResult(uploader, protocol.PairServed, uploader)
	f.reportResult(reporter, protocol.PairFailed+1, uploader)
	testutil.RequireEqual(t, "votes", len(uploader.account.votes), 0)
}

func TestReporterHasOneVoteAndCanReviseIt(t *testing.T) {
	f := newFixture()
	uploader, reporter := f.addUploader(), f.addRequester()
	for range 3 {
		f.reportResult(reporter, protocol.PairServed, uploader)
	}
	testutil.RequireEqual(t, "positive weight", uploader.account.positiveWeight, unknownReporterWeight)
	f.reportResult(reporter, protocol.PairFailed, uploader)
	testutil.RequireEqual(t, "positive weight after the revision", uploader.account.positiveWeight, 0)
	testutil.RequireEqual(t, "standing", uploader.account.standing, protocol.StandingSuspect)
}

func TestVotesOfOneReporterHaveBoundedWeight(t *testing.T) {
	for result, expectedLimit := range map[protocol.PairResult]float32{protocol.PairServed: 1, protocol.PairFailed: 4} {
		f := newFixture()
		var uploaders []*Member
		for range 20 {
			uploaders = append(uploaders, f.addUploader())
		}
		f.reportResult(f.addRequester(), result, uploaders...)
		f.refreshMembers(voteTime + undisputedInterval)
		var totalWeight float32
		for _, uploader := range uploaders {
			totalWeight += uploader.account.positiveWeight + uploader.account.negativeWeight
			testutil.RequireEqual(t, "standing", uploader.account.standing, protocol.StandingUnknown)
		}
		if totalWeight < expectedLimit/2 || totalWeight > expectedLimit {
			t.Errorf("20 votes of result %d weigh %v, expected nearly %v", result, totalWeight, expectedLimit)
		}
	}
}

func TestVotesOfNewOrDepartedAccountsChangeNoStanding(t *testing.T) {
	f := newFixture()
	uploader, departing := f.addUploader(), f.addRequester()
	f.ExpireAccounts(voteTime - 10*time.Second)
	for range maxVotes {
		f.reportResult(f.addRequester(), protocol.PairFailed, uploader)
	}
	testutil.RequireEqual(t, "standing after the votes of new accounts", uploader.account.standing, protocol.StandingUnknown)
	f.reportResult(departing, protocol.PairFailed, uploader)
	testutil.RequireEqual(t, "standing after the vote of a senior account", uploader.account.standing, protocol.StandingSuspect)
	f.ExpireAccounts(voteTime)
	for _, member := range f.members[1:] {
		f.Remove(member)
	}
	f.Refresh(uploader, 2*voteTime)
	testutil.RequireEqual(t, "negative weight after the reporters have left", uploader.account.negativeWeight, 0)
}
