// Package mobile is chunkpay for phones and TV boxes: a loopback HTTP proxy from
// which ExoPlayer or AVPlayer plays a title, and the viewer's account. Its API has
// only the types that gomobile bind supports; see docs/mobile.md.
//
// Its generated Java binding is tested on a desktop JVM. No device has run it.
package mobile

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/httpserver"
	"github.com/novellastream/chunkpay/internal/base/localpath"
	"github.com/novellastream/chunkpay/internal/watch"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/peer/webrtc"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// handoverTimeout is how long a new title waits for the previous one to end its pairs
	// and redeem. The connection redeems what remains.
	handoverTimeout = 300 * time.Millisecond
	closeTimeout    = 10 * time.Second
)

// platforms has the label of the reports on each operating system.
var platforms = map[string]protocol.Platform{"android": protocol.PlatformAndroid, "ios": protocol.PlatformIOS}

// Config configures a Session.
type Config struct {
	// GatewayURL is the https URL of the service.
	GatewayURL string
	// GatewayKey is as `chunkpay gateway-key` prints it, or empty. It saves a new connection a round trip.
	GatewayKey string
	// CertificateAuthority is the PEM certificate of a private authority, or empty for the system's.
	CertificateAuthority string
	// PublisherKey is as `chunkpay publish --json` prints it. Separate several with commas.
	PublisherKey string
	// Account is any stable name of the account. It selects the wallet.
	Account string
	// StateDirectory holds the wallet. Exclude it from the device's backups.
	StateDirectory string
	// CacheDirectory holds the chunks of the last title. The system may empty it.
	CacheDirectory string
	// TitlesURL is the CDN's directory that holds a directory for each title. Settings.Seed
	// and Settings.ServeEarlierTitles need it.
	TitlesURL string
	// EntitlementIn is "query" (the default), "header" or "cookie".
	EntitlementIn string
	// UseCash lets cash pay for chunks once allowance and promo are used up.
	UseCash bool
	// RelayOnly reaches peers only through TURN, which hides the device's address.
	RelayOnly bool
}

// Login is implemented by the app.
type Login interface {
	// FetchToken returns the viewer's JWT. It is called on a background thread, and
	// again when the token expires. It may block.
	FetchToken() (string, error)
}

// Title names what to play.
type Title struct {
	// Name is the name under which the title was published.
	Name string
	// URL is a playlist or an MPD in the title's directory, or that directory.
	URL string
	// StitchedURL, if not empty, is an unsigned playlist or MPD that a server writes
	// for this viewer. Its segments must be under URL's directory or one of BaseURLs,
	// or on one of AdvertHosts. Both lists are separated by spaces.
	StitchedURL string
	BaseURLs    string
	AdvertHosts string
}

// NewTitle returns a Title whose playlists are the signed ones.
func NewTitle(name, url string) *Title { return &Title{Name: name, URL: url} }

// Session is one logged-in account, which plays one title at a time. It is safe for concurrent use.
type Session struct {
	config        Config
	publisherKeys []ed25519.PublicKey
	clientConfig  client.Config
	walletPath    string
	transport     peer.Transport
	iceServers    atomic.Pointer[[]webrtc.ICEServer]
	proxy         *proxy
	// ledgerClient is that of connection, and stays set after Close.
	ledgerClient atomic.Pointer[client.Client]
	uplink       peer.Uplink
	// ctx ends when Close is called.
	ctx    context.Context
	cancel context.CancelFunc

	// titleMutex is held while the title changes. It precedes mutex.
	titleMutex sync.Mutex
	// earningsErr holds the losses that the end of an earlier title has reported. titleMutex guards it.
	earningsErr error

	// mutex guards the fields below, and is never held while waiting for the network.
	mutex  sync.Mutex
	viewer *watch.Viewer
	// connection is nil until it is first needed.
	connection *peer.Connection
	// collector is nil until the connection or the seeder has started.
	collector *watch.WalletCollector
	// seeder is nil until the viewer first agrees to it.
	seeder                  *watch.Seeder
	cancelOpen              context.CancelFunc
	entitlement             payword.Entitlement
	settings                Settings
	isMetered, isBackground bool
}

