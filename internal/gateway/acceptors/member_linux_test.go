package acceptors

import (
	"errors"
	"net"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestSuccessorAcceptsTheConnectionsThatItsPredecessorLeft(t *testing.T) {
	listener := testutil.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	group := testutil.Must(NewGroup(listener, 2))
	defer group.Close()
	var members []*Member
	for index := range 2 {
		member := testutil.Must(newMember(testutil.Must(unix.Dup(int(group.socket.Fd()))), int(group.memory.Fd()), int(group.sink.Fd()), index))
		member.WrapListener = func(socket *net.TCPListener) (net.Listener, error) { return socket, nil }
		t.Cleanup(func() { member.Close() })
		members = append(members, member)
	}
	testutil.RequireNoError(t, members[0].Review(Load{ConnectionLimit: testLimit}))
	dialed := testutil.Must(net.Dial("tcp", listener.Addr().String()))
	defer dialed.Close()
	testutil.RequireNoError(t, members[0].Close())

	testutil.RequireNoError(t, members[1].Review(Load{ConnectionLimit: testLimit}))
	accepted := testutil.Must(members[1].Accept())
	defer accepted.Close()
	testutil.RequireEqual(t, "address", accepted.RemoteAddr().String(), dialed.LocalAddr().String())

	testutil.RequireNoError(t, group.StopListening())
	if _, err := members[1].Accept(); !errors.Is(err, syscall.EINVAL) {
		t.Errorf("Accept after StopListening returned %v, expected %v", err, syscall.EINVAL)
	}
}
