package planted

import (
	"flag"
	"fmt"
	"testing"
)

var rollbackSeedCount = flag.Int("planted-rollbacks", 0, "run TestPlantedRollbackBugsAreCaught with this many seeds for each bug")

// TestPlantedRollbackBugsAreCaught compiles the archive's tests once for each bug, so it runs only on request.
func TestPlantedRollbackBugsAreCaught(t *testing.T) {
	if *rollbackSeedCount == 0 {
		t.Skip("enable with -planted-rollbacks 8")
	}
	for _, bug := range []Bug{
		{"any writer proves a descent", "ledger/lineage.go", "case actual == expected:", "case actual.writer != 0:"},
		{"a run starts one entry early", "ledger/lineage.go", "if run.startCount < entryCount {", "if run.startCount <= entryCount {"},
		{"a stored refusal overrides a proof", "storage/archive/rollback.go", "if lacksWriters && !isRolledBack {", "if !isRolledBack {"},
	} {
		t.Run(bug.Name, func(t *testing.T) {
			t.Parallel()
			RequireCaught(t, bug, `the archive's end .* is a prefix = \w+`, "../../internal/storage/archive",
				"-failfast", "-run", "TestRollbackIsReportedExactly", "-rollback-seeds", fmt.Sprint(*rollbackSeedCount))
		})
	}
}
