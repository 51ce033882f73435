package stunserver

import (
	"context"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pion/stun/v4"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

// startServer returns the two ports of a server that has bound host.
func startServer(t testing.TB, host string) (ports [2]uint16) {
	server := testutil.Must(Listen([]string{net.JoinHostPort(host, "0"), net.JoinHostPort(host, "0")}))
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() { result <- server.Serve(ctx) }()
	t.Cleanup(func() {
		cancel()
		testutil.RequireNoError(t, <-result)
	})
	for index, address := range server.ListAddresses() {
		ports[index] = netip.MustParseAddrPort(address).Port()
	}
	return ports
}

func openClientSocket(t testing.TB, host netip.Addr) *net.UDPConn {
	client, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(host, 0)))
	if err != nil {
		t.Skipf("this host lacks the address %v: %v", host, err)
	}
	t.Cleanup(func() { client.Close() })
	testutil.RequireNoError(t, client.SetReadDeadline(time.Now().Add(time.Minute)))
	return client
}

func buildRequest(attributes ...stun.Setter) *stun.Message {
	return stun.MustBuild(append([]stun.Setter{stun.TransactionID, stun.BindingRequest}, attributes...)...)
}

func TestReplyNamesTheSourceAndLeavesFromTheRequestedAddress(t *testing.T) {
	changePort := stun.RawAttribute{Type: stun.AttrChangeRequest, Value: []byte{0, 0, 0, changePortFlag}}
	for _, testCase := range []struct {
		name, listenHost, clientHost, serverHost string
		request                                  *stun.Message
		portIndex, expectedPortIndex             int
		expectedSize                             int
	}{
		{"first port", "127.0.0.1", "127.0.0.1", "127.0.0.1", buildRequest(), 0, 0, 32},
		{"second port", "127.0.0.1", "127.0.0.1", "127.0.0.1", buildRequest(), 1, 1, 32},
		{"IPv6", "", "::1", "::1", buildRequest(), 0, 0, 44},
		{"optional attributes", "", "127.0.0.1", "127.0.0.1", buildRequest(stun.NewSoftware("viewer"), stun.Fingerprint), 0, 0, 32},
		{"second address of the host", "", "127.0.0.1", "127.0.0.2", buildRequest(), 0, 0, 32},
		{"change of port", "", "127.0.0.1", "127.0.0.2", buildRequest(changePort), 0, 1, 32},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			if testCase.serverHost == "127.0.0.2" && runtime.GOOS != "linux" {
				t.Skip("only Linux has all of 127.0.0.0/8")
			}
			ports, host := startServer(t, testCase.listenHost), netip.MustParseAddr(testCase.serverHost)
			client := openClientSocket(t, netip.MustParseAddr(testCase.clientHost))
			testutil.Must(client.WriteToUDPAddrPort(testCase.request.Raw, netip.AddrPortFrom(host, ports[testCase.portIndex])))
			buffer := make([]byte, maxRequestSize)
			size, source, err := client.ReadFromUDPAddrPort(buffer)
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, "source of the reply", source, netip.AddrPortFrom(host, ports[testCase.expectedPortIndex]))
			testutil.RequireEqual(t, "size of the reply", size, testCase.expectedSize)
			var reply stun.Message
			var mapped stun.XORMappedAddress
			testutil.RequireNoError(t, stun.Decode(buffer[:size], &reply))
			testutil.RequireNoError(t, mapped.GetFrom(&reply))
			testutil.RequireEqual(t, "transaction ID", reply.TransactionID, testCase.request.TransactionID)
			testutil.RequireEqual(t, "mapped address", mapped.String(), client.LocalAddr().String())
		})
	}
}

func listInvalidDatagrams() map[string][]byte {
	request := buildRequest(stun.NewSoftware("viewer")).Raw
	return map[string][]byte{
		"empty":         {},
		"truncated":     request[:len(request)-1],
		"no cookie":     append([]byte{0, 1}, make([]byte, 18)...),
		"response":      stun.MustBuild(stun.TransactionID, stun.BindingSuccess).Raw,
		"indication":    stun.MustBuild(stun.TransactionID, stun.NewType(stun.MethodBinding, stun.ClassIndication)).Raw,
		"TURN allocate": stun.MustBuild(stun.TransactionID, stun.NewType(stun.MethodAllocate, stun.ClassRequest)).Raw,
		"oversized":     buildRequest(stun.RawAttribute{Type: stun.AttrPadding, Value: make([]byte, maxRequestSize)}).Raw,
	}
}

func TestOnlyBindingRequestsAreAnswered(t *testing.T) {
	for name, datagram := range listInvalidDatagrams() {
		testutil.RequireEqual(t, name+" is answered", new(exchange).buildReply(datagram, netip.MustParseAddrPort("192.0.2.1:9")), false)
	}
}

func FuzzReplyHasAFixedSize(f *testing.F) {
	f.Add(buildRequest().Raw)
	for _, datagram := range listInvalidDatagrams() {
		f.Add(datagram)
	}
	f.Fuzz(func(t *testing.T, datagram []byte) {
		var exchange exchange
		source := netip.MustParseAddrPort("192.0.2.1:9")
		if !exchange.buildReply(datagram, source) {
			return
		}
		exchange.asksForOtherPort()
		reply := slices.Clone(exchange.reply.Raw)
		testutil.RequireEqual(t, "size of the reply", len(reply), 32)
		testutil.RequireEqual(t, "the reply is answered", exchange.buildReply(reply, source), false)
	})
}

func TestFloodIsAttenuatedAndOtherSourcesAreServed(t *testing.T) {
	const requestCount, duration = 100_000, 10 * time.Second
	for _, testCase := range []struct {
		victim, other          string
		requestSize, replySize int
	}{
		{"192.0.2.1", "192.0.2.2", 48, 60},
		{"2001:db8::", "2001:db8:0:100::", 68, 92},
	} {
		limiter, victim, replyCount := newReplyLimiter(), netip.MustParseAddr(testCase.victim), 0
		for index := range requestCount {
			if victim.Is6() {
				victim = victim.Next()
			}
			if limiter.allowReply(victim, duration*time.Duration(index)/requestCount) {
				replyCount++
			}
		}
		gain := float64(replyCount*testCase.replySize) / float64(requestCount*testCase.requestSize)
		if gain > 0.72 || replyCount < requestCount*4/10 {
			t.Errorf("%d of %d requests from %s are answered, with %.2f of their bytes, expected about half, with at most 0.72",
				replyCount, requestCount, testCase.victim, gain)
		}
		for range replyBurst {
			testutil.RequireEqual(t, "another source is answered", limiter.allowReply(netip.MustParseAddr(testCase.other), duration), true)
		}
	}
}

func TestListenNamesAnAddressInUse(t *testing.T) {
	address := openClientSocket(t, netip.MustParseAddr("127.0.0.1")).LocalAddr().String()
	if _, err := Listen([]string{"127.0.0.1:0", address}); err == nil || !strings.Contains(err.Error(), address) {
		t.Errorf("Listen returned %v, expected an error that names %s", err, address)
	}
}
