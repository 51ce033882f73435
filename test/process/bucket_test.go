package process_test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/test/s3server"
)

// offSite is a cluster with its prefix of a real bucket.
type offSite struct {
	*harness
	server *s3server.Server
	proxy  *s3server.Proxy
	prefix string
	// writeFlags name the bucket, and readFlags also the recovery key.
	writeFlags, readFlags string
}

func newOffSite(h *harness, server *s3server.Server) *offSite {
	o := &offSite{harness: h, server: server, proxy: server.StartProxy(h.t), prefix: h.t.Name() + "/"}
	keyFlag := " --recovery-key " + filepath.Join(h.t.TempDir(), "recovery.key")
	o.writeFlags = fmt.Sprintf(" --archive s3://%s/%s", s3server.BucketName, o.prefix)
	o.readFlags = o.writeFlags + keyFlag
	o.requireResult(h.Config.Directory, "backup"+o.writeFlags, false, "bucket create-key")
	o.requireResult(h.Config.Directory, "bucket create-key"+keyFlag, true, "The recovery key is in")
	o.requireResult(h.Config.Directory, "bucket create-key"+keyFlag+"2", false, "--replace")
	return o
}

// buildCommand returns a command that reaches the store through the proxy.
func (o *offSite) buildCommand(directory, line string) *exec.Cmd {
	command := exec.CommandContext(o.ctx, clustertest.BuildExecutable(o.t), append(strings.Fields(line), "--dir", directory)...)
	command.Env = os.Environ()
	for name, value := range o.server.BuildEnvironment(o.proxy.Address) {
		command.Env = append(command.Env, name+"="+value)
	}
	return command
}

func (o *offSite) requireResult(directory, line string, expectSuccess bool, expectedOutput string) {
	o.t.Helper()
	output, err := o.buildCommand(directory, line).CombinedOutput()
	if (err == nil) != expectSuccess || !bytes.Contains(output, []byte(expectedOutput)) {
		o.t.Fatalf("chunkpay %s: %v, expected success=%t with %q:\n%s", line, err, expectSuccess, expectedOutput, output)
	}
}

// startBackup installs the backup's bundle in directory, and follows the cluster with only that.
func (o *offSite) startBackup(directory string) *exec.Cmd {
	bundlePath := filepath.Join(o.t.TempDir(), "bundle")
	o.requireOutput("bundle backup --output "+bundlePath, true, "")
	o.requireResult(directory, "join "+bundlePath, true, "Installed")
	command := o.buildCommand(directory, "backup --follow --metrics "+o.Config.Monitoring.BackupAddress+o.writeFlags)
	command.Env = append(command.Env, strings.TrimSpace(string(testutil.Must(os.ReadFile(filepath.Join(directory, "backup.env"))))))
	command.Stderr = o.t.Output()
	testutil.RequireNoError(o.t, command.Start())
	o.t.Cleanup(func() { _ = command.Wait() }) // The end of the test has killed it.
	return command
}

// readBackupMetric returns a metric of the backup at address, which may not be running.
func readBackupMetric(address, name string) (value float64, isKnown bool) {
	metrics, _ := testutil.FetchText(nil, "http://"+address+"/metrics") // A failure leaves no value.
	_, text, _ := strings.Cut(metrics, "\n"+name+" ")
	_, err := fmt.Sscan(text, &value)
	return value, err == nil
}

// waitForBucket waits until the bucket has every write that was acknowledged before the call.
func (h *harness) waitForBucket() {
	h.t.Helper()
	start, address := time.Now(), h.Config.Monitoring.BackupAddress
	testutil.WaitUntil(h.t, testTimeout, "the bucket is current", func() bool {
		elapsed := time.Since(start)
		lagSeconds, isKnown := readBackupMetric(address, "chunkpay_bucket_lag_seconds")
		readiness, _ := testutil.FetchText(nil, "http://"+address+"/readyz") // A failure leaves no text.
		return isKnown && lagSeconds < elapsed.Seconds() && readiness == "ok\n"
	})
}

