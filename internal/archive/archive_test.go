package archive

import (
	"context"
	"errors"
	"log/slog"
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

	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/testutil"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func (c *testCluster) readHistory(directory string, account payword.AccountID) *History {
	c.t.Helper()
	history, err := ReadHistory(directory, testClusterID, testShardCount, account)
	testutil.RequireNoError(c.t, err)
	return history
}

// expectStatements checks every account's statement against its balance, and
// returns the number of days with an unitemized change.
func (c *testCluster) expectStatements(directory string, since time.Time) (unitemizedCount int) {
	c.t.Helper()
	for _, account := range c.accounts {
		statement := c.readHistory(directory, account).BuildStatement(since)
		total := statement.OpeningTotal
		for _, day := range statement.Days {
			if total += day.sumChange(); day.Date < since.Format(time.DateOnly) {
				c.t.Fatalf("statement since %v lists %s", since, day.Date)
			}
			if day.Unitemized != 0 {
				unitemizedCount++
			}
		}
		if expected := SumBalance(c.getBalance(account)); total != expected || statement.ClosingTotal != expected {
			c.t.Fatalf("statement %+v sums to %d, expected %d", statement, total, expected)
		}
	}
	return unitemizedCount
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
	c, directory := newTestCluster(t, 1), t.TempDir()
	for round := range 6 {
		c.runSteps(300)
		c.now = c.now.Add(15 * time.Hour)
		c.backUp(directory)
		if round%2 == 0 {
			c.forceSnapshots(directory)
		}
		if count := c.expectStatements(directory, c.now.Add(-48*time.Hour)); count != 0 {
			t.Fatalf("%d days have unitemized changes, expected none", count)
		}
	}
	if paths := listFiles(t, directory, "timeline-*/*.snapshot"); len(paths) != 2 {
		t.Errorf("snapshots are %q, expected the first and the last", paths)
	}
	c.expectAudit(directory, 0)

	testutil.RequireNoError(t, os.RemoveAll(listFiles(t, directory, summaryDirectoryName)[0]))
	c.backUp(directory)
	c.expectStatements(directory, time.Time{})
}

func TestGapIsBookedAsUnitemized(t *testing.T) {
	c, directory := newTestCluster(t, 2), t.TempDir()
	c.runSteps(300)
	c.backUp(directory)
	c.runSteps(300)
	c.dropRecords()
	c.updateArchive(directory, func(writer *Writer) { testutil.RequireNoError(t, writer.Fetch(t.Context(), c)) })
	c.runSteps(300)
	c.backUp(directory)
	c.backUp(directory)
	if c.expectStatements(directory, time.Time{}) == 0 {
		t.Error("no day has an unitemized change")
	}
	c.expectAudit(directory, testShardCount)
}

func TestCatchUpEqualsABackup(t *testing.T) {
	c, directory := newTestCluster(t, 11), filepath.Join(t.TempDir(), "missing")
	fetchEntries := func() {
		c.updateArchive(directory, func(writer *Writer) { testutil.RequireNoError(t, writer.Fetch(t.Context(), c)) })
	}
	for round, prepare := range []func(){func() {}, fetchEntries, func() { c.forceSnapshots(directory) }, func() { c.dropRecords(); fetchEntries() }} {
		c.runSteps(200)
		prepare()
		c.now = c.now.Add(15 * time.Hour)
		c.runSteps(200)
		var statements []*Statement
		for _, account := range c.accounts {
			history := c.readHistory(directory, account)
			testutil.RequireNoError(t, history.CatchUp(t.Context(), c))
			statements = append(statements, history.BuildStatement(time.Time{}))
		}
		c.backUp(directory)
		for index, account := range c.accounts {
			if expected := c.readHistory(directory, account).BuildStatement(time.Time{}); !reflect.DeepEqual(statements[index], expected) {
				t.Fatalf("round %d: statement is %+v, expected %+v", round, statements[index], expected)
			}
		}
	}
}

func TestCatchUpEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	source := scriptedSource{readEntries: func(uint16, ledger.Position) ([]byte, error) {
		cancel()
		<-t.Context().Done()
		return nil, t.Context().Err()
	}}
	if err := newTestCluster(t, 12).readHistory(t.TempDir(), testPayer).CatchUp(ctx, source); !errors.Is(err, context.Canceled) {
		t.Errorf("CatchUp returned %v, expected context.Canceled", err)
	}
}

