package process_test

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
	"github.com/novellastream/chunkpay/test/s3server"
)

var (
	loadAccountCount = flag.Int("bucket-accounts", 0, "in TestOffSiteProceduresOfTheManual, add a load from this many accounts, and measure the bucket")
	loadRate         = flag.Int("bucket-rate", 400_000, "operations a second of that load")
	loadDuration     = flag.Duration("bucket-duration", 150*time.Second, "time for which the bucket is measured under that load")
)

// maxBucketLoss is the target for a restore under load. Only a run with -bucket-accounts is timed.
const maxBucketLoss = 10 * time.Second

// clientRecord is what clients have sent, and what the cluster has acknowledged.
type clientRecord struct {
	// Each deposit has an account of its own, and each payment pays one token to payee.
	deposits, payments []sentWrite
	payee              device
}

// recordClients sends deposits and payments until the returned function is called.
func (p *production) recordClients() (stop func() *clientRecord) {
	payer, payee := p.connectPair()
	record := &clientRecord{payee: payee}
	ctx, cancel := context.WithCancel(p.ctx)
	var traffic sync.WaitGroup
	traffic.Go(func() {
		record.deposits = sendWrites(ctx, func(write *sentWrite) bool {
			write.deposit = admin.Deposit{Account: "private-" + rand.Text(), Amount: 1, Class: payword.Cash, Reference: "private-" + rand.Text()}
			results, err := p.admin.Deposit(ctx, []admin.Deposit{write.deposit})
			return err == nil && results[0].Err() == nil
		})
	})
	traffic.Go(func() {
		record.payments = sendWrites(ctx, func(*sentWrite) bool { return payOneToken(ctx, payer, payee) })
	})
	p.waitUntil("a payment is recorded", func() bool { return p.readBalance(payee).Cash > 0 })
	return func() *clientRecord {
		cancel()
		traffic.Wait()
		return record
	}
}

// checkRecord requires every write that was acknowledged before keptUntil, and none that was sent after discardedAfter.
// It returns the time from the first lost acknowledgement to the last acknowledgement.
func (p *production) checkRecord(record *clientRecord, keptUntil, discardedAfter time.Time) (loss time.Duration) {
	t := p.harness.t
	t.Helper()
	mustBeKept := func(write sentWrite) bool {
		return !write.acknowledgedAt.IsZero() && write.acknowledgedAt.Before(keptUntil)
	}
	var lost []sentWrite
	for _, write := range record.deposits {
		account, err := p.admin.GetAccount(p.ctx, write.deposit.Account)
		testutil.RequireNoError(t, err)
		if isKept := account.Cash == 1; mustBeKept(write) && !isKept || write.sentAt.After(discardedAfter) && isKept {
			t.Errorf("the account of %+v has %d, with the limits %v and %v", write, account.Cash, keptUntil, discardedAfter)
		} else if !isKept {
			lost = append(lost, write)
		}
	}
	var minCount, maxCount int64
	for _, write := range record.payments {
		if mustBeKept(write) {
			minCount++
		}
		if !write.sentAt.After(discardedAfter) {
			maxCount++
		}
	}
	keptCount := p.readBalance(record.payee).Cash / earning
	if keptCount < minCount || keptCount > maxCount {
		t.Fatalf("the payee has the earnings of %d tokens, expected %d to %d", keptCount, minCount, maxCount)
	}
	compareAcknowledgements := func(a, b sentWrite) int { return a.acknowledgedAt.Compare(b.acknowledgedAt) }
	last := slices.MaxFunc(slices.Concat(record.deposits, record.payments), compareAcknowledgements)
	for _, write := range append(lost, record.payments[keptCount:]...) {
		if !write.acknowledgedAt.IsZero() {
			loss = max(loss, last.acknowledgedAt.Sub(write.acknowledgedAt))
		}
	}
	t.Logf("of %d deposits and %d payments, %d and %d are kept", len(record.deposits), len(record.payments), len(record.deposits)-len(lost), keptCount)
	p.requireBalancedAudit()
	return loss
}

