package pairing

import (
	"errors"
	"math"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// slotFundingDelay is how long a required slot waits for others to connect, so that one frame funds them all.
	slotFundingDelay = 200 * time.Millisecond
	// minReserveTokens is the available balance below which standby pairs would withhold
	// funds from the slots.
	minReserveTokens = 1024
	// The pause after a refusal, and between the reads of an empty balance, doubles from
	// minFundsPause to maxFundsPause.
	minFundsPause = 8 * time.Second
	maxFundsPause = time.Minute

	// reserveDuration is how long the standby pairs should last at the mean rate of churn.
	// It exceeds the time between periodic frames, since ends come in bursts.
	reserveDuration = 90 * time.Second
	// A new viewer's rate of churn is that of pairs with assumedPairLifetime, observed for assumedChurnTime.
	assumedPairLifetime, assumedChurnTime = 2 * time.Minute, 3 * time.Minute
	// churnTimeConstant is the averaging time of that rate. With a shorter one, the reserve follows chance
	// and waves of exits, and more of its chains never pay. See journal/decisions/unused-chains.md.
	churnTimeConstant = 10 * time.Minute
)

// funds keeps a viewer that cannot pay from offering pairs.
type funds struct {
	// pausedUntil ends the pause after a refusal. nextReadAt is the earliest read of an empty balance.
	pausedUntil, nextReadAt time.Time
	pause                   time.Duration
}

// extendPause doubles the pause, and returns its end.
func (f *funds) extendPause(now time.Time) time.Time {
	f.pause = min(max(2*f.pause, minFundsPause), maxFundsPause)
	return now.Add(f.pause)
}

// check reports whether a new pair could be funded, and whether a standby pair could.
func (f *funds) check(service Service, now time.Time) (canOpen, canReserve bool) {
	balance := service.LastFunds()
	if balance.IsKnown && balance.AvailableTokens == 0 {
		// A balance read costs the service less than a pair that is refused.
		if now.After(f.pausedUntil) && now.After(f.nextReadAt) {
			f.nextReadAt = f.extendPause(now)
			service.RefreshBalance()
		}
		return false, false
	}
	canOpen = !now.Before(f.pausedUntil)
	// Uploaders that never finalize could otherwise lock the whole balance in standby chains.
	return canOpen, canOpen && balance.AvailableTokens >= max(minReserveTokens, balance.EscrowTokens)
}

// requestFunds sets a deadline for the chains that cannot wait for the periodic frame.
// That frame then funds all other pairs too.
func (p *Planner) requestFunds(counts pairCounts) {
	var delay time.Duration
	if counts.connecting > 0 && counts.fundedSlots > 0 {
		delay = slotFundingDelay
	}
	for _, pair := range p.pairs {
		if pair.hasSlot && pair.isConnected && !pair.isFunded {
			pair.Payer.RequestFunds(delay)
		}
	}
}

// HandleFunding follows a notification from the Payer of pair, and the pair's connection.
// It returns the commitments that the host must now send to the uploader.
func (p *Planner) HandleFunding(pair *Pair, now time.Time) []*payword.Commitment {
	var commitments []*payword.Commitment
	if pair.isConnected {
		commitments = pair.Payer.TakeCommitments()
	}
	if len(commitments) > 0 {
		pair.isFunded, p.funds.pause = true, 0
		pair.relayBudget += OffersPerCommitment * len(commitments)
	}
	if refusal, refused := errors.AsType[*client.Error](pair.Payer.Err()); refused && !refusal.Reason.Retryable() {
		if !now.Before(p.funds.pausedUntil) {
			p.funds.pausedUntil = p.funds.extendPause(now)
		}
		// The Payer would repeat its request for as long as the pair lasts.
		if pair.Payer.FundedBytes() < payword.ChunkSize {
			p.Disconnect(pair)
		}
	}
	return commitments
}

// churnEstimate measures how often the pairs in slots end.
type churnEstimate struct {
	// endCount is the number of ends in observedSeconds. Both are decayed with churnTimeConstant to updatedAt.
	endCount, observedSeconds float64
	updatedAt                 time.Time
}

func (c *churnEstimate) decay(now time.Time) {
	if elapsed := now.Sub(c.updatedAt); elapsed > churnTimeConstant/128 {
		weight := math.Exp(-float64(elapsed) / float64(churnTimeConstant))
		c.endCount *= weight
		c.observedSeconds = weight*c.observedSeconds + (1-weight)*churnTimeConstant.Seconds()
		c.updatedAt = now
	}
}

func (c *churnEstimate) recordEnd(now time.Time) {
	if !c.updatedAt.IsZero() {
		c.decay(now)
		c.endCount++
	}
}

// computeReserveSize returns the number of standby pairs to keep. One Open funds them all.
func (c *churnEstimate) computeReserveSize(slotCount int, now time.Time) int {
	if c.updatedAt.IsZero() {
		c.observedSeconds, c.updatedAt = assumedChurnTime.Seconds(), now
		c.endCount = float64(slotCount) * c.observedSeconds / assumedPairLifetime.Seconds()
	}
	c.decay(now)
	size := math.Ceil(c.endCount / c.observedSeconds * reserveDuration.Seconds())
	return int(min(max(size, 1), protocol.MaxChainsPerOpen))
}
