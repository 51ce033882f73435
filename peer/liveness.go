package peer

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/payword"
)

// When a device changes its network or sleeps, its pairs and its gateway connection die without an error. Each end
// of a pair then sees only silence, and must find out whose network is at fault. Heartbeats make the silence visible.
// If another pair or the gateway is still heard, the remote viewer has gone. Otherwise the fault is the Peer's own,
// so it blames nobody, and reconnects. The new address at the gateway tells its downloaders that it is back.
// journal/decisions/network-changes.md has the measurements.

const (
	heartbeatInterval = 1500 * time.Millisecond
	// A pair is silent after silenceThreshold without a message, and may be ended after silentPairTimeout.
	silenceThreshold, silentPairTimeout = 2 * heartbeatInterval, 4 * heartbeatInterval
	// A gateway that answers later than promptReplyTime was cut off by the device's network.
	promptReplyTime = 2 * time.Second
	// maxFaultTime is the longest fault of its own network that the Peer follows. After that, the exclusions that it
	// has caused have ended anyway.
	maxFaultTime = faultAvoidDuration
	// A gap between two ticks is a stall of the process from stallGap on, and a sleep from sleepGap on.
	stallGap, sleepGap = time.Second, 10 * time.Second
	// A Peer whose last uploader has fallen silent searches every returnSearchInterval, for returnTimeout.
	returnSearchInterval, returnTimeout = 8 * time.Second, 75 * time.Second
)

// Causes of the end of a pair.
var (
	errSilent         = errors.New("the remote viewer is silent")
	errNetworkChanged = errors.New("the device's network has changed")
)

// livenessMonitor holds what the Peer knows of its own network.
type livenessMonitor struct {
	tickedAt time.Time
	// runningSince is the end of the last stall. Messages from before it may not have been read yet.
	runningSince time.Time
	heartbeatAt  time.Time
	// welcomedAt is the time of the last login.
	welcomedAt time.Time
	// The last check of the gateway began at checkedAt and ended at answeredAt, which is zero until it has.
	checkedAt, answeredAt time.Time
	// recoveredAt is the end of the last fault of the Peer's own network.
	recoveredAt time.Time
	// uploaderLostAt is when a proven uploader last fell silent, and searchedAt the last search for its return.
	uploaderLostAt, searchedAt time.Time
	// retryAt is the end of the last short exclusion of an uploader that had been reached, or zero.
	retryAt time.Time
}

// isOwnFault reports whether cause, which has ended a pair, says nothing of the remote viewer.
func isOwnFault(cause error) bool {
	return errors.Is(cause, errSuspended) || errors.Is(cause, errNetworkChanged)
}

// HandleNetworkChange tells the Connection that the device has moved to another network, or has regained one.
// A Peer finds that out by itself while it has pairs, but some seconds later.
func (c *Connection) HandleNetworkChange() {
	c.applyToUser((*Peer).HandleNetworkChange, c.client.HandleNetworkChange)
}

// HandleNetworkChange is [Connection.HandleNetworkChange] for the Peer's connection, if it has one.
func (p *Peer) HandleNetworkChange() {
	if p.client == nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.client.HandleNetworkChange()
	p.recoverPairsLocked(nil, time.Now()) // The old route may still work, so the pairs end only if they fall silent.
}

func (p *Peer) listConnectedPairsLocked() (pairs []*pair) {
	for _, s := range p.downloader.sources {
		pairs = append(pairs, &s.pair)
	}
	for _, s := range slices.Concat(p.uploader.sinks, p.uploader.standbySinks) {
		pairs = append(pairs, &s.pair)
	}
	return slices.DeleteFunc(pairs, func(r *pair) bool { return !r.isConnected() })
}

// getHeardAtLocked returns the time from which the pair's silence counts.
func (r *pair) getHeardAtLocked() time.Time {
	return slices.MaxFunc([]time.Time{r.heardAt, r.peer.liveness.runningSince}, time.Time.Compare)
}

