package packet

import (
	"testing"
	"time"
)

// datagramFlow also records the arrival time of each datagram, by its tag.
type datagramFlow struct {
	testFlow
	arrivalTimes map[int64]time.Duration
}

func (f *datagramFlow) HandleDatagram(tag int64) {
	f.arrivalTimes[tag] = time.Duration(f.network.nextTick) * Resolution
}

func newDatagramFlow(network *Network, lossFraction float64) *datagramFlow {
	f := &datagramFlow{arrivalTimes: map[int64]time.Duration{}}
	path := Path{Sender: newHost(50, 50, 10*time.Millisecond, lossFraction), Receiver: newHost(50, 50, 10*time.Millisecond, 0)}
	f.Flow = NewFlow(network, path, exactChannel, f)
	return f
}

func TestDatagramWaitsOnlyForTheMessageInProgress(t *testing.T) {
	network := NewNetwork(1)
	f := newDatagramFlow(network, 0)
	for range 8 {
		f.writeMessage(messageSize)
	}
	f.SendDatagram(11, 1)
	network.Advance(time.Minute)
	if arrivedAt := f.arrivalTimes[1]; len(f.deliveryTimes) != 8 || arrivedAt < f.deliveryTimes[0]-Resolution || arrivedAt > f.deliveryTimes[1] {
		t.Errorf("the datagram arrived at %v, expected it between the first two of the messages at %v", arrivedAt, f.deliveryTimes)
	}
}

func TestLostDatagramIsNotRepeatedAndBlocksNothing(t *testing.T) {
	const count = 2000
	network := NewNetwork(1)
	f := newDatagramFlow(network, 0.1)
	for tag := int64(1); tag <= count; tag++ {
		network.Advance(time.Duration(tag) * 40 * time.Millisecond)
		f.SendDatagram(11, tag)
	}
	f.writeMessage(messageSize)
	network.Advance(time.Hour)
	for tag, arrivedAt := range f.arrivalTimes {
		if delay := arrivedAt - time.Duration(tag)*40*time.Millisecond; delay > 22*time.Millisecond {
			t.Fatalf("datagram %d took %v, expected the path's 20ms", tag, delay)
		}
	}
	if arrivedCount := len(f.arrivalTimes); arrivedCount < 0.87*count || arrivedCount > 0.93*count || len(f.deliveryTimes) != 1 {
		t.Errorf("%d of %d datagrams and %d messages arrived, expected 90%% and 1", arrivedCount, count, len(f.deliveryTimes))
	}
}
