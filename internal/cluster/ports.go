package cluster

import (
	"fmt"
	"math/rand/v2"
	"net"
)

// Ports are reserved in blocks below the ephemeral range, so that neither an
// outgoing connection nor another launcher takes the port of a stopped node.
// That range starts at 16384 on some hosts, and browsers refuse port 10080.
const (
	firstPort      = 10240
	portBlockSize  = 32
	portBlockCount = 192
)

// ReserveAddresses returns count loopback addresses that stay free until Stop.
func (c *Cluster) ReserveAddresses(count int) ([]string, error) {
	var addresses []string
	for _, block := range rand.Perm(portBlockCount) {
		// A listener on its first port locks the block. Unlike a lock file, it also
		// excludes the launchers of other users and of other temporary directories.
		lock, err := net.Listen("tcp", formatBlockAddress(block, 0))
		if err != nil {
			continue
		}
		c.holdUntilStop(lock)
		for offset := 1; offset < portBlockSize; offset++ {
			if address := formatBlockAddress(block, offset); canListen(address) {
				addresses = append(addresses, address)
			}
			if len(addresses) == count {
				return addresses, nil
			}
		}
	}
	return nil, fmt.Errorf("found %d free ports from %d to %d, expected %d",
		len(addresses), firstPort, firstPort+portBlockCount*portBlockSize-1, count)
}

func formatBlockAddress(block, offset int) string {
	return fmt.Sprintf("127.0.0.1:%d", firstPort+block*portBlockSize+offset)
}

func canListen(address string) bool {
	listener, err := net.Listen("tcp", address)
	return err == nil && listener.Close() == nil
}
