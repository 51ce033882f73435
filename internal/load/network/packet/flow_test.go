package packet

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const messageSize = 16 << 10

// exactChannel delivers a message as soon as it has arrived.
var exactChannel = func() Protocol {
	protocol := DataChannel
	protocol.readDelay = 0
	return protocol
}()

// testFlow records the deliveries of a Flow.
type testFlow struct {
	*Flow
	unsentSize    int
	deliveryTimes []time.Duration
}

func (f *testFlow) HandleSent(size int) { f.unsentSize -= size }

func (f *testFlow) HandleDelivery(deliveredAt time.Duration) {
	f.deliveryTimes = append(f.deliveryTimes, deliveredAt)
}

func (f *testFlow) writeMessage(size int) {
	f.unsentSize += size
	f.Write(size)
}

func newTestFlow(network *Network, path Path, protocol Protocol) *testFlow {
	f := new(testFlow)
	f.Flow = NewFlow(network, path, protocol, f)
	return f
}

func newHost(uploadMbps, downloadMbps float64, delay time.Duration, lossFraction float64) *Host {
	link := Link{QueueLength: 50 * time.Millisecond, Delay: delay, LossFraction: lossFraction}
	host := &Host{Uplink: link, Downlink: link}
	host.Uplink.BitsPerSecond, host.Downlink.BitsPerSecond = uploadMbps*1e6, downloadMbps*1e6
	return host
}

// saturateFlows keeps the send buffers of flows filled for duration, and returns the rate of each in Mbit/s.
func saturateFlows(network *Network, duration time.Duration, flows ...*testFlow) (rates []float64) {
	start := network.now
	for now := start; now < start+duration; now += Resolution {
		network.Advance(now)
		for _, f := range flows {
			for f.unsentSize < 8*messageSize {
				f.writeMessage(messageSize)
			}
		}
	}
	for _, f := range flows {
		firstIndex, _ := slices.BinarySearch(f.deliveryTimes, start)
		rates = append(rates, float64(len(f.deliveryTimes)-firstIndex)*messageSize*8e-6/duration.Seconds())
	}
	return rates
}

// The expected rates are those of saturated data channels between two Chromium browsers, from second 10 to
// second 30, with the loss on an uplink of 50 Mbit/s. journal/decisions/internet-model.md has the runs.
func TestDataChannelRateMatchesChromium(t *testing.T) {
	for _, testCase := range []struct {
		roundTripMillis, connectionCount int
		lossPercent, expectedMbps        float64
	}{
		{20, 1, 0, 45.6}, {20, 1, 0.1, 17.5}, {40, 1, 0.1, 9.0}, {80, 1, 0.1, 4.6}, {150, 1, 0.1, 2.1}, {80, 4, 0.1, 17.7},
		{20, 1, 0.5, 8.7}, {40, 1, 0.5, 3.8}, {80, 1, 0.5, 1.8}, {150, 1, 0.5, 0.98}, {40, 1, 1, 2.8},
	} {
		network := NewNetwork(1)
		delay := time.Duration(testCase.roundTripMillis) * time.Millisecond / 4
		path := Path{Sender: newHost(50, 100, delay, testCase.lossPercent/100), Receiver: newHost(50, 100, delay, 0)}
		var flows []*testFlow
		for range testCase.connectionCount {
			flows = append(flows, newTestFlow(network, path, DataChannel))
		}
		saturateFlows(network, 10*time.Second, flows...)
		var total float64
		for _, rate := range saturateFlows(network, 200*time.Second, flows...) {
			total += rate
		}
		t.Logf("%+v: %.2f Mbit/s", testCase, total)
		estimate := min(DataChannel.EstimateRate(4*delay, testCase.lossPercent/100)/1e6*float64(len(flows)), 46)
		if ratio := estimate / total; ratio < 0.9 || ratio > 1.1 {
			t.Errorf("%+v: the estimate is %.2f Mbit/s, expected about the simulated %.2f", testCase, estimate, total)
		}
		if ratio := total / testCase.expectedMbps; ratio < 0.7 || ratio > 1.3 {
			t.Errorf("%+v: the rate is %.2f Mbit/s, expected a difference of at most 30%%", testCase, total)
		}
	}
}

