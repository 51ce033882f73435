package archive

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

// discardTwoWrites archives a deposit in a closed segment and one in the open segment, and then loses both.
// A restore from an older copy discards archived entries as an override does.
func discardTwoWrites(t *testing.T, accountSurvives bool, beforeBackup func(*testCluster)) (c *testCluster, directory string) {
	c, directory = newTestCluster(t, 1), t.TempDir()
	c.upgradeToLatest()
	if accountSurvives {
		c.writeTexts(testPayer, "kept")
	}
	c.backUp(directory)
	older := copyArchive(t, directory)
	c.writeTexts(testPayer, "private")
	c.now = c.now.Add(24 * time.Hour)
	c.writeTexts(testPayer, "private")
	c.backUp(directory)
	testutil.RequireEqual(t, "count of references before the loss", c.countPrivateReferences(directory), 2)
	c.restore(older, RestoreOptions{})
	c.runSteps(100)
	beforeBackup(c)
	c.backUp(directory)
	return c, directory
}

func (c *testCluster) countPrivateReferences(directory string) (count int) {
	for _, event := range testutil.Must(c.listEvents(directory, EventCursor{})) {
		if strings.HasPrefix(event.Reference, "private") {
			count++
		}
	}
	return count
}

func TestEventsKeepTheReferenceOfADiscardedWrite(t *testing.T) {
	t.Parallel()
	for _, accountSurvives := range []bool{false, true} {
		c, directory := discardTwoWrites(t, accountSurvives, func(*testCluster) {})
		c.runSteps(100)
		c.backUp(directory)
		testutil.RequireEqual(t, "count of references after the loss", c.countPrivateReferences(directory), 2)
		testutil.RequireNoError(t, tryAudit(t, directory))

		c.updateArchive(directory, func(writer *Writer) {
			writer.Retention = time.Nanosecond
			testutil.RequireNoError(t, writer.Summarize(t.Context(), c))
		})
		testutil.RequireEqual(t, "files with the text after the retention", strings.Join(findText(directory, "private"), " "), "")
		testutil.RequireNoError(t, tryAudit(t, directory))
	}
}

func TestErasureReachesTheNotesOfDiscardedWrites(t *testing.T) {
	t.Parallel()
	for _, accountSurvives := range []bool{false, true} {
		erase := func(c *testCluster) { c.eraseAccount(testPayer) }
		_, directory := discardTwoWrites(t, accountSurvives, erase)
		testutil.RequireEqual(t, "files with the text after an erasure in the gap", strings.Join(findText(directory, "private"), " "), "")

		c, directory := discardTwoWrites(t, accountSurvives, func(*testCluster) {})
		erase(c)
		c.backUp(directory)
		testutil.RequireEqual(t, "files with the text after a later erasure", strings.Join(findText(directory, "private"), " "), "")
		testutil.RequireNoError(t, tryAudit(t, directory))
	}
}

func TestRefusedErasureReachesAnAccountThatReturns(t *testing.T) {
	_, directory := discardTwoWrites(t, false, func(c *testCluster) {
		c.eraseAccount(testPayer)
		c.writeTexts(testPayer, "later")
	})
	testutil.RequireEqual(t, "files with the text", strings.Join(findText(directory, "private"), " "), "")
}

func TestMissingNotesOfDiscardedWritesAreReported(t *testing.T) {
	c, directory := discardTwoWrites(t, true, func(*testCluster) {})
	path := testutil.Must(filepath.Glob(filepath.Join(directory, "*", "discarded-notes", "*.history")))[0]
	testutil.RequireNoError(t, os.Remove(path))
	_, eventsErr := c.listEvents(directory, EventCursor{})
	for _, err := range []error{eventsErr, tryAudit(t, directory)} {
		if err == nil || !strings.Contains(err.Error(), path) {
			t.Errorf("the error is %v, expected one that names %s", err, path)
		}
	}
}

func TestDamagedNotesOfDiscardedWritesAreNeverSilent(t *testing.T) {
	_, original := discardTwoWrites(t, true, func(*testCluster) {})
	random := rand.New(rand.NewPCG(1, 1))
	for _, kind := range []string{"flip", "flip in header", "truncate"} {
		directory := copyArchive(t, original)
		path := testutil.Must(filepath.Glob(filepath.Join(directory, "*", "discarded-notes", "*.history")))[0]
		testutil.RequireNoError(t, damageFunctions[kind](random, path, testutil.Must(os.ReadFile(path))))
		if err := tryAudit(t, directory); err == nil || !strings.Contains(err.Error(), path) {
			t.Errorf("%s: the audit returned %v, expected it to name %s", kind, err, path)
		}
	}
}

func TestNotesThatTheRetentionDeletesDuringAnAuditAreNoDamage(t *testing.T) {
	c, directory := discardTwoWrites(t, true, func(*testCluster) {})
	reader := c.openArchive(directory)
	testutil.RequireEqual(t, "existence of notes", len(listFiles(t, directory, "discarded-notes/*.history")) > 0, true)
	setAge(t, directory, "shard-*/*/*.snapshot", 2*DefaultRetention)
	c.backUp(directory)
	testutil.RequireEqual(t, "count of files with notes after the retention", len(listFiles(t, directory, "discarded-notes/*.history")), 0)
	testutil.RequireNoError(t, tryAudit(t, directory))
	report := strings.Join(testutil.Must(reader.Audit(t.Context())).Violations, "\n")
	if strings.Contains(report, "damaged") || !strings.Contains(report, errDeletedDuringReplay.Error()) {
		t.Errorf("the audit reports %q, expected only %q", report, errDeletedDuringReplay)
	}
}
