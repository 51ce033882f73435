package archive

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// allDays is the span of a statement that covers every test.
const allDays = 10_000

// buildStatement does what the command statement does. With directory "", it uses no archive.
func (c *testCluster) buildStatement(directory string, account payword.AccountID) *history.Statement {
	c.t.Helper()
	accountHistory := c.keepers[account.Shard(testShardCount)].ReadAccount(account)
	if directory != "" {
		accountHistory.AddArchive(testutil.Must(ReadHistory(directory, testClusterID, account)))
	}
	return accountHistory.BuildStatement(c.now, allDays)
}

// expectStatements checks that every statement explains its balance, with nothing unitemized.
func (c *testCluster) expectStatements(directory string) {
	c.t.Helper()
	for _, account := range c.accounts {
		statement := c.buildStatement(directory, account)
		var total int64
		for _, day := range statement.Days {
			if total += day.SumChange(); day.Unitemized != 0 || day.ClosingTotal != total {
				c.t.Fatalf("day %+v has an unitemized change, or does not close at %d", day, total)
			}
		}
		if expected := history.SumBalance(c.getBalance(account)); total != expected || statement.ClosingTotal != expected {
			c.t.Fatalf("statement %+v sums to %d, expected %d", statement, total, expected)
		}
	}
}

// expectExactStatements also compares each day with the events, so it holds only without a restore.
func (c *testCluster) expectExactStatements(directory string) {
	c.t.Helper()
	c.expectStatements(directory)
	for _, account := range c.accounts {
		statement, days := c.buildStatement(directory, account), map[string]history.Totals{}
		var itemized, expectedItemized int64
		for _, day := range statement.Days {
			days[day.Date], expectedItemized = day.Totals, expectedItemized+day.SumChange()-day.Earned+day.Paid
		}
		for _, movement := range statement.Movements {
			itemized += movement.Change
		}
		if !maps.Equal(days, c.expectedDays[account]) || itemized != expectedItemized || len(statement.Gaps) > 0 {
			c.t.Fatalf("statement is %+v, expected no gap and the days %+v", statement, c.expectedDays[account])
		}
	}
}

func (c *testCluster) expectAudit(directory string, expectedGapCount int) {
	c.t.Helper()
	audit, err := c.openArchive(directory).Audit(c.t.Context())
	if err != nil || !audit.Balanced || audit.EventCount == 0 || audit.GapCount != expectedGapCount {
		c.t.Fatalf("Audit = (%+v, %v), expected it balanced with events and %d gaps", audit, err, expectedGapCount)
	}
}

func (c *testCluster) forceSnapshots(directory string) {
	c.updateArchive(directory, func(writer *Writer) {
		testutil.RequireNoError(c.t, writer.Summarize(c.t.Context(), c))
		for _, shard := range writer.shards {
			shard.indexer.snapshotDistance = 0
		}
		testutil.RequireNoError(c.t, writer.Summarize(c.t.Context(), c))
	})
}

func listFiles(t *testing.T, directory, pattern string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, "shard-0000", pattern))
	testutil.RequireNoError(t, err)
	return paths
}

func TestStatementsExplainEveryBalance(t *testing.T) {
	t.Parallel()
	c, directory := newTestCluster(t, 1), t.TempDir()
	for round := range 6 {
		c.runSteps(300)
		c.now = c.now.Add(15 * time.Hour)
		c.backUp(directory)
		if round%2 == 0 {
			c.forceSnapshots(directory)
		}
		c.expectExactStatements("")
	}
	if paths := listFiles(t, directory, "timeline-*/*.snapshot"); len(paths) != 2 {
		t.Errorf("snapshots are %q, expected the first and the last", paths)
	}
	c.expectAudit(directory, 0)

	testutil.RequireNoError(t, os.RemoveAll(listFiles(t, directory, historyDirectoryName)[0]))
	c.backUp(directory)
	c.expectAudit(directory, 0)
}

// runDays runs traffic on each of the next dayCount days.
func (c *testCluster) runDays(dayCount, stepCount int) {
	for range dayCount {
		c.now = c.now.Add(24 * time.Hour)
		for shard := range uint16(testShardCount) {
			c.applyBatch(shard, func(b *ledger.Batch) { b.Append(&op.Tick{Elapsed: time.Millisecond}) })
		}
		c.runSteps(stepCount)
	}
}

func (c *testCluster) listReports(directory string) (reports []ShardReport) {
	c.updateArchive(directory, func(writer *Writer) {
		testutil.RequireNoError(c.t, errors.Join(writer.Fetch(c.t.Context(), c), writer.Summarize(c.t.Context(), c)))
		reports = writer.ListReports()
	})
	return reports
}

