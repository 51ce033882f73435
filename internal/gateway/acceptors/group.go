package acceptors

import (
	"errors"
	"net"
	"os"

	"github.com/novellastream/chunkpay/internal/gateway/admission"
)

// Group is the supervisor's part: it owns the socket and the shared memory.
type Group struct {
	socket, memory *os.File
	// sink is nil if the system cannot drop SYNs.
	sink     *os.File
	election *election
}

// NewGroup closes listener, whose socket keeps listening until StopListening.
func NewGroup(listener *net.TCPListener, processCount int) (*Group, error) {
	defer listener.Close()
	g := new(Group)
	var socketErr, memoryErr error
	g.socket, socketErr = duplicateListener(listener)
	g.memory, g.election, memoryErr = createElection()
	if err := errors.Join(socketErr, memoryErr); err != nil {
		g.Close()
		return nil, err
	}
	g.sink = openSinkFile(g.socket)
	g.election.processCount.Store(int64(processCount))
	return g, nil
}

// ListFiles returns the exec.Cmd.ExtraFiles of a process that calls Join.
func (g *Group) ListFiles() []*os.File { return []*os.File{g.socket, g.memory, g.sink} }

// IsLive reports whether the process at index has recently called Member.Review.
func (g *Group) IsLive(index int) bool { return g.election.processes[index].isLive(readHostClock()) }

// RecordExit spares the others the timeout of the process at index, which has ended.
func (g *Group) RecordExit(index int) { g.election.processes[index].expiresAt.Store(0) }

// StopListening refuses new connections, even while a hung process holds the socket. The
// processes first get a moment to accept those that are established.
func (g *Group) StopListening() error {
	admission.DrainAcceptQueue(g.socket)
	return stopListening(g.socket, g.sink)
}

// Close releases the files of g.
func (g *Group) Close() {
	// No data can be lost, and each file may be nil.
	_, _, _ = g.sink.Close(), g.socket.Close(), g.memory.Close()
}
