package peer

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/media/origin/synthetic"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
	"github.com/novellastream/chunkpay/test/fakeservice"
)

var (
	browserNAT   = protocol.Reachability{NAT: protocol.NATEndpointIndependent, HasIPv4: true}
	symmetricNAT = protocol.Reachability{NAT: protocol.NATSymmetric, HasIPv4: true}
)

// natTransport reports a reachability. If isFiltered is set, its offers are answered and never connect.
type natTransport struct {
	pipeTransport
	reachability protocol.Reachability
	isFiltered   bool
}

func (t natTransport) Reachability() protocol.Reachability { return t.reachability }

func (t natTransport) Offer(ctx context.Context) ([]byte, func([]byte) (Conn, error), error) {
	offer, connect, err := t.pipeTransport.Offer(ctx)
	if t.isFiltered {
		connect = func([]byte) (Conn, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
	}
	return offer, connect, err
}

func (s *swarm) buildNATConfig(reachability protocol.Reachability, isFiltered bool) Config {
	return Config{Policy: singleSource, Transports: []Transport{natTransport{pipeTransport{swarm: s}, reachability, isFiltered}}}
}

func (s *swarm) setNetwork(name string, network uint32, policy protocol.NetworkPolicy) {
	s.Update(func() {
		if s.Localities == nil {
			s.Localities = map[payword.AccountID]protocol.Locality{}
		}
		s.Localities[fakeservice.DeriveAccount(name)] = protocol.Locality{Policy: policy, Labels: protocol.LocalityLabels{Network: network}}
	})
}

// startSlotUploader starts an uploader with slotCount slots, which is at least minSinkSlots.
func (s *swarm) startSlotUploader(slotCount int64, config Config) *viewer {
	config.Uplink = &Uplink{FixedRate: true}
	uploader := s.startUploader("uploader", heldCount, config)
	uploader.setUploadCap((slotCount-minSinkSlots)*sinkSlotBitsPerSecond + sinkSlotBitsPerSecond - 1)
	return uploader
}

// startDownloaders starts count viewers, whose names are prefix and an index, that keep playing slowly.
func (s *swarm) startDownloaders(prefix string, count int, config Config) (downloaders []*viewer) {
	for index := range count {
		downloader := s.startViewer(fmt.Sprint(prefix, index), config)
		downloader.playChunks(0, 1)
		downloader.startSlowPlayback(1)
		downloaders = append(downloaders, downloader)
	}
	return downloaders
}

// countSinks returns the number of sinks that hold a slot, by preference.
func (v *viewer) countSinks() (counts [localPreference + 1]int) {
	synctest.Wait()
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, s := range v.uploader.sinks {
		if s.state != pairDraining {
			counts[s.preference]++
		}
	}
	return counts
}

func TestOffersThatDoNotConnectTakeNoSlot(t *testing.T) {
	// The larger count exceeds the limit on connecting offers.
	for _, unreachableCount := range []int{3, 3*connectingSinksPerSlot + 2} {
		t.Run(fmt.Sprint(unreachableCount), func(t *testing.T) {
			runSwarm(t, func(t *testing.T, s *swarm) {
				uploader := s.startSlotUploader(3, Config{})
				s.startDownloaders("unreachable", unreachableCount, s.buildNATConfig(protocol.Reachability{}, true))
				time.Sleep(minConnectingTime + time.Second)
				uploader.mutex.Lock()
				testutil.RequireEqual(t, "connecting offers", len(uploader.uploader.standbySinks), min(unreachableCount, 3*connectingSinksPerSlot))
				uploader.mutex.Unlock()

				startedAt := time.Now()
				s.startViewer("reachable", Config{}).waitForPeerChunks(0, 1)
				if elapsed := time.Since(startedAt); elapsed > 3*time.Second {
					t.Errorf("the first chunk came after %v, expected at most 3 s", elapsed)
				}
			})
		})
	}
}

func TestLocalDownloaderReplacesAnotherAtAFullUploader(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		s.setNetwork("uploader", 1, protocol.PolicyPrefer)
		s.setNetwork("local0", 1, protocol.PolicyPrefer)
		uploader := s.startSlotUploader(4, Config{})
		s.startDownloaders("remote", 4, Config{Policy: singleSource})
		time.Sleep(20 * time.Second)
		testutil.RequireEqual(t, "sinks before", uploader.countSinks(), [...]int{noPreference: 4, localPreference: 0})
		uploader.Client().FlushAnnounce()
		time.Sleep(time.Second)

		local := s.startDownloaders("local", 1, Config{Policy: singleSource})[0]
		time.Sleep(10 * time.Second)
		testutil.RequireEqual(t, "sinks after", uploader.countSinks(), [...]int{noPreference: 3, localPreference: 1})
		if local.countPeerChunks() < protocol.ProofChunkCount {
			t.Errorf("the local downloader has %d chunks from peers, expected at least %d", local.countPeerChunks(), protocol.ProofChunkCount)
		}
	})
}

