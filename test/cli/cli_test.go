//go:build unix

// Package cli_test runs the chunkpay command as a user does.
package cli_test

import (
	"bufio"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
)

// shell runs commands against one cluster directory.
type shell struct {
	t         *testing.T
	directory string
}

func (s shell) newCommand(line string) *exec.Cmd {
	command := exec.Command(clustertest.BuildExecutable(s.t), strings.Fields(line)...)
	command.Dir = s.directory
	return command
}

func (s shell) expectSuccess(line, expectedOutput string) []byte {
	s.t.Helper()
	output, err := s.newCommand(line).CombinedOutput()
	if err != nil || !strings.Contains(string(output), expectedOutput) {
		s.t.Fatalf("chunkpay %s: %v, expected success with %q:\n%s", line, err, expectedOutput, output)
	}
	return output
}

func (s shell) expectFailure(line, expectedOutput string) {
	s.t.Helper()
	output, err := s.newCommand(line).CombinedOutput()
	if err == nil || !strings.Contains(string(output), expectedOutput) {
		s.t.Errorf("chunkpay %s: %v, expected failure with %q:\n%s", line, err, expectedOutput, output)
	}
}

type balance struct{ Cash, Allowance, Promo, Escrow int64 }

func (s shell) expectBalance(account string, expected balance) {
	s.t.Helper()
	var actual balance
	if err := json.Unmarshal(s.expectSuccess("balance --json "+account, `"escrow"`), &actual); err != nil || actual != expected {
		s.t.Errorf("balance of %s = (%+v, %v), expected %+v", account, actual, err, expected)
	}
}

func (s shell) writeFile(name, content string) {
	s.t.Helper()
	if err := os.WriteFile(filepath.Join(s.directory, name), []byte(content), 0o600); err != nil {
		s.t.Fatal(err)
	}
}

// runWhileUp calls action between `chunkpay up` and Ctrl-C.
func (s shell) runWhileUp(action func()) {
	s.t.Helper()
	command := s.newCommand("up")
	command.Stderr = s.t.Output()
	output, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		s.t.Fatal(err)
	}
	defer func() {
		if err := command.Process.Signal(os.Interrupt); err != nil {
			s.t.Error(err)
		}
		if err := command.Wait(); err != nil {
			s.t.Errorf("chunkpay up: %v", err)
		}
	}()
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if strings.Contains(lines.Text(), "The cluster is ready") {
			action()
			return
		}
	}
	s.t.Fatal("chunkpay up ended before the cluster was ready")
}

func TestAccountCommandsAcrossARestart(t *testing.T) {
	s := shell{t, t.TempDir()}
	s.expectFailure("balance alice", "no cluster in .chunkpay")
	s.writeFile("good.csv", "\ufeffAccount;Amount;Class;Reference\r\nbob;70;promo;c1\r\n;;;\r\nbob;900;allowance;c2\r\n")
	s.writeFile("bad.csv", "account,amount,class,reference\nbob,5,cash,c3\nbob,1.5,cash,c4\n")

	s.runWhileUp(func() {
		s.expectSuccess("status", "serving")
		s.expectFailure("up", "already running")
		s.expectSuccess("deposit alice 2000000 --reference r1", "Credited 2000000 cash")
		s.expectFailure("deposit alice 7 --reference r1", "conflict")
		s.expectFailure("deposit bob 2000000 --reference r1", "conflict")
		s.expectFailure("deposit --csv bad.csv", "line 3")
		s.expectSuccess("deposit --csv good.csv", "Applied 2 deposits")

		s.expectSuccess("spend alice 500000 --on quality", "Premium quality lasts until")
		s.expectFailure("spend bob 50 --on quality", "insufficient_funds")
		s.expectFailure("spend alice 300 --on bill", "bill_limit")
		s.expectFailure("bill-amount alicia 300", "no account named")
		s.expectFailure("freeze alicia", "no account named")
		s.expectSuccess("bill-amount alice 300", "up to 300")
		s.expectSuccess("freeze alice", "is frozen")
		s.expectFailure("spend alice 300 --on bill", "frozen")
		s.expectSuccess("freeze alice --undo", "not frozen")
		s.expectSuccess("spend alice 300 --on bill", "1499700")

		supportToken := strings.TrimSpace(string(s.expectSuccess("admin-token helpdesk", ".")))
		s.expectSuccess("balance alice --admin-token "+supportToken, "1499700")
		s.expectFailure("deposit alice 5 --admin-token "+supportToken, "forbidden")
		loginToken := strings.TrimSpace(string(s.expectSuccess("login-token alice", ".")))
		s.expectFailure("balance alice --admin-token "+loginToken, "unauthenticated")
	})
	s.expectFailure("status", "unavailable")

	s.runWhileUp(func() {
		s.expectSuccess("deposit alice 2000000 --reference r1", "nothing changed")
		s.expectSuccess("deposit --csv good.csv", "2 were deposited before")
		// A refused deposit leaves its reference to the same account.
		s.expectFailure("deposit carol 1000000001 --reference r2 --disputable", "dispute_limit")
		s.expectFailure("deposit bob 40 --reference r2", "conflict")
		s.expectSuccess("deposit carol 40 --reference r2 --disputable", "Credited 40")
		s.expectSuccess("chargeback carol r2", "Charged back 40")
		s.expectBalance("alice", balance{Cash: 1_499_700})
		s.expectBalance("bob", balance{Allowance: 900, Promo: 70})
		s.expectBalance("carol", balance{})
		s.expectSuccess("audit", "Balanced")
	})
}

