//go:build unix

package cli_test

import (
	"context"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/watch"
	"github.com/novellastream/chunkpay/protocol"
)

// replyDropper discards the first frame that acknowledges a spend, and calls onDrop.
type replyDropper struct {
	client.Dialer
	client.Conn
	onDrop     func()
	hasDropped *atomic.Bool
}

func (d replyDropper) Dial(ctx context.Context, address string) (_ client.Conn, err error) {
	d.Conn, err = d.Dialer.Dial(ctx, address)
	return d, err
}

func (d replyDropper) ReadFrame() ([]byte, error) {
	frame, err := d.Conn.ReadFrame()
	for rest := frame; len(rest) > 0; {
		var message protocol.RawMessage
		if message, rest, _ = protocol.SplitMessage(rest); message.Type() == protocol.TypeSpent && !d.hasDropped.Swap(true) {
			d.onDrop()
			return nil, nil
		}
	}
	return frame, err
}

// interruptSpend leaves the wallet of `chunkpay spend` as a run that lost its reply does.
func interruptSpend(t *testing.T, settings *config.Cluster, amount int64) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	viewer := testutil.Must(client.New(client.Config{
		Directory: client.StaticGateways(settings.ListPublicAddresses()...),
		Login:     client.StaticLogin(testutil.Must(testutil.Must(settings.LoadLoginIssuer()).IssueToken("alice", time.Hour, auth.Claims{}))),
		Dialer:    replyDropper{Dialer: &client.TLSDialer{TLS: testutil.Must(settings.LoadViewerTLS())}, onDrop: cancel, hasDropped: new(atomic.Bool)},
		Wallet:    client.NewFileStore(filepath.Join(testutil.Must(watch.CreateAccountDirectory(settings.Directory, "alice")), "spend.wallet")),
	}))
	defer viewer.Abort()
	_, err := viewer.Spend(ctx, client.PurposeQuality, amount)
	if _, _, isPending := viewer.PendingSpend(); !isPending {
		t.Fatalf("Spend returned %v and is not pending, expected an unknown outcome", err)
	}
}

func TestRepeatedSpendCommandPaysOnce(t *testing.T) {
	t.Parallel()
	settings := clustertest.Start(t, cluster.Options{GatewayCount: 1}).Config
	s, directoryFlag := shell{t, t.TempDir()}, " --dir "+settings.Directory
	s.expectSuccess("deposit alice 1000000"+directoryFlag, "Credited")

	// A refused spend with another account's token leaves nothing that binds the wallet to that account.
	otherToken := testutil.Must(testutil.Must(settings.LoadLoginIssuer()).IssueToken("bob", time.Hour, auth.Claims{}))
	s.expectFailure("spend alice 300000 --on quality --login-token "+otherToken+directoryFlag, "insufficient_funds")
	s.expectSuccess("deposit alice 100000"+directoryFlag, "Credited")
	s.expectSuccess("spend alice 100000 --on quality"+directoryFlag, "Premium quality lasts until")

	// A script that repeats the command until it succeeds must stop here.
	interruptSpend(t, settings, 300_000)
	s.expectSuccess("spend alice 300000 --on quality"+directoryFlag, "Premium quality lasts until")
	s.expectBalance("alice"+directoryFlag, balance{Cash: 700_000})

	interruptSpend(t, settings, 200_000)
	s.expectFailure("spend alice 100000 --on quality"+directoryFlag, "previous spend of 200000 on quality")
	s.expectBalance("alice"+directoryFlag, balance{Cash: 500_000})
}
