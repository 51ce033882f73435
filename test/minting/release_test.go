package minting_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/admin/reconcile"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/load/cluster"
	"github.com/novellastream/chunkpay/internal/load/cluster/clustertest"
	"github.com/novellastream/chunkpay/payword"
)

// listFindings returns the cause of each finding of `reconcile`, by reference.
func (f *fixture) listFindings(arguments ...string) map[string]reconcile.Cause {
	output, err := f.runCommand(append([]string{"reconcile"}, arguments...)...)
	testutil.RequireEqual(f.t, "failure of reconcile", err != nil, len(output) > 0)
	causes := map[string]reconcile.Cause{}
	for line := range bytes.Lines(output) {
		var finding reconcile.Finding
		testutil.RequireNoError(f.t, json.Unmarshal(line, &finding))
		causes[finding.Reference] = finding.Cause
	}
	return causes
}

func (f *fixture) requireFindings(expected map[string]reconcile.Cause, arguments ...string) {
	f.t.Helper()
	if findings := f.listFindings(arguments...); !maps.Equal(findings, expected) {
		f.t.Fatalf("reconcile %v found %v, expected %v", arguments, findings, expected)
	}
}

func writeDepositFile(t *testing.T, rows string) string {
	path := filepath.Join(t.TempDir(), "deposits.csv")
	testutil.RequireNoError(t, os.WriteFile(path, []byte("account,amount,class,reference\n"+rows), 0o600))
	return path
}

// TestMintingOnTheReleaseIsFoundAndEndsWithTheUpgrade follows the changelog's security notice.
func TestMintingOnTheReleaseIsFoundAndEndsWithTheUpgrade(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.Options{Executable: clustertest.BuildCommit(t, clustertest.FullStopRelease)})
	billingFile := writeDepositFile(t, "alice,900,cash,r1\nbob,500,allowance,r2\n")
	topUpFile := writeDepositFile(t, "bob,700,allowance,r3\n")
	testutil.Must(f.runCommand("deposit", "--csv", billingFile))
	testutil.Must(f.runCommand("deposit", "--csv", topUpFile))

	_, viewerReference, cash := f.mintCredit("viewer", f.reportAsViewers)
	testutil.RequireEqual(t, "cash minted by viewers", cash, mintedAmount)
	subject, gatewayReference, cash := f.mintCredit("gateway", f.reportAsGateway)
	testutil.RequireEqual(t, "cash minted by a gateway", cash, mintedAmount)
	testutil.RequireEqual(t, "balanced audit", testutil.Must(f.admin.RunAudit(f.ctx)).Balanced, true)

	// Both deposits have a forged operator and reference, and one reference is also in a billing file.
	files := []string{billingFile, topUpFile, writeDepositFile(t, fmt.Sprintf("%s,900,cash,%s\n", subject, gatewayReference))}
	expected := map[string]reconcile.Cause{viewerReference: reconcile.NotInFiles, gatewayReference: reconcile.DiffersFromFile}
	testutil.Must(f.runCommand("backup"))
	f.requireFindings(expected, files...)
	since := time.Now().Add(time.Second).Format(time.RFC3339)
	testutil.WaitUntil(t, time.Minute, "the archive reaches "+since+", and has no finding from then on", func() bool {
		testutil.Must(f.runCommand("backup"))
		output, err := f.runCommand("reconcile", "--since", since)
		return err == nil && len(output) == 0
	})

	// The upgrade from this release needs a full stop of the brokers.
	brokers := f.ListRole(config.RoleBroker)
	for _, broker := range brokers {
		testutil.RequireNoError(t, f.Terminate(broker))
	}
	for _, broker := range brokers {
		testutil.RequireNoError(t, f.RestartWith(broker, clustertest.BuildExecutable(t)))
	}
	testutil.RequireNoError(t, f.WaitUntilReady(f.ctx, brokers...))
	for _, entry := range f.Config.Brokers {
		files = append(files, writeDepositFile(t, fmt.Sprintf("alice,1,cash,through-%d\n", entry.ID)))
		f.depositThrough(entry, fmt.Sprint("through-", entry.ID))
	}
	// The gateway still runs the release.
	testutil.RequireNoError(t, f.Restart(gatewayIdentity))
	testutil.RequireNoError(t, f.WaitUntilReady(f.ctx, gatewayIdentity))
	_, _, cash = f.mintCredit("later", f.reportAsViewers)
	testutil.RequireEqual(t, "cash minted after the upgrade of the brokers", cash, 0)

	// An operator without an archive gets the same findings from the brokers' history.
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(f.Config.Directory, "archive")))
	testutil.Must(f.runCommand("backup"))
	f.requireFindings(expected, files...)

	subjectsPath := filepath.Join(t.TempDir(), "subjects.txt")
	testutil.RequireNoError(t, os.WriteFile(subjectsPath, []byte("alice\r\n"+subject+"\r\n"), 0o600))
	if output, _ := f.runCommand(append([]string{"reconcile", "--subjects", subjectsPath}, files...)...); !bytes.Contains(output, fmt.Appendf(nil, `"subject":%q`, subject)) {
		t.Errorf("reconcile does not name %s:\n%s", subject, output)
	}
	testutil.Must(f.runCommand("freeze", subject))
	testutil.Must(f.runCommand("adjust", subject, "--class", "cash", fmt.Sprint("--amount=", -mintedAmount), "--reference", "reversal", "--reason", "minted"))
	testutil.RequireEqual(t, "cash after the adjustment", testutil.Must(f.admin.GetAccount(f.ctx, subject)).Cash, 0)
}

// depositThrough deposits 1 for alice through the admin API of entry alone.
func (f *fixture) depositThrough(entry config.Node, reference string) {
	settings := *f.Config
	settings.Brokers = []config.Node{entry}
	results, err := testutil.Must(adminclient.New(&settings, "")).Deposit(f.ctx, []admin.Deposit{{Account: "alice", Amount: 1, Class: payword.Cash, Reference: reference}})
	testutil.RequireNoError(f.t, err)
	testutil.RequireNoError(f.t, results[0].Err())
}