func TestReferenceThatASpreadsheetRewroteIsCreditedOnce(t *testing.T) {
	s := shell{t, t.TempDir()}
	s.writeFile("exported.csv", "account,amount,class,reference\nbob,100,cash,000123\nbob,20,cash,77\n")
	s.writeFile("saved.csv", "account,amount,class,reference\nbob,100,cash,123\nbob,20,cash,77.0\n")
	s.runWhileUp(func() {
		s.expectSuccess("deposit --csv exported.csv", "Applied 2 deposits")
		s.expectFailure("deposit --csv saved.csv", "refused 2 rows")
		s.expectFailure("deposit bob 100 --reference 0123", "conflict")
		s.expectSuccess("deposit --csv exported.csv", "2 were deposited before")
		s.expectBalance("bob", balance{Cash: 120})
	})
}

func TestEveryRewrittenNumberConflictsWithItsOriginal(t *testing.T) {
	var exported, saved strings.Builder
	pairs := [][2]string{
		{"4711.10", "4711.1"}, {"+4912", "4912"}, {"'000778", "778"}, {"000779", "'000779"}, {`"4713,50"`, `"4713,5"`},
		{"12e3", "12000"}, {"(55)", "-55"},
	}
	for _, pair := range pairs {
		exported.WriteString("bob,1," + pair[0] + ",cash\n")
		saved.WriteString("bob,1," + pair[1] + ",cash\n")
	}
	s := shell{t, t.TempDir()}
	s.writeFile("exported.csv", "account,amount,reference,class\n"+exported.String())
	s.writeFile("saved.csv", "account,amount,reference,class\n"+saved.String())
	s.writeFile("invoices.csv", "account,amount,reference\nbob,1,900.10\n")
	s.writeFile("saved-invoices.csv", "account,amount,reference\nbob,1,900.1\n")
	s.runWhileUp(func() {
		s.expectSuccess("deposit --csv exported.csv", "Applied 7 deposits")
		s.expectFailure("deposit --csv saved.csv", "refused 7 rows")
		s.expectSuccess("deposit --csv exported.csv", "7 were deposited before")
		s.expectBalance("bob", balance{Cash: 7})
		s.expectSuccess("pay-invoices invoices.csv", "")
		s.expectFailure("pay-invoices saved-invoices.csv", "line 2: conflict")
	})
}

func TestTokenCommandsRefuseNamesThatAreNotUTF8(t *testing.T) {
	s := shell{t, t.TempDir()}
	s.expectSuccess("init", "")
	for _, line := range []string{"login-token Ren\xe9", "login-token alice --titles caf\xe9", "admin-token Ren\xe9"} {
		s.expectFailure(line, "is not valid UTF-8")
	}
}

func TestCommandFailsIfItsOutputCannotBeWritten(t *testing.T) {
	s := shell{t, t.TempDir()}
	readOnly, err := os.Open(os.DevNull)
	if err != nil {
		t.Fatal(err)
	}
	defer readOnly.Close()
	s.runWhileUp(func() {
		s.expectSuccess("deposit alice 5", "")
		for _, line := range []string{"statement alice", "balance alice", "audit", "login-token alice"} {
			var message strings.Builder
			command := s.newCommand(line)
			command.Stdout, command.Stderr = readOnly, &message
			if err := command.Run(); err == nil || !strings.Contains(message.String(), "write /dev/stdout") {
				t.Errorf("chunkpay %s: %v with %q, expected a write error", line, err, message.String())
			}
		}
	})
}

func TestInitRefusesAnExistingCluster(t *testing.T) {
	s := shell{t, t.TempDir()}
	s.expectFailure("init --brokers a,b", "only 2 brokers")
	for _, flag := range []string{"--brokers", "--gateways", "--listen-host"} {
		s.expectFailure("init "+flag+" a:7100", flag+`: "a:7100" is not a host name`)
	}
	s.expectFailure("init --pool [a:443]:443", "expected host:port")
	s.expectSuccess("init --brokers a,b,c --gateways d,d", "3 brokers, 2 gateways")
	s.expectFailure("init", "file exists")
}

func TestDemoEndsWithABalancedAudit(t *testing.T) {
	t.Parallel()
	shell{t, t.TempDir()}.expectSuccess("demo", "balanced: ")
}

func TestPublicRolesRefuseADirectoryWithTheLedgerKeys(t *testing.T) {
	s := shell{t, t.TempDir()}
	s.expectSuccess("init --brokers db1.example,db2.example,db3.example", "3 brokers")
	s.expectFailure("gateway", "can read keys/ledger-1.key")
	s.expectFailure("origin", "can read keys/ledger-1.key")
}

func TestBackupBundleReadsTheFeedAndMovesNoMoney(t *testing.T) {
	s := shell{t, t.TempDir()}
	s.runWhileUp(func() {
		s.expectSuccess("bundle backup --output backup.bundle", "")
		s.expectSuccess("join backup.bundle --dir host", "Installed")
		environment, err := os.ReadFile(filepath.Join(s.directory, "host", "backup.env"))
		if err != nil {
			t.Fatal(err)
		}
		_, token, _ := strings.Cut(string(environment), "=")
		s.expectSuccess("backup --dir host --admin-token "+token, "")
		s.expectFailure("deposit alice 5 --dir host --admin-token "+token, "forbidden")
	})
}
