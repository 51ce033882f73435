// Package seed lets a device earn while its upload link would be idle. A [Seeder]
// keeps serving titles whose playback has ended, and fetches and serves the ranges
// for which the tracker has more demand than supply.
//
// Each title that it serves is a [peer.Peer] that plays nothing, with its own gateway
// connection. All share the device's upload rate and cache size. Seeding costs no
// credit: ranges come from the origin, and downloaders pay for them as for any chunk.
package seed

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/peer"
)

// Config configures a Seeder. Only Uplink and StartPeer are required.
type Config struct {
	// Uplink must also be that of the Peers which are passed to SetPlayer.
	Uplink *peer.Uplink
	// StartPeer starts a Peer for a title that the tracker has named. It completes
	// config with the Title, opened from the application's own origin and verified
	// with its publisher keys, and with the Client and Transports. The index slot is
	// below Settings.MaxTitles, and no two running Peers have the same: use it to name
	// the wallet and the Store.
	StartPeer func(ctx context.Context, slot int, title string, config peer.Config) (*peer.Peer, error)
	// ClearSlot deletes the Store of a slot whose title the Seeder has dropped. Close and
	// Abort drop no title.
	ClearSlot func(slot int)
	// StoredTitles names, by slot, the titles whose chunks an earlier process left in
	// the slots' Stores. The Seeder serves them again.
	StoredTitles []string
	// Client, which needs no wallet, configures a connection for each request to the
	// tracker while there is no Peer to ask through.
	Client *client.Config
	// ListPremieres returns the titles to fetch before their release. See ReadPremieres.
	ListPremieres func(context.Context) ([]Premiere, error)
	Settings      Settings
	Logger        *slog.Logger
}

// The value of a zero Settings.MaxTitles, and its limit, since each title takes one of
// the account's gateway connections.
const DefaultMaxTitles, MaxTitles = 2, 8

// Settings are the viewer's choices. With the zero value, a Seeder does nothing.
type Settings struct {
	// Seed is the consent to fetch and serve titles that the viewer has not watched.
	Seed bool
	// ServeEarlierTitles is the consent to keep serving a title after its playback,
	// which tells its other viewers that this device has watched it.
	ServeEarlierTitles bool
	// Metered stops both while the device is on a metered link.
	Metered bool
	// UploadBitsPerSecond is the device's cap, as in peer.Settings. With 0, nothing runs.
	// While a title plays, its Peer's cap and its OriginOnly also apply.
	UploadBitsPerSecond int64
	// MonthlyUploadLimit is as in peer.Settings. From there on nothing runs, and nothing is fetched.
	// While a title plays, its Peer's limit also applies.
	MonthlyUploadLimit int64
	// CacheSize is the device's limit in bytes, by default peer.DefaultCacheSize. While
	// a title plays, the Seeder takes up to half of it from that title's cache.
	CacheSize int64
	// MaxTitles limits the seeded titles, and separately the earlier ones.
	MaxTitles int
}

// Validate returns an error if a setting is out of range.
func (s Settings) Validate() error {
	if s.UploadBitsPerSecond < 0 || s.CacheSize < 0 {
		return fmt.Errorf("UploadBitsPerSecond is %d and CacheSize is %d, expected at least 0", s.UploadBitsPerSecond, s.CacheSize)
	}
	if s.MonthlyUploadLimit < 0 {
		return fmt.Errorf("MonthlyUploadLimit is %d, expected at least 0", s.MonthlyUploadLimit)
	}
	if s.MaxTitles < 0 || s.MaxTitles > MaxTitles {
		return fmt.Errorf("MaxTitles is %d, expected 1 to %d", s.MaxTitles, MaxTitles)
	}
	return nil
}

func (s Settings) canUpload() bool { return s.UploadBitsPerSecond > 0 && !s.Metered }

func (s Settings) canSeed() bool { return s.canUpload() && s.Seed }

func (s Settings) canServeEarlierTitles() bool { return s.canUpload() && s.ServeEarlierTitles }

// Statistics is a snapshot of a Seeder. For an earlier title, the counters start
// when the Seeder takes its Peer.
type Statistics struct {
	// Titles names the titles that are being served.
	Titles []string `json:"titles"`
	// FetchedBytes came from the origin, for seeding.
	FetchedBytes  int64 `json:"fetched_bytes"`
	UploadedBytes int64 `json:"uploaded_bytes"`
	CacheBytes    int64 `json:"cache_bytes"`
	// Earned is in micro-credits, after fees. Lost and Unknown are as in peer.Statistics.
	Earned          uint64 `json:"earned"`
	Lost            uint64 `json:"lost"`
	Unknown         uint64 `json:"unknown"`
	DownloaderCount int    `json:"downloaders"`
}
