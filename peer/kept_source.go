package peer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/viewer/pairing"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/protocol"
)

var errNotResumed = errors.New("the uploader has not resumed the pair")

// keptSource is the downloader's end of a pair between two titles.
type keptSource struct {
	// The end of ctx closes conn and payer, unless take has been called and returned true.
	ctx    context.Context
	cancel context.CancelFunc
	take   func() bool
	// isConfirmed is set by the uploader's Keep, under the mutex of the earlier Peer.
	isConfirmed bool
	// settledSent is closed when the earlier source has written its last message.
	settledSent chan struct{}

	// drained is closed when the earlier source has ended, and the fields below are valid from then on.
	drained chan struct{}
	// conn is nil if that source has not ended with errKept. It has then closed payer itself.
	conn        Conn
	payer       *client.Payer
	price       uint32
	tradedCount int
}

// keepSourcesLocked drains the sources, and returns those that the next title may resume.
func (d *downloader) keepSourcesLocked(kept *keptPairs, now time.Time) *pairing.Handover {
	handover := d.planner.HandOver()
	handover.Pairs = slices.DeleteFunc(handover.Pairs, func(plan *pairing.Pair) bool { return !plan.Link.(*source).isConnected() })
	for _, plan := range handover.Pairs {
		s := plan.Link.(*source)
		s.kept, s.staysEligible = newKeptSource(kept), true
		s.sendLocked(&peerwire.Keep{})
		s.stopLocked(now)
		// The earlier source may still owe a token, so the next one gets the Payer only after the drain.
		plan.Link, plan.Payer = s.kept, nil
	}
	return handover
}

func newKeptSource(kept *keptPairs) *keptSource {
	k := &keptSource{settledSent: make(chan struct{}), drained: make(chan struct{})}
	k.ctx, k.cancel = kept.newContext()
	k.take = context.AfterFunc(k.ctx, func() {
		if <-k.drained; k.conn != nil {
			_ = k.conn.Close()
			k.payer.Close()
		}
	})
	return k
}

// waitForWriter follows the uploader's Settled, and returns the cause with which the source ends.
func (k *keptSource) waitForWriter(ctx context.Context) error {
	select {
	case <-k.settledSent:
		return errKept
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// finishDrainLocked follows the end of s, and reports whether k has taken its connection and its Payer.
func (k *keptSource) finishDrainLocked(s *source, cause error) bool {
	if errors.Is(cause, errKept) {
		k.conn, k.payer, k.price, k.tradedCount = s.conn, s.plan.Payer, s.price, s.tradedCount
	}
	close(k.drained)
	return k.conn != nil
}

// resume asks the uploader of k for the Peer's title, and takes the connection if it agrees.
func (s *source) resume(k *keptSource) (Conn, error) {
	defer k.cancel()
	defer context.AfterFunc(s.ctx, k.cancel)()
	select {
	case <-k.drained:
	case <-k.ctx.Done():
		return nil, errNotResumed
	}
	if k.conn == nil {
		return nil, errNotResumed
	}
	if err := s.negotiateTitle(k); err != nil {
		return nil, err
	}
	if !k.take() {
		return nil, errNotResumed
	}
	s.peer.mutex.Lock()
	defer s.peer.mutex.Unlock()
	s.plan.Payer, s.price, s.tradedCount, s.hasReachedUploader = k.payer, k.price, k.tradedCount, true
	k.payer.SetNotify(s.handlePayerEvent)
	return k.conn, nil
}

// negotiateTitle returns nil once the uploader has shown a ticket for the title, and has started it.
func (s *source) negotiateTitle(k *keptSource) error {
	p := s.peer
	shares, err := readExpected[*peerwire.TitleShares](k.conn)
	if err == nil && len(shares.Shares) == 0 {
		s.updatePlan(p.downloader.planner.MarkUnexpected)
		shares, err = readExpected[*peerwire.TitleShares](k.conn)
	}
	if err != nil {
		return err
	}
	var offer *peerwire.Offer
	var generator protocol.TitleGenerator
	if err := pollUntil(k.ctx, func() bool {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if now := time.Now(); p.hasTicketLocked(now) {
			offer, generator = s.buildOfferLocked(now), p.credentials.ticket.Generator
		}
		return offer != nil
	}); err != nil {
		return err
	}
	resume, sharedKeys, err := sealResume(offer, generator, shares.Shares)
	if err == nil {
		err = writeMessage(k.conn, resume)
	}
	if err != nil {
		return err
	}
	hasStarted, err := s.readResumeAnswer(k.conn, sharedKeys)
	if err == nil && !hasStarted {
		s.updatePlan(p.downloader.planner.MarkExpected)
		hasStarted, err = s.readResumeAnswer(k.conn, sharedKeys)
	}
	if err == nil && !hasStarted {
		err = fmt.Errorf("%w: a second ResumeAnswer without HasStarted", peerwire.ErrViolation)
	}
	return err
}

func (s *source) updatePlan(update func(*pairing.Pair)) {
	s.peer.mutex.Lock()
	defer s.peer.mutex.Unlock()
	update(s.plan)
	s.peer.downloader.updatePairsLocked(time.Now())
}

// sealResume seals offer to each of shares, and returns the keys that it has used.
func sealResume(offer *peerwire.Offer, generator protocol.TitleGenerator, shares []protocol.PeerKey) (*peerwire.Resume, []*peerwire.SharedKey, error) {
	keyPair, err := peerwire.GenerateTitleKeyPair(generator)
	if err != nil {
		return nil, nil, err
	}
	resume, sharedKeys := &peerwire.Resume{Share: keyPair.Public}, make([]*peerwire.SharedKey, len(shares))
	for index, share := range shares {
		if sharedKeys[index], err = keyPair.DeriveSharedKey(share); err != nil {
			return nil, nil, fmt.Errorf("%w: %w", peerwire.ErrViolation, err)
		}
		resume.Envelopes = append(resume.Envelopes, sharedKeys[index].Seal(offer))
	}
	return resume, sharedKeys, nil
}

// readResumeAnswer fails unless the answer has a valid ticket of the uploader for the title.
func (s *source) readResumeAnswer(conn Conn, sharedKeys []*peerwire.SharedKey) (hasStarted bool, err error) {
	answer, err := readExpected[*peerwire.ResumeAnswer](conn)
	if err != nil {
		return false, err
	}
	var status peerwire.ResumeStatus
	if !slices.ContainsFunc(sharedKeys, func(key *peerwire.SharedKey) bool { return key.Open(&answer.Envelope, &status) == nil }) {
		return false, fmt.Errorf("%w: ResumeAnswer: %w", peerwire.ErrViolation, peerwire.ErrEnvelope)
	}
	s.peer.mutex.Lock()
	defer s.peer.mutex.Unlock()
	return status.HasStarted, s.peer.credentials.checkTicketLocked(&status.Ticket, s.account, s.track, time.Now())
}

// stopIdleLocked ends a source that the Peer has not used for a while. If that is because the Peer has all of
// the title, which it does a minute before the end, the source waits as a mismatched pair for the next title.
func (s *source) stopIdleLocked(now time.Time) {
	p := s.peer
	_, isIncomplete := p.cache.findFirstMissingLocked()
	reachesEnd := p.window.cursor.Index+p.window.length == p.getTrackLocked().ChunkCount
	if isIncomplete || !reachesEnd || p.ownsConnection || s.plan.IsMismatched() {
		s.stopLocked(now)
		return
	}
	s.awaitsNextTitle, s.staysEligible = true, true
	s.releaseSlotLocked(false, now)
}
