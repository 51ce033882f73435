package main

import (
	"context"
	"crypto/ed25519"
	"slices"
	"syscall/js"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/viewer/jsbridge"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// requestTimeout bounds the load of a manifest, and each request to the ledger.
	requestTimeout = 20 * time.Second
	// validationDelay keeps the check of WebRTC out of the time to the first frame.
	validationDelay = 2 * time.Second
)

// session implements CoreSession.
type session struct {
	Title          *manifest.Title
	Peer           *peer.Peer
	store          chunkStore
	releaseMethods func()
	// hasOverlay is set if the Peer also reads the chunks that the page's seeder holds.
	hasOverlay bool
	// released is nil unless the page's seeder has taken the Peer, or it has been handed over. It is closed after the Peer.
	released <-chan struct{}
	// connection is nil without a gateway.
	connection *peer.Connection
}

// openSession implements CoreConnection.open, and Core.open if connection is nil.
func openSession(connection *peer.Connection, options js.Value) (any, error) {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	publisherKeys := convertArray(options.Get("publisherKeys"), func(key js.Value) ed25519.PublicKey { return jsbridge.CopyByteArray(key) })
	title, err := manifest.Open(ctx, manifestSource{options}, options.Get("title").String(), publisherKeys)
	if err != nil {
		return nil, err
	}
	s := &session{Title: title, store: newChunkStore(), connection: connection}
	if s.Peer, err = s.startPeer(connection, options); err != nil {
		return nil, err
	}
	setPlayer(s.Peer)
	var object js.Value
	object, s.releaseMethods = exportMethods(map[string]method{
		"readChunks": s.readChunks, "addChunk": s.addChunk, "releaseChunks": s.releaseChunks, "addOriginBytes": s.addOriginBytes,
		"recordOriginLoad": s.recordOriginLoad, "planProbe": s.planProbe, "linger": s.linger,
		"prepareTitle": s.prepareTitle, "handOver": s.handOver,
		"setPlayhead": s.setPlayhead, "setSettings": s.setSettings, "setEntitlement": s.setEntitlement,
		"reportPlayback": s.reportPlayback, "getStatistics": s.getStatistics, "keepServing": s.keepServing, "close": s.close,
	})
	object.Set("hasPremium", slices.ContainsFunc(title.Tracks(), func(track manifest.Track) bool { return track.Premium }))
	return object, nil
}

// startPeer starts a peer, which plays from the origin without WebRTC.
func (s *session) startPeer(connection *peer.Connection, options js.Value) (*peer.Peer, error) {
	config := peer.Config{
		Title: s.Title, ExternalOrigin: true, Store: overlayStore(s.Title, s.store), Uplink: &device.uplink,
		Connection: connection, Settings: convertSettings(options.Get("settings")),
	}
	_, isOwnStore := config.Store.(chunkStore)
	s.hasOverlay = !isOwnStore
	if connection != nil {
		transport := newPageTransport(options.Get("swarm"))
		config.Transports = []peer.Transport{transport}
		time.AfterFunc(validationDelay, transport.validate)
	}
	return peer.New(config)
}

func convertSettings(settings js.Value) peer.Settings {
	return peer.Settings{
		UploadBitsPerSecond: int64(settings.Get("uploadBitsPerSecond").Float()),
		MonthlyUploadLimit:  int64(settings.Get("monthlyUploadBytes").Float()),
		CacheSize:           int64(settings.Get("cacheBytes").Float()),
		SpendingLimit:       uint64(settings.Get("spendingLimit").Float()),
		OriginOnly:          settings.Get("originOnly").Bool(),
	}
}

func (s *session) setPlayhead(arguments []js.Value) (any, error) {
	s.Peer.SetPlayhead(time.Duration(arguments[0].Float() * float64(time.Second)))
	return nil, nil
}

func (s *session) setSettings(arguments []js.Value) (any, error) {
	return nil, s.Peer.UpdateSettings(convertSettings(arguments[0]))
}

func (s *session) setEntitlement(arguments []js.Value) (any, error) {
	var entitlement payword.Entitlement
	if err := entitlement.UnmarshalText([]byte(arguments[0].String())); err != nil {
		return nil, err
	}
	s.Peer.SetEntitlement(entitlement)
	return nil, nil
}

func (s *session) reportPlayback(arguments []js.Value) (any, error) {
	readField := func(name string) uint32 { return uint32(arguments[0].Get(name).Float() + 0.5) }
	s.Peer.ReportPlayback(client.Report{
		Platform: protocol.Platform(readField("platform")), PlayMillis: readField("playMs"), PlayedKiB: readField("playedKib"),
		LowBufferMillis: readField("lowBufferMs"), RebufferMillis: readField("rebufferMs"), StallCount: readField("stallCount"),
		StartupMillis: readField("startupMs"),
	})
	return nil, nil
}

func (s *session) getStatistics([]js.Value) (any, error) {
	statistics, viewer := s.Peer.Statistics(), s.Peer.Client()
	result := map[string]any{"statistics": map[string]any{
		"connected": viewer != nil && viewer.Connected(),
		"peerBytes": statistics.PeerBytes, "originBytes": statistics.OriginBytes,
		"uploadedBytes": statistics.UploadedBytes, "cacheBytes": statistics.CacheBytes,
		"monthlyUploadedBytes": statistics.MonthlyUploadedBytes,
		"uploaderCount":        statistics.UploaderCount, "downloaderCount": statistics.DownloaderCount,
		"standbyCount": statistics.StandbyCount, "relayedPairCount": statistics.RelayedPairCount,
		"offerCount": statistics.OfferCount, "pairCount": statistics.PairCount,
		"spent": statistics.Spent, "earned": statistics.Earned, "lost": statistics.Lost, "unknown": statistics.Unknown,
		"peersEnabled": statistics.PeersEnabled, "natKind": statistics.NAT.String(),
	}}
	if viewer != nil {
		if balance, known := viewer.LastBalance(); known {
			result["balance"] = convertBalance(balance)
		}
	}
	return result, nil
}

func (s *session) prepareTitle(arguments []js.Value) (any, error) {
	return nil, s.connection.PrepareTitle(arguments[0].String())
}

func (s *session) handOver([]js.Value) (any, error) {
	s.released = s.Peer.HandOver()
	return nil, nil
}

// close returns the final statistics.
func (s *session) close([]js.Value) (any, error) {
	if s.released != nil {
		<-s.released
	}
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	defer s.releaseMethods()
	// Tokens that are not redeemed in time stay with the connection.
	_ = s.Peer.Close(ctx)
	s.store.chunks.Call("clear")
	return s.getStatistics(nil)
}
