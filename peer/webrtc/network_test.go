package webrtc

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

var (
	serviceURLs = []string{"stun:service.test:7400", "stun:service.test:7401"}
	serviceOnly = serverChoice{service: serverSet{stunURLs: serviceURLs}}
	turnServers = []ICEServer{{URLs: []string{"turn:relay.test"}, Username: "viewer", Credential: "password"}}
)

func formatCandidate(priority int, address string, port int, typeName string) string {
	return fmt.Sprintf("a=candidate:1 1 udp %d %s %d typ %s\r\n", priority, address, port, typeName)
}

// formatHosts returns the host candidates of a dual-stack browser, whose IPv6 socket has port+1.
func formatHosts(port int) string {
	const name = "f90efe73-abce-4494-8909-79cfb29e27b0.local"
	return formatCandidate(201, name, port, "host") + formatCandidate(202, name, port+1, "host")
}

// gatherBehindNAT returns the candidates of that browser, whose NAT has given it publicPort at publicAddress.
func gatherBehindNAT(port int, publicAddress string, publicPort int) []candidate {
	return parseCandidates(formatHosts(port) + formatCandidate(101, publicAddress, publicPort, "srflx") + formatCandidate(102, "2001:db8::2", port+1, "srflx"))
}

// runDiscovery requires a discovery to be due, and ends it with samples.
func runDiscovery(t *testing.T, network *Network, now time.Time, samples ...[]candidate) (isNewFailure bool) {
	t.Helper()
	_, mustDiscover := network.pollReachability(now)
	testutil.RequireEqual(t, "a discovery is due", mustDiscover, true)
	result := discovery{queriedURLs: serviceURLs, samples: samples}
	for _, candidates := range samples {
		for _, entry := range candidates {
			if entry.typeIndex == typeReflexive {
				result.addAnswer(serviceURLs[0], entry.getIP())
			}
		}
	}
	if result.reachability.HasIPv4 {
		result.reachability.NAT = protocol.NATEndpointIndependent
	}
	return network.finishDiscovery(result, now)
}

func isDiscoveryDue(network *Network, now time.Time) bool {
	_, mustDiscover := network.pollReachability(now)
	network.isDiscovering = false
	return mustDiscover
}

// discoverHome returns a network whose NAT adds portOffset to each port.
func discoverHome(t *testing.T, now time.Time, portOffset int) *Network {
	network := new(Network)
	network.recordChange(now)
	var samples [][]candidate
	for port := 5000; port < 5030; port += 10 {
		samples = append(samples, gatherBehindNAT(port, "203.0.113.7", port+portOffset))
	}
	runDiscovery(t, network, now, samples...)
	return network
}

func TestConnectionAsksOneServerUnlessItsPortIsPredictable(t *testing.T) {
	now := time.Now()
	own := serverChoice{own: serverSet{stunURLs: []string{"stun:own.test"}}, service: serviceOnly.service}
	relayed := serverChoice{own: serverSet{turnServers: turnServers}, service: serviceOnly.service}
	for _, testCase := range []struct {
		name        string
		network     *Network
		servers     serverChoice
		isRelayOnly bool
		expected    string
	}{
		{"before a discovery", new(Network), serviceOnly, false, "stun:service.test:7400"},
		{"the application's server", new(Network), own, false, "stun:own.test"},
		{"a NAT that changes ports", discoverHome(t, now, 7), serviceOnly, false, "stun:service.test:7400"},
		{"a NAT that keeps ports", discoverHome(t, now, 0), serviceOnly, false, ""},
		{"TURN", discoverHome(t, now, 0), relayed, false, "turn:relay.test stun:service.test:7400"},
		{"only relays", new(Network), relayed, true, "turn:relay.test"},
	} {
		var urls []string
		for _, server := range testCase.network.planConnection(testCase.servers, testCase.isRelayOnly, now).listServers() {
			urls = append(urls, server.URLs...)
		}
		testutil.RequireEqual(t, testCase.name, strings.Join(urls, " "), testCase.expected)
	}
}

