package harness

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/shirou/gopsutil/v4/process"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/report"
)

// roleGenerator is the role of a generator in a processLister's result.
const roleGenerator config.Role = "generator"

// usageCounters gives the processor and memory counters to which a role adds.
var usageCounters = map[config.Role][]struct{ cpu, memory measure.Counter }{
	config.RoleBroker:  {{measure.ServiceCPU, measure.ServiceRSSBytes}},
	config.RoleGateway: {{measure.ServiceCPU, measure.ServiceRSSBytes}, {measure.GatewayCPU, measure.GatewayRSSBytes}},
	roleGenerator:      {{measure.GeneratorCPU, measure.GeneratorRSSBytes}},
}

// processLister returns the role of each process to sample, by process ID.
type processLister func() map[int]config.Role

// sampleUsage reads the processor time and resident memory of the listed
// processes from the operating system, at the end of each second from start. A
// process that is killed loses the time since its last sample.
func sampleUsage(ctx context.Context, recorder *measure.Recorder, start time.Time, secondCount int, listProcesses processLister) error {
	previousTimes := map[int]int64{}
	for second := 0; second <= secondCount; second++ {
		boundary := start.Add(time.Duration(second) * time.Second)
		if err := sleepUntil(ctx, boundary); err != nil {
			return err
		}
		currentTimes := map[int]int64{}
		for processID, role := range listProcesses() {
			sampled := process.Process{Pid: int32(processID)}
			times, timesError := sampled.Times()
			memory, memoryError := sampled.MemoryInfo()
			if timesError != nil || memoryError != nil {
				continue // The process has just exited.
			}
			currentTimes[processID] = int64((times.User + times.System) * 1e6)
			// The first sample counts as set-up.
			for _, counters := range usageCounters[role] {
				recorder.AddCountAt(boundary.Add(-time.Second), counters.cpu, currentTimes[processID]-previousTimes[processID])
				recorder.AddCountAt(boundary.Add(-time.Second), counters.memory, int64(memory.RSS))
			}
		}
		previousTimes = currentTimes
	}
	return nil
}

// findServiceProcesses returns the brokers and gateways on this host whose
// command line names directory, an absolute path, with --dir.
func findServiceProcesses(directory string) map[int]config.Role {
	roles := map[int]config.Role{}
	processIDs, _ := process.Pids() // Without a list, the service's usage is reported as not measured.
	for _, processID := range processIDs {
		candidate := process.Process{Pid: processID}
		arguments, err := candidate.CmdlineSlice()
		if err != nil {
			continue
		}
		role, path := parseServiceCommand(arguments)
		if role == "" {
			continue
		}
		if workingDirectory, err := candidate.Cwd(); err == nil && !filepath.IsAbs(path) {
			path = filepath.Join(workingDirectory, path)
		}
		if filepath.Clean(path) == directory {
			roles[int(processID)] = role
		}
	}
	return roles
}

// parseServiceCommand returns the role and the --dir value of the command line
// of a broker or gateway, or an empty role. The role must be the first argument,
// which excludes wrappers such as nohup and timeout.
func parseServiceCommand(arguments []string) (role config.Role, directory string) {
	if len(arguments) < 2 || !slices.Contains([]config.Role{config.RoleBroker, config.RoleGateway}, config.Role(arguments[1])) {
		return "", ""
	}
	for index, argument := range arguments {
		if value, hasPrefix := strings.CutPrefix(argument, "--dir="); hasPrefix {
			return config.Role(arguments[1]), value
		}
		if argument == "--dir" && index+1 < len(arguments) {
			return config.Role(arguments[1]), arguments[index+1]
		}
	}
	return "", ""
}

// SampleService measures the brokers and gateways of a cluster that run on this
// host, for secondCount seconds from start. The result merges with the workers' reports.
func SampleService(ctx context.Context, settings *config.Cluster, start time.Time, secondCount int) (*report.Report, error) {
	listProcesses := func() map[int]config.Role { return findServiceProcesses(settings.Directory) }
	if len(listProcesses()) == 0 {
		return nil, fmt.Errorf("no process on this host runs `broker` or `gateway` with --dir %s", settings.Directory)
	}
	if err := checkStartTime(start); err != nil {
		return nil, err
	}
	host, err := os.Hostname()
	if err != nil {
		return nil, err
	}
	recorder, monotonicStart := measure.NewRecorder(secondCount), convertToMonotonic(start)
	recorder.SetStart(monotonicStart)
	if err := sampleUsage(ctx, recorder, monotonicStart, secondCount, listProcesses); err != nil {
		return nil, err
	}
	return report.Build(report.Run{StartedAt: start, ServiceHosts: []string{host}}, recorder.CopyMeasurements()), nil
}

func checkStartTime(start time.Time) error {
	if delay := time.Since(start); delay > 0 {
		return fmt.Errorf("start time %v passed %v ago", start.Format(time.RFC3339), delay.Round(time.Second))
	}
	return nil
}
