package gateway

import (
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/net/nettest"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/router"
	"github.com/novellastream/chunkpay/internal/testutil"
)

func TestBrokerSocketKeepsTheContractOfNetConn(t *testing.T) {
	t.Parallel()
	h := newHub(hubOptions{settings: &config.NewCluster().Gateway, metrics: newMetrics(prometheus.NewRegistry())})
	loop, brokers := testutil.Must(newLoopDriver(h, time.Millisecond)), router.New(router.Options{Logger: slog.New(slog.DiscardHandler)})
	defer brokers.Close()
	h.scheduleFlush = loop.scheduleFlush
	loop.start(brokers)
	defer loop.stop()
	defer h.update(h.close)

	listener := listenOnLoopback(t)
	nettest.TestConn(t, func() (first, second net.Conn, stop func(), err error) {
		first = loop.wrapBrokerSocket(testutil.Must(net.Dial("tcp", listener.Addr().String()))).(*brokerSocket)
		second = loop.wrapBrokerSocket(testutil.Must(listener.Accept())).(*brokerSocket)
		return first, second, func() { first.Close(); second.Close() }, nil
	})
}
