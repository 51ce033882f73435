package peer

import (
	"errors"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/viewer/pairing"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
	"github.com/novellastream/chunkpay/test/fakeservice"
)

// app plays titles in turn on one Connection.
type app struct {
	*ladderPlayer
	connection *Connection
	config     Config
	// earlier is the player of the previous title, and earlierClosed the result of its HandOver.
	earlier       *ladderPlayer
	earlierClosed <-chan struct{}
}

func (s *swarm) startApp(name string, title *manifest.Title, position uint32, config Config) *app {
	a := &app{config: config}
	a.connection = testutil.Must(Connect(client.Config{Address: "gateway:1", Login: client.StaticLogin(name), Dialer: s}))
	s.t.Cleanup(a.connection.Client().Abort)
	if a.config.Connection = a.connection; config.Transports == nil {
		a.config.Transports = []Transport{pipeTransport{swarm: s}}
	}
	a.ladderPlayer = &ladderPlayer{viewer: &viewer{swarm: s, name: name}}
	a.startTitle(title, position)
	return a
}

func (a *app) startTitle(title *manifest.Title, position uint32) {
	a.config.Title = title
	started := testutil.Must(New(a.config))
	a.swarm.t.Cleanup(started.Abort)
	a.ladderPlayer = startLadderPlayer(&viewer{started, a.swarm, a.name}, lowTrack, position)
}

func (a *app) handOver() {
	a.stop()
	a.earlier, a.earlierClosed = a.ladderPlayer, a.HandOver()
}

func (a *app) changeTitle(title *manifest.Title, position uint32) {
	a.handOver()
	a.startTitle(title, position)
}

func (a *app) hasEarlierPeerClosed() bool {
	select {
	case <-a.earlierClosed:
		return true
	default:
		return false
	}
}

// series has an uploader and a downloader that buys the first of two episodes from it.
type series struct {
	*swarm
	first, second        *manifest.Title
	uploader, downloader *app
}

const episodeLength = 300

// startSeries returns once both viewers have the ticket for the second episode, if isPrepared is set.
func (s *swarm) startSeries(isPrepared bool, uploaderConfig, downloaderConfig Config) *series {
	e := &series{swarm: s, first: buildLadderTitle(s.t, "first", episodeLength), second: buildLadderTitle(s.t, "second", episodeLength)}
	uploaderConfig.Settings.UploadBitsPerSecond = fastUpload
	e.uploader = s.startApp("uploader", e.first, uploaderLead, uploaderConfig)
	time.Sleep(time.Second)
	e.downloader = s.startApp("downloader", e.first, 0, downloaderConfig)
	if isPrepared {
		for _, a := range []*app{e.uploader, e.downloader} {
			testutil.RequireNoError(s.t, a.connection.PrepareTitle("second"))
		}
		time.Sleep(client.ExchangeInterval + time.Second)
	}
	e.downloader.waitForPlayedPeerChunks(lowTrack)
	return e
}

func (s *swarm) countFrames() (count int) {
	s.Update(func() { count = len(s.Frames) })
	return count
}

func (s *swarm) listChains() (chains []fakeservice.Chain) {
	s.Update(func() {
		for _, chain := range s.Chains {
			chains = append(chains, *chain)
		}
	})
	return chains
}

// requireKeptPair checks that the second episode plays on the pair of the first, and then that the
// ledger has credited exactly the bytes of both.
func (e *series) requireKeptPair() {
	t := e.t
	t.Helper()
	e.downloader.waitForPlayedPeerChunks(lowTrack)
	testutil.RequireEqual(t, "OfferCount in the second episode", e.downloader.Statistics().OfferCount, 0)
	testutil.RequireEqual(t, "chains", len(e.listChains()), 1)
	e.downloader.closePeer()
	e.uploader.closePeer()
	tokenCount := payword.CountTokens(e.downloader.earlier.Statistics().PeerBytes + e.downloader.Statistics().PeerBytes)
	testutil.RequireEqual(t, "earnings", e.readBalance("uploader").Cash, tokenCount*(fakeservice.Price-fakeservice.Fee))
	testutil.RequireEqual(t, "the chain is closed", e.listChains()[0].Closed, true)
	testutil.RequireEqual(t, "the earlier Peer has closed", e.uploader.hasEarlierPeerClosed(), true)
}