// destroyHosts kills the brokers, and deletes everything of the cluster directory that a restore needs.
func (o *offSite) destroyHosts() {
	o.applyToBrokers(o.Kill)
	o.applyToBrokers(o.WipeDisk)
	for _, name := range []string{config.FileName, "keys", "archive"} {
		testutil.RequireNoError(o.t, os.RemoveAll(o.Config.ResolvePath(name)))
	}
}

// requireNoClearText looks for texts, and for each line of each key file of settings, in every object below prefix.
func requireNoClearText(t *testing.T, server *s3server.Server, prefix string, settings *config.Cluster, texts ...string) {
	keyFiles := os.DirFS(string(settings.KeyFiles()))
	for _, name := range testutil.Must(fs.Glob(keyFiles, "*.key")) {
		fields := strings.Fields(string(testutil.Must(fs.ReadFile(keyFiles, name))))
		texts = append(texts, slices.DeleteFunc(fields, func(field string) bool { return len(field) < 20 })...)
	}
	for key, content := range server.ReadObjects(t, prefix) {
		for _, text := range texts {
			if bytes.Contains(content, []byte(text)) || strings.Contains(key, text) {
				t.Errorf("%s has %q in clear text", key, text)
			}
		}
	}
}

func TestBucket(t *testing.T) {
	t.Parallel()
	server := s3server.Start(t)
	t.Run("loss-of-every-host", func(t *testing.T) {
		t.Parallel()
		checkLossOfEveryHost(newOffSite(startCluster(t), server))
	})
	t.Run("restore-to-a-time", func(t *testing.T) {
		t.Parallel()
		checkRestoreToATime(newOffSite(startCluster(t), server))
	})
	for _, path := range testutil.Must(filepath.Glob("testdata/cluster-*.zip")) {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			h, expected := startStoredCluster(t, path)
			o := newOffSite(h, server)
			o.requireResult(h.Config.Directory, "bucket upload-keys"+o.writeFlags, true, "Uploaded")
			o.requireResult(h.Config.Directory, "backup"+o.writeFlags, true, "has the same state")
			o.destroyHosts()
			o.requireResult(h.Config.Directory, "restore"+o.readFlags, true, "Restored")
			h.restartBrokers()
			h.requireStoredContent(expected)
			h.requireOutput("audit --offline", true, "Balanced")
		})
	}
}

func checkLossOfEveryHost(o *offSite) {
	t, operator, vault := o.t, o.Config.Directory, o.t.TempDir()
	o.Config.Monitoring.BackupAddress = testutil.Must(o.ReserveAddresses(1))[0]
	testutil.RequireNoError(t, o.Config.Save())
	o.requireOutput("status", true, "The bucket lacks the current configuration and keys")
	o.requireResult(operator, "bucket upload-keys"+o.writeFlags, true, "Uploaded")
	testutil.RequireEqual(t, "warning of outdated keys", strings.Contains(testutil.Must(o.runCommand("status")), "The bucket lacks"), false)
	backup := o.startBackup(vault)
	payer, payee := o.connectPair()
	chain := o.openChain(payer, payee, 100)
	o.waitForBucket()

	o.proxy.IsDown.Store(true)
	o.redeemUntilFinal(payee, chain.buildRedeem(30, false))
	o.requireOutput("bill-amount "+payee.subject+" 1000", true, "")
	o.waitUntil("status names the bucket", func() bool {
		output, _ := o.runCommand("status")
		return strings.Contains(output, "is not being updated") && strings.Contains(output, o.prefix)
	})
	o.proxy.IsDown.Store(false)
	o.waitForBucket()
	// Only a tail has this deposit.
	depositor := o.createAccount(payword.Cash, 777)
	o.waitForBucket()
	testutil.RequireNoError(t, backup.Process.Kill())
	_ = backup.Wait() // It reports the signal.
	requireNoClearText(t, o.server, o.prefix, o.Config, payer.subject, payee.subject, depositor)
	o.destroyHosts()

	objects := o.server.ReadObjects(t, o.prefix)
	key := slices.Min(slices.Collect(maps.Keys(o.server.ReadObjects(t, o.prefix+"index/"))))
	o.server.WriteObject(t, key, objects[key][:len(objects[key])-1])
	o.requireResult(operator, "restore"+o.writeFlags, false, "--recovery-key is required")
	o.requireResult(operator, "restore"+o.readFlags, false, key+" is altered or truncated")
	o.server.WriteObject(t, key, objects[key])
	o.requireResult(operator, "restore"+o.readFlags, true, "Restored 3 accounts")
	o.restartBrokers()
	o.redeemUntilFinal(payee, chain.buildRedeem(45, true))
	testutil.RequireEqual(t, "payee's cash", o.readBalance(payee).Cash, 45*earning)
	testutil.RequireEqual(t, "payer's allowance", o.waitForSettlement(payer).Allowance, ampleFunds-45*price)
	o.requireOutput("statement --json "+depositor, true, fmt.Sprintf(`"reference": %q`, depositor))
	o.requireBalancedAudit()
	o.requireOutput("status", true, "The bucket lacks the current configuration and keys")

	// A new host continues the bucket from the restore's working copy, and never from an empty one.
	o.requireResult(operator, "backup --working-copy "+t.TempDir()+o.writeFlags, false, "download-archive")
	vault = t.TempDir()
	testutil.RequireNoError(t, os.Rename(o.Config.ResolvePath("archive"), filepath.Join(vault, "archive")))
	backup = o.startBackup(vault)
	o.waitForBucket()
	testutil.RequireNoError(t, errors.Join(backup.Process.Signal(syscall.SIGTERM), backup.Wait()))
	o.requireResult(operator, "bucket download-archive"+o.readFlags, true, "Downloaded")
	o.requireOutput("audit --offline", true, "Balanced")
	o.requireOutput("events", true, `"kind":"settled"`)
}

