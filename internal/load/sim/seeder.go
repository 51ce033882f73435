package sim

import (
	"context"
	"fmt"
	"sync"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/load/harness"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/network/internet"
	"github.com/novellastream/chunkpay/internal/load/workload"
	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/peer/seed"
)

// pageUploadLimit is the default cap of the npm package, in bit/s. It tells a peer nothing about its uplink.
const pageUploadLimit = 100_000_000

// device is what the peers of one viewer share.
type device struct {
	profile internet.Profile
	link    link
	uplink  peer.Uplink
	// uploadLimit is the cap that the viewer's settings put on uplink, in bit/s.
	uploadLimit int64
	// seeder is nil unless the viewer is an honest uploader.
	seeder *seed.Seeder

	mutex sync.Mutex
	// seedPeers holds every Peer that the seeder has started, and wallets those of its slots.
	seedPeers []*peer.Peer
	wallets   map[int]*client.MemoryStore
}

// PrepareViewer implements harness.Preparer.
func (d *driver) PrepareViewer(session *harness.Session) error {
	prepared, err := d.startDevice(session)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.preparedDevices[session.Index] = prepared
	return err
}

// takeDevice returns the device that PrepareViewer started, or a new one.
func (d *driver) takeDevice(session *harness.Session) (*device, error) {
	d.mutex.Lock()
	prepared := d.preparedDevices[session.Index]
	delete(d.preparedDevices, session.Index)
	d.mutex.Unlock()
	if prepared != nil {
		return prepared, nil
	}
	return d.startDevice(session)
}

func (d *driver) startDevice(session *harness.Session) (*device, error) {
	profile := internet.DrawProfile(d.environment.Workload, session.Index, session.Upload.UploadMbps)
	started := &device{profile: profile, link: d.newLink(profile), wallets: map[int]*client.MemoryStore{}}
	started.uploadLimit, started.uplink.FixedRate = d.chooseUploadLimit(profile)
	if session.Behavior != workload.Honest || session.Upload.UploadMbps == 0 {
		return started, nil
	}
	var err error
	started.seeder, err = seed.New(seed.Config{
		Uplink: &started.uplink, Logger: d.environment.Logger, ListPremieres: d.buildPremiereList(uint16(profile.Rendition)),
		Settings: seed.Settings{
			Seed: !d.options.NoSeeding, ServeEarlierTitles: true,
			UploadBitsPerSecond: started.uploadLimit, CacheSize: getCacheSize(session),
		},
		StartPeer: func(ctx context.Context, slot int, swarm string, config peer.Config) (*peer.Peer, error) {
			select {
			case <-d.begun:
				return d.startSeedPeer(started, session, slot, swarm, config)
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		},
	})
	return started, err
}

func getCacheSize(session *harness.Session) int64 {
	return max(int64(session.Upload.CacheMiB*(1<<20)), 1)
}

// chooseUploadLimit returns a device's cap in bit/s, and whether it sends at that rate without the rate controller.
func (d *driver) chooseUploadLimit(profile internet.Profile) (limit int64, isFixed bool) {
	switch {
	case d.internet == nil || profile.UploadMbps == 0:
		// A class's rate is what its link has to spare, and an idealLink has no queue to measure.
		return int64(profile.UploadMbps * 1e6), true
	case d.options.FixedRateFraction > 0:
		return max(int64(d.options.FixedRateFraction*profile.UploadMbps*1e6), 1), true
	default:
		return pageUploadLimit, false
	}
}

func (d *driver) startSeedPeer(owner *device, session *harness.Session, slot int, swarm string, config peer.Config) (*peer.Peer, error) {
	index, found := d.catalog.ParseName(swarm)
	if !found {
		var err error
		if index, err = harness.ParseSwarmTitle(swarm); err != nil {
			return nil, err
		}
	}
	title, _, err := d.openTitle(index, owner.link, measure.SeedBytes)
	if err != nil {
		return nil, err
	}
	owner.mutex.Lock()
	defer owner.mutex.Unlock()
	if owner.wallets[slot] == nil {
		owner.wallets[slot] = new(client.MemoryStore)
	}
	clientConfig := session.Client
	clientConfig.Wallet = owner.wallets[slot]
	config.Title, config.Client, config.Store = title, &clientConfig, &regeneratingStore{catalog: d.catalog, title: index}
	config.Transports = []peer.Transport{owner.link}
	config.Policy, config.Observer = d.options.Policy, d.buildObserver(session)
	started, err := peer.New(config)
	if err != nil {
		return nil, fmt.Errorf("viewer %d: %w", session.Index, err)
	}
	owner.seedPeers = append(owner.seedPeers, started)
	return started, nil
}

// buildPremiereList returns a seed.Config.ListPremieres. It places the opening of each title that a join event names and the
// catalog lacks, in the rendition track, or returns nil without Options.PlacedTime.
func (d *driver) buildPremiereList(track uint16) func(context.Context) ([]seed.Premiere, error) {
	if d.options.PlacedTime == 0 {
		return nil
	}
	return func(ctx context.Context) (premieres []seed.Premiere, err error) {
		select {
		case <-d.begun:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		for _, event := range d.environment.Workload.Events {
			if event.Type == workload.Join && event.Title != nil && *event.Title >= d.environment.Workload.Catalog.TitleCount {
				premieres = append(premieres, seed.Premiere{
					Title: d.formatSwarm(int32(*event.Title)), ReleaseAt: d.begunAt.Add(event.At.Duration()),
					Track: track, ChunkCount: d.catalog.GetTrack(track).FindChunk(d.options.PlacedTime), Share: 1,
				})
			}
		}
		return premieres, nil
	}
}

// recordSeeding records the figures of a device whose seeder has stopped.
func (d *driver) recordSeeding(stopped *device, session *harness.Session) {
	stopped.mutex.Lock()
	defer stopped.mutex.Unlock()
	for _, seedPeer := range stopped.seedPeers {
		d.environment.Recorder.AddCount(measure.HonestBytesServed, countBilledBytes(seedPeer.Statistics()))
		d.environment.Recorder.AddCount(measure.SeedBytesServed, seedPeer.Statistics().UploadedBytes)
		d.environment.Recorder.AddCount(measure.SeededRanges, 1)
		session.AddPendingRedemptions(seedPeer.Client().Stats().PendingRedemptions)
	}
}

// countSeedConnections returns the number of the seeder's own gateway connections.
func (v *device) countSeedConnections() (count int64) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, seedPeer := range v.seedPeers {
		if seedPeer.Client().Connected() {
			count++
		}
	}
	return count
}