func TestMessageTakesTheDelaysAndLinkTimes(t *testing.T) {
	network := NewNetwork(1)
	path := Path{newHost(1, 0, 5*time.Millisecond, 0), newHost(0, 2, 7*time.Millisecond, 0), 3 * time.Second}
	f := newTestFlow(network, path, exactChannel)
	f.writeMessage(1000 - DataChannel.headerSize)
	network.Advance(time.Minute)
	expected := []time.Duration{(8 + 5 + 3000 + 4 + 7) * time.Millisecond}
	if !slices.Equal(f.deliveryTimes, expected) {
		t.Errorf("deliveries are at %v, expected %v", f.deliveryTimes, expected)
	}
}

func TestFlowsShareAnUplink(t *testing.T) {
	network, uploader := NewNetwork(1), newHost(10, 100, 5*time.Millisecond, 0)
	first := newTestFlow(network, Path{Sender: uploader, Receiver: newHost(0, 100, 5*time.Millisecond, 0)}, DataChannel)
	second := newTestFlow(network, Path{Sender: uploader, Receiver: newHost(0, 100, 5*time.Millisecond, 0)}, DataChannel)
	rates := saturateFlows(network, time.Minute, first, second)
	if total := rates[0] + rates[1]; total < 9 || total > 9.3 || slices.Min(rates) < 3 {
		t.Errorf("the rates are %.2f Mbit/s, expected similar parts of the uplink's payload rate of 9.26", rates)
	}
}

func newOriginFlow(network *Network, viewer *Host) *testFlow {
	path := Path{new(Host), viewer, time.Millisecond}
	return newTestFlow(network, path, NewOriginProtocol(path))
}

func TestOriginFillsTheDownlinkDespiteLoss(t *testing.T) {
	network := NewNetwork(1)
	origin := newOriginFlow(network, newHost(0, 12, 9*time.Millisecond, 0.02))
	if rate := saturateFlows(network, 10*time.Second, origin)[0]; rate < 11 || rate > 11.6 {
		t.Errorf("the origin's rate is %.2f Mbit/s, expected the downlink's payload rate of 11.58", rate)
	}
}

// Linux sent a segment of video every 4 s with BBR. The expected values are the medians of what UDP probes
// met during the responses, above their lowest round trip. Repeated runs differed by up to 13 ms.
func TestOriginQueueMatchesLinux(t *testing.T) {
	for _, testCase := range []struct{ downloadMbps, delayMillis, jitterMillis, segmentSize, expectedMillis int }{
		{12, 9, 0, 2_500_000, 26}, {25, 9, 0, 2_500_000, 17}, {100, 9, 0, 4_000_000, 10}, {30, 25, 0, 4_000_000, 9},
		{50, 8, 2, 4_000_000, 24}, {100, 10, 2, 4_000_000, 16},
		{8, 15, 10, 1_250_000, 47}, {50, 12, 10, 4_000_000, 39}, {30, 25, 15, 4_000_000, 33},
	} {
		network, jitter := NewNetwork(1), time.Duration(testCase.jitterMillis)*time.Millisecond
		viewer := newHost(0, float64(testCase.downloadMbps), time.Duration(testCase.delayMillis)*time.Millisecond, 0)
		viewer.Uplink.Jitter, viewer.Downlink.Jitter = jitter, jitter
		origin := newOriginFlow(network, viewer)
		var delays []time.Duration
		for index := range 8 {
			network.Advance(time.Duration(index) * 4 * time.Second)
			for origin.writeMessage(testCase.segmentSize); len(origin.deliveryTimes) == index; {
				network.Advance(network.now + 10*time.Millisecond)
				delays = append(delays, max(viewer.Downlink.freeAt-network.now, 0))
			}
		}
		slices.Sort(delays)
		median := int((delays[len(delays)/2] + jitter).Milliseconds())
		t.Logf("%+v: %d ms", testCase, median)
		if max(median-testCase.expectedMillis, testCase.expectedMillis-median) > 13 {
			t.Errorf("%+v: the median queueing delay is %d ms", testCase, median)
		}
	}
}

