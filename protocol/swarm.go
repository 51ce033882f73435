package protocol

import (
	"crypto/ed25519"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/payword"
)

// Types of the messages that a gateway handles itself.
const (
	TypeHello Type = iota + 2
	TypeWelcome
	TypeAnnounce
	TypeFindPeers
	TypePeers
	TypeSignal
	TypePing
	TypePong
	TypeReport
)

// Timing of a connection. The gateway drives heartbeats, because browsers
// throttle the timers of hidden tabs.
const (
	// LoginTimeout is the time from accept to a valid Hello.
	LoginTimeout = 10 * time.Second
	// HeartbeatInterval is the silence, in either direction, after which the
	// gateway sends a Ping. A connection with regular requests sees none. Proxies
	// close a connection that is silent for 60 s.
	HeartbeatInterval = 57 * time.Second
	// IdleTimeout is the time without a received frame after which a gateway closes the
	// connection, and a client tries to replace it.
	IdleTimeout = 90 * time.Second
	// CongestedIdleTimeout replaces IdleTimeout at a congested gateway. A client closes the
	// connection only then.
	CongestedIdleTimeout = 10 * time.Minute
	// AdmissionTimeout is the longest that a connection waits for an overloaded gateway to begin its handshake.
	AdmissionTimeout = 4 * time.Minute
)

// Limits on the fields of gateway messages.
const (
	// MaxLoginTokenSize fits the token of a viewer in 200 groups, for which issuers write about 11 KB.
	MaxLoginTokenSize = 16 << 10
	MaxTitleLength    = 128
	MaxPublicKeys     = 16
	MaxPeersPerReply  = 24
	MaxSignalSize     = 8192
)

// Hello is the first message of a connection, and ledger requests may follow
// it in the same frame. A later Hello refreshes the login of the same account.
type Hello struct {
	Version    uint16
	LoginToken string
}

// Type implements Message.
func (*Hello) Type() Type { return TypeHello }

// Transcode implements Message.
func (m *Hello) Transcode(c *codec.Codec) {
	c.Uint16(&m.Version)
	c.String("login token", &m.LoginToken, MaxLoginTokenSize)
}

// Welcome answers Hello. The gateway repeats it, with request ID 0, when its
// contents change.
type Welcome struct {
	Account payword.AccountID
	// PeersEnabled is false while the rollout excludes the account.
	PeersEnabled bool
	Parameters   Parameters
	// ICEServers, in the extension, are the STUN and TURN servers that the operator provides.
	ICEServers []ICEServer
	// HasPollTime, in the extension, states that the gateway polls on a schedule, and so answers GetPollTime.
	HasPollTime bool
}

// Type implements Message.
func (*Welcome) Type() Type { return TypeWelcome }

// Transcode implements Message.
func (m *Welcome) Transcode(c *codec.Codec) {
	c.Array(m.Account[:])
	c.Bool(&m.PeersEnabled)
	m.Parameters.Transcode(c)
}

// TranscodeExtension implements ExtendedMessage.
func (m *Welcome) TranscodeExtension(c *codec.Codec) {
	if c.HasSuffix(len(m.ICEServers) > 0 || m.HasPollTime) {
		for index := range codec.List(c, "ICE servers", &m.ICEServers, MaxICEServers) {
			m.ICEServers[index].Transcode(c)
		}
	} else if c.Decoding() {
		m.ICEServers = nil
	}
	if c.HasSuffix(m.HasPollTime) {
		c.Bool(&m.HasPollTime)
	} else {
		m.HasPollTime = false
	}
}

// Parameters are the cluster settings with which a payee checks a commitment.
type Parameters struct {
	ShardCount uint16 `json:"shard_count"`
	// Price and Fee are in micro-credits per token, for new chains.
	Price uint32 `json:"price"`
	Fee   uint32 `json:"fee"`
	// SpendWindowSeconds is the maximum age of a handle that accepts tokens.
	SpendWindowSeconds uint32      `json:"spend_window_s"`
	PublicKeys         []PublicKey `json:"public_keys"`
}

// PublicKey verifies the commitments and entitlements with key ID ID.
type PublicKey struct {
	ID  uint16            `json:"id"`
	Key ed25519.PublicKey `json:"key"`
}

// FindPublicKey returns the key with the given ID, or nil.
func (p *Parameters) FindPublicKey(id uint16) ed25519.PublicKey {
	for _, key := range p.PublicKeys {
		if key.ID == id {
			return key.Key
		}
	}
	return nil
}

// Transcode implements the binary encoding.
func (p *Parameters) Transcode(c *codec.Codec) {
	c.Uint16(&p.ShardCount)
	c.Uint32(&p.Price)
	c.Uint32(&p.Fee)
	c.Uint32(&p.SpendWindowSeconds)
	for index := range codec.List(c, "public keys", &p.PublicKeys, MaxPublicKeys) {
		key := &p.PublicKeys[index]
		if c.Decoding() {
			key.Key = make(ed25519.PublicKey, ed25519.PublicKeySize)
		}
		c.Uint16(&key.ID)
		c.Array(key.Key)
	}
}

