package process_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/media/publish/publishtest"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/payword"
)

// restartInTurn restarts each of nodes with executable, as the runbook describes.
func (h *harness) restartInTurn(executable string, nodes []config.Identity) {
	h.t.Helper()
	for _, node := range nodes {
		testutil.RequireNoError(h.t, h.Terminate(node))
		testutil.RequireNoError(h.t, h.RestartWith(node, executable))
		testutil.RequireNoError(h.t, h.WaitUntilReady(h.ctx, node))
	}
}

// startStoredDirectory starts the current binary on a cluster directory that an earlier release wrote.
func startStoredDirectory(t *testing.T, name string) *harness {
	return startClusterWith(t, clustertest.UseStoredDirectory("testdata/"+name+".zip.zst", gatewayCount))
}

func runExecutable(executable, directory, line string) error {
	if output, err := exec.Command(executable, append(strings.Fields(line), "--dir", directory)...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %s: %w\n%s", executable, line, err, output)
	}
	return nil
}

// startReleasedCluster starts a cluster whose every file the executable release wrote.
func startReleasedCluster(t *testing.T, release string) *harness {
	return startClusterWith(t, cluster.Options{Executable: release, Initialize: func(settings *config.Cluster, directory string) error {
		if err := runExecutable(release, directory, "init --shards 4 --origin "+settings.Origin.Address); err != nil {
			return err
		}
		replacements := []string{"per_minute = 1200", "per_minute = 60000", "account_request_rate = 500", "account_request_rate = 250000"}
		for firstPort, nodes := range map[int][]config.Node{7100: settings.Brokers, 7200: settings.Gateways} {
			for index, node := range nodes {
				replacements = append(replacements,
					fmt.Sprint("127.0.0.1:", firstPort+2*index), node.Address, fmt.Sprint("127.0.0.1:", firstPort+2*index+1), node.AdminAddress)
			}
		}
		path := filepath.Join(directory, config.FileName)
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		return os.WriteFile(path, []byte(strings.NewReplacer(replacements...).Replace(string(text))), 0o644)
	}})
}

const (
	segmentCount = 24
	// A viewer of 0.4.0 announces that it holds nothing, and sends no correction for a minute. The tracker
	// extrapolates its position, and lists it as a holder only for a viewer that is 2 segments behind.
	releasedUploaderLead = 5 * time.Second
)

func generateSegment(index int) string {
	return publishtest.GenerateBytes(byte(index), manifest.ChunkSize)
}

func writeTitle(t *testing.T) string {
	files, playlist := map[string]string{}, "#EXTM3U\n#EXT-X-TARGETDURATION:2\n"
	for index := range segmentCount {
		files[fmt.Sprint(index, ".ts")] = generateSegment(index)
		playlist += fmt.Sprintf("#EXTINF:2,\n%d.ts\n", index)
	}
	files["index.m3u8"] = playlist + "#EXT-X-ENDLIST\n"
	return publishtest.WriteFiles(t, files)
}

type watchStatus struct {
	URL       string `json:"url"`
	Connected bool   `json:"connected"`
	Earned    int64  `json:"earned"`
}

// watchProcess is a running `chunkpay watch`.
type watchProcess struct {
	account string
	command *exec.Cmd
	status  atomic.Pointer[watchStatus]
	exited  chan struct{}
}

func (h *harness) startWatch(executable, account string, flags ...string) *watchProcess {
	process := &watchProcess{account: account, exited: make(chan struct{})}
	process.command = exec.CommandContext(h.ctx, executable, "watch", "title", "--account", account, "--json", "--loopback-peers", "--dir", h.Config.Directory)
	process.command.Args = append(process.command.Args, flags...)
	process.command.Stderr = h.t.Output()
	output := testutil.Must(process.command.StdoutPipe())
	testutil.RequireNoError(h.t, process.command.Start())
	go func() {
		defer close(process.exited)
		for lines := bufio.NewScanner(output); lines.Scan(); {
			if status := new(watchStatus); json.Unmarshal(lines.Bytes(), status) == nil {
				process.status.Store(status)
			}
		}
		_ = process.command.Wait() // The ledger's balances show whether it stopped cleanly.
	}()
	h.t.Cleanup(process.stop)
	h.waitUntil(account+" is connected", func() bool { return process.status.Load() != nil && process.status.Load().Connected })
	return process
}

func (p *watchProcess) stop() {
	_ = p.command.Process.Signal(os.Interrupt) // The process may have exited.
	<-p.exited
}

func (p *watchProcess) playSegment(t *testing.T, index int) {
	t.Helper()
	response, err := http.Get(strings.TrimSuffix(p.status.Load().URL, "index.m3u8") + fmt.Sprint(index, ".ts"))
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	if string(testutil.Must(io.ReadAll(response.Body))) != generateSegment(index) {
		t.Fatalf("segment %d has status %d and differs from the published one", index, response.StatusCode)
	}
}

// startUploader returns a viewer of executable that holds the whole title.
func (h *harness) startUploader(executable string) *watchProcess {
	uploader := h.startWatch(executable, h.createAccount(payword.Allowance, ampleFunds))
	for index := range segmentCount {
		uploader.playSegment(h.t, index)
	}
	return uploader
}

