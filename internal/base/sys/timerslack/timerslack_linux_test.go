package timerslack

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const childVariable = "TIMERSLACK_TEST_CHILD"

// The main goroutine keeps the main thread, so that Raise runs on another.
func init() { runtime.LockOSThread() }

func TestRaiseRestartsOnceWithTheNewSlack(t *testing.T) {
	if os.Getenv(childVariable) != "" {
		fmt.Println("start", os.Getpid())
		err := Raise(3 * time.Millisecond)
		slack, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
		fmt.Println("slack", slack, err, deathSignal)
		return
	}
	if slack, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); time.Duration(slack) != defaultSlack {
		t.Skipf("the timer slack is already %d ns", slack)
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	child.SysProcAttr = &unix.SysProcAttr{Pdeathsig: unix.SIGKILL}
	output, err := child.Output()
	if err != nil {
		t.Fatal(err)
	}
	if expected := fmt.Sprintf("start %[1]d\nstart %[1]d\nslack 3000000 <nil> 9\n", child.Process.Pid); !strings.HasPrefix(string(output), expected) {
		t.Errorf("output = %q, expected it to start with %q", output, expected)
	}
}
