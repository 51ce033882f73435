package peer

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/fstest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/viewer/pairing"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// The video tracks of buildLadderTitle.
const lowTrack, highTrack, premiumTrack = 0, 1, 2

const (
	// ladderChunkSize makes a token due well within sinkIdleTimeout.
	ladderChunkSize = 16 << 10
	// uploaderLead is the number of chunks by which an uploader plays ahead, which exceeds any read-ahead.
	uploaderLead = 100
)

func buildLadderChunk(name string, id manifest.ChunkID) []byte {
	data := make([]byte, ladderChunkSize)
	copy(data, fmt.Sprint(name, id))
	return data
}

// ladderFiles maps the arguments of buildLadderTitle to the title's files, which all tests share.
var ladderFiles sync.Map

// buildLadderTitle returns a title with three renditions, each of chunkCount chunks of one second.
func buildLadderTitle(t *testing.T, name string, chunkCount uint32) *manifest.Title {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	getFiles, _ := ladderFiles.LoadOrStore(fmt.Sprint(name, chunkCount), sync.OnceValue(func() fstest.MapFS {
		return publishLadderTitle(t, name, chunkCount, key)
	}))
	source := manifest.FileSource{FS: getFiles.(func() fstest.MapFS)()}
	return testutil.Must(manifest.Open(t.Context(), source, name, []ed25519.PublicKey{key.Public().(ed25519.PublicKey)}))
}

func publishLadderTitle(t *testing.T, name string, chunkCount uint32, key ed25519.PrivateKey) fstest.MapFS {
	files := fstest.MapFS{}
	writeFile := func(path string, data []byte) error {
		files[path] = &fstest.MapFile{Data: data}
		return nil
	}
	builder := testutil.Must(manifest.NewBuilder(name, "master.m3u8", writeFile))
	for track := range uint16(3) {
		testutil.RequireNoError(t, builder.StartTrack(fmt.Sprint(track), manifest.Video, track == premiumTrack))
		for index := range chunkCount {
			path, data := fmt.Sprintf("%d/%d", track, index), buildLadderChunk(name, manifest.ChunkID{Track: track, Index: index})
			_ = writeFile(path, data)
			testutil.RequireNoError(t, builder.AddChunk(manifest.Chunk{
				Hash: sha256.Sum256(data), Path: path, Size: len(data), FileSize: int64(len(data)),
				Start: time.Duration(index) * time.Second, Duration: time.Second,
			}))
		}
	}
	testutil.Must(builder.Finish(key))
	return files
}

// ladderPlayer reads one chunk a second of the track that the test selects, and checks its bytes.
type ladderPlayer struct {
	*viewer
	track atomic.Uint32
	// peerChunkCounts holds the number of played chunks of each track that came from peers.
	peerChunkCounts [3]atomic.Int64
	stop            func()
}

// startLadderPlayer reads the chunks before position at once, and then plays from there.
func startLadderPlayer(v *viewer, track uint16, position uint32) *ladderPlayer {
	player := &ladderPlayer{viewer: v}
	player.track.Store(uint32(track))
	v.prefetchChunks(track, position)
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(v.swarm.t.Context())
	player.stop = func() {
		cancel()
		running.Wait()
	}
	v.swarm.t.Cleanup(player.stop)
	running.Go(func() {
		for index := position; player.playChunk(ctx, index) && sleep.For(ctx, time.Second) == nil; index++ {
		}
	})
	return player
}

func (v *viewer) prefetchChunks(track uint16, count uint32) {
	for index := range count {
		testutil.RequireNoError(v.swarm.t, v.Prefetch(v.swarm.t.Context(), manifest.ChunkID{Track: track, Index: index}))
	}
}

func (p *ladderPlayer) playChunk(ctx context.Context, index uint32) bool {
	id := manifest.ChunkID{Track: uint16(p.track.Load()), Index: index}
	data, source, err := p.ReadChunk(ctx, id, nil)
	if err == nil && string(data) != string(buildLadderChunk(p.title.Name(), id)) {
		p.swarm.t.Errorf("%s: chunk %v has the bytes %.40q", p.name, id, data)
	}
	if err == nil && source == SourcePeer {
		p.peerChunkCounts[id.Track].Add(1)
	}
	return err == nil
}

// waitForCondition polls condition in virtual time.
func (s *swarm) waitForCondition(description string, condition func() bool) {
	s.t.Helper()
	testutil.WaitUntil(s.t, 2*waitTimeout, description, condition)
}

