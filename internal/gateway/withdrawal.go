package gateway

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/gateway/acceptors"
	"github.com/novellastream/chunkpay/internal/gateway/hub"
	"github.com/novellastream/chunkpay/internal/gateway/readiness"
	"github.com/novellastream/chunkpay/internal/rpc/pacing"
	"github.com/novellastream/chunkpay/internal/rpc/registry"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

// checkReadiness requires a shard leader only if another host reaches it. During an outage
// of the whole ledger, a load balancer must not take every gateway out of service.
func (s *Server) checkReadiness() (string, error) {
	shards := fmt.Sprintf("%d of %d shards", s.router.CountServedShards(), s.shardCount)
	switch withdrawal := s.withdrawal.Load(); {
	case s.draining.Load():
		return "", errors.New("the gateway is draining")
	case withdrawal != nil && withdrawal.Cause == readiness.CauseLedger:
		return "", fmt.Errorf("the gateway reaches %s, and %s reaches more, or equally many different ones", shards, withdrawal.AlternateHost)
	case s.router.Metadata() == nil:
		return "", errors.New(hub.NewNoMetadataError().Message)
	case s.logins.checkTime() != nil:
		return "", errors.New(s.logins.checkTime().Message)
	case withdrawal != nil:
		return "", cmp.Or(s.logins.CheckLoaded(), fmt.Errorf("the login keys cannot be fetched, and %s has newer ones", withdrawal.AlternateHost))
	}
	return "ok: " + shards + " have a leader", s.logins.CheckLoaded()
}

func (s *Server) isReady() bool {
	_, err := s.checkReadiness()
	return err == nil
}

func (s *Server) readOwnState() readiness.OwnState {
	keys, servedShards, hasKeys := s.logins.DescribeKeys(), s.router.ListServedShards(), s.logins.CheckLoaded() == nil
	_, occupancy := s.connections.ReadHostConnections()
	isCongested := s.hub.IsCongested() || s.connections.IsThrottling()
	return readiness.OwnState{
		State: readiness.State{
			IsReady:          hasKeys && !s.draining.Load() && s.withdrawal.Load() == nil && s.logins.checkTime() == nil,
			ServedShardCount: len(servedShards), ServedShardsDigest: readiness.DigestShards(servedShards),
			Occupancy: occupancy, IsCongested: isCongested,
			KeysDigest: keys.Digest, KeysAge: time.Since(keys.FetchedAt),
		},
		LacksShards: len(servedShards) < int(s.shardCount), LacksKeys: !hasKeys, HasKeyFetchFailed: keys.HasFetchFailed,
	}
}

// formatHostID returns the same text in all processes that share listener.
func formatHostID(listener net.Listener) string {
	name, _ := os.Hostname()             // The addresses also tell hosts apart.
	addresses, _ := net.InterfaceAddrs() // So does the name.
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, name, addresses, listener.Addr())))
}

func (s *Server) serveHostState(writer http.ResponseWriter, request *http.Request) *protocol.Error {
	return s.exchange.ServeState(writer, request, s.readOwnState().State)
}

// listOtherAddresses returns the addresses at which another host may answer.
func (s *Server) listOtherAddresses() []string {
	addresses := s.control.cluster.ListPublicAddresses()
	if metadata := s.router.Metadata(); metadata != nil {
		addresses = slices.Clone(metadata.Directory.Gateways)
	}
	for _, peer := range s.hostState.Read().Notice.Peers {
		addresses = append(addresses, peer.Address)
	}
	return addresses
}

func (s *Server) fetchHostState(ctx context.Context, address string) (readiness.State, error) {
	isPeer := slices.ContainsFunc(s.hostState.Read().Notice.Peers, func(peer registry.Peer) bool { return peer.Address == address })
	return s.exchange.FetchState(ctx, address, isPeer)
}