// Announce tells the tracker what a viewer plays and what it can upload. It has
// no reply unless it is refused. An empty Title leaves the swarm.
type Announce struct {
	Title     string
	Rendition uint16
	// Position is the chunk being played. The tracker advances it by
	// ChunksPerMinute until the next Announce.
	Position        uint32
	ChunksPerMinute uint16
	// HeldBehind and HeldAhead count the contiguous cached chunks on each side of Position.
	HeldBehind, HeldAhead uint32
	// SpareKbps is the unused upload capacity. With 0 here and in ReclaimableKbps, the tracker does not list the viewer.
	SpareKbps uint32
	// Network is an opaque label, or 0. Viewers with the same label are preferred as if the gateway
	// had found them in one network.
	Network uint32
	// Transports is a bit set that package peer defines; peers must share a bit.
	Transports uint8
	// Nonce completes the viewer's current handle.
	Nonce payword.Nonce
	// Premium is the manifest's mark on Rendition. Premium and other viewers never
	// share a swarm, so a false value gives no access to honest uploaders.
	Premium bool
	// Entitlement is encoded only if Premium is set, and must then be valid.
	Entitlement payword.Entitlement

	// Reachability and ReclaimableKbps are in the extension. The latter is the upload that now goes to
	// other networks, and that a preferred downloader would get in addition to SpareKbps.
	Reachability    Reachability
	ReclaimableKbps uint16
}

// Type implements Message.
func (*Announce) Type() Type { return TypeAnnounce }

// Transcode implements Message.
func (m *Announce) Transcode(c *codec.Codec) {
	c.String("title", &m.Title, MaxTitleLength)
	c.Uint16(&m.Rendition)
	c.Uint32(&m.Position)
	c.Uint16(&m.ChunksPerMinute)
	c.Uint32(&m.HeldBehind)
	c.Uint32(&m.HeldAhead)
	c.Uint32(&m.SpareKbps)
	c.Uint32(&m.Network)
	c.Uint8(&m.Transports)
	c.Array(m.Nonce[:])
	c.Bool(&m.Premium)
	if m.Premium {
		m.Entitlement.Transcode(c)
	}
}

// FindPeers asks for up to Count uploaders that suit the last Announce.
type FindPeers struct{ Count uint8 }

// Type implements Message.
func (*FindPeers) Type() Type { return TypeFindPeers }

// Transcode implements Message.
func (m *FindPeers) Transcode(c *codec.Codec) { c.Uint8(&m.Count) }

// PeerID addresses one connection of one gateway process. It is not reused for
// millions of connections.
type PeerID uint64

// Candidate is an uploader that the tracker introduces.
type Candidate struct {
	Peer       PeerID
	Handle     payword.Handle
	Position   uint32
	SpareKbps  uint32
	Transports uint8
	// HoldsNext is true if the uploader holds the asker's next chunk, plays just ahead of it, or holds a range that
	// the asker will reach within a minute. Other candidates only fill a reply that would be short.
	HoldsNext bool
	Standing  Standing
	// Reachability and Proximity are in the extension of the reply. The NAT is NATOpen only if
	// viewers behind a symmetric NAT have confirmed that.
	Reachability Reachability
	Proximity    Proximity
}

// Peers answers FindPeers, best candidate first.
type Peers struct{ Candidates []Candidate }

// Type implements Message.
func (*Peers) Type() Type { return TypePeers }

// Transcode implements Message.
func (m *Peers) Transcode(c *codec.Codec) {
	for index := range codec.List(c, "candidates", &m.Candidates, MaxPeersPerReply) {
		candidate := &m.Candidates[index]
		c.Uint64((*uint64)(&candidate.Peer))
		candidate.Handle.Transcode(c)
		c.Uint32(&candidate.Position)
		c.Uint32(&candidate.SpareKbps)
		flags := candidate.Transports&TransportMask | uint8(candidate.Standing)<<standingShift
		if c.Uint8(&flags); c.Decoding() {
			candidate.Transports, candidate.Standing = flags&TransportMask, Standing(flags>>standingShift)
		}
		c.Bool(&candidate.HoldsNext)
	}
}

// SignalKind tells the receiver of a Signal how to read its payload.
type SignalKind uint8

// The kinds of Signal.
const (
	// SignalOffer asks an uploader for a connection. It counts as an introduction.
	SignalOffer SignalKind = iota + 1
	SignalAnswer
	SignalDecline
	// SignalRelease carries an unused commitment for its payee to finalize.
	SignalRelease
	// SignalGone comes from the gateway: the addressed peer is not connected.
	SignalGone
)

// Signal is relayed between two viewers, whatever their gateways.
type Signal struct {
	// Peer is the receiver on the way to the gateway, and the sender on the way from it.
	Peer PeerID
	// Account is set by the gateway to the authenticated account of the sender.
	Account payword.AccountID
	Kind    SignalKind
	Payload []byte
}

// Type implements Message.
func (*Signal) Type() Type { return TypeSignal }

// Transcode implements Message.
func (m *Signal) Transcode(c *codec.Codec) {
	c.Uint64((*uint64)(&m.Peer))
	c.Array(m.Account[:])
	c.Uint8((*uint8)(&m.Kind))
	c.Bytes("signal payload", &m.Payload, MaxSignalSize)
}

// Ping comes from the gateway, with request ID 0. The viewer answers at once
// with any frame, which holds a Pong if nothing else is due.
type Ping struct{}

// Type implements Message.
func (*Ping) Type() Type { return TypePing }

// Transcode implements Message.
func (*Ping) Transcode(*codec.Codec) {}

// Pong answers Ping. It has no reply.
type Pong struct{}

// Type implements Message.
func (*Pong) Type() Type { return TypePong }

// Transcode implements Message.
func (*Pong) Transcode(*codec.Codec) {}
