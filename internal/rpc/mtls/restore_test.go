package mtls_test

import (
	"errors"
	"net"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/authority/authoritytest"
	"github.com/novellastream/chunkpay/internal/rpc/mtls"
)

func TestBrokerAcceptsOnlyItsOwnRestoreAndEarlierGateways(t *testing.T) {
	cluster := authoritytest.CreateCluster(t)
	loadRestored := func(role config.Role, restore config.Restore) *mtls.Network {
		cluster.Restore = restore
		testutil.RequireNoError(t, cluster.Save())
		return loadNetwork(t, cluster, role)
	}
	first, sibling := config.Restore{Generation: 1, ID: strings.Repeat("a", 32)}, config.Restore{Generation: 1, ID: strings.Repeat("b", 32)}
	second := config.Restore{Generation: 2, ID: strings.Repeat("c", 32)}
	listener := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	for _, testCase := range []struct {
		own, peer                     config.Restore
		acceptsBroker, acceptsGateway bool
	}{
		{first, first, true, true}, {first, config.Restore{}, false, true}, {second, first, false, true},
		{config.Restore{}, first, false, false}, {first, second, false, false}, {first, sibling, false, false},
	} {
		for role, expected := range map[config.Role]bool{config.RoleBroker: testCase.acceptsBroker, config.RoleGateway: testCase.acceptsGateway} {
			broker, peer := loadRestored(config.RoleBroker, testCase.own), loadRestored(role, testCase.peer)
			go func() {
				if connection, err := peer.DialBroker(t.Context(), config.Node{ID: 1, Address: listener.Addr().String()}, "test"); err == nil {
					connection.Close()
				}
			}()
			raw := testutil.Must(listener.Accept())
			connection, _, err := broker.AcceptNode(t.Context(), raw, "other", "test")
			raw.Close()
			if _, isRefused := errors.AsType[*mtls.OtherRestoreError](err); expected && (err != nil || mtls.GetProtocol(connection) != "test") || !expected && !isRefused {
				t.Errorf("a broker of restore %v answers a %s of restore %v with %v, expected acceptance=%t", testCase.own, role, testCase.peer, err, expected)
			}
		}
	}
}
