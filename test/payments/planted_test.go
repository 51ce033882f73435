package payments

import (
	"flag"
	"fmt"
	"testing"

	"github.com/novellastream/chunkpay/test/planted"
)

var plantedSeedCount = flag.Int("planted", 0, "run TestPlantedBugsAreCaught with at most this many seeds for each bug")

// TestPlantedBugsAreCaught shows that TestRandomFaults checks each invariant. It
// compiles the package once for each bug, so it runs only on request.
func TestPlantedBugsAreCaught(t *testing.T) {
	if *plantedSeedCount == 0 {
		t.Skip("enable with -planted 480")
	}
	// Only about one seed in ten shows the rarest bug, and the scheduler decides which. So the search continues in batches.
	const batchSize = 24
	var batches [][]string
	for first := 0; first < *plantedSeedCount; first += batchSize {
		count := min(batchSize, *plantedSeedCount-first)
		batches = append(batches, []string{".", "-run", "TestRandomFaults", "-seed", fmt.Sprint(first), "-seeds", fmt.Sprint(count)})
	}
	const loss, spentCondition = "../client/loss.go", "if hasIndex && code == CodeAlreadyFinal && !claim.isStored {"
	for _, bug := range []struct{ name, invariant, file, original, replacement string }{
		{"already_final credits every token", invariantCredited, loss, "case result.CreditedIndex.IsKnown:",
			"case result.Code == CodeAlreadyFinal:\nreturn protocol.NewKnownIndex(sentIndex)\ncase result.CreditedIndex.IsKnown:"},
		{"every refusal proves a loss", invariantLost, loss, "if hasIndex || code == protocol.CodeBadTag", "if true || code == protocol.CodeBadTag"},
		{"the payer's tokens are not earned", invariantEarned, loss, "r.addEarnings(claim, int(index-countedIndex))", ""},
		{"spent never falls", invariantSpent, loss, spentCondition, "if false {"},
		{"spent falls without an index", invariantBound, loss, spentCondition, "if !claim.isStored {"},
		{"a gateway releases recovered chains", invariantRelease, "gateway/hub/join.go", "if j.request.Release && isRecovered {", "if isRecovered {"},
		{"a forgotten name starts a session", invariantOpen, "ledger/clientsession.go", "if nameTime < limits.forgotten {", "if false {"},
	} {
		t.Run(bug.name, func(t *testing.T) {
			planted.RequireCaughtByAny(t, planted.Bug{Name: bug.name, File: bug.file, Original: bug.original, Replacement: bug.replacement},
				fmt.Sprintf("violation of %q.*", bug.invariant), batches)
		})
	}
}
