package clustertest

import (
	"cmp"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/config"
)

// StartRestored is Start, followed by a backup, the loss of every disk and a restore.
func StartRestored(t testing.TB, options cluster.Options) *cluster.Cluster {
	t.Helper()
	running, executable := Start(t, options), cmp.Or(options.Executable, BuildExecutable(t))
	brokers := running.ListRole(config.RoleBroker)
	testutil.RequireNoError(t, runCommand("", executable, "backup", "--dir", running.Config.Directory))
	for _, broker := range brokers {
		testutil.RequireNoError(t, running.Kill(broker))
		testutil.RequireNoError(t, running.WipeDisk(broker))
	}
	testutil.RequireNoError(t, runCommand("", executable, "restore", "--dir", running.Config.Directory))
	running.Config.Restore = testutil.Must(config.Load(running.Config.Directory)).Restore
	for _, broker := range brokers {
		testutil.RequireNoError(t, running.Restart(broker))
	}
	testutil.RequireNoError(t, running.WaitUntilReady(t.Context(), running.ListNodes()...))
	return running
}
