package config_test

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/reload"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/authority/authoritytest"
)

func TestFollowDecodesOnlyAChangedFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := authoritytest.CreateCluster(t)
		testutil.RequireNoError(t, cluster.Save())
		followed := testutil.Must(cluster.Follow())
		first := followed.Get()
		time.Sleep(reload.MaxAge)
		testutil.RequireEqual(t, "result for an unchanged file", followed.Get(), first)

		testutil.RequireNoError(t, os.WriteFile(cluster.ResolvePath(config.FileName), []byte("["), 0o600))
		time.Sleep(reload.MaxAge)
		testutil.RequireEqual(t, "result for a malformed file", followed.Get(), first)

		cluster.Broker.FeedRetentionMiB++
		testutil.RequireNoError(t, cluster.Save())
		time.Sleep(reload.MaxAge)
		testutil.RequireEqual(t, "feed_retention_mib", followed.Get().Broker.FeedRetentionMiB, cluster.Broker.FeedRetentionMiB)
	})
}
