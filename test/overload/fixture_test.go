//go:build linux

package overload

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/load/report"
	"github.com/novellastream/chunkpay/internal/load/workload"
)

var (
	executable      = flag.String("chunkpay", "", "executable to test; without it, the tests are skipped")
	outputDirectory = flag.String("output", "", "directory that receives the timeline and the logs of each run")
	runCount        = flag.Int("runs", 3, "runs of each scenario without a proxy")
)

const (
	// viewerCount and titleCount are those of finale.json at a scale of 0.004.
	viewerCount, titleCount = 8000, 40
	setUpTimeout            = 5 * time.Minute
	// baseNice keeps other work on the host out of the latencies. The runs mostly wait.
	baseNice = -19
)

// fixture is three brokers, a gateway pool and one run of bench.
type fixture struct {
	*network
	directory    string
	proxy        proxyName
	brokers      []*exec.Cmd
	gatewayHosts []*exec.Cmd
	bench        *exec.Cmd
	startTime    time.Time
	secondCount  int
	// queueHistory holds the counts of the router's queue at the start of each second so far.
	queueHistory []queueCounts
}

// forEachVariant runs test several times without a proxy and once with each.
func forEachVariant(t *testing.T, test func(*testing.T, proxyName)) {
	for index, proxy := range append(slices.Repeat([]proxyName{noProxy}, *runCount), haproxy, nginx) {
		t.Run(cmp.Or(string(proxy), fmt.Sprint("direct-", index+1)), func(t *testing.T) { test(t, proxy) })
	}
}

// runVariants runs the variants of test in parallel.
func runVariants(t *testing.T, test func(*testing.T, *fixture)) {
	forEachVariant(t, func(t *testing.T, proxy proxyName) {
		t.Parallel()
		test(t, startService(t, proxy))
	})
}

func startService(t *testing.T, proxy proxyName) *fixture {
	if *executable == "" {
		t.Skip("run scripts/test-overload.sh as root")
	}
	f := &fixture{network: createNetwork(t), directory: t.TempDir(), proxy: proxy}
	f.runCommand("%s init --dir %s --brokers %[3]s,%[3]s,%[3]s --pool 127.0.0.1:%[4]d --origin %[3]s:7080", *executable, f.getClusterDirectory(), serviceHost, publicPort)
	if proxy != noProxy {
		// The recipes prescribe this.
		settings := testutil.Must(config.Load(f.getClusterDirectory()))
		settings.Gateway.ForwardingProxies = []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}
		testutil.RequireNoError(t, settings.Save())
	}
	for id := 1; id <= 3; id++ {
		f.brokers = append(f.brokers, f.startChunkpay(f.service, "broker --id %d", id))
	}
	f.startGateways()
	f.waitForLog("gateway", "gateway is listening", 2)
	f.startProxy()
	return f
}

func (f *fixture) getClusterDirectory() string { return filepath.Join(f.directory, "cluster") }

// startGateways starts two processes: as two hosts behind the proxy, and otherwise as one.
func (f *fixture) startGateways() {
	hostFlags := []string{"--processes 2"}
	if f.proxy != noProxy {
		hostFlags = []string{"--processes 1 --listen 127.0.0.1:7210", "--processes 1 --listen 127.0.0.1:7220 --admin-listen :7221"}
	}
	f.gatewayHosts = nil
	for _, flags := range hostFlags {
		f.gatewayHosts = append(f.gatewayHosts, f.startChunkpay(f.service, "gateway --shared-directory %s", flags))
	}
}

func (f *fixture) startChunkpay(namespace, format string, arguments ...any) *exec.Cmd {
	line := fmt.Sprintf(format, arguments...)
	name := strings.Fields(line)[0]
	line = fmt.Sprintf("%s %s --dir %s", *executable, line, f.getClusterDirectory())
	if name == "gateway" {
		// A gateway has only the capability that its systemd unit grants.
		line = "setpriv --bounding-set -all,+net_bind_service --inh-caps -all " + line
	}
	return f.startProcess(namespace, name, line)
}

