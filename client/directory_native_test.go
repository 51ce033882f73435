//go:build !js

package client

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestAbandonedDirectoryFetchEndsItsDial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dialCount, endedCount atomic.Int64
		dialer := &TLSDialer{DialTCP: func(ctx context.Context, _, _ string) (net.Conn, error) {
			dialCount.Add(1)
			defer endedCount.Add(1)
			select {
			case <-ctx.Done():
			case <-t.Context().Done():
			}
			return nil, context.Canceled
		}}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := dialer.FetchDirectory("https://gateway.example")(ctx); err == nil {
			t.Fatal("the fetch from a silent host has succeeded")
		}
		synctest.Wait()
		testutil.RequireEqual(t, "dial count", dialCount.Load(), 1)
		testutil.RequireEqual(t, "ended dial count", endedCount.Load(), 1)
	})
}