func TestPredictedCandidatesHaveThePortsOfTheNewSockets(t *testing.T) {
	now := time.Now()
	plan := discoverHome(t, now, 0).planConnection(serviceOnly, false, now)
	sdp := formatHosts(6000) + credentialLines + fingerprintLine + "a=setup:actpass\r\n"
	payload := testutil.Must(compressDescription(sdp, predictCandidates(plan.mappings, parseCandidates(sdp))...))
	for _, expected := range []string{" 101 203.0.113.7 6000 typ srflx", " 102 2001:db8::2 6001 typ srflx"} {
		if expanded := testutil.Must(expandDescription(payload)); !strings.Contains(expanded, expected) {
			t.Errorf("description lacks %q:\n%s", expected, expanded)
		}
	}
}

func TestSymmetricNATNeedsOnlyAStableAddress(t *testing.T) {
	for secondAddress, expected := range map[string]string{"203.0.113.7": "[203.0.113.7 2001:db8::2]", "203.0.113.8": "[]"} {
		var predictor portPredictor
		for index := range minConfirmations {
			candidates := gatherBehindNAT(5000+10*index, "203.0.113.7", 9000+index)
			candidates = append(candidates, parseCandidates(formatCandidate(101, secondAddress, 9100+index, "srflx"))...)
			predictor.recordCandidates(candidates, true, time.Now())
		}
		var addresses []netip.Addr
		for _, entry := range predictCandidates(predictor.getMappings(time.Now()), parseCandidates(formatHosts(6000))) {
			addresses = append(addresses, entry.getIP())
		}
		testutil.RequireEqual(t, "predicted addresses if the second reply names "+secondAddress, fmt.Sprint(addresses), expected)
	}
}

func TestPredictionEndsWhenItIsInDoubt(t *testing.T) {
	start := time.Now()
	for _, testCase := range []struct {
		name    string
		disturb func(*Network, *connectionPlan)
		elapsed time.Duration
		// expectedCheckCount is the number of connections that then ask a server.
		expectedCheckCount int
	}{
		{"nothing", func(*Network, *connectionPlan) {}, mappingLifetime - time.Second, 0},
		{"age", func(*Network, *connectionPlan) {}, mappingLifetime, 1},
		{"failed attempt", func(n *Network, plan *connectionPlan) { n.recordFailure(plan, start) }, time.Second, 1},
		{"new gateway connection", func(n *Network, _ *connectionPlan) { n.recordChange(start.Add(time.Second)) }, time.Second, minConfirmations},
		{"repeated Welcome", func(n *Network, _ *connectionPlan) { n.recordChange(start) }, time.Second, 0},
		{"lost interface", func(n *Network, plan *connectionPlan) {
			n.recordCandidates(plan, parseCandidates(formatHosts(6000))[:1], start)
		}, time.Second, minConfirmations},
		{"changed port", func(n *Network, _ *connectionPlan) {
			n.recordCandidates(&connectionPlan{serverSet: serviceOnly.service}, gatherBehindNAT(6000, "203.0.113.7", 9), start)
		}, time.Second, minConfirmations},
	} {
		network, now, checkCount := discoverHome(t, start, 0), start.Add(testCase.elapsed), 0
		testCase.disturb(network, network.planConnection(serviceOnly, false, start))
		for range 10 {
			if plan := network.planConnection(serviceOnly, false, now); plan.mappings == nil {
				checkCount++
				network.recordCandidates(plan, gatherBehindNAT(7000, "203.0.113.7", 7000), now)
			}
		}
		testutil.RequireEqual(t, "connections with STUN after "+testCase.name, checkCount, testCase.expectedCheckCount)
	}
}

