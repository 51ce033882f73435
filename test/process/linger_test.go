package process_test

import (
	"os"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/payword"
)

func TestWatchLingersUntilASecondSignal(t *testing.T) {
	h, executable := startOneShard(t), clustertest.BuildExecutable(t)
	testutil.RequireNoError(t, runExecutable(executable, h.Config.Directory, "publish --name title "+writeTitle(t)))
	leaver := h.startWatch(executable, h.createAccount(payword.Allowance, ampleFunds), "--linger")
	leaver.playSegment(t, 0)
	testutil.RequireNoError(t, leaver.command.Process.Signal(os.Interrupt))
	select {
	case <-leaver.exited:
		t.Fatal("watch ended at the first signal, expected it to wait for its periodic frame")
	case <-time.After(5 * time.Second):
	}
	stoppedAt := time.Now()
	leaver.stop()
	if duration, state := time.Since(stoppedAt), leaver.command.ProcessState; duration > 25*time.Second || !state.Success() {
		t.Errorf("watch ended with %v after %v, expected an orderly end at the second signal", state, duration)
	}
}