func (r *pair) isSilentLocked(now time.Time) bool {
	return now.Sub(r.getHeardAtLocked()) >= silenceThreshold
}

// endIfSilentLocked follows a new offer of the sink's account, and reports whether the sink has ended.
// A downloader that has changed its network cannot end its old pair.
func (s *sink) endIfSilentLocked(now time.Time) (isEnded bool) {
	// The downloader has waited for silenceThreshold, which began up to one heartbeat before the path broke.
	if s.isConnected() && now.Sub(s.getHeardAtLocked()) >= silenceThreshold-heartbeatInterval {
		s.cancel(errSilent)
	}
	return s.ctx.Err() != nil
}

// endLostOffersLocked follows an offer of account through the gateway. A downloader that has reconnected never
// receives the answer to its earlier offer, whose sink would otherwise keep it out until the timeout.
func (u *uploader) endLostOffersLocked(account payword.AccountID) {
	for _, s := range slices.Concat(u.sinks, u.standbySinks) {
		if s.account == account && s.state == pairConnecting {
			s.cancel(errSilent)
		}
	}
}

// detectSleepLocked precedes the timeouts of each tick, which after a sleep would all blame the remote viewers.
func (p *Peer) detectSleepLocked(now time.Time) {
	m, previous := &p.liveness, p.liveness.tickedAt
	m.tickedAt = now
	// On most systems, the monotonic clock stops during a sleep.
	gap, wallGap := now.Sub(previous), now.Round(0).Sub(previous.Round(0))
	if previous.IsZero() || max(gap, wallGap) < stallGap {
		return
	}
	m.runningSince = now
	pairs := p.listConnectedPairsLocked()
	// A browser may run the timers of an idle, hidden page once a minute.
	isActive := len(pairs) > 0 || p.settings.UploadBitsPerSecond > 0 || p.window.isPlaying(previous)
	if max(gap, wallGap) < sleepGap || !p.canShareLocked() || !isActive {
		return
	}
	if gap < sleepGap {
		pairs = nil // The wall clock may have been set, so they end only if they fall silent.
	}
	p.client.HandleNetworkChange()
	p.recoverPairsLocked(pairs, now)
}

// maintainLivenessLocked sends the heartbeats, and ends the silent pairs once it is known whose fault they are.
func (p *Peer) maintainLivenessLocked(now time.Time) {
	m, pairs := &p.liveness, p.listConnectedPairsLocked()
	if len(pairs) == 0 {
		p.searchForLostUploaderLocked(now)
	}
	if now.Sub(m.heartbeatAt) >= heartbeatInterval-tickInterval/2 {
		m.heartbeatAt = now
		for _, r := range pairs {
			r.sendLocked(&peerwire.Heartbeat{})
		}
	}
	// workedAt is the last time at which the Peer's network is known to have worked.
	var workedAt time.Time
	for _, r := range pairs {
		if heardAt := r.getHeardAtLocked(); heardAt.After(workedAt) {
			workedAt = heardAt
		}
	}
	if len(pairs) > 0 && now.Sub(workedAt) >= silenceThreshold {
		if !m.checkedAt.After(workedAt) {
			p.checkGatewayLocked(workedAt, now)
		}
		workedAt = m.answeredAt
	}
	for _, r := range pairs {
		heardAt := r.getHeardAtLocked()
		if now.Sub(heardAt) >= silentPairTimeout+r.contendedTime && workedAt.Sub(heardAt) >= silenceThreshold {
			r.cancel(errSilent)
		}
	}
}

