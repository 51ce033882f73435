package planted

import (
	"os/exec"
	"regexp"
	"testing"
)

// RequireCaught runs go test with arguments and with bug, as for WriteOverlay. It fails t unless
// the output matches failurePattern, so that neither a build error nor another failure counts.
func RequireCaught(t testing.TB, bug Bug, failurePattern string, arguments ...string) {
	t.Helper()
	arguments = append([]string{"test", "-vet=off", "-overlay", WriteOverlay(t, bug)}, arguments...)
	output, _ := exec.CommandContext(t.Context(), "go", arguments...).CombinedOutput() // The output says why it failed.
	failure := regexp.MustCompile(failurePattern).Find(output)
	if failure == nil {
		t.Fatalf("go %v did not catch the bug %q:\n%s", arguments, bug.Name, output)
	}
	t.Logf("%s", failure)
}
