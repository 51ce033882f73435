package stunserver

import (
	"net"
	"net/netip"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

// receiveBufferSize holds the requests of a pause of some 10 ms at full load. The kernel may grant less.
const receiveBufferSize = 4 << 20

// socket is a UDP socket that replies from the address at which a request has arrived. On a host with
// several addresses the kernel could select another one, whose packets the viewer's NAT would drop.
type socket struct{ *net.UDPConn }

func listenUDP(address string) (*socket, error) {
	listener, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	connection := listener.(*net.UDPConn)
	// Each option fails on a socket without that address family, and on Windows, where the kernel then selects the source.
	_ = ipv4.NewPacketConn(connection).SetControlMessage(ipv4.FlagDst, true)
	_ = ipv6.NewPacketConn(connection).SetControlMessage(ipv6.FlagDst, true)
	_ = connection.SetReadBuffer(receiveBufferSize) // The default size only drops more of a burst.
	return &socket{connection}, nil
}

func newControlBuffer() []byte {
	return append(ipv4.NewControlMessage(ipv4.FlagDst), ipv6.NewControlMessage(ipv6.FlagDst)...)
}

// sendReply sends reply to the source of the request that had the control messages in requestControl.
func (s *socket) sendReply(reply, requestControl []byte, destination netip.AddrPort) error {
	var control []byte
	if destination.Addr().Unmap().Is4() {
		var request ipv4.ControlMessage
		if request.Parse(requestControl) == nil {
			control = (&ipv4.ControlMessage{Src: request.Dst}).Marshal()
		}
	} else {
		var request ipv6.ControlMessage
		if request.Parse(requestControl) == nil {
			control = (&ipv6.ControlMessage{Src: request.Dst}).Marshal()
		}
	}
	_, _, err := s.WriteMsgUDPAddrPort(reply, control, destination)
	return err
}
