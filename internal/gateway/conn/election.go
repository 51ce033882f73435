package conn

import (
	"context"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/gateway/acceptors"
	"github.com/novellastream/chunkpay/internal/rpc/pacing"
)

// minLoadedHostConnections is the audience of a host whose requests exceed a light load.
const minLoadedHostConnections = 2000

// runElection takes part in the election of the host's acceptors until ctx ends.
func (s *Server) runElection(ctx context.Context) {
	for delay := time.Duration(0); sleep.For(ctx, delay) == nil; delay = pacing.FindAlignedDelay(time.Now(), acceptors.ReviewInterval) {
		s.ReviewElection()
		// A process with few viewers would otherwise cause rounds between the windows.
		if s.member.GetHostLoad().ConnectionCount >= minLoadedHostConnections {
			s.router.AssumeLoad()
		}
	}
}

// ReviewElection publishes the load of this process, and starts or stops its accepting. The listener must be an *acceptors.Member.
func (s *Server) ReviewElection() {
	load := acceptors.Load{
		ConnectionCount: int(s.listener.openCount.Load()), PendingLoginCount: s.listener.sources.countConnections(),
		Limits: s.listener.admission.getLimits().Limits,
	}
	if s.isReady() {
		load.ConnectionLimit = int(s.listener.limit)
	}
	if err := s.member.Review(load); err != nil {
		s.logger.Warn("cannot start or stop accepting connections", "error", err)
	}
}

// ReadOccupancy returns the share of the host's connections that is in use. The share of one process
// is not representative, because a host's processes fill up one at a time.
func (s *Server) readOccupancy() float64 {
	_, hostOccupancy := s.ReadHostConnections()
	// A process that is not ready offers no free connection, but is not full.
	return min(hostOccupancy, s.listener.readOccupancy())
}

// countAudience implements hub.Options.CountAudience. The listener must be an *acceptors.Member.
func (s *Server) countAudience() int {
	host := s.member.GetHostLoad()
	return host.ConnectionCount / host.AcceptorCount
}

// expectsJoiners reports whether a login may arrive within the next window.
func (s *Server) expectsJoiners() bool {
	return s.member == nil || s.member.IsAccepting() || s.listener.sources.hasConnections()
}

// GetProcessIndex returns 0 on a host with one process.
func (s *Server) GetProcessIndex() int {
	if s.member == nil {
		return 0
	}
	return s.member.GetIndex()
}

// ReadHostConnections returns the connections with a login of all processes of the host, and their share of the limit.
func (s *Server) ReadHostConnections() (count int, occupancy float64) {
	if s.member == nil {
		return s.listener.countLogins(), s.listener.readOccupancy()
	}
	host := s.member.GetHostLoad()
	return host.ConnectionCount, float64(host.ConnectionCount) / float64(max(host.ConnectionCount+host.FreeConnectionCount, 1))
}
