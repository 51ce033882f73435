// Package gatewaytest holds the viewers and messages that the tests of a gateway's packages share.
package gatewaytest

import (
	"crypto/tls"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/config/authority"
)

const Timeout = 30 * time.Second

func ListenOnLoopback(t *testing.T) *net.TCPListener {
	listener := testutil.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	t.Cleanup(func() { listener.Close() })
	return listener
}

// Fixture is the configuration of a broker and two gateways, with their listeners and the means to connect as a viewer.
type Fixture struct {
	T       *testing.T
	Cluster *config.Cluster
	// Listeners has a listener for each address in Cluster.
	Listeners map[string]*net.TCPListener
	Tls       *tls.Config
	Client    *http.Client
}

// NewFixture creates the keys of a cluster that configure has changed. It starts no server.
func NewFixture(t *testing.T, configure func(*config.Cluster)) *Fixture {
	f := &Fixture{T: t, Cluster: config.NewCluster()}
	f.Listeners = make(map[string]*net.TCPListener)
	newAddress := func() string {
		listener := ListenOnLoopback(t)
		f.Listeners[listener.Addr().String()] = listener
		return listener.Addr().String()
	}
	newNode := func(id uint16) config.Node {
		return config.Node{ID: id, Address: newAddress(), AdminAddress: newAddress()}
	}
	f.Cluster.ReplicaCount, f.Cluster.Origin.Address = 1, newAddress()
	f.Cluster.Brokers, f.Cluster.Gateways = []config.Node{newNode(1)}, []config.Node{newNode(1), newNode(2)}
	configure(f.Cluster)
	if err := authority.CreateCluster(f.Cluster, t.TempDir()); err != nil {
		t.Fatal(err)
	}
	f.Tls = testutil.Must(f.Cluster.LoadViewerTLS())
	f.Client = &http.Client{Transport: &http.Transport{TLSClientConfig: f.Tls}}
	t.Cleanup(f.Client.CloseIdleConnections)
	return f
}

func (f *Fixture) IssueToken(subject string, lifetime time.Duration) string {
	return testutil.Must(testutil.Must(f.Cluster.LoadLoginIssuer()).IssueToken(subject, lifetime, auth.Claims{}))
}
