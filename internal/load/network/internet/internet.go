// Package internet is the model of the Internet on which the sim driver runs a workload
// that has a network. It draws each viewer's Profile, decides which pairs connect, and runs
// the simulation of package packet in real time behind a peer.Transport.
//
// A pair's bytes pass in memory, when the simulation says that they have arrived. All hosts
// of an Internet are therefore in one process.
package internet

import (
	"context"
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
	startedAt time.Time

	// Only Run uses network, and the flows and links in it.
	network *packet.Network

	commandMutex sync.Mutex
	// commands are in order of their time.
	commands []command

	// attempts maps the ID of each pending offer to its *attempt.
	attempts      sync.Map
	lastAttemptID atomic.Uint64

	pairBytes, sameISPBytes atomic.Int64
}

// command writes a message of size bytes to flow, or aborts flow if size is abortSize.
type command struct {
	at   time.Duration
	flow *packet.Flow
	size int
}

const abortSize = -1

// New returns the Internet of source, which must have a network. Nothing moves until Run is
// called. recordLag receives samples of how much later than simulated a message was read, which
// is the error that a shortage of CPU adds to the model.
func New(source *workload.Workload, recordLag func(time.Duration)) *Internet {
	return &Internet{
		settings: source.Network, seed: source.Seed, recordLag: recordLag, startedAt: time.Now(),
		network: packet.NewNetwork(uint64(source.Seed)),
	}
}

// Run advances the simulation with the clock, until ctx ends.
func (i *Internet) Run(ctx context.Context) {
	ticker := time.NewTicker(packet.Resolution)
	defer ticker.Stop()
	var commands []command
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		clear(commands)
		i.commandMutex.Lock()
		commands, i.commands = i.commands, commands[:0]
		now := i.readClock()
		i.commandMutex.Unlock()
		// A command takes effect at its own time, so a late tick delays only the deliveries.
		for _, next := range commands {
			i.network.Advance(next.at)
			if next.size == abortSize {
				next.flow.Abort()
			} else {
				next.flow.Write(next.size)
			}
		}
		i.network.Advance(now)
	}
}

func (i *Internet) readClock() time.Duration { return time.Since(i.startedAt) }

func (i *Internet) submitCommand(flow *packet.Flow, size int) {
	i.commandMutex.Lock()
	defer i.commandMutex.Unlock()
	i.commands = append(i.commands, command{i.readClock(), flow, size})
}

// TakePairBytes returns the bytes that downloaders have received from uploaders since the
// last call, and the part of them that stayed within one ISP.
func (i *Internet) TakePairBytes() (total, sameISP int64) {
	return i.pairBytes.Swap(0), i.sameISPBytes.Swap(0)
}

// Host is one viewer's device. All its connections share its uplink and its downlink.
type Host struct {
	Profile  Profile
	internet *Internet
	links    packet.Host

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
	h.links.Uplink.BitsPerSecond, h.links.Downlink.BitsPerSecond = profile.UploadMbps*1e6, profile.DownloadMbps*1e6
	return h
}