func checkRestoreToATime(o *offSite) {
	t, operator := o.t, o.Config.Directory
	o.requireResult(operator, "bucket upload-keys"+o.writeFlags, true, "Uploaded")
	o.requireOutput("deposit alice 500 --reference first", true, "")
	o.requireOutput("deposit bob 300 --reference private-order", true, "")
	untilFlag := " --until " + time.Now().Format(time.RFC3339Nano)
	o.requireOutput("erase bob", true, "")
	o.requireOutput("deposit alice 9000 --reference wrong-file", true, "")
	o.requireResult(operator, "backup"+o.writeFlags, true, "Archived")

	copied, drill := filepath.Join(t.TempDir(), "copy"), filepath.Join(t.TempDir(), "drill")
	o.requireResult(copied, "bucket download-keys"+o.readFlags, true, "has the configuration and the keys")
	o.requireResult(copied, "bucket download-keys"+o.readFlags, false, "already")
	o.requireResult(drill, "init --drill-of "+copied, true, "drill")
	o.requireResult(drill, "restore"+untilFlag+o.readFlags, true, "are discarded")
	o.requireResult(drill, "backup"+o.writeFlags, false, "create-key")

	o.applyToBrokers(o.Kill)
	o.applyToBrokers(o.WipeDisk)
	o.requireResult(operator, "restore"+o.readFlags, false, "working copy")
	o.requireOutput("restore"+untilFlag, false, `reference "wrong-file"`)
	o.requireOutput("restore --json"+untilFlag, false, `"kept_erasure_count": 1`)
	testutil.RequireEqual(t, "restore after a refusal", testutil.Must(config.Load(operator)).Restore, config.Restore{})
	o.requireOutput("restore --discard-later-writes"+untilFlag, true, "are discarded")
	o.restartBrokers()
	testutil.RequireEqual(t, "alice's cash", testutil.Must(o.admin.GetAccount(o.ctx, "alice")).Cash, 500)
	o.requireOutput("statement --json alice", true, `"reference": "first"`)
	o.requireOutput("statement --json bob", true, `"kind": "erased"`)
	o.requireOutput("deposit alice 1 --reference wrong-file", true, "")
	o.requireBalancedAudit()
	o.requireResult(operator, "backup"+o.writeFlags, true, "has the same state")
	o.requireOutput("audit --offline", true, "Balanced")
}
