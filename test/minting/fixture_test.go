// Package minting_test attacks clusters of real processes as viewers and as a gateway, and
// checks that neither can cause an admin operation.
package minting_test

import (
	"bytes"
	"context"
	"net/http"
	"os/exec"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/rpc/mtls"
	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const testTimeout = 5 * time.Minute

var gatewayIdentity = cluster.Gateway(1)

// fixture is a cluster with one shard, so every request reaches every account.
type fixture struct {
	*cluster.Cluster
	t               *testing.T
	ctx             context.Context
	admin           *adminclient.Client
	deriveAccountID func(subject string) payword.AccountID
}

func startFixture(t *testing.T, options cluster.Options) *fixture {
	configure := options.Configure
	options.GatewayCount, options.Configure = max(options.GatewayCount, 1), func(settings *config.Cluster) {
		if settings.ShardCount = 1; configure != nil {
			configure(settings)
		}
	}
	running := clustertest.Start(t, options)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	f := &fixture{
		Cluster: running, t: t, ctx: ctx, admin: testutil.Must(adminclient.New(running.Config, "")),
		deriveAccountID: payword.NewAccountIDDeriver(testutil.Must(running.Config.LoadAccountKey())),
	}
	// The deposit limit of a new cluster would hide a forged deposit that has passed every barrier.
	if limits, _ := testutil.Must(f.admin.GetSettings(ctx)).GetIssuanceLimits(); limits.Deposit > 0 {
		testutil.Must(f.admin.UpdateSettings(ctx, func(settings *admin.Settings) { settings.DepositLimit = new(int64) }))
	}
	return f
}

// runCommand returns the standard output of a command of the current binary.
func (f *fixture) runCommand(arguments ...string) ([]byte, error) {
	command := exec.CommandContext(f.ctx, clustertest.BuildExecutable(f.t), append(arguments, "--dir", f.Config.Directory)...)
	command.Stderr = f.t.Output()
	output, err := command.Output()
	return bytes.TrimSpace(output), err
}

func (f *fixture) loadNetwork(identity config.Identity) *mtls.Network {
	return testutil.Must(mtls.LoadNetwork(f.Config, identity))
}

func (f *fixture) connectRouter(identity config.Identity, helloFlags byte) *router.Router {
	connected := router.Connect(f.Config, f.loadNetwork(identity), router.Options{HelloFlags: helloFlags, Timeout: time.Minute})
	f.t.Cleanup(connected.Close)
	return connected
}

func (f *fixture) issueAdminToken(roles ...auth.Role) string {
	return testutil.Must(testutil.Must(f.Config.LoadAdminIssuer()).IssueToken("tester", time.Hour, auth.Claims{Roles: roles}))
}

func (f *fixture) issueLoginToken(subject string, roles ...auth.Role) string {
	return testutil.Must(testutil.Must(f.Config.LoadLoginIssuer()).IssueToken(subject, time.Hour, auth.Claims{Roles: roles}))
}

// viewer is a logged-in WebSocket without the client's validation.
type viewer struct {
	*fixture
	socket *websocket.Conn
}

func (f *fixture) connectViewer(subject string) viewer {
	return f.connectViewerTo(f.Config.Gateways[0], subject)
}

func (f *fixture) connectViewerTo(gateway config.Node, subject string) viewer {
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: testutil.Must(f.Config.LoadViewerTLS())}}
	//nolint:bodyclose // websocket.Dial owns the response body.
	socket, _, err := websocket.Dial(f.ctx, "wss://"+gateway.Address+protocol.ConnectPath, &websocket.DialOptions{HTTPClient: client})
	testutil.RequireNoError(f.t, err)
	f.t.Cleanup(func() { _ = socket.CloseNow() })
	v := viewer{f, socket}
	_, err = v.exchangeFrame(protocol.AppendMessage(nil, 1, &protocol.Hello{Version: protocol.Version, LoginToken: f.issueLoginToken(subject)}))
	testutil.RequireNoError(f.t, err)
	return v
}

// exchangeFrame sends frame and then a read of the balance, and returns the replies before that of the read.
func (v viewer) exchangeFrame(frame []byte) (replies []protocol.RawMessage, err error) {
	const finalRequestID = 1 << 30
	for _, next := range [][]byte{frame, protocol.AppendMessage(nil, finalRequestID, &protocol.GetBalance{})} {
		if err := v.socket.Write(v.ctx, websocket.MessageBinary, next); err != nil {
			return nil, err
		}
	}
	for {
		_, input, err := v.socket.Read(v.ctx)
		if err != nil {
			return replies, err
		}
		for len(input) > 0 {
			reply, rest, refusal := protocol.SplitMessage(input)
			if refusal != nil {
				v.t.Fatalf("the gateway sent an invalid frame: %v", refusal)
			}
			if reply.RequestID() == finalRequestID {
				return replies, nil
			}
			replies, input = append(replies, reply), rest
		}
	}
}
