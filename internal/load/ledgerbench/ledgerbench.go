// Package ledgerbench loads the brokers alone, through their batch interface.
//
// Each account in turn opens a chain of 32 tokens to a Zipf-distributed payee,
// who redeems all of them and finalizes the chain. An operation is one open or
// one redemption, and each is a request of its own. Afterwards, the balance of
// every account is compared with the generator's records.
package ledgerbench

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/shirou/gopsutil/v4/process"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/schedule"
	"github.com/novellastream/chunkpay/internal/rpc/mtls"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	tokensPerChain = 32
	// fundedChainCount is the number of chains that each account can pay for.
	fundedChainCount = 1 << 20
	// drainTimeout limits the wait for the last replies, and again for settlement.
	drainTimeout = time.Minute
	pollInterval = 50 * time.Millisecond
)

// Options describes the load.
type Options struct {
	AccountCount     int
	Warmup, Duration time.Duration
	// RouterCount is the number of gateways that the load stands for.
	RouterCount int
	// Concurrency limits the chains between their open and their redemption.
	Concurrency int
	// Rate is the number of operations a second to offer. With 0, a new chain
	// starts as soon as one ends.
	Rate         int
	ZipfExponent float64
	// HotFraction of the redemptions go to one account, on top of its Zipf share.
	HotFraction float64
	Seed        uint64
	// BrokerProcessIDs lists the processes whose CPU time is measured, if any.
	BrokerProcessIDs []int
}

// Validate returns an error that names the first option out of range.
func (o *Options) Validate() error {
	switch {
	case o.AccountCount < 2 || o.Concurrency < 1 || o.RouterCount < 1:
		return fmt.Errorf("account count %d must be at least 2, and concurrency %d and router count %d positive", o.AccountCount, o.Concurrency, o.RouterCount)
	case o.Duration <= 0 || o.Warmup < 0:
		return fmt.Errorf("duration %v must be positive, and warm-up %v not negative", o.Duration, o.Warmup)
	case o.Rate < 0 || o.ZipfExponent < 0:
		return fmt.Errorf("rate %d and Zipf exponent %g must not be negative", o.Rate, o.ZipfExponent)
	case o.HotFraction < 0 || o.HotFraction > 1:
		return fmt.Errorf("hot fraction %g is not between 0 and 1", o.HotFraction)
	}
	return nil
}

// Result describes the measured span, which follows the warm-up. A value that
// was not measured is null.
type Result struct {
	DurationSeconds float64 `json:"duration_s"`
	// OperationCount counts acknowledged opens and redemptions.
	OperationCount      int64   `json:"operation_count"`
	OperationsPerSecond float64 `json:"operations_per_second"`
	// FailureCounts counts the attempts with a retryable code, by code.
	FailureCounts map[protocol.Code]int64 `json:"failure_counts"`
	// Latencies run from the first attempt of an operation to its acknowledgement.
	LatencyP50Millis float64 `json:"latency_p50_ms"`
	LatencyP99Millis float64 `json:"latency_p99_ms"`

	// BrokerCores is the user and system time of all brokers, per second.
	BrokerCores             *float64 `json:"broker_cores"`
	OperationsPerCoreSecond *float64 `json:"operations_per_core_second"`
	BrokerRSSBytes          *uint64  `json:"broker_rss_bytes"`

	// FundingSeconds is the time of one deposit for each account.
	FundingSeconds float64  `json:"funding_s"`
	Violations     []string `json:"violations"`
}

// benchmark is the state that all workers share.
type benchmark struct {
	options    Options
	cluster    *config.Cluster
	admin      *adminclient.Client
	parameters protocol.Parameters
	payees     *schedule.Zipf
	subjects   []string
	accountIDs []payword.AccountID
	workers    []*worker
}

// Run drives cluster, which must have no other load, with the certificate of its first gateway.
func Run(ctx context.Context, cluster *config.Cluster, options Options) (*Result, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	b := &benchmark{options: options, cluster: cluster, payees: schedule.NewZipf(options.AccountCount, options.ZipfExponent)}
	result := new(Result)
	if err := b.fundAccounts(ctx, result); err != nil {
		return nil, fmt.Errorf("fund the accounts: %w", err)
	}
	defer func() {
		for _, w := range b.workers {
			w.router.Close()
		}
	}()
	if err := b.connectWorkers(ctx); err != nil {
		return nil, err
	}
	if err := b.measureLoad(ctx, result); err != nil {
		return nil, err
	}
	var err error
	result.Violations, err = b.checkLedger(ctx)
	return result, err
}

// computeInitialAllowance is the deposit of each account.
func (b *benchmark) computeInitialAllowance() int64 {
	return fundedChainCount * tokensPerChain * int64(b.parameters.Price)
}