// buildFullUploader returns an uploader whose slotCount slots are held by sinks without a preference, and
// a function that gives a further sink a slot, or returns nil.
func buildFullUploader(s *swarm, slotCount int64) (*uploader, func(neighbour) *sink) {
	v := s.startSlotUploader(slotCount, Config{})
	v.mutex.Lock()
	s.t.Cleanup(func() {
		v.uploader.sinks, v.uploader.standbySinks = nil, nil
		v.mutex.Unlock()
	})
	addSink := func(remote neighbour) *sink {
		added := &sink{pair: v.newPair(payword.AccountID{}, 0, time.Now())}
		added.state, added.neighbour = pairActive, remote
		v.uploader.standbySinks = append(v.uploader.standbySinks, added)
		if !added.takeSlotLocked() {
			return nil
		}
		return added
	}
	for range slotCount {
		addSink(neighbour{})
	}
	return v.uploader, addSink
}

func TestClaimedNATTakesAtMostHalfOfTheSlotsAndOnlyByPaying(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		u, addSink := buildFullUploader(s, 6)
		testutil.RequireEqual(t, "an ordinary downloader is refused", addSink(neighbour{reachability: browserNAT}) == nil, true)
		admittedCount := 0
		for claimant := addSink(neighbour{reachability: symmetricNAT}); claimant != nil; claimant = addSink(neighbour{reachability: symmetricNAT}) {
			admittedCount++
			replaced := u.preemptions[claimant]
			u.updatePreemptionsLocked(time.Now())
			testutil.RequireEqual(t, "state of the replaced sink before a payment", replaced.state, pairActive)
			claimant.tradedCount++
			u.updatePreemptionsLocked(time.Now())
			testutil.RequireEqual(t, "state of the replaced sink after it", replaced.state, pairDraining)
			u.sinks = slices.DeleteFunc(u.sinks, func(other *sink) bool { return other == replaced })
		}
		testutil.RequireEqual(t, "slots taken by the claim", admittedCount, 3)

		local := neighbour{proximity: protocol.ProximityNetwork}
		for range maxPreemptions {
			testutil.RequireEqual(t, "a local downloader is admitted", addSink(local) != nil, true)
		}
		testutil.RequireEqual(t, "one more is refused while those have not paid", addSink(local) == nil, true)
	})
}

func TestPeerLearnsItsFilterFromSymmetricViewers(t *testing.T) {
	for isFiltered, expected := range map[bool]protocol.NATKind{false: protocol.NATOpen, true: protocol.NATPortRestricted} {
		t.Run(expected.String(), func(t *testing.T) {
			runSwarm(t, func(t *testing.T, s *swarm) {
				uploader := s.startUploader("uploader", heldCount, s.buildNATConfig(browserNAT, false))
				// A failure with any other viewer says nothing of the filter.
				s.startDownloaders("browser", minFilteredCount, s.buildNATConfig(browserNAT, true))
				time.Sleep(15 * time.Second)
				testutil.RequireEqual(t, "reachability before", uploader.Reachability(), browserNAT)
				downloaders := s.startDownloaders("symmetric", minFilteredCount, s.buildNATConfig(symmetricNAT, isFiltered))
				time.Sleep(15 * time.Second)
				testutil.RequireEqual(t, "kind after", uploader.Reachability().NAT, expected)
				for _, downloader := range downloaders {
					downloader.closePeer()
				}
				time.Sleep(filterEvidenceLifetime)
				testutil.RequireEqual(t, "reachability after the evidence has expired", uploader.Reachability(), browserNAT)
			})
		})
	}
}

func TestPeersApplyPoliciesThatTheTrackerDoesNot(t *testing.T) {
	for name, testCase := range map[string]struct {
		uploader, downloader protocol.NetworkPolicy
		downloaderNetwork    uint32
		isExpected           bool
	}{
		"one confined network": {protocol.PolicyRequire, protocol.PolicyRequire, 1, true},
		"confined uploader":    {protocol.PolicyRequire, protocol.PolicyPrefer, 2, false},
		"confined downloader":  {protocol.PolicyPrefer, protocol.PolicyRequire, 2, false},
		"download only":        {protocol.PolicyDownloadOnly, protocol.PolicyPrefer, 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			runSwarm(t, func(t *testing.T, s *swarm) {
				s.Tracker = nil
				s.setNetwork("uploader", 1, testCase.uploader)
				s.setNetwork("downloader0", testCase.downloaderNetwork, testCase.downloader)
				uploader := s.startUploader("uploader", heldCount, Config{})
				time.Sleep(time.Second)
				s.Update(func() {
					s.Candidates = []protocol.Candidate{
						{Peer: 1, Handle: uploader.Client().Handle(), SpareKbps: 9000, Transports: uint8(TransportTLS), HoldsNext: true},
					}
				})
				downloader := s.startDownloaders("downloader", 1, Config{})[0]
				time.Sleep(10 * time.Second)
				testutil.RequireEqual(t, "an offer was sent", downloader.Statistics().OfferCount > 0, true)
				testutil.RequireEqual(t, "chunks came from the uploader", downloader.countPeerChunks() > 0, testCase.isExpected)
			})
		})
	}
}

