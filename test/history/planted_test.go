package history

import (
	"errors"
	"flag"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/test/planted"
)

var plantedFlag = flag.Uint64("planted", 0, "run TestPlantedBugsAreCaught with at most this many seeds per bug")

// slowDisk is no bug. It holds each log batch in the process for 40 ms, so that a
// kill loses the batch in progress, as a power loss during its fsync would.
var slowDisk = planted.Bug{
	File:     "replica/host.go",
	Original: "err := h.store.Write(stamp, writes)", Replacement: "time.Sleep(40 * time.Millisecond); err := h.store.Write(stamp, writes)",
}

// plantedBugs pairs each bug with the faults that expose it. All run on slowDisk.
var plantedBugs = []struct {
	planted.Bug
	faults []string
}{
	{planted.Bug{
		Name: "acknowledgement before fsync", File: "replica/core/replica.go",
		Original: "if r.group.isSynced() {", Replacement: "if true {",
	}, []string{"kill-majority", "kill-all"}},
	{planted.Bug{
		Name: "acknowledgement before commit", File: "replica/core/replica.go",
		Original: "entries := r.log.getEntries(r.applier.readyIndex, r.state.CommitIndex)\n\tr.applier.readyIndex = r.state.CommitIndex",
		Replacement: `index := max(r.applier.readyIndex, r.state.CommitIndex)
			if r.leadership.isServing() { index = r.log.lastIndex() }
			index = min(index, r.log.lastIndex())
			entries := r.log.getEntries(min(index, r.applier.readyIndex), index)
			r.applier.readyIndex = index`,
	}, []string{"split-kill"}},
	{planted.Bug{
		Name: "stale read", File: "replica/core/leadership.go",
		Original:    "l.waitingReads = append(l.waitingReads, read)",
		Replacement: "l.confirmedReads = append(l.confirmedReads, readRound{reads: []func(error){read}})",
	}, []string{"stale-leader"}},
	{planted.Bug{
		Name: "lost high-water mark", File: "ledger/redeem.go",
		Original: "*mark += tokenCount", Replacement: "*mark = claim.Index",
	}, []string{"kill"}},
	{planted.Bug{
		Name: "vote from an old disk", File: "replica/core/core.go",
		Original: "state.Recovering || !verified", Replacement: "false",
	}, []string{"old-quorum"}},
	{planted.Bug{
		Name: "missing runtime record is trusted", File: "replica/core/core.go",
		Original: "state.Recovering || !verified", Replacement: "state.Recovering || (!verified && record != Stamp{})",
	}, []string{"old-quorum-reboot"}},
	{planted.Bug{
		Name: "doubled refund", File: "ledger/billing_hooks.go",
		Original: "b.addCredit(row, record.class, refund)", Replacement: "b.addCredit(row, record.class, 2*refund)",
	}, []string{"kill"}},
	{planted.Bug{
		Name: "invoice takes deposits", File: "ledger/billing_corrections.go",
		Original: "account.available.Cash, earnings)", Replacement: "account.available.Cash, max(earnings, invoice.Amount))",
	}, []string{"kill"}},
	{planted.Bug{
		Name: "correction takes half", File: "ledger/billing_corrections.go",
		Original: "added.remaining = computeAmount(step.found)", Replacement: "added.remaining = computeAmount(step.found) / 2",
	}, []string{"kill"}},
	{planted.Bug{
		Name: "unknown outcome is reported as refused", File: "replica/core/leadership.go",
		Original: "complete(proposal.Done, ErrUnknownOutcome)", Replacement: "complete(proposal.Done, refusal)",
	}, []string{"one-way", "split"}},
	{planted.Bug{
		Name: "pause counts towards expiry", File: "broker/settlement/settlement.go",
		Original: "if work.elapsed > maxTickElapsed {", Replacement: "if false {",
	}, []string{"pause-all"}},
	{planted.Bug{
		Name: "stopping server does not drain", File: "base/httpserver/drain.go",
		Original: "listener.Close()", Replacement: "listener.Close(); d.server.Close()",
	}, []string{"rolling-restart"}},
	{planted.Bug{
		Name: "HTTP redemption is applied twice", File: "gateway/api.go",
		Original: "return s.router.Call(ctx, shard, verified.Account, message, reply)",
		Replacement: `if message.Type() == protocol.TypeRedeem { s.router.Call(ctx, shard, verified.Account, message, reply) }
			return s.router.Call(ctx, shard, verified.Account, message, reply)`,
	}, []string{"kill"}},
	{planted.Bug{
		Name: "payer finalizes a kept chain", File: "broker/pipeline/request_retire.go",
		Original: " && !slices.Contains(retirement.Kept, terms.Chain)", Replacement: "",
	}, []string{"kill"}},
	{planted.Bug{
		Name: "first open restarts its session", File: "ledger/clientsession.go",
		Original: "if _, found := s.findSession(request); found {", Replacement: "if index, found := s.findSession(request); found { s.sessions.editRow(&s.versions, index).sequence = 0",
	}, []string{"kill"}},
	{planted.Bug{
		Name: "purchase ignores its quote", File: "ledger/spend.go",
		Original: "isQuality && purchase.ExpiresAt != state.QualityExpiresAt,", Replacement: "",
	}, []string{"kill"}},
	{planted.Bug{
		Name: "spilled reference is forgotten", File: "ledger/spill.go",
		Original: "if len(lookup.Row) == 0 {", Replacement: "if true {",
	}, []string{"spill"}},
	{planted.Bug{
		Name: "windows come from the configuration file", File: "broker/settings/windows.go",
		Original: "return settings.policy", Replacement: "return (&storedSettings{Settings: admin.Settings{Windows: s.readFileWindows()}}).buildPolicy()",
	}, []string{"windows"}},
	{planted.Bug{
		Name: "statement omits the closed files", File: "storage/history/durablerecorder.go",
		Original: "part := NewPart(segment, record)", Replacement: "part := NewPart(segment, nil)",
	}, []string{"spill"}},
	{planted.Bug{
		Name: "own retry is a duplicate", File: "ledger/billing_deposit.go",
		Original: "!b.isWriteRecorded(), record.credited", Replacement: "true, record.credited",
	}, []string{"kill", "one-way"}},
	{planted.Bug{
		Name: "late copy of a setter is executed", File: "ledger/writeid.go",
		Original: "if storesSuccess && applied.writes.hasIndex(index) {", Replacement: "if false {",
	}, []string{"kill"}},
	{planted.Bug{
		Name: "late copy of a refused write is executed", File: "ledger/writeid.go",
		Original: "stored.entryNumber > scope.EntryCount {", Replacement: "false {",
	}, []string{"kill"}},
	{planted.Bug{
		Name: "late copy of a change of the cluster is executed", File: "admin/adminserver/outcome.go",
		Original: "} else if outcome.Duplicate {", Replacement: "} else if false {",
	}, []string{"cluster-writes"}},
	{planted.Bug{
		Name: "packed redemption loses its final flag", File: "broker/pipeline/request_redeem.go",
		Original:    "(*protocol.PackedRedeem)(&redeem).Transcode(c)",
		Replacement: "(*protocol.PackedRedeem)(&redeem).Transcode(c); for index := range redeem.Redemptions { redeem.Redemptions[index].Final = false }",
	}, []string{"kill"}},
	{planted.Bug{
		Name: "digest of a short redemption is not checked", File: "broker/pipeline/verify.go",
		Original: "if !payword.VerifyTagDigest(", Replacement: "if false && !payword.VerifyTagDigest(",
	}, []string{"kill"}},
	{planted.Bug{
		Name: "short redemption loses its final flag", File: "broker/pipeline/request_redeem.go",
		Original:    "short.Transcode(c)",
		Replacement: "short.Transcode(c); for index := range short.Redemptions { short.Redemptions[index].Final = false }",
	}, []string{"kill"}},
}

