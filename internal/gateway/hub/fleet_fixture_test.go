package hub

import (
	"bytes"
	"testing"
	"testing/synctest"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/broker/tracker"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
)

const testTrackerCount = 3

// fleetFixture connects hubs to real tracker services, in memory.
type fleetFixture struct {
	t        *testing.T
	gateways []*hubFixture
	// services holds nil for a broker that is down.
	services [testTrackerCount]*tracker.Service
	channels map[*fakeChannel]struct{}
}

// fakeChannel is both ends of the connection between a hub and a tracker.
type fakeChannel struct {
	gateway  *hubFixture
	brokerID uint16
	session  *tracker.Session
	// items is guarded by the hub's mutex.
	items             []byte
	paused, congested bool
	// isReleased makes the channel that of a broker of release 0.5.0.
	isReleased bool
}

func (c *fakeChannel) BrokerID() uint16          { return c.brokerID }
func (c *fakeChannel) Send(items []byte, _ bool) { c.items = append(c.items, items...) }
func (c *fakeChannel) AcceptsExtensions() bool   { return !c.isReleased }
func (c *fakeChannel) Rank() uint8               { return 0 }
func (c *fakeChannel) IsCongested() bool         { return c.congested }
func (c *fakeChannel) Flush()                    {}
func (c *fakeChannel) Close(cause error) {
	c.gateway.t.Error("the tracker closed a connection:", cause)
}

func newFleetFixture(t *testing.T) *fleetFixture {
	fleet := &fleetFixture{t: t, channels: make(map[*fakeChannel]struct{})}
	for brokerID := range uint16(testTrackerCount) {
		fleet.startTracker(brokerID)
	}
	return fleet
}

func (fleet *fleetFixture) startTracker(brokerID uint16) {
	fleet.services[brokerID] = tracker.NewService(config.NewCluster().Gateway.Offers.BuildLimit(), 0)
	for _, gateway := range fleet.gateways {
		fleet.openChannel(gateway, brokerID)
	}
}

func (fleet *fleetFixture) stopTracker(brokerID uint16) {
	fleet.services[brokerID] = nil
	fleet.closeChannels(func(c *fakeChannel) bool { return c.brokerID == brokerID })
}

func (fleet *fleetFixture) connectGateway(gateway *hubFixture) {
	fleet.gateways = append(fleet.gateways, gateway)
	for brokerID := range uint16(testTrackerCount) {
		fleet.openChannel(gateway, brokerID)
	}
}

func (fleet *fleetFixture) openChannel(gateway *hubFixture, brokerID uint16) {
	c := &fakeChannel{gateway: gateway, brokerID: brokerID}
	c.session, fleet.channels[c] = fleet.services[brokerID].Connect(c), struct{}{}
	gateway.AddTracker(c)
	fleet.deliverItems()
}

func (fleet *fleetFixture) closeChannels(matches func(*fakeChannel) bool) {
	for c := range fleet.channels {
		if matches(c) {
			delete(fleet.channels, c)
			c.session.Close()
			c.gateway.RemoveTracker(c)
		}
	}
	fleet.deliverItems()
}

// deliverItems returns when no channel has items in either direction.
func (fleet *fleetFixture) deliverItems() {
	synctest.Wait()
	for moved := true; moved; {
		moved = false
		for c := range fleet.channels {
			moved = !c.paused && c.deliverItems() || moved
		}
	}
}

func (c *fakeChannel) deliverItems() (moved bool) {
	var items []byte
	c.gateway.Update(func() { items, c.items = c.items, nil })
	testutil.RequireNoError(c.gateway.t, c.session.QueueItems(items, false))
	synctest.Wait()
	_, replies, err := wire.ReadPacket(bytes.NewReader(c.session.AppendOutput(nil)), nil, wire.MaxRepliesSize)
	if err == nil {
		testutil.RequireNoError(c.gateway.t, c.gateway.ReceiveItems(c, replies))
	}
	return len(items)+len(replies) > 0
}

// readGauge returns the sum of a metric over the trackers.
func (fleet *fleetFixture) readGauge(name string) (sum int) {
	fleet.deliverItems()
	for _, service := range fleet.services {
		if service == nil {
			continue
		}
		registry := prometheus.NewRegistry()
		registry.MustRegister(service.Collectors()...)
		for _, family := range testutil.Must(registry.Gather()) {
			if family.GetName() == "chunkpay_tracker_"+name {
				sum += int(family.GetMetric()[0].GetGauge().GetValue())
			}
		}
	}
	return sum
}
