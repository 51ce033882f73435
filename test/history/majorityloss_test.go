package history

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/broker/diskimport"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/replica/store"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/test/planted"
)

var lossesFlag = flag.Uint64("losses", 2, "run TestRestoreAfterTheLossOfAMajority with this many seeds, from -seed on")

// maxCutoffLag is the most by which the time that a restore prints may precede the end of its best source.
const maxCutoffLag = 2 * time.Second

// TestRestoreAfterTheLossOfAMajority destroys most disks of a shard under load, and restores from a random subset of the other
// disks and the archive. A shard with a majority among those disks loses nothing. In the others, every write that was
// acknowledged before the printed time exists.
func TestRestoreAfterTheLossOfAMajority(t *testing.T) {
	t.Parallel()
	for seed := *seedFlag; seed < *seedFlag+*lossesFlag; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runMajorityLoss(t, seed, clustertest.BuildExecutable(t))
		})
	}
}

// violationLog keeps the failed assertions of a run that is expected to have one.
type violationLog struct {
	testing.TB
	violations []string
}

func (l *violationLog) Errorf(format string, arguments ...any) {
	l.violations = append(l.violations, fmt.Sprintf(format, arguments...))
}

func TestPlantedBugsAreCaughtAfterTheLossOfAMajority(t *testing.T) {
	for name, bugs := range map[string][]planted.Bug{
		// The feed would supply most of the entries that the first change omits. That change uses the highest
		// commit index, because the import refuses a log that lacks the committed entries of another disk.
		"import stops at the commit index of a majority": {
			{File: "replica/core/survivors.go", Original: "LastIndex: last.Index}", Replacement: "LastIndex: stored[mostCommitted].State.Replica.CommitIndex}"},
			{File: "broker/diskimport/replay.go", Original: "return index + 1", Replacement: "return 0 * index"},
		},
		"import skips half of the log": {{
			File: "broker/diskimport/replay.go", Original: "stored.SplitData(lastIndex)",
			Replacement: "stored.SplitData(lastIndex); taken, later = taken[:len(taken)/2], nil",
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if planted.WriteOverlay(t, bugs...); *plantedFlag == 0 {
				t.Skip("enable with -planted 20")
			}
			executable := planted.BuildExecutable(t, append(bugs, slowDisk)...)
			var violations []string
			for seed := uint64(1); seed <= *plantedFlag && len(violations) == 0; seed++ {
				t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
					log := &violationLog{TB: t}
					runMajorityLoss(log, seed, executable)
					violations = log.violations
				})
			}
			if len(violations) == 0 {
				t.Fatalf("%d seeds did not catch the bug", *plantedFlag)
			}
			t.Logf("the first of %d violations: %s", len(violations), violations[0])
		})
	}
}

// majorityLoss is one run of TestRestoreAfterTheLossOfAMajority.
type majorityLoss struct {
	restoreRun
	// voters has the brokers of each shard.
	voters [shardCount]nodes
	// backupTime is the start of the only backup, or 0 if the operator ran none.
	backupTime time.Duration
	// directories has the disk of each broker that is imported.
	directories map[config.Identity]string
}

func runMajorityLoss(t testing.TB, seed uint64, executable string) {
	replicaCount := 3 + 2*int(seed%4/3)
	clusterOptions := NewClusterOptions(replicaCount, replicaCount+int((seed+1)%3))
	configure := clusterOptions.Configure
	clusterOptions.Executable = executable
	clusterOptions.Configure = func(settings *config.Cluster) {
		configure(settings)
		// The voters then stay those of the first status. The simulation checks the selection of a log under changing members.
		settings.Broker.RebuildDelay = time.Hour
	}
	options := Options{Seed: seed, DeviceCount: 3}
	injector := testutil.Must(newInjector(t.Context(), clustertest.Start(t, clusterOptions), options))
	m := &majorityLoss{restoreRun: restoreRun{injector: injector, t: t, executable: executable}}
	m.selectDisks(m.destroyMajority(options))
	writeOff := m.restore()

	operations := slices.DeleteFunc(slices.Clone(m.history.Operations), func(o *Operation) bool { return len(o.Attempts) == 0 })
	earnedLimits := m.repeatRedemptions(operations)
	m.checkDeposits(operations)
	m.resolveBillingWrites(operations)
	paidIn := m.repeatDeposits(operations)
	m.waitUntilSettled()
	m.recordAudit()
	testutil.RequireNoError(t, m.err)
	m.checkSums(earnedLimits, paidIn, writeOff)
}

