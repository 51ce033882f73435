package peer

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// minPairRate keeps a slow path eligible for a chunk, so that it is measured again.
	minPairRate = retryRate
	// backlogMargin and one more round trip allow for the verification of a chunk and for a retransmission.
	backlogMargin = 40 * time.Millisecond
	// pairPieceDuration is the longest time of one piece at the pair's rate.
	pairPieceDuration = 2 * pieceDuration
)

// pairPacer holds the rate of one sink. The downloader's own link or the path's loss may allow far less
// than the uplink. Sent at the uplink's rate, a chunk would wait in the transport, and later compete
// with the next transfer. The token of each chunk shows when it was delivered, and so what the path carries.
// A downloader that pays late slows only its own pair.
type pairPacer struct {
	// rate is in bit/s. It is 0 until the path has limited a chunk.
	rate int64
	// freeAt is the end of the last piece's time at that rate.
	freeAt time.Time
	// undelivered holds the chunks whose token is due, oldest first.
	undelivered []sentChunk
	deliveredAt time.Time
	// lateCount counts the chunks that the path has delayed. The sink resets it.
	lateCount int
}

type sentChunk struct {
	// tokenCount is the number of the pair's tokens that covers the chunk.
	tokenCount         int64
	size               int
	startedAt, endedAt time.Time
}

// getRate returns the pair's rate on a link of linkRate.
func (p *pairPacer) getRate(linkRate int64) int64 { return min(cmp.Or(p.rate, linkRate), linkRate) }

// limitPieceSize returns the size of the next piece of remainingSize bytes.
func (p *pairPacer) limitPieceSize(remainingSize int) int {
	if p.rate == 0 {
		return remainingSize
	}
	return dividePieces(remainingSize, p.rate, pairPieceDuration)
}

// reservePiece returns when a piece may be sent, whose time on the link ends at linkEndAt.
// The rate grows with each piece, until a chunk is delivered late.
func (p *pairPacer) reservePiece(size int, linkRate int64, linkEndAt time.Time) time.Time {
	if p.rate == 0 {
		return linkEndAt
	}
	pieceTime := computeLinkTime(size, p.rate)
	p.freeAt = slices.MaxFunc([]time.Time{p.freeAt.Add(pieceTime), linkEndAt}, time.Time.Compare)
	if p.rate < linkRate {
		p.rate = int64(float64(p.rate) * math.Exp(fastGrowth*pieceTime.Seconds()))
	}
	return p.freeAt
}

// recordSent records a chunk whose last piece is about to be written, and which makes a token due.
func (p *pairPacer) recordSent(chunk sentChunk) { p.undelivered = append(p.undelivered, chunk) }

// recordTokens adjusts the rate to the chunks that the pair's first tokenCount tokens cover.
func (p *pairPacer) recordTokens(tokenCount int64, roundTrip time.Duration, linkRate int64, now time.Time) {
	for len(p.undelivered) > 0 && p.undelivered[0].tokenCount <= tokenCount {
		chunk, deliveredAt := p.undelivered[0], now.Add(-roundTrip)
		deliveryTime := min(deliveredAt.Sub(chunk.startedAt), deliveredAt.Sub(p.deliveredAt))
		p.undelivered, p.deliveredAt = slices.Delete(p.undelivered, 0, 1), deliveredAt
		if deliveredAt.Sub(chunk.endedAt) > roundTrip+backlogMargin && deliveryTime > 0 {
			p.lateCount++
			// One timeout of the transport, or one short chunk, at most halves the rate.
			deliveryRate := int64(8 * float64(chunk.size) / deliveryTime.Seconds())
			p.rate = max(min(deliveryRate, linkRate), p.getRate(linkRate)/2, minPairRate)
		}
	}
}