func TestUploaderServesItsEarlierTitleUntilTheDownloaderFollows(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		e := s.startSeries(true, Config{}, Config{})
		e.uploader.changeTitle(e.second, uploaderLead)
		time.Sleep(time.Second)
		_, _, err := e.uploader.earlier.ReadChunk(t.Context(), manifest.ChunkID{}, nil)
		testutil.RequireEqual(t, "a read of the earlier Peer fails with ErrClosed", errors.Is(err, ErrClosed), true)

		boughtSize := e.downloader.Statistics().PeerBytes
		time.Sleep(10 * time.Second)
		testutil.RequireEqual(t, "the first episode is still served", e.downloader.Statistics().PeerBytes > boughtSize, true)
		e.downloader.changeTitle(e.second, 0)
		time.Sleep(time.Second)
		testutil.RequireEqual(t, "UploaderCount", e.downloader.Statistics().UploaderCount, 1)
		e.requireKeptPair()
	})
}

func TestChangeOfTitleCostsNoFrame(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		e := s.startSeries(true, Config{Policy: singleSource}, Config{Policy: singleSource})
		e.uploader.config.Settings.SpendingLimit = 1 // It is the first in the episode, and would search.
		frameCount := s.countFrames()
		e.uploader.changeTitle(e.second, uploaderLead)
		e.downloader.changeTitle(e.second, 0)
		time.Sleep(3 * time.Second)
		testutil.RequireEqual(t, "UploaderCount", e.downloader.Statistics().UploaderCount, 1)
		testutil.RequireEqual(t, "frames", s.countFrames(), frameCount)
		e.requireKeptPair()
	})
}

func TestPairWaitsForAnUploaderThatMovesOnLater(t *testing.T) {
	for name, isPrepared := range map[string]bool{"prepared": true, "unprepared": false} {
		t.Run(name, func(t *testing.T) {
			runSwarm(t, func(_ *testing.T, s *swarm) {
				e := s.startSeries(isPrepared, Config{}, Config{})
				e.downloader.changeTitle(e.second, 0)
				time.Sleep(pairing.KeptTimeout * 2 / 3)
				e.uploader.changeTitle(e.second, uploaderLead)
				e.requireKeptPair()
			})
		})
	}
}

func TestPairOutlastsTheEndOfTheDownload(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		e := s.startSeries(true, Config{}, Config{})
		e.uploader.prefetchChunks(lowTrack, episodeLength)
		time.Sleep(episodeLength * time.Second) // The download ends a minute before the playback, and credits follow.
		testutil.RequireEqual(t, "DownloaderCount", e.uploader.Statistics().DownloaderCount, 0)
		e.uploader.changeTitle(e.second, uploaderLead)
		e.downloader.changeTitle(e.second, 0)
		e.requireKeptPair()
	})
}

func TestPairThatDoesNotResumeReturnsItsEscrow(t *testing.T) {
	for name, change := range map[string]func(*series){
		"no next title":      func(e *series) { e.downloader.handOver() },
		"the uploader stays": func(e *series) { e.downloader.changeTitle(e.second, 0) },
		"another title":      func(e *series) { e.downloader.changeTitle(buildLadderTitle(e.t, "other", episodeLength), 0) },
		"another manifest": func(e *series) {
			e.uploader.changeTitle(e.second, uploaderLead)
			e.downloader.changeTitle(buildLadderTitle(e.t, "second", episodeLength+1), 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSwarm(t, func(t *testing.T, s *swarm) {
				e := s.startSeries(true, Config{}, Config{})
				change(e)
				time.Sleep(pairing.KeptTimeout + client.ExchangeInterval + 5*time.Second)
				chain, boughtSize := e.listChains()[0], e.downloader.earlier.Statistics().PeerBytes
				testutil.RequireEqual(t, "the chain is closed", chain.Closed, true)
				testutil.RequireEqual(t, "redeemed tokens", int64(chain.RedeemedIndex), payword.CountTokens(boughtSize))
				testutil.RequireEqual(t, "peer chunks of a later title", e.downloader.Statistics().PeerBytes == boughtSize || e.downloader.Statistics().PeerBytes == 0, true)
				testutil.RequireEqual(t, "bans", e.downloader.Statistics().BanCount+e.uploader.Statistics().BanCount, 0)
			})
		})
	}
}

