package watch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/retry"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/peer"
)

const (
	walletExtension = ".wallet"
	// walletLockTimeout outlasts the two saves for which a WalletCollector locks a wallet.
	walletLockTimeout = 2 * time.Second
	// maxWalletReplacements limits the files that are tried in place of an unusable wallet.
	maxWalletReplacements = 16
	collectInterval       = 30 * time.Second
)

// Connect is peer.Connect with the wallet at walletPath, or with a replacement if that is unusable.
func Connect(config client.Config, walletPath string) (*peer.Connection, error) {
	logger := cmp.Or(config.Logger, slog.Default())
	config.Wallet = ReusableStore{&replaceableStore{path: walletPath, logger: logger}}
	connection, err := peer.Connect(config)
	if err != nil {
		return nil, err
	}
	go func() {
		// The wait ends at the latest when the client stops.
		if err := connection.Client().WaitConnected(context.Background()); errors.Is(err, client.ErrWalletAccount) {
			logger.Warn("peers are off, because the wallet holds tokens or a spend of another account; run once with that account's login token", "path", walletPath, "error", err)
		}
	}()
	return connection, nil
}

// replaceableStore is the wallet at path. If that cannot be read, it leaves the file unchanged and uses
// another beside it. A locked wallet stays an error, because its holder also uses the cache directory.
type replaceableStore struct {
	path   string
	logger *slog.Logger
	// opened is nil if no file is usable, and err is then the reason. The client still
	// connects, and reports the tokens and spends that it cannot save.
	opened *client.FileStore
	err    error
}

func (s *replaceableStore) Open() (data []byte, err error) {
	for index := range maxWalletReplacements + 1 {
		path := s.path
		if index > 0 {
			// No title's name contains "~".
			path = fmt.Sprintf("%s~%d%s", strings.TrimSuffix(s.path, walletExtension), index, walletExtension)
		}
		store := client.NewFileStore(path)
		if data, err = openWallet(store); err == nil || errors.Is(err, client.ErrWalletLocked) {
			if s.opened = store; index > 0 && err == nil {
				s.logger.Warn("the wallet is unusable and any tokens in it are not redeemed, so another replaces it", "path", s.path, "replacement", path, "error", s.err)
			}
			return data, err
		}
		if index == 0 {
			s.err = err
		}
	}
	s.opened = nil
	s.logger.Warn("no wallet can be stored, so tokens that are not redeemed at the end are lost", "path", s.path, "error", s.err)
	return nil, nil
}

// openWallet opens store if it holds nothing or a wallet that this release can read.
func openWallet(store *client.FileStore) ([]byte, error) {
	policy := retry.Policy{InitialDelay: retryDelay, MaxDelay: retryDelay, Timeout: walletLockTimeout}
	data, err := retry.Do(context.Background(), policy, func() ([]byte, error) {
		data, err := store.Open()
		if err != nil && !errors.Is(err, client.ErrWalletLocked) {
			err = retry.Permanent(err)
		}
		return data, err
	})
	if err != nil {
		return nil, err
	}
	if _, err := client.ValidateWallet(data); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return data, nil
}

// ReusableStore opens a wallet that holds neither a token nor a spend as a new one. Such a wallet
// has only the account of the last login, which may have used the wrong token.
type ReusableStore struct{ client.Store }

// Open implements client.Store.
func (s ReusableStore) Open() ([]byte, error) {
	data, err := s.Store.Open()
	if isEmpty, _ := client.ValidateWallet(data); isEmpty { // The client reports an invalid wallet.
		data = nil
	}
	return data, err
}

func (s *replaceableStore) Save(data []byte) error {
	if s.opened == nil {
		return s.err
	}
	return s.opened.Save(data)
}

func (s *replaceableStore) Close() error {
	if s.opened == nil {
		return nil
	}
	return s.opened.Close()
}

// WalletCollector gives the tokens in every wallet of an account's directory that no process
// has open to one client. They are those of other titles, of the seeder, and of earlier runs.
type WalletCollector struct {
	directory string
	connect   func() (*client.Client, error)
	logger    *slog.Logger
	cancel    context.CancelFunc
	done      chan struct{}
	// owner is the result of connect, or nil. It and isReported belong to the loop until done is closed.
	owner *client.Client
	// isReported holds the paths whose failure has been logged.
	isReported map[string]bool
}

// StartWalletCollector searches directory now and every 30 s. It calls connect once it has
// found tokens. The caller must call Stop, and then close the client.
func StartWalletCollector(directory string, connect func() (*client.Client, error), logger *slog.Logger) *WalletCollector {
	ctx, cancel := context.WithCancel(context.Background())
	c := &WalletCollector{directory: directory, connect: connect, logger: logger, cancel: cancel, done: make(chan struct{}), isReported: map[string]bool{}}
	go func() {
		defer close(c.done)
		for c.collectTokens(ctx); sleep.For(ctx, collectInterval) == nil; {
			c.collectTokens(ctx)
		}
	}()
	return c
}

// Stop ends the search, after a last one if the client is connected.
func (c *WalletCollector) Stop(ctx context.Context) {
	c.cancel()
	select {
	case <-c.done:
		if c.owner != nil && c.owner.Connected() {
			c.collectTokens(ctx)
		}
	case <-ctx.Done():
	}
}

func (c *WalletCollector) collectTokens(ctx context.Context) {
	entries, _ := os.ReadDir(c.directory) // Without the directory, there is no wallet.
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != walletExtension {
			continue
		}
		path := filepath.Join(c.directory, entry.Name())
		err := c.collectWallet(ctx, client.NewFileStore(path))
		if err != nil && ctx.Err() == nil && !c.isReported[path] && !errors.Is(err, client.ErrWalletLocked) && !errors.Is(err, client.ErrClosed) {
			c.isReported[path] = true
			c.logger.Warn("the tokens in a wallet cannot be redeemed yet", "path", path, "error", err)
		}
	}
}

func (c *WalletCollector) collectWallet(ctx context.Context, store *client.FileStore) error {
	hasTokens, err := store.HasAbandonedTokens()
	if !hasTokens || err != nil {
		return err
	}
	if c.owner == nil {
		if c.owner, err = c.connect(); err != nil {
			return err
		}
	}
	return c.owner.AdoptWallet(ctx, store)
}
