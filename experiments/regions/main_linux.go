// Command regions joins network namespaces by TUN devices, and delays the packets between them.
// run.py starts it. Device siteN has the addresses 10.9.N.0/24, and site 0 is near every other.
//
// Its arguments are the round trips between sites 1 and 2, 1 and 3, and 2 and 3. Each line of its
// standard input names the site that is cut off from then on, or is -1.
package main

import (
	"fmt"
	"log"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	siteCount = 4
	// siteOffset is that of the third byte of the destination address in an IPv4 header.
	siteOffset = 18
)

type packet struct {
	data  []byte
	dueAt time.Time
}

func requireNoError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func openDevice(site int) *os.File {
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR, 0)
	requireNoError(err)
	request, err := unix.NewIfreq(fmt.Sprint("site", site))
	requireNoError(err)
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	requireNoError(unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request))
	return os.NewFile(uintptr(descriptor), request.Name())
}

func deliverPackets(queue <-chan packet, device *os.File) {
	for next := range queue {
		time.Sleep(time.Until(next.dueAt))
		_, _ = device.Write(next.data) // A device that is down loses the packet.
	}
}

func forwardPackets(source int, devices []*os.File, delays [siteCount]time.Duration, cutSite *atomic.Int32) {
	var queues []chan packet
	for _, device := range devices {
		queue := make(chan packet, 1<<16)
		queues = append(queues, queue)
		go deliverPackets(queue, device)
	}
	buffer := make([]byte, 1<<16)
	for {
		size, err := devices[source].Read(buffer)
		requireNoError(err)
		target, cut := int(buffer[siteOffset]), int(cutSite.Load())
		if buffer[0]>>4 == 4 && target < siteCount && source != cut && target != cut {
			queues[target] <- packet{append([]byte{}, buffer[:size]...), time.Now().Add(delays[target])}
		}
	}
}

func main() {
	var delays [siteCount][siteCount]time.Duration
	for index, pair := range [][2]int{{1, 2}, {1, 3}, {2, 3}} {
		roundTrip, err := time.ParseDuration(os.Args[1+index])
		requireNoError(err)
		delays[pair[0]][pair[1]], delays[pair[1]][pair[0]] = roundTrip/2, roundTrip/2
	}
	var devices []*os.File
	for site := range siteCount {
		devices = append(devices, openDevice(site))
	}
	var cutSite atomic.Int32
	cutSite.Store(-1)
	for site := range siteCount {
		go forwardPackets(site, devices, delays[site], &cutSite)
	}
	fmt.Println("ready")
	for {
		var site int32
		if _, err := fmt.Scan(&site); err != nil {
			return
		}
		cutSite.Store(site)
	}
}
