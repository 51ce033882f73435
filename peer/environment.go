package peer

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/manifest"
)

// environment is what all parts of a Peer share.
type environment struct {
	title *manifest.Title
	// client and usage are nil without a gateway.
	client     *client.Client
	usage      *clientUsage
	transports []Transport
	policy     Policy
	observer   Observer
	logger     *slog.Logger
	// ctx ends when the Peer has stopped, which closes every connection.
	ctx    context.Context
	cancel context.CancelFunc
	// pairGoroutines counts the running sources and sinks, and goroutines the rest.
	pairGoroutines, goroutines sync.WaitGroup

	// mutex guards the fields below and the state of every part, source and sink. Its holder
	// may call the client, but not a Store, a Transport's Offer or Answer, or a Conn's Read or Write.
	mutex             sync.Mutex
	closed, suspended bool
	// handedOver is set by HandOver, from which on the Peer only uploads.
	handedOver bool
	settings   Settings
	// peersEnabled is the operator's rollout setting for the account.
	peersEnabled   bool
	credentials    credentials
	window         window
	exclusions     exclusionList
	filterEvidence filterEvidence
	statistics     Statistics
	reporter       reporter
}

// isSharedAudio reports whether track may travel on the pairs of another track.
// A premium track may not, since such a pair may have shown no entitlement.
func (e *environment) isSharedAudio(track uint16) bool {
	tracks := e.title.Tracks()
	return int(track) < len(tracks) && tracks[track].Kind == manifest.Audio && !tracks[track].Premium && !e.isMainTrack(track)
}

func (e *environment) getStreamKbpsLocked() uint32 {
	track := e.getTrackLocked()
	return uint32(track.ByteCount * 8 / max(track.Duration.Milliseconds(), 1))
}

func (e *environment) isClosed() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.closed
}

// canShareLocked reports whether the Peer may take part in the swarm of the
// track that it plays.
func (e *environment) canShareLocked() bool {
	return e.client != nil && len(e.transports) > 0 && !e.closed && !e.suspended && e.peersEnabled && !e.settings.OriginOnly &&
		e.window.started && (!e.getTrackLocked().Premium || e.credentials.isEntitledLocked(time.Now()))
}

func (e *environment) getTrackLocked() *manifest.Track {
	return &e.title.Tracks()[e.window.cursor.Track]
}

// findTransport returns the preferred Transport whose kind is in the set kinds, or nil.
func (e *environment) findTransport(kinds uint8) Transport {
	for _, transport := range e.transports {
		if uint8(transport.Kind())&kinds != 0 {
			return transport
		}
	}
	return nil
}

func (e *environment) isMainTrack(track uint16) bool { return e.title.IsMainTrack(track) }

// hasTicketLocked reports whether other viewers would accept the Peer's offers for the
// track that it plays.
func (e *environment) hasTicketLocked(now time.Time) bool {
	return e.credentials.ticket.Covers(e.credentials.swarmDigest, e.getTrackLocked().Premium, now)
}
