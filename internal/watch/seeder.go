package watch

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/manifest/httpsource"
	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/peer/diskstore"
	"github.com/novellastream/chunkpay/peer/seed"
)

// maxSlotCount leaves slots for the earlier titles that are starting or closing.
const maxSlotCount = 3 * seed.MaxTitles

// During an outage, the delay between two attempts to serve an earlier title doubles within these bounds.
const minOutageDelay, maxOutageDelay = time.Second, 30 * time.Second

// errManifestLoad distinguishes the origin's errors from those of the cache and the wallet.
var errManifestLoad = errors.New("load the manifest")

// SeederOptions configures a Seeder.
type SeederOptions struct {
	// TitlesURL is the origin's directory that holds a directory for each title.
	TitlesURL     string
	PublisherKeys []ed25519.PublicKey
	// WalletDirectory and CacheDirectory, which may be the same, receive those of each slot.
	WalletDirectory, CacheDirectory string
	// Peer gives the Client, whose Wallet is replaced, the Transports, the Uplink and the Logger.
	Peer     peer.Config
	Settings seed.Settings
}

// Seeder is a seed.Seeder whose wallets and cache survive a restart. The caller must call Close.
type Seeder struct {
	*seed.Seeder
	options SeederOptions
	origin  *httpsource.Source
	lock    *flock.Flock
	// ctx ends at Close, which waits for handovers, the goroutines of TakeCache and serveCache.
	ctx       context.Context
	cancel    context.CancelFunc
	handovers sync.WaitGroup
	// takenSlots holds the slots of TakeCache that are in use, which follow those of seeding.
	takenSlots sync.Map
}

