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
	"github.com/novellastream/chunkpay/internal/viewer/timing"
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
			result := dialer.connectAny(t.Context(), &dialAttempt{address: testCase.address, fallbackAddress: testCase.fallbackAddress, tcpTimeout: timing.TCPHandshakeTimeout})
			testutil.RequireNoError(t, result.err)
			if result.address != testCase.expectedAddress || time.Since(start) != testCase.expectedDelay {
				t.Errorf("%+v: connected to %s after %v", testCase, result.address, time.Since(start))
			}
		})
	}
}

func TestDialsUseTheHostsOfOneNameInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dialer := &TLSDialer{
			LookupHost: func(context.Context, string) ([]string, error) {
				return []string{"closed", "silent", "first", "second"}, nil
			},
			DialTCP: func(ctx context.Context, _, host string) (net.Conn, error) {
				if host == "closed:1" {
					return nil, errors.New("connection refused")
				}
				socket, _ := net.Pipe()
				return socket, sleep.For(ctx, map[string]time.Duration{"silent:1": time.Hour}[host])
			},
		}
		for _, expectedHost := range []string{"first:1", "second:1", "first:1"} {
			result := dialer.connectAny(t.Context(), &dialAttempt{address: "pool:1", fallbackAddress: "pool:1", tcpTimeout: timing.TCPHandshakeTimeout})
			testutil.RequireNoError(t, result.err)
			testutil.RequireEqual(t, "host", result.host, expectedHost)
		}
	})
}

func TestSpeculativeDialsSkipTheHostOfTheLink(t *testing.T) {
	dialer := &TLSDialer{
		LookupHost: func(context.Context, string) ([]string, error) { return []string{"dead", "first", "second"}, nil },
		DialTCP: func(context.Context, string, string) (net.Conn, error) {
			socket, _ := net.Pipe()
			return socket, nil
		},
	}
	for _, expectedHost := range []string{"first:1", "second:1", "first:1"} {
		result := dialer.connectAny(t.Context(), &dialAttempt{address: "pool:1", linkHost: "dead:1", tcpTimeout: time.Minute})
		testutil.RequireEqual(t, "host", result.host, expectedHost)
	}
}

// A proxy accepts such dials in a congestion, and their handshakes would prolong it.
func TestSpeculativeDialsToTheOnlyHostBackOffInFull(t *testing.T) {
	for linkHost, isFrequent := range map[string]bool{"only:1": false, "other:1": true} {
		runSimulated(t, func(t *testing.T, f *fixture) {
			client := f.startClient("alice")
			requireBalanceRead(t, client)
			client.mutex.Lock()
			defer client.mutex.Unlock()
			client.connection.link.host, client.config.Dialer = linkHost, &TLSDialer{
				LookupHost: func(context.Context, string) ([]string, error) { return []string{"only"}, nil },
				DialTCP:    func(ctx context.Context, _, _ string) (net.Conn, error) { return nil, sleep.For(ctx, time.Hour) },
			}
			ended := client.connection.replaceLink(t.Context(), false)
			times := client.times.Apply(ended, time.Now())
			delay := time.Until(times.FindSpeculationTime(time.Now()))
			testutil.RequireEqual(t, "the dials are frequent with a link to "+linkHost, delay <= timing.FindRetryLimit(timing.UnacceptedDialPackets), isFrequent)
		})
	}
}

// The kernel of a hung host accepts at once, and so sooner than a working host that is distant.
func TestSpeculativeDialPrefersADistantHostToTheHungOne(t *testing.T) {
	for name, config := range map[string]Config{"one name": {Address: "pool:1"}, "two names": {Address: "hung:1", Directory: StaticGateways("hung:1", "distant:1")}} {
		synctest.Test(t, func(t *testing.T) {
			handshakeHosts := make(chan string, 8)
			config.Login, config.Dialer = StaticLogin("token"), &TLSDialer{
				LookupHost: func(_ context.Context, name string) ([]string, error) {
					if name == "pool" {
						return []string{"hung", "distant"}, nil
					}
					return []string{name}, nil
				},
				DialTCP: func(ctx context.Context, _, host string) (net.Conn, error) {
					if err := sleep.For(ctx, map[string]time.Duration{"distant:1": 2 * fallbackDelay}[host]); err != nil {
						return nil, err
					}
					socket, server := net.Pipe()
					go func() {
						if _, err := server.Read(make([]byte, 1)); err == nil {
							handshakeHosts <- host
						}
					}()
					return socket, nil
				},
			}
			client := testutil.Must(New(config))
			defer client.Abort()
			testutil.RequireEqual(t, name+": host of the first handshake", <-handshakeHosts, "hung:1")
			testutil.RequireEqual(t, name+": host of the second handshake", <-handshakeHosts, "distant:1")
		})
	}
}

func TestSpeculativeDialReturnsToTheHostOfTheLinkIfTheOtherIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dialer := &TLSDialer{DialTCP: func(ctx context.Context, _, host string) (net.Conn, error) {
			socket, _ := net.Pipe()
			return socket, sleep.For(ctx, map[string]time.Duration{"silent": time.Hour}[host])
		}}
		result := dialer.connectAny(t.Context(), &dialAttempt{address: "silent", fallbackAddress: "link", linkHost: "link", tcpTimeout: timing.SingleSYNTimeout})
		testutil.RequireNoError(t, result.err)
		testutil.RequireEqual(t, "host", result.host, "link")
	})
}
