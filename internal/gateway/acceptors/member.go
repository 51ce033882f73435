package acceptors

import (
	"errors"
	"net"
	"sync"
	"syscall"
)

// These descriptors hold Group.ListFiles in a child process.
const inheritedSocketFD, inheritedMemoryFD, inheritedSinkFD = 3, 4, 5

// noSinkFD takes the place of the sink on a system that cannot drop SYNs.
const noSinkFD = -1

// Member is one process of a Group. As a net.Listener, it returns connections only while
// the process is elected. Its methods are safe for concurrent use.
type Member struct {
	// WrapListener converts each duplicate of the socket. Closing its result must close its
	// argument. It must be set before the first Review.
	WrapListener func(*net.TCPListener) (net.Listener, error)

	election                   *election
	index                      int
	socketFD, memoryFD, sinkFD int
	address                    net.Addr

	mutex   sync.Mutex
	changed sync.Cond
	// listener is nil unless the process is elected. While it is open, each new connection
	// wakes the process.
	listener net.Listener
	closed   bool
}

// Join returns the Member at index of the Group that has started this process.
func Join(index int) (*Member, error) {
	return newMember(inheritedSocketFD, inheritedMemoryFD, findInheritedSink(), index)
}

func newMember(socketFD, memoryFD, sinkFD, index int) (*Member, error) {
	shared, err := mapElection(memoryFD)
	if err != nil {
		return nil, err
	}
	listener, err := openListener(socketFD)
	if err != nil {
		return nil, err
	}
	m := &Member{election: shared, index: index, socketFD: socketFD, memoryFD: memoryFD, sinkFD: sinkFD, address: listener.Addr()}
	m.changed.L = &m.mutex
	return m, listener.Close()
}

// Review publishes load, and starts or stops accepting.
func (m *Member) Review(load Load) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.closed {
		load.ConnectionLimit = 0
	}
	if !m.election.review(m.index, load, readHostClock()) || m.closed {
		return m.stopAcceptingLocked()
	}
	err := m.startAcceptingLocked()
	if err != nil {
		m.withdraw()
	}
	return err
}

// withdraw lets another process take over until the next Review.
func (m *Member) withdraw() { m.election.processes[m.index].connectionLimit.Store(0) }

func (m *Member) startAcceptingLocked() error {
	if m.listener != nil {
		return nil
	}
	listener, err := openListener(m.socketFD)
	if err != nil {
		return err
	}
	if m.listener, err = m.WrapListener(listener); err != nil {
		return errors.Join(err, listener.Close())
	}
	m.changed.Broadcast()
	return nil
}

func (m *Member) stopAcceptingLocked() (err error) {
	if m.listener != nil {
		err, m.listener = m.listener.Close(), nil
	}
	return err
}

// IsAccepting reports whether the process is elected.
func (m *Member) IsAccepting() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.listener != nil
}

// GetHostLoad returns the sum of the last reviews.
func (m *Member) GetHostLoad() HostLoad { return m.election.sumLoads(readHostClock()) }

// ConfigureSocket calls configure with the listening socket, if the process is elected.
func (m *Member) ConfigureSocket(configure func(syscall.Conn) error) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.listener == nil {
		return nil
	}
	socket, err := openListener(m.socketFD)
	if err != nil {
		return err
	}
	return errors.Join(configure(socket), socket.Close())
}

// Accept implements net.Listener.
func (m *Member) Accept() (net.Conn, error) {
	for listener := m.waitForElection(); listener != nil; listener = m.waitForElection() {
		connection, err := listener.Accept()
		if socket, isTCP := connection.(*net.TCPConn); isTCP {
			// An inherited listener enables keep-alives, which only add packets.
			_ = socket.SetKeepAlive(false)
		}
		if !errors.Is(err, net.ErrClosed) {
			return connection, err
		}
	}
	return nil, net.ErrClosed
}

// waitForElection returns nil once m is closed.
func (m *Member) waitForElection() net.Listener {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for m.listener == nil && !m.closed {
		m.changed.Wait()
	}
	return m.listener
}

// Close leaves the socket to the other processes.
func (m *Member) Close() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.closed {
		return net.ErrClosed
	}
	m.closed = true
	m.withdraw()
	m.changed.Broadcast()
	return errors.Join(m.stopAcceptingLocked(), closeDescriptor(m.socketFD))
}

// Addr implements net.Listener.
func (m *Member) Addr() net.Addr { return m.address }

// GetIndex returns the argument of Join.
func (m *Member) GetIndex() int { return m.index }
