package payments

import (
	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/payword"
)

// pair is a downloader and an uploader, with the connection between them.
type pair struct {
	w                    *world
	downloader, uploader *process
	payer                *client.Payer
	payee                *client.Payee
	// inTransit holds the downloader's messages that the uploader has not received. Each returns false if it is refused.
	inTransit []func() bool
}

// offerPair returns nil if the offer fails or the candidate has exited.
func (w *world) offerPair(downloader *process, candidate client.Candidate) *pair {
	payer, err := downloader.Offer(candidate, nil, 0, nil)
	if err != nil {
		return nil
	}
	for _, uploader := range w.listRunning() {
		if uploader.Handle() == candidate.Handle {
			return &pair{w: w, downloader: downloader, uploader: uploader, payer: payer, payee: uploader.NewPayee(downloader.viewer.account)}
		}
	}
	payer.Close()
	return nil
}

func (p *pair) sendCommitments() {
	for _, commitment := range p.payer.TakeCommitments() {
		p.w.recordTakenChain(p.downloader, commitment)
		p.inTransit = append(p.inTransit, func() bool {
			err := p.payee.AcceptCommitment(commitment)
			if err == nil {
				p.w.recordAcceptedIndex(p.uploader, commitment.Terms, 0)
			}
			return err == nil
		})
	}
}

// transferChunk uploads one chunk and sends its payment, and reports whether the uploader's limits allow that.
func (p *pair) transferChunk() bool {
	if p.payer.FundedBytes() < payword.ChunkSize || p.payee.Reserve(payword.ChunkSize) != nil {
		return false
	}
	payments, err := p.payer.Pay(payword.ChunkSize)
	for _, payment := range payments {
		terms := p.w.recordRevealedIndex(p.downloader, payment)
		p.inTransit = append(p.inTransit, func() bool {
			_, err := p.payee.AcceptPayment(payment)
			if err == nil {
				p.w.recordAcceptedIndex(p.uploader, terms, payment.Index)
			}
			return err == nil
		})
	}
	return err == nil
}

// deliverMessages reports whether the uploader has accepted all that were in transit.
func (p *pair) deliverMessages() bool {
	messages := p.inTransit
	p.inTransit = nil
	for _, deliver := range messages {
		if !deliver() {
			return false
		}
	}
	return true
}
