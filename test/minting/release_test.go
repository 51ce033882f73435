package minting_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/admin/reconcile"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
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

// TestMintingOnTheReleaseIsFoundAndEndsWithTheUpgrade follows the security notice of 0.4.0. In the stored
// cluster, release 0.3.0 has imported two billing files, and viewers and a gateway have each minted credit.
func TestMintingOnTheReleaseIsFoundAndEndsWithTheUpgrade(t *testing.T) {
	t.Parallel()
	const (
		subject, gatewayReference, viewerReference = "gateway44355", "gateway561", "viewer245"
		afterMinting                               = "2027-01-10T05:20:49Z"
	)
	f := startFixture(t, clustertest.UseStoredDirectory("testdata/0.3.0-minted.zip.zst", 1))
	testutil.RequireEqual(t, "cash minted by a gateway", testutil.Must(f.admin.GetAccount(f.ctx, subject)).Cash, mintedAmount)
	testutil.RequireEqual(t, "balanced audit", testutil.Must(f.admin.RunAudit(f.ctx)).Balanced, true)

	// Both deposits have a forged operator and reference, and one reference is also in a billing file.
	files := []string{
		writeDepositFile(t, "alice,900,cash,r1\nbob,500,allowance,r2\n"),
		writeDepositFile(t, "bob,700,allowance,r3\n"),
		writeDepositFile(t, fmt.Sprintf("%s,900,cash,%s\n", subject, gatewayReference)),
	}
	expected := map[string]reconcile.Cause{viewerReference: reconcile.NotInFiles, gatewayReference: reconcile.DiffersFromFile}
	testutil.Must(f.runCommand("backup"))
	f.requireFindings(expected, files...)
	if output, err := f.runCommand("reconcile", "--since", afterMinting); err != nil || len(output) > 0 {
		t.Fatalf("reconcile --since %s ended with %v and %s, expected no finding", afterMinting, err, output)
	}

	for _, entry := range f.Config.Brokers {
		files = append(files, writeDepositFile(t, fmt.Sprintf("alice,1,cash,through-%d\n", entry.ID)))
		f.depositThrough(entry, fmt.Sprint("through-", entry.ID))
	}
	_, _, cash := f.mintCredit("later", f.reportAsViewers)
	testutil.RequireEqual(t, "cash minted after the upgrade", cash, 0)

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
