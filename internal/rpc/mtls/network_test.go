package mtls_test

import (
	"crypto/tls"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/authority/authoritytest"
	"github.com/novellastream/chunkpay/internal/rpc/mtls"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
)

func loadNetwork(t *testing.T, cluster *config.Cluster, role config.Role) *mtls.Network {
	t.Helper()
	network, err := mtls.LoadNetwork(cluster, config.Identity{Role: role, ID: 1})
	if err != nil {
		t.Fatal(err)
	}
	return network
}

func TestMutualTLS(t *testing.T) {
	cluster := authoritytest.CreateCluster(t)
	broker, gateway := loadNetwork(t, cluster, config.RoleBroker), loadNetwork(t, cluster, config.RoleGateway)
	publicCertificate, err := cluster.LoadPublicCertificate()
	if err != nil {
		t.Fatal(err)
	}
	dialAs := func(network *mtls.Network, brokerID uint16) func(string) (*tls.Conn, error) {
		return func(address string) (*tls.Conn, error) {
			return network.DialBroker(t.Context(), config.Node{ID: brokerID, Address: address}, "test")
		}
	}
	dialWith := func(certificates ...tls.Certificate) func(string) (*tls.Conn, error) {
		return func(address string) (*tls.Conn, error) {
			return tls.Dial("tcp", address, &tls.Config{Certificates: certificates, InsecureSkipVerify: true})
		}
	}
	for _, testCase := range []struct {
		name     string
		dial     func(address string) (*tls.Conn, error)
		accepted bool
	}{
		{"gateway of the cluster", dialAs(gateway, 1), true},
		{"dial for another broker ID", dialAs(gateway, 2), false},
		{"gateway of another cluster", dialAs(loadNetwork(t, authoritytest.CreateCluster(t), config.RoleGateway), 1), false},
		{"no certificate", dialWith(), false},
		{"public certificate", dialWith(publicCertificate), false},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			defer listener.Close()
			go func() {
				if connection, err := testCase.dial(listener.Addr().String()); err == nil {
					connection.Close()
				}
			}()
			raw, err := listener.Accept()
			if err != nil {
				t.Fatal(err)
			}
			defer raw.Close()
			_, identity, err := broker.AcceptNode(t.Context(), raw, "test")
			if (err == nil) != testCase.accepted || (err == nil && identity != gateway.Identity) {
				t.Errorf("AcceptNode = (%v, %v), expected accepted = %t", identity, err, testCase.accepted)
			}
		})
	}
}

func TestDialFindsTheBrokerAtEitherAddress(t *testing.T) {
	cluster := authoritytest.CreateCluster(t)
	broker := loadNetwork(t, cluster, config.RoleBroker)
	listener, outdated := testutil.Must(net.Listen("tcp", "127.0.0.1:0")), testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	defer outdated.Close()
	go func() {
		for raw, err := listener.Accept(); err == nil; raw, err = listener.Accept() {
			_, _, _ = broker.AcceptNode(t.Context(), raw, "test")
			raw.Close()
		}
	}()
	go func() {
		for raw, err := outdated.Accept(); err == nil; raw, err = outdated.Accept() {
			raw.Close()
		}
	}()
	for _, testCase := range []struct {
		configured, replicated net.Listener
		expectedFailureCount   int
	}{{listener, outdated, 0}, {outdated, listener, 1}} {
		gateway, failureCount := loadNetwork(t, cluster, config.RoleGateway), 0
		gateway.SetBrokerAddresses([]wire.BrokerAddress{{ID: 1, Address: testCase.replicated.Addr().String()}})
		for range 4 {
			if connection, err := gateway.DialBroker(t.Context(), config.Node{ID: 1, Address: testCase.configured.Addr().String()}, "test"); err == nil {
				connection.Close()
			} else {
				failureCount++
			}
		}
		testutil.RequireEqual(t, "count of failed dials", failureCount, testCase.expectedFailureCount)
	}
}

func TestCertificatesAreCheckedByTheGivenClock(t *testing.T) {
	cluster := authoritytest.CreateCluster(t)
	for _, isServerEarly := range []bool{false, true} {
		server, client := loadNetwork(t, cluster, config.RoleBroker), loadNetwork(t, cluster, config.RoleGateway)
		early := map[bool]*mtls.Network{false: client, true: server}[isServerEarly]
		early.ReadClock = func() time.Time { return time.Now().Add(-48 * time.Hour) }
		listener := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
		go func() {
			if connection, err := client.DialBroker(t.Context(), config.Node{ID: 1, Address: listener.Addr().String()}, "test"); err == nil {
				connection.Close()
			}
		}()
		raw := testutil.Must(listener.Accept())
		if _, _, err := server.AcceptNode(t.Context(), raw, "test"); err == nil {
			t.Errorf("with isServerEarly = %t, a certificate was accepted before its validity", isServerEarly)
		}
		raw.Close()
		listener.Close()
	}
}

func TestNodesConnectIfEitherOfTheirClocksIsCorrect(t *testing.T) {
	cluster := authoritytest.CreateCluster(t)
	server, client := loadNetwork(t, cluster, config.RoleBroker), loadNetwork(t, cluster, config.RoleGateway)
	listener := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	connectNodes := func() bool {
		dialed := make(chan *tls.Conn)
		go func() {
			connection, _ := client.DialBroker(t.Context(), config.Node{ID: 1, Address: listener.Addr().String()}, "test")
			dialed <- connection
		}()
		raw := testutil.Must(listener.Accept())
		defer raw.Close()
		_, _, err := server.AcceptNode(t.Context(), raw, "test")
		if connection := <-dialed; connection != nil {
			connection.Close()
		}
		return err == nil
	}
	readWrongClock := func() time.Time { return time.Now().Add(-48 * time.Hour) }
	for index, clocks := range [][2]func() time.Time{{readWrongClock, time.Now}, {time.Now, readWrongClock}, {readWrongClock, readWrongClock}} {
		server.ReadClock, server.ReadFallbackClock, client.ReadClock, client.ReadFallbackClock = clocks[0], clocks[1], clocks[0], clocks[1]
		// Each side can fail once by the wrong clock.
		connectNodes()
		connectNodes()
		testutil.RequireEqual(t, fmt.Sprint("success with the clocks of case ", index), connectNodes(), index < 2)
	}
}
