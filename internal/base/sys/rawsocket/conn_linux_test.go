package rawsocket

import (
	"errors"
	"net"
	"syscall"
	"testing"

	"golang.org/x/net/nettest"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func connectPair() (first, second *conn) {
	listener := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	first = wrapTCP(testutil.Must(net.Dial("tcp", listener.Addr().String()))).(*conn)
	return first, wrapTCP(testutil.Must(listener.Accept())).(*conn)
}

func TestConnKeepsTheContractOfNetConn(t *testing.T) {
	nettest.TestConn(t, func() (_, _ net.Conn, stop func(), _ error) {
		first, second := connectPair()
		return first, second, func() { first.Close(); second.Close() }, nil
	})
}

func TestResetIsANetworkError(t *testing.T) {
	first, second := connectPair()
	defer second.Close()
	testutil.RequireNoError(t, errors.Join(first.Conn.(*net.TCPConn).SetLinger(0), first.Close()))
	_, err := second.Read(make([]byte, 1))
	if _, isNetworkError := errors.AsType[*net.OpError](err); !isNetworkError || !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("Read returns %v, expected a net.OpError with ECONNRESET", err)
	}
}