func TestLossDelaysLaterMessages(t *testing.T) {
	const delay = 40 * time.Millisecond
	network := NewNetwork(1)
	probes := newTestFlow(network, Path{Sender: newHost(0, 0, delay, 0.02), Receiver: new(Host)}, exactChannel)
	for index := range time.Duration(1000) {
		network.Advance(index * delay)
		probes.writeMessage(30)
	}
	network.Advance(time.Minute)
	var delays []time.Duration
	for index, deliveredAt := range probes.deliveryTimes {
		delays = append(delays, deliveredAt-time.Duration(index)*delay)
	}
	slices.Sort(delays)
	// About 20 probes are lost. Each waits for three later ones and a round trip, and holds those back.
	delayedCount := len(delays) - slices.IndexFunc(delays, func(actual time.Duration) bool { return actual > delay })
	if len(delays) != 1000 || delays[0] != delay || delayedCount < 60 || delayedCount > 200 || delays[999] < 5*delay {
		t.Errorf("%d of %d probes were delayed, from %v to %v; expected 60 to 200 of 1000, by at least 160 ms",
			delayedCount, len(delays), delays[0], delays[len(delays)-1])
	}
}

func TestLastPacketIsSentAgainAfterTheTimeout(t *testing.T) {
	network, sender := NewNetwork(1), newHost(0, 0, 10*time.Millisecond, 1)
	f := newTestFlow(network, Path{Sender: sender, Receiver: new(Host)}, exactChannel)
	f.writeMessage(100)
	network.Advance(500 * time.Millisecond)
	sender.Uplink.LossFraction = 0
	network.Advance(time.Minute)
	if expected := []time.Duration{(400 + 800 + 10) * time.Millisecond}; !slices.Equal(f.deliveryTimes, expected) {
		t.Errorf("deliveries are at %v, expected %v", f.deliveryTimes, expected)
	}
}

// runRandomFlows writes random messages to flows between random hosts, and waits until all are idle.
func runRandomFlows(seed uint64) (flows []*testFlow, messageCounts []int) {
	random, network := rand.New(rand.NewPCG(seed, 1)), NewNetwork(seed)
	var hosts []*Host
	for range 3 {
		host := newHost(0.5+20*random.Float64(), 0.5+20*random.Float64(), time.Duration(random.IntN(2e8)), random.Float64()/20)
		host.Uplink.Jitter, host.Downlink.QueueLength = time.Duration(random.IntN(3e7)), time.Duration(random.IntN(1e8))
		hosts = append(hosts, host)
	}
	for index := range 6 {
		path := Path{Sender: hosts[index%3], Receiver: hosts[random.IntN(3)]}
		flows = append(flows, newTestFlow(network, path, []Protocol{DataChannel, NewOriginProtocol(path)}[index%2]))
	}
	messageCounts = make([]int, len(flows))
	for range 200 {
		network.Advance(network.now + time.Duration(random.IntN(5e7)))
		index := random.IntN(len(flows))
		flows[index].writeMessage(1 + random.IntN(1<<random.IntN(16)))
		messageCounts[index]++
	}
	network.Advance(network.now + 10*time.Minute)
	return flows, messageCounts
}

func TestEveryMessageArrivesOnceAndInOrder(t *testing.T) {
	for seed := range uint64(50) {
		flows, messageCounts := runRandomFlows(seed)
		for index, f := range flows {
			if len(f.deliveryTimes) != messageCounts[index] || !slices.IsSorted(f.deliveryTimes) || f.unsentSize != 0 || f.sender.flightSize != 0 {
				t.Fatalf("seed %d, flow %d: %d of %d messages arrived, at %v; %d bytes are unsent and %d in flight",
					seed, index, len(f.deliveryTimes), messageCounts[index], f.deliveryTimes, f.unsentSize, f.sender.flightSize)
			}
		}
	}
}

func TestEqualSeedsGiveEqualResults(t *testing.T) {
	describeRun := func(seed uint64) string {
		flows, _ := runRandomFlows(seed)
		return fmt.Sprint(flows[0].deliveryTimes)
	}
	if first, second, other := describeRun(1), describeRun(1), describeRun(2); first != second || first == other {
		t.Errorf("seed 1 gave %s and then %s, and seed 2 gave %s", first, second, other)
	}
}

func BenchmarkSaturatedFlow(b *testing.B) {
	network := NewNetwork(1)
	path := Path{Sender: newHost(50, 100, 5*time.Millisecond, 0.0001), Receiver: newHost(50, 100, 5*time.Millisecond, 0)}
	f := newTestFlow(network, path, DataChannel)
	for b.Loop() {
		saturateFlows(network, time.Second, f)
		f.deliveryTimes = f.deliveryTimes[:0]
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(f.sender.firstNumber), "ns/packet")
}