// startLoad starts `bench ledger`, and returns once its accounts exist.
func (p *production) startLoad() (stop func()) {
	t := p.harness.t
	// The benchmark uses the certificate of a listed gateway, and production has only a pool.
	p.runScript("cp -r prod load")
	settings, addresses := testutil.Must(config.Load(p.getPath("load"))), testutil.Must(p.ReserveAddresses(2))
	settings.Gateways = []config.Node{{ID: 1, Address: addresses[0], AdminAddress: addresses[1]}}
	testutil.RequireNoError(t, settings.Save())
	p.runScript("chunkpay renew-certificate gateway-1 --dir load")
	load := exec.CommandContext(p.ctx, p.executable, "bench", "ledger", "--dir", settings.Directory,
		fmt.Sprint("--accounts=", *loadAccountCount), fmt.Sprint("--rate=", *loadRate), "--duration=1h")
	load.Stderr = t.Output()
	testutil.RequireNoError(t, load.Start())
	testutil.WaitUntil(t, testTimeout, "the load has opened chains", func() bool {
		time.Sleep(2 * time.Second)
		audit, err := p.admin.RunAudit(p.ctx)
		return err == nil && audit.AccountCount >= int64(*loadAccountCount) && audit.Totals.Fees > int64(*loadAccountCount)
	})
	return func() {
		testutil.RequireNoError(t, load.Process.Kill())
		_ = load.Wait() // It reports the signal.
	}
}

// measureBucket logs the lag and the requests of the bucket during duration, and the rate of the load.
func (p *production) measureBucket(duration time.Duration) {
	t, address := p.harness.t, p.Config.Monitoring.BackupAddress
	countRedemptions := func() int64 {
		const tokensPerRedemption = 32
		return testutil.Must(p.admin.RunAudit(p.ctx)).Totals.Fees / fee / tokensPerRedemption
	}
	startCount, start := countRedemptions(), time.Now()
	startRequests, _ := readBackupMetric(address, "chunkpay_bucket_requests_total")
	var lags []float64
	var maxArchiveLag float64
	for ; time.Since(start) < duration; time.Sleep(100 * time.Millisecond) {
		lag, isKnown := readBackupMetric(address, "chunkpay_bucket_lag_seconds")
		testutil.RequireEqual(t, "presence of the lag", isKnown, true)
		lags = append(lags, lag)
		archiveLag, _ := readBackupMetric(address, "chunkpay_archive_lag_seconds")
		maxArchiveLag = max(maxArchiveLag, archiveLag)
	}
	endRequests, _ := readBackupMetric(address, "chunkpay_bucket_requests_total")
	elapsed := time.Since(start)
	slices.Sort(lags)
	t.Logf("at %.0f operations a second, the bucket had %.0f requests an hour, and a lag of %.1f s (median), %.1f s (p99) and %.1f s (maximum)",
		2*float64(countRedemptions()-startCount)/elapsed.Seconds(), (endRequests-startRequests)/elapsed.Hours(),
		lags[len(lags)/2], lags[len(lags)*99/100], lags[len(lags)-1])
	t.Logf("the working copy had a lag of at most %.1f s", maxArchiveLag)
}

// runTimedScript is runScript, and logs when each of the steps of the procedure with name has ended.
func (p *production) runTimedScript(name string, steps ...string) string {
	p.harness.t.Helper()
	const timeCommand = "\nstep_times+=($SECONDS)\n"
	output := p.runScript(strings.Join(steps, timeCommand), timeCommand, `echo "Seconds: ${step_times[*]}"`)
	_, times, _ := strings.Cut(output, "Seconds: ")
	p.harness.t.Logf("the steps of %s ended after these seconds: %s", name, times)
	return output
}

