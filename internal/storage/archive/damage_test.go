package archive

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/storage/feed"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

var damageSeedCount = flag.Uint64("damage-seeds", 1, "number of archives that TestDamageIsNeverSilent damages")

// damageFunctions change the file at path.
var damageFunctions = map[string]func(random *rand.Rand, path string, data []byte) error{
	"flip": func(random *rand.Rand, path string, data []byte) error {
		data[random.IntN(len(data))] ^= 1 << random.IntN(8)
		return os.WriteFile(path, data, 0o600)
	},
	"flip in header": func(random *rand.Rand, path string, data []byte) error {
		data[random.IntN(min(48, len(data)))] ^= 1 << random.IntN(8)
		return os.WriteFile(path, data, 0o600)
	},
	"truncate": func(random *rand.Rand, path string, data []byte) error {
		return os.Truncate(path, random.Int64N(int64(len(data)-1)))
	},
	"remove": func(_ *rand.Rand, path string, _ []byte) error { return os.Remove(path) },
}

// buildVariedArchive returns an archive with two timelines, several files of each
// kind, and entries after the last snapshots.
func buildVariedArchive(t *testing.T, seed uint64) (c *testCluster, directory string) {
	defaultSize := segmentSize
	segmentSize = 1 << 10
	t.Cleanup(func() { segmentSize = defaultSize })
	c, directory = newTestCluster(t, seed), t.TempDir()
	c.upgradeShards()
	c.writeTexts(payword.AccountID{1}, "name")
	for round := range 5 {
		if c.runDays(round%2, 0); round == 1 {
			c.runSteps(50)
			c.dropRecords()
			c.backUp(directory)
		}
		c.runSteps(100)
		if c.backUp(directory); round == 0 || round == 2 {
			c.forceSnapshots(directory)
		}
	}
	return c, directory
}

func copyArchive(t *testing.T, directory string) string {
	copied := t.TempDir()
	testutil.RequireNoError(t, os.CopyFS(copied, os.DirFS(directory)))
	return copied
}

// restoredContent is what a restore must keep of each account.
type restoredContent struct {
	Balance   protocol.Balance
	Days      []history.Day
	Movements []history.Movement
}

// tryRestore restores into a new cluster, and leaves c unchanged.
func (c *testCluster) tryRestore(t *testing.T, directory string, options RestoreOptions) (contents []restoredContent, err error) {
	if err := CheckExists(directory, options.AcceptDataLoss); err != nil {
		return nil, err
	}
	writer, err := OpenWriter(directory, testClusterID, testShardCount)
	if err != nil {
		return nil, err
	}
	defer writer.Close()
	restored, err := writer.Restore(t.Context(), options)
	if err != nil {
		return nil, err
	}
	started := &testCluster{t: t, now: c.now}
	started.startRestored(restored)
	for _, account := range c.accounts {
		statement := started.buildStatement("", account)
		contents = append(contents, restoredContent{started.getBalance(account), statement.Days, statement.Movements})
	}
	return contents, nil
}

func tryAudit(t *testing.T, directory string) error {
	stored, err := Open(directory, testClusterID)
	if err != nil {
		return err
	}
	audit, err := stored.Audit(t.Context())
	if err == nil && !audit.Balanced {
		err = errors.New(strings.Join(audit.Violations, "\n"))
	}
	return err
}

