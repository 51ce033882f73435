package hub

import (
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/base/ratelimit"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// signalLifetime is how long a signal counts against its sender, and how long an
	// offer can be answered.
	signalLifetime = 16 * time.Second
	// signalOverhead is added to the size of each payload.
	signalOverhead = 256
	// maxBytesPerSender limits what one account sends to one viewer in signalLifetime.
	// It takes 135 ms on a link of 1 Mbit/s.
	maxBytesPerSender = 2 * (protocol.MaxSignalSize + signalOverhead)
)

// receivedBytesLimit applies to all senders together: 256 kbit/s, and a burst of 48 KiB.
var receivedBytesLimit = ratelimit.NewLimit(60*32<<10, 48<<10)

// signalLog is the budget of the signals that a viewer receives without having asked.
type signalLog struct {
	// entries is ordered by receivedAt. receivedBytesLimit bounds its length.
	entries []receivedSignal
	// Releases free escrow, so offers cannot use up their bucket.
	offerBytes, releaseBytes ratelimit.Bucket
}

type receivedSignal struct {
	sender       protocol.PeerID
	account      payword.AccountID
	receivedAt   time.Duration
	cost         uint16
	awaitsAnswer bool
}

// admitSignal records an offer or a release, unless it exceeds a limit.
func (l *signalLog) admitSignal(signal *protocol.Signal, now time.Duration) bool {
	l.removeExpired(now)
	cost, isOffer := len(signal.Payload)+signalOverhead, signal.Kind == protocol.SignalOffer
	senderBytes := cost
	for index := range l.entries {
		if entry := &l.entries[index]; entry.account == signal.Account {
			senderBytes += int(entry.cost)
		}
	}
	bucket := &l.releaseBytes
	if isOffer {
		bucket = &l.offerBytes
	}
	if senderBytes > maxBytesPerSender || receivedBytesLimit.Take(bucket, int64(cost), now) > 0 {
		return false
	}
	l.entries = append(l.entries, receivedSignal{signal.Peer, signal.Account, now, uint16(cost), isOffer})
	return true
}

// takeOffer marks one unanswered offer of sender as answered, and reports whether there was one.
func (l *signalLog) takeOffer(sender protocol.PeerID) bool {
	index := slices.IndexFunc(l.entries, func(entry receivedSignal) bool { return entry.sender == sender && entry.awaitsAnswer })
	if index >= 0 {
		l.entries[index].awaitsAnswer = false
	}
	return index >= 0
}

func (l *signalLog) removeExpired(now time.Duration) {
	for len(l.entries) > 0 && now-l.entries[0].receivedAt >= signalLifetime {
		l.entries = l.entries[1:]
	}
	if len(l.entries) == 0 {
		l.entries = nil
	}
}