// waitForPlayedPeerChunks waits until enough further chunks of track have come from peers to prove an uploader.
func (p *ladderPlayer) waitForPlayedPeerChunks(track uint16) {
	p.swarm.t.Helper()
	expectedCount := p.peerChunkCounts[track].Load() + protocol.ProofChunkCount
	p.swarm.waitForCondition(fmt.Sprintf("%s plays chunks of track %d from peers", p.name, track), func() bool {
		return p.peerChunkCounts[track].Load() >= expectedCount
	})
}

func (v *viewer) grantEntitlement(duration time.Duration) {
	v.SetEntitlement(payword.Entitlement{ExpiresAt: time.Now().Add(duration).Unix()})
}

// startLadderPair starts an uploader and a downloader that buys from it, both on track.
func (s *swarm) startLadderPair(track uint16, downloaderConfig Config) (uploader, downloader *ladderPlayer) {
	title := buildLadderTitle(s.t, "ladder", 450)
	v := s.startViewerOf(title, "uploader", Config{Settings: Settings{UploadBitsPerSecond: fastUpload}})
	v.grantEntitlement(time.Hour)
	uploader = startLadderPlayer(v, track, uploaderLead)
	time.Sleep(time.Second)
	v = s.startViewerOf(title, "downloader", downloaderConfig)
	if track == premiumTrack {
		v.grantEntitlement(time.Hour)
	}
	downloader = startLadderPlayer(v, track, 0)
	downloader.waitForPlayedPeerChunks(track)
	return uploader, downloader
}

func (v *viewer) requireOneOffer() {
	v.swarm.t.Helper()
	testutil.RequireEqual(v.swarm.t, "OfferCount of "+v.name, v.Statistics().OfferCount, 1)
	testutil.RequireEqual(v.swarm.t, "BanCount of "+v.name, v.Statistics().BanCount, 0)
}

func TestUploaderServesAnotherRenditionOnTheSamePair(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		uploader, downloader := s.startLadderPair(highTrack, Config{})
		uploader.prefetchChunks(lowTrack, 3*uploaderLead)
		downloader.track.Store(lowTrack)
		downloader.waitForPlayedPeerChunks(lowTrack)
		downloader.requireOneOffer()
		testutil.RequireEqual(t, "PairCount", downloader.Statistics().PairCount, 1)
	})
}

func TestMismatchedPairFreesItsSlotAndServesAfterTheReturn(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		uploader, downloader := s.startLadderPair(highTrack, Config{})
		downloader.track.Store(lowTrack)
		time.Sleep(2 * time.Second)
		testutil.RequireEqual(t, "downloaders in slots", uploader.Statistics().DownloaderCount, 0)
		time.Sleep(pairing.MismatchTimeout / 2)
		testutil.RequireEqual(t, "StandbyCount", downloader.Statistics().StandbyCount, 1)
		downloader.track.Store(highTrack)
		downloader.waitForPlayedPeerChunks(highTrack)
		downloader.requireOneOffer()
	})
}

func TestMismatchedPairIsReplacedAtOnceAndEndsLater(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		_, downloader := s.startLadderPair(highTrack, Config{})
		other := s.startViewerOf(downloader.title, "other", Config{Settings: Settings{UploadBitsPerSecond: fastUpload}})
		startLadderPlayer(other, lowTrack, 2*uploaderLead)
		time.Sleep(time.Second)
		downloader.track.Store(lowTrack)
		time.Sleep(3 * time.Second)
		testutil.RequireEqual(t, "downloaders of the other uploader", other.Statistics().DownloaderCount, 1)
		time.Sleep(pairing.MismatchTimeout)
		testutil.RequireEqual(t, "StandbyCount", downloader.Statistics().StandbyCount, 0)
	})
}

func TestPairOutlastsADropOfItsUploader(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		uploader, downloader := s.startLadderPair(highTrack, Config{})
		uploader.track.Store(lowTrack)
		s.waitForCondition("the uploader has served all that it holds", func() bool { return downloader.Statistics().StandbyCount == 1 })
		testutil.RequireEqual(t, "at least the lead was bought", downloader.Statistics().PeerBytes >= uploaderLead*ladderChunkSize*3/4, true)
		downloader.track.Store(lowTrack)
		downloader.waitForPlayedPeerChunks(lowTrack)
		downloader.requireOneOffer()
	})
}