func (h *harness) startReleasedUploader(release string) *watchProcess {
	uploader := h.startUploader(release)
	time.Sleep(releasedUploaderLead)
	return uploader
}

// requirePaidUpload has a viewer of executable download from uploader, stops both, and
// checks that the ledger credits the uploader.
func (h *harness) requirePaidUpload(uploader *watchProcess, executable string) {
	h.waitUntil("the uploader is connected", func() bool { return uploader.status.Load().Connected })
	downloader := h.startWatch(executable, h.createAccount(payword.Allowance, ampleFunds))
	for index := 0; index < segmentCount && uploader.status.Load().Earned == 0; index++ {
		downloader.playSegment(h.t, index)
		time.Sleep(2 * time.Second) // The duration of the segment.
	}
	downloader.stop()
	uploader.stop()
	earned := uploader.status.Load().Earned
	if account := testutil.Must(h.admin.GetAccount(h.ctx, uploader.account)); earned == 0 || account.Earned != earned {
		h.t.Errorf("the uploader shows %d earned and the ledger %d, expected equal amounts above 0", earned, account.Earned)
	}
}

// startPopulatedCluster is startReleasedCluster with the data that requireReleasedData expects.
func startPopulatedCluster(t *testing.T, release string) *harness {
	h := startReleasedCluster(t, release)
	for _, line := range []string{
		"deposit alice 900000 --reference r1", "spend alice 500000 --on quality", "settings --quality-price 400000",
		"publish --name title " + writeTitle(t), "backup",
	} {
		testutil.RequireNoError(t, runExecutable(release, h.Config.Directory, line))
	}
	return h
}

func (h *harness) requireReleasedData() {
	h.t.Helper()
	h.requireBalancedAudit()
	h.requireOutput("deposit alice 900000 --reference r1", true, "nothing changed")
	h.requireOutput("balance alice", true, "400000")
	h.requireOutput("settings", true, "400000")
	h.requireOutput("backup", true, "")
	h.requireOutput("audit --offline", true, "")
	h.waitForLatestVersion()
}

func (h *harness) waitForLatestVersion() {
	h.t.Helper()
	h.waitUntil("every shard is at the latest ledger version", func() bool {
		status, err := h.admin.GetStatus(h.ctx)
		return err == nil && !slices.ContainsFunc(status.Shards, func(shard admin.ShardStatus) bool { return shard.LedgerVersion != op.LatestVersion })
	})
}

func TestRollingUpgradeFromTheReleaseFailsNoRequest(t *testing.T) {
	t.Parallel()
	release, current := clustertest.BuildRelease(t), clustertest.BuildExecutable(t)
	h := startPopulatedCluster(t, release)
	h.requireOutput("backup", true, "Archived")
	connectedUploader := h.startReleasedUploader(release)
	h.runUnderTraffic(func() {
		h.restartInTurn(current, h.ListRole(config.RoleBroker))
		h.runSubtest("released gateways pair viewers through current brokers", func(_ *testing.T, h *harness) {
			h.requirePaidUpload(connectedUploader, release)
		})
		connectedUploader = h.startReleasedUploader(release)
		h.restartInTurn(current, append(h.ListRole(config.RoleGateway), cluster.Origin))
	})
	h.requireReleasedData()
	for _, line := range []string{"deposit bob 5", "statement alice", "settings --rollout 100", "status"} {
		testutil.RequireNoError(t, runExecutable(release, h.Config.Directory, line))
	}
	h.runSubtest("released viewers play and redeem", func(_ *testing.T, h *harness) { h.requirePaidUpload(connectedUploader, release) })
	h.runSubtest("a released viewer redeems its wallet and purchases", func(_ *testing.T, h *harness) { h.requireReleasedPurchase(release) })
	h.runSubtest("viewers of different releases play from the origin", func(_ *testing.T, h *harness) {
		h.requireNoUpload(h.startUploader(current), release)
		h.requireNoUpload(h.startUploader(release), current)
	})
}

func TestDataOfEarlierReleasesOpensAfterAFullStop(t *testing.T) {
	t.Parallel()
	// Each release has run the commands of startPopulatedCluster.
	for _, name := range []string{"0.2.0-title", "0.3.0-title"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h, current := startStoredDirectory(t, name), clustertest.BuildExecutable(t)
			// The fixture has the signed manifest, and omits the segments because of their size.
			for index := range segmentCount {
				path := filepath.Join(h.Config.OriginDirectory(), "title", fmt.Sprint(index, ".ts"))
				testutil.RequireNoError(t, os.WriteFile(path, []byte(generateSegment(index)), 0o644))
			}
			h.requireReleasedData()
			h.requirePaidUpload(h.startUploader(current), current)
		})
	}
}

func TestRollingRestartFailsNoRequest(t *testing.T) {
	// Not parallel: the load of other clusters could delay a request beyond the gateway's timeout.
	h := startCluster(t)
	h.runUnderTraffic(func() {
		h.restartInTurn(clustertest.BuildExecutable(t), slices.Concat(h.ListRole(config.RoleBroker), h.ListRole(config.RoleGateway)))
	})
	h.requireBalancedAudit()
}
