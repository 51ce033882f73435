//go:build linux

package mobile_test

import (
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/mobile"
)

// startCountingProxy returns the URL of a TCP proxy to the gateway, and its number of connections.
func (f *fixture) startCountingProxy(t *testing.T) (gatewayURL string, connectionCount *atomic.Int64) {
	listener, connectionCount := testutil.Must(net.Listen("tcp", "127.0.0.1:0")), new(atomic.Int64)
	t.Cleanup(func() { listener.Close() })
	copyStream := func(destination, source net.Conn) {
		defer destination.Close()
		_, _ = io.Copy(destination, source) // Either end may reset the connection.
	}
	go func() {
		for viewer, err := listener.Accept(); err == nil; viewer, err = listener.Accept() {
			connectionCount.Add(1)
			gateway := testutil.Must(net.Dial("tcp", f.Config.ListPublicAddresses()[0]))
			go copyStream(gateway, viewer)
			go copyStream(viewer, gateway)
		}
	}()
	return "https://" + listener.Addr().String(), connectionCount
}

func (f *fixture) testOneConnection(t *testing.T) {
	f.readWelcome(t, "series") // A gateway that is still starting would cause a second attempt.
	config := f.buildConfig(t, "series")
	gatewayURL, connectionCount := f.startCountingProxy(t)
	config.GatewayURL = gatewayURL
	session := testutil.Must(mobile.Start(config, staticLogin(f.issueToken("series"))))
	testutil.RequireNoError(t, session.Connect())
	testutil.WaitUntil(t, waitTimeout, "the session connects before any title", func() bool { return connectionCount.Load() > 0 })
	for index := range 3 {
		playSegments(t, testutil.Must(session.Open(f.publishTitle(t, fmt.Sprint("episode", index)))), 0, 1)
		testutil.Must(session.GetBalance())
	}
	testutil.RequireNoError(t, session.Close())
	testutil.RequireEqual(t, "TCP connections of the session", connectionCount.Swap(0), 1)

	title, tokenPath := f.publishTitle(t, "film"), filepath.Join(t.TempDir(), "token")
	testutil.RequireNoError(t, os.WriteFile(tokenPath, []byte(f.issueToken("series")), 0o600))
	process := startProcess(t, clustertest.BuildExecutable(t), "watch", title.Name, "--json", "--loopback-peers", "--dir", t.TempDir(), "--account", "series",
		"--gateway-url", gatewayURL, "--ca-file", f.getAuthorityPath(), "--publisher-key", config.PublisherKey, "--title-url", title.URL, "--login-token-file", tokenPath)
	testutil.WaitUntil(t, waitTimeout, "watch is connected", func() bool { return process.status.Load().Connected })
	testutil.RequireEqual(t, "TCP connections of watch", connectionCount.Load(), 1)
}
