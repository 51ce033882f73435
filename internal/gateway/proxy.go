package gateway

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"

	"github.com/pires/go-proxyproto"
)

// isTrustedProxy reports whether address may send a PROXY header, and HTTP without TLS.
func (l *limitListener) isTrustedProxy(address net.Addr) bool {
	source := address.(*net.TCPAddr).AddrPort().Addr().Unmap().WithZone("")
	return slices.ContainsFunc(l.trustedProxies, func(prefix netip.Prefix) bool { return prefix.Contains(source) })
}

// maxProxyHeaderSize fits a header with the options that load balancers add.
const maxProxyHeaderSize = 1 << 10

var peekBuffers = sync.Pool{New: func() any { return new([maxProxyHeaderSize]byte) }}

// proxyHeaderSignatures holds the first bytes of versions 1 and 2 of the PROXY protocol.
var proxyHeaderSignatures = [][]byte{proxyproto.SIGV1, proxyproto.SIGV2}

// readProxyHeader removes a PROXY header from the start of the input, if there is
// one, and returns the viewer's address in it, or nil. With block, it waits until the
// read deadline for enough input to decide. Once it has decided, it has no effect.
func (c *acceptedConn) readProxyHeader(block bool) (viewer net.Addr) {
	if !c.mayHaveProxyHeader {
		return nil
	}
	buffer := peekBuffers.Get().(*[maxProxyHeaderSize]byte)
	defer peekBuffers.Put(buffer)
	var header *proxyproto.Header
	headerSize := 0
	c.mayHaveProxyHeader = !peekInput(c.Conn, buffer[:], block, func(_ int, input []byte) (decided bool) {
		if !slices.ContainsFunc(proxyHeaderSignatures, func(signature []byte) bool {
			return bytes.HasPrefix(input, signature) || bytes.HasPrefix(signature, input)
		}) {
			return true
		}
		source := bytes.NewReader(input)
		reader := bufio.NewReaderSize(source, maxProxyHeaderSize)
		// An invalid header looks incomplete, and so its connection times out.
		if header, _ = proxyproto.Read(reader); header != nil {
			headerSize = len(input) - source.Len() - reader.Buffered()
		}
		return header != nil
	})
	if _, err := io.ReadFull(c.Conn, buffer[:headerSize]); err != nil || header == nil {
		return nil
	}
	if source, _, isTCP := header.TCPAddrs(); isTCP && header.Command.IsProxy() {
		return source
	}
	return nil
}
