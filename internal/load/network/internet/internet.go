// Package internet is the model of the Internet on which the sim driver runs a workload
// that has a network. It draws each viewer's Profile, decides which pairs connect, and runs
// the simulation of package packet in real time behind a peer.Transport.
//
// A pair's bytes pass in memory, when the simulation says that they have arrived. All hosts
// of an Internet are therefore in one process.
package internet

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/load/network/packet"
	"github.com/novellastream/chunkpay/internal/load/workload"
)

// Internet connects its hosts to each other and to the origin. It is safe for concurrent use.
type Internet struct {
	settings  *workload.Network
	seed      int64
	recordLag func(time.Duration)
	shards    []*shard

	// attempts maps the ID of each pending offer to its *attempt.
	attempts      sync.Map
	lastAttemptID atomic.Uint64
}

// viewersPerShard keeps a shard busy for about a third of the time.
const viewersPerShard = 150

// New returns the Internet of source, which must have a network. Nothing moves until Run is
// called. recordLag receives samples of how much later than simulated a message was read, which
// is the error that a shortage of CPU adds to the model.
func New(source *workload.Workload, recordLag func(time.Duration)) *Internet {
	i := &Internet{settings: source.Network, seed: source.Seed, recordLag: recordLag}
	viewerCount, startedAt := source.CountViewers(), time.Now()
	for index := range min(1+(viewerCount-1)/viewersPerShard, runtime.GOMAXPROCS(0)) {
		network := packet.NewNetwork(uint64(source.Seed)<<16 + uint64(index))
		i.shards = append(i.shards, &shard{startedAt: startedAt, network: network})
	}
	return i
}

// Run advances the simulation with the clock, until ctx ends.
func (i *Internet) Run(ctx context.Context) {
	var shards sync.WaitGroup
	for _, s := range i.shards {
		shards.Go(func() { s.run(ctx) })
	}
	shards.Wait()
}

// TakePairBytes returns the bytes that downloaders have received from uploaders since the
// last call, and the part of them that stayed within one ISP.
func (i *Internet) TakePairBytes() (total, sameISP int64) {
	for _, s := range i.shards {
		total += s.pairBytes.Swap(0)
		sameISP += s.sameISPBytes.Swap(0)
	}
	return total, sameISP
}

// Host is one viewer's device. All its connections share its uplink and its downlink.
type Host struct {
	Profile  Profile
	internet *Internet
	links    packet.Host
	// shard simulates the host's connections to the origin and to its uploaders.
	shard *shard

	mutex           sync.Mutex
	idleOriginConns []*originConn
}

// NewHost returns a host, which needs no release.
func (i *Internet) NewHost(profile Profile) *Host {
	link := packet.Link{
		QueueLength: i.settings.Queue.Duration(), Delay: profile.RoundTrip.Duration() / 2,
		Jitter: profile.Jitter.Duration(), LossFraction: profile.LossFraction,
	}
	h := &Host{Profile: profile, internet: i, links: packet.Host{Uplink: link, Downlink: link}}
	h.shard = i.shards[int(profile.ViewerIndex)%len(i.shards)]
	h.links.Uplink.BitsPerSecond, h.links.Downlink.BitsPerSecond = profile.UploadMbps*1e6, profile.DownloadMbps*1e6
	return h
}

// MeasureUplinkQueue returns the time for which a packet would now wait for the host's uplink.
func (h *Host) MeasureUplinkQueue() time.Duration {
	return h.links.MeasureUplinkQueue(h.shard.readClock())
}
