//go:build !js

package webrtc

import (
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/stun/v4"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

// emulatedNAT is a STUN server on two loopback ports, which answers as if the viewer were behind a NAT.
type emulatedNAT struct {
	sockets [2]net.PacketConn
	// portOffsets is added to the source port that each socket reports. A socket with a negative one is silent.
	portOffsets [2]int
	// changePort is "other port", "same port" or "silent": the reply to CHANGE-REQUEST.
	changePort string
}

func (e *emulatedNAT) start(t *testing.T) (urls []string) {
	for index := range e.sockets {
		e.sockets[index] = testutil.Must(net.ListenPacket("udp4", "127.0.0.1:0"))
		t.Cleanup(func() { e.sockets[index].Close() })
		urls = append(urls, "stun:"+e.sockets[index].LocalAddr().String())
	}
	for index := range e.sockets {
		go e.serveSocket(index)
	}
	return urls
}

func (e *emulatedNAT) serveSocket(index int) {
	for buffer := make([]byte, 1500); ; {
		size, source, err := e.sockets[index].ReadFrom(buffer)
		var request stun.Message
		if err != nil || stun.Decode(buffer[:size], &request) != nil {
			return
		}
		sender, asksForChange := e.sockets[index], request.Contains(stun.AttrChangeRequest)
		if e.portOffsets[index] < 0 || asksForChange && e.changePort == "silent" {
			continue
		}
		if asksForChange && e.changePort == "other port" {
			sender = e.sockets[1-index]
		}
		mapped := &stun.XORMappedAddress{IP: net.IPv4(203, 0, 113, 7), Port: source.(*net.UDPAddr).Port + e.portOffsets[index]}
		_, _ = sender.WriteTo(stun.MustBuild(&request, stun.BindingSuccess, mapped).Raw, source) // The viewer repeats its request.
	}
}

func TestNativeViewerLearnsItsNATKind(t *testing.T) {
	t.Parallel()
	overIPv4 := func(kind protocol.NATKind) protocol.Reachability {
		return protocol.Reachability{NAT: kind, HasIPv4: true}
	}
	for _, testCase := range []struct {
		name     string
		nat      emulatedNAT
		hasTURN  bool
		expected protocol.Reachability
	}{
		{"open", emulatedNAT{changePort: "other port"}, false, overIPv4(protocol.NATOpen)},
		{"port-restricted", emulatedNAT{changePort: "silent"}, false, overIPv4(protocol.NATPortRestricted)},
		{"server without RFC 5780", emulatedNAT{changePort: "same port"}, false, overIPv4(protocol.NATEndpointIndependent)},
		{"symmetric", emulatedNAT{portOffsets: [2]int{0, 1}}, false, overIPv4(protocol.NATSymmetric)},
		{"one port", emulatedNAT{portOffsets: [2]int{0, -1}}, false, overIPv4(protocol.NATUnknown)},
		{"blocked", emulatedNAT{portOffsets: [2]int{-1, -1}}, false, protocol.Reachability{NAT: protocol.NATBlocked}},
		{"symmetric with TURN", emulatedNAT{portOffsets: [2]int{0, 1}}, true, protocol.Reachability{}},
		{"blocked with TURN", emulatedNAT{portOffsets: [2]int{-1, -1}}, true, protocol.Reachability{}},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			var isReported atomic.Bool
			config := Config{Scope: ScopeAll, Network: new(Network), ReportProblem: func(err error) { isReported.Store(errors.Is(err, ErrSTUNUnreachable)) }}
			if testCase.hasTURN {
				config.ICEServers = turnServers
			}
			transport := New(config)
			transport.UseService([]ICEServer{{URLs: testCase.nat.start(t)}}, time.Now())
			testutil.RequireEqual(t, "reachability before the discovery", transport.Reachability(), protocol.Reachability{})
			isBlocked := testCase.nat.portOffsets[0] < 0
			testutil.WaitUntil(t, time.Minute, "the discovery ends, with a report only if UDP is blocked", func() bool {
				config.Network.mutex.Lock()
				defer config.Network.mutex.Unlock()
				return !config.Network.isDiscovering && isReported.Load() == isBlocked
			})
			for range blockedFailureCount {
				config.Network.recordFailure(new(connectionPlan), time.Now())
			}
			testutil.RequireEqual(t, "reachability", transport.Reachability(), testCase.expected)
		})
	}
}

func FuzzReplyToAQuery(f *testing.F) {
	request := stun.MustBuild(stun.NewTransactionIDSetter([stun.TransactionIDSize]byte{}), stun.BindingRequest)
	f.Add(stun.MustBuild(request, stun.BindingSuccess, &stun.XORMappedAddress{IP: net.IPv6loopback, Port: 1}).Raw)
	f.Add(stun.MustBuild(request, stun.BindingError, stun.CodeUnknownAttribute).Raw)
	f.Fuzz(func(t *testing.T, datagram []byte) {
		query, source := &bindingQuery{request: request}, netip.MustParseAddrPort("192.0.2.1:7400")
		testutil.RequireEqual(t, "the query has a responder", query.acceptReply(datagram, source), query.responder == source)
		testutil.RequireEqual(t, "a copy of the reply is accepted", query.acceptReply(datagram, source), false)
	})
}
