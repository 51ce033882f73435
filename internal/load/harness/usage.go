package harness

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/shirou/gopsutil/v4/process"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/novellastream/chunkpay/internal/base/sleep"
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

// processLister returns the processes to sample, by process ID.
type processLister func() map[int]config.Identity

// sampleUsage reads the processor time and resident memory of the listed
// processes from the operating system, at the end of each second from start. A
// process that is killed loses the time since its last sample.
func sampleUsage(ctx context.Context, recorder *measure.Recorder, start time.Time, secondCount int, listProcesses processLister) error {
	previousTimes := map[int]int64{}
	for second := 0; second <= secondCount; second++ {
		boundary := start.Add(time.Duration(second) * time.Second)
		if err := sleep.Until(ctx, boundary); err != nil {
			return err
		}
		currentTimes := map[int]int64{}
		for processID, identity := range listProcesses() {
			sampled := process.Process{Pid: int32(processID)}
			times, timesError := sampled.Times()
			memory, memoryError := sampled.MemoryInfo()
			if timesError != nil || memoryError != nil {
				continue // The process has just exited.
			}
			currentTimes[processID] = int64((times.User + times.System) * 1e6)
			// The first sample counts as set-up.
			for _, counters := range usageCounters[identity.Role] {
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
func findServiceProcesses(directory string) map[int]config.Identity {
	nodes := map[int]config.Identity{}
	processIDs, _ := process.Pids() // Without a list, the service's usage is reported as not measured.
	for _, processID := range processIDs {
		candidate := process.Process{Pid: processID}
		arguments, err := candidate.CmdlineSlice()
		if err != nil {
			continue
		}
		identity, path, isService := parseServiceCommand(arguments)
		if !isService {
			continue
		}
		if workingDirectory, err := candidate.Cwd(); err == nil && !filepath.IsAbs(path) {
			path = filepath.Join(workingDirectory, path)
		}
		if filepath.Clean(path) == directory {
			nodes[int(processID)] = identity
		}
	}
	return nodes
}

// parseServiceCommand recognizes "PROGRAM ROLE --dir DIRECTORY --id ID", with the
// flags in any order, and no ID for the gateway pool. The role's position excludes wrappers such as nohup.
func parseServiceCommand(arguments []string) (identity config.Identity, directory string, isService bool) {
	if len(arguments) < 2 {
		return identity, "", false
	}
	identity.Role = config.Role(arguments[1])
	if identity.Role != config.RoleBroker && identity.Role != config.RoleGateway {
		return identity, "", false
	}
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	flags.SetOutput(io.Discard)
	flags.ParseErrorsAllowlist.UnknownFlags = true
	flags.StringVar(&directory, "dir", "", "")
	flags.Uint16Var(&identity.ID, "id", 0, "")
	err := flags.Parse(arguments[2:])
	return identity, directory, err == nil && directory != "" && flags.NArg() == 0 && (identity.ID != 0 || identity == config.PoolIdentity)
}

// describeService returns the part of a report.Run that names the sampled nodes.
func describeService(settings *config.Cluster, sampled map[int]config.Identity) report.Run {
	run := report.Run{NodeCount: len(settings.Brokers) + len(settings.Gateways)}
	for _, identity := range listDistinctNodes(sampled) {
		if usageCounters[identity.Role] != nil {
			run.ServiceNodes = append(run.ServiceNodes, getNodeName(identity))
		}
	}
	slices.Sort(run.ServiceNodes)
	return run
}

// listDistinctNodes returns each identity once, since a gateway can have several processes.
func listDistinctNodes(processes map[int]config.Identity) (identities []config.Identity) {
	for _, identity := range processes {
		if !slices.Contains(identities, identity) {
			identities = append(identities, identity)
		}
	}
	return identities
}

// getNodeName returns a name that is unique in the cluster, although the hosts of the pool share one identity.
func getNodeName(identity config.Identity) string {
	if identity != config.PoolIdentity {
		return identity.String()
	}
	hostName, _ := os.Hostname() // Merge refuses a repeated name.
	return identity.String() + "@" + hostName
}

// SampleService measures the brokers and gateways of a cluster that run on this
// host, for secondCount seconds from start. The result merges with the workers' reports.
func SampleService(ctx context.Context, settings *config.Cluster, start time.Time, secondCount int) (*report.Report, error) {
	listProcesses := func() map[int]config.Identity { return findServiceProcesses(settings.Directory) }
	run := describeService(settings, listProcesses())
	if run.StartedAt = start; len(run.ServiceNodes) == 0 {
		return nil, fmt.Errorf("no process on this host runs `broker` or `gateway` with --dir %s, and with --id unless it is in the pool", settings.Directory)
	}
	if err := checkStartTime(start); err != nil {
		return nil, err
	}
	recorder, monotonicStart := measure.NewRecorder(secondCount), convertToMonotonic(start)
	recorder.SetStart(monotonicStart)
	var samplers errgroup.Group
	samplers.Go(func() error { return sampleUsage(ctx, recorder, monotonicStart, secondCount, listProcesses) })
	samplers.Go(func() error {
		return sampleGateways(ctx, recorder, settings, listProcesses(), monotonicStart, secondCount)
	})
	if err := samplers.Wait(); err != nil {
		return nil, err
	}
	return report.Build(run, recorder.CopyMeasurements()), nil
}

func checkStartTime(start time.Time) error {
	if delay := time.Since(start); delay > 0 {
		return fmt.Errorf("start time %v passed %v ago", start.Format(time.RFC3339), delay.Round(time.Second))
	}
	return nil
}