func TestDamageIsNeverSilent(t *testing.T) {
	statesLoss := regexp.MustCompile("could lose any write after|not that history|no shard can be read|is not an archive|feed version")
	for seed := range *damageSeedCount {
		c, directory := buildVariedArchive(t, seed)
		random, outcomes := rand.New(rand.NewPCG(seed, 1)), map[string]int{}
		expected := testutil.Must(c.tryRestore(t, copyArchive(t, directory), RestoreOptions{}))
		checkCopy := func(t *testing.T, copied, path string) {
			if err := tryAudit(t, copied); err == nil || !strings.Contains(err.Error(), path) {
				t.Errorf("audit returned %v, expected it to name %s", err, path)
			}
			contents, err := c.tryRestore(t, copied, RestoreOptions{})
			if err == nil {
				if outcomes["exact"]++; !reflect.DeepEqual(contents, expected) {
					t.Error("the restore succeeded, but differs from that of the intact archive")
				}
				return
			}
			if outcomes["refused"]++; !strings.Contains(err.Error(), path) || !statesLoss.MatchString(err.Error()) {
				t.Errorf("restore returned %v, expected it to name %s and the loss", err, path)
			}
			if errors.Is(err, ErrDamaged) {
				testutil.Must(c.tryRestore(t, copied, RestoreOptions{AcceptDataLoss: true}))
			}
		}
		names := testutil.Must(fs.Glob(os.DirFS(directory), "shard-0001/*/*"))
		names = append(names, testutil.Must(fs.Glob(os.DirFS(directory), graphDirectoryName+"/*"))[0], manifestName, "shard-0001/"+inventoryName, "shard-0001/"+catalogName)
		for _, name := range names {
			for _, kind := range []string{"flip", "flip in header", "truncate", "remove"} {
				t.Run(fmt.Sprint(seed, " ", kind, " ", name), func(t *testing.T) {
					copied := copyArchive(t, directory)
					path := filepath.Join(copied, name)
					testutil.RequireNoError(t, damageFunctions[kind](random, path, testutil.Must(os.ReadFile(path))))
					checkCopy(t, copied, path)
				})
			}
		}
		for _, name := range []string{"shard-0001", "shard-0001/timeline-000000", "shard-0001/timeline-000001", "shard-0001/history"} {
			t.Run(fmt.Sprint(seed, " remove ", name), func(t *testing.T) {
				copied := copyArchive(t, directory)
				testutil.RequireNoError(t, os.RemoveAll(filepath.Join(copied, name)))
				checkCopy(t, copied, filepath.Join(copied, name))
			})
		}
		for _, suffix := range []string{".entries", ".snapshot", ".history", ".graph", namesName, openNotesName} {
			if !slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, suffix) }) {
				t.Errorf("the archive has no file that ends in %s", suffix)
			}
		}
		if t.Log(outcomes); len(outcomes) != 2 {
			t.Errorf("outcomes are %v, expected both exact and refused restores", outcomes)
		}
	}
}

// No checksum covers the generation, which is the first field of a record.
func TestDamagedGenerationsChangeNoRestoredContent(t *testing.T) {
	c, directory := buildVariedArchive(t, 1)
	intact := copyArchive(t, directory)
	for _, path := range testutil.Must(filepath.Glob(filepath.Join(directory, "shard-*/*/*.entries"))) {
		data := testutil.Must(os.ReadFile(path))
		for _, records, _ := bytes.Cut(data, []byte("\n")); len(records) > 0; {
			records[0], records[1] = ^records[0], ^records[1]
			_, rest, err := feed.ParseRecord(records)
			testutil.RequireNoError(t, err)
			records = rest
		}
		testutil.RequireNoError(t, os.WriteFile(path, data, 0o600))
	}
	if err := tryAudit(t, directory); err == nil || !strings.Contains(err.Error(), "nothing is lost") {
		t.Errorf("audit returned %v, expected it to report damage without loss", err)
	}
	if !reflect.DeepEqual(testutil.Must(c.tryRestore(t, directory, RestoreOptions{})), testutil.Must(c.tryRestore(t, intact, RestoreOptions{}))) {
		t.Error("the restore differs from that of the intact archive")
	}
	readGeneration := func(directory string) uint16 {
		return testutil.Must(Open(directory, testClusterID)).manifest.RestoredGeneration
	}
	testutil.RequireEqual(t, "restored generation", readGeneration(directory), readGeneration(intact))
}

func TestBackupRecoversFromDamage(t *testing.T) {
	for _, keepsFeed := range []bool{true, false} {
		for _, index := range []int{1, 2} {
			c, directory := buildVariedArchive(t, 1)
			paths := listFiles(t, directory, "timeline-000001/*.entries")
			path := paths[len(paths)-index]
			testutil.RequireNoError(t, os.Truncate(path, 100))
			if c.runSteps(100); !keepsFeed {
				c.dropRecords()
			}
			damage := c.listReports(directory)[0].Damage
			if isRefetched := keepsFeed && index == 1; isRefetched != (len(damage) == 0) || !isRefetched && !strings.Contains(damage[0], path) {
				t.Errorf("with keepsFeed=%t, the backup reports %q after damage to %s", keepsFeed, damage, path)
			}
			c.expectExactStatements(directory)
			for index, content := range testutil.Must(c.tryRestore(t, directory, RestoreOptions{})) {
				testutil.RequireEqual(t, "restored total", content.Balance.Earned, c.getBalance(c.accounts[index]).Earned)
			}
		}
	}
}

