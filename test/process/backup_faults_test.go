package process_test

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/storage/archive"
	"github.com/novellastream/chunkpay/payword"
)

var backupFaultSeed = flag.Uint64("backup-fault-seed", 1, "seed of TestInterruptedBackupsAndRestoresAreNeverWrong")

// runWithFault runs a command on directory. It either kills it once a random number of files have changed
// in its subdirectory outputName, or limits the size of its files, which makes writes fail as on a full disk.
func (h *harness) runWithFault(random *rand.Rand, directory, outputName string, arguments ...string) (output []byte, err error) {
	arguments = append([]string{clustertest.BuildExecutable(h.t)}, append(arguments, "--dir", directory)...)
	if random.IntN(2) == 0 {
		script := fmt.Sprintf(`ulimit -f %d; exec "$@"`, 1<<random.IntN(9))
		return exec.CommandContext(h.ctx, "sh", append([]string{"-c", script, "sh"}, arguments...)...).Output()
	}
	command, startTime, changeCount := exec.CommandContext(h.ctx, arguments[0], arguments[1:]...), time.Now(), 1+random.IntN(24)
	var text strings.Builder
	command.Stdout = &text
	testutil.RequireNoError(h.t, command.Start())
	exited := make(chan error, 1)
	go func() { exited <- command.Wait() }()
	for len(exited) == 0 && countChangedFiles(filepath.Join(directory, outputName), startTime) < changeCount {
		time.Sleep(time.Millisecond)
	}
	_ = command.Process.Kill() // It may have exited.
	err = <-exited
	return []byte(text.String()), err
}

func countChangedFiles(directory string, since time.Time) (count int) {
	for _, pattern := range []string{"*/*", "*/*/*"} {
		for _, path := range testutil.Must(filepath.Glob(filepath.Join(directory, pattern))) {
			if info, err := os.Stat(path); err == nil && info.ModTime().After(since) {
				count++
			}
		}
	}
	return count
}

// Package archive tests the damage to each kind of file.
func TestInterruptedBackupsAndRestoresAreNeverWrong(t *testing.T) {
	t.Parallel()
	h, random := startCluster(t), rand.New(rand.NewPCG(*backupFaultSeed, 0))
	const rowCount = 500
	// acknowledgedAt[i] is the time by which round i had deposited rowCount micro-credits.
	var acknowledgedAt []time.Time
	var archivedCash int64
	outcomes := map[string]int{}
	for round := range 10 {
		deposits := make([]admin.Deposit, rowCount)
		for index := range deposits {
			deposits[index] = admin.Deposit{Account: fmt.Sprint("viewer-", index), Amount: 1, Class: payword.Cash, Reference: fmt.Sprint(round, "-", index)}
		}
		for _, result := range testutil.Must(h.admin.Deposit(h.ctx, deposits)) {
			testutil.RequireNoError(t, result.Err())
		}
		acknowledgedAt = append(acknowledgedAt, time.Now())
		// The first archive must become complete at some time, so every fourth backup has no fault.
		if round%4 == 3 {
			h.requireOutput("backup", true, "Archived")
			h.requireOutput("audit --offline", true, "Balanced")
			archivedCash = int64(len(acknowledgedAt)) * rowCount
		} else if _, err := h.runWithFault(random, h.Config.Directory, "archive", "backup"); err == nil {
			archivedCash = int64(len(acknowledgedAt)) * rowCount
		} else {
			outcomes["interrupted backup"]++
		}

		vault := t.TempDir()
		copyPaths(t, vault, os.DirFS(h.Config.Directory), config.FileName, "archive")
		// The copy must not remove the runtime records of the running brokers.
		settings := testutil.Must(config.Load(vault))
		settings.Broker.RuntimeDirectory = "none"
		testutil.RequireNoError(t, settings.Save())
		output, err := h.runWithFault(random, vault, "data", "restore", "--json")
		if err != nil && !hasFinishedDisk(t, vault) {
			outcomes["interrupted restore"]++
			output, err = exec.CommandContext(h.ctx, clustertest.BuildExecutable(t), "restore", "--json", "--dir", vault).Output()
			if exit, hasFailed := errors.AsType[*exec.ExitError](err); hasFailed && archivedCash > 0 {
				t.Fatalf("round %d: the archive of a finished backup does not restore: %s", round, exit.Stderr)
			}
		}
		if err != nil {
			continue
		}
		var restored archive.Restored
		testutil.RequireNoError(t, json.Unmarshal(output, &restored))
		minCash := archivedCash
		for index, at := range acknowledgedAt {
			if at.Before(restored.LostAfter) {
				minCash = max(minCash, int64(index+1)*rowCount)
			}
		}
		if cash := restored.Audit.Totals.Deposited.Cash; cash < max(minCash, rowCount) || cash > int64(round+1)*rowCount {
			t.Errorf("round %d restores %d with the cutoff %v, expected %d to %d", round, cash, restored.LostAfter, max(minCash, rowCount), (round+1)*rowCount)
		}
		outcomes["restored"]++
	}
	if t.Log(outcomes); len(outcomes) != 3 {
		t.Errorf("outcomes are %v, expected interrupted backups, interrupted restores and finished ones", outcomes)
	}
	h.requireOutput("backup", true, "Archived")
	h.requireOutput("audit --offline", true, "Balanced")
	h.restoreFromArchive()
	testutil.RequireEqual(t, "deposited cash", testutil.Must(h.admin.RunAudit(h.ctx)).Totals.Deposited.Cash, 10*rowCount)
}

// hasFinishedDisk reports whether a broker would start on a disk in directory. The restore must then have saved its configuration.
func hasFinishedDisk(t *testing.T, directory string) bool {
	for _, disk := range testutil.Must(filepath.Glob(filepath.Join(directory, "data", "*", "log"))) {
		if config.CheckRestoreFinished(filepath.Dir(disk)) == nil {
			testutil.RequireEqual(t, "record of the restore", testutil.Must(config.Load(directory)).Restore.ID != "", true)
			return true
		}
	}
	return false
}
