package playback

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/media/origin"
	"github.com/novellastream/chunkpay/internal/media/origin/synthetic"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/manifest/httpsource"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/peer/tlstcp"
)

const (
	chunkCount = 96
	// A short buffer floor and read-ahead keep the title short.
	urgentWindow, readAhead = 3 * time.Second, 13 * time.Second
	// With them, a viewer at chunk 0 takes urgentCount chunks from
	// the origin, and reads ahead to windowCount.
	urgentCount, windowCount = 12, 52
	initialAllowance         = 10_000_000
	fastUpload               = 200_000_000
	waitTimeout              = time.Minute
)

// fixture is a cluster with an origin of one title. Each test has its own swarm
// and accounts, which are named after it.
type fixture struct {
	*cluster.Cluster
	admin   *adminclient.Client
	catalog *synthetic.Catalog
	// chunkCount is the length of the title.
	chunkCount uint32
	originURL  string
	settings   *admin.Settings
}

func startFixture(t *testing.T) *fixture { return startFixtureWithTitleLength(t, chunkCount) }

func startFixtureWithTitleLength(t *testing.T, chunkCount uint32) *fixture {
	f := &fixture{
		Cluster:    clustertest.Start(t, cluster.Options{GatewayCount: 1}),
		catalog:    testutil.Must(synthetic.NewCatalog(1, 1, time.Duration(chunkCount)*synthetic.ChunkDuration)),
		chunkCount: chunkCount,
	}
	f.admin = testutil.Must(adminclient.New(f.Config, ""))
	f.settings = testutil.Must(f.admin.GetSettings(t.Context()))
	server := httptest.NewServer(origin.NewHandler(origin.Options{Synthetic: f.catalog}))
	t.Cleanup(server.Close)
	f.originURL = server.URL
	return f
}

// viewer is a peer of a test.
type viewer struct {
	*peer.Peer
	t       *testing.T
	fixture *fixture
	subject string
}

// viewerOptions describes a viewer. The zero value is an honest, funded downloader.
type viewerOptions struct {
	// title defaults to that of the fixture's origin.
	title *manifest.Title
	// swarm defaults to the name of the test, and connection to a new one.
	swarm      string
	connection *peer.Connection
	unfunded   bool
	settings   peer.Settings
	policy     peer.Policy
	// usesDefaultBuffer leaves a zero UrgentWindow and ReadAhead to package peer, instead of shortening them.
	usesDefaultBuffer bool
	// interceptWrite, if set, replaces each Write of the viewer's peer connections.
	interceptWrite func(conn peer.Conn, data []byte) (int, error)
}

func formatSwarm(t *testing.T) string { return strings.ReplaceAll(t.Name(), "/", "-") }

// buildClientConfig funds the account subject, unless amount is 0.
func (f *fixture) buildClientConfig(t *testing.T, subject string, amount int64) *client.Config {
	if amount > 0 {
		deposit := admin.Deposit{Account: subject, Amount: amount, Class: payword.Allowance, Reference: subject}
		testutil.WaitUntil(t, waitTimeout, "the deposit is acknowledged", func() bool {
			results, err := f.admin.Deposit(t.Context(), []admin.Deposit{deposit})
			return err == nil && results[0].Err() == nil
		})
	}
	return &client.Config{
		Directory: client.StaticGateways(f.Config.Nodes(config.RoleGateway)[0].Address),
		Login:     client.StaticLogin(testutil.Must(testutil.Must(f.Config.LoadLoginIssuer()).IssueToken(subject, time.Hour, auth.Claims{}))),
		Dialer:    &client.TLSDialer{TLS: testutil.Must(f.Config.LoadViewerTLS())},
	}
}

func (f *fixture) openTitle(t *testing.T) *manifest.Title {
	name := synthetic.FormatName(0)
	source := testutil.Must(httpsource.New(nil, origin.FormatTitleURL(f.originURL, name), nil))
	return testutil.Must(manifest.Open(t.Context(), source, name, []ed25519.PublicKey{f.catalog.PublisherKey()}))
}

func startTransport(t *testing.T) *tlstcp.Transport {
	transport := testutil.Must(tlstcp.New(tlstcp.Config{ListenAddress: "127.0.0.1:0"}))
	t.Cleanup(func() { _ = transport.Close() })
	return transport
}

func (f *fixture) startViewer(t *testing.T, name string, options viewerOptions) *viewer {
	v := &viewer{t: t, fixture: f, subject: formatSwarm(t) + "-" + name}
	var transport peer.Transport = startTransport(t)
	if options.interceptWrite != nil {
		transport = interceptingTransport{transport, options.interceptWrite}
	}
	amount := int64(initialAllowance)
	if options.unfunded {
		amount = 0
	}
	if options.title == nil {
		options.title = f.openTitle(t)
	}
	var clientConfig *client.Config
	if options.connection == nil {
		clientConfig = f.buildClientConfig(t, v.subject, amount)
	}
	if !options.usesDefaultBuffer {
		options.policy.UrgentWindow = cmp.Or(options.policy.UrgentWindow, urgentWindow)
		options.settings.ReadAhead = cmp.Or(options.settings.ReadAhead, readAhead)
	}
	v.Peer = testutil.Must(peer.New(peer.Config{
		Title: options.title, Swarm: cmp.Or(options.swarm, formatSwarm(t)), Client: clientConfig, Connection: options.connection,
		Transports: []peer.Transport{transport}, Settings: options.settings, Policy: options.policy,
	}))
	t.Cleanup(v.Abort)
	return v
}