func (c *testCluster) sumDepositEvents(directory string) (sum int64) {
	for shard := range uint16(testShardCount) {
		testutil.RequireNoError(c.t, c.openArchive(directory).ReplayShard(c.t.Context(), shard, EventCursor{}, func(event *Event) {
			if event.Kind == ledger.EventDeposited {
				sum += event.Amount
			}
		}))
	}
	return sum
}

func TestHistorySurvivesAnOverrunOfTheFeed(t *testing.T) {
	t.Parallel()
	c, directory := newTestCluster(t, 2), t.TempDir()
	c.runSteps(300)
	c.backUp(directory)
	c.runSteps(300)
	c.runDays(2, 300)
	c.dropRecords()
	for _, report := range c.listReports(directory) {
		if report.EntryGapCount != 1 || len(report.HistoryGaps) > 0 || len(report.Damage) > 0 {
			t.Errorf("report is %+v, expected only one gap in the entries", report)
		}
	}
	c.expectAudit(directory, testShardCount)
	var deposited int64
	for _, shard := range c.shards {
		deposited += shard.Status().Totals.Deposited.Sum()
	}
	testutil.RequireEqual(t, "deposits among the events", c.sumDepositEvents(directory), deposited)

	// The brokers then forget those days, and only the archive has them.
	c.runDays(history.RetainedDayCount, 2)
	c.backUp(directory)
	c.expectExactStatements(directory)
	if gaps := c.buildStatement("", c.accounts[0]).Gaps; len(gaps) != 1 || gaps[0].Cause != history.CauseNotKept {
		t.Errorf("statement without the archive has the gaps %+v, expected the days that the brokers do not keep", gaps)
	}
}

func TestOutageBeyondTheBrokersHistoryIsReported(t *testing.T) {
	t.Parallel()
	c, directory := newTestCluster(t, 4), t.TempDir()
	c.runSteps(300)
	c.backUp(directory)
	lastBackup := c.now
	c.runDays(1, 300)
	c.runDays(history.RetainedDayCount+1, 1)
	c.dropRecords()
	for _, report := range c.listReports(directory) {
		if len(report.HistoryGaps) != 1 || !report.HistoryGaps[0].After.Equal(lastBackup) {
			t.Errorf("report is %+v, expected one gap in the history after %v", report, lastBackup)
		}
	}
	lostDate := lastBackup.AddDate(0, 0, 1).Format(time.DateOnly)
	for _, account := range c.accounts {
		statement, lost := c.buildStatement(directory, account), c.expectedDays[account][lostDate]
		var unitemized int64
		for _, day := range statement.Days {
			unitemized += day.Unitemized
		}
		if len(statement.Gaps) != 1 || unitemized != lost.SumChange() || statement.OpeningTotal != 0 {
			t.Fatalf("statement is %+v, expected one gap with a change of %d", statement, lost.SumChange())
		}
	}
}

func TestRetentionKeepsStatementsAndRestores(t *testing.T) {
	t.Parallel()
	c, directory := newTestCluster(t, 13), t.TempDir()
	for round := range 6 {
		if c.runSteps(200); round == 2 {
			c.dropRecords()
		}
		c.backUp(directory)
		c.runSteps(200)
		c.updateArchive(directory, func(writer *Writer) {
			writer.Retention = 36 * time.Hour
			testutil.RequireNoError(t, writer.Fetch(t.Context(), c))
			testutil.RequireNoError(t, writer.Summarize(t.Context(), c))
			for _, shard := range writer.shards {
				testutil.RequireNoError(t, shard.indexer.writeSnapshot())
				for _, file := range shard.entries.listSnapshots() {
					dayBefore := testutil.Must(os.Stat(file.getPath())).ModTime().Add(-24 * time.Hour)
					testutil.RequireNoError(t, os.Chtimes(file.getPath(), dayBefore, dayBefore))
				}
			}
		})
		c.expectExactStatements(directory)
	}
	if paths := listFiles(t, directory, "timeline-000000/*"); len(paths) != 0 {
		t.Errorf("timeline 0 still has %q", paths)
	}
	testutil.RequireEqual(t, "snapshot count", len(listFiles(t, directory, "timeline-*/*.snapshot")), 3)
	c.runSteps(200)
	c.backUp(directory)
	c.expectAudit(directory, testShardCount)
	c.restore(directory, RestoreOptions{})
	c.expectExactConservation()
}

func TestEventsResumeAtACursor(t *testing.T) {
	t.Parallel()
	c, directory := newTestCluster(t, 3), t.TempDir()
	listEvents := func(after EventCursor) (events []ledger.Event, last EventCursor) {
		testutil.RequireNoError(t, c.openArchive(directory).ReplayShard(t.Context(), 0, after, func(event *Event) {
			events, last = append(events, event.Event), event.Cursor
		}))
		return events, last
	}
	var resumed []ledger.Event
	var cursor EventCursor
	for round := range 4 {
		if c.runSteps(200); round == 2 {
			c.dropRecords()
		}
		c.backUp(directory)
		c.forceSnapshots(directory)
		var events []ledger.Event
		events, cursor = listEvents(cursor)
		resumed = append(resumed, events...)
	}
	all, _ := listEvents(EventCursor{})
	if !reflect.DeepEqual(resumed, all) || !slices.ContainsFunc(all, func(event ledger.Event) bool { return event.Kind == EventGap }) {
		t.Fatalf("resuming gave %d events, expected the same %d as one pass, with a gap", len(resumed), len(all))
	}
}