func (b *benchmark) fundAccounts(ctx context.Context, result *Result) error {
	accountKey, err := b.cluster.LoadAccountKey()
	if err != nil {
		return err
	}
	if b.admin, err = adminclient.New(b.cluster, ""); err != nil {
		return err
	}
	settings, err := b.admin.GetSettings(ctx)
	if err != nil {
		return err
	}
	b.parameters = protocol.Parameters{Price: settings.Price, Fee: settings.Fee, PublicKeys: settings.PublicKeys}
	// Each run has accounts of its own, so a cluster can be measured repeatedly.
	runID := rand.Text()[:8]
	deposits := make([]admin.Deposit, b.options.AccountCount)
	for index := range deposits {
		subject := fmt.Sprintf("ledger-%s-%d", runID, index)
		b.subjects, b.accountIDs = append(b.subjects, subject), append(b.accountIDs, payword.DeriveAccountID(accountKey, subject))
		deposits[index] = admin.Deposit{Account: subject, Amount: b.computeInitialAllowance(), Class: payword.Allowance, Reference: subject}
	}
	start := time.Now()
	outcomes, err := b.admin.Deposit(ctx, deposits)
	result.FundingSeconds = time.Since(start).Seconds()
	for index := 0; err == nil && index < len(outcomes); index++ {
		err = outcomes[index].Err()
	}
	return err
}

func (b *benchmark) connectWorkers(ctx context.Context) error {
	if len(b.cluster.Gateways) == 0 {
		return errors.New("the cluster lists no gateway whose certificate the benchmark could use")
	}
	network, err := mtls.LoadNetwork(b.cluster, config.Identity{Role: config.RoleGateway, ID: b.cluster.Gateways[0].ID})
	if err != nil {
		return err
	}
	workerCount := min(b.options.RouterCount, b.options.AccountCount, b.options.Concurrency)
	errs := make([]error, workerCount)
	var starts sync.WaitGroup
	for index := range workerCount {
		w := newWorker(b, network, index, workerCount)
		b.workers = append(b.workers, w)
		starts.Go(func() { errs[index] = w.startSessions(ctx) })
	}
	starts.Wait()
	return errors.Join(errs...)
}

func (b *benchmark) measureLoad(ctx context.Context, result *Result) error {
	stop := make(chan struct{})
	errs := make([]error, len(b.workers))
	var running sync.WaitGroup
	for index, w := range b.workers {
		running.Go(func() { errs[index] = w.run(ctx, stop) })
	}
	_ = sleep.For(ctx, b.options.Warmup)
	b.takeStatistics()
	start := time.Now()
	startCPU, _, startErr := measureProcesses(b.options.BrokerProcessIDs)
	_ = sleep.For(ctx, b.options.Duration)
	total := b.takeStatistics()
	result.DurationSeconds = time.Since(start).Seconds()
	endCPU, rssBytes, endErr := measureProcesses(b.options.BrokerProcessIDs)
	close(stop)
	running.Wait()

	result.OperationCount, result.FailureCounts = total.latencies.CountSamples(), total.failureCounts
	result.OperationsPerSecond = float64(result.OperationCount) / result.DurationSeconds
	result.LatencyP50Millis = total.latencies.FindQuantile(0.5).Seconds() * 1000
	result.LatencyP99Millis = total.latencies.FindQuantile(0.99).Seconds() * 1000
	if cpuSeconds := endCPU - startCPU; cpuSeconds > 0 {
		result.BrokerCores, result.BrokerRSSBytes = new(cpuSeconds/result.DurationSeconds), &rssBytes
		result.OperationsPerCoreSecond = new(float64(result.OperationCount) / cpuSeconds)
	}
	return errors.Join(append(errs, startErr, endErr)...)
}

// statistics covers the replies since they were last taken.
type statistics struct {
	latencies     measure.Histogram
	failureCounts map[protocol.Code]int64
}

func newStatistics() statistics { return statistics{failureCounts: map[protocol.Code]int64{}} }

func (b *benchmark) takeStatistics() statistics {
	total := newStatistics()
	for _, w := range b.workers {
		w.mutex.Lock()
		total.latencies.Merge(w.statistics.latencies)
		for code, count := range w.statistics.failureCounts {
			total.failureCounts[code] += count
		}
		w.statistics = newStatistics()
		w.mutex.Unlock()
	}
	return total
}

// measureProcesses returns the total CPU time and resident memory of processes.
func measureProcesses(processIDs []int) (cpuSeconds float64, rssBytes uint64, err error) {
	for _, id := range processIDs {
		measured := process.Process{Pid: int32(id)}
		times, timesErr := measured.Times()
		memory, memoryErr := measured.MemoryInfo()
		if err := errors.Join(timesErr, memoryErr); err != nil {
			return 0, 0, fmt.Errorf("measure process %d: %w", id, err)
		}
		cpuSeconds, rssBytes = cpuSeconds+times.User+times.System, rssBytes+memory.RSS
	}
	return cpuSeconds, rssBytes, nil
}
