package mobile

import (
	"errors"
	"fmt"
	"time"

	"github.com/novellastream/chunkpay/internal/watch"
	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/peer/webrtc"
)

// Settings are the viewer's choices. The app stores them.
type Settings struct {
	// Upload serves other viewers for credit. Set it only once the viewer has agreed. Once another title is
	// opened, the viewers that were being served keep the earlier one for up to 10 minutes, and no other gets it.
	Upload bool
	// Seed fetches and serves titles that lack uploaders, and ServeEarlierTitles offers a title to new
	// viewers once another is opened. Each needs Upload, and the viewer's separate consent.
	Seed               bool
	ServeEarlierTitles bool
	// UploadBitsPerSecond caps the upload rate, which otherwise follows the link.
	UploadBitsPerSecond int64
	// MonthlyUploadBytes caps the uploads of a calendar month, seeding included; 0 is no limit.
	MonthlyUploadBytes int64
	CacheBytes         int64
	// SpendingLimit caps the micro-credits paid to peers for each title; 0 is no limit.
	SpendingLimit int64
	// OriginOnly switches peers off. The title is still verified.
	OriginOnly bool
}

// NewSettings returns the defaults, with uploading off.
func NewSettings() *Settings {
	return &Settings{UploadBitsPerSecond: 50_000_000, CacheBytes: peer.DefaultCacheSize}
}

func (s *Settings) convert(isMetered bool) peer.Settings {
	converted := peer.Settings{CacheSize: max(1, s.CacheBytes), SpendingLimit: uint64(s.SpendingLimit), OriginOnly: s.OriginOnly}
	if s.Upload && !isMetered {
		converted.UploadBitsPerSecond, converted.MonthlyUploadLimit = s.UploadBitsPerSecond, s.MonthlyUploadBytes
	}
	return converted
}

// GetSettings returns a copy of the current settings.
func (s *Session) GetSettings() *Settings {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return new(s.settings)
}

// SetSettings applies settings to the current title and to later ones.
func (s *Session) SetSettings(settings *Settings) error {
	if settings == nil || min(settings.UploadBitsPerSecond, settings.MonthlyUploadBytes, settings.CacheBytes, settings.SpendingLimit) < 0 {
		return fmt.Errorf("settings %+v are absent or have a negative value", settings)
	}
	if (settings.Seed || settings.ServeEarlierTitles) && s.config.TitlesURL == "" {
		return errors.New("the settings Seed and ServeEarlierTitles need Config.TitlesURL")
	}
	return s.updateState(func() { s.settings = *settings })
}

// GetMonthlyUploadedBytes returns what counts towards Settings.MonthlyUploadBytes.
func (s *Session) GetMonthlyUploadedBytes() int64 { return s.uplink.Counter.Size() }

// SetMetered reports whether the network is metered, which keeps uploading off.
func (s *Session) SetMetered(isMetered bool) error {
	return s.updateState(func() { s.isMetered = isMetered })
}

// HandleNetworkChange reports that the device has moved to another network, or has regained one.
// Without this call, the Session finds that out by itself, but later.
func (s *Session) HandleNetworkChange() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.connection != nil {
		s.connection.HandleNetworkChange()
	}
	if s.seeder != nil {
		for _, served := range s.seeder.ListPeers() {
			served.HandleNetworkChange()
		}
	}
}

// SetBackground reports whether the app is in the background, where the system
// may freeze or end it. The Session then settles with its peers at once, and
// plays from the CDN until the app returns.
func (s *Session) SetBackground(isBackground bool) error {
	if err := s.updateState(func() { s.isBackground = isBackground }); err != nil || isBackground {
		return err
	}
	return s.proxy.restoreListener()
}

// updateState calls change under the mutex, and applies the state to the peer.
func (s *Session) updateState(change func()) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	wasBackground := s.isBackground
	if change(); s.viewer == nil {
		return s.updateSeederLocked()
	}
	if s.isBackground {
		s.viewer.Peer.Suspend()
	} else if wasBackground {
		s.viewer.Peer.Resume()
	}
	return errors.Join(s.viewer.Peer.UpdateSettings(s.settings.convert(s.isMetered)), s.updateSeederLocked())
}

// SetICEServers sets the STUN and TURN servers for new connections, as a JSON
// array of RTCIceServer objects. Call it again before TURN credentials expire.
func (s *Session) SetICEServers(json string) error {
	servers, err := watch.ParseICEServers([]byte(json))
	if err == nil {
		err = webrtc.New(webrtc.Config{ICEServers: servers}).Validate()
	}
	if err == nil {
		s.iceServers.Store(&servers)
	}
	return err
}

func (s *Session) getViewer() *watch.Viewer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.viewer
}

// SetPlayhead reports the position on screen. Call it about once a second, so that
// the requests of a player that reads far ahead can wait for peers, and the playback reports have the real position.
func (s *Session) SetPlayhead(milliseconds int64) {
	if viewer := s.getViewer(); viewer != nil {
		playTime := time.Duration(milliseconds) * time.Millisecond
		viewer.Peer.SetPlayhead(playTime)
		viewer.Monitor.SetPlayhead(playTime)
	}
}

// StopPlayback ends the read-ahead when the player is released. If uploading is
// on, the Session keeps serving the title's cached chunks.
func (s *Session) StopPlayback() {
	if viewer := s.getViewer(); viewer != nil {
		viewer.Peer.StopPlayback()
	}
}

// Linger ends the read-ahead, and blocks while the Session uploads until its next periodic frame, for at most
// 55 s. Call it off the main thread when the viewer has finished watching, and then call Close. It returns
// at once if uploading is or becomes off, the app enters the background, playback resumes, or Open or Close is called.
func (s *Session) Linger() {
	if viewer := s.getViewer(); viewer != nil {
		viewer.Monitor.Flush()
		viewer.Peer.Linger(s.ctx)
	}
}

// Statistics describes the current title.
type Statistics struct {
	Connected     bool
	PeerCount     int64
	PeerBytes     int64
	OriginBytes   int64
	UploadedBytes int64
	// Spent, Earned, Lost and Unknown are in micro-credits. Lost counts earnings that the ledger
	// refused, and Unknown those that can no longer be redeemed but may have been credited.
	// Those two cover the whole Session, with its seeding and the wallets of earlier Sessions.
	Spent   int64
	Earned  int64
	Lost    int64
	Unknown int64
}

// GetStatistics returns zeros, except for Lost and Unknown, while no title is open.
func (s *Session) GetStatistics() *Statistics {
	var status watch.Status
	if viewer := s.getViewer(); viewer != nil {
		status = viewer.GetStatus()
	}
	statistics := &Statistics{
		Connected: status.Connected, PeerCount: int64(status.PeerCount), PeerBytes: status.PeerBytes, OriginBytes: status.OriginBytes,
		UploadedBytes: status.UploadedBytes, Spent: int64(status.Spent), Earned: int64(status.Earned),
	}
	if holder := s.ledgerClient.Load(); holder != nil {
		stats := holder.Stats()
		statistics.Lost, statistics.Unknown = stats.CreditLost, stats.CreditUnknown
	}
	if seeder := s.getSeeder(); seeder != nil {
		seeded := seeder.Statistics()
		statistics.Lost, statistics.Unknown = statistics.Lost+int64(seeded.Lost), statistics.Unknown+int64(seeded.Unknown)
	}
	return statistics
}