// checkGatewayLocked makes a request that the client does not delay, and for which it replaces a silent connection.
// No pair has been heard since silentSince.
func (p *Peer) checkGatewayLocked(silentSince, now time.Time) {
	m := &p.liveness
	m.checkedAt, m.answeredAt = now, time.Time{}
	p.goroutines.Go(func() {
		ctx, cancel := context.WithTimeout(p.ctx, maxFaultTime)
		defer cancel()
		if _, err := p.client.GetBalance(ctx); err != nil {
			return
		}
		p.mutex.Lock()
		defer p.mutex.Unlock()
		answeredAt, hasReconnected := time.Now(), m.welcomedAt.After(silentSince)
		if !hasReconnected && answeredAt.Sub(now) < promptReplyTime {
			m.answeredAt = answeredAt
			return
		}
		silentPairs := slices.DeleteFunc(p.listConnectedPairsLocked(), func(r *pair) bool { return !r.isSilentLocked(answeredAt) })
		if m.recoveredAt.After(now) && len(silentPairs) == 0 {
			return // The app or the clock has reported the fault first.
		}
		if !hasReconnected && p.settings.UploadBitsPerSecond > 0 && answeredAt.Sub(silentSince) >= silentPairTimeout {
			p.client.HandleNetworkChange() // Its downloaders have ended their pairs, and wait for a new address.
		}
		p.recoverPairsLocked(silentPairs, answeredAt)
	})
}

// recoverPairsLocked follows a fault of the Peer's own network. It ends deadPairs, and lets the Peer pair with
// the same uploaders again at once.
func (p *Peer) recoverPairsLocked(deadPairs []*pair, now time.Time) {
	for _, r := range deadPairs {
		r.cancel(errNetworkChanged)
	}
	for _, s := range p.downloader.sources {
		if s.state == pairConnecting || s.ctx.Err() != nil {
			s.cancel(errNetworkChanged)
			p.downloader.planner.Disconnect(s.plan)
		}
	}
	p.liveness.recoveredAt = now
	p.exclusions.forgiveFailures(now.Add(-maxFaultTime))
	p.downloader.planner.ForgetCandidates()
}

// searchForLostUploaderLocked keeps a Peer without pairs from leaving the search to its periodic frame, while
// the uploader that it has lost may be about to return, or once a short exclusion has ended.
func (p *Peer) searchForLostUploaderLocked(now time.Time) {
	m := &p.liveness
	if now.Sub(m.uploaderLostAt) < returnTimeout && now.Sub(m.searchedAt) >= returnSearchInterval {
		m.searchedAt = now
		p.downloader.planner.ResetSearch()
	}
	if !m.retryAt.IsZero() && now.After(m.retryAt) {
		m.retryAt = time.Time{}
		p.downloader.planner.ResetSearch()
	}
}

// recordAddressLocked receives the address at which the tracker has named account. If that shows the return of a lost
// uploader, an offer to its old address can only time out, and must not delay the offer to the new one.
func (p *Peer) recordAddressLocked(account payword.AccountID, address client.PeerID) {
	if !p.exclusions.recordAddress(account, address) {
		return
	}
	for _, s := range p.downloader.sources {
		if s.account == account && s.state == pairConnecting {
			s.cancel(errNetworkChanged)
			p.downloader.planner.Disconnect(s.plan)
		}
	}
}

// recordExclusionLocked excludes the uploader of a source that has ended with cause.
func (s *source) recordExclusionLocked(cause error, isOrderly bool, now time.Time) {
	p := s.peer
	// The uploader may have closed the pair during the fault, and that arrives only after it.
	if recoveredAt := p.liveness.recoveredAt; s.startedAt.Before(recoveredAt) && now.Sub(recoveredAt) < silentPairTimeout {
		p.downloader.planner.ResetSearch()
		return
	}
	p.exclusions.recordPairEnd(s.account, isOrderly && !s.isStalled, s.isProven(), now)
	// A pair that never connected would most likely fail again.
	if until := p.exclusions[s.account].until; !s.heardAt.IsZero() && until.Sub(now) <= firstFaultAvoidDuration {
		p.liveness.retryAt = until
	}
	// An uploader that is heard, and yet leaves a request unanswered, has no fault of the network to blame.
	isBroken := !isOrderly && !s.isStalled && !errors.Is(cause, errUnanswered) || s.isSilentLocked(now)
	if s.isProven() && isBroken {
		p.exclusions.recordBrokenAddress(s.account, s.plan.Peer)
		p.liveness.uploaderLostAt, p.liveness.searchedAt = now, time.Time{}
	}
}