func replacePath(t *testing.T, source, destination string) {
	testutil.RequireNoError(t, os.RemoveAll(destination))
	if testutil.Must(os.Stat(source)).IsDir() {
		testutil.RequireNoError(t, os.CopyFS(destination, os.DirFS(source)))
	} else {
		testutil.RequireNoError(t, os.WriteFile(destination, testutil.Must(os.ReadFile(source)), 0o600))
	}
}

func TestFilesOfAnotherShardAreRefused(t *testing.T) {
	c, directory := newTestCluster(t, 1), t.TempDir()
	c.runSteps(300)
	c.backUp(directory)
	for _, hasInventories := range []bool{true, false} {
		// Both directions, because either shard may have more entries.
		for _, shards := range [][2]string{{"shard-0001", "shard-0002"}, {"shard-0002", "shard-0001"}} {
			for _, name := range []string{"", "timeline-000000", "timeline-000000/0000000000-00000000000000000000.entries"} {
				t.Run(fmt.Sprint(hasInventories, shards, name), func(t *testing.T) {
					copied := copyArchive(t, directory)
					if !hasInventories {
						for _, path := range testutil.Must(filepath.Glob(filepath.Join(copied, "shard-*", "*.json"))) {
							testutil.RequireNoError(t, os.Remove(path))
						}
						testutil.RequireNoError(t, writeCheckedFile(filepath.Join(copied, manifestName), manifest{ClusterID: testClusterID, ShardCount: testShardCount}))
					}
					path := filepath.Join(copied, shards[1], name)
					replacePath(t, filepath.Join(copied, shards[0], name), path)
					_, restoreErr := c.tryRestore(t, copied, RestoreOptions{})
					for _, err := range []error{tryAudit(t, copied), restoreErr} {
						if err == nil || !strings.Contains(err.Error(), path) {
							t.Errorf("the error is %v, expected it to name %s", err, path)
						}
					}
				})
			}
		}
	}
}

func TestFilesOfAnotherCopyOrShardAreReported(t *testing.T) {
	t.Parallel()
	c, directory := newTestCluster(t, 1), t.TempDir()
	c.upgradeShards()
	var older string
	for round := range 2 {
		older = copyArchive(t, directory)
		for id := range byte(testShardCount) {
			c.writeTexts(payword.AccountID{id}, fmt.Sprint("name ", round))
		}
		c.runSteps(100)
		c.backUp(directory)
	}
	const notes, names = "shard-0001/history/" + openNotesName, "shard-0001/history/" + namesName
	for _, replacement := range [][2]string{
		{filepath.Join(older, notes), notes}, {filepath.Join(directory, "shard-0002/history", openNotesName), notes},
		{filepath.Join(older, names), names}, {filepath.Join(directory, "shard-0002/history", namesName), names},
		{filepath.Join(older, "shard-0001"), "shard-0001"},
	} {
		copied := copyArchive(t, directory)
		path := filepath.Join(copied, replacement[1])
		replacePath(t, replacement[0], path)
		_, restoreErr := c.tryRestore(t, copied, RestoreOptions{})
		for _, err := range []error{tryAudit(t, copied), restoreErr} {
			if err == nil || !strings.Contains(err.Error(), path) {
				t.Errorf("the error is %v, expected it to name %s", err, path)
			}
		}
		c.backUp(copied)
		testutil.RequireNoError(t, tryAudit(t, copied))
	}
}

func TestEntriesOfAnotherClusterAreRefused(t *testing.T) {
	var directories [2]string
	for index := range directories {
		c := newTestCluster(t, uint64(index))
		c.runSteps(100 + 200*index)
		directories[index] = t.TempDir()
		c.backUp(directories[index])
	}
	const name = "shard-0001/timeline-000000"
	replacePath(t, filepath.Join(directories[1], name), filepath.Join(directories[0], name))
	if _, err := Open(directories[0], testClusterID); err == nil || !strings.Contains(err.Error(), name) {
		t.Errorf("Open returned %v, expected it to name %s", err, name)
	}
}

func TestStatementRefusesTheHistoryOfAnotherShard(t *testing.T) {
	c, directory := buildVariedArchive(t, 1)
	id := c.accounts[0].Shard(testShardCount)
	path := filepath.Join(directory, fmt.Sprintf("shard-%04d", id))
	replacePath(t, filepath.Join(directory, fmt.Sprintf("shard-%04d", (id+1)%testShardCount)), path)
	if _, err := ReadHistory(directory, testClusterID, c.accounts[0]); err == nil || !strings.Contains(err.Error(), path) {
		t.Errorf("ReadHistory returned %v, expected it to name %s", err, path)
	}
}