// The commands come from the manual. The clients' record is checked after the loss of every host, and after a restore to a time.
func TestOffSiteProceduresOfTheManual(t *testing.T) {
	t.Parallel()
	server, hasLoad := s3server.Start(t), *loadAccountCount > 0
	p := startProduction(t, func(settings *config.Cluster) {
		if hasLoad {
			settings.ShardCount, settings.Broker.AccountRequestRate = config.NewCluster().ShardCount, 2_000_000_000
		}
	})
	var variables strings.Builder
	for name, value := range server.BuildEnvironment(server.Address) {
		fmt.Fprintf(&variables, "%s=%s\n", name, value)
	}
	testutil.RequireNoError(t, os.WriteFile(p.getPath("aws.env"), []byte(variables.String()), 0o600))
	readSteps := func(page, heading string) []string {
		_, steps := readSection(t, page, heading)
		return steps
	}
	p.runScript(readSteps("off-site-backup.md", "## Set it up")...)
	p.waitForBucket()
	output := p.runScript(append(readSteps("off-site-backup.md", "## Drill from the bucket"), "rm -r drill")...)
	testutil.RequireEqual(t, "the drill's audit is balanced", strings.Contains(output, "Balanced"), true)

	stopLoad, stopClients := func() {}, p.recordClients()
	if hasLoad {
		stopLoad = p.startLoad()
		p.measureBucket(*loadDuration / 2)
	}
	p.waitForBucket()
	until := time.Now()
	if p.waitForBucket(); hasLoad {
		p.measureBucket(*loadDuration / 2)
	}
	// The backup goes first, so the brokers acknowledge as much as possible that it cannot upload.
	for _, host := range []string{"vault", "db1", "db2", "db3", "db4", "edge1", "origin"} {
		p.controlService(host, "kill")
	}
	stopLoad()
	record := stopClients()
	requireNoClearText(t, server, "prod/", p.Config, "private-", record.payee.subject)
	p.runScript("rm -rf prod hosts load")

	output = p.runTimedScript("the recovery", readSteps("off-site-backup.md", "## Restore after the loss of every host")...)
	t.Log(regexp.MustCompile(`Restored .*`).FindString(output))
	p.followRestore()
	cutoff := parseCutoff(output)
	testutil.RequireEqual(t, "the restore reaches the last wait for the bucket", cutoff.After(until), true)
	loss := p.checkRecord(record, cutoff, time.Now())
	t.Logf("the restore has lost the acknowledgements of the last %.1f s", loss.Seconds())
	if hasLoad && loss > maxBucketLoss {
		t.Errorf("the loss is %v, expected at most %v", loss, maxBucketLoss)
	}
	p.waitForBucket()

	steps := readSteps("backup-and-restore.md", "## Restore")
	steps[2] = regexp.MustCompile(`--until \S+`).ReplaceAllString(readSteps("backup-and-restore.md", "### Restore to a time")[0],
		"--discard-later-writes --until "+until.UTC().Format(time.RFC3339Nano))
	output = p.runTimedScript("the restore to a time", append([]string{"ssh root@vault systemctl stop chunkpay-backup"}, steps...)...)
	t.Log(regexp.MustCompile(`This restore discards .*\n.*`).FindString(output))
	p.followRestore()
	// Entries are dated in whole milliseconds.
	p.checkRecord(record, until, until.Add(time.Millisecond))
	p.waitForBucket()
}

// payOneToken reports whether a chain was opened, and its first token was redeemed.
func payOneToken(ctx context.Context, payer, payee device) bool {
	var started protocol.SessionStarted
	if payer.Call(ctx, &protocol.StartSession{}, &started) != nil {
		return false
	}
	chain := buildChain(started.Session, 1, payee.Handle(), 4)
	if chain.requestCommitment(ctx, payer) != nil {
		return false
	}
	var redeemed protocol.Redeemed
	return payee.Call(ctx, chain.buildRedeem(1, true), &redeemed) == nil && redeemed.Results[0].Code == protocol.CodeOK
}

// parseCutoff returns the time after which the restore with output may have lost writes.
func parseCutoff(output string) time.Time {
	return testutil.Must(time.Parse(time.RFC3339Nano, regexp.MustCompile(`acknowledged after (\S+) may be lost`).FindStringSubmatch(output)[1]))
}
