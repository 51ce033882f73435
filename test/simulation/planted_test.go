package simulation

import (
	"flag"
	"fmt"
	"testing"

	"github.com/novellastream/chunkpay/test/planted"
)

var plantedSeedCount = flag.Int("planted", 0, "run TestPlantedBugsAreCaught with at most this many seeds per bug")

var plantedBugs = []struct{ name, file, original, replacement string }{
	{"acknowledgement before fsync", "replica/core/replica.go", "if r.group.isSynced() {", "if true {"},
	{"stale read", "replica/core/leadership.go",
		"l.waitingReads = append(l.waitingReads, read)", "l.confirmedReads = append(l.confirmedReads, readRound{reads: []func(error){read}})"},
	{"lost high-water mark", "ledger/redeem.go", "*mark += tokenCount", "*mark = claim.Index"},
	{"vote from an old disk", "replica/core/core.go", "state.Recovering || !verified", "false"},
	{"doubled refund", "ledger/billing_hooks.go", "b.addCredit(row, record.class, refund)", "b.addCredit(row, record.class, 2*refund)"},

	{"runtime record ignores the sequence", "replica/core/state.go", " && s.Sequence >= record.Sequence", ""},
	{"vote below the floor", "replica/core/replica.go", ".isBefore(r.state.Floor) {", ".isBefore(Position{}) {"},
	{"campaign below the floor", "replica/core/election.go", "r.state.Floor == Position{} && ", ""},
	{"recovery from all but one replica", "replica/core/recovery.go", "if len(r.listSilentNodes()) > 0 {\n\t\treturn\n\t}",
		"if silent := r.listSilentNodes(); len(silent) > 1 {\nreturn\n} else if len(silent) == 1 {\nr.recovery.replies[silent[0]] = &recoveryReply{}\n}"},
	{"heartbeat commits an unconfirmed log", "replica/core/recovery.go", "if heartbeat.commit <= m.confirmedIndex {", "if true {"},
	{"wiped node recreates its replica", "replica/core/group.go", "own.BootNonce == g.core.bootNonce", "own.ID != 0"},

	{"import stops at the commit index of a majority", "replica/core/survivors.go",
		"LastIndex: last.Index}", "LastIndex: stored[mostRecent].State.Replica.CommitIndex}"},
	{"import takes the whole log of a minority", "replica/core/survivors.go",
		"stored[mostCommitted].State.Replica.CommitIndex}, nil", "stored[mostCommitted].State.Replica.LastIndex}, nil"},
}

// TestPlantedBugsAreCaught shows that the checks can fail. It compiles the
// simulation once per bug, so it runs only on request.
func TestPlantedBugsAreCaught(t *testing.T) {
	if *plantedSeedCount == 0 {
		t.Skip("enable with -planted 2000")
	}
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			planted.RequireCaught(t, planted.Bug{Name: bug.name, File: bug.file, Original: bug.original, Replacement: bug.replacement},
				`seed \d+ at .*`, "-run", "TestSeeds", ".", "-failures", "1", "-seeds", fmt.Sprint(*plantedSeedCount))
		})
	}
}