func TestPairReachesAPremiumRenditionWithANewTicket(t *testing.T) {
	runSwarm(t, func(_ *testing.T, s *swarm) {
		uploader, downloader := s.startLadderPair(highTrack, Config{})
		uploader.prefetchChunks(premiumTrack, 3*uploaderLead)
		uploader.track.Store(premiumTrack)
		time.Sleep(2 * time.Second)
		downloader.grantEntitlement(time.Hour)
		downloader.track.Store(premiumTrack)
		downloader.waitForPlayedPeerChunks(premiumTrack)
		downloader.requireOneOffer()
	})
}

// sendToUploader queues messages on the viewer's only source, as a modified client could.
func (v *viewer) sendToUploader(messages ...protocol.Message) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, message := range messages {
		v.downloader.sources[0].sendLocked(message)
	}
}

// An answer to a request that the test has forged is a violation for the downloader, whose error names the answer.
func TestPremiumIsCheckedForEachRequest(t *testing.T) {
	request := &peerwire.Request{Index: peerwire.EncodeIndex(manifest.ChunkID{Track: premiumTrack, Index: 1}), TimeoutMillis: 9000}
	for name, testCase := range map[string]struct {
		track uint16
		// buildStatus, if set, returns the Status that precedes the request.
		buildStatus func(s *swarm, downloader *ladderPlayer) *peerwire.Status
		isServed    bool
	}{
		"premium ticket":  {track: premiumTrack, isServed: true},
		"standard ticket": {track: highTrack},
		"forged premium flag": {track: highTrack, buildStatus: func(_ *swarm, downloader *ladderPlayer) *peerwire.Status {
			status := &peerwire.Status{Ticket: downloader.getTicket()}
			status.Ticket.Premium = true
			return status
		}},
		"another account's premium ticket": {track: highTrack, buildStatus: func(s *swarm, downloader *ladderPlayer) *peerwire.Status {
			other := s.startViewerOf(downloader.title, "other", Config{})
			other.grantEntitlement(time.Hour)
			testutil.RequireNoError(s.t, other.WaitForTicket(s.t.Context(), manifest.ChunkID{Track: premiumTrack}))
			return &peerwire.Status{Ticket: other.getTicket()}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runSwarm(t, func(t *testing.T, s *swarm) {
				var answer atomic.Value
				observer := Observer{Banned: func(_ payword.AccountID, cause error) { answer.Store(cause.Error()) }}
				uploader, downloader := s.startLadderPair(testCase.track, Config{Observer: observer})
				uploader.prefetchChunks(premiumTrack, 2)
				if testCase.buildStatus != nil {
					downloader.sendToUploader(testCase.buildStatus(s, downloader))
				}
				downloader.sendToUploader(request)
				s.waitForCondition("the request is answered", func() bool { return answer.Load() != nil })
				expected := map[bool]string{true: "piece of chunk", false: "refusal of chunk"}[testCase.isServed]
				if !strings.Contains(answer.Load().(string), expected) {
					t.Errorf("answer = %q, expected a %s", answer.Load(), expected)
				}
			})
		})
	}
}

func (v *viewer) getTicket() protocol.Ticket {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.credentials.ticket.Ticket
}

func TestInterestInAForbiddenTrackEndsThePair(t *testing.T) {
	for _, track := range []uint16{premiumTrack, premiumTrack + 1} {
		t.Run(fmt.Sprint("track=", track), func(t *testing.T) {
			runSwarm(t, func(t *testing.T, s *swarm) {
				uploader, downloader := s.startLadderPair(highTrack, Config{})
				downloader.sendToUploader(&peerwire.Interest{Track: track, Count: 8})
				time.Sleep(time.Second)
				testutil.RequireEqual(t, "DownloaderCount", uploader.Statistics().DownloaderCount, 0)
			})
		})
	}
}

func TestReleasingASlotDoesNotExtendItsIdleTime(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		config := s.rewriteMessages(peerwire.TypeGoodbye, func(protocol.RawMessage) []byte { return nil })
		config.Policy.IdleTimeout = time.Hour
		uploader, downloader := s.startLadderPair(highTrack, config)
		downloader.stop()
		time.Sleep(maxSinkIdleTime * 2 / 3)
		downloader.sendToUploader(&peerwire.ReleaseSlot{}, &peerwire.Interest{Track: highTrack, Count: 8})
		time.Sleep(time.Second)
		testutil.RequireEqual(t, "DownloaderCount in the second slot", uploader.Statistics().DownloaderCount, 1)
		time.Sleep(maxSinkIdleTime / 2)
		testutil.RequireEqual(t, "DownloaderCount after maxSinkIdleTime", uploader.Statistics().DownloaderCount, 0)
	})
}