func TestRetentionKeepsStatementsAndRestores(t *testing.T) {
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
				for _, file := range shard.listSnapshots() {
					dayBefore := testutil.Must(os.Stat(file.getPath())).ModTime().Add(-24 * time.Hour)
					testutil.RequireNoError(t, os.Chtimes(file.getPath(), dayBefore, dayBefore))
				}
			}
		})
		c.expectStatements(directory, time.Time{})
	}
	if paths := listFiles(t, directory, "timeline-000000/*"); len(paths) != 0 {
		t.Errorf("timeline 0 still has %q", paths)
	}
	testutil.RequireEqual(t, "snapshot count", len(listFiles(t, directory, "timeline-*/*.snapshot")), 3)
	c.runSteps(200)
	c.backUp(directory)
	c.expectAudit(directory, testShardCount)
	c.restore(directory, RestoreOptions{StopAtCut: true})
	c.expectExactConservation()
}

func TestEventsResumeAtACursor(t *testing.T) {
	c, directory := newTestCluster(t, 3), t.TempDir()
	listEvents := func(after Cursor) (events []ledger.Event, last Cursor) {
		testutil.RequireNoError(t, c.openArchive(directory).ReplayShard(t.Context(), 0, after, func(cursor Cursor, event *ledger.Event) {
			events, last = append(events, *event), cursor
		}))
		return events, last
	}
	var resumed []ledger.Event
	var cursor Cursor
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
	all, _ := listEvents(Cursor{})
	if !reflect.DeepEqual(resumed, all) || !slices.ContainsFunc(all, func(event ledger.Event) bool { return event.Kind == EventGap }) {
		t.Fatalf("resuming gave %d events, expected the same %d as one pass, with a gap", len(resumed), len(all))
	}
}

func TestAuditDetectsEventsThatDoNotExplainABalance(t *testing.T) {
	c := newTestCluster(t, 5)
	auditor := &shardAuditor{balances: map[payword.AccountID]protocol.Balance{}}
	c.shards[0].SetObserver(func(event *ledger.Event) {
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

func TestDamageIsReported(t *testing.T) {
	c, directory := newTestCluster(t, 6), t.TempDir()
	c.runSteps(300)
	c.backUp(directory)
	flipBit := func(path string) {
		data, err := os.ReadFile(path)
		testutil.RequireNoError(t, err)
		data[len(data)/2] ^= 1
		testutil.RequireNoError(t, os.WriteFile(path, data, 0o600))
	}
	flipBit(listFiles(t, directory, "summaries/*"+summarySuffix)[0])
	if !slices.ContainsFunc(c.accounts, func(account payword.AccountID) bool {
		_, err := ReadHistory(directory, testClusterID, testShardCount, account)
		return err != nil
	}) {
		t.Error("no statement failed on a damaged summary")
	}

	// A second segment makes the damage in the first differ from a torn write.
	segment := listFiles(t, directory, "timeline-*/*.entries")[0]
	data, err := os.ReadFile(segment)
	testutil.RequireNoError(t, errors.Join(err, os.WriteFile(segment, append(data, 0), 0o600)))
	c.runSteps(100)
	c.updateArchive(directory, func(writer *Writer) { testutil.RequireNoError(t, writer.Fetch(t.Context(), c)) })
	flipBit(segment)
	if _, err := c.openArchive(directory).Audit(t.Context()); err == nil || !strings.Contains(err.Error(), "damaged or missing") {
		t.Errorf("Audit returned %v, expected a damaged entry", err)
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
		if err := writer.Follow(t.Context(), source, slog.New(slog.DiscardHandler)); !hasCode(err, protocol.CodeLoginExpired) {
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
			c.applyBatch(shard, func(b *ledger.Batch) { b.Tick(time.Second) })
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

func FuzzSummary(f *testing.F) {
	f.Add((&summaryRow{}).appendTo([]byte(summaryMagic + strings.Repeat("\x00", 16))))
	path := filepath.Join(f.TempDir(), "day"+summarySuffix)
	f.Fuzz(func(t *testing.T, data []byte) {
		testutil.RequireNoError(t, os.WriteFile(path, data, 0o600))
		if _, err := findMovements(path, payword.AccountID{}); err == nil && (len(data)-summaryHeaderSize)%summaryRowSize != 0 {
			t.Fatalf("a summary of %d bytes was accepted", len(data))
		}
	})
}