func TestEarlierPeerStopsUploading(t *testing.T) {
	for name, testCase := range map[string]struct {
		stop    func(*series)
		timeout time.Duration
	}{
		"upload is switched off": {func(e *series) {
			e.uploader.startTitle(e.second, 0)
			e.uploader.setUploadCap(0)
		}, time.Second},
		"the next Peer does not upload": {func(e *series) {
			e.uploader.config.Settings = Settings{}
			e.uploader.startTitle(e.second, 0)
		}, time.Second},
		"the next Peer closes": {func(e *series) {
			e.uploader.startTitle(e.second, 0)
			e.uploader.closePeer()
		}, 0},
		"the next Peer is suspended": {func(e *series) {
			e.uploader.startTitle(e.second, 0)
			e.uploader.Suspend()
		}, time.Second},
		"the next Peer fills the cache": {func(e *series) {
			e.uploader.config.Settings.CacheSize = uploaderLead * ladderChunkSize
			e.uploader.startTitle(e.second, uploaderLead)
		}, 2 * time.Second},
		"the operator switches peers off": {func(e *series) {
			welcome := e.uploader.connection.welcome
			e.Update(func() { e.Conns[1].Push(&protocol.Welcome{Account: welcome.Account, Parameters: welcome.Parameters}) })
		}, time.Second},
		"the connection is suspended": {func(e *series) { e.uploader.connection.Suspend() }, time.Second},
		"the connection closes":       {func(e *series) { testutil.RequireNoError(e.t, e.uploader.connection.Close(e.t.Context())) }, 0},
		"no Peer follows":             {func(*series) {}, pairing.KeptTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			runSwarm(t, func(t *testing.T, s *swarm) {
				e := s.startSeries(true, Config{}, Config{})
				e.uploader.handOver()
				time.Sleep(time.Second)
				testutil.RequireEqual(t, "UploaderCount after the HandOver", e.downloader.Statistics().UploaderCount, 1)
				testCase.stop(e)
				time.Sleep(testCase.timeout)
				testutil.RequireEqual(t, "the earlier Peer has closed", e.uploader.hasEarlierPeerClosed(), true)
				testutil.RequireEqual(t, "DownloaderCount", e.uploader.earlier.Statistics().DownloaderCount, 0)
			})
		})
	}
}

func TestViewerLeavesItsEarlierSwarmIfItJoinsNoOther(t *testing.T) {
	for name, follow := range map[string]func(*series){
		"no Peer follows": func(*series) {},
		"the next Peer uses only the origin": func(e *series) {
			e.uploader.config.Settings.OriginOnly = true
			e.uploader.startTitle(e.second, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSwarm(t, func(t *testing.T, s *swarm) {
				e := s.startSeries(true, Config{}, Config{})
				e.uploader.handOver()
				follow(e)
				time.Sleep(pairing.KeptTimeout + 2*time.Second)
				var title string
				s.Update(func() { title = s.Conns[1].Announce.Title })
				testutil.RequireEqual(t, "announced title", title, "")
			})
		})
	}
}

func TestTicketOfTheCurrentTitleSurvivesTheNextPreparation(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		e := s.startSeries(true, Config{}, Config{})
		e.downloader.handOver()
		e.downloader.config.Title = e.second
		next := testutil.Must(New(e.downloader.config))
		t.Cleanup(next.Abort)
		testutil.RequireNoError(t, e.downloader.connection.PrepareTitle("third"))
		e.downloader.Client().Disconnect(time.Hour)
		e.uploader.changeTitle(e.second, uploaderLead)
		startLadderPlayer(&viewer{next, s, "downloader"}, lowTrack, 0).waitForPlayedPeerChunks(lowTrack)
	})
}

func TestHandOverEndsLinger(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		e := s.startSeries(false, Config{}, Config{})
		e.uploader.stop()
		testutil.Must(e.uploader.Client().GetBalance(t.Context())) // This frame starts a period.
		startedAt := time.Now()
		time.AfterFunc(time.Second, func() { e.uploader.HandOver() })
		e.uploader.Linger(t.Context())
		testutil.RequireEqual(t, "seconds of Linger", time.Since(startedAt).Truncate(time.Second), time.Second)
	})
}

func TestHandOverClosesAPeerThatHasNoSharedConnection(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		uploader, downloader := s.startLadderPair(lowTrack, Config{})
		downloader.stop()
		<-uploader.HandOver()
		<-uploader.HandOver()
		testutil.RequireEqual(t, "the chain is closed", s.listChains()[0].Closed, true)
	})
}

// Both start the episode together, so the uploader has nothing in time unless it reads ahead from the origin.
func TestHeadOfAGroupOfKeptPairsSeedsTheNextTitle(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		e := s.startSeries(true, Config{}, Config{})
		e.uploader.config.Settings.SpendingLimit = 1 // It never asks the tracker, whose reply could elect it too.
		e.uploader.changeTitle(e.second, 0)
		e.downloader.changeTitle(e.second, 0)
		time.Sleep(unsuppliedTimeout + 2*time.Second)
		testutil.RequireEqual(t, "the uploader has read far ahead", e.uploader.Statistics().BufferedTime > DefaultReadAhead/2, true)
		e.requireKeptPair()
	})
}
