// Command socketfloor measures what the kernel alone costs a gateway. A server with
// many loopback connections, and no TLS or logic, receives a frame on a few of them
// in each tick and sends as many to others. It compares epoll with io_uring.
//
//	go run ./experiments/socketfloor -method epoll
//	go run ./experiments/socketfloor -method io_uring
//
// The product uses epoll; journal/decisions/gateway-cache-misses.md has the figures.
package main

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	frameSize = 1400
	tick      = 25 * time.Millisecond
)

var (
	methodName      = flag.String("method", "epoll", "epoll or io_uring")
	connectionCount = flag.Int("connections", 14_000, "open connections")
	framesPerTick   = flag.Int("frames", 64, "frames in each direction per tick")
	duration        = flag.Duration("duration", 15*time.Second, "time to measure")
	clientPort      = flag.Int("client-of", 0, "run as the client of the server on this loopback port")
)

// method is one way for the server to move frames.
type method interface {
	// receiveFrames reads all pending input without blocking, and returns the number of reads.
	receiveFrames() int
	// sendFrames sends frame on each of sockets.
	sendFrames(sockets []int, frame []byte)
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[Value any](value Value, err error) Value {
	exitOnError(err)
	return value
}

func main() {
	flag.Parse()
	runtime.LockOSThread()
	if *clientPort != 0 {
		runClient()
	} else {
		runServer()
	}
}

func newLoopbackAddress(port int) *unix.SockaddrInet4 {
	return &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: port}
}

func newSocket() int {
	socket := must(unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
	exitOnError(unix.SetsockoptInt(socket, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1))
	return socket
}

func drawSockets(sockets []int, count int) []int {
	drawn := make([]int, count)
	for index := range drawn {
		drawn[index] = sockets[rand.N(len(sockets))]
	}
	return drawn
}

// runClient runs until the server kills it. Like a load generator, it wakes for each frame.
func runClient() {
	sockets := make([]int, *connectionCount)
	for index := range sockets {
		sockets[index] = newSocket()
		exitOnError(unix.Connect(sockets[index], newLoopbackAddress(*clientPort)))
	}
	poller := newEpollMethod(sockets)
	poller.timeoutMillis = -1
	go func() {
		for {
			poller.receiveFrames()
		}
	}()
	frame := make([]byte, frameSize)
	for range time.Tick(tick) {
		poller.sendFrames(drawSockets(sockets, *framesPerTick), frame)
	}
}

func readThreadTime() time.Duration {
	var now unix.Timespec
	exitOnError(unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now))
	return time.Duration(now.Nano())
}

func runServer() {
	newMethod := map[string]func([]int) method{
		"epoll":    func(sockets []int) method { return newEpollMethod(sockets) },
		"io_uring": func(sockets []int) method { return newRingMethod(sockets) },
	}[*methodName]
	if newMethod == nil {
		log.Fatalf("method is %q, expected epoll or io_uring", *methodName)
	}
	listener := newSocket()
	exitOnError(unix.Bind(listener, newLoopbackAddress(0)))
	exitOnError(unix.Listen(listener, unix.SOMAXCONN))
	port := must(unix.Getsockname(listener)).(*unix.SockaddrInet4).Port
	client := exec.Command(must(os.Executable()), append(os.Args[1:], fmt.Sprint("-client-of=", port))...)
	client.Stderr, client.SysProcAttr = os.Stderr, &unix.SysProcAttr{Pdeathsig: unix.SIGKILL}
	exitOnError(client.Start())
	sockets := make([]int, *connectionCount)
	for index := range sockets {
		socket, _, err := unix.Accept(listener)
		sockets[index] = must(socket, err)
	}

	server, frame, pause := newMethod(sockets), make([]byte, frameSize), unix.NsecToTimespec(tick.Nanoseconds())
	var receiveTime, sendTime time.Duration
	frameCount, firstTime := 0, readThreadTime()
	for end := time.Now().Add(*duration); time.Now().Before(end); {
		// An interruption only shortens this tick.
		_ = unix.Nanosleep(&pause, nil)
		startTime := readThreadTime()
		count := server.receiveFrames()
		receivedTime := readThreadTime()
		server.sendFrames(drawSockets(sockets, count), frame)
		receiveTime, sendTime, frameCount = receiveTime+receivedTime-startTime, sendTime+readThreadTime()-receivedTime, frameCount+count
	}
	count := time.Duration(frameCount)
	fmt.Printf("%s: %d exchanges; each took %v, of which %v to receive and %v to send\n",
		*methodName, frameCount, (readThreadTime()-firstTime)/count, receiveTime/count, sendTime/count)
	exitOnError(client.Process.Kill())
}
