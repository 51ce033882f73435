package peer

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// Config configures a Peer. Only Title is required.
type Config struct {
	// Title is the verified manifest, and its Source is the origin.
	Title *manifest.Title
	// ExternalOrigin leaves the loads of chunks from the origin to the caller; see ErrNeedsOrigin.
	ExternalOrigin bool
	// Connection is the app's gateway connection, which outlives the Peer.
	Connection *Connection
	// Client, in place of Connection, is passed to Connect for a connection that closes
	// with the Peer. With neither, the origin serves all.
	Client *client.Config
	// Swarm is the name under which viewers of the title meet. The default is the
	// title's name.
	Swarm string
	// Transports are in order of preference.
	Transports []Transport
	// Store holds the cache. With nil, the cache is in memory.
	Store Store
	// Uplink is shared by the Peers of one device. With nil, the Peer has its own.
	Uplink   *Uplink
	Settings Settings
	Policy   Policy
	// Network is an opaque label of the viewer's network, or 0. The tracker
	// prefers uploaders with the same label.
	Network uint32
	// Platform labels the Peer's reports.
	Platform protocol.Platform
	Observer Observer
	Logger   *slog.Logger
}

// Observer receives a Peer's events. Each function is optional, and must neither
// block nor call the Peer.
type Observer struct {
	// CommitmentAccepted is called with the terms of each chain that a downloader shows.
	CommitmentAccepted func(*payword.Terms)
	// TokenSent is called before a token leaves, and TokenAccepted after one is accepted.
	TokenSent, TokenAccepted func(client.Payment)
	// Banned is called with an account that deviated from the protocol.
	Banned func(account payword.AccountID, cause error)
}

// The values of zero fields of Settings.
const (
	DefaultCacheSize = 256 << 20
	DefaultReadAhead = 55 * time.Second
	// DefaultReadAheadWithoutUpload replaces DefaultReadAhead while UploadBitsPerSecond is 0.
	DefaultReadAheadWithoutUpload = 30 * time.Second
)

// DefaultUrgentWindow is the buffer floor. The npm package needs it before this code has loaded, and so repeats it.
const DefaultUrgentWindow = 15 * time.Second

// Settings are the viewer's choices, which may change during playback. The zero
// value downloads from peers and does not upload.
type Settings struct {
	// UploadBitsPerSecond caps the rate of uploaded chunk bytes. Below it, the Peer
	// uses what the link has to spare. With 0, the Peer does not upload.
	UploadBitsPerSecond int64
	// MonthlyUploadLimit stops uploads once Uplink.Counter has reached that many bytes; 0 is no limit.
	MonthlyUploadLimit int64
	// CacheSize is in bytes. The read-ahead takes at most half of it, but may always reach
	// 10 s beyond Policy.UrgentWindow.
	CacheSize int64
	// ReadAhead is the play time ahead of the playhead within which chunks are
	// bought from peers. A seek or an exit wastes it.
	ReadAhead time.Duration
	// SpendingLimit caps Statistics.Spent, in micro-credits; 0 is no limit.
	SpendingLimit uint64
	// OriginOnly switches off both downloads from peers and uploads.
	OriginOnly bool
}

func (s Settings) validate() error {
	if min(s.UploadBitsPerSecond, s.MonthlyUploadLimit, s.CacheSize) < 0 || s.ReadAhead < 0 {
		return fmt.Errorf("settings %+v have a negative value", s)
	}
	return nil
}

// Policy tunes the scheduler. A zero field takes its default.
// journal/decisions/swarm-scheduling.md records their effects.
type Policy struct {
	// UrgentWindow is the buffer floor: the play time ahead of the playhead within which
	// chunks come from the origin at once. The default is DefaultUrgentWindow.
	UrgentWindow time.Duration
	// MinSources is the number of uploaders that the Peer keeps, and MaxSources
	// the number that it may reach while its buffer is low. The defaults are 3 and 8.
	MinSources, MaxSources int
	// PipelineDepth limits the requests outstanding at one uploader. The default is 4.
	PipelineDepth int
	// IdleTimeout is the time after which an uploader that delivers nothing is
	// dropped. The default is 15 s.
	IdleTimeout time.Duration
	// MaxQueueDelay is the longest time that a request waits for this Peer's
	// upload link before it is answered as busy. The default is 2 s.
	MaxQueueDelay time.Duration
}

// resolve returns the policy with defaults applied.
func (p Policy) resolve() (Policy, error) {
	p.UrgentWindow = cmp.Or(p.UrgentWindow, DefaultUrgentWindow)
	p.MaxSources = cmp.Or(p.MaxSources, max(8, p.MinSources))
	p.MinSources = cmp.Or(p.MinSources, min(3, p.MaxSources))
	p.PipelineDepth = cmp.Or(p.PipelineDepth, 4)
	p.IdleTimeout = cmp.Or(p.IdleTimeout, 15*time.Second)
	p.MaxQueueDelay = cmp.Or(p.MaxQueueDelay, 2*time.Second)
	switch {
	case p.MinSources < 0 || p.MaxSources < p.MinSources:
		return p, fmt.Errorf("MinSources is %d and MaxSources is %d, expected 0 < MinSources <= MaxSources", p.MinSources, p.MaxSources)
	case p.PipelineDepth < 0 || p.PipelineDepth > maxPipelineDepth:
		return p, fmt.Errorf("PipelineDepth is %d, expected 1 to %d", p.PipelineDepth, maxPipelineDepth)
	case min(p.UrgentWindow, p.IdleTimeout, p.MaxQueueDelay) < 0:
		return p, fmt.Errorf("policy %+v has a negative duration", p)
	}
	return p, nil
}

// ErrClosed is returned by the methods of a Peer after Close or Abort.
var ErrClosed = errors.New("peer is closed")