// StartSeeder starts a Seeder, which waits for neither the origin nor a gateway.
func StartSeeder(options SeederOptions) (s *Seeder, err error) {
	options.Peer.Uplink, options.Peer.Logger = cmp.Or(options.Peer.Uplink, new(peer.Uplink)), cmp.Or(options.Peer.Logger, slog.Default())
	s = &Seeder{options: options, lock: flock.New(filepath.Join(options.WalletDirectory, "seed.lock"))}
	if err := options.Settings.Validate(); err != nil {
		return nil, err
	}
	if s.origin, err = httpsource.New(&http.Client{Transport: newOriginTransport()}, options.TitlesURL, nil); err != nil {
		return nil, fmt.Errorf("titles URL: %w", err)
	}
	s.origin.SpoolDirectory = options.CacheDirectory
	if isLocked, err := s.lock.TryLock(); !isLocked {
		return nil, cmp.Or(err, fmt.Errorf("another seeder is using %s", options.WalletDirectory))
	}
	for slot := seed.MaxTitles; slot < maxSlotCount; slot++ {
		s.clearSlot(slot)
	}
	trackerClient := *options.Peer.Client
	trackerClient.Wallet = nil
	s.Seeder, err = seed.New(seed.Config{
		Uplink: options.Peer.Uplink, Client: &trackerClient, Settings: options.Settings, Logger: options.Peer.Logger,
		StartPeer: s.startSlot, ClearSlot: s.clearSlot, StoredTitles: s.readStoredTitles(),
		ListPremieres: func(ctx context.Context) ([]seed.Premiere, error) { return seed.ReadPremieres(ctx, s.origin) },
	})
	if err != nil {
		return nil, errors.Join(err, s.lock.Unlock())
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s, nil
}

// Close redeems the earnings, and keeps the cache for the next start.
func (s *Seeder) Close(ctx context.Context) error {
	s.cancel()
	s.handovers.Wait()
	defer s.origin.Close()
	return errors.Join(s.Seeder.Close(ctx), s.lock.Unlock())
}

func (s *Seeder) resolveWallet(name string) string {
	return filepath.Join(s.options.WalletDirectory, name+walletExtension)
}

// resolveSlot returns the directory of a slot's cache.
func (s *Seeder) resolveSlot(slot int) string {
	return filepath.Join(s.options.CacheDirectory, fmt.Sprintf("seed-%d", slot))
}

func (s *Seeder) resolveTitleFile(slot int) string {
	return filepath.Join(s.resolveSlot(slot), "title")
}

func (s *Seeder) readStoredTitles() []string {
	titles := make([]string, seed.MaxTitles)
	for slot := range titles {
		name, _ := os.ReadFile(s.resolveTitleFile(slot)) // Without the file, the slot is empty.
		titles[slot] = string(name)
	}
	return titles
}

func (s *Seeder) clearSlot(slot int) {
	if err := os.RemoveAll(s.resolveSlot(slot)); err != nil {
		s.options.Peer.Logger.Warn("a seeded title was not deleted", "error", err)
	}
}

func (s *Seeder) startSlot(ctx context.Context, slot int, name string, config peer.Config) (*peer.Peer, error) {
	directory := s.resolveSlot(slot)
	if err := errors.Join(os.MkdirAll(directory, 0o700), os.WriteFile(s.resolveTitleFile(slot), []byte(name), 0o600)); err != nil {
		return nil, err
	}
	return s.startPeer(ctx, name, directory, s.resolveWallet(filepath.Base(directory)), config)
}

func (s *Seeder) startPeer(ctx context.Context, name, cacheDirectory, walletPath string, config peer.Config) (_ *peer.Peer, err error) {
	if config.Title, err = manifest.Open(ctx, titleSource{s.origin, name}, name, s.options.PublisherKeys); err != nil {
		return nil, fmt.Errorf("%w: %w", errManifestLoad, err)
	}
	if config.Store, err = diskstore.Open(cacheDirectory, config.Title.ID()); err != nil {
		return nil, fmt.Errorf("open the cache: %w", err)
	}
	clientConfig := *s.options.Peer.Client
	clientConfig.Wallet = &replaceableStore{path: walletPath, logger: s.options.Peer.Logger}
	config.Client, config.Transports = &clientConfig, s.options.Peer.Transports
	return peer.New(config)
}

// ServeCachedTitles serves the most recent of the titles that Viewers have cached,
// each in a subdirectory of cacheRoot. It needs Settings.ServeEarlierTitles.
func (s *Seeder) ServeCachedTitles(ctx context.Context, cacheRoot string) {
	entries, _ := os.ReadDir(cacheRoot) // Without the directory, nothing has been watched.
	slices.SortFunc(entries, func(a, b os.DirEntry) int {
		return findLatestChange(filepath.Join(cacheRoot, a.Name())).Compare(findLatestChange(filepath.Join(cacheRoot, b.Name())))
	})
	for _, entry := range entries[max(len(entries)-cmp.Or(s.options.Settings.MaxTitles, seed.DefaultMaxTitles), 0):] {
		s.serveCache(ctx, entry.Name(), filepath.Join(cacheRoot, entry.Name()), s.resolveWallet("seed-title-"+entry.Name()), func() {})
	}
}

// TakeCache moves away the cache directory of a closed Viewer, and serves it in the
// background as an earlier title. It deletes the cache when it drops the title.
func (s *Seeder) TakeCache(name, cacheDirectory string) {
	for slot := seed.MaxTitles; slot < maxSlotCount; slot++ {
		if _, isTaken := s.takenSlots.LoadOrStore(slot, true); isTaken {
			continue
		}
		directory := s.resolveSlot(slot)
		release := func() {
			s.clearSlot(slot)
			s.takenSlots.Delete(slot)
		}
		if err := errors.Join(os.MkdirAll(s.options.CacheDirectory, 0o700), os.Rename(cacheDirectory, directory)); err != nil {
			s.options.Peer.Logger.Warn("an earlier title cannot be served", "title", name, "error", err)
			release()
			return
		}
		s.handovers.Go(func() { s.serveCache(s.ctx, name, directory, s.resolveWallet(filepath.Base(directory)), release) })
		return
	}
}

// serveCache serves a cache as an earlier title, and calls release once it no longer does.
// While the manifest cannot be loaded, and the title is not withdrawn, it keeps the cache and repeats the attempt in the background.
func (s *Seeder) serveCache(ctx context.Context, name, cacheDirectory, walletPath string, release func()) {
	attempt := func(ctx context.Context) (isFinal bool) {
		isServed, err := s.startEarlierTitle(ctx, name, cacheDirectory, walletPath, release)
		if errors.Is(err, errManifestLoad) && !seed.IsWithdrawn(err) {
			return false
		}
		if !isServed {
			release()
		}
		if err != nil && s.ctx.Err() == nil {
			s.options.Peer.Logger.Warn("an earlier title cannot be served", "title", name, "error", err)
		}
		return true
	}
	if attempt(ctx) {
		return
	}
	s.handovers.Go(func() {
		for delay := minOutageDelay; sleep.For(s.ctx, delay) == nil; delay = min(2*delay, maxOutageDelay) {
			if attempt(s.ctx) {
				return
			}
		}
		release()
	})
}

// startEarlierTitle makes one attempt to serve a cache. If isServed is true, the seed.Seeder calls release.
func (s *Seeder) startEarlierTitle(ctx context.Context, name, cacheDirectory, walletPath string, release func()) (isServed bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, manifestTimeout)
	defer cancel()
	// The Peer joins no swarm before KeepServing, which applies the current limits.
	settings := peer.Settings{UploadBitsPerSecond: s.options.Settings.UploadBitsPerSecond, CacheSize: s.options.Settings.CacheSize}
	p, err := s.startPeer(ctx, name, cacheDirectory, walletPath, peer.Config{Uplink: s.options.Peer.Uplink, Logger: s.options.Peer.Logger, Settings: settings})
	if err != nil {
		return false, err
	}
	if s.KeepServing(p, release) {
		return true, nil
	}
	return false, p.Close(ctx)
}

// findLatestChange returns the latest modification time of the entries of directory.
func findLatestChange(directory string) (latest time.Time) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && info.ModTime().After(latest) {
			latest = info.ModTime()
		}
	}
	return latest
}

// titleSource is one title of an origin whose root is the directory of titles.
type titleSource struct {
	origin manifest.Source
	name   string
}

func (s titleSource) ReadRange(ctx context.Context, path string, offset int64, buffer []byte) (int, error) {
	return s.origin.ReadRange(ctx, s.name+"/"+path, offset, buffer)
}
