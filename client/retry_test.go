//go:build !js

package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/viewer/timing"
)

// TestLoadOfFailingDialsIsBounded counts the packets that each kind of failure costs on Linux.
func TestLoadOfFailingDialsIsBounded(t *testing.T) {
	const clientCount, duration = 100, time.Hour
	for name, testCase := range map[string]struct {
		dial func(ctx context.Context) (socket net.Conn, packetCount int)
		// rampTime is the time until the back-off has reached its limit.
		rampTime time.Duration
	}{
		"dropped SYN": {func(ctx context.Context) (net.Conn, int) {
			start := time.Now()
			<-ctx.Done()
			return nil, 1 + int(time.Since(start)/time.Second)
		}, 10 * time.Second},
		"SYN that is answered too late": {func(ctx context.Context) (net.Conn, int) {
			const synAckCount = 3 // Each causes a reset.
			start := time.Now()
			<-ctx.Done()
			return nil, 1 + int(time.Since(start)/time.Second) + 2*synAckCount
		}, timing.DelayedDialAge + time.Minute},
		"stalled handshake": {func(context.Context) (net.Conn, int) {
			socket, _ := net.Pipe()
			return socket, timing.AcceptedDialPackets
		}, 2 * time.Minute},
		"refused SYN": {func(context.Context) (net.Conn, int) { return nil, 2 }, 3 * time.Minute},
		"closed handshake": {func(context.Context) (net.Conn, int) {
			socket, host := net.Pipe()
			host.Close()
			return socket, timing.AcceptedDialPackets
		}, 21 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runSimulated(t, func(t *testing.T, f *fixture) {
				var totalPacketCount atomic.Int64
				dialTCP := func(ctx context.Context, _, _ string) (net.Conn, error) {
					socket, packetCount := testCase.dial(ctx)
					if totalPacketCount.Add(int64(packetCount)); socket == nil {
						return nil, errors.Join(io.EOF, ctx.Err())
					}
					return socket, nil
				}
				for index := range clientCount {
					f.startClient(fmt.Sprint("viewer-", index), func(config *Config) { config.Dialer = &TLSDialer{DialTCP: dialTCP} })
				}
				advanceTime(testCase.rampTime)
				totalPacketCount.Store(0)
				advanceTime(duration)
				// The delays are random, so their mean has a tolerance of more than 5 standard deviations.
				limit := int64(clientCount*duration/timing.RetryPacketInterval) * 105 / 100
				checkPacketCount := func(minimum int64) error {
					if packetCount := totalPacketCount.Load(); packetCount > limit || packetCount < minimum {
						return fmt.Errorf("packet count is %d, expected %d to %d", packetCount, minimum, limit)
					}
					return nil
				}
				minimum := limit / 4
				if name == "dropped SYN" {
					// The client cannot tell it from a late answer, and so waits for that one's packets.
					testutil.ExpectBug(t, "K172", checkPacketCount(minimum))
					minimum = minimum * timing.UnacceptedDialPackets / timing.DelayedDialPackets
				}
				testutil.RequireNoError(t, checkPacketCount(minimum))
			})
		})
	}
}