// startProcess starts a process group that ends with the test.
func (f *fixture) startProcess(namespace, logName, line string) *exec.Cmd {
	log := testutil.Must(os.OpenFile(filepath.Join(f.directory, logName+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600))
	defer log.Close()
	cpus, _ := splitCPUs()
	command := exec.Command("ip", strings.Fields("netns exec "+namespace+" taskset -c "+strings.Join(cpus, ",")+" "+line)...)
	command.Stdout, command.Stderr, command.SysProcAttr = log, log, &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	testutil.RequireNoError(f.t, command.Start())
	f.t.Cleanup(func() { killGroup(command) })
	f.setPriority(command, baseNice)
	return command
}

// setPriority sets the nice value of a process group, and of its session if the kernel
// schedules sessions as groups.
func (f *fixture) setPriority(group *exec.Cmd, nice int) {
	testutil.RequireNoError(f.t, syscall.Setpriority(syscall.PRIO_PGRP, group.Process.Pid, nice))
	_ = os.WriteFile(fmt.Sprintf("/proc/%d/autogroup", group.Process.Pid), fmt.Append(nil, nice), 0)
}

func killGroup(command *exec.Cmd) {
	if command.ProcessState == nil {
		_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) // It may have exited.
		_ = command.Wait()
	}
}

// buildWorkload returns the audience of finale.json, with events instead of its own.
func buildWorkload(secondCount int, events ...workload.Event) *workload.Workload {
	audience := testutil.Must(workload.Load("finale.json"))
	audience.Catalog.TitleCount, audience.Viewers.InitialCount = titleCount, viewerCount
	audience.Duration, audience.Events = workload.Seconds(secondCount), append([]workload.Event{}, events...)
	return audience
}

// startBench returns at second 0.
func (f *fixture) startBench(audience *workload.Workload) {
	path := filepath.Join(f.directory, "workload.json")
	testutil.RequireNoError(f.t, os.WriteFile(path, testutil.Must(json.Marshal(audience)), 0o600))
	f.bench = f.startChunkpay(f.viewers, "bench %s --viewer-rtt 40ms --connect-delay 700ms --unreachable-pairs 0.2 --report %s/report.json", path, f.directory)
	f.t.Cleanup(func() { f.writeOutput(".log", []byte(f.readLog("bench")+f.readLog("gateway"))) })
	f.waitForLog("bench", "initial viewers are paired", 1)
	f.startTime, f.secondCount = time.Now(), audience.SecondCount()
}

func (f *fixture) readLog(logName string) string {
	return string(testutil.Must(os.ReadFile(filepath.Join(f.directory, logName+".log"))))
}

func (f *fixture) waitForLog(logName, text string, count int) {
	f.t.Helper()
	testutil.WaitUntil(f.t, setUpTimeout, logName+" logs "+text, func() bool {
		log := f.readLog(logName)
		if strings.Contains(log, "chunkpay: ") {
			f.t.Fatalf("%s has failed:\n%s", logName, log)
		}
		return strings.Count(log, text) >= count
	})
}

// waitForSecond returns at the start of that second of the run.
func (f *fixture) waitForSecond(second int) {
	for len(f.queueHistory) <= second {
		time.Sleep(time.Until(f.startTime.Add(time.Duration(len(f.queueHistory)) * time.Second)))
		f.queueHistory = append(f.queueHistory, f.readQueueCounts(f.router))
	}
}

// finishBench waits for the end of the run, and requires that nothing is lost or pending.
func (f *fixture) finishBench() *timeline {
	f.t.Helper()
	f.waitForSecond(f.secondCount)
	// bench ends all sessions at once, which is no part of a scenario.
	f.setPacketBudget(unlimitedRate, time.Second)
	exitErr := f.bench.Wait()
	result, err := report.ReadFile(filepath.Join(f.directory, "report.json"))
	if cmp.Or(err, exitErr) != nil {
		f.t.Errorf("bench: %v\n%s", cmp.Or(err, exitErr), f.readLog("bench"))
	}
	testutil.RequireNoError(f.t, err)
	if offset := result.Run.StartedAt.Sub(f.startTime); offset.Abs() > time.Second {
		f.t.Fatalf("second 0 of bench is %v after that of the test, expected at most 1s", offset)
	}
	line := &timeline{t: f.t, Report: result, queueHistory: f.queueHistory}
	line.checkSettlement()
	f.writeOutput(".csv", line.formatCSV())
	return line
}

func (f *fixture) writeOutput(extension string, data []byte) {
	if *outputDirectory != "" {
		testutil.RequireNoError(f.t, os.WriteFile(filepath.Join(*outputDirectory, strings.ReplaceAll(f.t.Name(), "/", "_")+extension), data, 0o600))
	}
}
