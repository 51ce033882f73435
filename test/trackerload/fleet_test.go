package trackerload_test

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/broker/tracker"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/gateway/trackerclient"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
)

// fleet connects gateways to real tracker services, in memory and in virtual time.
type fleet struct {
	t                *testing.T
	maxPartitionSize int
	random           *rand.Rand
	gateways         []*gateway
	brokers          map[uint16]*fleetBroker
}

type fleetBroker struct {
	*tracker.Service
	stop     context.CancelFunc
	channels []*channel
}

// channel is both ends of the connection between a gateway and a tracker.
type channel struct {
	t        *testing.T
	gateway  *gateway
	brokerID uint16
	session  *tracker.Session

	mutex sync.Mutex
	items []byte
}

func (c *channel) BrokerID() uint16        { return c.brokerID }
func (c *channel) Rank() uint8             { return 0 }
func (c *channel) AcceptsExtensions() bool { return true }
func (c *channel) IsCongested() bool       { return false }
func (c *channel) Flush()                  {}
func (c *channel) Close(cause error)       { c.t.Error("the tracker closed a connection:", cause) }

func (c *channel) Send(items []byte, _ bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.items = append(c.items, items...)
}

// deliverItems reports whether it has passed items in either direction.
func (c *channel) deliverItems() bool {
	c.mutex.Lock()
	items := c.items
	c.items = nil
	c.mutex.Unlock()
	c.session.RecordPacket()
	testutil.RequireNoError(c.t, c.session.QueueItems(items, false))
	synctest.Wait()
	packet := c.session.AppendOutput(nil)
	if len(packet) > 0 {
		testutil.RequireNoError(c.t, c.gateway.ReceiveItems(c, packet[wire.PacketHeaderSize:]))
	}
	return len(items)+len(packet) > 0
}

// newFleet must be called in a synctest bubble.
func newFleet(t *testing.T, gatewayCount, brokerCount, maxPartitionSize int) *fleet {
	t.Logf("seed %d", *seedFlag)
	f := &fleet{t: t, maxPartitionSize: maxPartitionSize, random: rand.New(rand.NewPCG(*seedFlag, 0)), brokers: map[uint16]*fleetBroker{}}
	for route := range wire.Route(gatewayCount) {
		f.gateways = append(f.gateways, newGateway(route))
		t.Cleanup(f.gateways[route].stop)
	}
	for brokerID := range uint16(brokerCount) {
		f.startBroker(brokerID)
	}
	return f
}

func (f *fleet) startBroker(brokerID uint16) {
	ctx, stop := context.WithCancel(f.t.Context())
	broker := &fleetBroker{Service: tracker.NewService(config.NewCluster().Gateway.Offers.BuildLimit(), 0), stop: stop}
	broker.MaxPartitionSize, f.brokers[brokerID] = f.maxPartitionSize, broker
	go broker.Run(ctx)
	for _, g := range f.gateways {
		c := &channel{t: f.t, gateway: g, brokerID: brokerID}
		c.session, broker.channels = broker.Connect(c), append(broker.channels, c)
		g.AddTracker(c)
	}
}

func (f *fleet) killBroker(brokerID uint16) {
	broker := f.brokers[brokerID]
	delete(f.brokers, brokerID)
	broker.stop()
	for _, c := range broker.channels {
		c.gateway.RemoveTracker(c)
	}
}

// deliverItems returns when no channel has items in either direction.
func (f *fleet) deliverItems() {
	for hasDelivered := true; hasDelivered; {
		hasDelivered = false
		for _, broker := range f.brokers {
			for _, c := range broker.channels {
				hasDelivered = c.deliverItems() || hasDelivered
			}
		}
	}
}

func (f *fleet) advanceClock(duration time.Duration) {
	const stepTime = 4 * trackerclient.ResyncStepInterval
	for range duration / stepTime {
		f.deliverItems()
		time.Sleep(stepTime)
	}
	f.deliverItems()
}

// addViewers divides count viewers among the gateways. They play the first chunkCount chunks.
func (f *fleet) addViewers(count int, chunkCount uint32) {
	for _, g := range f.gateways {
		g.update(func() {
			for range count / len(f.gateways) {
				g.SyncMembership(g.setViewer(len(g.viewers), drawViewer(f.random, f.random.Uint32N(chunkCount), count), f.random).peer)
			}
		})
	}
}

// visitViewers calls visit for every stride-th viewer, with the mutex of its gateway, and delivers the resulting items.
func (f *fleet) visitViewers(stride int, visit func(*gateway, *viewer)) {
	for _, g := range f.gateways {
		g.update(func() {
			for slot := 0; slot < len(g.viewers); slot += stride {
				visit(g, &g.viewers[slot])
			}
		})
		f.deliverItems()
	}
}

// readGauge returns a metric of the tracker of each running broker.
func (f *fleet) readGauge(name string) (values map[uint16]int, sum int) {
	values = map[uint16]int{}
	for brokerID, broker := range f.brokers {
		registry := prometheus.NewRegistry()
		registry.MustRegister(broker.Collectors()...)
		for _, family := range testutil.Must(registry.Gather()) {
			if family.GetName() == "chunkpay_tracker_"+name {
				values[brokerID] = int(family.GetMetric()[0].GetGauge().GetValue())
			}
		}
		sum += values[brokerID]
	}
	return values, sum
}
