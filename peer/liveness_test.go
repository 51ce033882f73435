package peer

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/media/origin/synthetic"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/protocol"
)

// site is the network of one viewer. While it is down, nothing passes and no connection reports an error.
// A connection that was made at an earlier address never works again.
type site struct {
	swarm *swarm

	mutex   sync.Mutex
	address int
	isDown  bool
}

func (s *site) setState(isDown, changesAddress bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isDown = isDown; changesAddress {
		s.address++
	}
}

// route is the path of one connection of a site.
type route struct {
	site    *site
	address int
	ctx     context.Context
	cancel  context.CancelFunc
}

func (s *site) openRoute() *route {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ctx, cancel := context.WithCancel(s.swarm.t.Context())
	return &route{s, s.address, ctx, cancel}
}

func (r *route) isUp() bool {
	r.site.mutex.Lock()
	defer r.site.mutex.Unlock()
	return !r.site.isDown && r.address == r.site.address
}

func (r *route) waitUntilUp() error {
	for !r.isUp() && r.ctx.Err() == nil {
		_ = sleep.For(r.ctx, 100*time.Millisecond) // The loop ends with ctx.
	}
	return r.ctx.Err()
}

// closeRoute passes the close to the other end once the route is up, or the test has ended.
func (r *route) closeRoute(closeInner func() error) error {
	r.cancel()
	go func() {
		for ctx := r.site.swarm.t.Context(); !r.isUp() && sleep.For(ctx, time.Second) == nil; {
		}
		_ = closeInner()
	}()
	return nil
}

// passThrough returns the result of transfer once the route is up. Closing the route interrupts it.
func passThrough[Result any](r *route, transfer func() (Result, error)) (result Result, err error) {
	var value Result
	done := make(chan error, 1)
	go func() {
		err := r.waitUntilUp()
		if err == nil {
			value, err = transfer()
		}
		done <- errors.Join(r.waitUntilUp(), err)
	}()
	select {
	case err := <-done:
		return value, err
	case <-r.ctx.Done():
		return result, r.ctx.Err()
	}
}

type siteConn struct {
	inner Conn
	*route
}

func (c siteConn) Read(data []byte) (int, error) {
	buffer := make([]byte, len(data))
	size, err := passThrough(c.route, func() (int, error) { return c.inner.Read(buffer) })
	return copy(data, buffer[:size]), err
}

func (c siteConn) Write(data []byte) (int, error) {
	buffer := append([]byte(nil), data...)
	return passThrough(c.route, func() (int, error) { return c.inner.Write(buffer) })
}

func (c siteConn) Close() error { return c.closeRoute(c.inner.Close) }

type siteGatewayConn struct {
	inner client.Conn
	*route
	frames chan []byte
}

func (c siteGatewayConn) ReadFrame() ([]byte, error) { return passThrough(c.route, c.inner.ReadFrame) }

// WriteFrame does not block, like a socket with room in its buffer.
func (c siteGatewayConn) WriteFrame(frame []byte) error {
	c.frames <- append([]byte(nil), frame...)
	return nil
}

func (c siteGatewayConn) Close() error { return c.closeRoute(c.inner.Close) }

func (s *site) Dial(ctx context.Context, address string) (client.Conn, error) {
	r := s.openRoute()
	if !r.isUp() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	inner, err := s.swarm.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	conn := siteGatewayConn{inner, r, make(chan []byte, 1000)}
	go func() {
		for r.ctx.Err() == nil {
			select {
			case frame := <-conn.frames:
				if r.waitUntilUp() == nil {
					_ = inner.WriteFrame(frame) // The reader reports a failure.
				}
			case <-r.ctx.Done():
			}
		}
	}()
	return conn, nil
}

type siteTransport struct {
	pipeTransport
	site *site
}

func (t siteTransport) wrapConn(conn Conn, err error) (Conn, error) {
	if err != nil {
		return nil, err
	}
	return siteConn{conn, t.site.openRoute()}, nil
}

func (t siteTransport) Offer(ctx context.Context) ([]byte, func([]byte) (Conn, error), error) {
	offer, connect, err := t.pipeTransport.Offer(ctx)
	return offer, func(answer []byte) (Conn, error) { return t.wrapConn(connect(answer)) }, err
}

func (t siteTransport) Answer(ctx context.Context, offer []byte) ([]byte, func() (Conn, error), error) {
	answer, accept, err := t.pipeTransport.Answer(ctx, offer)
	return answer, func() (Conn, error) { return t.wrapConn(accept()) }, err
}

// siteTitle is a title, and the time for which the downloader plays it before a fault.
type siteTitle struct {
	open                    func(*swarm) *manifest.Title
	chunkDuration, playTime time.Duration
}

// siteTitles differ in their pace, and so in the traffic of the pair at the time of the fault.
var siteTitles = map[string]siteTitle{
	"four chunks a second": {
		func(s *swarm) *manifest.Title { return s.origin.openTitle(s.t) }, synthetic.ChunkDuration, 20 * time.Second,
	},
	"one chunk a second": {
		func(s *swarm) *manifest.Title { return buildDubbedTitle(s.t, time.Second, manifest.ChunkSize) },
		time.Second, 10 * time.Second,
	},
}

// startViewerAtSite starts a viewer with a network of its own.
func (s *swarm) startViewerAtSite(title *manifest.Title, name string, config Config) (*viewer, *site) {
	own := &site{swarm: s}
	config.Title, config.Transports = title, []Transport{siteTransport{pipeTransport{swarm: s}, own}}
	config.Client = &client.Config{Directory: client.StaticGateways("gateway:1"), Login: client.StaticLogin(name), Dialer: own}
	started := testutil.Must(New(config))
	s.t.Cleanup(started.Abort)
	return &viewer{started, s, name}, own
}