// destroyMajority stops all brokers under load, and returns those whose disks remain.
func (m *majorityLoss) destroyMajority(options Options) (survivors nodes) {
	m.waitUntilRepaired()
	for shard, status := range testutil.Must(m.admin.GetStatus(m.ctx)).Shards {
		for _, replica := range status.Replicas {
			m.voters[shard] = append(m.voters[shard], config.Identity{Role: config.RoleBroker, ID: replica.Broker})
		}
	}
	// The restore ends the sessions, so the clients do not resolve their last attempts.
	load, cancelLoad := context.WithCancel(m.ctx)
	defer m.startLoad(load, options)()
	defer cancelLoad()
	m.random.Shuffle(len(m.shuffled), func(i, j int) { m.shuffled[i], m.shuffled[j] = m.shuffled[j], m.shuffled[i] })
	m.hold()
	// A disk may lag, or end in the entries of a deposed leader.
	var impaired nodes
	switch m.random.IntN(3) {
	case 0:
		impaired = m.drawMinority()
		m.apply(impaired, m.cluster.Kill)
	case 1:
		impaired = m.drawMinority()
		m.partition(impaired)
	}
	m.hold()
	if drawPercent(m.random, 60) {
		m.backupTime = m.readClock()
		m.runCommand("backup")
		m.hold()
	}
	destroyed := slices.Clone(drawElement(m.random, m.voters[:]))
	m.random.Shuffle(len(destroyed), func(i, j int) { destroyed[i], destroyed[j] = destroyed[j], destroyed[i] })
	destroyed = destroyed[:m.countTolerated()+1]
	survivors = slices.DeleteFunc(slices.Clone(m.shuffled), func(broker config.Identity) bool { return slices.Contains(destroyed, broker) })
	stopSurvivor := m.cluster.Kill
	if options.Seed%2 == 1 {
		cancelLoad()
		m.hold()
		m.depositToAllAccounts(m.shuffled[len(impaired)])
	} else if drawPercent(m.random, 50) {
		m.stopBrokers(destroyed, m.cluster.Kill)
		m.hold()
		stopSurvivor = m.cluster.Terminate
	}
	m.stopBrokers(survivors, stopSurvivor)
	m.stopBrokers(destroyed, m.cluster.Kill)
	m.apply(destroyed, m.cluster.WipeDisk)
	m.apply(m.cluster.ListNodes(), m.cluster.Heal)
	testutil.RequireNoError(m.t, m.err)
	return survivors
}

// depositToAllAccounts makes an acknowledged deposit the last entry of each shard, which no stored commit index covers.
// Under load, a later write stores that index within milliseconds.
func (m *majorityLoss) depositToAllAccounts(broker config.Identity) {
	index := slices.IndexFunc(m.brokers, func(e endpoint) bool { return e.(*adminEndpoint).node.ID == broker.ID })
	var senders sync.WaitGroup
	for account := range m.logins {
		senders.Go(func() {
			m.sendOnce(m.ctx, m.addDeposit(account, payword.Cash, 1, false), m.brokers[index], probeTimeout)
		})
	}
	senders.Wait()
}

// stopBrokers stops those of brokers that run.
func (m *majorityLoss) stopBrokers(brokers nodes, stop func(config.Identity) error) {
	for _, broker := range brokers {
		if _, isRunning := m.cluster.ProcessIDs()[broker]; isRunning {
			m.apply(nodes{broker}, stop)
		}
	}
}

// selectDisks moves the disks of survivors away, and omits some of those that no shard needs.
func (m *majorityLoss) selectDisks(survivors nodes) {
	moved := filepath.Join(m.t.TempDir(), "data")
	testutil.RequireNoError(m.t, os.Rename(m.cluster.Config.ResolvePath("data"), moved))
	m.directories = map[config.Identity]string{}
	for _, broker := range survivors {
		m.directories[broker] = filepath.Join(moved, broker.String())
	}
	for _, broker := range survivors {
		isNeeded := m.backupTime == 0 && slices.ContainsFunc(m.voters[:], func(voters nodes) bool {
			return slices.Contains(voters, broker) && m.countImported(voters) == 1
		})
		if drawPercent(m.random, 20) && !isNeeded && len(m.directories) > 1 {
			delete(m.directories, broker)
		}
	}
}

