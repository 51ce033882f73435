// Package stunserver answers STUN binding requests (RFC 8489) on two UDP ports, from which a
// viewer learns its public address and the kind of its NAT. It keeps no state for a viewer.
package stunserver

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/pion/stun/v4"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
)

const (
	// maxRequestSize is the size below which RFC 8489 keeps a message if the path's MTU is unknown.
	maxRequestSize = 1280
	// changePortFlag is the bit in the last byte of CHANGE-REQUEST (RFC 5780) that asks for a reply from the other port.
	changePortFlag = 2
)

// Server is a STUN server. It implements prometheus.Collector.
type Server struct {
	*prometheus.CounterVec
	answered, limited, invalid, failed prometheus.Counter

	sockets   [2]*socket
	limiter   *replyLimiter
	startTime time.Time
}

// Listen binds two addresses, which should differ only in their port. The caller must call Serve.
func Listen(addresses []string) (*Server, error) {
	s := &Server{limiter: newReplyLimiter(), startTime: time.Now()}
	if len(addresses) != len(s.sockets) {
		return nil, fmt.Errorf("the STUN server has the addresses %q, expected two", addresses)
	}
	for index, address := range addresses {
		var err error
		if s.sockets[index], err = listenUDP(address); err != nil {
			s.closeSockets()
			return nil, err
		}
	}
	s.CounterVec = prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "chunkpay_stun_datagrams_total", Help: "Datagrams that the STUN server has received, by result.",
	}, []string{"result"})
	s.answered, s.limited = s.WithLabelValues("answered"), s.WithLabelValues("rate_limited")
	s.invalid, s.failed = s.WithLabelValues("invalid"), s.WithLabelValues("send_failed")
	return s, nil
}

// ListAddresses returns the bound addresses.
func (s *Server) ListAddresses() []string {
	return []string{s.sockets[0].LocalAddr().String(), s.sockets[1].LocalAddr().String()}
}

// Serve answers requests until ctx ends or a socket fails, and then closes the sockets.
func (s *Server) Serve(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, s.closeSockets)
	for index := range s.sockets {
		// A socket serializes its reads and its writes separately, so two goroutines can use it at once.
		for range 2 {
			group.Go(func() error { return s.serveSocket(s.sockets[index], s.sockets[1-index]) })
		}
	}
	if err := group.Wait(); !errors.Is(err, net.ErrClosed) {
		return err
	}
	return nil
}

func (s *Server) closeSockets() {
	for _, socket := range s.sockets {
		if socket != nil {
			socket.Close()
		}
	}
}

func (s *Server) serveSocket(own, other *socket) error {
	// Windows reports a datagram that exceeds the buffer as an error, so the buffer holds any datagram.
	buffer, control := make([]byte, 1<<16), newControlBuffer()
	var exchange exchange
	for {
		size, controlSize, _, source, err := own.ReadMsgUDPAddrPort(buffer, control)
		if err != nil {
			return err
		}
		if !exchange.buildReply(buffer[:size], source) {
			s.invalid.Inc()
			continue
		}
		if !s.limiter.allowReply(source.Addr(), time.Since(s.startTime)) {
			s.limited.Inc()
			continue
		}
		sender := own
		if exchange.asksForOtherPort() {
			sender = other
		}
		if sender.sendReply(exchange.reply.Raw, control[:controlSize], source) != nil {
			s.failed.Inc()
		} else {
			s.answered.Inc()
		}
	}
}

// exchange holds a request and its reply, whose buffers the next request reuses.
type exchange struct{ request, reply stun.Message }

// buildReply reports whether datagram is a binding request. Nothing else gets a reply, not even an
// error, so two servers cannot be made to answer each other. The reply has only the one attribute that
// RFC 8489 requires, and thus 32 bytes over IPv4 and 44 over IPv6, whatever the request contains.
func (e *exchange) buildReply(datagram []byte, source netip.AddrPort) bool {
	e.request.Raw = datagram
	if len(datagram) > maxRequestSize || !stun.IsMessage(datagram) || e.request.Decode() != nil || e.request.Type != stun.BindingRequest {
		return false
	}
	address := stun.XORMappedAddress{IP: source.Addr().Unmap().AsSlice(), Port: int(source.Port())}
	return e.reply.Build(&e.request, stun.BindingSuccess, &address) == nil
}

func (e *exchange) asksForOtherPort() bool {
	flags, err := e.request.Get(stun.AttrChangeRequest)
	return err == nil && len(flags) == 4 && flags[3]&changePortFlag != 0
}
