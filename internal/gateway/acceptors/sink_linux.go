package acceptors

import (
	"errors"
	"log/slog"
	"os"

	"golang.org/x/sys/unix"

	"github.com/novellastream/chunkpay/internal/gateway/admission"
)

// openSink returns the sink of package admission for socketFD, or noSinkFD. A gateway works
// without one, since connections then wait for their admission after the TCP handshake.
func openSink(socketFD int) int {
	sinkFD, err := admission.OpenSink(socketFD)
	if err != nil {
		slog.Warn("admission control cannot drop SYNs on this system", "error", err)
		return noSinkFD
	}
	return sinkFD
}

// openSinkFile is openSink for files. It returns nil in place of noSinkFD.
func openSinkFile(socket *os.File) *os.File {
	return os.NewFile(uintptr(openSink(int(socket.Fd()))), "sink")
}

// findInheritedSink returns the sink that the supervisor has passed with its socket, or noSinkFD.
func findInheritedSink() int {
	if !admission.HasSink(inheritedSocketFD) {
		return noSinkFD
	}
	return inheritedSinkFD
}

// shutDownListeners stops each of fds that is listening, in order.
func shutDownListeners(fds ...int) (err error) {
	for _, fd := range fds {
		if !admission.IsListening(fd) {
			continue
		}
		// ENOTCONN says that another process has just stopped it.
		if shutdownErr := unix.Shutdown(fd, unix.SHUT_RD); !errors.Is(shutdownErr, unix.ENOTCONN) {
			err = errors.Join(err, shutdownErr)
		}
	}
	return err
}

// stopListening ends a drain. The sink stops last, so that no SYN reaches socket any more. It may be nil.
func stopListening(socket, sink *os.File) error {
	return shutDownListeners(int(socket.Fd()), int(sink.Fd()))
}