func (m *majorityLoss) countImported(brokers nodes) (count int) {
	for _, broker := range brokers {
		if m.directories[broker] != "" {
			count++
		}
	}
	return count
}

// restore imports the disks, restores the archive and starts the brokers. It sets the time before which each shard has every write.
func (m *majorityLoss) restore() (writeOff int64) {
	var imported []diskimport.ShardResult
	arguments := slices.AppendSeq([]string{"backup", "--json", "--from-disk"}, maps.Values(m.directories))
	testutil.RequireNoError(m.t, json.Unmarshal(m.runCommand(arguments...), &imported))
	var restored struct {
		LostAfter time.Time `json:"lost_after"`
		WriteOff  int64     `json:"restore_write_off"`
	}
	testutil.RequireNoError(m.t, json.Unmarshal(m.runCommand("restore", "--json"), &restored))
	m.t.Logf("%d operations, with a backup at %v, were restored with %+v", len(m.history.Operations), m.backupTime, restored)

	cutoff, earliestEnd := restored.LostAfter.Sub(m.startTime), time.Duration(math.MaxInt64)
	diskEnds := m.readDiskEnds()
	for shard, result := range imported {
		m.t.Logf("shard %d: %s, until %v, without %v", shard, result.Coverage, result.Time, result.Omitted.OperationCounts)
		hasMajority := m.countImported(m.voters[shard]) > m.countTolerated()
		if (result.Coverage == diskimport.CoverageComplete) != hasMajority {
			m.t.Errorf("shard %d with the voters %v was imported from %v as %q", shard, m.voters[shard], m.directories, result.Coverage)
		}
		m.backupTimes[shard] = max(cutoff, m.backupTime, cmp.Or(result.Time, m.startTime).Sub(m.startTime))
		if hasMajority {
			m.backupTimes[shard] = math.MaxInt64
		}
		m.endTimes[shard] = m.readClock()
		earliestEnd = min(earliestEnd, max(m.backupTime, diskEnds[shard]))
	}
	if earliestEnd-cutoff > maxCutoffLag {
		m.t.Errorf("writes may be lost after %v, although every shard has a source until %v", cutoff, earliestEnd)
	}
	m.startRestored()
	return restored.WriteOff
}

// readDiskEnds returns the time of the latest entry, committed or not, that the imported disks have of each shard.
func (m *majorityLoss) readDiskEnds() (ends [shardCount]time.Duration) {
	for _, directory := range m.directories {
		for shard, stored := range testutil.Must(store.ReadStopped(directory)).Groups {
			if entries, _ := stored.SplitData(math.MaxUint64); len(entries) > 0 {
				entryTime := time.UnixMilli(testutil.Must(ledger.ReadEntryTime(entries[len(entries)-1])))
				ends[shard] = max(ends[shard], entryTime.Sub(m.startTime))
			}
		}
	}
	return ends
}

// checkDeposits requires each deposit that its shard must have to be a duplicate when it is sent again.
func (m *majorityLoss) checkDeposits(operations []*Operation) {
	checkedCount := 0
	for _, o := range operations {
		cutoff := m.backupTimes[m.history.Accounts[o.Account].Shard(shardCount)]
		if o.Kind != KindDeposit || !o.isAcknowledged() || o.findDefiniteAttempt().Return >= cutoff {
			continue
		}
		// An attempt that times out could credit a lost deposit, so this one has a long timeout.
		repeat := *o
		repeat.Attempts = nil
		m.waitUntil("the repeat of a deposit has an outcome", func(ctx context.Context) error {
			if attempt := m.sendOnce(ctx, &repeat, drawElement(m.random, m.brokers), probeTimeout); !attempt.isDefinite() {
				return fmt.Errorf("%v: %s", &repeat, attempt.Message)
			}
			return nil
		})
		if checkedCount++; m.err == nil && !repeat.findDefiniteAttempt().IsDuplicate {
			m.t.Errorf("%v is lost, although its shard has every write before %v", o, cutoff)
		}
	}
	if checkedCount == 0 {
		m.t.Fatal("the run has checked no deposit")
	}
}

// resolveBillingWrites repeats the writes of billing that the failure has left without an outcome. An imported log may have them.
func (m *majorityLoss) resolveBillingWrites(operations []*Operation) {
	for _, o := range operations {
		if o.Deposit != nil && o.Kind != KindExpiry && o.findDefiniteAttempt() == nil {
			m.sendUntilDefinite(m.ctx, m.random, o, 0)
		}
	}
}
