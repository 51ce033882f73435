//go:build !js

package client

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestDialPassesOverASilentHost(t *testing.T) {
	delays := map[string]time.Duration{"silent": time.Hour, "distant": time.Second}
	dialer := &TLSDialer{DialTCP: func(ctx context.Context, _, address string) (net.Conn, error) {
		if address == "closed" {
			return nil, errors.New("connection refused")
		}
		socket, _ := net.Pipe()
		return socket, sleep.For(ctx, delays[address])
	}}
	for _, testCase := range []struct {
		address, fallbackAddress, expectedAddress string
		expectedDelay                             time.Duration
	}{
		{"near", "other", "near", 0},
		{"silent", "near", "near", fallbackDelay},
		{"distant", "silent", "distant", time.Second},
		{"distant", "closed", "distant", time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			result := dialer.connectEither(t.Context(), testCase.address, testCase.fallbackAddress)
			testutil.RequireNoError(t, result.err)
			if result.address != testCase.expectedAddress || time.Since(start) != testCase.expectedDelay {
				t.Errorf("%+v: connected to %s after %v", testCase, result.address, time.Since(start))
			}
		})
	}
}
