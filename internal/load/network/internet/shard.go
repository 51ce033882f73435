package internet

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/load/network/packet"
)

// shard simulates some of the flows in real time. One goroutine cannot simulate those of thousands
// of viewers, so each shard has the downloads of its own hosts, and shards share only the links.
type shard struct {
	// startedAt is time 0 of all shards.
	startedAt time.Time
	// Only run uses network, and the flows in it.
	network *packet.Network

	mutex sync.Mutex
	// commands are in order of their time.
	commands []command

	pairBytes, sameISPBytes atomic.Int64
}

// command writes a message of size bytes to flow, or aborts flow if size is abortSize.
type command struct {
	at   time.Duration
	flow *packet.Flow
	size int
	// datagramTag is positive if the message is a datagram.
	datagramTag int64
}

const abortSize = -1

// run advances the simulation with the clock, until ctx ends.
func (s *shard) run(ctx context.Context) {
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
		s.mutex.Lock()
		commands, s.commands = s.commands, commands[:0]
		now := s.readClock()
		s.mutex.Unlock()
		// A command takes effect at its own time, so a late tick delays only the deliveries.
		for _, next := range commands {
			s.network.Advance(next.at)
			switch {
			case next.size == abortSize:
				next.flow.Abort()
			case next.datagramTag > 0:
				next.flow.SendDatagram(next.size, next.datagramTag)
			default:
				next.flow.Write(next.size)
			}
		}
		s.network.Advance(now)
	}
}

func (s *shard) readClock() time.Duration { return time.Since(s.startedAt) }

func (s *shard) submitCommand(flow *packet.Flow, size int) { s.submitDatagram(flow, size, 0) }

func (s *shard) submitDatagram(flow *packet.Flow, size int, tag int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.commands = append(s.commands, command{s.readClock(), flow, size, tag})
}
