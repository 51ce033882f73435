// Package publicapi_test checks that a program in another module needs no internal package.
package publicapi_test

import (
	"context"
	"encoding/base64"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/protocol"
)

const modulePath = "github.com/novellastream/chunkpay"

func runProgram(t *testing.T, directory, name string, arguments ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, name, arguments...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s %s: %v\n%s", name, arguments[0], err, output)
	}
	return string(output)
}

// buildViewer builds testdata/main.go in a new module, which has the requirements of this one.
func buildViewer(t *testing.T) (executable string) {
	directory, root := t.TempDir(), testutil.Must(filepath.Abs("../.."))
	for _, source := range []string{"testdata/main.go", "../../go.mod", "../../go.sum"} {
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, filepath.Base(source)), testutil.Must(os.ReadFile(source)), 0o600))
	}
	runProgram(t, directory, "go", "mod", "edit", "-module=example.com/viewer", "-require="+modulePath+"@v0.0.0", "-replace="+modulePath+"="+root)
	executable = filepath.Join(directory, "viewer.exe")
	runProgram(t, directory, "go", "build", "-buildvcs=false", "-o", executable)
	return executable
}

// listMessageNames returns the types of package protocol that implement protocol.Message.
func listMessageNames(t *testing.T) (names []string) {
	documentation := runProgram(t, ".", "go", "doc", "-all", modulePath+"/protocol")
	for _, match := range regexp.MustCompile(`func \(\w* ?\*(\w+)\) Type\(\) Type`).FindAllStringSubmatch(documentation, -1) {
		names = append(names, match[1])
	}
	if len(names) == 0 {
		t.Fatalf("go doc lists no message:\n%s", documentation)
	}
	return names
}

func TestAnotherModuleUsesEveryCodeAndMessage(t *testing.T) {
	const hourPrice, earnings = 500_000, 3 * 90
	viewer := buildViewer(t)
	settings := clustertest.Start(t, cluster.Options{GatewayCount: 1}).Config
	for _, deposit := range []string{"payer 1000000 --class allowance", fmt.Sprint("payee ", 2*hourPrice)} {
		runProgram(t, ".", clustertest.BuildExecutable(t), append([]string{"deposit", "--dir", settings.Directory}, strings.Fields(deposit)...)...)
	}
	issuer := testutil.Must(settings.LoadLoginIssuer())
	output := runProgram(t, ".", viewer, settings.ListPublicAddresses()[0], filepath.Join(settings.Directory, "keys", "ca.crt"),
		testutil.Must(issuer.IssueToken("payer", time.Hour, auth.Claims{})), testutil.Must(issuer.IssueToken("payee", time.Hour, auth.Claims{})),
		base64.StdEncoding.EncodeToString(testutil.Must(settings.LoadGatewayPublicKey())))

	expected := []string{fmt.Sprintf("cash %d\n", earnings)}
	for _, name := range listMessageNames(t) {
		// A gateway sends Ping only to a viewer that has been idle.
		if name != "Ping" {
			expected = append(expected, "message "+name+"\n")
		}
	}
	for number := range 256 {
		if code := protocol.Code(number); code.Description() != "" {
			expected = append(expected, fmt.Sprintf("code %v ", code))
		}
	}
	for _, line := range expected {
		if !strings.Contains(output, line) {
			t.Errorf("testdata/main.go did not print %q; a new code or message needs a use there", line)
		}
	}
}
