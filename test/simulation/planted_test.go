package simulation

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var plantedSeedCount = flag.Int("planted", 0, "run TestPlantedBugsAreCaught with at most this many seeds per bug")

// plantedBug replaces one piece of the product's source, in a build overlay only.
type plantedBug struct{ name, file, original, replacement string }

var plantedBugs = []plantedBug{
	{"acknowledgement before fsync", "replica/core/replica.go", "if r.group.isSynced() {", "if true {"},
	{"stale read", "replica/core/leadership.go",
		"l.waitingReads = append(l.waitingReads, read)", "l.confirmedReads = append(l.confirmedReads, readRound{reads: []func(error){read}})"},
	{"lost high-water mark", "ledger/redeem.go", "*mark += tokenCount", "*mark = claim.index"},
	{"vote from an old disk", "replica/core/core.go", "state.Recovering || !verified", "false"},
	{"doubled refund", "ledger/open.go", "s.addCredit(row, record.class, refund)", "s.addCredit(row, record.class, 2*refund)"},

	{"runtime record ignores the sequence", "replica/core/state.go", " && s.Sequence >= record.Sequence", ""},
	{"vote below the floor", "replica/core/replica.go", ".isBefore(r.state.Floor) {", ".isBefore(Position{}) {"},
	{"campaign below the floor", "replica/core/election.go", "r.state.Floor == Position{} && ", ""},
	{"recovery from all but one replica", "replica/core/recovery.go", "if len(r.listSilentNodes()) > 0 {\n\t\treturn\n\t}",
		"if silent := r.listSilentNodes(); len(silent) > 1 {\nreturn\n} else if len(silent) == 1 {\nr.recovery.replies[silent[0]] = &recoveryReply{}\n}"},
	{"heartbeat commits an unconfirmed log", "replica/core/recovery.go", "if heartbeat.commit <= m.confirmedIndex {", "if true {"},
	{"wiped node recreates its replica", "replica/core/group.go", "own.BootNonce == g.core.bootNonce", "own.ID != 0"},
}

// TestPlantedBugsAreCaught shows that the checks can fail. It compiles the
// simulation once per bug, so it runs only on request.
func TestPlantedBugsAreCaught(t *testing.T) {
	if *plantedSeedCount == 0 {
		t.Skip("enable with -planted 2000")
	}
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			command := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", writeOverlay(t, bug),
				"-run", "TestSeeds", ".", "-failures", "1", "-seeds", fmt.Sprint(*plantedSeedCount))
			output, _ := command.CombinedOutput() // the output says why it failed
			failure := regexp.MustCompile(`seed \d+ at .*`).Find(output)
			if failure == nil {
				t.Fatalf("%d seeds did not catch the bug:\n%s", *plantedSeedCount, output)
			}
			t.Logf("%s", failure)
		})
	}
}

// writeOverlay returns the path of a go build overlay that contains bug.
func writeOverlay(t *testing.T, bug plantedBug) string {
	requireNoError := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	path, err := filepath.Abs(filepath.Join("..", "..", "internal", bug.file))
	requireNoError(err)
	source, err := os.ReadFile(path)
	requireNoError(err)
	if count := strings.Count(string(source), bug.original); count != 1 {
		t.Fatalf("%s contains %q %d times, expected once", path, bug.original, count)
	}
	modifiedPath, overlayPath := filepath.Join(t.TempDir(), "modified.go"), filepath.Join(t.TempDir(), "overlay.json")
	requireNoError(os.WriteFile(modifiedPath, []byte(strings.Replace(string(source), bug.original, bug.replacement, 1)), 0o600))
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {path: modifiedPath}})
	requireNoError(err)
	requireNoError(os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}
