package process_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/peer/seed"
)

// startSeed runs `chunkpay seed`. The returned stop ends it as Ctrl-C does.
func (h *harness) startSeed(account string, flags ...string) (status *atomic.Pointer[seed.Statistics], stop func()) {
	command := exec.CommandContext(h.ctx, clustertest.BuildExecutable(h.t),
		append([]string{"seed", "--account", account, "--json", "--loopback-peers", "--dir", h.Config.Directory}, flags...)...)
	command.Stderr = h.t.Output()
	output, exited := testutil.Must(command.StdoutPipe()), make(chan struct{})
	testutil.RequireNoError(h.t, command.Start())
	status = new(atomic.Pointer[seed.Statistics])
	status.Store(new(seed.Statistics))
	go func() {
		defer close(exited)
		for lines := bufio.NewScanner(output); lines.Scan(); {
			if statistics := new(seed.Statistics); json.Unmarshal(lines.Bytes(), statistics) == nil {
				status.Store(statistics)
			}
		}
		_ = command.Wait() // The ledger's balances show whether it stopped cleanly.
	}()
	stop = func() {
		_ = command.Process.Signal(os.Interrupt) // The process may have exited.
		<-exited
	}
	h.t.Cleanup(stop)
	return status, stop
}

// requireSeedEarns plays the title until a new run of `chunkpay seed` has earned from its disk.
func (h *harness) requireSeedEarns(account string, flags ...string) {
	status, stop := h.startSeed(account, flags...)
	h.waitUntil("the cache is served", func() bool { return status.Load().CacheBytes == segmentCount*manifest.ChunkSize })
	downloader := h.startWatch(clustertest.BuildExecutable(h.t), h.createAccount(payword.Allowance, ampleFunds))
	for index := 0; index < segmentCount && status.Load().Earned == 0; index++ {
		downloader.playSegment(h.t, index)
		time.Sleep(2 * time.Second) // The duration of the segment.
	}
	downloader.stop()
	stop()
	final, earned := status.Load(), testutil.Must(h.admin.GetAccount(h.ctx, account)).Earned
	if earned == 0 || int64(final.Earned) != earned || final.FetchedBytes != 0 {
		h.t.Errorf("the seeder shows %+v and the ledger %d earned; expected equal earnings above 0, and nothing fetched", final, earned)
	}
	// The downloader shares the directory, and has uploaded nothing.
	record := testutil.Must(os.ReadFile(filepath.Join(h.Config.Directory, "viewers", "monthly-upload")))
	testutil.RequireEqual(h.t, "the month's count", strings.Fields(string(record))[1], fmt.Sprint(final.UploadedBytes))
}

func TestSeedServesAPremiereAfterARestart(t *testing.T) {
	t.Parallel()
	h, directory := startCluster(t), writeTitle(t)
	// The fetch begins within three quarters of the time to the release.
	formatPremiere := func() string {
		return fmt.Sprint("premiere title --release-at ", time.Now().Add(30*time.Second).Unix())
	}
	h.requireOutput("publish --name title "+directory, true, "")
	h.requireOutput(formatPremiere(), false, "is not encrypted")
	playlist := filepath.Join(directory, "index.m3u8")
	encrypted := strings.Replace(string(testutil.Must(os.ReadFile(playlist))), "#EXTINF", "#EXT-X-KEY:METHOD=AES-128,URI=\"https://keys.example.com/title\"\n#EXTINF", 1)
	testutil.RequireNoError(t, os.WriteFile(playlist, []byte(encrypted), 0o644))
	h.requireOutput("publish --name title "+directory, true, "")
	h.requireOutput(formatPremiere(), true, "first 24 chunks of index.m3u8")

	account := h.createAccount(payword.Cash, 0)
	status, stop := h.startSeed(account)
	h.waitUntil("the premiere is fetched", func() bool { return status.Load().FetchedBytes == segmentCount*manifest.ChunkSize })
	h.requireOutput("seed --account "+account, false, "another seeder is using")
	stop()
	h.requireSeedEarns(account)
}

func TestSeedServesWhatWatchHasCached(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	h.requireOutput("publish --name title "+writeTitle(t), true, "")
	account := h.createAccount(payword.Cash, 0)
	viewer := h.startWatch(clustertest.BuildExecutable(t), account)
	for index := range segmentCount {
		viewer.playSegment(t, index)
	}
	viewer.stop()
	status, stop := h.startSeed(account)
	h.waitUntil("the seeder has started", func() bool { return status.Load().Titles != nil })
	testutil.RequireEqual(t, "titles served without --earlier-titles", len(status.Load().Titles), 0)
	stop()
	h.requireSeedEarns(account, "--earlier-titles")
}