// startPlayback reads a chunk in each chunkDuration in the background.
func (v *viewer) startPlayback(chunkDuration time.Duration) {
	ctx := v.swarm.t.Context()
	go func() {
		for id := (manifest.ChunkID{}); sleep.For(ctx, chunkDuration) == nil; id.Index++ {
			_, _, _ = v.ReadChunk(ctx, id, nil) // The test reads the statistics.
		}
	}()
}

// sitePair is two viewers with networks of their own.
type sitePair struct {
	uploader, downloader         *viewer
	uploaderSite, downloaderSite *site
}

// runWithSitePairs runs test for each of siteTitles, once the downloader has played it.
func runWithSitePairs(t *testing.T, test func(*testing.T, sitePair)) {
	for name, title := range siteTitles {
		t.Run(name, func(t *testing.T) {
			runSwarm(t, func(t *testing.T, s *swarm) {
				var pair sitePair
				uploaderConfig := Config{Settings: Settings{OriginOnly: true}}
				shortenBuffer(&uploaderConfig)
				pair.uploader, pair.uploaderSite = s.startViewerAtSite(title.open(s), "uploader", uploaderConfig)
				for index := range pair.uploader.title.Tracks()[0].ChunkCount {
					pair.uploader.readChunk(0, index)
				}
				pair.uploader.setUploadCap(fastUpload)
				time.Sleep(time.Second)
				pair.downloader, pair.downloaderSite = s.startViewerAtSite(title.open(s), "downloader", newDefaultConfig())
				pair.downloader.startPlayback(title.chunkDuration)
				time.Sleep(title.playTime)
				test(t, pair)
			})
		})
	}
}

func TestPairRecoversFromAFaultOfEitherNetwork(t *testing.T) {
	// fault returns when the network is back.
	for name, fault := range map[string]func(*viewer, *site){
		"new address": func(_ *viewer, s *site) { s.setState(false, true) },
		"new address that the app reports": func(v *viewer, s *site) {
			s.setState(false, true)
			v.HandleNetworkChange()
		},
		"outage of 4 s":  func(_ *viewer, s *site) { s.interrupt(4*time.Second, false) },
		"outage of 8 s":  func(_ *viewer, s *site) { s.interrupt(8*time.Second, false) },
		"outage of 45 s": func(_ *viewer, s *site) { s.interrupt(45*time.Second, false) },
		"outage of 45 s, and a new address that the app reports": func(v *viewer, s *site) {
			s.interrupt(45*time.Second, true)
			v.HandleNetworkChange()
		},
		"outage of 19 s, which ends during the second offer": func(v *viewer, s *site) {
			s.interrupt(19*time.Second, true)
			v.HandleNetworkChange()
		},
		"sleep of 45 s": func(v *viewer, s *site) {
			s.interrupt(45*time.Second, true)
			v.mutex.Lock()
			defer v.mutex.Unlock()
			v.liveness.tickedAt = time.Now().Add(-45 * time.Second)
		},
	} {
		for _, role := range []string{"downloader", "uploader"} {
			t.Run(role+"/"+name, func(t *testing.T) {
				runWithSitePairs(t, func(t *testing.T, pair sitePair) {
					downloader := pair.downloader
					if role == "downloader" {
						fault(downloader, pair.downloaderSite)
					} else {
						fault(pair.uploader, pair.uploaderSite)
					}
					earlierCount := downloader.countPeerChunks()
					time.Sleep(12 * time.Second)
					if count := downloader.countPeerChunks() - earlierCount; earlierCount == 0 || count < protocol.ProofChunkCount {
						t.Errorf("%d chunks came from the uploader before the fault, and %d in the 12 s after it", earlierCount, count)
					}
				})
			})
		}
	}
}

func (s *site) interrupt(duration time.Duration, changesAddress bool) {
	s.setState(true, false)
	time.Sleep(duration)
	s.setState(false, changesAddress)
}

// The uploader may only have stalled, so it gets a second offer.
func TestUploaderThatHasVanishedGetsOneFurtherOffer(t *testing.T) {
	runWithSitePairs(t, func(t *testing.T, pair sitePair) {
		downloader := pair.downloader
		pair.uploaderSite.setState(true, false)
		time.Sleep(silentPairTimeout + time.Second)
		testutil.RequireEqual(t, "UploaderCount", downloader.Statistics().UploaderCount, 0)
		time.Sleep(faultAvoidDuration - 10*time.Second)
		testutil.RequireEqual(t, "OfferCount", downloader.Statistics().OfferCount, 2)
		testutil.RequireEqual(t, "connections to the gateway", downloader.Client().Stats().Connections, 1)
	})
}

// The uploader is heard, so no new address of its own lets it escape the exclusion.
func TestUploaderThatIgnoresRequestsStaysExcludedAtANewAddress(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		uploader := s.startUploader("uploader", heldCount, Config{})
		downloader := s.startViewer("downloader", Config{})
		downloader.waitForPeerChunks(0, 1)
		now := time.Now()
		downloader.mutex.Lock()
		defer downloader.mutex.Unlock()
		source, account := downloader.downloader.sources[0], uploader.Client().Account()
		source.tradedCount = protocol.ProofChunkCount
		for cause, staysExcluded := range map[error]bool{errUnanswered: true, errSilent: false} {
			source.recordExclusionLocked(cause, false, now)
			downloader.exclusions.recordAddress(account, source.plan.Peer+1)
			testutil.RequireEqual(t, "exclusion after "+cause.Error(), downloader.exclusions.contains(account, now), staysExcluded)
		}
	})
}