// followReadiness withdraws the gateway while another host serves better, until ctx ends.
//
// A withdrawn host refuses TCP connections. Unlike an HTTP status, that also sends a browser
// to the next address of a DNS name, and a proxy without health checks to its next server.
func (s *Server) followReadiness(ctx context.Context) {
	evaluator := readiness.Evaluator{ReadOwnState: s.readOwnState, ListAddresses: s.listOtherAddresses, FetchState: s.fetchHostState}
	const drainRoundCount = int(hub.MaxDrainTime / acceptors.ReviewInterval)
	// A predecessor of this process may have ended while the host was withdrawn.
	s.setListening(true)
	for remainingRounds := drainRoundCount; pacing.WaitForAlignedTime(ctx, acceptors.ReviewInterval); {
		withdrawal := evaluator.Review(ctx)
		s.router.SetWithdrawn(withdrawal.Cause != readiness.NoCause)
		if withdrawal.Cause == readiness.NoCause {
			if remainingRounds = drainRoundCount; s.withdrawal.Load() != nil && ctx.Err() == nil && s.setListening(true) {
				s.withdrawal.Store(nil)
				s.logger.Info("the gateway accepts viewers again")
			}
			continue
		}
		if previous := s.withdrawal.Swap(new(withdrawal)); previous == nil || previous.Cause != withdrawal.Cause {
			s.logger.Warn("the gateway leaves its viewers to other hosts", "lacks", withdrawal.Cause, "alternate_host", withdrawal.AlternateHost)
		}
		if s.member != nil {
			s.connections.ReviewElection()
		}
		// The other processes have the same old keys, and each would fail logins before it noticed.
		hasOldKeys := withdrawal.Cause == readiness.CauseLoginKeys && s.logins.CheckLoaded() == nil
		s.setListening(!hasOldKeys && s.member != nil && s.member.GetHostLoad().FreeConnectionCount > 0)
		if withdrawal.ShedsViewers {
			s.hub.Update(func() { s.hub.ShedViewers(remainingRounds) })
			remainingRounds = max(remainingRounds-1, 1)
		}
	}
}

// setListening reports whether the host's socket now has the given state, or cannot change it on this system.
func (s *Server) setListening(isListening bool) bool {
	err := s.socketSwitch.SetListening(isListening)
	if err != nil {
		s.logger.Error("cannot start or stop listening", "listening", isListening, "error", err)
	}
	return err == nil
}

// followHostState stores the list of brokers, applies rollout orders, and moves viewers to new hosts, until ctx ends.
func (s *Server) followHostState(ctx context.Context, isInPool bool) {
	rebalancer := readiness.Rebalancer{FetchState: s.fetchHostState}
	var storedBrokers []wire.BrokerAddress
	hasStoreFailed := false
	for pacing.WaitForAlignedTime(ctx, readiness.RebalanceInterval) {
		// A process stores each list once, so one that is behind does not keep replacing a later list.
		if metadata := s.router.Metadata(); metadata != nil && !slices.Equal(metadata.Brokers, storedBrokers) {
			if err := s.hostState.StoreBrokers(metadata.Brokers); err == nil {
				storedBrokers = metadata.Brokers
			} else if !hasStoreFailed {
				hasStoreFailed = true
				s.logger.Error("cannot store the list of brokers, so the host registers only with those of its configuration", "error", err)
			}
		}
		state := s.hostState.Read()
		var audience readiness.Audience
		s.hub.Update(func() {
			s.hub.ApplyHostState(state)
			audience.ViewerCount = s.hub.CountViewers()
		})
		if !isInPool {
			continue
		}
		audience.HostViewerCount, audience.HostOccupancy = s.connections.ReadHostConnections()
		// In congestion, a viewer that has left might not get back in.
		if count := rebalancer.CountMoves(ctx, state.Notice.Peers, audience, int(s.shardCount)); count > 0 && !s.connections.IsThrottling() {
			s.hub.Update(func() { s.hub.DisconnectIdleViewers(count) })
		}
	}
}

func (s *Server) addReadinessGauges() {
	for _, cause := range []readiness.Cause{readiness.CauseLedger, readiness.CauseLoginKeys} {
		s.metrics.AddGauge("lacks_"+string(cause), "1 while the gateway turns viewers away for this cause.", func() int {
			if withdrawal := s.withdrawal.Load(); withdrawal != nil && withdrawal.Cause == cause || cause == readiness.CauseLoginKeys && s.logins.CheckLoaded() != nil {
				return 1
			}
			return 0
		})
	}
}
