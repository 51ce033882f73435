package tracker

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/base/ratelimit"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// maxRelayBacklog is the unsent output above which a gateway receives no signals. It
	// keeps them from delaying the ledger's replies on a congested connection.
	maxRelayBacklog = 1 << 20
	// offerStripeCount is the number of mutexes among which the accounts are divided.
	offerStripeCount = 32
)

// broadcastLimit bounds the releases that a tracker sends to all gateways.
var broadcastLimit = ratelimit.NewLimitPerSecond(500, 10*time.Second)

// relay passes signals between gateways. It does not use the index, and is safe for concurrent use.
type relay struct {
	startTime    time.Time
	offerLimit   ratelimit.Limit
	offerStripes [offerStripeCount]offerStripe
	// routes holds the gateways that have registered. A change replaces the map.
	routes atomic.Pointer[map[wire.Route]routeOwner]

	// mutex guards broadcastBucket and the changes of routes.
	mutex           sync.Mutex
	broadcastBucket ratelimit.Bucket
}

type routeOwner struct {
	*Session
	// instance is wire.Register.Instance.
	instance uint64
}

type offerStripe struct {
	mutex sync.Mutex
	// buckets holds only those that were not full at the last removeFullBuckets.
	buckets map[payword.AccountID]ratelimit.Bucket
}

func newRelay(offerLimit ratelimit.Limit) *relay {
	r := &relay{startTime: time.Now(), offerLimit: offerLimit}
	r.routes.Store(&map[wire.Route]routeOwner{})
	for index := range r.offerStripes {
		r.offerStripes[index].buckets = make(map[payword.AccountID]ratelimit.Bucket)
	}
	return r
}

func (r *relay) getRoutes() map[wire.Route]routeOwner { return *r.routes.Load() }

// addRoute gives a route to g, unless another instance has it. If the same instance had it, that
// gateway has replaced a connection whose end has not arrived here, and replaced is its session.
func (r *relay) addRoute(g *Session, registration wire.Register) (isAdded bool, replaced *Session) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	owner, isOwned := r.getRoutes()[registration.Route]
	if isOwned && owner.instance != registration.Instance {
		return false, nil
	}
	routes := maps.Clone(r.getRoutes())
	routes[registration.Route] = routeOwner{g, registration.Instance}
	r.routes.Store(&routes)
	return true, owner.Session
}

// removeRoute has no effect if g has no route.
func (r *relay) removeRoute(g *Session) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	routes := maps.Clone(r.getRoutes())
	maps.DeleteFunc(routes, func(_ wire.Route, owner routeOwner) bool { return owner.Session == g })
	r.routes.Store(&routes)
}

// chargeOffer reports whether account is within its limit on offers.
func (r *relay) chargeOffer(account payword.AccountID, wallTime time.Time) bool {
	stripe := &r.offerStripes[account[0]%offerStripeCount]
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	bucket := stripe.buckets[account]
	isAdmitted := r.offerLimit.Take(&bucket, 1, wallTime.Sub(r.startTime)) == 0
	stripe.buckets[account] = bucket
	return isAdmitted
}

func (r *relay) chargeBroadcast(wallTime time.Time) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return broadcastLimit.Take(&r.broadcastBucket, 1, wallTime.Sub(r.startTime)) == 0
}

func (r *relay) removeFullBuckets() {
	now := time.Since(r.startTime)
	for index := range r.offerStripes {
		stripe := &r.offerStripes[index]
		stripe.mutex.Lock()
		maps.DeleteFunc(stripe.buckets, func(_ payword.AccountID, bucket ratelimit.Bucket) bool { return bucket.IsFull(now) })
		stripe.mutex.Unlock()
	}
}

// forwardSignal passes the wire.Relay in message to the gateway of receiver. All gateways send
// the signals of an account to one tracker, so its limit on offers holds across them.
func (r *relay) forwardSignal(source *Session, receiver protocol.PeerID, message protocol.RawMessage, wallTime time.Time) error {
	decoded, err := wire.DecodeRelay(message)
	if err != nil {
		return err
	}
	signal := &decoded.Signal
	if receiver == wire.PayeeOfRelease {
		if signal.Kind == protocol.SignalRelease && r.chargeOffer(signal.Account, wallTime) && r.chargeBroadcast(wallTime) {
			for _, destination := range r.getRoutes() {
				destination.output.addItem(receiver, message, maxRelayBacklog)
			}
		}
		return nil
	}
	destination, isKnown := r.getRoutes()[wire.FindRoute(receiver)]
	isAdmitted := isKnown && (signal.Kind != protocol.SignalOffer || r.chargeOffer(signal.Account, wallTime))
	if isAdmitted && destination.output.addItem(receiver, message, maxRelayBacklog) {
		return nil
	}
	if signal.Kind != protocol.SignalGone {
		source.output.addReply(signal.Peer, wire.AppendRelay(nil, wire.BuildGone(receiver)))
	}
	return nil
}