// Start returns a Session without contacting any server. The app must call Close.
func Start(config *Config, login Login) (*Session, error) {
	if config == nil || login == nil || config.Account == "" || config.StateDirectory == "" || config.CacheDirectory == "" {
		return nil, errors.New("config, login, and the fields Account, StateDirectory and CacheDirectory are required")
	}
	if err := errors.Join(localpath.Check(config.StateDirectory), localpath.Check(config.CacheDirectory)); err != nil {
		return nil, fmt.Errorf("StateDirectory or CacheDirectory: %w", err)
	}
	s := &Session{config: *config, settings: *NewSettings(), cancelOpen: func() {}}
	var err error
	if s.publisherKeys, err = watch.ParsePublisherKeys(config.PublisherKey); err != nil {
		return nil, err
	}
	if s.clientConfig, err = watch.NewClientConfig(config.GatewayURL, []byte(config.CertificateAuthority)); err != nil {
		return nil, err
	}
	if s.clientConfig.GatewayKey, err = protocol.ParseGatewayKey(config.GatewayKey); err != nil {
		return nil, err
	}
	s.clientConfig.Login, s.clientConfig.UseCash, s.clientConfig.Logger = adaptLogin(login), config.UseCash, slog.Default()
	directory, _ := watch.CreateAccountDirectory(config.StateDirectory, config.Account) // Without the directory, the wallet reports its own failure.
	s.walletPath = filepath.Join(directory, "mobile.wallet")
	watch.StoreUploadCount(&s.uplink, config.StateDirectory, slog.Default())
	transportConfig := webrtc.Config{RelayOnly: config.RelayOnly, ServiceAddresses: []string{s.clientConfig.Address}}
	if gateway, err := url.Parse(config.GatewayURL); err == nil && httpserver.IsLoopback(gateway.Host) {
		transportConfig.Scope = webrtc.ScopeAll
	}
	s.iceServers.Store(new([]webrtc.ICEServer))
	if s.transport, err = watch.NewTransport(transportConfig, func() ([]webrtc.ICEServer, error) { return *s.iceServers.Load(), nil }, slog.Default()); err != nil {
		return nil, err
	}
	if s.proxy, err = startProxy(); err != nil {
		return nil, err
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s, nil
}

// adaptLogin returns when ctx ends even if the app's call does not, so that it cannot delay Open or Close.
func adaptLogin(login Login) func(context.Context) (string, error) {
	return func(ctx context.Context) (string, error) {
		var token string
		done := make(chan error, 1)
		go func() {
			var err error
			token, err = login.FetchToken()
			done <- err
		}()
		select {
		case err := <-done:
			return token, err
		case <-ctx.Done():
			return "", ctx.Err()
		}
	}
}

// Connect starts to connect in the background, so that the first title reaches peers sooner.
// Otherwise the first Open or call to the ledger does. The Session keeps the connection until Close.
func (s *Session) Connect() error {
	_, err := s.getConnection()
	return err
}

func (s *Session) getConnection() (_ *peer.Connection, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ctx.Err() != nil {
		return nil, client.ErrClosed
	}
	if s.connection == nil {
		if s.connection, err = watch.Connect(s.clientConfig, s.walletPath); err == nil {
			s.ledgerClient.Store(s.connection.Client())
			s.startCollectorLocked()
		}
	}
	return s.connection, err
}

// startCollectorLocked has the connection redeem the seeder's wallets, whether or not seeding is still on.
func (s *Session) startCollectorLocked() {
	if s.collector != nil {
		return
	}
	s.collector = watch.StartWalletCollector(filepath.Dir(s.walletPath), func() (*client.Client, error) {
		connection, err := s.getConnection()
		if err != nil {
			return nil, err
		}
		return connection.Client(), nil
	}, slog.Default())
}

// Open ends the previous title, and returns the loopback URL from which a player
// plays title, which takes over the previous one's peers. It blocks until the manifest has been verified, so call it off the
// main thread. A later Open or Close cancels it.
func (s *Session) Open(title *Title) (string, error) {
	if title == nil {
		return "", errors.New("title is required")
	}
	if err := manifest.ValidateName(title.Name); err != nil {
		return "", err
	}
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	s.mutex.Lock()
	s.cancelOpen()
	s.cancelOpen = cancel
	s.mutex.Unlock()

	s.titleMutex.Lock()
	defer s.titleMutex.Unlock()
	if ctx.Err() != nil {
		return "", fmt.Errorf("the session was closed, or another title was opened: %w", ctx.Err())
	}
	connection, err := s.getConnection()
	if err != nil {
		return "", err
	}
	previous, keptNames := s.endTitle(title.Name), []string{title.Name}
	if previous != nil {
		keptNames = append(keptNames, previous.Title.Name())
	}
	s.deleteOtherCaches(keptNames...)
	s.mutex.Lock()
	settings := s.settings.convert(s.isMetered || s.isBackground)
	s.mutex.Unlock()
	options := watch.Options{
		Name: title.Name, TitleURL: title.URL, PublisherKeys: s.publisherKeys, EntitlementCarrier: watch.Carrier(s.config.EntitlementIn),
		CacheDirectory: s.resolveTitleCache(title.Name), Seeder: s.getSeeder(), Previous: previous,
		// Other apps can reach the port, but cannot guess the path.
		PathPrefix: "/" + rand.Text(),
		Peer: peer.Config{
			Connection: connection, Transports: []peer.Transport{s.transport}, Uplink: &s.uplink, Settings: settings,
			Platform: platforms[runtime.GOOS], Logger: slog.Default(),
		},
	}
	if title.StitchedURL != "" {
		options.Stitching = &watch.Stitching{PlaylistURL: title.StitchedURL, BaseURLs: strings.Fields(title.BaseURLs), AdvertHosts: strings.Fields(title.AdvertHosts)}
	}
	viewer, err := watch.Start(ctx, options)
	if err != nil {
		s.closeTitleQuickly()
		return "", err
	}
	if previous != nil {
		go s.deleteCacheAfterUploads(previous, viewer)
	}
	s.proxy.setHandler(viewer.NewHandler())
	return viewer.FormatEntryURL("http://" + s.proxy.address), s.updateState(func() {
		s.viewer = viewer
		viewer.SetEntitlement(s.entitlement)
	})
}

// closeTitle closes the current title, if any. The caller holds titleMutex.
func (s *Session) closeTitle(ctx context.Context) error {
	s.proxy.setHandler(nil)
	s.mutex.Lock()
	viewer := s.viewer
	s.viewer = nil
	s.mutex.Unlock()
	if viewer == nil {
		return nil
	}
	return viewer.Close(ctx)
}

func (s *Session) closeConnection(ctx context.Context) error {
	s.mutex.Lock()
	connection, collector := s.connection, s.collector
	s.connection, s.collector = nil, nil
	s.mutex.Unlock()
	if collector != nil {
		collector.Stop(ctx)
	}
	if connection == nil {
		return nil
	}
	return connection.Close(ctx)
}

// Close redeems the earnings and stops the proxy. It blocks for at most 10 s.
// Its error reports the earnings of the Session that are lost or unknown. Anything else that was
// not redeemed is in a wallet for the next Session.
func (s *Session) Close() error {
	s.cancel()
	s.titleMutex.Lock()
	defer s.titleMutex.Unlock()
	defer s.proxy.stop()
	seederClosed := make(chan error, 1)
	go func() { seederClosed <- s.closeSeeder() }()
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	earningsErr := s.earningsErr
	s.earningsErr = nil
	if viewer := s.getViewer(); viewer != nil {
		defer s.deleteOtherCaches(viewer.Title.Name())
	}
	return errors.Join(earningsErr, s.closeTitle(ctx), s.closeConnection(ctx), <-seederClosed)
}
