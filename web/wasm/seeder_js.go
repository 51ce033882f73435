package main

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"sync"
	"syscall/js"
	"time"

	"github.com/novellastream/chunkpay/internal/viewer/jsbridge"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/peer/seed"
)

// device is what all sessions of the page share.
var device struct {
	uplink peer.Uplink

	mutex sync.Mutex
	// seeder and player are nil while the page has none.
	seeder *seed.Seeder
	player *peer.Peer
}

// overlayStore returns store with the chunks of title that the page's seeder holds.
func overlayStore(title *manifest.Title, store peer.Store) peer.Store {
	device.mutex.Lock()
	defer device.mutex.Unlock()
	if device.seeder == nil {
		return store
	}
	return device.seeder.OverlayStore(title, store)
}

func setPlayer(player *peer.Peer) {
	device.mutex.Lock()
	defer device.mutex.Unlock()
	if device.player = player; device.seeder != nil {
		device.seeder.SetPlayer(player)
	}
}

// keepServing implements CoreSession.keepServing.
func (s *session) keepServing([]js.Value) (any, error) {
	device.mutex.Lock()
	defer device.mutex.Unlock()
	if device.player == s.Peer {
		device.player = nil
	}
	released := make(chan struct{})
	if device.seeder == nil || !device.seeder.KeepServing(s.Peer, func() { close(released) }) {
		return false, nil
	}
	s.released = released
	return true, nil
}

// seedSource implements manifest.Source with the readRange of CoreSeederOptions.
type seedSource struct {
	options js.Value
	title   string
}

func (s seedSource) ReadRange(ctx context.Context, path string, offset int64, buffer []byte) (int, error) {
	data, err := awaitWithSignal(ctx, s.options, "readRange", s.title, path, offset, len(buffer))
	if err != nil {
		return 0, fmt.Errorf("fetch %s: %w", path, err)
	}
	return js.CopyBytesToGo(buffer, data), nil
}

// openSeeder implements Core.openSeeder.
func openSeeder(arguments []js.Value) (any, error) {
	options := arguments[0]
	device.mutex.Lock()
	defer device.mutex.Unlock()
	if device.seeder != nil {
		return nil, errors.New("the page already has a Seeder")
	}
	trackerClient := buildClientConfig(options.Get("swarm"), js.Undefined())
	trackerClient.Wallet = nil
	seeder, err := seed.New(seed.Config{
		Uplink: &device.uplink, Client: &trackerClient, Settings: convertSeedSettings(options.Get("settings")),
		StartPeer: func(ctx context.Context, slot int, title string, config peer.Config) (*peer.Peer, error) {
			return startSeedPeer(ctx, options, slot, title, config)
		},
		ListPremieres: func(ctx context.Context) ([]seed.Premiere, error) {
			premieres, err := awaitWithSignal(ctx, options, "listPremieres")
			if err != nil {
				return nil, err
			}
			return convertArray(premieres, convertPremiere), nil
		},
	})
	if err != nil {
		return nil, err
	}
	device.seeder = seeder
	seeder.SetPlayer(device.player)
	return exportSeeder(seeder), nil
}

func startSeedPeer(ctx context.Context, options js.Value, slot int, title string, config peer.Config) (_ *peer.Peer, err error) {
	publisherKeys := convertArray(options.Get("publisherKeys"), func(key js.Value) ed25519.PublicKey { return jsbridge.CopyByteArray(key) })
	if config.Title, err = manifest.Open(ctx, seedSource{options, title}, title, publisherKeys); err != nil {
		return nil, err
	}
	wallet, err := jsbridge.Await(ctx, options, "getWallet", slot)
	if err != nil {
		return nil, err
	}
	swarm := options.Get("swarm")
	config.Client, config.Store, config.Transports = new(buildClientConfig(swarm, wallet)), newChunkStore(), []peer.Transport{newPageTransport(swarm)}
	return peer.New(config)
}

// exportSeeder returns the CoreSeeder of seeder.
func exportSeeder(seeder *seed.Seeder) js.Value {
	getStatistics := func([]js.Value) (any, error) {
		statistics, titles := seeder.Statistics(), []any{}
		for _, title := range statistics.Titles {
			titles = append(titles, title)
		}
		return map[string]any{
			"titles": titles, "fetchedBytes": statistics.FetchedBytes, "uploadedBytes": statistics.UploadedBytes,
			"cacheBytes": statistics.CacheBytes, "earned": statistics.Earned, "downloaderCount": statistics.DownloaderCount,
			"lost": statistics.Lost, "unknown": statistics.Unknown,
		}, nil
	}
	applyToPeers := func(apply func(*peer.Peer)) method {
		return func([]js.Value) (any, error) {
			for _, p := range seeder.ListPeers() {
				apply(p)
			}
			return nil, nil
		}
	}
	// The methods are never released, since getStatistics also works after close.
	object, _ := exportMethods(map[string]method{
		"getStatistics": getStatistics, "suspend": applyToPeers((*peer.Peer).Suspend), "resume": applyToPeers((*peer.Peer).Resume),
		"handleNetworkChange": applyToPeers((*peer.Peer).HandleNetworkChange),
		"redeem": applyToPeers(func(p *peer.Peer) {
			ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
			defer cancel()
			_, _ = redeemTokens(ctx, p.Client(), nil) // Tokens that are not redeemed stay in the wallet.
		}),
		"setSettings": func(arguments []js.Value) (any, error) {
			return nil, seeder.UpdateSettings(convertSeedSettings(arguments[0]))
		},
		"close": func([]js.Value) (any, error) {
			device.mutex.Lock()
			device.seeder = nil
			device.mutex.Unlock()
			_ = seeder.Close(context.Background()) // As above. Each title has its own timeout.
			return nil, nil
		},
	})
	return object
}

func convertSeedSettings(settings js.Value) seed.Settings {
	return seed.Settings{
		Seed: settings.Get("seed").Bool(), ServeEarlierTitles: settings.Get("serveEarlierTitles").Bool(),
		UploadBitsPerSecond: int64(settings.Get("uploadBitsPerSecond").Float()), CacheSize: int64(settings.Get("cacheBytes").Float()),
		MonthlyUploadLimit: int64(settings.Get("monthlyUploadBytes").Float()),
	}
}

func convertPremiere(premiere js.Value) seed.Premiere {
	return seed.Premiere{
		Title: premiere.Get("title").String(), ReleaseAt: time.UnixMilli(int64(premiere.Get("releaseAtMs").Float())),
		Track: uint16(premiere.Get("track").Float()), ChunkCount: uint32(premiere.Get("chunkCount").Float()), Share: premiere.Get("share").Float(),
	}
}