func TestAuditDetectsEventsThatDoNotExplainABalance(t *testing.T) {
	c := newTestCluster(t, 5)
	auditor := &shardAuditor{balances: map[payword.AccountID]protocol.Balance{}}
	c.keepers[0].SetObserver(func(event *ledger.Event) {
		if event.Kind != ledger.EventSpentQuality {
			auditor.applyEvent(event)
		}
	})
	c.runSteps(1000)
	snapshot := c.shards[0].Snapshot()
	defer snapshot.Release()
	if auditor.compareBalances(snapshot); len(auditor.violations) == 0 {
		t.Fatal("the audit found no violation although spends were omitted")
	}
}

func TestArchiveHasOneWriterAndOneCluster(t *testing.T) {
	c, directory := newTestCluster(t, 7), t.TempDir()
	c.updateArchive(directory, func(*Writer) {
		if _, err := OpenWriter(directory, testClusterID, testShardCount); !errors.Is(err, ErrLocked) {
			t.Errorf("second OpenWriter returned %v, expected ErrLocked", err)
		}
	})
	if _, err := OpenWriter(directory, "other", testShardCount); err == nil || !strings.Contains(err.Error(), "belongs to cluster") {
		t.Errorf("OpenWriter for another cluster returned %v, expected a refusal", err)
	}
}

// scriptedSource answers every read of entries with readEntries.
type scriptedSource struct {
	Source
	readEntries func(shard uint16, after ledger.Position) ([]byte, error)
}

func (s scriptedSource) ReadEntries(_ context.Context, shard uint16, after ledger.Position) ([]byte, *ledger.Position, error) {
	records, err := s.readEntries(shard, after)
	return records, nil, err
}

func TestFollowEndsWhenItsTokenExpires(t *testing.T) {
	source := scriptedSource{readEntries: func(uint16, ledger.Position) ([]byte, error) {
		return nil, protocol.NewError(protocol.CodeLoginExpired)
	}}
	newTestCluster(t, 9).updateArchive(t.TempDir(), func(writer *Writer) {
		if err := writer.Follow(t.Context(), source); !hasCode(err, protocol.CodeLoginExpired) {
			t.Errorf("Follow returned %v, expected login_expired", err)
		}
	})
}

func TestFetchFailsIfOnlyFollowersAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, lastTick := newTestCluster(t, 10), time.Now()
		source := scriptedSource{readEntries: func(shard uint16, after ledger.Position) ([]byte, error) {
			if time.Since(lastTick) < time.Second {
				return nil, protocol.NewError(protocol.CodeUnavailable)
			}
			lastTick = time.Now()
			c.applyBatch(shard, func(b *ledger.Batch) { b.Append(&op.Tick{Elapsed: time.Second}) })
			records, _, err := c.ReadEntries(t.Context(), shard, after)
			return records, err
		}}
		c.updateArchive(t.TempDir(), func(writer *Writer) {
			if err := writer.fetchShard(t.Context(), source, writer.shards[0]); !hasCode(err, protocol.CodeUnavailable) {
				t.Errorf("fetchShard returned %v, expected unavailable", err)
			}
		})
	})
}

func TestReadinessFollowsTheSlowestShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 14)
		c.updateArchive(t.TempDir(), func(writer *Writer) {
			readStatus := func() int {
				response := httptest.NewRecorder()
				writer.NewMonitoringHandler().ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/readyz", nil))
				return response.Code
			}
			testutil.RequireNoError(t, writer.Fetch(t.Context(), c))
			testutil.RequireEqual(t, "status after a fetch", readStatus(), http.StatusOK)
			time.Sleep(2 * maxReadyLag)
			testutil.RequireNoError(t, writer.fetchShard(t.Context(), c, writer.shards[0]))
			testutil.RequireEqual(t, "status after a fetch of one shard", readStatus(), http.StatusServiceUnavailable)
		})
	})
}

func TestOnlyNewArchivesHaveADefaultRetention(t *testing.T) {
	c, released := newTestCluster(t, 15), t.TempDir()
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(released, manifestName), []byte(`{"version":1,"cluster_id":"test","shard_count":3}`), 0o600))
	for directory, expected := range map[string]time.Duration{t.TempDir(): DefaultRetention, released: 0} {
		c.backUp(directory)
		c.updateArchive(directory, func(writer *Writer) { testutil.RequireEqual(t, "retention", writer.Retention, expected) })
	}
}