// removedGuards holds, by the name of a planted bug, the removal of a second guard that would hide it.
var removedGuards = map[string][]planted.Bug{
	"pause counts towards expiry": {{File: "broker/pipeline/pipeline.go", Original: "work.IsUnreachable = ", Replacement: "_ = "}},
}

func TestPlantedBugsMatchTheSource(t *testing.T) {
	for _, bug := range plantedBugs {
		t.Run(bug.Name, func(t *testing.T) { planted.WriteOverlay(t, append(removedGuards[bug.Name], slowDisk, bug.Bug)...) })
	}
}

// TestPlantedBugsAreCaught shows that the workload and the faults expose real
// bugs. A crash or a timeout does not count, only a violation in the history. It
// compiles the program once per bug, so it runs only on request.
func TestPlantedBugsAreCaught(t *testing.T) {
	if *plantedFlag == 0 {
		t.Skip("enable with -planted 5")
	}
	for _, bug := range plantedBugs {
		t.Run(bug.Name, func(t *testing.T) {
			t.Parallel()
			options := NewClusterOptions(3, 3)
			options.Executable = planted.BuildExecutable(t, append(removedGuards[bug.Name], slowDisk, bug.Bug)...)
			for seed := uint64(1); seed <= *plantedFlag; seed++ {
				running, err := cluster.Start(t.Context(), options)
				testutil.RequireNoError(t, err)
				history, err := Run(t.Context(), running, Options{
					Seed: seed, Faults: bug.faults, Duration: 12 * time.Second, DeviceCount: 3, Logf: func(string, ...any) {},
				})
				if err := errors.Join(err, running.Stop()); err != nil {
					t.Logf("seed %d ended with: %.300v", seed, err)
					continue
				}
				if violations := Check(history); len(violations) > 0 {
					t.Logf("seed %d has %d violations, the first of %v", seed, len(violations), violations[0])
					return
				}
			}
			t.Errorf("%d seeds did not catch the bug", *plantedFlag)
		})
	}
}
