package peer

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/novellastream/chunkpay/internal/viewer/pairing"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// drainTimeout bounds the time from Goodbye, or from a later piece, to the end of the
	// connection. maxDrainTime bounds the total, and allows for one chunk at minRate.
	drainTimeout = 3 * time.Second
	maxDrainTime = drainTimeout + 8*manifest.ChunkSize*time.Second/minRate
	// maxOutboxSize limits the unsent messages to a peer that does not read.
	maxOutboxSize = 64 << 10
	// A pair reads controlMessageRate messages a second that transfer no chunk, after a burst
	// of controlMessageBurst. An honest peer sends up to 50, nearly all of them probes or echoes.
	controlMessageRate, controlMessageBurst = 200, 400
)

// pairState is the phase of a pair. It only increases, except that an active pair may return to standby.
type pairState uint8

const (
	pairConnecting pairState = iota
	// pairStandby is connected, but has no upload slot or has not asked for it.
	pairStandby
	pairActive
	// pairDraining starts no chunk, but completes and pays for those in transit.
	pairDraining
)

// pair is the part that a source and a sink have in common.
type pair struct {
	peer    *Peer
	account payword.AccountID
	// track is that of the offer, and then the one that the downloader last asked for.
	track uint16
	// ctx ends with the pair, which closes its connection.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// conn is nil until the pair has connected. Only the pair's goroutine uses the field.
	conn Conn
	// wakeWriter has capacity 1.
	wakeWriter     chan struct{}
	controlLimiter *rate.Limiter

	state pairState
	// isResuming marks a source on a kept connection, which has a timeout of its own.
	isResuming bool
	// stateSince is the time at which state was entered.
	stateSince time.Time
	// pieceAt is the time of the last piece. An uploader may cut its rate within a chunk,
	// so a late chunk is a fault only if its pieces stop.
	pieceAt time.Time
	// startedAt is the time of the offer.
	startedAt time.Time
	// heardAt is the time of the connection, and then of the last message or piece that has arrived.
	heardAt time.Time
	// contendedTime is the time since the last delivery in which a source's requests competed with loads from the origin.
	contendedTime time.Duration
	// outbox holds the encoded messages that the writer has not taken.
	outbox []byte
	probes probeState
	subflowState
	neighbour
}

func (p *Peer) newPair(account payword.AccountID, track uint16, now time.Time) pair {
	ctx, cancel := context.WithCancelCause(p.ctx)
	return pair{
		peer: p, account: account, track: track, ctx: ctx, cancel: cancel, wakeWriter: make(chan struct{}, 1), stateSince: now,
		startedAt:      now,
		controlLimiter: rate.NewLimiter(controlMessageRate, controlMessageBurst),
		probes:         probeState{clockOrigin: now},
		neighbour:      neighbour{limiter: rate.NewLimiter(neighbourRequestRate, neighbourRequestBurst)},
	}
}

// errStopped is the cause of an orderly end.
var errStopped = errors.New("pair is no longer needed")

func (r *pair) isConnected() bool {
	return (r.state == pairStandby || r.state == pairActive) && r.ctx.Err() == nil
}

// paceMessage delays the reader of a pair that floods the Peer with messages, each of which
// may cost a pass over the window under the mutex.
func (r *pair) paceMessage(message protocol.Message) error {
	switch message.Type() {
	case peerwire.TypeRequest, peerwire.TypeToken, peerwire.TypePiece:
		return nil
	default:
		if r.controlLimiter.Allow() {
			return nil
		}
		return r.controlLimiter.Wait(r.ctx)
	}
}

// sendLocked queues message for the writer.
func (r *pair) sendLocked(message protocol.Message) {
	if len(r.outbox) > maxOutboxSize {
		r.cancel(fmt.Errorf("more than %d bytes of messages are unsent", maxOutboxSize))
		return
	}
	r.outbox = protocol.AppendMessage(r.outbox, 0, message)
	r.notifyWriter()
}

func (r *pair) notifyWriter() {
	select {
	case r.wakeWriter <- struct{}{}:
	default:
	}
}

// takeOutboxLocked returns the queued messages. It reuses the capacity of spare.
func (r *pair) takeOutboxLocked(spare []byte) []byte {
	messages := r.outbox
	r.outbox = spare[:0]
	return messages
}

// writeQueued writes messages unless they are empty.
func writeQueued(conn Conn, messages []byte) (err error) {
	if len(messages) > 0 {
		_, err = conn.Write(messages)
	}
	return err
}

// beginDrainLocked ends a connecting pair, and reports whether it moved a
// connected one to pairDraining.
func (r *pair) beginDrainLocked(now time.Time) bool {
	previous := r.state
	if previous == pairConnecting {
		r.cancel(errStopped)
	}
	if previous != pairDraining {
		r.state, r.stateSince = pairDraining, now
	}
	return previous == pairStandby || previous == pairActive
}

// checkTimeoutLocked ends a pair that has taken too long to connect or to drain.
func (r *pair) checkTimeoutLocked(now time.Time) {
	switch elapsed := now.Sub(r.stateSince); {
	case r.state == pairConnecting && elapsed > pairing.ConnectTimeout && !r.isResuming:
		r.cancel(fmt.Errorf("no connection after %v", pairing.ConnectTimeout))
	case r.state == pairDraining && (min(elapsed, now.Sub(r.pieceAt)) > drainTimeout || elapsed > maxDrainTime):
		r.cancel(fmt.Errorf("connection is still open %v after Goodbye", elapsed))
	}
}

// closeOnEnd makes conn the pair's connection, which its end closes unless the cause is errKept.
func (r *pair) closeOnEnd(conn Conn) {
	r.conn = conn
	context.AfterFunc(r.ctx, func() {
		if !errors.Is(context.Cause(r.ctx), errKept) {
			_ = conn.Close()
		}
	})
}

// runConnection calls greetLocked, and runs both loops until one returns an
// error. It returns the first cause.
func (r *pair) runConnection(conn Conn, greetLocked func(now time.Time), readLoop, writeLoop func(Conn) error) error {
	r.closeOnEnd(conn)
	datagrams, _ := conn.(DatagramConn)
	r.peer.mutex.Lock()
	r.probes.datagrams, r.heardAt = datagrams, time.Now()
	if r.state == pairConnecting {
		greetLocked(time.Now())
	}
	r.peer.mutex.Unlock()

	cancelOnError := func(err error) {
		if err != nil {
			r.cancel(err)
		}
	}
	var readers sync.WaitGroup
	readers.Go(func() { cancelOnError(readLoop(conn)) })
	if datagrams != nil {
		readers.Go(func() { cancelOnError(r.readDatagrams(datagrams)) })
	}
	cancelOnError(writeLoop(conn))
	readers.Wait()
	return context.Cause(r.ctx)
}

// finish logs the end of the pair, and bans the remote account if cause proves
// that it deviated from the protocol.
func (r *pair) finish(role string, cause error) {
	p := r.peer
	r.cancel(cause)
	p.logger.Debug("pair ended", "role", role, "account", r.account, "cause", cause)
	if !errors.Is(cause, peerwire.ErrViolation) {
		return
	}
	p.mutex.Lock()
	p.exclusions.ban(r.account, time.Now())
	p.statistics.BanCount++
	p.maintainLocked(time.Now())
	p.mutex.Unlock()
	if p.observer.Banned != nil {
		p.observer.Banned(r.account, cause)
	}
}
