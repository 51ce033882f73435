package virtualcluster_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/test/virtualcluster"
)

func TestRestoreLosesTheWritesAfterItsBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := virtualcluster.Start(t, nil)
		subject, _ := cluster.CreateAccount("kept", 0, 1000)
		backup := cluster.BackUp()
		cluster.CreateAccount("lost", 0, 2000)
		viewer := testutil.Must(client.New(cluster.BuildClientConfig(subject, cluster.NewDialer(0))))
		defer viewer.Abort()
		testutil.RequireNoError(t, viewer.WaitConnected(t.Context()))
		testutil.RequireEqual(t, "event count before the restore", len(cluster.ListEvents(0)), 2)
		for range 2 {
			cluster.Restore(backup)
			time.Sleep(time.Minute)
			testutil.RequireEqual(t, "event count after the restore", len(cluster.ListEvents(0)), 1)
			testutil.RequireEqual(t, "allowance", testutil.Must(viewer.GetBalance(t.Context())).Allowance, 1000)
		}
	})
}