func TestNeighbourIntroducesOnlyUploadersThatCanConnect(t *testing.T) {
	for buyerNAT, expectedOfferCount := range map[protocol.NATKind]int64{protocol.NATOpen: 2, protocol.NATPortRestricted: 1} {
		t.Run(buyerNAT.String(), func(t *testing.T) {
			runSwarm(t, func(t *testing.T, s *swarm) {
				seller := s.startUploader("seller", heldCount, s.buildNATConfig(protocol.Reachability{NAT: protocol.NATOpen, HasIPv4: true}, false))
				config := s.buildNATConfig(symmetricNAT, false)
				config.Settings.ReadAhead = 6 * time.Second
				downloader := s.startViewer("downloader", config)
				downloader.waitForPeerChunks(0, 1)
				s.startBuyer(seller, s.buildNATConfig(protocol.Reachability{NAT: buyerNAT, HasIPv4: true}, false))
				deadline := time.Now().Add(30 * time.Second)
				downloader.waitUntil(0, "the buyer had time to be introduced", func(Statistics) bool { return time.Now().After(deadline) })
				testutil.RequireEqual(t, "offer count", downloader.Statistics().OfferCount, expectedOfferCount)
			})
		})
	}
}

func TestSeederLearnsThatItsNetworkForbidsUploads(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		for policy, isAllowed := range map[protocol.NetworkPolicy]bool{protocol.PolicyRequire: true, protocol.PolicyDownloadOnly: false} {
			s.setNetwork(policy.String(), 1, policy)
			err := s.startViewer(policy.String(), Config{}).WaitForTicket(t.Context(), manifest.ChunkID{})
			testutil.RequireEqual(t, "WaitForTicket succeeds under "+policy.String(), err == nil, isAllowed)
		}
	})
}

func TestDownloaderTakesDistantChunksFromItsOwnNetwork(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		s.setNetwork("local", 1, protocol.PolicyPrefer)
		s.setNetwork("downloader", 1, protocol.PolicyPrefer)
		local := s.startUploader("local", testChunkCount, Config{Uplink: &Uplink{FixedRate: true}})
		local.setUploadCap(20_000_000)
		remote := s.startUploader("remote", testChunkCount, Config{Uplink: &Uplink{FixedRate: true}})
		downloader := s.startViewer("downloader", newDefaultConfig())
		downloader.startPlayback(synthetic.ChunkDuration)
		time.Sleep(5 * time.Second)
		// The remote uploader is ten times as fast, and has helped to fill the buffer.
		localStart, remoteStart := local.Statistics().UploadedBytes, remote.Statistics().UploadedBytes
		time.Sleep(20 * time.Second)
		localSize, remoteSize := local.Statistics().UploadedBytes-localStart, remote.Statistics().UploadedBytes-remoteStart
		if remoteStart == 0 || localSize == 0 || remoteSize > localSize/10 {
			t.Errorf("the remote uploader sent %d bytes at first, and then %d against the local one's %d, expected at most a tenth",
				remoteStart, remoteSize, localSize)
		}
	})
}

func TestLocalRequestsPrecedeEarlierDeadlines(t *testing.T) {
	local, claimant := new(sink), new(sink)
	local.preference, claimant.preference = localPreference, reachabilityPreference
	urgent, distant := queuedRequest{sink: claimant, relayMbps: 50}, queuedRequest{sink: local, deadline: time.Now()}
	testutil.RequireEqual(t, "order", [2]int{compareRequests(distant, urgent), compareRequests(urgent, distant)}, [2]int{-1, 1})
}

func TestStandbyPairsOfOtherNetworksYieldToLocalOnes(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		u, addSink := buildFullUploader(s, 2)
		addStandby := func(proximity protocol.Proximity) *sink {
			addSink(neighbour{ticket: &u.env.credentials.ticket.Ticket}) // It finds no slot.
			added := u.standbySinks[len(u.standbySinks)-1]
			added.state, added.proximity = pairStandby, proximity
			return added
		}
		var lastRemote *sink
		for range u.getMaxStandbySinksLocked() {
			lastRemote = addStandby(protocol.ProximityRegion)
		}
		now := time.Now()
		testutil.RequireEqual(t, "a remote offer is declined", u.checkOfferLimitsLocked(new(neighbour), true, now) != nil, true)
		testutil.RequireNoError(t, u.checkOfferLimitsLocked(&neighbour{proximity: protocol.ProximityNetwork}, true, now))
		local := addStandby(protocol.ProximityNetwork)
		u.maintainStandbySinksLocked(now)
		testutil.RequireEqual(t, "states", [...]pairState{u.standbySinks[0].state, lastRemote.state, local.state},
			[...]pairState{pairStandby, pairDraining, pairStandby})
	})
}
