package stunserver

import (
	"hash/maphash"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/base/ratelimit"
)

const (
	// repliesPerSecond and replyBurst apply to one source. They cover a carrier's NAT with several hundred viewers at one address.
	repliesPerSecond = 100
	replyBurst       = 100
	// ipv6SourceBits is the prefix that a subscriber commonly has.
	ipv6SourceBits = 56
	// bucketCount bounds the memory. Sources that share a bucket share its rate.
	bucketCount = 1 << 18
)

// replyLimiter keeps the server from amplifying a flood of requests with a forged source.
//
// A reply cannot be as small as a browser's request: as IP packets, they have 60 and 48 bytes, or 92
// and 68 over IPv6. Beyond its rate, a source therefore gets a random half of its replies, which is at
// most 0.68 of the bytes of its requests. Dropping all of them would let a forger deny the service to
// the address that it names, whereas now that viewer's retransmissions pass.
type replyLimiter struct {
	limit ratelimit.Limit
	seed  maphash.Seed

	mutex   sync.Mutex
	buckets [bucketCount]ratelimit.Bucket
}

func newReplyLimiter() *replyLimiter {
	return &replyLimiter{limit: ratelimit.NewLimit(60*repliesPerSecond, replyBurst), seed: maphash.MakeSeed()}
}

func (l *replyLimiter) allowReply(source netip.Addr, now time.Duration) bool {
	source = source.Unmap()
	if source.Is6() {
		source = netip.PrefixFrom(source, ipv6SourceBits).Masked().Addr()
	}
	bucket := &l.buckets[maphash.Comparable(l.seed, source.As16())%bucketCount]
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.limit.Take(bucket, 1, now) == 0 || rand.N(2) == 0
}
