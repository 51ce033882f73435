//go:build !js

package webrtc

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/pion/stun/v4"

	"github.com/novellastream/chunkpay/protocol"
)

const (
	// firstRetransmissionDelay doubles with each retransmission of a request.
	firstRetransmissionDelay = 250 * time.Millisecond
	// filterTestTime covers three transmissions of a request that most NATs leave without a reply.
	filterTestTime = 1500 * time.Millisecond
)

// changePortRequest asks a server to reply from its other port (RFC 5780).
var changePortRequest = stun.RawAttribute{Type: stun.AttrChangeRequest, Value: []byte{0, 0, 0, 2}}

// bindingQuery is one STUN request and its reply.
type bindingQuery struct {
	url     string
	server  netip.AddrPort
	request *stun.Message
	// responder is the source of the reply, or zero. mapped is zero if the reply is an error.
	responder, mapped netip.AddrPort
}

// discoverNetwork asks the servers at result.queriedURLs, and sets the rest of result. It returns no error.
func (p *platform) discoverNetwork(ctx context.Context, result *discovery) error {
	var queries [2][]*bindingQuery
	var wasSent [2]bool
	var group sync.WaitGroup
	for index, family := range []string{"4", "6"} {
		group.Go(func() {
			queries[index] = resolveServers(ctx, "ip"+family, result.queriedURLs)
			wasSent[index] = runQueries("udp"+family, queries[index], maxGatherTime)
		})
	}
	group.Wait()
	var answeredOverIPv4 []*bindingQuery
	for _, query := range append(queries[0], queries[1]...) {
		if !query.mapped.IsValid() {
			continue
		}
		result.addAnswer(query.url, query.mapped.Addr())
		if query.server.Addr().Is4() {
			answeredOverIPv4 = append(answeredOverIPv4, query)
		}
	}
	if result.hasFailed() && (wasSent[0] || wasSent[1]) {
		result.reachability.NAT = protocol.NATBlocked
	} else if len(answeredOverIPv4) > 0 {
		result.reachability.NAT = classifyNAT(answeredOverIPv4)
	}
	return nil
}

// classifyNAT compares the replies that one socket has received, and then tests the filter.
func classifyNAT(answered []*bindingQuery) protocol.NATKind {
	last, hasTwoServers := answered[len(answered)-1], false
	for _, query := range answered {
		if query.mapped != last.mapped {
			return protocol.NATSymmetric
		}
		hasTwoServers = hasTwoServers || query.server != last.server
	}
	if !hasTwoServers {
		return protocol.NATUnknown
	}
	// A new socket has sent nothing to the server's other port.
	test := &bindingQuery{server: last.server, request: stun.MustBuild(stun.TransactionID, stun.BindingRequest, changePortRequest)}
	// Its silence says something of the filter only if the server answers a plain request meanwhile.
	control := &bindingQuery{server: last.server, request: stun.MustBuild(stun.TransactionID, stun.BindingRequest)}
	runQueries("udp4", []*bindingQuery{test, control}, filterTestTime)
	switch {
	case test.responder == test.server:
		return protocol.NATEndpointIndependent // The server has refused or ignored the attribute.
	case test.responder.IsValid():
		return protocol.NATOpen
	case control.responder.IsValid():
		return protocol.NATPortRestricted
	}
	return protocol.NATUnknown
}

// resolveServers returns a query for each of urls that has an address in network, which is "ip4" or "ip6".
func resolveServers(ctx context.Context, network string, urls []string) (queries []*bindingQuery) {
	ctx, cancel := context.WithTimeout(ctx, firstCandidateTimeout)
	defer cancel()
	for _, url := range urls {
		parsed, err := stun.ParseURI(url)
		if err != nil {
			continue
		}
		if addresses, err := net.DefaultResolver.LookupNetIP(ctx, network, parsed.Host); err == nil {
			server := netip.AddrPortFrom(addresses[0].Unmap(), uint16(parsed.Port))
			queries = append(queries, &bindingQuery{url: url, server: server, request: stun.MustBuild(stun.TransactionID, stun.BindingRequest)})
		}
	}
	return queries
}

// runQueries sends the requests from one new socket, and repeats each until its reply or until
// timeout. It reports whether any has left the host.
func runQueries(network string, queries []*bindingQuery, timeout time.Duration) (wasSent bool) {
	socket, err := net.ListenUDP(network, nil)
	if err != nil {
		return false
	}
	defer socket.Close()
	for delay := firstRetransmissionDelay; timeout > 0; delay *= 2 {
		pendingCount := 0
		for _, query := range queries {
			if query.responder.IsValid() {
				continue
			}
			if _, err := socket.WriteToUDPAddrPort(query.request.Raw, query.server); err == nil {
				pendingCount++
			}
		}
		if pendingCount == 0 || socket.SetReadDeadline(time.Now().Add(min(delay, timeout))) != nil {
			break
		}
		wasSent, timeout = true, timeout-delay
		receiveReplies(socket, queries, pendingCount)
	}
	return wasSent
}

// receiveReplies reads until pendingCount queries have got their reply, or until the socket's deadline.
func receiveReplies(socket *net.UDPConn, queries []*bindingQuery, pendingCount int) {
	buffer := make([]byte, 1500)
	for pendingCount > 0 {
		size, source, err := socket.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		for _, query := range queries {
			if query.acceptReply(buffer[:size], source) {
				pendingCount--
			}
		}
	}
}

// acceptReply reports whether datagram is the first reply to q.
func (q *bindingQuery) acceptReply(datagram []byte, source netip.AddrPort) bool {
	var reply stun.Message
	if q.responder.IsValid() || stun.Decode(datagram, &reply) != nil || reply.TransactionID != q.request.TransactionID {
		return false
	}
	q.responder = source
	var mapped stun.XORMappedAddress
	if mapped.GetFrom(&reply) == nil {
		address, _ := netip.AddrFromSlice(mapped.IP) // GetFrom has checked the length.
		q.mapped = netip.AddrPortFrom(address.Unmap(), uint16(mapped.Port))
	}
	return true
}
