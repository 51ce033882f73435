package peer

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/manifest"
)

// The path is a queue without a limit. At most two chunks are unpaid.
func TestPairRateFollowsItsPath(t *testing.T) {
	const linkRate, roundTrip = 50_000_000, 60 * time.Millisecond
	var pacer pairPacer
	now, tokenCount := time.Unix(1000, 0), int64(0)
	pathFreeAt, tokenAt := now, now
	for _, pathRate := range []int64{4_000_000, 1_500_000, 20_000_000} {
		var start time.Time
		const warmUpCount, measuredCount = 20, 100
		for index := range warmUpCount + measuredCount {
			if index == warmUpCount {
				start = now
			}
			tokenCount++
			chunk := sentChunk{tokenCount: tokenCount, size: manifest.ChunkSize, startedAt: now}
			for remainingSize := chunk.size; remainingSize > 0; {
				size := dividePieces(pacer.limitPieceSize(remainingSize), linkRate, pieceDuration)
				now = pacer.reservePiece(size, linkRate, now.Add(computeLinkTime(size, linkRate)))
				pathFreeAt = now.Add(max(pathFreeAt.Sub(now), 0) + computeLinkTime(size, pathRate))
				remainingSize -= size
			}
			chunk.endedAt = now
			pacer.recordSent(chunk)
			pacer.recordTokens(tokenCount-1, roundTrip, linkRate, tokenAt)
			now, tokenAt = now.Add(max(tokenAt.Sub(now), 0)), pathFreeAt.Add(roundTrip)
		}
		throughput := 8 * measuredCount * manifest.ChunkSize / now.Sub(start).Seconds()
		if rate := pacer.getRate(linkRate); throughput < 0.9*float64(pathRate) || rate > 2*pathRate {
			t.Errorf("a path of %d bit/s carries %.0f at a rate of %d, expected at least 90%% at no more than twice its rate", pathRate, throughput, rate)
		}
	}
}
