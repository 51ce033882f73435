package peer

import (
	"time"

	"github.com/novellastream/chunkpay/protocol"
)

// Source is the provenance of a chunk.
type Source uint8

// The sources.
const (
	// SourceStore marks a chunk that the Store held when the Peer started.
	SourceStore Source = iota
	SourceOrigin
	SourcePeer
)

// Statistics is a snapshot of a Peer. Its counters start at 0 with the Peer.
type Statistics struct {
	// OriginBytes and PeerBytes count all chunk bytes received, including
	// duplicates and, from peers, corrupt or incomplete chunks.
	OriginBytes, PeerBytes int64
	// TURNBytes is the part of PeerBytes that a TURN server has relayed, and LocalBytes the part that
	// came directly from the viewer's own network.
	TURNBytes, LocalBytes int64
	// ReadBytes is the part of all received bytes that the player has read, each chunk once.
	ReadBytes int64
	// BufferedBytes is the part that is ahead of the play position and unread.
	BufferedBytes int64
	// BufferedTime is the play time of the consecutive cached chunks from the
	// play position.
	BufferedTime time.Duration
	CacheBytes   int64
	// UploadedBytes counts the chunks sent in full.
	UploadedBytes int64
	// MonthlyUploadedBytes is the Size of the Uplink's Counter.
	MonthlyUploadedBytes int64
	// TokensOwed is the price of UploadedBytes, and TokensReceived what has been paid.
	TokensOwed, TokensReceived int64
	// Spent is the price of the tokens paid, and Earned the value of
	// TokensReceived after fees and losses, in micro-credits. After a broken pair, Spent is an upper
	// bound and Earned a lower bound until the ledger has stated how far its chains are credited.
	Spent, Earned uint64
	// Lost is the value of the earned tokens, this Peer's or its wallet's, that the
	// ledger refused permanently. Unknown is that of the tokens that can no longer be
	// redeemed, but may have been credited.
	Lost, Unknown uint64
	// UploaderCount is the number of connected peers that this one downloads from,
	// and DownloaderCount the number that download from it.
	UploaderCount, DownloaderCount int
	// StandbyCount is the number of connected uploaders in reserve.
	StandbyCount int
	// OfferCount is the number of offers sent, PairCount the number of pairs that took
	// a slot, and RelayedPairCount those of them that a neighbour signalled.
	OfferCount, PairCount, RelayedPairCount int64
	// BusyCount is the number of this Peer's requests that were answered as busy.
	BusyCount int64
	BanCount  int
	// PeersEnabled is false if the operator has switched peers off for the account.
	PeersEnabled bool
	// NAT is the kind that the Peer has last announced.
	NAT protocol.NATKind
}

// Statistics returns the current statistics. It also works after Close.
func (p *Peer) Statistics() Statistics {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	statistics := p.statistics
	if p.client != nil {
		wallet := p.usage.readStats()
		statistics.TokensReceived, statistics.Spent, statistics.Earned = wallet.TokensEarned, uint64(wallet.CreditPaid), uint64(wallet.CreditEarned)
		statistics.Lost, statistics.Unknown = uint64(wallet.CreditLost), uint64(wallet.CreditUnknown)
	}
	statistics.CacheBytes, statistics.PeersEnabled = p.cache.size, p.peersEnabled
	statistics.MonthlyUploadedBytes = p.uploader.link.Counter.Size()
	statistics.NAT = p.announcer.announced.Reachability.NAT
	statistics.BufferedTime = p.cache.measureBufferLocked(time.Now())
	for id := p.window.cursor; p.window.contains(id); id.Index++ {
		if entry := p.cache.find(id); entry != nil && entry.unread {
			statistics.BufferedBytes += int64(entry.size)
		}
	}
	for _, source := range p.downloader.sources {
		if source.state == pairActive {
			statistics.UploaderCount++
		}
		if source.state == pairStandby {
			statistics.StandbyCount++
		}
	}
	for _, sink := range p.uploader.sinks {
		if sink.state == pairActive {
			statistics.DownloaderCount++
		}
	}
	return statistics
}
