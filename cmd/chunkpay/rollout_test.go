package main

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/authority"
	"github.com/novellastream/chunkpay/internal/rpc/mtls"
	"github.com/novellastream/chunkpay/protocol"
)

// fakeCluster has two brokers, and a gateway that confirms every order.
type fakeCluster struct {
	config *config.Cluster
	// servingID is the broker that answers, or 0.
	servingID atomic.Uint32
	// othersHang makes the other brokers wait for the end of a request instead of refusing it.
	othersHang atomic.Bool
	// isPending is true while a shard lacks the last change.
	isPending atomic.Bool
	// storedPercent is nil until a broker has received settings.
	storedPercent atomic.Pointer[uint8]
}

// startFakeCluster returns a cluster in which the gateway's receipt of an order makes broker 1 serve.
func startFakeCluster(t *testing.T) *fakeCluster {
	f := &fakeCluster{config: config.NewCluster()}
	servers := map[config.Identity]*httptest.Server{}
	addServer := func(role config.Role, id uint16, address string, handler http.HandlerFunc) config.Node {
		server := httptest.NewUnstartedServer(handler)
		t.Cleanup(server.Close)
		servers[config.Identity{Role: role, ID: id}] = server
		return config.Node{ID: id, Address: address, AdminAddress: server.Listener.Addr().String()}
	}
	f.config.ReplicaCount, f.config.Origin.Address = 1, "127.0.0.1:1"
	f.config.Brokers = []config.Node{
		addServer(config.RoleBroker, 1, "127.0.0.1:2", f.buildBrokerHandler(1)), addServer(config.RoleBroker, 2, "127.0.0.1:3", f.buildBrokerHandler(2)),
	}
	f.config.Gateways = []config.Node{addServer(config.RoleGateway, 1, "127.0.0.1:4", func(output http.ResponseWriter, _ *http.Request) {
		f.servingID.Store(1)
		_, _ = io.WriteString(output, "{}")
	})}
	testutil.RequireNoError(t, authority.CreateCluster(f.config, t.TempDir()))
	for identity, server := range servers {
		server.TLS = testutil.Must(mtls.LoadNetwork(f.config, identity)).AdminServerTLS()
		server.TLS.Certificates = append(server.TLS.Certificates, *testutil.Must(server.TLS.GetCertificate(nil)))
		server.StartTLS()
	}
	return f
}

func (f *fakeCluster) buildBrokerHandler(id uint32) http.HandlerFunc {
	return func(output http.ResponseWriter, request *http.Request) {
		settings := admin.Settings{RolloutPercent: 50, IsPending: f.isPending.Load()}
		_ = json.NewDecoder(request.Body).Decode(&settings) // A GET has no body.
		if f.servingID.Load() != id {
			if f.othersHang.Load() {
				<-request.Context().Done()
			}
			output.WriteHeader(http.StatusServiceUnavailable)
			_ = json.NewEncoder(output).Encode(protocol.NewError(protocol.CodeUnavailable))
			return
		}
		if request.Method == http.MethodPut {
			f.storedPercent.Store(&settings.RolloutPercent)
		}
		_ = json.NewEncoder(output).Encode(settings)
	}
}

func (f *fakeCluster) requireStoredRollout(t *testing.T, client *adminclient.Client, percent uint8) {
	t.Helper()
	root := newRootCommand()
	command := root.Commands()[slices.IndexFunc(root.Commands(), func(command *cobra.Command) bool { return command.Name() == "settings" })]
	command.RunE = func(command *cobra.Command, _ []string) error { return setRollout(command, client, percent, nil) }
	root.SetOut(t.Output())
	root.SetErr(t.Output())
	root.SetArgs([]string{"settings", "--dir", f.config.Directory})
	testutil.RequireNoError(t, root.ExecuteContext(t.Context()))
	if stored := f.storedPercent.Load(); stored == nil || *stored != percent {
		t.Errorf("the ledger has not received the rollout of %d%%", percent)
	}
}

// A rollout of 0 has no second attempt.
func TestRolloutOfZeroIsStoredWhileThePreferredBrokerHangs(t *testing.T) {
	t.Parallel()
	f := startFakeCluster(t)
	client := testutil.Must(adminclient.New(f.config, ""))
	// The client then starts at broker 2.
	f.servingID.Store(2)
	testutil.Must(client.GetSettings(t.Context()))
	f.servingID.Store(1)
	f.othersHang.Store(true)
	f.requireStoredRollout(t, client, 0)
}

func TestRolloutIsStoredByALedgerThatReturnsAfterTheOrder(t *testing.T) {
	t.Parallel()
	f := startFakeCluster(t)
	f.requireStoredRollout(t, testutil.Must(adminclient.New(f.config, "")), 100)
}

func TestOnlyTheRolloutSucceedsWhileAShardLacksThePrice(t *testing.T) {
	t.Parallel()
	f := startFakeCluster(t)
	f.servingID.Store(1)
	f.isPending.Store(true)
	for line, isSuccess := range map[string]bool{"": true, "--rollout 0": true, "--rollout 0 --price 120": false, "--price 120": false} {
		root, output := newRootCommand(), new(strings.Builder)
		root.SetOut(output)
		root.SetErr(t.Output())
		root.SetArgs(append([]string{"settings", "--dir", f.config.Directory}, strings.Fields(line)...))
		testutil.RequireEqual(t, "success of settings "+line, root.ExecuteContext(t.Context()) == nil, isSuccess)
		testutil.RequireEqual(t, "pending in the output of settings "+line, strings.Contains(output.String(), "pending"), true)
	}
}