// startUploader starts a viewer that has played the whole title, and then
// uploads at bitsPerSecond.
func (f *fixture) startUploader(t *testing.T, name string, bitsPerSecond int64, options viewerOptions) *viewer {
	options.settings.OriginOnly, options.unfunded = true, true
	v := f.startViewer(t, name, options)
	v.play(0, f.chunkCount)
	v.updateSettings(peer.Settings{UploadBitsPerSecond: bitsPerSecond})
	testutil.Must(v.Client().GetBalance(t.Context())) // The announcement precedes it.
	return v
}

func (v *viewer) updateSettings(settings peer.Settings) {
	v.t.Helper()
	if err := v.UpdateSettings(settings); err != nil {
		v.t.Fatal(err)
	}
}

// play reads the chunks in [start, end), checks their bytes, and returns the
// number that came from peers.
func (v *viewer) play(start, end uint32) (peerCount int) {
	v.t.Helper()
	ctx, cancel := context.WithTimeout(v.t.Context(), waitTimeout)
	defer cancel()
	buffer := make([]byte, manifest.ChunkSize)
	for index := start; index < end; index++ {
		data, source, err := v.ReadChunk(ctx, manifest.ChunkID{Index: index}, buffer)
		if err != nil || !v.fixture.catalog.IsChunk(data, 0, index) {
			v.t.Fatalf("ReadChunk(%d) = (%d bytes, %v), expected the published chunk", index, len(data), err)
		}
		if source == peer.SourcePeer {
			peerCount++
		}
	}
	return peerCount
}

// waitFor keeps the viewer playing at the chunk position until condition holds.
func (v *viewer) waitFor(position uint32, description string, condition func(peer.Statistics) bool) {
	v.t.Helper()
	var readAt time.Time
	testutil.WaitUntil(v.t, waitTimeout, description, func() bool {
		if time.Since(readAt) > time.Second {
			readAt = time.Now()
			v.play(position, position+1)
		}
		return condition(v.Statistics())
	})
}

// waitForPeerChunks waits at position until count chunks have come from peers.
func (v *viewer) waitForPeerChunks(position uint32, count int64) {
	v.t.Helper()
	v.waitFor(position, "chunks arrive from peers", func(s peer.Statistics) bool { return s.PeerBytes >= count*manifest.ChunkSize })
}

func (v *viewer) close() {
	v.t.Helper()
	ctx, cancel := context.WithTimeout(v.t.Context(), waitTimeout)
	defer cancel()
	if err := v.Close(ctx); err != nil && !errors.Is(err, peer.ErrClosed) {
		v.t.Fatal(err)
	}
}

func (f *fixture) getBalance(t *testing.T, subject string) (balance client.Balance) {
	testutil.WaitUntil(t, waitTimeout, "the ledger answers", func() bool {
		balances, err := f.admin.GetBalances(t.Context(), []string{subject})
		if err == nil {
			balance = balances[0]
		}
		return err == nil
	})
	return balance
}

// expectSettlement closes both viewers, and checks that the ledger moves the
// price of exactly tokenCount tokens between them.
func (f *fixture) expectSettlement(t *testing.T, downloader, uploader *viewer, tokenCount int64) {
	t.Helper()
	downloader.close()
	uploader.close()
	price, fee := int64(f.settings.Price), int64(f.settings.Fee)
	// A chain that was being opened when the pair ended may stay in escrow, unused.
	var spent int64
	testutil.WaitUntil(t, waitTimeout, "the used chains are settled", func() bool {
		balance := f.getBalance(t, downloader.subject)
		spent = initialAllowance - balance.Allowance - balance.Escrow
		return spent >= tokenCount*price
	})
	earned := f.getBalance(t, uploader.subject).Cash
	if spent != tokenCount*price || earned != tokenCount*(price-fee) {
		t.Errorf("the downloader spent %d and the uploader earned %d, expected %d tokens at price %d and fee %d", spent, earned, tokenCount, price, fee)
	}
	if reportedSpent, reportedEarned := downloader.Statistics().Spent, uploader.Statistics().Earned; int64(reportedSpent) != spent || int64(reportedEarned) != earned {
		t.Errorf("Spent = %d and Earned = %d, expected the ledger's %d and %d", reportedSpent, reportedEarned, spent, earned)
	}
}

// interceptingTransport passes each Write of its connections to intercept.
type interceptingTransport struct {
	peer.Transport
	intercept func(conn peer.Conn, data []byte) (int, error)
}

type interceptedConn struct {
	peer.Conn
	intercept func(conn peer.Conn, data []byte) (int, error)
}

func (c interceptedConn) Write(data []byte) (int, error) { return c.intercept(c.Conn, data) }

func (t interceptingTransport) Offer(ctx context.Context) ([]byte, func([]byte) (peer.Conn, error), error) {
	offer, connect, err := t.Transport.Offer(ctx)
	return offer, func(answer []byte) (peer.Conn, error) {
		conn, err := connect(answer)
		return interceptedConn{conn, t.intercept}, err
	}, err
}

func (t interceptingTransport) Answer(ctx context.Context, offer []byte) ([]byte, func() (peer.Conn, error), error) {
	answer, accept, err := t.Transport.Answer(ctx, offer)
	return answer, func() (peer.Conn, error) {
		conn, err := accept()
		return interceptedConn{conn, t.intercept}, err
	}, err
}