func TestPredictionNeedsEveryKnownFamily(t *testing.T) {
	now := time.Now()
	network := discoverHome(t, now, 0)
	for range minConfirmations {
		network.recordCandidates(&connectionPlan{serverSet: serviceOnly.service}, gatherBehindNAT(6000, "203.0.113.7", 6000)[:3], now)
	}
	testutil.RequireEqual(t, "mappings without IPv6", len(network.planConnection(serviceOnly, false, now).mappings), 0)
}

func TestDiscoveryIsRepeatedOnlyAfterAChange(t *testing.T) {
	now := time.Now()
	network := discoverHome(t, now, 7)
	reachability, _ := network.pollReachability(now)
	testutil.RequireEqual(t, "reachability", reachability, protocol.Reachability{NAT: protocol.NATEndpointIndependent, HasIPv4: true, HasIPv6: true})
	testutil.RequireEqual(t, "answering URLs", len(network.result.answeredURLs), 1)
	now = now.Add(time.Hour)
	gatherAt := func(address string) {
		network.recordCandidates(network.planConnection(serviceOnly, false, now), gatherBehindNAT(6000, address, 9), now)
		now = now.Add(time.Second)
	}
	gatherAt("203.0.113.7")
	testutil.RequireEqual(t, "discovery at the same address", isDiscoveryDue(network, now), false)
	gatherAt("198.51.100.1")
	runDiscovery(t, network, now, gatherBehindNAT(6000, "198.51.100.2", 9))
	gatherAt("198.51.100.3")
	testutil.RequireEqual(t, "discovery for each address of a carrier's pool", isDiscoveryDue(network, now), false)
	network.recordChange(now)
	testutil.RequireEqual(t, "discovery after a new gateway connection", isDiscoveryDue(network, now), true)
}

func TestResultOfTheEarlierNetworkIsDiscarded(t *testing.T) {
	network, now := new(Network), time.Now()
	network.recordChange(now)
	network.pollReachability(now)
	network.recordChange(now.Add(time.Second))
	result := discovery{queriedURLs: serviceURLs}
	result.addAnswer(serviceURLs[0], netip.MustParseAddr("203.0.113.7"))
	network.finishDiscovery(result, now.Add(2*time.Second))
	reachability, mustDiscover := network.pollReachability(now.Add(2 * time.Second))
	testutil.RequireEqual(t, "reachability", reachability, protocol.Reachability{})
	testutil.RequireEqual(t, "a discovery is due", mustDiscover, true)
}

func TestFailedDiscoveryIsReportedOnceAndRepeatedEverLater(t *testing.T) {
	network, now := new(Network), time.Now()
	network.recordChange(now)
	testutil.RequireEqual(t, "the first failure is reported", runDiscovery(t, network, now), true)
	for _, seconds := range []time.Duration{10, 20, 40, 80, 160, 300, 300} {
		now = now.Add(seconds * time.Second)
		testutil.RequireEqual(t, "an early discovery", isDiscoveryDue(network, now.Add(-time.Second)), false)
		testutil.RequireEqual(t, "a later failure is reported", runDiscovery(t, network, now), false)
	}
	testutil.RequireEqual(t, "connections wait for the servers", network.planConnection(serviceOnly, false, now).expectsIPv4, false)
}

func TestDiscoveryIsRepeatedUntilIPv4Works(t *testing.T) {
	network, now := new(Network), time.Now()
	network.recordChange(now)
	onlyIPv6 := parseCandidates(formatCandidate(102, "2001:db8::2", 5001, "srflx"))
	testutil.RequireEqual(t, "a failure is reported", runDiscovery(t, network, now, onlyIPv6), false)
	runDiscovery(t, network, now.Add(minRetryDelay), gatherBehindNAT(5000, "203.0.113.7", 5000))
	testutil.RequireEqual(t, "a third discovery", isDiscoveryDue(network, now.Add(time.Hour)), false)
}

