package planted

import (
	"os/exec"
	"regexp"
	"slices"
	"testing"
)

// RequireCaught runs go test with arguments and with bug, as for WriteOverlay. It fails t unless
// the output matches failurePattern, so that neither a build error nor another failure counts.
func RequireCaught(t testing.TB, bug Bug, failurePattern string, arguments ...string) {
	t.Helper()
	RequireCaughtByAny(t, bug, failurePattern, [][]string{arguments})
}

// RequireCaughtByAny is RequireCaught for several lists of arguments. It stops at the first that catches bug.
func RequireCaughtByAny(t testing.TB, bug Bug, failurePattern string, argumentLists [][]string) {
	t.Helper()
	commonArguments := []string{"test", "-vet=off", "-overlay", WriteOverlay(t, bug)}
	var output []byte
	for index, arguments := range argumentLists {
		command := exec.CommandContext(t.Context(), "go", slices.Concat(commonArguments, arguments)...)
		output, _ = command.CombinedOutput() // The output says why it failed.
		if failure := regexp.MustCompile(failurePattern).Find(output); failure != nil {
			t.Logf("run %d of at most %d: %s", index+1, len(argumentLists), failure)
			return
		}
	}
	t.Fatalf("go test with %v did not catch the bug %q; its last output is:\n%s", argumentLists, bug.Name, output)
}
