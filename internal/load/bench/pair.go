package bench

import (
	"errors"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/verify"
	"github.com/novellastream/chunkpay/internal/load/workload"
	"github.com/novellastream/chunkpay/internal/viewer/pairing"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// nonpayerTrustCount is the number of chunks that every second nonpayer pays
// for, so that its window grows before it stops.
const nonpayerTrustCount = 24

// pair is the link from a downloader to one uploader, from its offer on.
type pair struct {
	downloader *viewer
	plan       *pairing.Pair
	// uploader and payee are nil until the offer arrives.
	uploader *viewer
	payee    *client.Payee
	// record is that of the last chain that was paid, or nil.
	record *verify.Chain
	// slot is nil until the pair is both granted and funded.
	slot *slot
	// offerID is 0 unless the offer went through a gateway.
	offerID   uint64
	paidCount int32
	// uploadIndex is the pair's index in uploader.uploads.
	uploadIndex int32

	isConnected, isGranted, isFunded, isClosed bool
}

func (p *pair) acceptOffer(uploader *viewer) {
	p.uploader, p.payee = uploader, uploader.client.NewPayee(p.downloader.account)
	p.uploadIndex, uploader.uploads = int32(len(uploader.uploads)), append(uploader.uploads, p)
}

// passCommitments hands the payer's new commitments to the payee.
func (p *pair) passCommitments(now time.Time) {
	if p.isClosed {
		return
	}
	v := p.downloader
	for _, commitment := range v.planner.HandleFunding(p.plan, now) {
		v.driver.Book.RecordOpened(&commitment.Terms)
		if err := p.payee.AcceptCommitment(commitment); err != nil {
			v.driver.Logger.Debug("uploader refused a commitment", "chain", commitment.Terms.Chain, "error", err)
			p.close(now, false)
			return
		}
		if !p.isFunded {
			v.loop.runAfter(v.driver.options.ViewerRoundTrip/2, func(now time.Time) {
				p.isFunded = true
				p.takeSlot(now)
			})
		}
	}
	v.updatePairs(now)
}

// takeSlot counts the pair as formed if it is granted and funded. It takes the slot
// that has been empty longest.
func (p *pair) takeSlot(now time.Time) {
	if p.isClosed || !p.isGranted || !p.isFunded || p.slot != nil {
		return
	}
	v, d := p.downloader, p.downloader.driver
	for index := range v.slots {
		if empty := &v.slots[index]; empty.pair == nil && (p.slot == nil || empty.precedes(p.slot)) {
			p.slot = empty
		}
	}
	taken := p.slot
	if taken.pair = p; taken.isDue {
		var relayedCount int64
		if p.plan.IsRelayed() {
			relayedCount = 1
		}
		d.Recorder.AddCountAt(now, measure.PairsFormed, 1)
		d.Recorder.AddCountAt(now, measure.PairsRelayed, relayedCount)
	}
	if !taken.emptiedAt.IsZero() {
		d.Recorder.AddSample(taken.emptiedAt, measure.ReplacementLatency, now.Sub(taken.emptiedAt))
	}
	if taken.isInitial {
		d.unpairedCount.Add(-1)
	}
	taken.isDue, taken.isInitial, taken.emptiedAt = false, false, time.Time{}
}

// transferChunk delivers one chunk and pays for it, if both sides' policies allow.
func (p *pair) transferChunk(now time.Time) bool {
	v, payer := p.downloader, p.plan.Payer
	if payer.FundedBytes() < payword.ChunkSize {
		return false
	}
	if v.isNonpayer() && p.paidCount >= v.session.Index%2*nonpayerTrustCount {
		return p.stealChunks(now)
	}
	if !p.serveChunk() {
		return false
	}
	d := v.driver
	payments, err := payer.Pay(payword.ChunkSize)
	for _, payment := range payments {
		if p.record == nil || p.record.ID() != payment.Chain {
			p.record = d.Book.FindChain(payment.Chain)
		}
		d.Book.RecordTokenSent(p.record, payment.Index)
		if _, err = p.payee.AcceptPayment(payment); err != nil {
			break
		}
		d.Book.RecordTokenAccepted(p.record, payment.Index)
	}
	if err != nil {
		if !errors.Is(err, client.ErrClosed) { // Either end may have just crashed.
			d.Logger.Warn("payment between honest viewers failed", "error", err)
		}
		p.close(now, false)
		return false
	}
	if p.paidCount++; p.paidCount == 1 {
		v.planner.MarkDelivered(p.plan)
	} else if p.paidCount == protocol.ProofChunkCount && !p.plan.IsRelayed() {
		v.client.ReportOutcome(p.plan.Handle.Account, protocol.PairServed)
	}
	return true
}

func (p *pair) serveChunk() bool {
	if p.payee.Reserve(payword.ChunkSize) != nil {
		return false
	}
	if p.uploader.isHonest {
		p.downloader.loop.counts.honestChunks++
	}
	return true
}

// stealChunks takes the uploader's whole window without paying, and ends the pair.
func (p *pair) stealChunks(now time.Time) bool {
	v := p.downloader
	if !v.unpaidDownloadLimiter.AllowN(now, 1) {
		return false
	}
	result := measure.CheaterResult{AttemptCount: 1}
	for p.serveChunk() {
		result.Gain += int64(v.client.Parameters().Price)
	}
	v.driver.Recorder.AddCheaterResult(workload.Nonpayer, result)
	v.planner.MarkDelivered(p.plan)
	p.close(now, false)
	return result.Gain > 0
}

// closeUnconnected ends an offer that has failed. The timeout of a pair's offer may outlast its first title.
func (p *pair) closeUnconnected(now time.Time) {
	if !p.isConnected && !p.plan.IsKept() {
		p.close(now, false)
	}
}

// close ends the pair, and has the downloader replace it.
func (p *pair) close(now time.Time, isUploaderGone bool) {
	if !p.isClosed {
		p.downloader.planner.Remove(p.plan, now)
		p.release(now, isUploaderGone)
		p.downloader.updatePairs(now)
	}
}

func (p *pair) leaveSlot(now time.Time) {
	if p.slot == nil {
		return
	}
	if p.slot.pair = nil; p.downloader.countsAsLoad() {
		p.slot.emptiedAt = now
	}
	p.slot = nil
	p.downloader.countDueSlots(now)
}

// release ends on both sides a pair that the planner no longer has, and empties its slot.
func (p *pair) release(now time.Time, isUploaderGone bool) {
	v := p.downloader
	p.isClosed = true
	delete(v.loop.offers, p.offerID)
	p.leaveSlot(now)
	switch payer := p.plan.Payer; {
	case payer == nil:
	case isUploaderGone:
		payer.Abandon()
	default:
		payer.Close()
	}
	if uploader := p.uploader; uploader != nil {
		lastIndex := len(uploader.uploads) - 1
		last := uploader.uploads[lastIndex]
		uploader.uploads[p.uploadIndex], last.uploadIndex = last, p.uploadIndex
		uploader.uploads[lastIndex] = nil
		uploader.uploads = uploader.uploads[:lastIndex]
		p.payee.Close()
	}
	// A list of introductions can outlast its relay, and must not retain an uploader that has exited.
	p.uploader, p.payee = nil, nil
}