func TestViewerClaimsToBeBlockedOnlyWhileItsAttemptsFail(t *testing.T) {
	network, now := new(Network), time.Now()
	network.finishDiscovery(discovery{queriedURLs: serviceURLs, reachability: protocol.Reachability{NAT: protocol.NATBlocked}}, now)
	getKind := func(elapsed time.Duration) protocol.NATKind {
		reachability, _ := network.pollReachability(now.Add(elapsed))
		return reachability.NAT
	}
	for range blockedFailureCount {
		testutil.RequireEqual(t, "kind with silent servers alone", getKind(0), protocol.NATUnknown)
		network.recordFailure(new(connectionPlan), now)
	}
	testutil.RequireEqual(t, "kind after the failures", getKind(0), protocol.NATBlocked)
	testutil.RequireEqual(t, "kind long after them", getKind(maxRetryDelay), protocol.NATUnknown)
	network.recordSuccess()
	testutil.RequireEqual(t, "kind after a success", getKind(0), protocol.NATUnknown)
}

func TestFirstDescriptionOfADualStackBrowserWaitsForIPv6(t *testing.T) {
	plan, candidates := new(Network).planConnection(serviceOnly, false, time.Now()), gatherBehindNAT(5000, "203.0.113.7", 5000)
	testutil.RequireEqual(t, "wait with one host and IPv4", plan.findWaitTime(candidates[1:3]), 0)
	testutil.RequireEqual(t, "wait with two hosts and IPv4", plan.findWaitTime(candidates[:3]), gatherTimeout)
	testutil.RequireEqual(t, "wait with both families", plan.findWaitTime(candidates), 0)
}

func TestDescriptionWaitsOnlyForExpectedCandidates(t *testing.T) {
	const never = time.Hour
	lines := [...]string{
		formatCandidate(1, "192.168.0.2", 1, "host"), formatCandidate(1, "203.0.113.7", 1, "srflx"),
		formatCandidate(1, "2001:db8::2", 1, "srflx"), formatCandidate(1, "198.51.100.1", 1, "relay"),
	}
	const ms = time.Millisecond
	for _, testCase := range []struct {
		name string
		plan connectionPlan
		// arrivals has the time of each of lines. Gathering never completes.
		arrivals [len(lines)]time.Duration
		expected time.Duration
	}{
		{"IPv4 only, with a dual-stack server", connectionPlan{expectsIPv4: true}, [...]time.Duration{0, 40 * ms, never, never}, 150 * ms},
		{"late IPv6", connectionPlan{expectsIPv4: true, expectsIPv6: true}, [...]time.Duration{0, 40 * ms, 290 * ms, never}, 400 * ms},
		{"lost IPv6", connectionPlan{expectsIPv4: true, expectsIPv6: true}, [...]time.Duration{0, 40 * ms, never, never}, 1050 * ms},
		{"known IPv6 only", connectionPlan{expectsIPv6: true}, [...]time.Duration{never, never, 40 * ms, never}, 150 * ms},
		{"silent server", connectionPlan{expectsIPv4: true}, [...]time.Duration{0, never, never, never}, 4050 * ms},
		{"silent server again", connectionPlan{expectsIPv4: true, isQuick: true}, [...]time.Duration{0, never, never, never}, 1050 * ms},
		{"distant relay", connectionPlan{serverSet: serverSet{turnServers: turnServers}}, [...]time.Duration{0, 0, never, 2 * time.Second}, 2100 * ms},
		{"busy device", connectionPlan{expectsIPv4: true}, [...]time.Duration{5 * time.Second, 5500 * ms, never, never}, 5600 * ms},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			testutil.Must(testCase.plan.waitForCandidates(nil, nil, func() (sdp string) {
				for index, arrival := range testCase.arrivals {
					if time.Since(start) >= arrival {
						sdp += lines[index]
					}
				}
				return sdp
			}))
			testutil.RequireEqual(t, testCase.name, time.Since(start), testCase.expected)
		})
	}
}
