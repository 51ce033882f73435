//go:build !linux

package acceptors

import (
	"errors"
	"net"
	"os"
	"time"
)

var errUnsupported = errors.New("only Linux divides one port among processes")

func readHostClock() time.Duration                         { return 0 }
func createElection() (*os.File, *election, error)         { return nil, nil, errUnsupported }
func mapElection(int) (*election, error)                   { return nil, errUnsupported }
func duplicateListener(*net.TCPListener) (*os.File, error) { return nil, errUnsupported }
func openListener(int) (*net.TCPListener, error)           { return nil, errUnsupported }
func openSinkFile(*os.File) *os.File                       { return nil }
func findInheritedSink() int                               { return noSinkFD }
func stopListening(_, _ *os.File) error                    { return errUnsupported }
func closeDescriptor(int) error                            { return errUnsupported }
